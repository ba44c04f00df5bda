//! LMDB, which keeps no versions and has no cache of its own: it maps its whole file, and lends values from there.

use std::ffi::{CStr, c_char, c_int, c_uint};
use std::path::Path;
use std::ptr::{null, null_mut};

use anyhow::{Result, bail};
use larch_workload::Change;

use super::Engine;
use super::c_api::{Handle, c_api, c_path};
use crate::data::Record;

const MAP_BYTES: usize = 1 << 40;
const READ_ONLY: c_uint = 0x2_0000;
const APPEND: c_uint = 0x2_0000;
const NO_MEMORY_INIT: c_uint = 0x100_0000;
const NOT_FOUND: c_int = -30798;
const CURSOR_NEXT: c_int = 8;

#[repr(C)]
struct Slice(usize, *const u8);

impl Slice {
    const EMPTY: Slice = Slice(0, null());

    fn of(bytes: &[u8]) -> Slice {
        Slice(bytes.len(), bytes.as_ptr())
    }

    /// # Safety
    /// LMDB must have filled it, in a transaction that is still open.
    unsafe fn bytes(&self) -> &[u8] {
        unsafe { std::slice::from_raw_parts(self.1, self.0) }
    }
}

c_api! { "mdb_":
    strerror(c_int) -> *const c_char;
    env_create(*mut Handle) -> c_int;
    env_set_mapsize(Handle, usize) -> c_int;
    env_open(Handle, *const c_char, c_uint, c_uint) -> c_int;
    env_close(Handle);
    txn_begin(Handle, Handle, c_uint, *mut Handle) -> c_int;
    txn_commit(Handle) -> c_int;
    txn_abort(Handle);
    dbi_open(Handle, *const c_char, c_uint, *mut c_uint) -> c_int;
    get(Handle, c_uint, *const Slice, *mut Slice) -> c_int;
    put(Handle, c_uint, *const Slice, *mut Slice, c_uint) -> c_int;
    del(Handle, c_uint, *const Slice, *const Slice) -> c_int;
    cursor_open(Handle, c_uint, *mut Handle) -> c_int;
    cursor_get(Handle, *mut Slice, *mut Slice, c_int) -> c_int;
    cursor_close(Handle);
}

pub struct Lmdb {
    api: Api,
    environment: Handle,
}
// SAFETY: threads may share an environment, and each transaction stays on its own thread.
unsafe impl Sync for Lmdb {}

impl Lmdb {
    pub fn open(dir: &Path) -> Result<Lmdb> {
        let mut lmdb = Lmdb { api: Api::load("liblmdb.so.0".as_ref())?, environment: null_mut() };
        // SAFETY: the calls are in the order that lmdb.h asks for.
        unsafe {
            let code = (lmdb.api.env_create)(&mut lmdb.environment);
            lmdb.check(code)?;
            lmdb.check((lmdb.api.env_set_mapsize)(lmdb.environment, MAP_BYTES))?;
            lmdb.check((lmdb.api.env_open)(lmdb.environment, c_path(dir)?.as_ptr(), NO_MEMORY_INIT, 0o600))?;
        }
        Ok(lmdb)
    }

    /// Whether the key was found.
    fn check(&self, code: c_int) -> Result<bool> {
        if code != 0 && code != NOT_FOUND {
            // SAFETY: every code has a C string.
            bail!("{:?}", unsafe { CStr::from_ptr((self.api.strerror)(code)) });
        }
        Ok(code == 0)
    }

    /// Gives `work` a transaction and the table, and then commits.
    fn transact(&self, flags: c_uint, work: impl FnOnce(Handle, c_uint) -> Result<()>) -> Result<()> {
        let (api, mut transaction, mut table) = (&self.api, null_mut(), 0);
        // SAFETY: the transaction is ended once, after its last use.
        unsafe {
            self.check((api.txn_begin)(self.environment, null_mut(), flags, &mut transaction))?;
            let opened = self.check((api.dbi_open)(transaction, null(), 0, &mut table));
            opened.and_then(|_| work(transaction, table)).inspect_err(|_| (api.txn_abort)(transaction))?;
            self.check((api.txn_commit)(transaction)).map(drop)
        }
    }

    fn write<'a>(
        &self,
        flags: c_uint,
        edits: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> Result<()> {
        self.transact(0, |transaction, table| {
            for (key, value) in edits {
                let key = Slice::of(key);
                // SAFETY: LMDB copies both before it returns.
                self.check(unsafe {
                    match value {
                        Some(value) => (self.api.put)(transaction, table, &key, &mut Slice::of(value), flags),
                        None => (self.api.del)(transaction, table, &key, null()),
                    }
                })?;
            }
            Ok(())
        })
    }
}

impl Engine for Lmdb {
    fn import(&self, records: &[Record]) -> Result<()> {
        self.write(APPEND, records.iter().map(|&(key, value)| (key, Some(value))))
    }

    fn save(&self, changes: &[Change]) -> Result<()> {
        self.write(0, changes.iter().map(|change| (&change.key[..], change.new.as_deref())))
    }

    fn read(&self, keys: &[Vec<u8>], visit: &mut dyn FnMut(Option<&[u8]>)) -> Result<()> {
        self.transact(READ_ONLY, |transaction, table| {
            for key in keys {
                let mut value = Slice::EMPTY;
                // SAFETY: the value is read only if it was found, and within the transaction.
                unsafe {
                    let is_found =
                        self.check((self.api.get)(transaction, table, &Slice::of(key), &mut value))?;
                    visit(is_found.then(|| value.bytes()));
                }
            }
            Ok(())
        })
    }

    fn scan(&self, visit: &mut dyn FnMut(&[u8], &[u8])) -> Result<()> {
        self.transact(READ_ONLY, |transaction, table| {
            let (mut cursor, mut key, mut value) = (null_mut(), Slice::EMPTY, Slice::EMPTY);
            // SAFETY: as in `read`. A cursor that is on no entry yet moves to the first.
            unsafe {
                self.check((self.api.cursor_open)(transaction, table, &mut cursor))?;
                while self.check((self.api.cursor_get)(cursor, &mut key, &mut value, CURSOR_NEXT))? {
                    visit(key.bytes(), value.bytes());
                }
                (self.api.cursor_close)(cursor);
            }
            Ok(())
        })
    }
}

impl Drop for Lmdb {
    fn drop(&mut self) {
        // SAFETY: every transaction has ended.
        unsafe { (self.api.env_close)(self.environment) };
    }
}
