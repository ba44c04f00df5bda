//! A Rust iterator as a Python iterator of chunks, each read with the GIL released.

use std::any::Any;

use larchdb::{Bytes, Conflict, LogEntry, State, Update};
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::errors::Result;
use crate::fork::Unforked;
use crate::records::{Made, Record};

/// Chunks double from the first size, so that taking a few items reads few. The largest stays under the
/// 700 new objects that start a pass of Python's cycle collector.
const FIRST_ITEMS: usize = 12;
const MOST_ITEMS: usize = 512;
const MOST_BYTES: usize = 4 << 20;

pub trait Item: Record + Send + 'static {
    fn bytes(&self) -> usize;
}

impl Item for Bytes {
    fn bytes(&self) -> usize {
        self.len()
    }
}

impl Item for State {
    fn bytes(&self) -> usize {
        self.value().map_or(0, Bytes::len)
    }
}

impl Item for (Bytes, State) {
    fn bytes(&self) -> usize {
        self.1.bytes()
    }
}

impl Item for Update {
    fn bytes(&self) -> usize {
        self.old.bytes() + self.new.bytes()
    }
}

impl Item for Conflict {
    fn bytes(&self) -> usize {
        self.sides.iter().filter_map(|side| side.value.as_ref()).map(Bytes::len).sum()
    }
}

impl Item for LogEntry {
    fn bytes(&self) -> usize {
        self.summary.message.len()
    }
}

pub type Items<'a, T> = Box<dyn Iterator<Item = larchdb::Result<T>> + Send + 'a>;

trait Chunks: Send {
    fn next_chunk<'py>(&mut self, py: Python<'py>) -> Result<Option<Made<'py>>>;
}

struct Chunked<'a, T> {
    items: std::iter::Fuse<Items<'a, T>>,
    size: usize,
}

impl<T: Item> Chunks for Chunked<'_, T> {
    fn next_chunk<'py>(&mut self, py: Python<'py>) -> Result<Option<Made<'py>>> {
        let chunk = py.detach(|| {
            let (mut chunk, mut bytes) = (Vec::with_capacity(self.size), 0);
            while chunk.len() < self.size
                && bytes < MOST_BYTES
                && let Some(item) = self.items.next().transpose()?
            {
                bytes += item.bytes();
                chunk.push(item);
            }
            Ok::<_, larchdb::Error>(chunk)
        })?;
        self.size = MOST_ITEMS.min(self.size * 2);
        Ok((!chunk.is_empty()).then(|| chunk.to_python(py)))
    }
}

type Reader<'a> = Box<dyn Chunks + 'a>;

self_cell::self_cell!(
    struct Reading {
        owner: Box<dyn Any + Send + Sync>,
        #[not_covariant]
        dependent: Reader,
    }
);

/// Holds `None` once it has ended, so that it no longer keeps its version on disk.
#[pyclass(frozen, generic, module = "larchdb._native")]
pub struct Stream(Unforked<Mutex<Option<Reading>>>);

impl Stream {
    /// The items that `read` takes from `source`.
    pub fn new<S: Send + Sync + 'static, T: Item>(
        source: S,
        read: impl for<'a> FnOnce(&'a S) -> larchdb::Result<Items<'a, T>>,
    ) -> Result<Stream> {
        let reading = Reading::try_new(Box::new(source), |source| {
            let items = read(source.downcast_ref().expect("it was boxed just above"))?.fuse();
            larchdb::Result::<Reader>::Ok(Box::new(Chunked { items, size: FIRST_ITEMS }))
        })?;
        Ok(Stream(Unforked::new(Mutex::new(Some(reading)))))
    }
}

#[pymethods]
impl Stream {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__<'py>(&self, py: Python<'py>) -> Result<Option<Bound<'py, PyAny>>> {
        // `list(items)` runs no Python code, so nothing else would notice Ctrl-C.
        py.check_signals()?;
        let busy = || crate::errors::invalid("another thread is reading from this iterator");
        let mut state = self.0.get()?.try_lock().ok_or_else(busy)?;
        let Some(reading) = state.as_mut() else { return Ok(None) };
        let chunk = reading.with_dependent_mut(|_, chunks| chunks.next_chunk(py))?.transpose()?;
        if chunk.is_none() {
            *state = None;
        }
        Ok(chunk)
    }
}
