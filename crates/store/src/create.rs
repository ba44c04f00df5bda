//! Making a store, all or nothing.

use std::path::Path;
use std::sync::Arc;

use crate::catalog::Catalog;
use crate::directory::{Directory, RUN, SEGMENTS};
use crate::log::{ACKNOWLEDGED, DRAFT_HEAD, HEAD, create_first, read_head};
use crate::processes::{LockFile, PlainLock};
use crate::reserve::{RESERVE, Reserve};
use crate::usage::BASELINE;
use crate::{Access, Disk, Error, Options, Result, Store};

impl Store {
    /// Makes an empty store in `dir`, creating the directory if need be.
    pub fn create(disk: Arc<dyn Disk>, dir: &Path) -> Result<Store> {
        Store::create_with(disk, dir, Options::default())
    }

    /// As [`Store::create`], with other sizes.
    pub fn create_with(disk: Arc<dyn Disk>, dir: &Path, options: Options) -> Result<Store> {
        Store::build(Directory::new(disk, dir), options, |_| Ok((1, Catalog::default())))
    }

    /// Makes a store from the segments that `fill` puts in place. It returns the first free segment number
    /// and the records. The store exists only from the last step on, so a crash earlier leaves none.
    pub(crate) fn build(
        directory: Directory,
        options: Options,
        fill: impl FnOnce(&Directory) -> Result<(u64, Catalog)>,
    ) -> Result<Store> {
        let options = options.bounded();
        directory.disk.create_dir_all(&directory.root)?;
        // A mount point has `lost+found`, and an attempt that was cut short left `run` before any file.
        let names = directory.disk.list(&directory.root)?;
        let has = |own: &str| names.iter().any(|name| name == own);
        let is_ours = has(SEGMENTS) && (has(RUN) || has(HEAD));
        require_no_store(&directory)?;
        if !is_ours && names.iter().any(|name| !["lost+found", SEGMENTS, RUN].contains(&name.as_str())) {
            return Err(Error::NotEmpty(directory.root));
        }
        directory.disk.create_dir_all(&directory.path(SEGMENTS))?;
        let _creating = PlainLock::new(&LockFile::open(&directory)?, "create").lock()?;
        require_no_store(&directory)?;
        directory.open(DRAFT_HEAD, Access::Create)?;
        directory.remove(ACKNOWLEDGED)?;
        directory.sync_root()?;
        let finish = || {
            Reserve::new(&directory, options).provide_for(0)?;
            let (number, catalog) = fill(&directory)?;
            create_first(&directory, &options, number, &catalog)?;
            let store = Store::open_with(directory.disk.clone(), &directory.root, options)?;
            // The first to append makes the head durable.
            store.core.log.appender()?;
            Ok(store)
        };
        // Once there is a head, another process may have saved.
        finish()
            .inspect_err(|_| _ = require_no_store(&directory).and_then(|()| remove_unfinished(&directory)))
    }

    /// Removes a store that was just made, such as a copy that has failed its check. The directory stays.
    pub fn discard(self) -> Result<()> {
        let directory = &self.core.log.directory;
        directory.rename(HEAD, DRAFT_HEAD)?;
        directory.sync_root()?;
        remove_unfinished(directory)
    }
}

/// A store that has lost its head is a store still.
fn require_no_store(directory: &Directory) -> Result<()> {
    match read_head(directory) {
        Err(Error::NotAStore(_)) => Ok(()),
        Ok(_) => Err(Error::Exists(directory.root.clone())),
        Err(error) => Err(error),
    }
}

/// Leaves only the two folders, and the lock file, on which another attempt may be waiting.
fn remove_unfinished(directory: &Directory) -> Result<()> {
    for name in directory.disk.list(&directory.path(SEGMENTS))? {
        directory.remove(&format!("{SEGMENTS}/{name}"))?;
    }
    directory.sync_segments()?;
    [RESERVE, BASELINE, ACKNOWLEDGED, DRAFT_HEAD].iter().try_for_each(|name| directory.remove(name))
}
