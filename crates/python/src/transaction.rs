//! A `with` block as a transaction. Rust's takes a closure, so a helper thread waits inside that
//! closure, holding the branch's lock, until the block ends.
//!
//! Entering and leaving are native, so that no signal handler runs in the middle of either.

use std::sync::mpsc;

use larchdb::{Edit, ErrorKind};
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::arguments::to_edit;
use crate::calling::call;
use crate::errors::{Result, invalid};
use crate::exit::Exit;
use crate::fork::Unforked;
use crate::owners::Owner;
use crate::snapshot::Snapshot;
use crate::waiting::{Job, interruptibly, panicked, receive};

/// A save that found the disk full.
struct NoRoom {
    full: larchdb::Error,
    /// It expects the version that the block read.
    unchanged: larchdb::Branch,
    edits: Vec<Edit>,
}

struct Open {
    /// Dropping this gives the transaction up.
    to_save: mpsc::Sender<Vec<Edit>>,
    job: Job<Option<NoRoom>>,
    owner: Owner,
    /// What the block sees, and where that keeps its writes.
    entries: Py<PyAny>,
    writes: Py<PyDict>,
}

#[pyclass(frozen, generic, module = "larchdb._native")]
pub struct Transaction {
    /// Taken on entering.
    branch: Unforked<Mutex<Option<(larchdb::Branch, larchdb::FolderId)>>>,
    /// Makes what the block sees from the first version and a dict for the writes.
    wrap: Py<PyAny>,
    open: Unforked<Mutex<Option<Open>>>,
}

impl Transaction {
    pub fn new(branch: larchdb::Branch, folder: larchdb::FolderId, wrap: Py<PyAny>) -> Transaction {
        let branch = Unforked::new(Mutex::new(Some((branch, folder))));
        Transaction { branch, wrap, open: Unforked::new(Mutex::default()) }
    }

    pub fn is_unused(&self) -> bool {
        self.branch.get().is_ok_and(|branch| branch.lock().is_some())
    }

    pub fn give_up(&self) {
        drop(self.open.get().map(|open| open.lock().take()));
    }

    pub fn end(&self, raised: Bound<PyAny>) -> Result<()> {
        let (py, open) = (raised.py(), self.open.get()?.lock().take());
        let Open { to_save, job, owner, entries, writes } =
            open.ok_or_else(|| invalid("the transaction is not open"))?;
        entries.setattr(py, "_has_ended", true)?;
        if raised.is_none() {
            let edits = writes.bind(py).items().into_iter().map(|pair| to_edit(&pair, true));
            _ = to_save.send(edits.collect::<PyResult<_>>()?);
        }
        // The helper now frees the lock by itself, so a signal handler may wait for it.
        drop((to_save, owner));
        let Some(NoRoom { full, unchanged, edits }) = job.finish(py)? else { return Ok(()) };
        // The block's first version keeps on the disk whatever has given way to the save.
        entries.bind(py).delattr("start")?;
        interruptibly(py, move |abandoned| match abandoned.guard_branch(&unchanged).save(edits) {
            Err(error) if error.kind() == ErrorKind::HeadMoved => Err(full.into()),
            saved => Ok(saved.map(drop)?),
        })
    }
}

#[pymethods]
impl Transaction {
    fn __enter__<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        let unused = self.branch.get()?.lock().take();
        let (branch, folder) = unused.ok_or_else(|| invalid("a transaction can be entered only once"))?;
        // A signal handler may run during the wait, by when the helper may have the lock.
        let owner = Owner::claim(py, folder)?;
        let ((begun, mut start), (to_save, saved)) = (mpsc::channel(), mpsc::channel::<Vec<Edit>>());
        let job = Job::start(move || {
            let mut tried = None;
            let outcome = branch.transaction(|transaction| {
                _ = begun.send(transaction.start().clone());
                let (_, edits) =
                    tried.insert((transaction.start().stamp(), saved.recv().unwrap_or_default()));
                for Edit { key, value } in edits.iter().cloned() {
                    match value {
                        Some(value) => transaction.put(key, value),
                        None => transaction.delete(key),
                    }
                }
                Ok::<_, larchdb::Error>(())
            });
            match (outcome, tried) {
                (Err(full), Some((stamp, edits))) if full.is_full_disk() => {
                    Ok(Some(NoRoom { full, unchanged: branch.expecting(stamp), edits }))
                }
                (outcome, _) => Ok(outcome.map(|_| None)?),
            }
        })?;
        let Some(start) = receive(py, &mut start)? else { return job.finish(py).and(Err(panicked().into())) };
        let writes = PyDict::new(py);
        let entries = call(self.wrap.bind(py), (Snapshot::from(start), &writes))?;
        let open = Open { to_save, job, owner, entries: entries.clone().unbind(), writes: writes.unbind() };
        *self.open.get()?.lock() = Some(open);
        Ok(entries)
    }

    #[classattr]
    fn __exit__() -> Exit {
        Exit
    }
}
