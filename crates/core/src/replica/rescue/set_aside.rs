//! Work that could not be read, kept in case it can be later: a read error may pass, and a peer may mend a node.

use itertools::Itertools;
use larch_history::{BranchHead, Change, CommitId, MainlineId, Update, Version};
use larch_records::encoding::digest;
use larch_store::{Batch, Session};
use larch_tree::{Hash, Tree};
use serde::{Deserialize, Serialize};

use super::ranges::{Gap, around, readable_version, unreadable};
use super::stand_ins::Arrived;
use super::unsure::Left;
use super::{Lost, unless_damaged, with_updates};
use crate::replica::{HeadEdit, Lock, commit_if_any, copies, current, days};
use crate::tables::{
    ARRIVALS, COMMITS_ASIDE, EDITS_ASIDE, HEADS_ASIDE, INBOX_ASIDE, LEFT_BY_RESCUE, LOSSES, LOST,
    ORDERS_ASIDE, REPLACED_ASIDE, RETAINED_ASIDE, Stored, TAGS_ASIDE, UNASKED, UNREAD_COMMITS, UNSURE,
    WENT_BACK,
};
use crate::{Replica, Result, tables};

/// Edits keep two whole versions, which cost more with each night.
const KEPT_DAYS: u32 = 45;

/// What a branch lacks: the difference between the version that it was left with, and the one that it had.
#[derive(Clone, Serialize, Deserialize)]
pub struct Edits {
    pub(super) branch: String,
    time: u64,
    /// As they were named in [`Lost`].
    gaps: Vec<Gap>,
    origin: Origin,
    #[serde(skip)]
    pub(super) change: Change,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Origin {
    /// Only while the branch is still there can none of the keys have been written since.
    pub left_at: Option<Moment>,
    /// Those that held some of the edits, and may have been sent.
    pub commits: Vec<CommitId>,
    /// Whether a salvage found the edits. Their change may then begin at a mainline that cannot be read either.
    pub is_salvaged: bool,
    /// The keys that the salvage has brought back already. The crew has seen those, so they never come again.
    #[serde(skip)]
    pub done: Tree,
}

/// Where a branch stands. Its values would not do, since a key that was written and put back looks untouched.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Moment {
    life: u32,
    mainline: MainlineId,
    moves: u64,
}

impl Edits {
    /// The change, unless its start cannot be read. The current mainline may have that in other nodes.
    fn with_a_readable_start(&self, session: &Session) -> Result<Option<Change>> {
        if !self.origin.is_salvaged {
            return Ok(Some(self.change));
        }
        let Change { before, after } = self.change;
        let Some(before) = readable_version(session, current(session)?.mainline.version, before)? else {
            return Ok(None);
        };
        Ok(Some(Change { before, after: readable_version(session, before, after)?.unwrap_or(after) }))
    }

    /// They are back, so they are no longer lost.
    fn forget(&self, session: &Session, batch: &mut Batch, id: Hash) -> Result<()> {
        EDITS_ASIDE.remove(batch, &id);
        LOSSES.remove(batch, &id);
        for table in [LOST, UNSURE] {
            let Lost(mut gaps) = table.get(session, &self.branch)?.unwrap_or_default();
            // Another loss may have named the same range.
            for gap in &self.gaps {
                gaps.iter().position(|it| it == gap).map(|place| gaps.remove(place));
            }
            match gaps.is_empty() {
                true => table.remove(batch, &self.branch),
                false => table.set(batch, &self.branch, &Lost(gaps)),
            }
        }
        Ok(())
    }

    fn is_readable(&self, session: &Session) -> Result<bool> {
        let gaps = || {
            self.with_a_readable_start(session)?
                .map(|it| unreadable(session, it.before, it.after))
                .transpose()
        };
        Ok(unless_damaged(gaps())?.flatten().is_some_and(|gaps| gaps.is_empty()))
    }
}

