//! Noting what the links know of work on its way, for `status`.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;

use crate::sync::Node;
use crate::sync::role::Acting;

/// One write covers all that was heard meanwhile.
const STORE_EVERY: Duration = Duration::from_secs(1);

impl Node {
    pub(in crate::sync) async fn keep_storing_underway(&self) -> Infallible {
        let mut changed = Box::pin(self.next_change());
        loop {
            sleep(self.pause_between_readings(STORE_EVERY)).await;
            changed.await;
            changed = Box::pin(self.next_change());
            self.store_underway().await;
        }
    }

    /// A failure here, as on a full disk, must not stop the work that it describes.
    pub(in crate::sync) async fn store_underway(&self) {
        let heard = match self.acting() {
            Acting::Van(van) => van.take_underway(),
            Acting::Depot(depot) => depot.underway().await,
        };
        for peer in &self.peers() {
            if let Err(error) = self.note_custody(peer).await {
                self.replica.carry_on_after("noting who has which commits", &error);
            }
        }
        if heard != Default::default()
            && let Err(error) = self.work(|node| heard.store(&node.replica.session()?)).await
        {
            self.replica.carry_on_after("noting what is on its way", &error);
        }
    }
}
