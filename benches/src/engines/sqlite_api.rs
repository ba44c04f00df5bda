//! The little of SQLite's C API that SQLite and DoltLite are driven through.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::path::Path;
use std::ptr::{null, null_mut};

use anyhow::{Result, bail};

use super::c_api::{Handle, c_api, c_path};

const ROW: c_int = 100;
const DONE: c_int = 101;
const NULL: c_int = 5;

c_api! { "sqlite3_":
    open(*const c_char, *mut Handle) -> c_int;
    close(Handle) -> c_int;
    errmsg(Handle) -> *const c_char;
    prepare_v2(Handle, *const c_char, c_int, *mut Handle, *mut *const c_char) -> c_int;
    bind_blob(Handle, c_int, *const u8, c_int, *const c_void) -> c_int;
    step(Handle) -> c_int;
    reset(Handle) -> c_int;
    finalize(Handle) -> c_int;
    column_type(Handle, c_int) -> c_int;
    column_blob(Handle, c_int) -> *const u8;
    column_bytes(Handle, c_int) -> c_int;
}

/// It keeps its statements by their text, so that a single save does not pay to prepare them.
pub struct Connection(Api, Handle, RefCell<HashMap<String, Handle>>);
// SAFETY: SQLite lets a connection move between threads.
unsafe impl Send for Connection {}

pub struct Statement<'a>(&'a Connection, Handle);

/// A statement that is on a row.
pub struct Row<'a>(&'a Statement<'a>);

impl Connection {
    pub fn open(library: &Path, file: &Path) -> Result<Connection> {
        let mut connection = Connection(Api::load(library)?, null_mut(), RefCell::default());
        let file = c_path(file)?;
        // SAFETY: the name ends in a zero byte.
        let code = unsafe { (connection.0.open)(file.as_ptr(), &mut connection.1) };
        connection.check(code, 0)?;
        Ok(connection)
    }

    pub fn prepare(&self, sql: &str) -> Result<Statement<'_>> {
        if let Some(&handle) = self.2.borrow().get(sql) {
            return Ok(Statement(self, handle));
        }
        let (mut handle, length) = (null_mut(), sql.len().try_into()?);
        // SAFETY: the connection is open, and the text has that length.
        self.check(
            unsafe { (self.0.prepare_v2)(self.1, sql.as_ptr().cast(), length, &mut handle, null_mut()) },
            0,
        )?;
        self.2.borrow_mut().insert(sql.into(), handle);
        Ok(Statement(self, handle))
    }

    pub fn execute(&self, statements: &[&str]) -> Result<()> {
        statements.iter().try_for_each(|sql| self.prepare(sql)?.run(&[], |_| {}))
    }

    fn check(&self, code: c_int, expected: c_int) -> Result<()> {
        if code != expected {
            // SAFETY: the message is a C string that lasts until the next call.
            bail!("{:?}", unsafe { CStr::from_ptr((self.0.errmsg)(self.1)) });
        }
        Ok(())
    }
}

impl Statement<'_> {
    /// Runs the statement with all of its parameters.
    pub fn run(&mut self, parameters: &[&[u8]], mut visit: impl FnMut(Row)) -> Result<()> {
        let Statement(connection @ Connection(api, ..), handle) = *self;
        // SAFETY: the parameters outlive the run, and the next run binds them all again.
        unsafe {
            for (index, blob) in (1..).zip(parameters) {
                connection.check(
                    (api.bind_blob)(handle, index, blob.as_ptr(), blob.len().try_into()?, null()),
                    0,
                )?;
            }
            let mut code = (api.step)(handle);
            while code == ROW {
                visit(Row(self));
                code = (api.step)(handle);
            }
            connection.check(code, DONE)?;
            connection.check((api.reset)(handle), 0)
        }
    }
}

impl Row<'_> {
    pub fn get(&self, column: c_int) -> Option<&[u8]> {
        let &Statement(Connection(api, ..), handle) = self.0;
        // SAFETY: a column's bytes last until the next step, and a row does not outlive that.
        unsafe {
            let start = (api.column_blob)(handle, column);
            if start.is_null() {
                return ((api.column_type)(handle, column) != NULL).then_some(&[]);
            }
            Some(std::slice::from_raw_parts(start, (api.column_bytes)(handle, column) as usize))
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        // SAFETY: every statement borrows the connection, so none is in use.
        unsafe {
            self.2.take().into_values().for_each(|statement| _ = (self.0.finalize)(statement));
            (self.0.close)(self.1);
        }
    }
}