impl Stored for Edits {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.change.trees_mut().chain([&mut self.origin.done]).collect()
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
            let (id, mut edits) = item?;
            edits.origin.left_at = None;
            EDITS_ASIDE.set(&mut self.batch, &id, &edits);
        }
        Ok(())
    }

    /// Keeps a change that is unreadable in `gaps`, and names those as lost. The branch is `left` with that version.
    pub(super) fn set_aside(
        &mut self,
        change: Change,
        gaps: Vec<Gap>,
        left: Version,
        origin: Origin,
    ) -> Result<()> {
        let id = digest("larch set aside", &(&self.name, change.roots()));
        // With no gaps, the edits only wait for a device to hold their keys again.
        if !gaps.is_empty() {
            tracing::warn!(
                branch = self.name,
                "saves to {} cannot be read, and are set aside",
                gaps.iter().join(", and to ")
            );
            for table in [LOST, UNSURE] {
                let Lost(earlier) = table.get(&self.session, &self.name)?.unwrap_or_default();
                table.set(&mut self.batch, &self.name, &Lost([earlier, gaps.clone()].concat()));
            }
            LEFT_BY_RESCUE.set(
                &mut self.batch,
                &self.name,
                &Left { time: self.replica.now(), version: left },
            );
        }
        LOSSES.set(&mut self.batch, &id, &());
        if change.before == change.after {
            return Ok(());
        }
        UNASKED.set(&mut self.batch, &(), &());
        EDITS_ASIDE.set(
            &mut self.batch,
            &id,
            &Edits { branch: self.name.clone(), time: self.replica.now(), gaps, origin, change },
        );
        Ok(())
    }

    /// Saves all that can be read of `change`, and returns the rest with its gaps. Where a key has changed since, or
    /// `may_be_stale`, the two values are a conflict. What the branch has from their `origin` is not saved again.
    pub(super) fn take_back(
        &mut self,
        mut change: Change,
        may_be_stale: bool,
        origin: &Origin,
    ) -> Result<(Change, Vec<Gap>)> {
        let session = self.session.clone();
        let (gaps, mut readable) = (unreadable(&session, change.before, change.after)?, change.before);
        // A salvaged device may have gone back to before it held some of the keys.
        let bounds = self.bounds();
        for range in around(&gaps).into_iter().flat_map(|range| bounds.parts_of(range)) {
            readable = with_updates(&session, readable, change, range)?;
        }
        let arrived = Arrived::among(self, &origin.commits)?;
        let if_wanted = |update: Update| {
            let is_done = origin.done.get(&session, &update.key)?.is_some();
            Ok((!is_done && arrived.suppliers(&session, &update.key, &update.new)?.is_empty())
                .then_some(update))
        };
        let found = Change { before: change.before, after: readable }.updates(&session);
        let mut wanted = found.map(|update| update.and_then(if_wanted)).flatten_ok().peekable();
        if wanted.peek().is_some() {
            // A stand-in holds none of the crew's own saves.
            if !origin.commits.is_empty() {
                self.seal("")?;
            }
            // With no old value to replace, a pick joins.
            let doubted = |update: Update| match may_be_stale && !update.new.is_conflict() {
                true => Update { old: update.new.clone(), ..update },
                false => update,
            };
            let moves = self.head.moves;
            self.pick(wanted.map_ok(doubted))?;
            // It is no save of the crew's, so `undo` must pass over it.
            crate::replica::undo::pass_over(self, moves);
            if !origin.commits.is_empty() {
                self.seal_stand_in(&origin.commits)?;
            }
        }
        change.before = readable;
        Ok((change, gaps))
    }
}

impl Replica {
    /// For whoever is about to show a branch, or to vouch for it. What cannot come back now stays named.
    pub(crate) fn take_back_edits_if_able(&self) -> Result<()> {
        let session = self.session()?;
        // It must not wait for a transaction, which may be the caller's own.
        let unless_busy = |branches: &[String], take_back: &dyn Fn() -> Result<()>| {
            let is_free =
                |branch: &String| matches!(Lock::Branch(branch).try_take(self.store()), Ok(Some(_)));
            if branches.iter().all(is_free) {
                _ = take_back()
                    .inspect_err(|error| self.carry_on_after("taking back saves that were set aside", error));
            }
        };
        // A salvage was cut short.
        if let later @ [_, ..] = &HEADS_ASIDE.keys(&session)?[..] {
            unless_busy(&[later, &[self.default_branch().into()]].concat(), &|| self.take_back_later());
        }
        for item in EDITS_ASIDE.all(&session) {
            let (id, Edits { branch, .. }) = item?;
            // Reading a copy must change nothing in it.
            if !self.is_fresh_copy(&session)? {
                unless_busy(std::slice::from_ref(&branch), &|| self.take_back_edits(id, &branch));
            }
        }
        Ok(())
    }

    /// Whether sound work of the default branch has yet to come back, as on a full disk.
    #[doc(hidden)]
    pub fn has_readable_edits_aside(&self, session: &Session) -> Result<bool> {
        let own = EDITS_ASIDE.all(session).filter_ok(|(_, edits)| edits.branch == self.default_branch());
        own.map(|item| item?.1.is_readable(session)).process_results(|mut all| all.any(|it| it))
    }

    #[doc(hidden)]
    pub fn has_edits_aside(&self) -> Result<bool> {
        Ok(EDITS_ASIDE.all(&self.session()?).next().is_some())
    }

    /// Brings back whatever was set aside and can be read now.
    #[doc(hidden)]
    pub fn take_back_set_aside(&self) -> Result<()> {
        self.take_back_later()?;
        let session = self.session()?;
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
        unless_damaged(self.take_back_order())?;
        unless_damaged(self.take_back_packs())?;
        self.review_unread_records()
    }

