//! Dropping the commits that nothing needs.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Hash;

use super::{has_one_depot, note_missing_copies, on_two_depots};
use crate::Result;
use crate::history::{CommitId, Ledger, Mainline, tables};
use crate::limits::limits;
use crate::replica::commits::Commits;
use crate::replica::{Lock, Replica, commit_if_any, current, days, undo};
use crate::tables::{BARRED, OVERNIGHT};

/// Of the commits of deleted branches, a van keeps one edit for so many keys however old they are.
/// With its old value, that is a thirtieth of the data.
const KEYS_PER_SPARE_EDIT: u64 = 64;

/// Why a commit that no branch, tag or inbox names is still here.
#[derive(Clone, Copy, PartialEq)]
pub enum Reason {
    /// Two depots have had it. Both may yet be restored from before that.
    ThirdCopy,
    /// It is in mainline, and perhaps on only one depot.
    SecondCopy,
    /// An operator has yet to accept it or write it off.
    Barred,
    WrittenOff,
    /// It was made here, and no branch has it now.
    Deleted,
    /// It is another replica's, and the merge that took it was undone.
    Unshared,
}

/// What is read of a commit to judge it. A van may hold too many to have them all in memory whole.
struct Candidate {
    id: CommitId,
    ledger: Hash,
    parents: Vec<CommitId>,
    edits: u64,
    arrived: u64,
    reason: Reason,
}

impl Replica {
    /// Drops the commits that the settings no longer keep, and those `for_room` that nothing needs.
    /// Returns the others that could go if the disk needed the room, lowest first.
    pub(in crate::replica) fn drop_commits(
        &self,
        for_room: &BTreeSet<CommitId>,
    ) -> Result<Vec<(CommitId, Reason)>> {
        let change_days = self.settings()?.change_days;
        let (keeps_any, expired) =
            (change_days > 0, self.calendar(&self.session()?)?.older_than(days(change_days)));
        let is_small = self.store().usage()?.disk_bytes < limits().small_van;
        let _commits = self.lock(Lock::Commits)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let Mainline { ledger, version, .. } = current(&session)?.mainline;
        let most_edits = if is_small { u64::MAX } else { version.contents.len() / KEYS_PER_SPARE_EDIT };
        let roster = self.roster(&session)?;
        let (mirrored, has_one_depot) = (on_two_depots(&session, &roster)?, has_one_depot(&roster));
        let mut needed = needed_commits(&session, &mut batch)?;
        let (mut ledgers, mut droppable, mut given_up) = (BTreeSet::new(), Vec::new(), Vec::new());
        // The edits and the commits of deleted branches that are kept so far.
        let (mut edits, mut commits) = (0u64, 0);
        // Highest first, so that a commit of a deleted branch keeps its ancestors for as long as it stays.
        for it in self.candidates(&session, ledger, mirrored)?.into_iter().rev() {
            let mut is_within_budget = || {
                let fits = edits <= most_edits && commits < limits().spare_commits;
                (edits, commits) = (edits.saturating_add(it.edits), commits + 1);
                fits
            };
            let is_needed = needed.contains(&it.id);
            let is_kept = is_needed
                || !for_room.contains(&it.id)
                    && match it.reason {
                        // Whoever keeps no changes still waits for a second depot, if the fleet has one.
                        Reason::SecondCopy => keeps_any || !has_one_depot,
                        Reason::ThirdCopy | Reason::WrittenOff => keeps_any,
                        Reason::Deleted => {
                            keeps_any && (is_within_budget() || !expired.contains(&it.arrived))
                        }
                        Reason::Barred | Reason::Unshared => true,
                    };
            if !is_kept {
                // An operator may be accepting it at this moment.
                if matches!(it.reason, Reason::Barred | Reason::WrittenOff) {
                    BARRED.expect_unchanged(&mut batch, &session, &it.id)?;
                }
                Commits::discard(&mut batch, it.id);
                given_up.extend((it.reason == Reason::SecondCopy).then_some(it.id));
                continue;
            }
            ledgers.insert(it.ledger);
            if matches!(it.reason, Reason::Deleted | Reason::Unshared) {
                needed.extend(it.parents);
            } else if !is_needed {
                droppable.push((it.id, it.reason));
            }
        }
        note_missing_copies(&session, &mut batch, mirrored, &given_up)?;
        // A depot keeps every ledger, since a van that has been away may name any of them.
        if !self.duties().keeps_history {
            drop_ledgers(&session, &mut batch, ledgers)?;
        }
        commit_if_any(&session, batch)?;
        droppable.reverse();
        Ok(droppable)
    }

    /// This replica's unshared commits that no branch or tag has any more.
    pub(in crate::replica) fn deleted_commits(&self, session: &Session) -> Result<BTreeSet<CommitId>> {
        let ledger = current(session)?.mainline.ledger;
        let needed = needed_commits(session, &mut Batch::default())?;
        let all = self.candidates(session, ledger, ledger)?.into_iter();
        Ok(all
            .filter(|it| it.reason == Reason::Deleted && !needed.contains(&it.id))
            .map(|it| it.id)
            .collect())
    }

    /// The commits that are held here, lowest first. A depot keeps all of its mainline's, so those are left out.
    fn candidates(&self, session: &Session, ledger: Ledger, mirrored: Ledger) -> Result<Vec<Candidate>> {
        let mut found = Vec::new();
        for item in tables::COMMITS.all(session) {
            let (id, held) = item?;
            let is_own = held.author() == self.name();
            let reason = if ledger.has_merged(session, id)? {
                if self.duties().keeps_history {
                    continue;
                }
                if mirrored.has_merged(session, id)? { Reason::ThirdCopy } else { Reason::SecondCopy }
            } else if BARRED.has(session, &id)? {
                if ledger.lists(session, id)? { Reason::WrittenOff } else { Reason::Barred }
            } else if is_own && !ledger.lists(session, id)? {
                Reason::Deleted
            } else {
                Reason::Unshared
            };
            found.push(Candidate {
                id,
                ledger: held.commit.ledger,
                edits: held.commit.summary.edits,
                arrived: held.arrived,
                reason,
                parents: held.commit.parents,
            });
        }
        Ok(found)
    }
}

/// The commits that a branch, a tag, undo or the inbox names. Those that have merged leave the inbox and the bar.
fn needed_commits(session: &Session, batch: &mut Batch) -> Result<BTreeSet<CommitId>> {
    let mut needed = BTreeSet::from_iter(undo::commits_of_earlier_heads(session)?);
    for item in tables::BRANCHES.all(session).chain(tables::TAGS.all(session)) {
        needed.extend(item?.1.pending(session, &[])?);
    }
    let commits = Commits::read(session)?;
    needed.extend(commits.unshare_merged(batch)?);
    commits.lift_bars_of_merged(batch)?;
    Ok(needed)
}

/// Drops the ledgers that no mainline has, but for those that commits have `named`.
fn drop_ledgers(session: &Session, batch: &mut Batch, mut named: BTreeSet<Hash>) -> Result<()> {
    let of_mainlines: Vec<_> =
        tables::RETAINED.all(session).map_ok(|(_, it)| it.mainline.ledger.hash()).try_collect()?;
    named.extend(of_mainlines);
    // A bundle names it, in case the depots forked in the night.
    named.extend(OVERNIGHT.get(session, &())?.map(|night| night.ledger));
    for unused in tables::LEDGERS.keys(session)?.iter().filter(|hash| !named.contains(hash)) {
        tables::LEDGERS.remove(batch, unused);
    }
    Ok(())
}
