//! Which of a backup's older files an update reads again, to find rot while the replica can still mend it.

use serde::{Deserialize, Serialize};

use crate::replica::attachments::Summary;
use crate::replica::days;
use crate::tables::{REREADING, plain_record};
use crate::{Replica, Result};

/// Each update reads at least one share, and one for each day since the last. It is odd, as logs have even numbers.
const SHARES: u64 = 29;
/// About so many bytes take no time to speak of, so a small backup is read whole each time.
const LEAST_BYTES: u64 = 1_000_000_000;

/// Where the last update left off.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Rereading {
    next_share: u64,
    time: u64,
}
plain_record!(Rereading);

/// The shares that one update reads.
#[derive(Clone, Copy)]
pub struct Due {
    first: u64,
    count: u64,
}

impl Due {
    /// `file` is any number that stays with a file.
    pub fn includes(self, file: u64) -> bool {
        (file % SHARES + SHARES - self.first) % SHARES < self.count
    }
}

impl Rereading {
    pub fn starting_at(time: u64) -> Rereading {
        Rereading { next_share: 0, time }
    }

    /// What to read now, and where that leaves off. An earlier release's backup was never reread, so all of it is due.
    pub fn next_for(backup: &Replica) -> Result<(Due, Rereading)> {
        let session = backup.session()?;
        let attached: u64 = Summary::read(&session)?.totals.iter().map(|it| it.bytes).sum();
        let last = REREADING.get(&session, &())?.unwrap_or_default();
        Ok(last.advance(backup.now(), backup.store().usage()?.disk_bytes + attached))
    }

    fn advance(self, now: u64, bytes: u64) -> (Due, Rereading) {
        let days_passed = (now / days(1)).saturating_sub(self.time / days(1));
        let count = days_passed.max(SHARES * LEAST_BYTES / bytes.max(1)).clamp(1, SHARES);
        let first = self.next_share % SHARES;
        (Due { first, count }, Rereading { next_share: (first + count) % SHARES, time: now })
    }
}

#[test]
fn every_file_is_read_within_29_updates_or_days() {
    let huge = 1 << 40;
    for (bytes, days_between, updates) in [(huge, 0, 29), (huge, 1, 29), (huge, 7, 5), (LEAST_BYTES, 0, 1)] {
        let (mut rereading, mut unread) = (Rereading { next_share: 20, time: 0 }, Vec::from_iter(0..256));
        for update in 1..=updates {
            assert!(!unread.is_empty(), "more is read than need be");
            let due;
            (due, rereading) = rereading.advance(days(update * days_between), bytes);
            unread.retain(|file| !due.includes(*file));
        }
        assert!(unread.is_empty(), "{unread:?}");
    }
}
