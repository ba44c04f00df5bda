//! Which folder holds a replica, however its path is spelt, and whose it is.

use std::path::{Path, PathBuf};

use larch_os::files::Identity;
use larch_os::permissions::owner;
use larch_os::process::effective_user;

use crate::{Error, Result};

/// Equal for all handles on one replica, even those opened through a link or another mount.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FolderId(Found);

#[derive(Clone, Debug, PartialEq, Eq)]
enum Found {
    Real(Identity),
    /// On a disk in memory.
    Path(PathBuf),
}

impl FolderId {
    pub(super) fn of(dir: &Path) -> FolderId {
        FolderId(Identity::of(dir).map_or_else(|_| Found::Path(dir.into()), Found::Real))
    }
}

/// Files are private to whoever makes them, so one save by root could lock the service out of its replica.
pub fn require_owner(dir: &Path) -> Result<()> {
    match owner(&dir.join("head")).or_else(|_| owner(&dir.join("segments"))) {
        Ok(owner) if owner != effective_user() && owner_of_new_files(dir) != Some(owner) => {
            Err(Error::OtherOwner { dir: dir.into(), owner })
        }
        _ => Ok(()),
    }
}

/// exFAT, and shares that map users, show one owner whoever writes.
fn owner_of_new_files(dir: &Path) -> Option<u32> {
    owner(tempfile::NamedTempFile::new_in(dir).ok()?.path()).ok()
}
