//! Undoing a merge, by going back to the head from before it.
//!
//! Writing the old values back would not do. The branch would still have seen the merged commits, so those
//! writes would replace another crew's work on mainline, and merging it again would bring nothing.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{BranchHead, Change, CommitId, Mainline, MainlineId, Mark, Version, Word};
use larch_store::{Batch, Session};
use larch_tree::{KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::{Form, Place, append, clear, prefix};
use crate::replica::commits::{Commits, Gate};
use crate::replica::members::calendar::{Expired, NONE_EXPIRED};
use crate::replica::stints::UntoldWords;
use crate::replica::{HeadEdit, commit_if_any, current, held};
use crate::tables::{MERGES, Stored};
use crate::{Error, Replica, Result, tables};

#[derive(Clone, Serialize, Deserialize)]
pub struct Merge {
    time: u64,
    #[serde(skip)]
    mainline_before: Mainline,
    #[serde(skip)]
    version_before: Version,
    tips_before: Vec<CommitId>,
    after: Ancestry,
    /// The commits that it brought beyond mainline.
    gained: BTreeSet<CommitId>,
    /// Those of them that only this merge has put on their way to mainline.
    shared: Vec<CommitId>,
}

/// A refusal names at most so many commits.
const MOST_NAMED: usize = 20;

/// What the log of moves keeps of a merge, even once it can no longer be undone.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Brought {
    pub newest: CommitId,
    /// The unmerged commits of this replica's own, newest first, unless there are too many.
    pub own: Option<Vec<CommitId>>,
}

impl Brought {
    fn of(edit: &HeadEdit, newest: CommitId, gained: &BTreeSet<CommitId>) -> Result<Brought> {
        let commits = gained.iter().rev().map(|&id| held(&edit.session, id));
        let own = commits.filter_map_ok(|it| (it.author() == edit.replica.name()).then_some(it.id));
        let own: Vec<_> = own.take(MOST_NAMED + 1).try_collect()?;
        Ok(Brought { newest, own: Some(own).filter(|own| own.len() <= MOST_NAMED) })
    }

    /// What to do in place of an undo. It never names another crew's work, nor only a part of this one's.
    fn advice(&self) -> String {
        let commits = match self.own.as_deref() {
            Some([]) => {
                return "it brought no unmerged work of your own, so there is nothing to revert".into();
            }
            Some(own) => own.iter().map(|id| id.short()).join(", then revert "),
            None => "each of your own commits that it brought".into(),
        };
        format!("to take it back for the whole fleet, revert {commits}")
    }
}

/// A head's mainline and tips.
type Ancestry = (MainlineId, Vec<CommitId>);

fn ancestry(head: &BranchHead) -> Ancestry {
    (head.mainline.id(), head.tips.clone())
}

impl Merge {
    fn head_before(&self) -> BranchHead {
        let (tips, version) = (self.tips_before.clone(), self.version_before);
        BranchHead { tips, sealed: version, working: version, ..BranchHead::at(self.mainline_before) }
    }
}

impl Stored for Merge {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.mainline_before.trees_mut().chain(self.version_before.trees_mut()).collect()
    }
}

