//! Keeps a forked child away from its parent's replicas.
//!
//! The child shares the parent's file locks and pins, so even dropping a snapshot there would let a
//! collection delete what the parent is reading. It also inherits a thread pool with no threads,
//! on which any large job would wait for ever.

use std::mem::ManuallyDrop;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::calling::sleep_if_ended_at_exit;
use crate::errors::{ForkError, Result};

static IS_CHILD: AtomicBool = AtomicBool::new(false);

/// Call this before opening a replica. A child forked before the first call is free to use Larch.
pub fn watch_for_forks() -> Result<()> {
    // Python's own fork hooks run too late: by then it has dropped other threads' locals.
    extern "C" fn in_child() {
        IS_CHILD.store(true, Relaxed);
    }
    static WATCHING: Once = Once::new();
    check()?;
    // SAFETY: the handler only stores to an atomic, and Python never unloads an extension.
    WATCHING.call_once(|| unsafe { larch_os::process::call_in_forked_children(in_child) });
    Ok(())
}

fn check() -> Result<()> {
    const ADVICE: &str = "this process was forked from one that had opened a replica, so it cannot use \
        Larch; start workers with multiprocessing.get_context('spawn'), or fork before opening any replica";
    // Every call that uses a replica comes this way.
    sleep_if_ended_at_exit();
    if IS_CHILD.load(Relaxed) { Err(ForkError::new_err(ADVICE).into()) } else { Ok(()) }
}

/// A value that a forked child can neither use nor drop.
pub struct Unforked<T>(ManuallyDrop<T>);

impl<T> Unforked<T> {
    pub fn new(value: T) -> Unforked<T> {
        Unforked(ManuallyDrop::new(value))
    }

    pub fn get(&self) -> Result<&T> {
        check().map(|()| &*self.0)
    }
}

impl<T> Drop for Unforked<T> {
    fn drop(&mut self) {
        if !IS_CHILD.load(Relaxed) {
            // SAFETY: this is the only place that drops it.
            unsafe { ManuallyDrop::drop(&mut self.0) }
        }
    }
}
