//! Finding room for a job: carrying out what the [policy](super::policy) says.

use std::time::Duration;

use larch_store::{Batch, OnProgress};
use larch_tree::Edit;

use super::policy::{give_way, is_any_to_spare, make_way_for_new};
use super::space::{AMPLE, OVERHEAD, Space};
use super::{DiskBudget, Need, Reservation};
use crate::Result;
use crate::replica::{Lock, commit_if_any};
use crate::tables::{RETAINED, ROOM_DUE};

/// The log has room in hand, so a smaller job may succeed on a full disk. Nothing gives way until it has failed.
const SMALL_JOB: u64 = 256 << 10;
/// A job's size may be a guess. But old versions stay if it seems to lack this many times all that is stored.
const MOST_OVERESTIMATE: u64 = 4;
/// So much of a stream is read before it is saved, to learn its size.
const READ_AHEAD: u64 = 8 << 20;
/// A server's jobs end within so many looks. A user's snapshot may stay for ever.
const LOOKS_AT_READERS: u32 = 150;
const LOOK_EVERY: Duration = Duration::from_millis(20);

fn weight(edit: &Edit) -> u64 {
    (edit.key.len() + edit.value.as_ref().map_or(0, |value| value.len())) as u64
}

/// The most room that a job has been tried with.
#[derive(Clone, Copy)]
pub struct Tries {
    had: u64,
}

