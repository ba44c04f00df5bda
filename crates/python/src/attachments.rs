//! Attachments. Python feeds and drains them in parts, so no file object is ever called from another thread.

use std::io::{self, Read, Seek, SeekFrom};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use larchdb::sync::FetchedAttachments;
use larchdb::{AttachmentCount, AttachmentReader, AttachmentStatus, Bytes, Reference};
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyType};

use crate::arguments::Data;
use crate::errors::{Result, invalid};
use crate::fork::Unforked;
use crate::records::{Made, Record, record};
use crate::waiting::{Job, panicked};

const PARTS_AHEAD: usize = 4;

pub fn reference(text: &str) -> Result<Reference> {
    Reference::parse(text.as_bytes()).ok_or_else(|| invalid("that is no reference to an attachment"))
}

/// An `attach` under way. If it is dropped unfinished, nothing is saved.
#[pyclass(frozen, module = "larchdb._native")]
pub struct Upload(Unforked<Mutex<Option<Feeding>>>);

struct Feeding {
    /// An empty part ends the file.
    parts: SyncSender<Bytes>,
    job: Job<Reference>,
}

struct Parts(Receiver<Bytes>, Option<Bytes>);

impl Read for Parts {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.1.as_ref().is_some_and(Bytes::is_empty) {
            self.1 = Some(self.0.recv().map_err(io::Error::other)?).filter(|part| !part.is_empty());
        }
        let Some(part) = &mut self.1 else { return Ok(0) };
        (&part.split_to(part.len().min(buffer.len()))[..]).read(buffer)
    }
}

impl Upload {
    pub fn start(branch: larchdb::Branch, key: Bytes) -> Result<Upload> {
        let (parts, source) = sync_channel(PARTS_AHEAD);
        let job = Job::start(move || Ok(branch.attach(key, Parts(source, Some(Bytes::new())))?.0))?;
        Ok(Upload(Unforked::new(Mutex::new(Some(Feeding { parts, job })))))
    }
}

#[pymethods]
impl Upload {
    /// False once the `attach` has failed, which `finish` then raises.
    fn write(&self, py: Python, part: Data) -> Result<bool> {
        let feeding = self.0.get()?;
        Ok(py.detach(|| feeding.lock().as_ref().is_some_and(|it| it.parts.send(part.0).is_ok())))
    }

    fn finish(&self, py: Python) -> Result<String> {
        self.write(py, Data(Bytes::new()))?;
        let feeding = self.0.get()?.lock().take().ok_or_else(panicked)?;
        Ok(feeding.job.finish(py)?.to_string())
    }

    fn abandon(&self) -> Result<()> {
        self.0.get()?.lock().take();
        Ok(())
    }
}

#[pyclass(frozen, module = "larchdb._native")]
pub struct Download(Unforked<Mutex<AttachmentReader>>);

impl From<AttachmentReader> for Download {
    fn from(reader: AttachmentReader) -> Download {
        Download(Unforked::new(Mutex::new(reader)))
    }
}

#[pymethods]
impl Download {
    fn read_at<'py>(&self, py: Python<'py>, offset: u64, most: u64) -> Result<Bound<'py, PyBytes>> {
        let (reader, mut bytes) = (self.0.get()?, Vec::new());
        let read = py.detach(|| {
            let reader = &mut *reader.lock();
            bytes.reserve(most.min(reader.reference().bytes) as usize);
            reader.seek(SeekFrom::Start(offset))?;
            reader.take(most).read_to_end(&mut bytes)
        });
        read.map_err(|error| error.downcast().unwrap_or_else(larchdb::Error::from))?;
        Ok(PyBytes::new(py, &bytes))
    }
}

impl Record for AttachmentCount {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        record!(py, Amount(self.count, self.bytes))
    }
}

impl Record for FetchedAttachments {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        record!(py, Fetched(self.fetched.to_python(py)?, self.here.to_python(py)?, self.purged))
    }
}

impl Record for AttachmentStatus {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let [undelivered, carried, on_one_depot, kept, cached] =
            [self.undelivered, self.carried, self.on_one_depot, self.kept, self.cached]
                .map(|it| it.to_python(py));
        record!(
            py,
            AttachmentStatus(
                undelivered?,
                carried?,
                on_one_depot?,
                kept?,
                cached?,
                self.damaged,
                self.obstacle,
                self.is_volume_away
            )
        )
    }
}
