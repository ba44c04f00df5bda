//! Counting the failures that no caller hears of, so that a server's health and metrics show them.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Replica;
use crate::{Error, ErrorKind};

/// Tasks are retried within 20 seconds, so one that is still broken fails again well within this.
const FAILING_FOR: Duration = Duration::from_secs(45);
const PANIC: &str = "a task that panicked";

/// The failures of one kind of work.
#[derive(Clone, Debug)]
pub struct TaskFailures {
    /// The work.
    pub task: &'static str,
    /// How often it has failed since the node started, for any cause.
    pub count: u64,
    /// Why it failed last.
    pub reason: String,
    /// When it last failed through this replica's own disk, data or program.
    own_fault: Option<Instant>,
}

impl TaskFailures {
    /// Whether this replica's own disk, data or program has made it fail in the last 45 seconds.
    pub fn is_failing(&self) -> bool {
        self.own_fault.is_some_and(|when| when.elapsed() < FAILING_FOR)
    }
}

#[derive(Default)]
pub struct Failures(Mutex<BTreeMap<&'static str, TaskFailures>>);

impl Failures {
    /// Says whether the task last failed for another reason.
    pub fn note(&self, task: &'static str, reason: String, is_own_fault: bool) -> bool {
        let (now, mut by_task) = (is_own_fault.then(Instant::now), self.0.lock());
        let first = || TaskFailures { task, count: 0, reason: String::new(), own_fault: None };
        let failures = by_task.entry(task).or_insert_with(first);
        failures.count += 1;
        failures.own_fault = now.or(failures.own_fault);
        std::mem::replace(&mut failures.reason, reason) != failures.reason
    }

    pub fn all(&self) -> Vec<TaskFailures> {
        self.0.lock().values().cloned().collect()
    }
}

impl Replica {
    /// For an error of a `task` that the caller can do without. Unless it is to be expected, it is logged and counted.
    pub fn carry_on_after(&self, task: &'static str, error: &Error) {
        if !self.expects(error) && self.0.failures.note(task, error.to_string(), error.is_own_fault()) {
            tracing::warn!(%error, task, "some work has failed, and the rest goes on");
        } else {
            tracing::debug!(%error, task, "some work is passed over");
        }
    }

    fn expects(&self, error: &Error) -> bool {
        use ErrorKind::*;
        match error.kind() {
            // These come of what peers and other writers do.
            Peer | Refused | NotFound | NotHeld | Expired | HeadMoved | Conflict => true,
            // A server's health has its own words for the first two.
            Disk => {
                error.is_full_disk()
                    || matches!(error, Error::VolumeAway { .. })
                    || self.store().is_read_only()
            }
            Damaged | Invalid => false,
        }
    }

    /// Counts every later panic in this process among its failures. It is for a program that only serves this replica.
    pub fn count_panics(&self) {
        let (failures, report) = (self.0.failures.clone(), std::panic::take_hook());
        std::panic::set_hook(Box::new(move |panic| {
            failures.note(PANIC, panic.to_string(), true);
            report(panic);
        }));
    }

    /// Those that this process has carried on after.
    pub fn failures(&self) -> Vec<TaskFailures> {
        self.0.failures.all()
    }
}
