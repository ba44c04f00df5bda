//! The system's errors for which [`io::ErrorKind`] has no name.

use std::io;

use rustix::io::Errno;

/// What a disk gives for a sector that it cannot read or write.
pub fn device_failure() -> io::Error {
    Errno::IO.into()
}

/// Whether this is a [`device_failure`].
pub fn is_device_failure(error: &io::Error) -> bool {
    error.raw_os_error() == Some(Errno::IO.raw_os_error())
}

/// Whether the system gave this error, and for another reason than a failing or read-only disk.
pub fn spares_the_disk(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|it| ![Errno::IO, Errno::ROFS].contains(&it))
}
