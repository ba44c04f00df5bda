//! Merging commits into mainline.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larch_store::Session;
use larch_tree::Hash;

use super::index::{Run, Writers};
use super::ledger::LedgerDifference;
use super::merge_pass::merge_writes;
use super::replay::Replay;
use super::sight::Sight;
use super::version::{WriteContents, write_in};
use super::{CommitId, HeldCommit, Ledger, Mainline, held, tables};
use crate::Result;

/// The inbox, sorted into what a mainline can take and what must wait.
#[derive(Default)]
pub struct Inbox {
    /// Every commit here comes after those that it depends on.
    pub ready: Vec<HeldCommit>,
    /// Each with the commits that it needs and that this replica lacks or cannot merge yet. One that needs
    /// none names a rule that this release does not know.
    pub waiting: Vec<(HeldCommit, Vec<CommitId>)>,
}

impl Inbox {
    pub fn read(session: &Session, ledger: Ledger) -> Result<Inbox> {
        Inbox::sort(session, ledger, tables::INBOX.keys(session)?)
    }

    /// Sorts `ascending`, which must all be held.
    pub fn sort(session: &Session, ledger: Ledger, ascending: Vec<CommitId>) -> Result<Inbox> {
        let mut gaps = Gaps::new(ledger);
        let (mut inbox, mut accepted) = (Inbox::default(), BTreeSet::new());
        for id in ascending {
            if ledger.has_merged(session, id)? {
                continue;
            }
            let held = held(session, id)?;
            let mut missing = Vec::new();
            for needed in gaps.of(session, &held)?.lost.iter().chain(&held.commit.parents) {
                if !accepted.contains(needed) && !ledger.lists(session, *needed)? {
                    missing.push(*needed);
                }
            }
            if missing.is_empty() && held.commit.rules.unknown().is_empty() {
                accepted.insert(id);
                inbox.ready.push(held);
            } else {
                inbox.waiting.push((held, missing));
            }
        }
        Ok(inbox)
    }
}

/// How the ledger that a commit saw differs from mainline's. A night's commits name few ledgers,
/// so each gap is worked out once.
struct Gaps {
    ledger: Ledger,
    known: BTreeMap<Hash, LedgerDifference>,
}

impl Gaps {
    fn new(ledger: Ledger) -> Gaps {
        Gaps { ledger, known: BTreeMap::new() }
    }

    fn of(&mut self, session: &Session, held: &HeldCommit) -> Result<&LedgerDifference> {
        Ok(match self.known.entry(held.commit.ledger) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(slot) => slot.insert(held.ledger.difference(session, self.ledger)?),
        })
    }
}

/// Merges `commits`, a prefix of [`Inbox::ready`], in one sorted pass. Also returns the index's new run.
pub fn integrate(session: &Session, mainline: Mainline, commits: &[HeldCommit]) -> Result<(Mainline, Run)> {
    integrate_with(session, mainline, commits, write_in(session))
}

/// [`integrate`], for a caller that wants to see the edits to the contents. A lone commit may be taken without any.
pub fn integrate_with(
    session: &Session,
    mainline: Mainline,
    commits: &[HeldCommit],
    write_contents: impl WriteContents,
) -> Result<(Mainline, Run)> {
    let ledger = mainline.ledger.with(session, commits)?;
    if let [only] = commits
        && (only.commit.bulk || mainline.version.is_empty())
        && only.ledger == mainline.ledger
        && only.change.before == mainline.version
        && (only.commit.is_format_1() || is_ordinary(only))
    {
        return Ok((Mainline { version: only.change.after, ledger }, Run::new(vec![only.id])));
    }

    let sight = Sight::new(session, commits).within(ledger);
    let (mut gaps, mut unseen) = (Gaps::new(mainline.ledger), BTreeSet::new());
    let mut revisited = BTreeSet::new();
    for held in commits {
        gaps.of(session, held)?;
        if mainline.ledger.lists(session, held.id)? {
            let merged = Ledger::default().difference(session, mainline.ledger)?.gained;
            revisited.extend(relatives(&sight, held, &merged)?);
            unseen.extend(merged);
        }
    }
    unseen.extend(gaps.known.values().flat_map(|gap| &gap.gained));
    let mut commits = commits.to_vec();
    for id in revisited {
        commits.push(HeldCommit::clone(&*sight.commit(id)?));
    }
    let earlier_writers = Writers::indexed(&sight, unseen.clone())?;
    let replay = Replay::new(&sight, mainline.ledger, &commits, unseen)?;

    let mut run = Run::new(commits.iter().map(|held| held.id).collect());
    let is_indexed = !matches!(&commits[..], [only] if only.commit.bulk);
    let (sight, index) = (&sight, is_indexed.then_some(&mut run));
    let settle = |_: &[Bytes], contests| replay.settle_all(contests);
    let version =
        merge_writes(sight, mainline.version, &commits, &earlier_writers, index, settle, write_contents)?;
    Ok((Mainline { version, ledger }, run))
}

/// Whether each of its keys simply takes its new state, where nothing else has written them.
fn is_ordinary(held: &HeldCommit) -> bool {
    held.marks.is_empty() && held.commit.parents.is_empty() && held.change.is_plain()
}

/// The `merged` commits whose keys are settled afresh when `late`, which was written off, turns up. It shows
/// that its descendants had seen its ancestors, and what had been pending under them.
fn relatives(sight: &Sight, late: &HeldCommit, merged: &[CommitId]) -> Result<Vec<CommitId>> {
    let mut found = Vec::new();
    for &id in merged {
        let is_related = if id.height > late.id.height {
            sight.descends_from(&*sight.commit(id)?, late.id)?
        } else {
            sight.descends_from(late, id)?
        };
        found.extend(is_related.then_some(id));
    }
    Ok(found)
}
