//! A failing disk that the system reports by a signal.
//!
//! Processes share mapped pages of the lock file. The store makes an error of a write that faults, but a page that
//! cannot be read back from the disk still gives `SIGBUS`.

const MESSAGE: &str = "larch: the disk is full or failing, so the replica's lock file cannot be used: \
    free some space, then try again\n";
/// That of any failing disk.
const EXIT_CODE: i32 = 9;

extern "C" fn explain_and_exit(_signal: libc::c_int) {
    // SAFETY: both calls are allowed in a handler, and `write` is given the length of its text.
    unsafe {
        libc::write(libc::STDERR_FILENO, MESSAGE.as_ptr().cast(), MESSAGE.len());
        libc::_exit(EXIT_CODE)
    }
}

/// Under `ulimit -f`, a write then fails as on any disk that has no room for it, and a read does without its notes.
pub fn fail_writes_past_the_limit() {
    // SAFETY: no handler is involved.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
}

/// The read cannot be skipped, so the process must end. That is as safe as any kill.
pub fn exit_on_signal() {
    // SAFETY: the handler is a plain function that never returns.
    unsafe { libc::signal(libc::SIGBUS, explain_and_exit as *const () as libc::sighandler_t) };
}
