//! A Rust iterator as a Python iterator. It is read in chunks, each with the GIL released.

use std::any::Any;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};

use larchdb::{Bytes, KeyWrite, LogEntry, State, Update};
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::errors::{Result, invalid, no_thread};
use crate::fork::Unforked;
use crate::records::{Made, Record};
use crate::waiting::receive;

/// How much to read at once. It doubles, so that taking a few items reads few.
#[derive(Clone, Copy)]
pub struct ChunkSize(usize);

impl ChunkSize {
    pub const FIRST: ChunkSize = ChunkSize(12);
    /// This stays under the 700 new objects that start a pass of Python's cycle collector.
    const MOST_ITEMS: usize = 512;
    const MOST_BYTES: usize = 4 << 20;

    pub fn items(self) -> usize {
        self.0
    }

    pub fn has_room(self, items: usize, bytes: usize) -> bool {
        items < self.0 && bytes < ChunkSize::MOST_BYTES
    }

    pub fn grow(&mut self) {
        self.0 = ChunkSize::MOST_ITEMS.min(self.0 * 2);
    }
}

/// An iterator's state, which is dropped at its end so that it no longer keeps its version on disk.
pub struct Ending<S>(Unforked<Mutex<Stage<S>>>);

enum Stage<S> {
    Reading(S),
    Ended,
    Failed,
}

impl<S> Ending<S> {
    pub fn new(state: S) -> Ending<S> {
        Ending(Unforked::new(Mutex::new(Stage::Reading(state))))
    }

    /// After an error it goes on failing, since to end would pass off a part as the whole.
    #[inline]
    pub fn step<T>(&self, next: impl FnOnce(&mut S) -> Result<Option<T>>) -> Result<Option<T>> {
        let busy = || invalid("another thread is reading from this iterator");
        let mut stage = self.0.get()?.try_lock().ok_or_else(busy)?;
        let outcome = match &mut *stage {
            Stage::Reading(state) => next(state),
            Stage::Ended => return Ok(None),
            Stage::Failed => {
                return Err(invalid("an exception cut this iterator short; read again from the start"));
            }
        };
        match outcome {
            Ok(Some(_)) => {}
            Ok(None) => *stage = Stage::Ended,
            Err(_) => *stage = Stage::Failed,
        }
        outcome
    }
}

pub trait Item: Record + Send + 'static {
    fn bytes(&self) -> usize;
}

impl Item for (Update, bool) {
    fn bytes(&self) -> usize {
        [&self.0.old, &self.0.new].into_iter().filter_map(State::value).map(Bytes::len).sum()
    }
}

impl Item for LogEntry {
    fn bytes(&self) -> usize {
        self.summary.message.len()
    }
}

impl Item for KeyWrite {
    fn bytes(&self) -> usize {
        self.weight()
    }
}

/// How many commits a history that is being read could not search.
#[pyclass(frozen, module = "larchdb._native")]
#[derive(Clone, Default)]
pub struct Unsearched(Arc<AtomicU64>);

impl Unsearched {
    /// `writes`, which keep this at what `count` says of them.
    pub fn following<'a, W>(self, mut writes: W, count: fn(&W) -> u64) -> Items<'a, KeyWrite>
    where
        W: Iterator<Item = larchdb::Result<KeyWrite>> + Send + 'a,
    {
        Box::new(std::iter::from_fn(move || {
            let write = writes.next();
            self.0.store(count(&writes), Relaxed);
            write
        }))
    }
}

#[pymethods]
impl Unsearched {
    fn count(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

pub type Items<'a, T> = Box<dyn Iterator<Item = larchdb::Result<T>> + Send + 'a>;

trait Source: Send {
    fn next<'py>(&mut self, py: Python<'py>) -> Result<Option<Made<'py>>>;
}

struct Chunked<'a, T> {
    items: std::iter::Fuse<Items<'a, T>>,
    size: ChunkSize,
    chunk: VecDeque<T>,
}

impl<T: Item> Source for Chunked<'_, T> {
    fn next<'py>(&mut self, py: Python<'py>) -> Result<Option<Made<'py>>> {
        if self.chunk.is_empty() {
            // `list(items)` may run no Python code, so nothing else would notice Ctrl-C.
            py.check_signals()?;
            py.detach(|| {
                let mut bytes = 0;
                while self.size.has_room(self.chunk.len(), bytes)
                    && let Some(item) = self.items.next().transpose()?
                {
                    bytes += item.bytes();
                    self.chunk.push_back(item);
                }
                Ok::<_, larchdb::Error>(())
            })?;
            self.size.grow();
        }
        Ok(self.chunk.pop_front().map(|item| item.to_python(py)))
    }
}

impl<T: Item> Source for mpsc::Receiver<larchdb::Result<T>> {
    fn next<'py>(&mut self, py: Python<'py>) -> Result<Option<Made<'py>>> {
        Ok(receive(py, self)?.transpose()?.map(|item| item.to_python(py)))
    }
}

type Reader<'a> = Box<dyn Source + 'a>;

self_cell::self_cell!(
    struct Reading {
        owner: Box<dyn Any + Send + Sync>,
        #[not_covariant]
        dependent: Reader,
    }
);

#[pyclass(frozen, generic, module = "larchdb._native")]
pub struct Stream(Ending<Reading>);

impl Stream {
    /// The items that `read` takes from `source`.
    pub fn new<S: Send + Sync + 'static, T: Item>(
        source: S,
        read: impl for<'a> FnOnce(&'a S) -> larchdb::Result<Items<'a, T>>,
    ) -> Result<Stream> {
        let reading = Reading::try_new(Box::new(source), |source| {
            let items = read(source.downcast_ref().expect("it was boxed just above"))?.fuse();
            let chunked = Chunked { items, size: ChunkSize::FIRST, chunk: VecDeque::new() };
            larchdb::Result::<Reader>::Ok(Box::new(chunked))
        })?;
        Ok(Stream(Ending::new(reading)))
    }

    /// Items that come from a peer. A thread of its own waits for them, so that Ctrl-C can end the wait.
    pub fn fetched<T: Item>(mut items: Items<'static, T>) -> Result<Stream> {
        let (send, fetched) = mpsc::sync_channel(1);
        std::thread::Builder::new()
            .spawn(move || _ = items.try_for_each(|item| send.send(item)))
            .map_err(no_thread)?;
        Ok(Stream::received(fetched))
    }

    pub fn received<T: Item>(items: mpsc::Receiver<larchdb::Result<T>>) -> Stream {
        Stream(Ending::new(Reading::new(Box::new(()), |_| Box::new(items))))
    }
}

#[pymethods]
impl Stream {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    /// Takes a reference of its own, as another thread may drop the caller's while the GIL is released.
    fn __next__(this: Bound<'_, Self>) -> Result<Option<Bound<'_, PyAny>>> {
        let py = this.py();
        this.get()
            .0
            .step(|reading| Ok(reading.with_dependent_mut(|_, source| source.next(py))?.transpose()?))
    }
}
