//! Taking a long history from another depot, thousands of commits at a time and straight into packs.

use std::sync::Arc;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::try_join;
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use larch_core::replica::{Lock, commit_if_any, current};
use larch_history::packs::{Checked, OldCommits};
use larch_history::{CommitId, Ledger, LedgerName};
use larch_records::limits::limits;
use larch_store::Batch;

use crate::sync::depot::Depot;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::tables::LEDGERS;
use crate::{Error, Result};

/// So many are asked for ahead, which keeps a far link and both ends' cores busy.
const BATCHES_AT_ONCE: usize = 4;

impl Depot {
    /// Takes the small ones of the ascending commits that mainline has and this depot is `lacking`, if they are many.
    /// Each batch is durable, so a clone that is cut goes on from there.
    pub(super) async fn take_old_commits(&self, source: &Peer, lacking: &[CommitId]) -> Result<()> {
        let most = limits().commits_packed_at_once;
        if lacking.len() < most / 2 {
            return Ok(());
        }
        let fetch = |some: Arc<[CommitId]>| async move {
            let first = some[0];
            let after = self.work(move |depot| depot.commit_before(first)).await?;
            Ok::<_, Error>((self.ask_for_old(source, after, some.clone()).await?, some))
        };
        let parts = Vec::from_iter(lacking.chunks(most).map(Arc::from));
        let (checked, mut arrivals) = mpsc::channel(0);
        let fetching = stream::iter(parts).map(fetch).buffered(BATCHES_AT_ONCE).map(Ok).forward(checked);
        let keeping = async {
            while let Some(batch) = arrivals.next().await {
                let (mut old, some) = batch?;
                while let Some(after) = self.keep_old(source, old).await? {
                    old = self.ask_for_old(source, Some(after), Arc::clone(&some)).await?;
                }
            }
            Ok::<_, Error>(())
        };
        try_join(fetching.map(Ok), keeping).await.map(drop)
    }

    fn commit_before(&self, id: CommitId) -> Result<Option<CommitId>> {
        let session = self.replica.session()?;
        let below = current(&session)?.mainline.ledger.0.range(&session, (..&id.to_bytes()[..]).into());
        let last = below.rev().find(|entry| !entry.as_ref().is_ok_and(|(_, summary)| summary.is_empty()));
        last.map(|entry| CommitId::from_bytes(&entry?.0)).transpose()
    }

    async fn ask_for_old(
        &self,
        source: &Peer,
        after: Option<CommitId>,
        lacking: Arc<[CommitId]>,
    ) -> Result<(OldCommits, Vec<Checked>)> {
        let through = lacking[lacking.len() - 1];
        let answer: Bytes = ask(&source.caller, &Request::OldCommits { after, through }).await?;
        let checking = self.work(move |depot| {
            let mut old = OldCommits::from_bytes(&answer)?;
            old.take(&depot.replica.session()?, &lacking).map(|commits| (old, commits))
        });
        let (old, commits) = checking.await?;
        let moves_on = old.cut_after.is_none_or(|cut| Some(cut) > after && cut < through);
        if moves_on {
            Ok((old, commits))
        } else {
            Err(Error::Malformed("answer: its commits are not those asked for".into()))
        }
    }

    /// Every other ledger of a batch is made from this one.
    async fn take_ledger(&self, source: &Peer, name: LedgerName) -> Result<()> {
        let looking = self.work(move |depot| {
            let session = depot.replica.session()?;
            let is_here = name.0 == Ledger::default().hash() || LEDGERS.has(&session, &name.0)?;
            Ok::<_, Error>((!is_here).then_some((current(&session)?.mainline.ledger, vec![session])))
        });
        let Some((own, mut sessions)) = looking.await? else { return Ok(()) };
        let (ledger, mut batch) =
            (self.fetch_ledger(source, name, own, &mut sessions).await?, Batch::default());
        LEDGERS.keep(&mut batch, &name.0, ledger);
        self.write(move |_| Ok(sessions[sessions.len() - 1].commit(batch)?)).await
    }

    /// Says where the batch was cut short, if it was.
    async fn keep_old(
        &self,
        source: &Peer,
        (old, commits): (OldCommits, Vec<Checked>),
    ) -> Result<Option<CommitId>> {
        let cut_after = old.cut_after;
        if let Some((root, (first, _))) = old.first_base().zip(commits.first()) {
            self.take_ledger(source, (root, first.id.height)).await?;
        }
        let naming =
            commits.iter().map(|(held, _)| held).unique_by(|held| held.commit.ledger).cloned().collect_vec();
        let keeping = self.write(move |depot| {
            let (session, mut batch) = (depot.replica.session()?, Batch::default());
            old.keep_ledgers(&session, &mut batch)?;
            commit_if_any(&session, batch)?;
            let (session, mut left) = (depot.replica.session()?, Vec::new());
            for held in naming {
                if !LEDGERS.has(&session, &held.commit.ledger)? {
                    // A commit has seen about those that are lower.
                    let ranks =
                        current(&session)?.mainline.ledger.0.ranks(&session, &[held.id.to_bytes().into()])?;
                    left.push((held.commit, ranks[0]));
                }
            }
            Ok(left)
        });
        for (commit, length) in keeping.await? {
            self.ledger_named_by(source, &commit, length).await?;
        }
        self.write(move |depot| {
            let _turn = depot.replica.lock(Lock::Packs)?;
            let (session, mut batch) = (depot.replica.session()?, Batch::default());
            OldCommits::keep(&session, &mut batch, commits)?;
            commit_if_any(&session, batch)
        })
        .await?;
        Ok(cut_after)
    }
}
