//! Getting round damage to work that no peer has yet, and so none can mend.
//!
//! Unsent work is usually on the disk twice: in the branch or its commit, and in the undo log. Damage to one is
//! made good from the other. Failing that, the edits around it are kept, and the keys in between are named.

mod ranges;

use std::collections::BTreeSet;
use std::ops::Bound;

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::KeyRange;
use ranges::{Gap, around, unreadable};

use super::{HeadEdit, Replica, commit_if_any, held, undo};
use crate::history::{
    BranchHead, Change, CommitId, HeldCommit, State, Update, Version, plain_record, tables,
};
use crate::replica::Lock;
use crate::streams::batches;
use crate::tables::LOST;
use crate::{Error, Result};

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct Lost(Vec<Gap>);
plain_record!(Lost);

pub(super) fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.is_on_this_disk() => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn is_readable(session: &Session, change: Change) -> Result<bool> {
    Ok(unless_damaged(change.updates(session).try_for_each(|update| update.map(drop)))?.is_some())
}

impl Replica {
    /// Makes the work that mainline lacks readable again, as far as it can be. Damage to mainline is an error.
    pub(crate) fn rescue(&self) -> Result<()> {
        self.rebuild_commits()?;
        let mut branches = tables::BRANCHES.keys(&self.session()?)?;
        branches.sort_by_key(|name| name != self.default_branch());
        branches.iter().try_for_each(|name| self.rescue_branch(name))
    }

    /// Names the saves that damage has cost and that nobody has been told of, as an error.
    pub(crate) fn lost_edits(&self) -> Result<Option<Error>> {
        let describe = |(branch, Lost(gaps))| format!("on {branch}, to {}", gaps.iter().join(", and to "));
        let all: Vec<_> = LOST.all(&self.session()?).map_ok(describe).try_collect()?;
        Ok((!all.is_empty()).then(|| Error::EditsLost(all.join("; "))))
    }

    /// Fails with [`Error::EditsLost`], once, if saves had to be given up so that the rest could be sent.
    pub fn report_lost_edits(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let Some(lost) = self.lost_edits()? else { return Ok(()) };
        for branch in LOST.keys(&session)? {
            LOST.expect_unchanged(&mut batch, &session, &branch)?;
            LOST.remove(&mut batch, &branch);
        }
        // If they cannot be forgotten, they are named again.
        let _ = session.commit(batch);
        Err(lost)
    }

    /// Makes damaged changes again from the undo log. A van drops those that it only carries for another.
    fn rebuild_commits(&self) -> Result<()> {
        let _commits = self.lock(Lock::Commits)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let pending = pending_on_others(&session, "")?;
        for id in pending.iter().copied().chain(tables::INBOX.keys(&session)?).unique() {
            let held = held(&session, id)?;
            if held.commit.bulk || is_readable(&session, held.change)? {
                continue;
            }
            if held.author() == self.name() {
                let saves = undo::saves_in(&session, &held.commit.summary.branch, Some(id))?;
                let change = unless_damaged(net_change(&session, &saves))?;
                if let Some(change) = change.filter(|change| *change == held.change) {
                    tables::COMMITS.set(&mut batch, &id, &HeldCommit { change, ..held });
                }
            } else if !self.is_depot() && !pending.contains(&id) {
                drop_commit(&mut batch, &held, false);
            }
        }
        commit_if_any(&session, batch)
    }

