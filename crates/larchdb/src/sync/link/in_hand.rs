//! How much a van has yet to download. Its depot sees only a third of that traffic, and steps end in bunches.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Less is gone before the word would be of use.
const LEAST_BYTES: u64 = 256 << 10;
/// A van speaks again once its forecast is out by a second, and by this share of what is left.
const TOLERANCE: (Duration, u32) = (Duration::from_secs(1), 8);
const LONGEST: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct InHand {
    /// How many commits the van's mainline will hold after the steps that it has queued.
    pub commits: u64,
    pub bytes: u64,
    /// Over all its links.
    pub bytes_a_second: u64,
}

/// When a van's links will be idle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Forecast {
    pub commits: u64,
    pub dry_at: Instant,
    pub bytes_a_second: u64,
}

impl InHand {
    pub fn forecast(self, now: Instant) -> Forecast {
        let bytes_a_second = self.bytes_a_second.max(1);
        let left = Duration::from_millis(self.bytes.saturating_mul(1000) / bytes_a_second);
        Forecast { commits: self.commits, dry_at: now + left.min(LONGEST), bytes_a_second }
    }

    pub fn is_news_after(self, told: Option<Forecast>, now: Instant) -> bool {
        let Forecast { commits, dry_at, .. } = self.forecast(now);
        let is_near = |told: Instant| {
            (told - now).abs_diff(dry_at - now) < TOLERANCE.0.max((dry_at - now) / TOLERANCE.1)
        };
        match told.filter(|told| told.dry_at > now) {
            Some(told) => told.commits != commits || !is_near(told.dry_at),
            None => self.bytes >= LEAST_BYTES && self.bytes_a_second > 0,
        }
    }
}

#[test]
fn a_van_speaks_only_when_its_last_word_would_mislead() {
    let (start, first) =
        (Instant::now(), InHand { commits: 5, bytes: 40_000_000, bytes_a_second: 1_000_000 });
    let is_news = |it: InHand| it.is_news_after(Some(first.forecast(start)), start + Duration::from_secs(20));
    assert!(first.is_news_after(None, start));
    assert!(!InHand { bytes: 1000, ..first }.is_news_after(None, start));
    assert!(!is_news(InHand { bytes: 21_000_000, ..first }));
    assert!(is_news(InHand { bytes: 30_000_000, ..first }));
    assert!(is_news(InHand { bytes: 0, ..first }));
    assert!(is_news(InHand { bytes: 20_000_000, commits: 6, ..first }));
}
