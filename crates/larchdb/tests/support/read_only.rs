//! A disk that is mounted read-only. File modes would not do, since tests may run as root.

use std::io::{ErrorKind, Result};
use std::path::Path;

use larch_store::{Access, ByteLocks, Disk, DiskFile, FileId, MemoryDisk};

pub struct ReadOnly(pub MemoryDisk);

fn refused<T>() -> Result<T> {
    Err(ErrorKind::ReadOnlyFilesystem.into())
}

impl Disk for ReadOnly {
    fn open(&self, path: &Path, access: Access) -> Result<Box<dyn DiskFile>> {
        if matches!(access, Access::Read) { self.0.open(path, access) } else { refused() }
    }

    fn locks(&self, path: &Path, access: Access) -> Result<Box<dyn ByteLocks>> {
        if matches!(access, Access::Read) { self.0.locks(path, access) } else { refused() }
    }

    fn list(&self, dir: &Path) -> Result<Vec<String>> {
        self.0.list(dir)
    }

    fn file_len(&self, path: &Path) -> Result<u64> {
        self.0.file_len(path)
    }

    fn identity(&self, path: &Path) -> Result<FileId> {
        self.0.identity(path)
    }

    fn free_bytes(&self, dir: &Path) -> Result<u64> {
        self.0.free_bytes(dir)
    }

    fn create_dir_all(&self, _: &Path) -> Result<()> {
        refused()
    }

    fn rename(&self, _: &Path, _: &Path) -> Result<()> {
        refused()
    }

    fn hard_link(&self, _: &Path, _: &Path) -> Result<()> {
        refused()
    }

    fn remove(&self, _: &Path) -> Result<()> {
        refused()
    }

    fn sync_dir(&self, _: &Path) -> Result<()> {
        refused()
    }
}
