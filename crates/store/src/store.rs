//! Creating and opening a store.

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::cache::NodeCache;
use crate::catalog::Catalog;
use crate::directory::{Directory, RUN, SEGMENTS};
use crate::log::{HEAD, Log, create_first};
use crate::processes::{FairLock, NamedLocks, Pins};
use crate::reserve::Reserve;
use crate::segment::{Bulk, Segments};
use crate::{Access, Disk, Error, FileId, Guard, Lock, Options, Result, Session};

/// Durable nodes and records in one directory. Clones share everything.
///
/// Any number of processes may open the directory at once, and a killed one leaves nothing to clean up.
#[derive(Clone)]
pub struct Store {
    pub(crate) core: Arc<Core>,
}

pub(crate) struct Core {
    pub log: Log,
    pub bulk: Bulk,
    pub segments: Segments,
    pub cache: NodeCache,
    /// Held to collect or mend: to replace or remove any sealed segment.
    pub rewrite_lock: FairLock,
    /// Held by the one thread that is folding the catalog.
    pub folding: Mutex<()>,
    /// The last mend that the cache is known to postdate.
    pub mend_seen: Mutex<u64>,
    named_locks: NamedLocks,
}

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
        if !is_ours && names.iter().any(|name| !["lost+found", SEGMENTS, RUN].contains(&name.as_str())) {
            return Err(Error::NotEmpty(directory.root));
        }
        for name in [SEGMENTS, RUN] {
            directory.disk.create_dir_all(&directory.path(name))?;
        }
        let creating = directory.open(&format!("{RUN}/create.lock"), Access::Create)?;
        creating.lock(Lock::Exclusive)?;
        if directory.size(HEAD)?.is_some() {
            return Err(Error::Exists(directory.root));
        }
        Pins::prepare_slots(&directory)?;
        Reserve { directory: directory.clone(), options }.provide_for(0)?;
        let (number, catalog) = fill(&directory)?;
        create_first(&directory, &options, number, &catalog)?;
        let store = Store::open_with(directory.disk, &directory.root, options)?;
        // The first to append makes the head durable.
        store.core.log.appender()?;
        Ok(store)
    }

    /// Opens a store, recovering from a crash if there was one. It reads one log, whatever the store's size.
    pub fn open(disk: Arc<dyn Disk>, dir: &Path) -> Result<Store> {
        Store::open_with(disk, dir, Options::default())
    }

    /// As [`Store::open`], with other sizes.
    pub fn open_with(disk: Arc<dyn Disk>, dir: &Path, options: Options) -> Result<Store> {
        let log = Log::open(Directory::new(disk, dir), options.bounded())?;
        let core = Core {
            bulk: Bulk::new(log.reserve.clone(), log.shared.clone(), log.pins.clone()),
            segments: Segments::new(log.directory.clone(), log.shared.clone(), options.room_for_rows()),
            cache: NodeCache::new(options.cache_bytes),
            rewrite_lock: FairLock::open(&log.directory, &log.shared, "rewrite")?,
            folding: Mutex::default(),
            mend_seen: Mutex::default(),
            named_locks: NamedLocks::default(),
            log,
        };
        Ok(Store { core: Arc::new(core) })
    }

    /// A snapshot with every commit that was acknowledged before, by any process.
    pub fn session(&self) -> Result<Session> {
        Session::begin(self.core.clone())
    }

    /// Grows with every commit by any process. It is cheap enough to poll.
    pub fn sequence(&self) -> Result<u64> {
        Ok(self.session()?.sequence())
    }

    /// Waits for the lock of that name, which excludes other threads and processes. Death frees it.
    /// A session taken afterwards sees all that the last holder will ever have committed, however that ended.
    pub fn lock(&self, name: &str) -> Result<Guard> {
        let guard = self.named_lock(name)?.lock()?;
        self.core.log.settle().map(|()| guard)
    }

    /// Takes the lock of that name if it is free.
    pub fn try_lock(&self, name: &str) -> Result<Option<Guard>> {
        self.named_lock(name)?.try_lock()?.map(|guard| self.core.log.settle().map(|()| guard)).transpose()
    }

    fn named_lock(&self, name: &str) -> Result<FairLock> {
        self.core.named_locks.get(&self.core.log.directory, &self.core.log.shared, name)
    }

    /// The identity of the store's directory, which a copy of it does not share.
    pub fn directory_id(&self) -> Result<FileId> {
        let directory = &self.core.log.directory;
        Ok(directory.disk.identity(&directory.root)?)
    }

    /// Empties the caches. A long-lived process calls this when it falls idle.
    pub fn release_memory(&self) {
        self.core.cache.clear();
        self.core.segments.close_all();
        rayon::spawn_broadcast(|_| {
            crate::segment::release_contexts();
            crossbeam_epoch::pin().flush();
        });
    }
}

impl std::fmt::Debug for Store {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Store").field(&self.core.log.directory.root).finish()
    }
}
