//! Each author's share of this disk. A depot keeps for good whatever it merges, so no one van may fill it.

use std::collections::BTreeMap;
use std::io::ErrorKind::StorageFull;
use std::io::{self};

use larch_history::{Commit, CommitId, HeldCommit};
use larch_store::Batch;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{DiskBudget, Reservation};
use crate::replica::days;
use crate::tables::{AUTHORS_DAYS, plain_record};
use crate::{Error, Replica, Result};

/// A commit's bytes are stored as its delta, its change, part of mainline and part of a step.
const COPIES: u64 = 4;
/// An author must leave so many times as much room free as its day has taken, apart from its largest commit. Two
/// would keep half of the room for others only until the day is reverted, which stores it once more.
const LEFT_PER_TAKEN: u64 = 3;
/// An author that has had its share may still take one part in so many of the free room, for its ordinary work.
const SPARE_SHARE: u64 = 16;
/// A count is stored once it has grown by one part in so many of the free room, so ordinary commits cost no write.
const STORED_SHARE: u64 = 1024;

plain_record!(Day);

/// What an author's commits have taken. They count together, or many small ones would do what one large one may not.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Day {
    began: u64,
    bytes: u64,
    /// How many of the bytes were within the author's share.
    within_share: u64,
    /// Those of the largest commit that was let in.
    largest: u64,
}

impl Day {
    /// Counts `bytes` more of a commit that has `whole` with them, and says whether they may be taken.
    fn add(&mut self, bytes: u64, whole: u64, free: u64) -> bool {
        self.bytes = self.bytes.saturating_add(bytes);
        if self.room_needed(whole) <= free {
            (self.within_share, self.largest) = (self.bytes, self.largest.max(whole));
        }
        self.bytes - self.within_share <= free / SPARE_SHARE
    }

    fn room_needed(&self, commit: u64) -> u64 {
        let others = self.bytes.saturating_sub(self.largest.max(commit));
        others.saturating_mul(LEFT_PER_TAKEN).saturating_add(commit)
    }

    fn give_back(&mut self, bytes: u64) {
        self.bytes = self.bytes.saturating_sub(bytes);
        self.within_share = self.within_share.min(self.bytes);
    }
}

/// This process's counts, by author.
#[derive(Default)]
pub struct Shares(Mutex<BTreeMap<String, Counted>>);

#[derive(Default)]
struct Counted {
    /// With the commits that are still arriving.
    day: Day,
    arriving: u64,
    /// The record as this process last saw it.
    stored: Option<Day>,
    /// What has come of each commit that travels as trees, over all tries.
    trees: BTreeMap<CommitId, u64>,
}

impl Counted {
    fn bring_up_to_date(&mut self, stored: Option<Day>, now: u64) {
        if let Some(day) = stored.filter(|_| stored != self.stored) {
            (self.day, self.stored) = (Day { bytes: day.bytes.saturating_add(self.arriving), ..day }, stored);
        }
        if self.day.began.abs_diff(now) > days(1) {
            self.day = Day { began: now, bytes: self.arriving, ..Day::default() };
            self.trees.clear();
        }
    }
}

/// Room that is counted against an author. It is given back unless the commit is [kept](Share::keep).
#[must_use = "the room is given back at once if this is not kept"]
pub struct Share {
    replica: Replica,
    author: String,
    bytes: u64,
    _reservation: Reservation,
}

impl Share {
    pub fn keep(mut self) {
        let (room, bytes) = (self.replica.room(), std::mem::take(&mut self.bytes));
        room.with_count(&self.author, |it| it.arriving = it.arriving.saturating_sub(bytes));
        // This process still has the count.
        if let Err(error) = room.store_count(&self.author) {
            self.replica.carry_on_after("storing an author's share of the disk", &error);
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.replica.room().with_count(&self.author, |it| {
            it.arriving = it.arriving.saturating_sub(self.bytes);
            it.day.give_back(self.bytes);
        });
    }
}

impl DiskBudget<'_> {
    /// Counts a commit whose delta has so many bytes against its author, or refuses it as a full disk would.
    pub fn reserve_for_commit(self, commit: &Commit, delta_bytes: u64) -> Result<Share> {
        let (author, bytes) = (commit.summary.author.clone(), delta_bytes.saturating_mul(COPIES));
        if self.unreserved()? < bytes {
            self.give_up_cache_for(bytes)?;
        }
        let free = self.unreserved()?;
        self.read_count(&author)?;
        let (fits, needed) = self.with_count(&author, |it| {
            it.arriving = it.arriving.saturating_add(bytes);
            (it.day.add(bytes, bytes, free), it.day.room_needed(bytes))
        });
        let share =
            Share { replica: self.0.clone(), author, bytes, _reservation: self.set_aside(delta_bytes) };
        if fits { Ok(share) } else { Err(self.refusal(commit, needed, free)) }
    }

