//! Deciding what history to keep. The store then collects whatever no record reaches.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use itertools::Itertools;
use larch_store::{Batch, Collected, OnProgress, Usage};
use larch_trust::Role;

use super::{Lock, Replica, Settings, commit_if_any, current, held, undo};
use crate::history::{HeldCommit, Mainline, Retained, tables};
use crate::tables::{APPLYING, BEFORE_LOSS, HEAD, MIRRORED, NEXT, OVERNIGHT};
use crate::{Error, Result};

/// About what one scattered edit costs while the version before it is kept: a leaf and its parent.
pub const BYTES_PER_EDIT: u64 = 6000;
/// A replica smaller than this keeps versions by age alone.
const SMALL_VAN: u64 = 64 << 20;
const SMALL_DEPOT: u64 = 1 << 30;
/// A van needs only its last few mainlines, to rejoin another depot's chain after a failover.
const MOST_VAN_MAINLINES: usize = 64;
/// A van keeps one edit, of its own or a depot's, for so many keys. With its old value, that is a thirtieth of the data.
pub const KEYS_PER_KEPT_EDIT: u64 = 64;
/// And no more commits than this, which is over a month for a crew that is linked all day.
const MOST_KEPT_COMMITS: usize = 20_000;
/// A depot that has not published a step after this many seconds is not serving, and will publish many as one.
const PUBLISHED_WITHIN: u64 = 3600;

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
        // A full disk may refuse the records that drop history, and collecting is how it gets room.
        let dropped = self.drop_old_history(false);
        let collected = self.store().collect_observed(on_progress)?;
        if dropped.is_ok() {
            return Ok(collected);
        }
        match self.drop_old_history(false) {
            Err(Error::Store(larch_store::Error::Full)) => self.drop_old_history(true)?,
            dropped => dropped?,
        }
        Ok(self.store().collect_observed(on_progress)?)
    }

    pub(crate) fn drop_old_history(&self, is_full: bool) -> Result<()> {
        let (settings, usage, now) = (self.settings()?, self.store().usage()?, self.now());
        let since = |count: u32| if count == 0 { u64::MAX } else { now.saturating_sub(days(count)) };
        let Settings { version_days, change_days } = settings;
        let has_spare_room = !is_full && usage.free_bytes >= usage.disk_bytes / 4;
        self.forget_losses(if has_spare_room { since(change_days) } else { u64::MAX })?;
        let keeps_evening = has_spare_room && version_days > 0;
        self.drop_mainlines(since(version_days), self.version_allowance(&usage), keeps_evening)?;
        let is_tight = is_full || usage.free_bytes < usage.disk_bytes / 16;
        undo::trim(self, change_days > 0 && !is_tight, since(version_days.min(change_days)))?;
        self.drop_old_set_aside(is_tight)?;
        crate::files::trim(self)?;
        self.drop_commits(change_days > 0, since(change_days), usage.disk_bytes < SMALL_VAN)?;
        crate::exchange::parcels::drop_old_parcels(self, since(change_days), &usage)
    }

    fn version_allowance(&self, usage: &Usage) -> u64 {
        let (share, small) = if self.is_depot() {
            (usage.disk_bytes / 4 * 3, SMALL_DEPOT)
        } else {
            (usage.disk_bytes / 32, SMALL_VAN)
        };
        if usage.disk_bytes < small.min(usage.free_bytes) {
            u64::MAX
        } else {
            share.min(usage.free_bytes / 2)
        }
    }

    /// Mainlines from before losses earlier than `oldest` become ordinary ones.
    fn forget_losses(&self, oldest: u64) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        for item in BEFORE_LOSS.all(&session) {
            let (id, when) = item?;
            if when < oldest || !tables::RETAINED.has(&session, &id)? {
                BEFORE_LOSS.remove(&mut batch, &id);
            }
        }
        commit_if_any(&session, batch)
    }

    fn drop_mainlines(&self, oldest: u64, allowance: u64, keeps_evening: bool) -> Result<()> {
        let _turn = self.lock(Lock::Mainline)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let newest = current(&session)?;
        let head = HEAD.get(&session, &())?.map(|head| tables::RETAINED.get(&session, &head.claim.to));
        let published = head.transpose()?.flatten().filter(|_| self.is_depot());
        let mut all: Vec<Retained> = tables::RETAINED.all(&session).map_ok(|(_, it)| it).try_collect()?;
        all.sort_by_key(|retained| Reverse(retained.number));
        let most = if self.is_depot() { usize::MAX } else { MOST_VAN_MAINLINES };
        // Whatever their cost: the bases of a depot's next step, of a van's step under way, of any restore, and of a
        // comparison with the evening.
        let mut bases = BEFORE_LOSS.keys(&session)?;
        bases.extend(published.as_ref().map(|head| head.mainline.id()));
        let applying = APPLYING.get(&session, &())?.map(|step| step.claim);
        bases.extend(OVERNIGHT.get(&session, &())?.filter(|_| keeps_evening).map(|night| night.evening));
        let mut cost = 0u64;
        // A mainline's age counts from when the next replaced it, and that step is what keeping it costs.
        for (position, (later, retained)) in all.iter().tuple_windows().enumerate() {
            let keys = retained.mainline.version.contents.len();
            cost = cost.saturating_add(later.edits.min(keys).saturating_mul(BYTES_PER_EDIT));
            let is_wanted = later.arrived >= oldest && cost <= allowance && position < most;
            // Vans of other depots may stop at any of these, so each is published in its turn.
            let is_unpublished = published.as_ref().is_some_and(|head| retained.number >= head.number)
                && later.arrived.abs_diff(self.now()) < PUBLISHED_WITHIN;
            let id = retained.mainline.id();
            let is_base =
                bases.contains(&id) || applying.is_some_and(|it| it.starts_at(id) || it.draws_on(id));
            if !is_wanted && !is_unpublished && !is_base && retained.number != newest.number {
                tables::RETAINED.remove(&mut batch, &id);
                NEXT.remove(&mut batch, &id);
            }
        }
        commit_if_any(&session, batch)
    }

    /// A commit may be the last copy of a day's work, and any clock may be wrong. So room decides how many are
    /// kept, and age only lengthens the stay of a deleted branch's commits, if they are from after `oldest`.
    fn drop_commits(&self, keeps_any: bool, oldest: u64, is_small: bool) -> Result<()> {
        let _commits = self.lock(Lock::Commits)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let Mainline { ledger, version, .. } = current(&session)?.mainline;
        let most_own_edits = if is_small { u64::MAX } else { version.contents.len() / KEYS_PER_KEPT_EDIT };
        let mirrored = MIRRORED.get(&session, &())?.map(|kept| kept.ledger).unwrap_or_default();
        let roster = self.roster(&session)?;
        // No depot will take what a van is carrying for a van that has since been revoked.
        let is_shut_out = |held: &HeldCommit| {
            !self.is_depot()
                && held.author() != self.name()
                && roster.standing(&held.commit.certificate).is_err()
        };
        let mut needed = BTreeSet::from_iter(undo::commits_of_earlier_heads(&session)?);
        for item in tables::BRANCHES.all(&session).chain(tables::TAGS.all(&session)) {
            needed.extend(item?.1.pending(&session, &[])?);
        }
        for id in tables::INBOX.keys(&session)? {
            if ledger.has_merged(&session, id)? {
                tables::INBOX.remove(&mut batch, &id);
            } else if !is_shut_out(&held(&session, id)?) {
                needed.insert(id);
            }
        }
        let mut ledgers: BTreeSet<_> =
            tables::RETAINED.all(&session).map_ok(|(_, it)| it.mainline.ledger.hash()).try_collect()?;
        // A bundle names it, in case the depots forked in the night.
        ledgers.extend(OVERNIGHT.get(&session, &())?.map(|night| night.ledger));
        let mut droppable = Vec::new();
        for item in tables::COMMITS.all(&session) {
            let (id, held) = item?;
            // A depot keeps all that it has merged, which is more than fits in memory.
            if !self.is_depot() || !ledger.lists(&session, id)? {
                droppable.push((id, held));
            }
        }
        // The edits and the commits that are kept so far: of deleted branches, and of mainline.
        let mut newer = [(0u64, 0); 2];
        // Highest first, so that a commit of a deleted branch keeps its ancestors for as long as it stays.
        for (id, held) in droppable.into_iter().rev() {
            let is_own = held.author() == self.name();
            let is_merged = ledger.lists(&session, id)?;
            let is_safe_elsewhere = !self.is_depot() && mirrored.has_merged(&session, id)?;
            let is_entrusted = is_own || held.commit.certificate.role() == Role::Depot;
            let (edits, commits) = &mut newer[usize::from(is_merged)];
            let has_room = keeps_any && *edits <= most_own_edits && *commits < MOST_KEPT_COMMITS;
            let is_expired = !is_entrusted || !(has_room || !is_merged && held.arrived >= oldest);
            if is_entrusted && !needed.contains(&id) {
                (*edits, *commits) = (edits.saturating_add(held.commit.summary.edits), *commits + 1);
            }
            if !needed.contains(&id)
                && is_expired
                && if is_merged { is_safe_elsewhere } else { is_own || is_shut_out(&held) }
            {
                tables::COMMITS.remove(&mut batch, &id);
                tables::INBOX.remove(&mut batch, &id);
                tables::BULK.remove(&mut batch, &id);
                continue;
            }
            ledgers.insert(held.commit.ledger);
            if !is_merged {
                needed.extend(held.commit.parents);
            }
        }
        // A depot keeps every ledger, since a van that has been away may name any of them.
        if !self.is_depot() {
            for unused in tables::LEDGERS.keys(&session)?.iter().filter(|hash| !ledgers.contains(hash)) {
                tables::LEDGERS.remove(&mut batch, unused);
            }
        }
        commit_if_any(&session, batch)
    }
}
