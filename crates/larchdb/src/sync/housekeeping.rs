//! What a serving replica does unasked: collecting, and renewing its own certificate.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Node;
use crate::Result;

const LOOK_EVERY: Duration = Duration::from_secs(10);
const COLLECT_AT_LEAST_EVERY: Duration = Duration::from_secs(6 * 3600);
/// Less new data than this is not worth a collection, however small the replica.
const LEAST_GARBAGE: u64 = 64 << 20;

impl Node {
    pub(super) async fn keep_house(&self) -> Result<()> {
        let mut collected = Instant::now();
        loop {
            sleep(LOOK_EVERY).await;
            let is_overdue = collected.elapsed() > COLLECT_AT_LEAST_EVERY;
            if self.write(move |node| node.collect_if_due(is_overdue)).await? {
                collected = Instant::now();
            }
        }
    }

    fn collect_if_due(&self, is_overdue: bool) -> Result<bool> {
        let replica = &self.replica;
        if let Some(renewed) = replica.renew(&replica.identity(&replica.session()?)?.certificate)? {
            replica.adopt_certificate(renewed)?;
        }
        if self.peers().is_empty() {
            replica.store().release_memory();
        }
        let usage = replica.store().usage()?;
        let worthwhile = (usage.disk_bytes / 8).max(LEAST_GARBAGE).min(usage.free_bytes / 2);
        let is_due = is_overdue || usage.written_since_collection > worthwhile;
        if is_due {
            let collected = replica.gc()?;
            tracing::info!(freed_bytes = collected.freed_bytes, "collected");
        }
        Ok(is_due)
    }
}
