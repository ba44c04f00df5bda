//! Taking a long history from another depot, thousands of commits at a time and straight into packs.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, stream};
use larch_store::Batch;

use crate::history::CommitId;
use crate::history::packs::OldCommits;
use crate::limits::limits;
use crate::replica::{Lock, commit_if_any, current};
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
        if lacking.len() < most {
            return Ok(());
        }
        let ranges = Vec::from_iter(lacking.chunks(most).map(|some| (some[0], some[some.len() - 1])));
        let fetch = |(first, through): (CommitId, CommitId)| async move {
            let after = self.work(move |depot| depot.commit_before(first)).await?;
            Ok::<_, Error>((self.ask_for_old(source, after, through).await?, through))
        };
        let mut batches = stream::iter(ranges).map(fetch).buffered(BATCHES_AT_ONCE);
        while let Some(batch) = batches.next().await {
            let (mut old, through) = batch?;
            while let Some(after) = self.keep_old(source, old).await? {
                old = self.ask_for_old(source, Some(after), through).await?;
            }
        }
        Ok(())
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
        through: CommitId,
    ) -> Result<OldCommits> {
        let answer: Bytes = ask(&source.caller, &Request::OldCommits { after, through }).await?;
        let old = self.work(move |_| OldCommits::from_bytes(&answer)).await?;
        let moves_on = old.cut_after.is_none_or(|cut| Some(cut) > after && cut < through);
        if moves_on {
            Ok(old)
        } else {
            Err(Error::Malformed("answer: its commits are not those asked for".into()))
        }
    }

    /// Says where the batch was cut short, if it was.
    async fn keep_old(&self, source: &Peer, old: OldCommits) -> Result<Option<CommitId>> {
        let cut_after = old.cut_after;
        let checking = self.write(move |depot| {
            let (session, mut batch) = (depot.replica.session()?, Batch::default());
            let commits = old.lacking(&session)?;
            old.keep_ledgers(&session, &mut batch)?;
            commit_if_any(&session, batch).map(|()| commits)
        });
        let (commits, mut named) = (checking.await?, BTreeSet::new());
        for (held, _) in
            commits.iter().filter(|(held, _)| named.insert(held.commit.ledger)).collect::<Vec<_>>()
        {
            if !LEDGERS.has(&self.replica.session()?, &held.commit.ledger)? {
                let (session, id) = (self.replica.session()?, Bytes::from(held.id.to_bytes()));
                // A commit has seen about those that are lower.
                let length = current(&session)?.mainline.ledger.0.ranks(&session, &[id])?[0];
                self.ledger_named_by(source, &held.commit, length).await?;
            }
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
