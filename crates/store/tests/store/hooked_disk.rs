//! A simulated disk that calls a test back around each sync of a file, and before each read or removal. It counts open files.

use std::io::Result;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use larch_store::{Access, ByteLocks, Disk, DiskFile, FileId, Lock, MemoryDisk, SharedWords, Store};

use crate::support::{DIR, TINY};

/// What to call before a sync, after it, before a read, and before a segment is removed.
type Hook = Arc<[Box<dyn Fn() + Send + Sync>; 4]>;

/// Its last field is the most files that were ever open at once.
pub struct HookedDisk(MemoryDisk, Hook, pub AtomicUsize);
struct HookedFile(Box<dyn DiskFile>, Hook);

impl HookedDisk {
    pub fn open_store(
        disk: &MemoryDisk,
        before_sync: impl Fn() + Send + Sync + 'static,
    ) -> (Arc<Self>, Store) {
        HookedDisk::open_store_with(disk, before_sync, || ())
    }

    pub fn open_store_with(
        disk: &MemoryDisk,
        before_sync: impl Fn() + Send + Sync + 'static,
        after_sync: impl Fn() + Send + Sync + 'static,
    ) -> (Arc<Self>, Store) {
        let hooked = Arc::new(HookedDisk(
            disk.clone(),
            Arc::new([Box::new(before_sync), Box::new(after_sync), Box::new(|| ()), Box::new(|| ())]),
            0.into(),
        ));
        (hooked.clone(), Store::open_with(hooked, Path::new(DIR), TINY).unwrap())
    }

    pub fn before_reads(disk: MemoryDisk, hook: impl Fn() + Send + Sync + 'static) -> Arc<Self> {
        HookedDisk::with_only(disk, 2, hook)
    }

    pub fn before_removals(disk: MemoryDisk, hook: impl Fn() + Send + Sync + 'static) -> Arc<Self> {
        HookedDisk::with_only(disk, 3, hook)
    }

    fn with_only(disk: MemoryDisk, place: usize, hook: impl Fn() + Send + Sync + 'static) -> Arc<Self> {
        let mut hooks = std::array::from_fn(|_| Box::new(|| ()) as Box<dyn Fn() + Send + Sync>);
        hooks[place] = Box::new(hook);
        Arc::new(HookedDisk(disk, Arc::new(hooks), 0.into()))
    }

    pub fn open_files(&self) -> usize {
        Arc::strong_count(&self.1) - 1
    }
}

macro_rules! forward {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $output:ty;)*) => {
        $(fn $name(&self, $($argument: $kind),*) -> $output { self.0.$name($($argument),*) })*
    };
}
pub(crate) use forward;

impl Disk for HookedDisk {
    fn open(&self, path: &Path, access: Access) -> Result<Box<dyn DiskFile>> {
        self.2.fetch_max(self.open_files() + 1, Relaxed);
        Ok(Box::new(HookedFile(self.0.open(path, access)?, self.1.clone())))
    }

    fn remove(&self, path: &Path) -> Result<()> {
        if path.parent().is_some_and(|it| it.ends_with("segments")) && self.0.file_len(path).is_ok() {
            self.1[3]();
        }
        self.0.remove(path)
    }

    forward! {
        create_dir_all(dir: &Path) -> Result<()>;
        locks(path: &Path, access: Access) -> Result<Box<dyn ByteLocks>>;
        list(dir: &Path) -> Result<Vec<String>>;
        file_len(path: &Path) -> Result<u64>;
        identity(path: &Path) -> Result<FileId>;
        rename(from: &Path, to: &Path) -> Result<()>;
        hard_link(from: &Path, to: &Path) -> Result<()>;
        sync_dir(dir: &Path) -> Result<()>;
        free_bytes(dir: &Path) -> Result<u64>;
    }
}

impl DiskFile for HookedFile {
    fn sync(&self) -> Result<()> {
        self.1[0]();
        let synced = self.0.sync();
        self.1[1]();
        synced
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<usize> {
        self.1[2]();
        self.0.read_at(buffer, offset)
    }

    forward! {
        write_at(bytes: &[u8], offset: u64) -> Result<()>;
        size() -> Result<u64>;
        set_len(len: u64) -> Result<()>;
        lock(kind: Lock) -> Result<()>;
        try_lock(kind: Lock) -> Result<bool>;
        unlock() -> Result<()>;
        prefetch(offset: u64, len: u64) -> ();
        share(page: u64) -> Result<Box<dyn SharedWords>>;
        identity() -> Result<FileId>;
    }
}
