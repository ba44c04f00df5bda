//! A transaction's `__exit__`, which notices if a `with` statement drops it uncalled.
//!
//! Python 3.14 can raise a signal's exception between `__enter__` and the block, and then never calls `__exit__`.

use pyo3::prelude::*;

use crate::errors::Result;
use crate::transaction::Transaction;

/// The method as the class has it.
#[pyclass(frozen, module = "larchdb._native")]
pub struct Exit;

/// Lives as long as the method that `with` takes, just before entering.
#[pyclass(frozen, module = "larchdb._native")]
struct BoundExit {
    transaction: Py<Transaction>,
    is_owed: bool,
}

#[pymethods]
impl Exit {
    fn __get__<'py>(
        this: Bound<'py, Self>,
        transaction: Option<Py<Transaction>>,
        _class: Option<Bound<PyAny>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let Some(transaction) = transaction else { return Ok(this.into_any()) };
        // A second `with` fails to enter, and must leave the first one open.
        let is_owed = transaction.get().is_unused();
        Bound::new(this.py(), BoundExit { transaction, is_owed })?.getattr("__exit__")
    }

    #[pyo3(signature = (transaction, raised, _value, _traceback, /))]
    fn __call__(
        &self,
        transaction: &Transaction,
        raised: Bound<PyAny>,
        _value: Bound<PyAny>,
        _traceback: Bound<PyAny>,
    ) -> Result<()> {
        transaction.end(raised)
    }
}

#[pymethods]
impl BoundExit {
    #[pyo3(signature = (raised, _value, _traceback, /))]
    fn __exit__(&self, raised: Bound<PyAny>, _value: Bound<PyAny>, _traceback: Bound<PyAny>) -> Result<()> {
        self.transaction.get().end(raised)
    }
}

impl Drop for BoundExit {
    fn drop(&mut self) {
        if self.is_owed && Python::try_attach(PyErr::occurred) == Some(true) {
            self.transaction.get().give_up();
        }
    }
}
