//! Turns at the disk, for jobs that each read thousands of scattered nodes.
//!
//! Dozens at once only fight over the disk's queue. Each then ends as late as the last, and every other read or sync
//! waits behind them all.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// So many keep a disk busy, while each pauses between the levels of its tree.
const AT_ONCE: usize = 4;
/// Turns are only for speed, so nothing waits long for a job that hangs, or that waits for it in turn.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Sweeps {
    under_way: Mutex<usize>,
    one_ended: Condvar,
}

pub(crate) struct Turn<'a>(&'a Sweeps);

impl Sweeps {
    pub fn turn(&self) -> Turn<'_> {
        let mut under_way = self.under_way.lock();
        self.one_ended.wait_while_for(&mut under_way, |count| *count >= AT_ONCE, LONGEST_WAIT);
        *under_way += 1;
        Turn(self)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        *self.0.under_way.lock() -= 1;
        self.0.one_ended.notify_one();
    }
}
