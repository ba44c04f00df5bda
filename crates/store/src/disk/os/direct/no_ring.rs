//! The `io-uring` crate has no bindings for 32-bit processors. They read through the cache, as most containers do.

use std::io;

use super::DirectRead;

pub(crate) enum DirectReader {}

impl DirectReader {
    pub fn new() -> io::Result<DirectReader> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn read<T>(
        self,
        _reads: &[DirectRead],
        _waiting: impl Fn() -> T,
        _take: impl FnMut(usize, &[u8]),
    ) -> io::Result<DirectReader> {
        match self {}
    }
}
