//! The one file in which a store's processes meet. Its bytes are their locks, and its pages their shared memory.
//!
//! Anyone can delete a file, and a newcomer would then make another and find all its locks free. So each process
//! also locks one byte of the *directory*, at the number of the lock file that it uses. A newcomer that finds
//! any other byte locked stays out.

use std::path::Path;
use std::sync::Arc;

use crate::directory::{Directory, RUN};
use crate::disk::PAGE;
use crate::{Access, ByteLocks, DiskFile, Error, FileId, Lock, MemoryDisk, Result, SharedWords};

pub(crate) const LOCK_FILE: &str = "run/store.lock";
/// Locked bytes lie below this.
pub(crate) const LOCKABLE: u64 = 1 << 62;

pub(crate) struct LockFile {
    pub locks: Box<dyn ByteLocks>,
    pub id: FileId,
    file: Arc<dyn DiskFile>,
    _directory_lock: Box<dyn ByteLocks>,
}

impl LockFile {
    /// On a read-only store, the file is in memory and this process's alone.
    pub fn open(directory: &Directory) -> Result<Arc<LockFile>> {
        if directory.is_read_only {
            return LockFile::open(&Directory::new(Arc::new(MemoryDisk::new()), Path::new("/")));
        }
        let disk = &directory.disk;
        disk.create_dir_all(&directory.path(RUN))?;
        let file = directory.open(LOCK_FILE, Access::Create)?;
        let (id, locks) = (file.identity()?, disk.locks(&directory.path(LOCK_FILE), Access::Write)?);
        let (directory_lock, own) = (disk.locks(&directory.root, Access::Read)?, id.inode % LOCKABLE);
        if !directory_lock.try_lock(own, Lock::Shared)?
            || directory_lock.is_held_by_another(0..own)?
            || directory_lock.is_held_by_another(own + 1..LOCKABLE)?
            || !directory.holds(LOCK_FILE, id)?
        {
            return Err(Error::HeldByDisplaced(directory.root.clone()));
        }
        Ok(Arc::new(LockFile { locks, id, file, _directory_lock: directory_lock }))
    }

    pub fn pages(&self) -> Result<u64> {
        Ok(self.file.size()? / PAGE)
    }

    /// Makes the file at least so many pages long. The caller holds the door.
    pub fn extend_to(&self, pages: u64) -> Result<()> {
        // Real blocks, since touching a hole on a full disk is a signal and not an error.
        for page in self.pages()?..pages {
            self.file.write_at(&[0; PAGE as usize], page * PAGE)?;
        }
        Ok(())
    }

    /// The caller holds the door, and is the only process.
    pub fn prepare_for_sharing(&self) -> Result<()> {
        Ok(self.file.prepare_for_sharing()?)
    }

    pub fn map(&self, page: u64) -> Result<Box<dyn SharedWords>> {
        Ok(self.file.share(page)?)
    }
}
