//! Reads by date. Every mainline that a depot has had must come back whole once it has been dropped.

use jiff::Timestamp;
use larchdb::{Error, Hash, KeyRange, Replica, Settings};

use crate::Fault;
use crate::violation::Checked;

/// Each mainline that a depot has had on this disk.
#[derive(Default)]
pub struct Diary {
    entries: Vec<Entry>,
    /// The entry that was current when the disk began as a copy, or a copy of it came into use. No other depot may refuse a date.
    copied_at: Option<usize>,
    /// When a copy that runs beside it took steps. It cannot tell those from steps that it has lost.
    pub steps_of_copies: Vec<u64>,
}

struct Entry {
    arrived: u64,
    /// A later time at which it was current.
    seen: u64,
    stamp: Hash,
    cursor: String,
    /// Whether the depot took itself for a copy while this was its last step. It cannot vouch for the end of that second.
    was_last_of_a_copy: bool,
}

fn at(time: u64) -> String {
    format!("main@{}", Timestamp::from_second(time as i64).expect("it is a date"))
}

fn is_lost(depot: &Replica, time: u64) -> bool {
    matches!(depot.snapshot(&at(time)), Err(Error::UnknownDate(why)) if why.contains("restored"))
}

impl Diary {
    pub fn note_copy(&mut self) {
        self.copied_at.get_or_insert(self.entries.len().saturating_sub(1));
    }

    /// A gap begins in the second of the last step before it, which is where the copies parted or later. The steps of
    /// one more second may lie on either side of it.
    fn may_be_last_before_a_gap(&self, depot: &Replica, place: usize) -> bool {
        let Some(copied_at) = self.copied_at.filter(|&it| it <= place) else { return false };
        let begins_a_gap =
            |place: usize| place == copied_at || !is_lost(depot, self.entries[place].arrived - 1);
        let previous = (copied_at..place).rfind(|&it| self.entries[it].arrived < self.entries[place].arrived);
        // One gap may begin where another ends.
        let until = self.entries.get(place + 1).map_or(u64::MAX, |next| next.arrived);
        let was_overtaken =
            self.steps_of_copies.iter().any(|it| (self.entries[place].arrived..until).contains(it));
        begins_a_gap(place) || begins_a_gap(previous.unwrap_or(copied_at)) || was_overtaken
    }

    /// Gives whether the depot has taken a step.
    pub fn note(&mut self, depot: &Replica, now: u64) -> Checked<bool> {
        let status = depot.status()?;
        let (stamp, arrived) = (status.mainline.stamp(), status.mainline_arrived);
        let current_before = self.entries.len().saturating_sub(1);
        let is_new = self.entries.last().is_none_or(|last| last.stamp != stamp);
        if is_new {
            let cursor = status.mainline.watch_cursor();
            self.entries.push(Entry { arrived, seen: now, stamp, cursor, was_last_of_a_copy: false });
        }
        for entry in &mut self.entries[current_before..] {
            entry.was_last_of_a_copy = self.copied_at.is_some() && is_lost(depot, entry.arrived);
        }
        Ok(is_new && self.entries.len() > 1)
    }

    pub fn check(&self, depot: &Replica) -> Checked {
        if self.entries.len() < 2 {
            return Ok(());
        }
        depot.set_settings(&Settings { version_days: 0, change_days: 0 })?;
        depot.gc()?;
        for (place, &Entry { arrived, seen, stamp, ref cursor, was_last_of_a_copy }) in
            self.entries.iter().enumerate()
        {
            let watch = depot.watch_since("main", cursor).map_err(|error| Fault::FalseHistory.with(error));
            let resumed = watch?.poll()?.map_or_else(|| depot.snapshot("main"), |it| Ok(it.old))?;
            Fault::FalseHistory
                .unless(resumed.stamp() == stamp, || format!("a watch resumes elsewhere than {cursor}"))?;
            // A copy cannot know how long its original stood still after its last step.
            let time = if self.copied_at.is_some() && is_lost(depot, seen) { arrived } else { seen };
            if is_lost(depot, time) && (was_last_of_a_copy || self.may_be_last_before_a_gap(depot, place)) {
                continue;
            }
            let revision = at(time);
            let found = depot.snapshot(&revision).map_err(|error| Fault::FalseHistory.with(error))?;
            Fault::FalseHistory
                .unless(found.stamp() == stamp, || format!("{} misreads {revision}", depot.name()))?;
            for range in [KeyRange::prefix(b"j"), KeyRange::prefix(b"k"), ("k"..="k").into()] {
                let part = depot.snapshot_of(&revision, range.clone())?;
                let agrees = part.origin() == found.origin() && part.diff(&found, range).next().is_none();
                Fault::FalseHistory
                    .unless(agrees, || format!("{} misreads a part of {revision}", depot.name()))?;
            }
        }
        Ok(())
    }
}
