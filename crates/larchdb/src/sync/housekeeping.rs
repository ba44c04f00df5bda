//! What a serving replica does unasked: collecting, and renewing its own certificate.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Node;
use crate::Result;
use crate::replica::BYTES_PER_EDIT;

const LOOK_EVERY: Duration = Duration::from_secs(10);
const COLLECT_AT_LEAST_EVERY: Duration = Duration::from_secs(6 * 3600);
/// Less new data than this is not worth a collection, however small the replica.
const LEAST_GARBAGE: u64 = 16 << 20;

impl Node {
    pub(super) async fn keep_house(&self) -> Result<()> {
        let mut collected = Instant::now();
        let mut was_busy = false;
        // What the last collection found written and still in use, and the mainline of that time.
        let (mut unfreed, mut unfreed_at) = (0, self.view().mainline);
        loop {
            let before = self.view().mainline;
            sleep(LOOK_EVERY).await;
            let (held, wanted) = self.swarm.progress();
            let is_busy = self.view().mainline != before || held < wanted;
            if std::mem::replace(&mut was_busy, is_busy) && !is_busy {
                self.work(|node| node.replica.store().release_memory()).await;
            }
            let is_overdue = collected.elapsed() > COLLECT_AT_LEAST_EVERY;
            // A crew's day turns to garbage only when mainline replaces it, which may write far less.
            let now = self.view().mainline;
            let replaced = if now == unfreed_at { 0 } else { unfreed };
            if let Some(left) =
                self.write(move |node| node.collect_if_due(is_overdue, is_busy, replaced)).await?
            {
                (collected, unfreed, unfreed_at) = (Instant::now(), left, now);
            }
        }
    }

    /// Collects now if a step of `edits` might not fit. Steps can fill a disk faster than a collection beside them frees it.
    pub(super) async fn make_room_for(&self, edits: u64) {
        let needed = edits.saturating_mul(BYTES_PER_EDIT);
        if needed < LEAST_GARBAGE {
            return;
        }
        let collecting = self.work(move |node| {
            if node.lacks_room_for(needed)? {
                tracing::debug!(edits, "a step may not fit on the disk, so it is collected first");
                node.replica.gc()?;
            }
            Ok(())
        });
        // The step may well fit, and damage that stops a collection may lie where no step reads.
        if let Err(error) = collecting.await {
            self.report_failure("making room", &error);
        }
    }

    /// If it collects, returns by how much it failed to free as much as had been written.
    fn collect_if_due(&self, is_overdue: bool, is_busy: bool, replaced: u64) -> Result<Option<u64>> {
        let replica = &self.replica;
        if let Some(renewed) = replica.renew(&replica.identity(&replica.session()?)?.certificate)? {
            replica.adopt_certificate(renewed)?;
        }
        let usage = replica.store().usage()?;
        // In the night a collection takes cores from applying, and much of what it copies dies soon after.
        // Afterwards a van must not skip one: a night's garbage, on top of what a collection
        // leaves, would take it past 1.5 times its live data.
        let one_part_in = match (is_busy, replica.is_depot()) {
            (true, _) => 3,
            (false, true) => 8,
            (false, false) => 16,
        };
        let worthwhile = (usage.disk_bytes / one_part_in).max(LEAST_GARBAGE).min(usage.free_bytes / 2);
        if !is_overdue && usage.written_since_collection + replaced <= worthwhile {
            return Ok(None);
        }
        let collected = replica.gc()?;
        tracing::info!(freed_bytes = collected.freed_bytes, "collected");
        if !is_busy {
            replica.store().release_memory();
        }
        Ok(Some(usage.written_since_collection.saturating_sub(collected.freed_bytes)))
    }
}
