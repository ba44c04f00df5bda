//! Standard input, output and error.

use std::fs::File;
use std::io;
pub use std::os::fd::AsFd as Stream;
use std::path::Path;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// A second handle on `stream`, with no buffer and no lock.
pub fn duplicate(stream: impl Stream) -> io::Result<File> {
    stream.as_fd().try_clone_to_owned().map(File::from)
}

/// Whether nobody reads `stream` any more. It does not wait.
pub fn has_lost_its_reader(stream: impl Stream) -> io::Result<bool> {
    let mut polled = [PollFd::new(&stream, PollFlags::empty())];
    rustix::io::retry_on_intr(|| poll(&mut polled, Some(&Timespec::default())))?;
    Ok(polled[0].revents().intersects(PollFlags::ERR | PollFlags::HUP))
}

/// Lets a pipe hold so many bytes, if the system allows. Any other stream is left alone.
pub fn resize_pipe(stream: impl Stream, bytes: usize) {
    _ = rustix::pipe::fcntl_setpipe_size(stream, bytes);
}

/// Whether `path` is one of the system's names for this process's standard output.
pub fn names_standard_output(path: &Path) -> bool {
    ["/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"].iter().any(|name| path == Path::new(name))
}
