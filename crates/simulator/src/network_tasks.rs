//! The check that a server opens the store only in jobs. On one of the network's tasks, a hung disk would stop them all.

use std::backtrace::Backtrace;
use std::cell::Cell;
use std::future::poll_fn;

use itertools::Itertools;

use crate::{Check, Violation, trace};

thread_local!(static IS_SERVING: Cell<bool> = const { Cell::new(false) });

/// Runs the simulator's own tasks. Any other task of the runtime is one that Larch has spawned.
pub fn watch<F: Future>(simulator: F) -> impl Future<Output = F::Output> {
    IS_SERVING.set(true);
    larch_store::watch_sessions(|| {
        if IS_SERVING.get() && !larch_net::is_working_in_place() {
            let stack = Backtrace::force_capture().to_string();
            let callers = stack.lines().filter_map(|line| line.split_once(": ")).map(|(_, name)| name);
            let detail = callers
                .filter(|name| name.contains("larch") && !name.contains("larch_s"))
                .take(4)
                .join(" < ");
            trace::violate(Violation { check: Check::DiskIsLeftToJobs, detail });
        }
    });
    polled_as(false, simulator)
}

/// Marks a future of a server.
pub fn serving<F: Future>(task: F) -> impl Future<Output = F::Output> {
    polled_as(true, task)
}

fn polled_as<F: Future>(is_serving: bool, task: F) -> impl Future<Output = F::Output> {
    let mut task = Box::pin(task);
    poll_fn(move |context| {
        let was_serving = IS_SERVING.replace(is_serving);
        let outcome = task.as_mut().poll(context);
        IS_SERVING.set(was_serving);
        outcome
    })
}