    fn rescue_branch(&self, name: &str) -> Result<()> {
        let mut edit = HeadEdit::begin_mending(self, name)?;
        let (session, old) = (edit.session.clone(), edit.head.clone());
        let (sound, spoilt) = sort_commits(&session, &old)?;
        // Another author's commit can be mended from a peer, and others build on a depot's at once.
        if spoilt.iter().any(|held| held.author() != self.name() || self.is_depot()) {
            return Ok(());
        }
        let is_sealed_sound =
            spoilt.is_empty() && unreadable(&session, old.mainline.version, old.sealed)?.is_empty();
        let base = match is_sealed_sound {
            true => old.clone(),
            false => BranchHead::at(old.mainline).joined(&session, &[], old.mainline, &sound)?,
        };
        let gaps = unreadable(&session, base.sealed, old.working)?;
        if is_sealed_sound && gaps.is_empty() {
            return Ok(());
        }
        // What the spoilt commits did is in the working version, and becomes saves again.
        let mut working = base.sealed;
        for range in around(&gaps) {
            working =
                with_updates(&session, working, Change { before: base.sealed, after: old.working }, range)?;
        }
        for (save, gap) in undo::saves_in(&session, name, None)?.into_iter().cartesian_product(&gaps) {
            working = unless_damaged(with_updates(&session, working, save, gap.keys()))?.unwrap_or(working);
        }
        if working != old.working {
            let Lost(earlier) = LOST.get(&session, &name.into())?.unwrap_or_default();
            LOST.set(&mut edit.batch, &name.into(), &Lost([earlier, gaps].concat()));
        }
        let needed = pending_on_others(&session, name)?;
        spoilt.iter().for_each(|held| drop_commit(&mut edit.batch, held, needed.contains(&held.id)));
        // Its whole versions share the damaged nodes.
        undo::forget(&mut edit.batch, &session, name)?;
        edit.head = BranchHead { tips: base.tips, sealed: base.sealed, working, ..old };
        // Trees compare by hash, so the head may look unchanged.
        tables::BRANCHES.set(&mut edit.batch, &name.into(), &edit.head);
        edit.finish().map(drop)
    }

    /// Forgets the undo log of each branch where it is damaged, which would otherwise stop every collection.
    pub(crate) fn forget_damaged_undo(&self, damaged: &[larch_store::Damage]) -> Result<()> {
        for name in tables::BRANCHES.keys(&self.session()?)? {
            if damaged.iter().any(|damage| undo::is_record_of(&damage.record, &name)) {
                let mut edit = HeadEdit::begin_mending(self, &name)?;
                undo::forget(&mut edit.batch, &edit.session, &name)?;
                edit.finish()?;
            }
        }
        Ok(())
    }
}

/// The commits that a tag, or any branch but that one, has beyond its mainline.
fn pending_on_others(session: &Session, branch: &str) -> Result<BTreeSet<CommitId>> {
    let heads =
        tables::BRANCHES.all(session).filter_ok(|(name, _)| name != branch).chain(tables::TAGS.all(session));
    heads.map(|item| item?.1.pending(session, &[])).flatten_ok().collect()
}

/// A branch's pending commits: those that can be sent, and those that are damaged or built on one that is.
fn sort_commits(session: &Session, head: &BranchHead) -> Result<(Vec<CommitId>, Vec<HeldCommit>)> {
    let (mut sound, mut spoilt) = (Vec::new(), Vec::<HeldCommit>::new());
    // Ids ascend with height, so parents come first.
    for id in head.pending(session, &[])? {
        let held = held(session, id)?;
        if spoilt.iter().any(|other| held.commit.parents.contains(&other.id))
            || !is_readable(session, held.change)?
        {
            spoilt.push(held);
        } else {
            sound.push(id);
        }
    }
    Ok((sound, spoilt))
}

fn drop_commit(batch: &mut Batch, held: &HeldCommit, is_needed: bool) {
    tables::INBOX.remove(batch, &held.id);
    if !is_needed {
        tables::COMMITS.remove(batch, &held.id);
        tables::BULK.remove(batch, &held.id);
    }
}

fn with_updates(session: &Session, version: Version, change: Change, mut range: KeyRange) -> Result<Version> {
    // A diff that includes a node's last key opens the next node too, which may be the damaged one.
    let mut last = Vec::new();
    if let Bound::Included(key) = range.end.clone() {
        range.end = Bound::Excluded(key.clone());
        last.push(key);
    }
    let updates = change.before.diff(session, change.after, range);
    let updates = updates.chain(change.updates_of(session, &last)?.flatten_ok());
    version.apply(session, updates.map_ok(|update| (update.key, update.new)))
}

/// What `saves` did together, in the form that a commit stores.
fn net_change(session: &Session, saves: &[Change]) -> Result<Change> {
    let mut net = Change::default();
    for batch in saves.iter().flat_map(|save| batches(save.updates(session), Update::weight)) {
        let mut batch = batch?;
        let keys = batch.iter().map(|update| update.key.clone()).collect_vec();
        for (update, earlier) in batch.iter_mut().zip(net.updates_of(session, &keys)?) {
            if let Some(earlier) = earlier? {
                update.old = earlier.old;
            }
            if update.old == update.new {
                (update.old, update.new) = (State::Settled(None), State::Settled(None));
            }
        }
        net = net.with(session, &batch)?;
    }
    Ok(net)
}
