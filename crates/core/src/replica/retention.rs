//! Deciding what history to keep. The store then collects whatever no record reaches.

use std::cmp::Reverse;

use itertools::Itertools;
use larch_history::{Retained, exports};
use larch_records::limits::limits;
use larch_store::{Batch, Collected, Collection, Leeway, OnProgress, Session};

use super::coverage::Pin;
use super::members::calendar::{ALL_EXPIRED, Expired};
use super::room::{Need, Space};
use super::succession::Succession;
use super::watch::passed;
use super::{Lock, Replica, Settings, commit_if_any, current, undo};
use crate::tables::{APPLYING, BEFORE_LOSS, HEAD, LASTING, OVERNIGHT};
use crate::{Error, Result, tables};

/// About what one scattered edit costs while the version before it is kept: a leaf and its parent.
pub const BYTES_PER_EDIT: u64 = 6000;
/// In seconds: how long a linked van may take to fetch its copy of a commit that mainline has gained.
const COPIES_TAKE: u64 = 600;
/// A depot that has not published a step after this many seconds is not serving, and will publish many as one.
const PUBLISHED_WITHIN: u64 = 3600;
/// No van stops at a tick, so one is kept only for so many seconds, for the commits that devices make on it.
const TICKS_KEPT_FOR: u64 = 600;

/// The collections of a smaller store write too little to matter.
const WEARS_A_DISK: u64 = 1 << 30;

/// For how long a device that stays away keeps its pin.
pub(super) const PINNED_DAYS: u32 = 90;

pub fn days(count: u32) -> u64 {
    u64::from(count) * 24 * 3600
}

impl Replica {
    /// Drops history that is past its [`Settings`] or the disk's bounds, and frees its space. Reads,
    /// saves and transfers go on meanwhile.
    pub fn gc(&self) -> Result<Collected> {
        self.gc_observed(None)
    }

    /// [`gc`](Replica::gc), telling how far it has come.
    pub fn gc_observed(&self, on_progress: OnProgress) -> Result<Collected> {
        self.gc_with(Leeway::Narrow, on_progress)
    }

    /// [`gc`](Replica::gc), when nobody has asked for the room.
    #[doc(hidden)]
    pub fn gc_unasked(&self) -> Result<Collected> {
        self.gc_with(self.usual_leeway()?, None)
    }

    /// A large van spends its spare room on sparing its disk. A depot spends it on history.
    pub(super) fn usual_leeway(&self) -> Result<Leeway> {
        let is_wide = !self.duties().keeps_history && self.store().usage()?.disk_bytes >= WEARS_A_DISK;
        Ok(if is_wide { Leeway::Wide } else { Leeway::Narrow })
    }

    fn gc_with(&self, leeway: Leeway, on_progress: OnProgress) -> Result<Collected> {
        let collect = || self.store().collect_with(Collection { leeway, lasting: LASTING }, on_progress);
        self.attachments().sweep_if_able();
        // No history may give way to what a failed job has left behind. The next collection reports any failure.
        let first = self.room().space()?.may_be_tight_from_garbage().then(collect);
        let freed_first = first.and_then(Result::ok).map_or(0, |it| it.freed_bytes);
        // A full disk may refuse the records that drop history, and collecting is how it gets room.
        let dropped = self.drop_old_history(false);
        let collected = collect()?;
        let collected = if dropped.is_ok() {
            collected
        } else {
            match self.drop_old_history(false) {
                Err(Error::Store(larch_store::Error::Full)) => self.drop_old_history(true)?,
                dropped => dropped?,
            }
            collect()?
        };
        // Only now is it known whether the disk needs the room that copies take.
        let freed = self.room().give_up_copies(Need::NOTHING, on_progress)?;
        Ok(Collected { freed_bytes: freed_first + collected.freed_bytes + freed, ..collected })
    }

    /// Drops every earlier mainline that nothing rests on, and says whether there was any.
    pub(super) fn drop_old_versions(&self) -> Result<bool> {
        let kept = || tables::RETAINED.keys(&self.session()?);
        let before = kept()?;
        self.drop_mainlines(ALL_EXPIRED, 0, false)?;
        Ok(kept()? != before)
    }

