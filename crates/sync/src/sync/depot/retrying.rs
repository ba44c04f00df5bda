//! When a served depot tries again the commits that it could not merge.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::Result;
use crate::sync::depot::Depot;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Damage may be mended at any time, so it is tried at doubling intervals, up to so many looks.
const MOST_LOOKS_APART: u64 = 64;
/// Free bytes do not show every way in which room comes back. But a try that fails fills the disk for a moment.
const MOST_LOOKS_APART_FOR_ROOM: u64 = 1024;

impl Depot {
    pub(super) async fn retry_unmergeable(&self) -> Result<()> {
        let any = || self.until(None, |view| (!view.unmergeable.is_empty()).then_some(()));
        any().await;
        for look in 1u64.. {
            sleep(LOOK_EVERY).await;
            self.write(move |node| {
                let free = node.replica.room().space()?.free;
                node.replica.retry_unmergeable(|it| {
                    let most = if it.is_for_damage() { MOST_LOOKS_APART } else { MOST_LOOKS_APART_FOR_ROOM };
                    look.is_power_of_two() || look.is_multiple_of(most) || it.may_fit_in(free)
                })
            })
            .await?;
            if timeout(LOOK_EVERY * MOST_LOOKS_APART as u32, any()).await.is_err() {
                break;
            }
        }
        Ok(())
    }
}
