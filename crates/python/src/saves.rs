//! A commit's saves, as `larchdb.records.Save`, and what each wrote.

use larchdb::{SaveInfo, Update};
use pyo3::prelude::*;

use crate::calling::call_named;
use crate::records::{Made, Record};
use crate::stream::Item;

impl Record for (SaveInfo, u64) {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let (save, edits) = self;
        call_named(py, ("larchdb.records", "Save"), (save.number, save.time, edits))
    }
}

impl Item for (SaveInfo, u64) {
    fn bytes(&self) -> usize {
        size_of::<Self>()
    }
}

impl Record for (u32, Update) {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let (save, update) = self;
        Ok((save, (update, false).to_python(py)?).into_pyobject(py)?.into_any())
    }
}

impl Item for (u32, Update) {
    fn bytes(&self) -> usize {
        [&self.1.old, &self.1.new].into_iter().filter_map(|it| it.value()).map(|it| it.len()).sum()
    }
}
