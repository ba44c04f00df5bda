//! A `with` block as a transaction. Rust's takes a closure, so a helper thread waits inside that
//! closure, holding the branch's lock, until the block ends.

use std::sync::mpsc;

use larchdb::Edit;
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::arguments::to_edit;
use crate::errors::{Result, invalid};
use crate::fork::Unforked;
use crate::snapshot::Snapshot;
use crate::waiting::{Job, panicked, receive};

struct Open {
    /// Dropping this gives the transaction up.
    writes: mpsc::Sender<Vec<Edit>>,
    job: Job<larchdb::Snapshot>,
}

#[pyclass(frozen, module = "larchdb._native")]
pub struct Transaction(Unforked<Mutex<Option<Open>>>);

impl Transaction {
    pub fn begin(py: Python, branch: larchdb::Branch) -> Result<(Transaction, Snapshot)> {
        let ((begun, mut start), (writes, written)) = (mpsc::channel(), mpsc::channel::<Vec<Edit>>());
        let job = Job::start(move || {
            Ok(branch.transaction(|transaction| {
                _ = begun.send(transaction.start().clone());
                for Edit { key, value } in written.recv().unwrap_or_default() {
                    match value {
                        Some(value) => transaction.put(key, value),
                        None => transaction.delete(key),
                    }
                }
                Ok::<_, larchdb::Error>(())
            })?)
        })?;
        match receive(py, &mut start)? {
            Some(start) => {
                Ok((Transaction(Unforked::new(Mutex::new(Some(Open { writes, job })))), start.into()))
            }
            None => job.finish(py).and(Err(panicked().into())),
        }
    }
}

#[pymethods]
impl Transaction {
    fn finish(&self, py: Python, edits: Bound<PyAny>) -> Result<()> {
        let open = self.0.get()?.lock().take();
        let Open { writes, job } = open.ok_or_else(|| invalid("the transaction has ended"))?;
        _ = writes.send(edits.try_iter()?.map(|pair| to_edit(&pair?, true)).collect::<PyResult<_>>()?);
        job.finish(py).map(drop)
    }
}
