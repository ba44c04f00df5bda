//! Work that could not be read, kept in case it can be later: a read error may pass, and a peer may mend a node.

use itertools::Itertools;
use larch_store::{Batch, Later};
use larch_tree::{Hash, Tree};
use serde::{Deserialize, Serialize};

use super::commits::is_readable;
use super::ranges::{Gap, around, unreadable};
use super::{Lost, unless_damaged, with_updates};
use crate::encoding::digest;
use crate::history::{BranchHead, Change, MainlineId, Stored, Update, tables};
use crate::replica::{HeadEdit, Lock, commit_if_any, copies, current, days};
use crate::tables::{
    COMMITS_ASIDE, EDITS_ASIDE, HEADS_ASIDE, LOST, REPLACED_ASIDE, RETAINED_ASIDE, UNREAD_COMMITS,
};
use crate::{Replica, Result};

/// Edits keep two whole versions, which cost more with each night.
const KEPT_DAYS: u32 = 45;

/// What a branch lacks: the difference between the version that it was left with, and the one that it had.
#[derive(Clone, Serialize, Deserialize)]
pub struct Edits {
    pub(super) branch: String,
    time: u64,
    /// As they were named in [`Lost`].
    gaps: Vec<Gap>,
    /// Only while the branch is still there can none of the keys have been written since.
    left_at: Option<Moment>,
    #[serde(skip)]
    change: Change,
}

/// Where a branch stands. Its values would not do, since a key that was written and put back looks untouched.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Moment {
    life: u32,
    mainline: MainlineId,
    moves: u64,
}

impl Stored for Edits {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.change.trees_mut().collect()
    }
}

impl HeadEdit<'_> {
    pub(super) fn moment(&self) -> Result<Moment> {
        let (mainline, moves) = (self.head.mainline.id(), self.head.moves);
        Ok(Moment { life: copies::life(&self.session)?, mainline, moves })
    }

    /// For an undo, which can return the branch to a [`Moment`] that it had left.
    pub(in crate::replica) fn doubt_set_aside(&mut self) -> Result<()> {
        for item in EDITS_ASIDE.all(&self.session).filter_ok(|(_, edits)| edits.branch == self.name) {
            let (id, edits) = item?;
            EDITS_ASIDE.set(&mut self.batch, &id, &Edits { left_at: None, ..edits });
        }
        Ok(())
    }

    /// Keeps a change that is unreadable in `gaps`, and names those as lost.
    pub(super) fn set_aside(
        &mut self,
        change: Change,
        gaps: Vec<Gap>,
        left_at: Option<Moment>,
    ) -> Result<()> {
        let Lost(earlier) = LOST.get(&self.session, &self.name)?.unwrap_or_default();
        LOST.set(&mut self.batch, &self.name, &Lost([earlier, gaps.clone()].concat()));
        if change.before == change.after {
            return Ok(());
        }
        let id = digest("larch set aside", &(&self.name, change.roots()));
        EDITS_ASIDE.set(
            &mut self.batch,
            &id,
            &Edits { branch: self.name.clone(), time: self.replica.now(), gaps, left_at, change },
        );
        Ok(())
    }

    /// Saves all that can be read of `change`, and returns the rest with its gaps. Where a key has changed since, or
    /// `may_be_stale`, the two values are a conflict.
    fn take_back(&mut self, mut change: Change, may_be_stale: bool) -> Result<(Change, Vec<Gap>)> {
        let session = self.session.clone();
        let (gaps, mut readable) = (unreadable(&session, change.before, change.after)?, change.before);
        for range in around(&gaps) {
            readable = with_updates(&session, readable, change, range)?;
        }
        if readable != change.before {
            // With no old value to replace, a pick joins.
            let doubted = |update: Update| match may_be_stale && !update.new.is_conflict() {
                true => Update { old: update.new.clone(), ..update },
                false => update,
            };
            self.pick(Change { before: change.before, after: readable }.updates(&session).map_ok(doubted))?;
        }
        change.before = readable;
        Ok((change, gaps))
    }
}

/// Keeps the branches which salvage found after a lost commit.
pub fn keep_later_heads(later: Later, batch: &mut Batch) {
    for (name, record) in later {
        if let Some((branch, record)) = tables::BRANCHES.key_in(&name).zip(record) {
            batch.set(HEADS_ASIDE.name(&branch), record);
        }
    }
}