impl HeadEdit<'_> {
    /// [`join`](HeadEdit::join), as a move that can be undone.
    pub fn merge(&mut self, mainline: Mainline, tips: &[CommitId]) -> Result<()> {
        if mainline == self.head.mainline && tips.is_empty() {
            return Ok(());
        }
        self.require_own_work_on(mainline)?;
        self.seal_to_join(mainline)?;
        let (before, pending_before) = (self.head.clone(), self.pending()?);
        self.join(mainline, tips)?;
        let pending = self.pending()?;
        let gained = &pending - &pending_before;
        if self.is_home() {
            Gate::open(self.replica, &self.session)?
                .require_unbarred(tips.iter().filter(|it| gained.contains(it)))?;
            self.replica.review().check_merge(&self.session, &pending, &gained)?;
        }
        let newest = match gained.last() {
            Some(&newest) => Some(newest),
            None => before.mainline.ledger.difference(&self.session, mainline.ledger)?.gained.pop(),
        };
        let Some(newest) = newest else { return Ok(()) };
        let (mut shared, is_home) = (Vec::new(), self.is_home());
        for id in gained.iter().filter(|_| is_home) {
            shared.extend((!tables::INBOX.has(&self.session, id)?).then_some(*id));
            match self.has_just_disowned(*id)? {
                true => UntoldWords::note(&mut self.batch, *id, Word::Remerged),
                false => UntoldWords::note_merged(&self.session, &mut self.batch, *id)?,
            }
        }
        let (place, time) = ((self.name.clone(), self.head.moves), self.replica.now());
        let (is_final, brought) = (self.is_final(&shared)?, Brought::of(self, newest, &gained)?);
        let merge = Merge {
            time,
            mainline_before: before.mainline,
            version_before: before.sealed,
            tips_before: before.tips,
            after: ancestry(&self.head),
            gained,
            shared,
        };
        if is_final {
            bar_merges(&mut self.batch, &self.session, &self.name)?;
        } else {
            MERGES.set(&mut self.batch, &place, &merge);
        }
        append(self, Form::MergeOf(brought), Change::default());
        Ok(())
    }

    /// Whether a merge of the ascending `shared` commits must not be undone. A depot may integrate them at any moment.
    /// And a revert of other work cannot be doubted, so it would take effect if a copy of the disk sent it.
    fn is_final(&self, shared: &[CommitId]) -> Result<bool> {
        if self.replica.duties().merges {
            return Ok(!shared.is_empty());
        }
        let reverts_other_work = |(_, mark): (_, Bytes)| match Mark::read(&mark) {
            Mark::Withdraw(targets) | Mark::Cut(targets, _) | Mark::Omit(targets, _) => {
                targets.iter().any(|id| shared.binary_search(id).is_err())
            }
            _ => false,
        };
        for &id in shared {
            let marks = held(&self.session, id)?.marks.range(&self.session, KeyRange::ALL);
            if marks.process_results(|mut marks| marks.any(reverts_other_work))? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

pub(super) fn undo(edit: &mut HeadEdit, place: &Place, brought: &Brought) -> Result<()> {
    let refuse =
        |reason| Err(Error::Invalid(format!("the last merge on {} {reason}; {}", place.0, brought.advice())));
    let (session, mainline) = (edit.session.clone(), current(&edit.session)?.mainline);
    if edit.is_home() && mainline.ledger.lists(&session, brought.newest)? {
        return refuse("is in mainline already");
    }
    let Some(merge) = MERGES.get(&session, place)? else {
        return refuse(
            "cannot be undone, since it brought a revert, its commits may have been sent or the branch has moved on",
        );
    };
    if merge.after != ancestry(&edit.head) || edit.head.has_saves() {
        return refuse("cannot be undone, since the branch has committed or moved to another mainline");
    }
    let (before, moves) = (merge.head_before(), edit.head.moves);
    // The default branch follows mainline, with or without the merge.
    let head = if edit.is_home() { before.joined(&session, &[], edit.head.mainline, &[])? } else { before };
    edit.head = BranchHead { moves, ..head };
    for id in &merge.shared {
        Commits::unshare(&mut edit.batch, *id);
        UntoldWords::note(&mut edit.batch, *id, Word::Unmerged);
    }
    // Sending takes no lock. Whichever of the two commits first wins.
    MERGES.expect_unchanged(&mut edit.batch, &session, place)?;
    MERGES.remove(&mut edit.batch, place);
    Ok(())
}

/// The commits that are on their way to mainline only because of merges that the branch could still undo.
pub fn unsent_commits(session: &Session, branch: &str) -> Result<Vec<CommitId>> {
    let merges: Vec<_> = MERGES.starting_with(session, &prefix(branch)).try_collect()?;
    let mut reached = tables::BRANCHES.get(session, &branch.into())?.map(|head| ancestry(&head));
    let mut unsent = Vec::new();
    for (_, merge) in merges.into_iter().rev() {
        if reached.replace(ancestry(&merge.head_before())) != Some(merge.after) {
            break;
        }
        for id in merge.shared {
            unsent.extend(tables::INBOX.has(session, &id)?.then_some(id));
        }
    }
    Ok(unsent)
}

/// Makes the branch's merges so far final.
pub fn bar_merges(batch: &mut Batch, session: &Session, branch: &str) -> Result<()> {
    clear(MERGES, batch, session, branch)
}

impl Replica {
    /// A session to send commits from. The merges that brought any that `is_sent` can no longer be undone, and an
    /// earlier refusal of one no longer counts.
    #[doc(hidden)]
    pub fn session_for_sending(&self, is_sent: impl Fn(&CommitId) -> bool) -> Result<Session> {
        loop {
            let (session, mut batch) = (self.session()?, Batch::default());
            for item in MERGES.starting_with(&session, &prefix(self.default_branch())) {
                let (place, merge) = item?;
                if merge.gained.iter().any(&is_sent) {
                    MERGES.expect_unchanged(&mut batch, &session, &place)?;
                    MERGES.remove(&mut batch, &place);
                }
            }
            // A copy must not make final what its original may have undone.
            if !batch.is_empty() && self.is_fresh_copy(&session)? {
                self.notice_copy()?;
                continue;
            }
            super::refused::note_if_resent(&session, &mut batch, &is_sent)?;
            match commit_if_any(&session, batch) {
                Err(Error::Store(larch_store::Error::Changed { .. })) => {}
                barred => return barred.map(|()| session),
            }
        }
    }
}

/// The pending commits of the heads that undo could go back to.
pub fn commits_of_earlier_heads(session: &Session) -> Result<Vec<CommitId>> {
    MERGES.all(session).map(|item| item?.1.head_before().pending(session, &[])).flatten_ok().collect()
}

pub(super) fn earlier_versions(session: &Session, branch: &str) -> impl Iterator<Item = Result<Version>> {
    MERGES.starting_with(session, &prefix(branch)).map_ok(|(_, merge)| merge.version_before)
}

/// Lets go of the heads that no undo can reach, and of those that have `expired`.
pub(super) fn drop_spent(replica: &Replica, expired: &Expired) -> Result<()> {
    let (session, mut batch) = (replica.session()?, Batch::default());
    let heads = tables::BRANCHES.all(&session).map_ok(|(name, head)| (name, ancestry(&head)));
    let mut reachable: BTreeMap<_, _> = heads.try_collect()?;
    let all: Vec<_> = MERGES.all(&session).try_collect()?;
    // A copy has yet to doubt its unsent merges, however old they are.
    let expired = if !all.is_empty() && replica.is_fresh_copy(&session)? { &NONE_EXPIRED } else { expired };
    for (place, merge) in all.into_iter().rev() {
        if !expired.contains(&merge.time) && reachable.get(&place.0) == Some(&merge.after) {
            reachable.insert(place.0, ancestry(&merge.head_before()));
        } else {
            MERGES.expect_unchanged(&mut batch, &session, &place)?;
            MERGES.remove(&mut batch, &place);
        }
    }
    match commit_if_any(&session, batch) {
        // The rest can wait for the next collection.
        Err(Error::Store(larch_store::Error::Changed { .. })) => Ok(()),
        dropped => dropped,
    }
}

#[cfg(test)]
mod tests {
    use crate::Replica;
    use crate::replica::HeadEdit;

    /// A disk image that was taken now would merge the commit at its next `integrate`.
    #[test]
    fn a_depot_cannot_undo_a_merge_that_it_has_yet_to_integrate() {
        let dir = tempfile::tempdir().unwrap();
        let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
        let trial = depot.create_branch("trial", "main").unwrap();
        trial.put("k", "tried").unwrap();
        let commit = trial.commit("").unwrap().unwrap();
        let mut edit = HeadEdit::begin(&depot, "main").unwrap();
        edit.merge(edit.head.mainline, &[commit]).unwrap();
        edit.finish().unwrap();

        let refusal = depot.branch("main").unwrap().undo().unwrap_err().to_string();
        assert!(refusal.ends_with(&format!("revert {}", commit.short())), "{refusal}");
    }
}
