//! Keeping the index of writers in tiers, and old commits in packs, in the background.

use std::time::Duration;

use larch_core::replica::indexing::index_some;
use larch_records::limits::limits;
use tokio::time::timeout;

use super::Depot;
use crate::Result;
use crate::sync::view::View;

const LOOK_EVERY: Duration = Duration::from_secs(5);

pub async fn keep_indexing(depot: &Depot) -> Result<()> {
    loop {
        // While vans wait for steps, it makes do with one round at each look.
        while depot.work(|depot| index_some(&depot.replica)).await? && !depot.are_vans_busy() {}
        // Each tick goes through all the commits that are in no tier.
        let due = depot.view().commits + 2 * limits().commits_in_a_tier as u64;
        let has_ticked_on = |view: &View| (view.ticking_since.is_some() && view.commits >= due).then_some(());
        timeout(LOOK_EVERY, depot.until(None, has_ticked_on)).await.ok();
    }
}
