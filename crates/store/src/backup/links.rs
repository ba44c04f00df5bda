//! Parting a backup from the copies of it that were made with hard links, as by `cp -al`.

use std::path::Path;
use std::sync::Arc;

use crate::directory::Directory;
use crate::log::{ACKNOWLEDGED, FIRST_FRAME, HEAD, read_head};
use crate::processes::LOCK_FILE;
use crate::segment::{MAX_FILE, REWRITE, SegmentId};
use crate::usage::BASELINE;
use crate::{Access, Disk, Result, Store};

impl Store {
    /// Opens a backup for [`update_backup`](Store::update_backup). First each file that is changed in place gets an
    /// inode of its own. Sealed segments are only ever replaced, so they stay shared.
    pub fn open_to_update(disk: Arc<dyn Disk>, dir: &Path) -> Result<Store> {
        let directory = Directory::new(disk.clone(), dir);
        let current = read_head(&directory)?.0.log;
        let logs =
            directory.files_of_segments()?.ungrouped.into_iter().filter(|id| id.is_log() && *id >= current);
        let others = [HEAD, ACKNOWLEDGED, BASELINE, FIRST_FRAME, LOCK_FILE].map(String::from);
        logs.map(SegmentId::name).chain(others).try_for_each(|name| unshare(&directory, &name))?;
        Store::open(disk, dir)
    }
}

fn unshare(directory: &Directory, name: &str) -> Result<()> {
    if directory.size(name)?.is_none() || directory.open(name, Access::Read)?.links()? <= 1 {
        return Ok(());
    }
    let draft = directory.create_afresh(REWRITE)?;
    draft.write_at(&directory.disk.read(&directory.path(name), MAX_FILE.into())?, 0)?;
    draft.sync()?;
    directory.rename(REWRITE, name)?;
    directory.sync_segments()?;
    directory.sync_root()
}
