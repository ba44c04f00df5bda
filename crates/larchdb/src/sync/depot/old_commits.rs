//! Taking a long history from another depot, thousands of commits at a time and straight into packs.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use larch_store::Batch;

use crate::history::packs::{Checked, OldCommits};
use crate::history::{CommitId, KeptLedger, LedgerName};
use crate::limits::limits;
use crate::replica::{Lock, commit_if_any, current};
use crate::sync::depot::Depot;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::tables::LEDGERS;
use crate::{Error, Result};

/// So many are asked for ahead, which keeps a far link and both ends' cores busy.
const BATCHES_AT_ONCE: usize = 4;
const WIDEST_GAP: u64 = 16;

impl Depot {
    /// Takes the small ones of the ascending commits that mainline has and this depot is `lacking`, where many lie
    /// together. Each batch is durable, so work that is cut goes on from there.
    pub(super) async fn take_old_commits(&self, source: &Peer, lacking: &[CommitId]) -> Result<()> {
        let lacking = lacking.to_vec();
        let batches = self.work(move |depot| depot.batches_of(&lacking)).await?;
        let taking = stream::iter(batches.into_iter().rev()).map(|some| self.take_batch(source, some));
        match taking.buffer_unordered(BATCHES_AT_ONCE).try_collect().await {
            // Larch 0.2 does not know the request, and gives commits one at a time.
            Err(error @ Error::Net(larch_net::Error::Refused(_))) => {
                tracing::debug!(%error, "history does not come in batches");
                Ok(())
            }
            taken => taken,
        }
    }

    /// The source sends all of a range, so one ends where this depot has many.
    fn batches_of(&self, lacking: &[CommitId]) -> Result<Vec<Arc<[CommitId]>>> {
        let (session, most) = (self.replica.session()?, limits().commits_packed_at_once);
        let keys = lacking.iter().map(|id| id.to_bytes().into()).collect_vec();
        let ranks = current(&session)?.mainline.ledger.0.ranks(&session, &keys)?;
        let ranked = ranks.into_iter().zip(lacking).collect_vec();
        let runs = ranked.chunk_by(|low, high| high.0 - low.0 <= WIDEST_GAP).flat_map(|run| run.chunks(most));
        Ok(runs
            .filter(|run| run.len() > most / 256)
            .map(|run| run.iter().map(|it| *it.1).collect())
            .collect())
    }

    async fn take_batch(&self, source: &Peer, some: Arc<[CommitId]>) -> Result<()> {
        let first = some[0];
        let mut after = self.work(move |depot| depot.commit_before(first)).await?;
        loop {
            let old = self.ask_for_old(source, after, some.clone()).await?;
            after = self.keep_old(source, after, old).await?;
            if after.is_none() {
                return Ok(());
            }
        }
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

    /// Says where the batch was cut short, if it was.
    async fn keep_old(
        &self,
        source: &Peer,
        after: Option<CommitId>,
        (old, commits): (OldCommits, Vec<Checked>),
    ) -> Result<Option<CommitId>> {
        let cut_after = old.cut_after;
        let named = commits.iter().map(|(held, _)| (held.commit.ledger, held.id.height));
        let named = named.unique_by(|(root, _)| *root).collect_vec();
        self.take_ledgers(source, Vec::from_iter(old.first_base().zip(after.map(|id| id.height)))).await?;
        self.work(move |depot| {
            let (session, mut batch) = (depot.replica.session()?, Batch::default());
            old.keep_ledgers(&session, &mut batch)?;
            commit_if_any(&session, batch)
        })
        .await?;
        self.take_ledgers(source, named).await?;
        self.write(move |depot| {
            let _turn = depot.replica.lock(Lock::Packs)?;
            let (session, mut batch) = (depot.replica.session()?, Batch::default());
            OldCommits::keep(&session, &mut batch, commits)?;
            commit_if_any(&session, batch)
        })
        .await?;
        Ok(cut_after)
    }

    /// Fetches those that are not here, one by one.
    pub(super) async fn take_ledgers(&self, source: &Peer, names: Vec<LedgerName>) -> Result<()> {
        let (reader, own) = self.open_mainline().await?;
        let sessions = [reader.clone()];
        let if_lacking = move |name: LedgerName| Ok((!LEDGERS.has(&reader, &name.0)?).then_some(name));
        let sorting =
            self.work(|_| names.into_iter().map(if_lacking).flatten_ok().collect::<Result<Vec<_>>>());
        for name in sorting.await? {
            let (session, ledger) = self.fetch_ledger(source, name, own.ledger, &sessions).await?;
            let (mut batch, kept) = (Batch::default(), sessions.clone());
            LEDGERS.set(&mut batch, &name.0, &KeptLedger { ledger });
            self.work(move |_| session.commit(batch).map(|()| drop(kept))).await?;
        }
        Ok(())
    }
}