impl Replica {
    /// Brings back whatever was set aside and can be read now.
    pub(crate) fn take_back_set_aside(&self) -> Result<()> {
        let session = self.session()?;
        for name in HEADS_ASIDE.keys(&session)? {
            unless_damaged(self.take_back_head(&name))?;
        }
        for item in EDITS_ASIDE.all(&session) {
            let (id, edits) = item?;
            unless_damaged(self.take_back_edits(id, &edits.branch))?;
        }
        for id in REPLACED_ASIDE.keys(&session)? {
            unless_damaged(self.take_back_replaced(id))?;
        }
        for id in UNREAD_COMMITS.keys(&session)? {
            unless_damaged(self.finish_replacing(id))?;
        }
        for item in COMMITS_ASIDE.all(&session) {
            let (id, held) = item?;
            if is_readable(&session, &held)? {
                let _commits = self.lock(Lock::Commits)?;
                let (latest, mut batch) = (self.session()?, Batch::default());
                if !tables::COMMITS.has(&latest, &id)? {
                    let is_merged = current(&latest)?.mainline.ledger.has_merged(&latest, id)?;
                    HeadEdit::store_commit(&mut batch, &held, !is_merged);
                }
                COMMITS_ASIDE.remove(&mut batch, &id);
                latest.commit(batch)?;
            }
        }
        Ok(())
    }

    fn take_back_edits(&self, id: Hash, branch: &str) -> Result<()> {
        if !tables::BRANCHES.has(&self.session()?, &branch.into())? {
            return Ok(());
        }
        let mut edit = HeadEdit::begin(self, branch)?;
        let Some(edits) = EDITS_ASIDE.get(&edit.session, &id)? else { return Ok(()) };
        let may_be_stale = edits.left_at != Some(edit.moment()?);
        let (rest, _) = edit.take_back(edits.change, may_be_stale)?;
        if rest.before == rest.after {
            EDITS_ASIDE.remove(&mut edit.batch, &id);
            let Lost(mut untold) = LOST.get(&edit.session, &edit.name)?.unwrap_or_default();
            untold.retain(|gap| !edits.gaps.contains(gap));
            match untold.is_empty() {
                true => LOST.remove(&mut edit.batch, &edit.name),
                false => LOST.set(&mut edit.batch, &edit.name, &Lost(untold)),
            }
            tracing::warn!(branch, "saves that could not be read can be now, and are back on their branch");
        } else if rest != edits.change {
            let left_at = (!may_be_stale).then_some(edit.moment()?);
            EDITS_ASIDE.set(&mut edit.batch, &id, &Edits { change: rest, left_at, ..edits });
        }
        edit.finish().map(drop)
    }

    /// The replica is a copy by now, so what this saves is sealed as joins, as its other saves are.
    fn take_back_head(&self, name: &String) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        if !tables::BRANCHES.has(&session, name)? {
            tables::BRANCHES.expect_unchanged(&mut batch, &session, name)?;
            tables::BRANCHES.set(&mut batch, name, &BranchHead::at(current(&session)?.mainline));
            session.commit(batch)?;
        }
        let mut edit = HeadEdit::begin_mending(self, name)?;
        let Some(later) = HEADS_ASIDE.get(&edit.session, name)? else { return Ok(()) };
        let is_untouched = self.is_fresh_copy(&edit.session)? && later.mainline == edit.head.mainline;
        let before = if is_untouched { edit.head.working } else { later.mainline.version };
        let (rest, gaps) = edit.take_back(Change { before, after: later.working }, false)?;
        if rest.before != rest.after {
            edit.set_aside(rest, gaps, None)?;
        }
        HEADS_ASIDE.remove(&mut edit.batch, name);
        edit.finish().map(drop)
    }

    /// Lets go of what has been unreadable for long, or at once if the disk `is_tight`.
    pub(in crate::replica) fn drop_old_set_aside(&self, is_tight: bool) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let is_old = |time: u64| time < self.now().saturating_sub(days(KEPT_DAYS));
        for item in EDITS_ASIDE.all(&session).filter_ok(|(_, edits)| is_tight || is_old(edits.time)) {
            EDITS_ASIDE.remove(&mut batch, &item?.0);
        }
        for item in UNREAD_COMMITS.all(&session).filter_ok(|(_, unread)| is_tight || is_old(unread.time)) {
            UNREAD_COMMITS.remove(&mut batch, &item?.0);
        }
        for item in RETAINED_ASIDE.all(&session).filter_ok(|(_, old)| is_tight || is_old(old.arrived)) {
            RETAINED_ASIDE.remove(&mut batch, &item?.0);
        }
        for item in COMMITS_ASIDE.all(&session).filter_ok(|(_, held)| is_old(held.arrived)) {
            COMMITS_ASIDE.remove(&mut batch, &item?.0);
        }
        commit_if_any(&session, batch)
    }
}