    /// The same for the `commits` of a run of so many bytes, which each author shares by the number of commits.
    pub fn reserve_for_run<'a>(
        self,
        commits: impl Iterator<Item = &'a HeldCommit>,
        bytes: u64,
    ) -> Result<Vec<Share>> {
        let (mut by_author, mut total) = (BTreeMap::new(), 0);
        for held in commits {
            by_author.entry(held.author()).or_insert((&held.commit, 0)).1 += 1;
            total += 1;
        }
        by_author
            .into_values()
            .map(|(first, count)| self.reserve_for_commit(first, bytes * count / total))
            .collect()
    }

    /// The same for an attachment, of which `free` bytes would fit. They have a count of their own, so that a day's
    /// photos never keep the same crew's edits out.
    pub fn reserve_for_attachment(self, author: &str, bytes: u64, free: u64) -> Result<Share> {
        // No name has a space.
        let count = format!("{author} attachments");
        self.read_count(&count)?;
        let fits = self.with_count(&count, |it| {
            it.arriving = it.arriving.saturating_add(bytes);
            it.day.add(bytes, bytes, free)
        });
        let share = Share { replica: self.0.clone(), author: count, bytes, _reservation: self.set_aside(0) };
        let reason = || {
            format!(
                "{author}'s attachments of the last day have had their share of the room on {}",
                self.0.name()
            )
        };
        if fits { Ok(share) } else { Err(Error::Io(io::Error::new(StorageFull, reason()))) }
    }

    /// Counts bytes that have just come of a commit's trees. They stay even if it is refused, to resume from.
    pub fn count_trees(self, commit: &Commit, received: u64) -> Result<()> {
        // Mainline shares a bulk commit's trees.
        let bytes = received.saturating_mul(if commit.bulk { COPIES / 2 } else { COPIES });
        let (author, free) = (&commit.summary.author, self.unreserved()?);
        self.read_count(author)?;
        let (fits, needed) = self.with_count(author, |it| {
            let whole = it.trees.entry(commit.id()).or_default();
            *whole = whole.saturating_add(bytes);
            (it.day.add(bytes, *whole, free), it.day.room_needed(*whole))
        });
        if fits { self.store_count(author) } else { Err(self.refusal(commit, needed, free)) }
    }

    fn with_count<T>(self, author: &str, change: impl FnOnce(&mut Counted) -> T) -> T {
        change(self.accounts().shares.0.lock().entry(author.into()).or_default())
    }

    /// Takes in what other processes have counted, such as one that applied a bundle.
    fn read_count(self, author: &String) -> Result<()> {
        let (stored, now) = (AUTHORS_DAYS.get(&self.0.session()?, author)?, self.0.now());
        self.with_count(author, |it| it.bring_up_to_date(stored, now));
        Ok(())
    }

    fn store_count(self, author: &String) -> Result<()> {
        let (mut day, arriving, stored) = self.with_count(author, |it| (it.day, it.arriving, it.stored));
        day.give_back(arriving);
        let before = stored.filter(|it| it.began == day.began).map_or(0, |it| it.bytes);
        if day.bytes.saturating_sub(before) > self.free()? / STORED_SHARE {
            let mut batch = Batch::default();
            AUTHORS_DAYS.set(&mut batch, author, &day);
            self.0.session()?.commit(batch)?;
            self.with_count(author, |it| it.stored = Some(day));
        }
        Ok(())
    }

    fn refusal(self, commit: &Commit, needed: u64, free: u64) -> Error {
        let (name, author, id) = (self.0.name(), &commit.summary.author, commit.id().short());
        let (needed, free) = (needed.div_ceil(1 << 20), free >> 20);
        let reason = format!(
            "{name} has no room for commit {id}: with it, {author}'s work of the last day needs {needed} MiB there, \
             and {free} MiB are free; the commit stays with its sender until there is room"
        );
        Error::Io(io::Error::new(StorageFull, reason))
    }
}
