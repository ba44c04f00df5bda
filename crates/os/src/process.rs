//! This process: who runs it, and its forks.

use rustix::process::{geteuid, getuid};

/// The number of the user who started this process.
pub fn real_user() -> u32 {
    getuid().as_raw()
}

/// The number of the user whose rights this process has.
pub fn effective_user() -> u32 {
    geteuid().as_raw()
}

/// The id of this process's session. It is read from a file since `getsid` cannot give one that began outside a container.
pub fn login() -> Option<String> {
    let status = std::fs::read_to_string("/proc/self/stat").ok()?;
    status.rsplit_once(')')?.1.split_whitespace().nth(3).map(Into::into)
}

/// Has each child that is forked from now on call `handler` first.
///
/// # Safety
///
/// `handler` may do only what a signal's handler may, and its code must never be unloaded.
pub unsafe fn call_in_forked_children(handler: extern "C" fn()) {
    // SAFETY: the caller vouches for the handler.
    _ = unsafe { libc::pthread_atfork(None, None, Some(handler)) };
}