    /// Says whether it made one.
    pub(super) fn make_branch_if_missing(&self, name: &String) -> Result<bool> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let is_missing = !tables::BRANCHES.has(&session, name)?;
        if is_missing {
            let head = BranchHead::at(current(&session)?.mainline);
            crate::replica::head_edit::add_branch(&session, &mut batch, name, &head)?;
        }
        commit_if_any(&session, batch).map(|()| is_missing)
    }

    fn take_back_edits(&self, id: Hash, branch: &str) -> Result<()> {
        let session = self.session()?;
        if !tables::BRANCHES.has(&session, &branch.into())? {
            let Some(edits) = EDITS_ASIDE.get(&session, &id)? else { return Ok(()) };
            let change = edits.with_a_readable_start(&session)?;
            let (Some(change), true) = (change, edits.is_readable(&session)?) else { return Ok(()) };
            let seen =
                change.updates(&session).map(|update| Ok(edits.origin.done.get(&session, &update?.key)?));
            if seen.process_results::<_, _, crate::Error, _>(|mut seen| seen.all(|it| it.is_some()))? {
                let mut batch = Batch::default();
                edits.forget(&session, &mut batch, id)?;
                return Ok(session.commit(batch)?);
            }
            // Whoever deleted it could not see these edits, so it comes back with them.
            self.make_branch_if_missing(&branch.into())?;
        }
        let mut edit = HeadEdit::begin(self, branch)?;
        let Some(mut edits) = EDITS_ASIDE.get(&edit.session, &id)? else { return Ok(()) };
        let Some(change) = edits.with_a_readable_start(&edit.session)? else { return Ok(()) };
        let may_be_stale = edits.origin.left_at != Some(edit.moment()?);
        let shown = edit.head.working;
        let (rest, _) = edit.take_back(change, may_be_stale, &edits.origin)?;
        if edits.origin.is_salvaged {
            let (part, is_last) = (Change { after: rest.before, ..change }, rest.before == rest.after);
            edits.origin.done = edit.join_late_put_backs(part, shown, is_last, &edits.origin)?;
        }
        if rest.before == rest.after {
            edits.forget(&edit.session, &mut edit.batch, id)?;
            tracing::warn!(branch, "saves that could not be read can be now, and are back on their branch");
        } else if rest != edits.change {
            let left_at = (!may_be_stale).then_some(edit.moment()?);
            EDITS_ASIDE.set(
                &mut edit.batch,
                &id,
                &Edits { change: rest, origin: Origin { left_at, ..edits.origin }, ..edits },
            );
        }
        edit.finish().map(drop)
    }

    /// Lets go of what has been unreadable for long, or at once if the disk `is_tight`.
    pub(in crate::replica) fn drop_old_set_aside(&self, is_tight: bool) -> Result<()> {
        let expired = self.calendar(&self.session()?)?.older_than(days(KEPT_DAYS));
        self.end_waits_of_unread_records(&expired)?;
        unless_damaged(self.take_back_order())?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let is_old = |time: u64| expired.contains(&time);
        // Edits that can be read only wait for room, and so does all that they need to come back rightly.
        let is_tight = is_tight && !self.has_readable_edits_aside(&session)?;
        for item in EDITS_ASIDE.all(&session).filter_ok(|(_, edits)| is_tight || is_old(edits.time)) {
            let (id, edits) = item?;
            if !edits.is_readable(&session)? {
                EDITS_ASIDE.remove(&mut batch, &id);
            }
        }
        for item in LEFT_BY_RESCUE.all(&session) {
            let (branch, left) = item?;
            if is_tight || is_old(left.time) || !UNSURE.has(&session, &branch)? {
                LEFT_BY_RESCUE.remove(&mut batch, &branch);
            }
        }
        for item in UNREAD_COMMITS.all(&session).filter_ok(|(_, unread)| is_tight || is_old(unread.time)) {
            UNREAD_COMMITS.remove(&mut batch, &item?.0);
        }
        for item in RETAINED_ASIDE.all(&session).filter_ok(|(_, old)| is_tight || is_old(old.arrived)) {
            RETAINED_ASIDE.remove(&mut batch, &item?.0);
        }
        for item in COMMITS_ASIDE.all(&session).filter_ok(|(_, held)| is_old(held.arrived)) {
            let (id, _) = item?;
            COMMITS_ASIDE.remove(&mut batch, &id);
            INBOX_ASIDE.remove(&mut batch, &id);
        }
        for number in ORDERS_ASIDE.keys(&session)? {
            if is_tight || ARRIVALS.get(&session, &(number + 1))?.is_some_and(|next| is_old(next.time)) {
                crate::replica::dates::arrivals::give_up_order(&mut batch, number);
            }
        }
        let is_long_ago =
            WENT_BACK.get(&session, &())?.is_some_and(is_old) && !self.is_fresh_copy(&session)?;
        for name in HEADS_ASIDE.keys(&session)?.iter().filter(|_| is_long_ago) {
            HEADS_ASIDE.remove(&mut batch, name);
        }
        for name in TAGS_ASIDE.keys(&session)?.iter().filter(|_| is_tight) {
            TAGS_ASIDE.remove(&mut batch, name);
        }
        commit_if_any(&session, batch)
    }
}
