//! Memory that begins on a page, as reads and writes past the system's cache need.

use std::ops::{Deref, DerefMut};

use super::PAGE;

#[derive(Default)]
pub(crate) struct Pages {
    bytes: Vec<u8>,
    start: usize,
}

impl Pages {
    /// It is empty, and must never be given more than `bytes`.
    pub fn with_room(bytes: usize) -> Pages {
        let mut bytes = Vec::<u8>::with_capacity(bytes + PAGE as usize);
        let start = bytes.as_ptr().addr().wrapping_neg() % PAGE as usize;
        bytes.resize(start, 0);
        Pages { bytes, start }
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    #[cfg(target_pointer_width = "64")]
    pub fn fill_to(&mut self, len: usize) {
        self.bytes.resize(self.bytes.len().max(self.start + len), 0);
    }

    pub fn emptied(mut self) -> Pages {
        self.bytes.truncate(self.start);
        self
    }
}

impl Deref for Pages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}

impl DerefMut for Pages {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.start..]
    }
}
