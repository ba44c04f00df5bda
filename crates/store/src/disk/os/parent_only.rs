//! Descriptors that a forked child does not get. An idle child would otherwise hold its parent's locks and ports.

use std::cell::Cell;
use std::io;
use std::ops::Deref;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Mutex, MutexGuard, Once, PoisonError};

static DESCRIPTORS: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());

thread_local! {
    static HELD_OVER_FORK: Cell<Option<MutexGuard<'static, Vec<RawFd>>>> = const { Cell::new(None) };
}

fn descriptors() -> MutexGuard<'static, Vec<RawFd>> {
    DESCRIPTORS.lock().unwrap_or_else(PoisonError::into_inner)
}

extern "C" fn before_fork() {
    HELD_OVER_FORK.set(Some(descriptors()));
}

extern "C" fn in_parent() {
    HELD_OVER_FORK.take();
}

/// Each number stays taken, by a descriptor that is good for nothing.
extern "C" fn in_child() {
    for &descriptor in HELD_OVER_FORK.take().iter().flat_map(|all| all.iter()) {
        // SAFETY: these calls are allowed after a fork, and the listed descriptors are open and ours.
        unsafe {
            let useless = libc::open(c"/".as_ptr(), libc::O_PATH | libc::O_CLOEXEC);
            libc::dup3(useless, descriptor, libc::O_CLOEXEC);
            libc::close(useless);
        }
    }
}

/// A file or a socket that is closed in every forked child.
pub struct ParentOnly<T: AsRawFd>(T);

impl<T: AsRawFd> ParentOnly<T> {
    /// Takes what `open` gives. No thread can fork meanwhile.
    pub fn open(open: impl FnOnce() -> io::Result<T>) -> io::Result<ParentOnly<T>> {
        static WATCHING: Once = Once::new();
        // SAFETY: the handlers are plain functions, and the child's allocates nothing.
        WATCHING.call_once(|| {
            _ = unsafe { libc::pthread_atfork(Some(before_fork), Some(in_parent), Some(in_child)) }
        });
        let mut descriptors = descriptors();
        let opened = open()?;
        descriptors.push(opened.as_raw_fd());
        Ok(ParentOnly(opened))
    }
}

impl<T: AsRawFd> Deref for ParentOnly<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: AsRawFd> Drop for ParentOnly<T> {
    fn drop(&mut self) {
        descriptors().retain(|other| *other != self.0.as_raw_fd());
    }
}
