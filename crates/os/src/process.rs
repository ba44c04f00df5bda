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
///
/// `sudo` may start a session for each command, so under `sudo` it is the session in which that was run.
pub fn login() -> Option<String> {
    let mut process = Status::of("self")?;
    while let Some(sudo) = Status::of(&process.parent).filter(|it| it.name == "sudo") {
        process = sudo;
    }
    Some(process.session)
}

struct Status {
    name: String,
    parent: String,
    session: String,
}

impl Status {
    fn of(process: &str) -> Option<Status> {
        let text = std::fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
        let (name, rest) = text.split_once('(')?.1.rsplit_once(')')?;
        let field = |at| rest.split_whitespace().nth(at).map(String::from);
        Some(Status { name: name.into(), parent: field(1)?, session: field(3)? })
    }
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
