//! Keeping the indexes of places and fields up to date, in the background.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use larch_core::replica::indexes::{Effort, note_failure};
use tokio::time::sleep;

use super::Node;

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A failure may come at the end of a long scan.
const RETRY_AFTER: Duration = Duration::from_secs(600);

pub async fn keep_indexes(node: &Node) -> Infallible {
    // A scan ends early once this task is gone.
    let running = Arc::new(());
    loop {
        sleep(LOOK_EVERY).await;
        if !node.view().may_have_indexes || node.has_steps_to_finish() {
            continue;
        }
        let running = Arc::downgrade(&running);
        let go_on =
            move |_| running.upgrade().map(drop).ok_or_else(|| io::Error::other("the server has stopped"));
        if let Err(error) =
            node.work(move |node| node.replica.indexes().update_with(Effort::Rebuilding, &go_on)).await
        {
            note_failure(&error);
            sleep(RETRY_AFTER).await;
        }
    }
}
