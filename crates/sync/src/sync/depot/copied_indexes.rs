//! How a clone gets its source's [indexes](crate::exchange::indexes), and the few commits that cannot wait.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_core::replica::current;
use larch_history::index::Tiers;
use larch_history::{CommitId, Ledger, LedgerName};
use larch_records::limits::limits;
use larch_store::{Batch, Session};
use larch_tree::{KeyRange, Tree};

use crate::exchange::indexes::Indexes;
use crate::sync::depot::Depot;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::tables::{COMMITS, Stored};
use crate::{Error, Result};

/// The source may merge a tier away while it is being copied.
const TRIES: usize = 5;
/// Large commits would keep the new depot waiting, and it can fetch any that it turns out to need.
const MOST_RECENT_EDITS: u64 = 100_000;

/// What came of one try.
enum Copied {
    All,
    /// The source has not merged all of the clone's mainline.
    SourceIsBehind,
    MainlineHasMoved,
}

impl Depot {
    /// False if the source has not merged all of this mainline.
    pub(super) async fn take_indexes_and_recent_commits(&self, source: &Peer) -> Result<bool> {
        let mut tries = 1..TRIES;
        loop {
            match self.copy_indexes(source).await {
                Ok(Copied::All) => break,
                Ok(Copied::SourceIsBehind) => return Ok(false),
                Ok(Copied::MainlineHasMoved) => {}
                Err(error)
                    if !error.is_own_fault() && !source.caller.is_closed() && tries.next().is_some() =>
                {
                    tracing::debug!(%error, "the indexes are asked for again");
                }
                Err(error) => return Err(error),
            }
        }
        let recent = self.work(|node| recent_commits(&node.replica.session()?)).await?;
        self.take_commits(source, recent).await.map(|()| true)
    }

    /// Each tier is durable before the next is begun, so a clone that is cut goes on from there.
    async fn copy_indexes(&self, source: &Peer) -> Result<Copied> {
        let Indexes { ledger: theirs, tiers: outlines, forks, listed } =
            ask(&source.caller, &Request::Indexes).await?;
        let opening = self.work(|node| {
            let session = node.replica.session()?;
            Ok::<_, Error>((current(&session)?.mainline.ledger, vec![session]))
        });
        let (ledger, mut sessions) = opening.await?;
        let theirs = self.fetch_ledger(source, theirs, ledger, &mut sessions).await?;
        let mut tiers = Vec::new();
        for (tier, end, _) in &outlines {
            let mut tier = tier.clone();
            *tier.trees()[0] = self.fetch_ledger(source, *end, ledger, &mut sessions).await?.0;
            tiers.push(tier);
        }
        let reader = sessions.clone();
        let splicing = self.work(move |_| {
            let splice = || Tiers::read(&reader[0])?.spliced_with(&reader[0], tiers, ledger);
            theirs.includes(&reader[0], ledger)?.then(splice).transpose()
        });
        let Some(mut splice) = splicing.await? else { return Ok(Copied::SourceIsBehind) };
        loop {
            let (writer, mut batch) = (sessions.clone(), Batch::default());
            let storing = self.write(move |node| {
                let (_keeping_its_nodes, session) = (writer, node.replica.session()?);
                splice.store(&session, &mut batch)?;
                session.commit(batch)?;
                Ok(splice)
            });
            splice = storing.await?;
            let Some(mut tier) = splice.next_to_copy() else { break };
            let mut trees = tier.trees();
            let end = trees.remove(0).hash();
            let roots =
                outlines.iter().find(|(_, (root, _), roots)| *root == end && roots.len() == trees.len());
            let (.., roots) = roots.ok_or_else(|| Error::Malformed("answer: a tier lacks a tree".into()))?;
            for (tree, root) in trees.into_iter().zip(roots) {
                *tree = self.fetch_tree(source, *root, Tree::EMPTY, &mut sessions).await?;
            }
            splice.add(tier);
        }
        for id in self.work(move |node| still_absent(&node.replica.session()?, listed)).await? {
            self.fetch_in_any_form(source, id, None).await?;
        }
        let is_done = self.write(move |node| node.leave_history_for_later(ledger, &forks)).await?;
        Ok(if is_done { Copied::All } else { Copied::MainlineHasMoved })
    }

    /// Fetches a ledger by comparing it with the start of a `later` one. `sessions` keep both.
    pub(super) async fn fetch_ledger(
        &self,
        source: &Peer,
        (root, height): LedgerName,
        later: Ledger,
        sessions: &mut Vec<Session>,
    ) -> Result<Ledger> {
        let (reader, below) = (sessions.clone(), KeyRange::from(..&height.to_be_bytes()[..]));
        let near = self.work(move |_| later.0.slice(&reader[0], &below.into())).await?;
        Ok(Ledger(self.fetch_tree(source, root, near, sessions).await?))
    }
}

/// Those of `ids` that mainline has merged, and that are not here.
fn still_absent(session: &Session, ids: Vec<CommitId>) -> Result<Vec<CommitId>> {
    let ledger = current(session)?.mainline.ledger;
    let if_absent = |id| Ok((ledger.has_merged(session, id)? && !COMMITS.has(session, &id)?).then_some(id));
    ids.into_iter().map(if_absent).flatten_ok().collect()
}

/// Those that no tier has, and a pack's worth of the newest, which new work is likeliest to meet. They ascend.
fn recent_commits(session: &Session) -> Result<Vec<CommitId>> {
    let (ledger, indexed, mut edits) = (current(session)?.mainline.ledger, Tiers::read(session)?.end(), 0u64);
    let newest = ledger.commits(session, &[]).rev().take(limits().commits_packed_at_once).take_while(|it| {
        edits = edits.saturating_add(it.as_ref().map_or(0, |(_, summary)| summary.edits));
        edits <= MOST_RECENT_EDITS
    });
    let recent = ledger.gained_since(session, indexed).chain(newest).map_ok(|(id, _)| id);
    Ok(Vec::from_iter(recent.collect::<Result<BTreeSet<_>>>()?))
}
