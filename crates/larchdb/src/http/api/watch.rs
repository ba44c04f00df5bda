//! Following a branch.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, sleep_until};

use crate::http::call::Call;
use crate::http::lines::Lines;
use crate::http::problem::Outcome;
use crate::http::server::Shared;
use crate::rows::{Row, position_row, provisional, update_row};
use crate::{Changed, Snapshot};

const POLL_EVERY: Duration = Duration::from_millis(2);
/// Keeps proxies from closing a quiet watch, and finds clients that are gone.
const REPEAT_VERSION_EVERY: Duration = Duration::from_secs(15);

/// Other processes write too, so the store must be polled. One task does it for all watches.
pub async fn follow_store(shared: Arc<Shared>) {
    loop {
        shared.watch_began.notified().await;
        while !shared.sequence.is_closed() {
            // A store that cannot be read wakes the watches, which then report why.
            let sequence = shared.node.replica().store().sequence().unwrap_or(u64::MAX);
            shared.sequence.send_if_modified(|known| std::mem::replace(known, sequence) != sequence);
            sleep(POLL_EVERY).await;
        }
    }
}

pub fn watch(call: &Call, lines: &mut Lines) -> Outcome<()> {
    let (shared, replica) = (&call.shared, call.replica());
    let mut sequence = shared.sequence.subscribe();
    shared.watch_began.notify_one();
    let mut watch = match call.query.text("since") {
        Some(since) => replica.watch_since(call.branch_name(), since)?,
        None => replica.watch(call.branch_name())?,
    };
    watch.require_held(&call.query.range())?;
    let missed = call.query.text("since").map(|_| watch.poll()).transpose()?.flatten();
    lines.come_from(watch.position());
    let mut quiet_until = report(call, lines, missed.map(|it| it.old), watch.position())?;
    loop {
        let is_over = Handle::current().block_on(async {
            tokio::select! { biased;
                () = shared.stopped() => true,
                () = lines.abandoned() => true,
                () = sleep_until(quiet_until) => false,
                _ = sequence.changed() => false,
            }
        });
        if is_over {
            return Ok(());
        }
        call.pass.check()?;
        quiet_until = match watch.poll()? {
            Some(Changed { old, new }) => report(call, lines, Some(old), &new)?,
            None if Instant::now() >= quiet_until => report(call, lines, None, watch.position())?,
            None => quiet_until,
        };
    }
}

/// Sends the keys that changed, and then the version that they make. Returns when to repeat that.
fn report(call: &Call, lines: &mut Lines, old: Option<Snapshot>, new: &Snapshot) -> Outcome<Instant> {
    lines.part(|out| {
        if let Some(old) = old {
            let (root, changed) = (new.root().to_string(), Changed { old, new: new.clone() });
            out.rows(changed.updates(call.query.range())?.map_ok(|(it, is_guess)| {
                provisional(update_row(Row::new().with("root", &root), &it), is_guess)
            }))?;
        }
        out.row(position_row(new))
    })?;
    Ok(Instant::now() + REPEAT_VERSION_EVERY)
}
