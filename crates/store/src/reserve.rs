//! Room that is set aside, so that a full disk can still be collected.

use std::sync::Arc;

use crate::directory::Directory;
use crate::{Access, DiskFile, Error, Lock, Options, Result};

pub(crate) const RESERVE: &str = "reserve";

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
        // A new log needs the least. The most is the live part of a segment that is worth rewriting.
        let least = u64::from(self.options.log_bytes / 8) + 1024;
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
