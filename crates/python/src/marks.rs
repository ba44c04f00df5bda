//! What a commit withdrew or joined, as `larchdb.records.Mark`.

use larchdb::{Bytes, Mark};
use pyo3::prelude::*;
use pyo3::types::PyTuple;

use crate::calling::call_named;
use crate::records::{Made, Record};
use crate::stream::Item;

impl Record for (Bytes, Mark) {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let (key, mark) = self;
        let commits = PyTuple::new(py, mark.targets().iter().map(ToString::to_string))?;
        call_named(py, ("larchdb.records", "Mark"), (key.to_python(py)?, mark.name(), commits))
    }
}

impl Item for (Bytes, Mark) {
    fn bytes(&self) -> usize {
        self.0.len() + size_of_val(self.1.targets())
    }
}
