//! Which folder holds a replica, however its path is spelt, and whose it is.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::{Error, Result};

/// Equal for all handles on one replica, even those opened through a link or another mount.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FolderId(Found);

#[derive(Clone, Debug, PartialEq, Eq)]
enum Found {
    Inode {
        device: u64,
        number: u64,
    },
    /// On a disk in memory.
    Path(PathBuf),
}

impl FolderId {
    pub(super) fn of(dir: &Path) -> FolderId {
        FolderId(match dir.metadata() {
            Ok(about) => Found::Inode { device: about.dev(), number: about.ino() },
            Err(_) => Found::Path(dir.into()),
        })
    }
}

/// Files are private to whoever makes them, so one save by root could lock the service out of its replica.
pub fn require_owner(dir: &Path) -> Result<()> {
    match dir.join("head").metadata().or_else(|_| dir.join("segments").metadata()).map(|about| about.uid()) {
        Ok(owner)
            if owner != rustix::process::geteuid().as_raw() && owner_of_new_files(dir) != Some(owner) =>
        {
            Err(Error::OtherOwner { dir: dir.into(), owner })
        }
        _ => Ok(()),
    }
}

/// exFAT, and shares that map users, show one owner whoever writes.
fn owner_of_new_files(dir: &Path) -> Option<u32> {
    Some(tempfile::NamedTempFile::new_in(dir).ok()?.path().metadata().ok()?.uid())
}
