//! Reads by date. Every mainline that a depot has had must come back whole once it has been dropped.

use jiff::Timestamp;
use larchdb::{Error, Hash, KeyRange, Replica, Settings};

use crate::Fault;
use crate::violation::Checked;

/// The stamp of each of a depot's mainlines, with when it came, a later time at which it was current, and its cursor.
#[derive(Default)]
pub struct Diary(Vec<([u64; 2], Hash, String)>);

impl Diary {
    pub fn note(&mut self, depot: &Replica, now: u64) -> Checked {
        let status = depot.status()?;
        let (mainline, arrived) = (status.mainline, status.mainline_arrived);
        if self.0.last().is_none_or(|(_, last, _)| *last != mainline.stamp()) {
            self.0.push(([arrived, now], mainline.stamp(), mainline.watch_cursor()));
        }
        Ok(())
    }

    pub fn check(&self, depot: &Replica) -> Checked {
        if self.0.len() < 2 {
            return Ok(());
        }
        depot.set_settings(&Settings { version_days: 0, change_days: 0 })?;
        depot.gc()?;
        for &([arrived, seen], stamp, ref cursor) in &self.0 {
            let watch = depot.watch_since("main", cursor).map_err(|error| Fault::FalseHistory.with(error));
            let resumed = watch?.poll()?.map_or_else(|| depot.snapshot("main"), |it| Ok(it.old))?;
            Fault::FalseHistory
                .unless(resumed.stamp() == stamp, || format!("a watch resumes elsewhere than {cursor}"))?;
            let at = |time| format!("main@{}", Timestamp::from_second(time as i64).expect("it is a date"));
            // A copy cannot know how long its original stood still after its last step, but it knows that step.
            let is_lost =
                matches!(depot.snapshot(&at(seen)), Err(Error::UnknownDate(why)) if why.contains("restored"));
            let revision = at(if is_lost { arrived } else { seen });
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
