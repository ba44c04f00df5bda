//! Searching by place and by field.

use std::sync::mpsc;

use larchdb::{Bounds, Bytes, Found, Index, Query, State, Subject};
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyType;

use crate::arguments::spans;
use crate::calling::call_named;
use crate::errors::{Result, invalid, no_thread};
use crate::records::{Made, Record, record};
use crate::stream::{Item, Items, Stream};

/// A scan of so many keys has a thread of its own, so that Ctrl-C can end the wait for its next match.
const LONG_SCAN: u64 = 200_000;
const MATCHES_AHEAD: usize = 16;

/// A point, a box, and fields as a JSON object.
pub type Conditions = (Option<[f64; 2]>, Option<[f64; 4]>, String);

pub fn query((point, bbox, fields): Conditions) -> Result<Query> {
    let area = point.map(Bounds::point).or(bbox.map(Bounds::new)).transpose().map_err(invalid)?;
    let fields = Query::parse_fields(&fields).map_err(invalid)?;
    if point.is_some() && bbox.is_some() || area.is_none() && fields.is_empty() {
        return Err(invalid("say what to find, with `where` or with one of `at` and `bbox`"));
    }
    Ok(Query { area, fields })
}

pub fn subject(field: Option<String>) -> Subject {
    field.map_or(Subject::Place, Subject::Field)
}

struct Match {
    key: Bytes,
    state: State,
    may_lack_save: bool,
}

impl Item for Match {
    fn bytes(&self) -> usize {
        self.state.value().map_or(0, Bytes::len)
    }
}

impl Record for Match {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let is_marked = self.may_lack_save && !self.state.is_conflict();
        let value = self.state.to_python(py)?;
        let value =
            if is_marked { call_named(py, ("larchdb.records", "Provisional"), (value,))? } else { value };
        (self.key.to_python(py)?, value).into_bound_py_any(py)
    }
}

fn marked(found: &Found) -> Items<'_, Match> {
    Box::new(found.matches().map(|record| {
        let (larchdb::Match { key, value, in_conflict }, version) = (record?, found.version());
        let state =
            if in_conflict { version.despite_losses().state(&key)? } else { State::Settled(Some(value)) };
        Ok(Match { may_lack_save: version.may_lack_save_of(&key)?, key, state })
    }))
}

pub fn matches(found: Found) -> Result<Stream> {
    if found.is_narrow() || found.version().len() < LONG_SCAN {
        return Stream::new(found, |found| Ok(marked(found)));
    }
    let (send, received) = mpsc::sync_channel(MATCHES_AHEAD);
    let scan = move || _ = marked(&found).try_for_each(|record| send.send(record).ok());
    std::thread::Builder::new().spawn(scan).map_err(no_thread)?;
    Ok(Stream::received(received))
}

impl Record for Index {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let field = match self.subject {
            Subject::Place => None,
            Subject::Field(name) => Some(name),
        };
        record!(py, Index(field, spans(&self.keys), self.is_built, self.bytes))
    }
}
