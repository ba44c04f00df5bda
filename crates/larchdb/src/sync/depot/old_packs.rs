//! Copying another depot's packs as they are stored, several at once.

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use larch_store::Batch;
use larch_transfer::copy_tree;

use crate::history::CommitId;
use crate::history::packs::{CopiedPack, NamedInPack, OfferedPack, OldCommits};
use crate::replica::{Lock, commit_if_any, current};
use crate::sync::depot::Depot;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::{Error, Result};

const PACKS_AT_ONCE: usize = 16;

impl Depot {
    /// Copies the packs that are mostly in arrears, of those with commits from one of the `ends` to the other. Whatever
    /// the source cannot give so, as Larch 0.3 cannot, is left to slower ways.
    pub(super) async fn take_packs(&self, source: &Peer, ends: [CommitId; 2]) -> Result<()> {
        let offered: Vec<OfferedPack> = unless_declined(ask(&source.caller, &Request::Packs { ends }).await)?;
        let taking = stream::iter(offered).map(|pack| self.take_pack(source, pack));
        taking.buffer_unordered(PACKS_AT_ONCE).map(unless_declined).try_collect().await
    }

    async fn take_pack(&self, source: &Peer, offered: OfferedPack) -> Result<()> {
        let judging = self.work(move |node| -> Result<_> {
            let session = node.replica.session()?;
            Ok(offered.is_worth_copying(&session, current(&session)?.mainline.ledger.0)?.then_some(session))
        });
        let Some(holding) = judging.await? else { return Ok(()) };
        let tree = copy_tree(&holding, &source.caller, offered.root, self.replica.now()).await?;
        let session = holding.clone();
        let reading = self.work(move |node| -> Result<_> {
            let pack =
                CopiedPack::read(&session, offered, tree, &node.replica.identity(&session)?.certificate)?;
            Ok((pack.lacking_ledgers(&session)?, pack.lacking_signers(&session)?, pack))
        });
        let (ledgers, signers, pack) = reading.await?;
        let roots = ledgers.iter().map(|(root, _)| *root).collect_vec();
        let named: NamedInPack =
            ask(&source.caller, &Request::NamedInPack { ledgers: roots, signers: signers.clone() }).await?;
        let is_abridged = |root| named.recipes.values().flatten().any(|(other, _)| *other == root);
        let first_whole = ledgers.iter().find(|(root, _)| !is_abridged(*root));
        self.take_ledgers(source, named.recipes.keys().chain(first_whole).copied().collect()).await?;
        self.write(move |node| {
            let (others, session, mut batch) =
                (OldCommits::from_bytes(&named.others)?, node.replica.session()?, Batch::default());
            if !others.keep_certificates(&mut batch, &signers) {
                return Ok(());
            }
            others.keep_ledgers(&session, &mut batch)?;
            named.keep_recipes(&session, &mut batch)?;
            commit_if_any(&session, batch)?;
            holding.prepare([tree].into_iter())?;
            let _turn = node.replica.lock(Lock::Packs)?;
            let (session, mut batch) = (node.replica.session()?, Batch::default());
            pack.keep(&session, &mut batch)?;
            tracing::debug!(root = %offered.root, "a pack is copied whole");
            commit_if_any(&session, batch)
        })
        .await
    }
}

/// A later release may store nodes in a way that this one cannot read.
fn unless_declined<T: Default>(outcome: Result<T>) -> Result<T> {
    match outcome {
        Err(error @ (Error::Net(larch_net::Error::Refused(_)) | Error::Transfer(_)))
            if !error.is_own_fault() =>
        {
            tracing::debug!(%error, "a pack cannot be copied whole");
            Ok(T::default())
        }
        outcome => outcome,
    }
}
