//! Linux's open file description locks, kept from forked children.
//!
//! A child shares its parent's descriptions, so an idle one would hold the locks of a parent that was killed.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

#[cfg(target_pointer_width = "64")]
use libc::{fcntl, flock as Request};
#[cfg(target_pointer_width = "32")]
use {fcntl64 as fcntl, libc::flock64 as Request};

use super::ParentOnly;
use crate::disk::{ByteLocks, Lock};

/// With 32 bits, the C library's `fcntl` takes offsets of 32 bits. Larch's locks need 62.
#[cfg(target_pointer_width = "32")]
unsafe fn fcntl64(descriptor: i32, command: i32, request: *mut Request) -> i32 {
    // SAFETY: the caller's promises are those that `fcntl` needs.
    unsafe { libc::syscall(libc::SYS_fcntl64, descriptor, command, request) }
}

pub(super) struct OsLocks(ParentOnly<File>);

impl OsLocks {
    pub fn open(open: impl FnOnce() -> io::Result<File>) -> io::Result<OsLocks> {
        ParentOnly::open(open).map(OsLocks)
    }

    /// Returns the kind of lock that the system leaves in the request.
    fn control(&self, command: i32, kind: i32, bytes: Range<u64>) -> io::Result<i32> {
        // SAFETY: all zeros are a valid `flock`.
        let mut request: Request = unsafe { std::mem::zeroed() };
        (request.l_type, request.l_start, request.l_len) =
            (kind as _, bytes.start.cast_signed(), (bytes.end - bytes.start).cast_signed());
        // SAFETY: the descriptor is open, and these commands take a pointer to one `flock`.
        while unsafe { fcntl(self.0.as_raw_fd(), command, &raw mut request) } < 0 {
            let error = io::Error::last_os_error();
            if error.kind() != io::ErrorKind::Interrupted {
                return Err(error);
            }
        }
        Ok(request.l_type.into())
    }
}

impl ByteLocks for OsLocks {
    fn lock(&self, byte: u64) -> io::Result<()> {
        self.control(libc::F_OFD_SETLKW, libc::F_WRLCK, byte..byte + 1).map(drop)
    }

    fn try_lock(&self, byte: u64, kind: Lock) -> io::Result<bool> {
        let kind = if kind == Lock::Shared { libc::F_RDLCK } else { libc::F_WRLCK };
        match self.control(libc::F_OFD_SETLK, kind, byte..byte + 1) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    fn unlock(&self, byte: u64) -> io::Result<()> {
        self.control(libc::F_OFD_SETLK, libc::F_UNLCK, byte..byte + 1).map(drop)
    }

    fn is_held_by_another(&self, bytes: Range<u64>) -> io::Result<bool> {
        // To the system, an empty range is the rest of the file.
        Ok(!bytes.is_empty() && self.control(libc::F_OFD_GETLK, libc::F_WRLCK, bytes)? != libc::F_UNLCK)
    }
}

impl Drop for OsLocks {
    fn drop(&mut self) {
        // Closing is not enough while a program that is being spawned shares the description.
        let _ = self.control(libc::F_OFD_SETLK, libc::F_UNLCK, 0..0);
    }
}
