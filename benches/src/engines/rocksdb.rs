//! RocksDB, which keeps no versions. Every save syncs its log, and concurrent saves share that sync.

use std::ffi::{CStr, CString, c_char};
use std::path::{Path, PathBuf};
use std::ptr::null_mut;
use std::slice::from_raw_parts;

use anyhow::{Result, bail};
use larch_workload::Change;
use rayon::prelude::*;

use super::Engine;
use super::c_api::{Handle, c_api, c_path};
use crate::data::Record;

const SETTINGS: &str = "create_if_missing=true;compression=kLZ4Compression;max_background_jobs=4;\
    level_compaction_dynamic_level_bytes=true;enable_pipelined_write=true";
const TABLE_SETTINGS: &str =
    "filter_policy=bloomfilter:10:false;data_block_index_type=kDataBlockBinaryAndHash";

/// Where a call leaves its error, if it has one.
type Failure = *mut *mut c_char;

c_api! { "rocksdb_":
    options_create() -> Handle;
    get_options_from_string(Handle, *const c_char, Handle, Failure);
    open(Handle, *const c_char, Failure) -> Handle;
    close(Handle);
    readoptions_create() -> Handle;
    readoptions_set_fill_cache(Handle, u8);
    writeoptions_create() -> Handle;
    writeoptions_set_sync(Handle, u8);
    writebatch_create() -> Handle;
    writebatch_put(Handle, *const u8, usize, *const u8, usize);
    writebatch_delete(Handle, *const u8, usize);
    writebatch_destroy(Handle);
    write(Handle, Handle, Handle, Failure);
    get_pinned(Handle, Handle, *const u8, usize, Failure) -> Handle;
    pinnableslice_value(Handle, *mut usize) -> *const u8;
    pinnableslice_destroy(Handle);
    create_iterator(Handle, Handle) -> Handle;
    iter_seek_to_first(Handle);
    iter_valid(Handle) -> u8;
    iter_next(Handle);
    iter_key(Handle, *mut usize) -> *const u8;
    iter_value(Handle, *mut usize) -> *const u8;
    iter_get_error(Handle, Failure);
    iter_destroy(Handle);
    envoptions_create() -> Handle;
    sstfilewriter_create(Handle, Handle) -> Handle;
    sstfilewriter_open(Handle, *const c_char, Failure);
    sstfilewriter_put(Handle, *const u8, usize, *const u8, usize, Failure);
    sstfilewriter_finish(Handle, Failure);
    sstfilewriter_destroy(Handle);
    ingestexternalfileoptions_create() -> Handle;
    ingestexternalfileoptions_set_move_files(Handle, u8);
    ingest_external_file(Handle, *const *const c_char, usize, Handle, Failure);
}

/// The options are few and small, and are never freed.
pub struct RocksDb {
    api: Api,
    dir: PathBuf,
    database: Handle,
    options: Handle,
    reading: Handle,
    scanning: Handle,
    writing: Handle,
}
// SAFETY: threads may share a database, and options that nobody changes.
unsafe impl Sync for RocksDb {}

fn attempt<T>(call: impl FnOnce(Failure) -> T) -> Result<T> {
    let mut failure = null_mut();
    let result = call(&mut failure);
    if !failure.is_null() {
        // SAFETY: a failure is a C string.
        bail!("{:?}", unsafe { CStr::from_ptr(failure) });
    }
    Ok(result)
}

/// # Safety
/// `holder` must be what `part` reads, and must not move on or be freed while the bytes are in use.
unsafe fn lent<'a>(part: unsafe extern "C" fn(Handle, *mut usize) -> *const u8, holder: Handle) -> &'a [u8] {
    let mut length = 0;
    unsafe {
        let start = part(holder, &mut length);
        from_raw_parts(start, length)
    }
}

impl RocksDb {
    pub fn open(dir: &Path, cache_bytes: usize) -> Result<RocksDb> {
        let (api, path) = (Api::load("librocksdb.so".as_ref())?, c_path(dir)?);
        let table = format!("block_based_table_factory={{block_cache={cache_bytes};{TABLE_SETTINGS}}}");
        let settings = CString::new(format!("{SETTINGS};{table}"))?;
        // SAFETY: each handle is made just before its use, and both texts end in a zero byte.
        unsafe {
            let (defaults, options) = ((api.options_create)(), (api.options_create)());
            attempt(|failure| (api.get_options_from_string)(defaults, settings.as_ptr(), options, failure))?;
            let database = attempt(|failure| (api.open)(options, path.as_ptr(), failure))?;
            let (reading, scanning) = ((api.readoptions_create)(), (api.readoptions_create)());
            // A scan that fills a cache smaller than the data only slows itself.
            (api.readoptions_set_fill_cache)(scanning, (cache_bytes > super::DEFAULT_CACHE).into());
            let writing = (api.writeoptions_create)();
            (api.writeoptions_set_sync)(writing, 1);
            Ok(RocksDb { api, dir: dir.into(), database, options, reading, scanning, writing })
        }
    }