impl DiskBudget<'_> {
    /// Makes what room it can for a job, and reserves it. It refuses nothing, since only the disk knows what fits.
    /// The caller must hold no session, and no lock but a branch's.
    pub fn reserve(self, need: Need) -> Reservation {
        if !self.is_ample_for(need) {
            _ = self.prepare_for(need).inspect_err(|error| tracing::warn!(%error, "cannot make room"));
        }
        self.set_aside(need.least)
    }

    /// Gives `edits` to `save`, with room for them.
    pub fn save<T>(self, edits: Vec<Edit>, mut save: impl FnMut(Vec<Edit>) -> Result<T>) -> Result<T> {
        let need = Need::of(&edits);
        if self.is_ample_for(need) {
            let _room = self.set_aside(need.least);
            return save(edits);
        }
        self.run(need, || save(edits.clone()))
    }

    /// The same for a stream.
    pub fn save_stream<T>(
        self,
        mut edits: impl Iterator<Item = larch_tree::Result<Edit>>,
        mut save: impl FnMut(&mut dyn Iterator<Item = larch_tree::Result<Edit>>) -> Result<T>,
    ) -> Result<T> {
        let (mut start, mut bytes) = (Vec::new(), 0);
        while bytes + (size_of_val(&start[..]) as u64) < READ_AHEAD {
            let Some(edit) = edits.next().transpose()? else {
                return self.save(start, |all| save(&mut all.into_iter().map(Ok)));
            };
            bytes += weight(&edit);
            start.push(edit);
        }
        let (need, mut provided_for) = (Need::at_least(bytes), bytes);
        let rest = edits.inspect(|edit| {
            bytes += edit.as_ref().map_or(0, weight);
            if bytes >= provided_for + READ_AHEAD {
                provided_for = bytes;
                // The save itself reports a lack of room.
                _ = self.give_up_cache_for(need.likely());
            }
        });
        self.run_once(need, || save(&mut start.into_iter().map(Ok).chain(rest)))
    }

    /// Runs a job that changes nothing if it fails, again and again while it fills the disk and more can give way.
    pub fn run<T>(self, need: Need, mut job: impl FnMut() -> Result<T>) -> Result<T> {
        let (mut reservation, mut too_little) = (self.reserve(need), None);
        loop {
            let free = self.free().unwrap_or(0);
            let outcome = job();
            drop(reservation);
            // Each try must have more room than any before it, so this ends.
            let had = *too_little.insert(free.max(too_little.map_or(0, |had| had + SMALL_JOB)));
            if !self.has_made_room_after(&outcome, need, had, had + SMALL_JOB) {
                return outcome;
            }
            reservation = self.set_aside(need.least);
        }
    }

    /// Runs a job that only its caller can repeat. If it fills the disk, copies give way so that the next try gets further.
    pub fn run_once<T>(self, need: Need, job: impl FnOnce() -> Result<T>) -> Result<T> {
        let reservation = self.reserve(need);
        let had = self.free().unwrap_or(0);
        let outcome = job();
        drop(reservation);
        self.has_made_room_after(&outcome, need, had, had + had / 2 + SMALL_JOB);
        outcome
    }

    /// Starts the tries of a job whose size is not known.
    pub fn tries(self) -> Tries {
        Tries { had: self.free().unwrap_or(0) }
    }

    /// After a try that has filled the disk, seeks half as much room again. Says whether the next has more than any before.
    pub fn has_room_to_repeat(self, tries: &mut Tries) -> bool {
        let Tries { had } = *tries;
        let wanted = had.saturating_add(had / 2 + SMALL_JOB);
        _ = self.seek_room(wanted).inspect_err(|error| self.0.carry_on_after("making room for a job", error));
        *tries = self.tries();
        tries.had >= had.saturating_add(SMALL_JOB)
    }

    /// Gives up what must go for `need`, in order. Says whether the least that it needs is then free.
    pub fn make_room(self, need: Need) -> Result<bool> {
        self.give_up_cache_for(need.likely())?;
        if self.unreserved()? < need.least && self.0.usual_leeway()? == larch_store::Leeway::Wide {
            self.collect()?;
        }
        if self.unreserved()? < need.most && is_any_to_spare(&self.0.holdings().measure()?) {
            if self.unreserved()? < need.least {
                self.collect()?;
            }
            self.give_up_copies(need, None)?;
        }
        self.give_up_old_versions_for(need.least)?;
        self.fits(need.least)
    }

    /// The same for a job that may never fit. Second copies go only for the room that any job needs.
    fn seek_room(self, wanted: u64) -> Result<bool> {
        if self.space()?.may_have_garbage() {
            self.collect()?;
        }
        self.give_up_cache_for(wanted)?;
        self.give_up_old_versions_for(wanted)?;
        self.make_room(Need { least: wanted.min(OVERHEAD), most: wanted })
    }

    fn give_up_old_versions_for(self, bytes: u64) -> Result<()> {
        let has_any = RETAINED.keys(&self.0.session()?)?.len() > 1;
        // What a failed job has left must not count among what they might free.
        if has_any && self.unreserved()? < bytes && self.space()?.may_be_tight_from_garbage() {
            self.collect()?;
        }
        let short = bytes.saturating_sub(self.unreserved()?);
        let may_matter = short > 0 && self.space()?.stored >= short / MOST_OVERESTIMATE;
        if may_matter && self.0.despite_full_disk(|| self.0.drop_old_versions())? {
            self.collect()?;
        }
        Ok(())
    }

    fn collect(self) -> Result<()> {
        self.wait_for_readers()?;
        self.0.gc().map(drop)
    }

    /// Drops as much of the cache of attachments as stands in the way of so many bytes.
    pub fn give_up_cache_for(self, bytes: u64) -> Result<()> {
        self.0.attachments().sweep_if_able();
        let short = bytes.saturating_add(OVERHEAD).saturating_sub(self.unreserved()?);
        self.0.despite_full_disk(|| self.0.attachments().give_way(short))
    }

    /// Old copies must not fill the quota for good, and so keep out a new commit that only one depot has.
    pub(in crate::replica) fn make_way_for_awaited_copies(self) -> Result<()> {
        let holdings = self.0.holdings();
        let excess = self.space()?.excess_of_copies(holdings.bytes_of_copies()?);
        if excess > 0 && holdings.awaits_copies()? && holdings.may_have_third_copies()? {
            holdings.give_up(&make_way_for_new(excess, &holdings.measure()?), Batch::default())?;
        }
        Ok(())
    }

    /// Drops the copies that the policy names, after old versions, and returns the bytes that this has freed.
    pub(in crate::replica) fn give_up_copies(self, need: Need, on_progress: OnProgress) -> Result<u64> {
        let (holdings, mut freed, mut has_old_versions) = (self.0.holdings(), 0, need != Need::NOTHING);
        loop {
            // A collection takes no room from a running job, so it does not count what is reserved.
            let space = if need == Need::NOTHING { self.space()? } else { self.unreserved_space()? };
            let is_room_due = self.is_room_due(space.free)?;
            if space.free >= need.most && (space.has_usual_room() || !holdings.may_have_third_copies()?) {
                return Ok(freed);
            }
            // Sizes are estimates, so the disk is measured again after each round.
            let chosen = give_way(space, need, &holdings.measure()?);
            // A reader keeps all that was stored when it began. Dropping more would gain nothing until it ends.
            if chosen.is_empty() || is_room_due && !self.wait_for_readers()? {
                return Ok(freed);
            }
            if std::mem::take(&mut has_old_versions) {
                // They share values with copies, and matter less.
                self.0.despite_full_disk(|| self.0.drop_old_versions())?;
            } else {
                let due = space.free + chosen.iter().map(|it| it.bytes).sum::<u64>() / 2;
                self.0.despite_full_disk(|| {
                    let mut batch = Batch::default();
                    ROOM_DUE.set(&mut batch, &(), &due);
                    // A commit that went to a depot as trees stays pinned for hours, so dropping it would free nothing.
                    larch_transfer::forget_served(self.0.store())?;
                    holdings.give_up(&chosen, batch)
                })?;
            }
            if need != Need::NOTHING {
                self.wait_for_readers()?;
            }
            let before = self.space()?;
            freed += self.0.store().collect_observed(on_progress)?.freed_bytes;
            if !self.wait_for_room_since(before)? {
                return Ok(freed);
            }
        }
    }

    pub fn is_ample_for(self, need: Need) -> bool {
        // If the disk cannot say, the job will report what is wrong with it.
        self.fits(AMPLE.saturating_add(need.most)).unwrap_or(true)
    }

    fn prepare_for(self, need: Need) -> Result<()> {
        let space = self.space()?;
        // A server collects in good time.
        if space.is_collection_due() && Lock::Serve.try_take(self.0.store())?.is_some() {
            self.0.gc_unasked()?;
        }
        // Copies are a part of the store, so with more than that free they are within their quota.
        let is_enough = self.unreserved()? >= need.most.min(space.stored).max(need.least);
        if need.most >= SMALL_JOB && !is_enough {
            self.make_room(need)?;
        }
        Ok(())
    }

    /// Whether a job that `had` so many free bytes has filled the disk, and now has those that are `wanted`.
    fn has_made_room_after<T>(self, outcome: &Result<T>, need: Need, had: u64, wanted: u64) -> bool {
        // With so much free, the disk lacks something that no copy takes, such as inodes.
        if !outcome.as_ref().is_err_and(|it| it.is_full_disk()) || had > need.most.saturating_add(OVERHEAD) {
            return false;
        }
        let least = need.least.max(wanted);
        let made = self.make_room(Need { least, most: need.most.max(least) });
        made.inspect_err(|error| self.0.carry_on_after("making room for a job", error)).unwrap_or(false)
    }

    /// Whether copies have been dropped whose room has yet to come back.
    fn is_room_due(self, free: u64) -> Result<bool> {
        let Some(due) = ROOM_DUE.get(&self.0.session()?, &())? else { return Ok(false) };
        let mut batch = Batch::default();
        if free >= due {
            ROOM_DUE.remove(&mut batch, &());
        }
        commit_if_any(&self.0.session()?, batch).map(|()| free < due)
    }

    /// False if the disk does not get back what the store has shrunk by, as when a snapshot of the file system keeps its files.
    fn wait_for_room_since(self, before: Space) -> Result<bool> {
        for _ in 0..LOOKS_AT_READERS {
            let now = self.space()?;
            let shrunk = before.stored.saturating_sub(now.stored);
            if shrunk < SMALL_JOB || now.free >= before.free + shrunk / 2 {
                return Ok(true);
            }
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(false)
    }

    /// False if some session that is open now stays so.
    fn wait_for_readers(self) -> Result<bool> {
        let Some(readers) = self.0.store().open_sessions()? else { return Ok(true) };
        for _ in 0..LOOKS_AT_READERS {
            std::thread::sleep(LOOK_EVERY);
            if readers.have_ended()? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Need {
    pub fn of(edits: &[Edit]) -> Need {
        Need::to_save(edits.len() as u64, edits.iter().map(weight).sum())
    }
}
