//! Room that is set aside, so that a full disk can still be collected.

use std::sync::Arc;

use crate::directory::Directory;
use crate::{Access, DiskFile, Error, Lock, Options, Result};

pub(crate) const RESERVE: &str = "reserve";
/// A page of shared memory.
const OPENING_BYTES: u32 = 4096;

#[derive(Clone)]
pub(crate) struct Reserve {
    pub directory: Directory,
    pub options: Options,
}

impl Reserve {
    /// Makes the reserve fit for `added` more bytes of data. Writers call this before they take room,
    /// so that they, and not the collector, are the ones who find the disk full.
    pub fn provide_for(&self, added: u32) -> Result<()> {
        let file = self.directory.open(RESERVE, Access::Create)?;
        let least = self.least();
        // The live part of a segment that is worth rewriting.
        let most = least + u64::from(self.options.segment_bytes / 4 * 3);
        let size = file.size()?;
        let wanted = (size + u64::from(added / 4)).clamp(least, most);
        if size < wanted {
            if !file.try_lock(Lock::Shared)? {
                return Err(Error::Full);
            }
            file.allocate(wanted)?;
        }
        Ok(())
    }

    /// Twice what a new log needs.
    fn least(&self) -> u64 {
        u64::from(self.options.log_bytes / 8) + 1024
    }

    /// Frees a little room for a commit that lets data go, but never what the collector cannot do without.
    pub fn lend(&self, bytes: u32) -> Result<()> {
        let file = self.directory.open(RESERVE, Access::Create)?;
        let left = file.size()?.checked_sub(bytes.into()).filter(|left| *left >= self.least() / 2);
        Ok(file.set_len(left.ok_or(Error::Full)?)?)
    }

    /// Does what a process must do to open the store, with a little of this room if there is no other.
    pub fn for_opening<T>(&self, open: impl Fn() -> Result<T>) -> Result<T> {
        loop {
            match open() {
                Err(Error::Full) => self.lend(OPENING_BYTES)?,
                opened => return opened,
            }
        }
    }

    /// Frees the room until the result is dropped. Meanwhile no writer may take more.
    pub fn release(&self) -> Result<Released> {
        let file = self.directory.open(RESERVE, Access::Create)?;
        file.lock(Lock::Exclusive)?;
        let size = file.size()?;
        file.set_len(0)?;
        Ok(Released { file, size })
    }
}

pub(crate) struct Released {
    file: Arc<dyn DiskFile>,
    size: u64,
}

impl Drop for Released {
    fn drop(&mut self) {
        // If there is still no room, the next writer tries again and reports it.
        let _ = self.file.allocate(self.size);
    }
}
