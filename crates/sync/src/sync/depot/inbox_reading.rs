//! Reading a depot's whole inbox apart from a merge. That takes no larger share of a core as the inbox or the fleet grows.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use larch_records::limits::limits;

use crate::Result;
use crate::sync::Node;

/// About twenty times as long as it takes to read a full inbox.
const PAUSE_WHEN_FULL: Duration = Duration::from_secs(5);

impl Node {
    /// How long a task that keeps reading the inbox waits between two readings.
    pub(in crate::sync) fn pause_between_readings(&self, least: Duration) -> Duration {
        let commits = if self.replica.duties().merges { self.view().inbox.len() } else { 0 };
        least.max(PAUSE_WHEN_FULL.mul_f64(commits as f64 / limits().commits_to_merge as f64))
    }
}

/// One reading serves all who asked before it began.
#[derive(Default)]
pub struct SharedReading<T> {
    begun: AtomicU64,
    /// With its number, from 1.
    last: tokio::sync::Mutex<(u64, Arc<T>)>,
}

impl<T> SharedReading<T> {
    pub async fn fresh(&self, read: impl Future<Output = Result<T>>) -> Result<Arc<T>> {
        let begun_before = self.begun.load(SeqCst);
        let mut last = self.last.lock().await;
        if last.0 <= begun_before {
            *last = (self.begun.fetch_add(1, SeqCst) + 1, read.await?.into());
        }
        Ok(last.1.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::try_join_all;

    use super::*;

    #[tokio::test]
    async fn all_who_ask_during_a_reading_share_the_next() {
        let (shared, readings) = (SharedReading::default(), Cell::new(0));
        let read = async || {
            readings.set(readings.get() + 1);
            tokio::task::yield_now().await;
            Ok(readings.get())
        };
        let answers = try_join_all((0..4).map(|_| shared.fresh(read()))).await.unwrap();
        assert_eq!(answers, [1, 2, 2, 2].map(Arc::new));
        assert_eq!(*shared.fresh(read()).await.unwrap(), 3);
    }
}