    fn write_table(&self, path: &CStr, records: &[Record]) -> Result<()> {
        let api = &self.api;
        // SAFETY: the writer copies each record, and is freed after its last use.
        unsafe {
            let writer = (api.sstfilewriter_create)((api.envoptions_create)(), self.options);
            attempt(|failure| (api.sstfilewriter_open)(writer, path.as_ptr(), failure))?;
            for (key, value) in records {
                let put = api.sstfilewriter_put;
                attempt(|failure| {
                    put(writer, key.as_ptr(), key.len(), value.as_ptr(), value.len(), failure)
                })?;
            }
            attempt(|failure| (api.sstfilewriter_finish)(writer, failure))?;
            (api.sstfilewriter_destroy)(writer);
        }
        Ok(())
    }
}

impl Engine for RocksDb {
    /// Its quickest way in: tables that are written on all cores, and then moved into the last level.
    fn import(&self, records: &[Record]) -> Result<()> {
        let parts = records.par_chunks(records.len().div_ceil(16)).enumerate();
        let write = |(number, part)| {
            let path = c_path(&self.dir.join(format!("import-{number}")))?;
            self.write_table(&path, part).map(|()| path)
        };
        let paths = parts.map(write).collect::<Result<Vec<_>>>()?;
        let (api, names) = (&self.api, Vec::from_iter(paths.iter().map(|path| path.as_ptr())));
        // SAFETY: the names outlive the call.
        attempt(|failure| unsafe {
            let options = (api.ingestexternalfileoptions_create)();
            (api.ingestexternalfileoptions_set_move_files)(options, 1);
            (api.ingest_external_file)(self.database, names.as_ptr(), names.len(), options, failure);
        })
    }

    fn save(&self, changes: &[Change]) -> Result<()> {
        let api = &self.api;
        // SAFETY: the batch copies each edit, and is freed after its last use.
        attempt(|failure| unsafe {
            let batch = (api.writebatch_create)();
            for Change { key, new, .. } in changes {
                match new {
                    Some(new) => {
                        (api.writebatch_put)(batch, key.as_ptr(), key.len(), new.as_ptr(), new.len())
                    }
                    None => (api.writebatch_delete)(batch, key.as_ptr(), key.len()),
                }
            }
            (api.write)(self.database, self.writing, batch, failure);
            (api.writebatch_destroy)(batch);
        })
    }

    fn read(&self, keys: &[Vec<u8>], visit: &mut dyn FnMut(Option<&[u8]>)) -> Result<()> {
        let api = &self.api;
        for key in keys {
            // SAFETY: a value is lent only until it is freed, and freeing none does nothing.
            unsafe {
                let get =
                    |failure| (api.get_pinned)(self.database, self.reading, key.as_ptr(), key.len(), failure);
                let value = attempt(get)?;
                visit((!value.is_null()).then(|| lent(api.pinnableslice_value, value)));
                (api.pinnableslice_destroy)(value);
            }
        }
        Ok(())
    }

    fn scan(&self, visit: &mut dyn FnMut(&[u8], &[u8])) -> Result<()> {
        let api = &self.api;
        // SAFETY: an entry is lent only until the iterator moves on.
        attempt(|failure| unsafe {
            let iterator = (api.create_iterator)(self.database, self.scanning);
            (api.iter_seek_to_first)(iterator);
            while (api.iter_valid)(iterator) != 0 {
                visit(lent(api.iter_key, iterator), lent(api.iter_value, iterator));
                (api.iter_next)(iterator);
            }
            (api.iter_get_error)(iterator, failure);
            (api.iter_destroy)(iterator);
        })
    }
}

impl Drop for RocksDb {
    fn drop(&mut self) {
        // SAFETY: no call is under way, and no iterator is left.
        unsafe { (self.api.close)(self.database) };
    }
}
