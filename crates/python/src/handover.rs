//! Tells whether a result that Python returned ever reached its caller.
//!
//! Python looks for signals as a built-in such as `next` returns, and drops the result if a handler raises. No
//! Python code can see that, since a `__del__` runs with the exception put aside.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::prelude::*;

#[derive(Default)]
struct Fate {
    was_read: AtomicBool,
    is_lost: AtomicBool,
}

#[pyclass(frozen, module = "larchdb._native")]
pub struct Handover(Arc<Fate>);

/// Only the result may refer to this, so that the two are dropped together.
#[pyclass(frozen, module = "larchdb._native")]
pub struct Tracer(Arc<Fate>);

#[pymethods]
impl Handover {
    #[new]
    fn new() -> Handover {
        Handover(Arc::default())
    }

    fn tracer(&self) -> Tracer {
        Tracer(self.0.clone())
    }

    /// Whether an exception dropped the result before anything was read from it.
    fn is_lost(&self) -> bool {
        self.0.is_lost.load(Relaxed)
    }
}

#[pymethods]
impl Tracer {
    fn note_read(&self) {
        self.0.was_read.store(true, Relaxed);
    }
}

impl Drop for Tracer {
    fn drop(&mut self) {
        let is_raising = Python::try_attach(PyErr::occurred) == Some(true);
        self.0.is_lost.store(is_raising && !self.0.was_read.load(Relaxed), Relaxed);
    }
}
