//! Finding damaged nodes in the background, and mending them from peers.

mod own_disk;

use std::time::Duration;

use larch_store::Damage;
use tokio::time::{Instant, timeout};

use super::Node;
use super::peer::{Failure, Peer};
use crate::{Error, Result};

const SCRUB_EVERY: Duration = Duration::from_secs(60);
/// A replica small enough to be scrubbed at one go need not be every minute.
const REST_AFTER_PASS: Duration = Duration::from_secs(3600);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(30);

impl Node {
    pub(super) async fn scrub_and_repair(&self) -> Result<()> {
        let mut rest = SCRUB_EVERY;
        loop {
            let failures = self.failure.lock().0;
            let met_damage = self.until(None, |_| {
                let (count, last) = self.failure.lock().clone();
                let is_damage = matches!(last, Some(Failure::Other(error)) if error.is_on_this_disk());
                (count > failures && is_damage).then_some(())
            });
            // The scrub may be far from damage that was met elsewhere, and must not declare it gone.
            let has_damage =
                timeout(rest, met_damage).await.is_ok() || self.troubles.lock().damaged_nodes > 0;
            let began = Instant::now();
            let (mut damaged, has_finished) = if has_damage {
                (self.find_damage().await?, false)
            } else {
                self.work(|node| node.scrub_more()).await?
            };
            rest = if has_finished && damaged.is_empty() { REST_AFTER_PASS } else { SCRUB_EVERY };
            let started = Instant::now();
            self.troubles.lock().damaged_nodes = damaged.len();
            if !damaged.is_empty() {
                let found =
                    Error::Malformed(format!("data on this disk: {} nodes are damaged", damaged.len()));
                self.report_failure("scrubbing", &found);
                for peer in self.peers() {
                    damaged = self.repair_from(&peer, damaged).await?;
                }
                if !damaged.is_empty() {
                    damaged = self.rescue(damaged).await?;
                    self.replica.lost_edits()?.inspect(|lost| self.report_failure("scrubbing", lost));
                }
                self.troubles.lock().damaged_nodes = damaged.len();
                rest = if damaged.is_empty() { rest } else { ASK_AGAIN_AFTER.max(began.elapsed()) };
            }
            // Work that keeps failing must not keep the disk busy with checks.
            tokio::time::sleep_until(started + Duration::from_secs(1)).await;
        }
    }

    /// Gets round the damage that is in unsent work, which no peer can mend, and returns the rest.
    pub(super) async fn rescue(&self, damaged: Vec<Damage>) -> Result<Vec<Damage>> {
        let before = self.replica.store().sequence()?;
        let rescue = move |node: &Node| {
            match node.replica.rescue() {
                Err(error) if error.is_on_this_disk() => {}
                rescued => rescued?,
            }
            node.replica.forget_damaged_undo(&damaged).map(|()| damaged)
        };
        let damaged = self.write(rescue).await?;
        if self.replica.store().sequence()? == before { Ok(damaged) } else { self.find_damage().await }
    }

    pub(super) async fn find_damage(&self) -> Result<Vec<Damage>> {
        Ok(self.work(|node| node.replica.store().verify()).await?.damaged)
    }

    /// Returns the damage that is left. A damaged node hides any below it, so this goes round until nothing more mends.
    pub(super) async fn repair_from(&self, peer: &Peer, mut damaged: Vec<Damage>) -> Result<Vec<Damage>> {
        while !damaged.is_empty() {
            match larch_transfer::repair(self.replica.store(), &peer.caller, &damaged).await? {
                0 => break,
                nodes => tracing::info!(nodes, peer = peer.name(), "repaired"),
            }
            damaged = self.find_damage().await?;
        }
        Ok(damaged)
    }
}
