//! Keeping the index of writers in tiers, and old commits in packs, in the background.

use std::time::Duration;

use larch_core::replica::indexing::index_some;
use tokio::time::sleep;

use super::Depot;
use crate::Result;

const LOOK_EVERY: Duration = Duration::from_secs(5);

pub async fn keep_indexing(depot: &Depot) -> Result<()> {
    loop {
        // While vans wait for steps, it makes do with one round at each look.
        while depot.work(|depot| index_some(&depot.replica)).await? && !depot.are_vans_busy() {}
        sleep(LOOK_EVERY).await;
    }
}
