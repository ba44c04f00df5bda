//! Python's arguments as Rust values.

use std::fmt::Display;
use std::str::FromStr;

use larchdb::{Bytes, Coverage, Edit, KeyRange};
use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyByteArray, PyBytes, PyList, PyMemoryView, PyString};

use crate::errors::{Result, invalid};

/// A key or a value. Text is stored as UTF-8.
pub struct Data(pub Bytes);

impl FromPyObject<'_, '_> for Data {
    type Error = PyErr;

    fn extract(object: Borrowed<PyAny>) -> PyResult<Data> {
        crate::calling::sleep_if_ended_at_exit();
        Ok(Data(if let Ok(bytes) = object.cast::<PyBytes>() {
            Bytes::copy_from_slice(bytes.as_bytes())
        } else if let Ok(text) = object.cast::<PyString>() {
            Bytes::copy_from_slice(text.to_str()?.as_bytes())
        } else if object.is_instance_of::<PyByteArray>() || object.is_instance_of::<PyMemoryView>() {
            PyBuffer::<u8>::get(&object)?.to_vec(object.py())?.into()
        } else {
            let name = object.get_type().name()?;
            return Err(PyTypeError::new_err(format!("keys and values are str or bytes, not {name}")));
        }))
    }
}

#[pyfunction]
pub fn to_bytes(py: Python<'_>, data: Data) -> Bound<'_, PyBytes> {
    PyBytes::new(py, &data.0)
}

/// The tuple `(prefix, start, stop)`.
pub struct Keys(pub KeyRange);

impl FromPyObject<'_, '_> for Keys {
    type Error = PyErr;

    fn extract(object: Borrowed<PyAny>) -> PyResult<Keys> {
        let (prefix, start, stop) = object.extract()?;
        let [prefix, start, stop] = [prefix, start, stop].map(|bound: Option<Data>| bound.map(|data| data.0));
        Ok(Keys(KeyRange::within(prefix, start, stop)))
    }
}

pub fn parse<T: FromStr<Err: Display>>(text: &str) -> Result<T> {
    text.parse().map_err(invalid)
}

/// A pair of a key and a value. `None` deletes the key only where the caller asked for `deletes`.
pub fn to_edit(pair: &Bound<PyAny>, deletes: bool) -> PyResult<Edit> {
    let (Data(key), value): (_, Bound<PyAny>) =
        pair.cast::<PyList>().map_or_else(|_| pair.extract(), |list| list.to_tuple().extract())?;
    let value = if deletes && value.is_none() { None } else { Some(value.extract::<Data>()?.0) };
    Ok(Edit { key, value })
}

/// The keys of a device's ranges. One that has none, or all, is far more often a slip than a wish.
pub fn coverage(ranges: Vec<Keys>) -> Result<Coverage> {
    ranges.into_iter().map(|keys| Coverage::from(keys.0)).try_fold(Coverage::default(), |all, one| {
        if one.is_empty() || one == Coverage::all() {
            return Err(invalid("each of a device's ranges must have some keys, but not all"));
        }
        Ok(all.union(&one))
    })
}

pub type Spans = Vec<(Vec<u8>, Option<Vec<u8>>)>;

pub fn spans(coverage: &Coverage) -> Spans {
    coverage.spans().iter().map(|(start, stop)| (start.to_vec(), stop.as_deref().map(Vec::from))).collect()
}
