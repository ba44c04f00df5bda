//! The entries of a range. Chunks are copied with the GIL released, and objects are made only as they are taken.

use larchdb::{Cursor, KeyRange, Snapshot};
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::calling::call_named;
use crate::errors::Result;
use crate::records::Record;
use crate::stream::{ChunkSize, Ending};

/// Growing from nothing would take as long as a short scan does.
const FIRST_BYTES: usize = 4096;

/// Which parts of each entry a scan gives.
#[derive(Clone, Copy, PartialEq)]
pub enum Parts {
    Keys,
    Values,
    Items,
}

self_cell::self_cell!(
    struct Source {
        owner: Snapshot,
        #[covariant]
        dependent: Cursor,
    }
);

/// Where an entry lies in a chunk's bytes.
struct Extent {
    start: usize,
    key_end: usize,
    end: usize,
    in_conflict: bool,
    may_lack_save: bool,
}

struct Reading {
    source: Source,
    parts: Parts,
    size: ChunkSize,
    bytes: Vec<u8>,
    extents: Vec<Extent>,
    taken: usize,
}

impl Reading {
    fn read_chunk(&mut self) -> larchdb::Result<()> {
        let Reading { source, parts, size, bytes, extents, taken } = self;
        bytes.clear();
        extents.clear();
        *taken = 0;
        source.with_dependent_mut(|snapshot, cursor| {
            while size.has_room(extents.len(), bytes.len())
                && let Some(entry) = cursor.advance()?
            {
                let (start, value) = (bytes.len(), if *parts == Parts::Keys { &[] } else { entry.value });
                bytes.extend_from_slice(entry.key);
                bytes.extend_from_slice(value);
                let key_end = start + entry.key.len();
                extents.push(Extent {
                    start,
                    key_end,
                    end: bytes.len(),
                    in_conflict: entry.in_conflict,
                    may_lack_save: snapshot.may_lack_save_of(entry.key)?,
                });
            }
            size.grow();
            Ok(())
        })
    }

    fn next<'py>(&mut self, py: Python<'py>) -> Result<Option<Bound<'py, PyAny>>> {
        if self.taken == self.extents.len() {
            // `list(items)` runs no Python code, so nothing else would notice Ctrl-C.
            py.check_signals()?;
            py.detach(|| self.read_chunk())?;
        }
        let Some(extent) = self.extents.get(self.taken) else { return Ok(None) };
        self.taken += 1;
        let key = &self.bytes[extent.start..extent.key_end];
        let value = || -> Result<_> {
            if extent.in_conflict {
                return Ok(py
                    .detach(|| self.source.borrow_owner().despite_losses().state(key))?
                    .to_python(py)?);
            }
            let value = PyBytes::new(py, &self.bytes[extent.key_end..extent.end]).into_any();
            if extent.may_lack_save {
                return Ok(call_named(py, ("larchdb.records", "Provisional"), (value,))?);
            }
            Ok(value)
        };
        Ok(Some(match self.parts {
            Parts::Keys => PyBytes::new(py, key).into_any(),
            Parts::Values => value()?,
            Parts::Items => (PyBytes::new(py, key), value()?).into_bound_py_any(py)?,
        }))
    }
}

#[pyclass(frozen, generic, module = "larchdb._native")]
pub struct Scan(Ending<Reading>);

impl Scan {
    pub fn new(snapshot: Snapshot, range: KeyRange, reverse: bool, parts: Parts) -> Scan {
        let source = Source::new(snapshot, |snapshot| snapshot.cursor(range, reverse));
        let size = ChunkSize::FIRST;
        let (bytes, extents) = (Vec::with_capacity(FIRST_BYTES), Vec::with_capacity(size.items()));
        Scan(Ending::new(Reading { source, parts, size, bytes, extents, taken: 0 }))
    }
}

#[pymethods]
impl Scan {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    /// Takes a reference of its own, as another thread may drop the caller's while the GIL is released.
    fn __next__(this: Bound<'_, Self>) -> Result<Option<Bound<'_, PyAny>>> {
        this.get().0.step(|reading| reading.next(this.py()))
    }
}
