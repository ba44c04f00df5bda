//! The real disk, but that a stored replica is not taken for a copy.

use std::io::Result;
use std::path::Path;

use larch_store::{Access, ByteLocks, Disk, DiskFile, FileId, OsDisk};

/// It never calls a directory a copy by its dates, which is all that a replica of Larch 0.1 can go by.
#[derive(PartialEq)]
pub enum Unmoved {
    /// All directories also have one identity.
    SamePlace,
    TruePlace,
}

impl Disk for Unmoved {
    fn identity(&self, path: &Path) -> Result<FileId> {
        if *self == Unmoved::SamePlace && path.is_dir() {
            Ok(FileId { device: 0, inode: 1, born: None })
        } else {
            OsDisk.identity(path)
        }
    }

    fn open(&self, path: &Path, access: Access) -> Result<Box<dyn DiskFile>> {
        OsDisk.open(path, access)
    }

    fn locks(&self, path: &Path, access: Access) -> Result<Box<dyn ByteLocks>> {
        OsDisk.locks(path, access)
    }

    fn create_dir_all(&self, dir: &Path) -> Result<()> {
        OsDisk.create_dir_all(dir)
    }

    fn list(&self, dir: &Path) -> Result<Vec<String>> {
        OsDisk.list(dir)
    }

    fn file_len(&self, path: &Path) -> Result<u64> {
        OsDisk.file_len(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> Result<()> {
        OsDisk.rename(from, to)
    }

    fn hard_link(&self, from: &Path, to: &Path) -> Result<()> {
        OsDisk.hard_link(from, to)
    }

    fn remove(&self, path: &Path) -> Result<()> {
        OsDisk.remove(path)
    }

    fn sync_dir(&self, dir: &Path) -> Result<()> {
        OsDisk.sync_dir(dir)
    }

    fn free_bytes(&self, dir: &Path) -> Result<u64> {
        OsDisk.free_bytes(dir)
    }
}