    #[doc(hidden)]
    pub fn drop_old_history(&self, is_full: bool) -> Result<()> {
        passed::forget(self)?;
        super::rescue::unless_damaged(self.collect_scans())?;
        let (settings, space) = (self.settings()?, self.room().space()?);
        let calendar = self.calendar(&self.session()?)?;
        let past = |count: u32| if count == 0 { ALL_EXPIRED } else { calendar.older_than(days(count)) };
        let Settings { version_days, change_days } = settings;
        let has_spare_room = !is_full && space.has_usual_room();
        self.forget_losses(if has_spare_room { past(change_days) } else { ALL_EXPIRED })?;
        self.drop_mainlines(past(version_days), self.version_allowance(space), has_spare_room)?;
        let pinned = if is_full { 0 } else { space.room_for_pins() };
        Pin::trim(&self.session()?, &past(PINNED_DAYS), space.stored, pinned)?;
        let is_tight = is_full || space.is_nearly_full();
        undo::trim(self, change_days > 0 && !is_tight, past(version_days.min(change_days)))?;
        self.drop_old_set_aside(is_tight)?;
        self.indexes().release_old_versions(is_tight)?;
        trim_exports(&self.session()?, self.default_branch())?;
        self.holdings().tidy()?;
        self.room().make_way_for_awaited_copies()?;
        if !is_tight && !self.duties().keeps_history {
            super::rescue::unless_damaged(super::dates::old_places::forget_old_places(self))?;
        }
        super::steps::parcels::drop_old_parcels(self, past(change_days), space)
    }

    fn version_allowance(&self, space: Space) -> u64 {
        let (share, small) = if self.is_depot() {
            (space.stored / 4 * 3, limits().small_depot)
        } else {
            (space.stored / 32, limits().small_van)
        };
        if space.stored < small.min(space.free) { u64::MAX } else { share.min(space.spare()) }
    }

    /// Mainlines from before losses that have `expired` become ordinary ones.
    fn forget_losses(&self, expired: Expired) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        for item in BEFORE_LOSS.all(&session) {
            let (id, when) = item?;
            if expired.contains(&when) || !tables::RETAINED.has(&session, &id)? {
                super::losses::forget(&mut batch, id);
            }
        }
        commit_if_any(&session, batch)
    }

    fn drop_mainlines(&self, expired: Expired, allowance: u64, has_spare_room: bool) -> Result<()> {
        let _turn = self.lock(Lock::Mainline)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let (newest, calendar) = (current(&session)?, self.calendar(&session)?);
        let head = HEAD.get(&session, &())?.map(|head| tables::RETAINED.get(&session, &head.claim.to));
        let published = head.transpose()?.flatten().filter(|_| self.duties().merges);
        let mut all: Vec<Retained> = tables::RETAINED.all(&session).map_ok(|(_, it)| it).try_collect()?;
        all.sort_by_key(|retained| Reverse(retained.number));
        let most = if self.duties().keeps_history { usize::MAX } else { limits().van_mainlines };
        // Whatever their cost: the bases of a depot's next step, of a van's step under way, of any restore, and of a
        // comparison with the evening.
        let mut bases = BEFORE_LOSS.keys(&session)?;
        bases.extend(published.as_ref().map(|head| head.mainline.id()));
        let applying = APPLYING.get(&session, &())?.map(|step| step.claim);
        let keeps_evening = has_spare_room && expired != ALL_EXPIRED;
        bases.extend(OVERNIGHT.get(&session, &())?.filter(|_| keeps_evening).map(|night| night.evening));
        // An awaited copy comes as references into the mainlines around it. Without those, its values come a second time.
        let first_awaited =
            if has_spare_room { self.holdings().wanted(&session)?.first().copied() } else { None };
        let mut cost = 0u64;
        // A mainline's age counts from when the next replaced it, and that step is what keeping it costs.
        for (position, (later, retained)) in all.iter().tuple_windows().enumerate() {
            let keys = retained.mainline.version.contents.len();
            cost = cost.saturating_add(later.edits.min(keys).saturating_mul(BYTES_PER_EDIT));
            let id = retained.mainline.id();
            let is_old_tick =
                calendar.has_run_out(later.arrived, TICKS_KEPT_FOR) && Succession::is_tick(&session, id)?;
            let is_wanted =
                !expired.contains(&later.arrived) && !is_old_tick && cost <= allowance && position < most;
            // Vans of other depots may stop at any of these, so each is published in its turn.
            let is_unpublished = published.as_ref().is_some_and(|head| retained.number >= head.number)
                && !calendar.has_run_out(later.arrived, PUBLISHED_WITHIN);
            let awaited = first_awaited.filter(|_| !calendar.has_run_out(later.arrived, COPIES_TAKE));
            // A ledger that cannot be read must not stop a collection.
            let is_for_a_copy =
                awaited.is_some_and(|it| later.mainline.ledger.has_merged(&session, it).unwrap_or(false));
            let is_base = bases.contains(&id)
                || is_for_a_copy
                || applying.is_some_and(|it| it.starts_at(id) || it.draws_on(id));
            if !is_wanted && !is_unpublished && !is_base && retained.number != newest.number {
                super::mainline::release(&mut batch, id);
                Succession::forget(&mut batch, id);
            }
        }
        commit_if_any(&session, batch)
    }
}

fn trim_exports(session: &Session, default_branch: &str) -> Result<()> {
    match commit_if_any(session, exports::trim(session, default_branch)?) {
        // An export came between, and the next collection will try again.
        Err(Error::Store(larch_store::Error::Changed { .. })) => Ok(()),
        done => done,
    }
}
