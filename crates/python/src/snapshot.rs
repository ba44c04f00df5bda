//! Reading one version.

use larchdb::{KeyRange, Proof};
use pyo3::prelude::*;

use crate::arguments::{Data, Keys, Spans, parse, spans};
use crate::calling::call_named;
use crate::conflicts::{self, Listed, Tests};
use crate::errors::{Result, invalid};
use crate::fork::Unforked;
use crate::records::Record;
use crate::scan::{Parts, Scan};
use crate::stream::{Stream, Unsearched};
use crate::waiting::interruptibly;

#[pyclass(frozen, module = "larchdb._native")]
pub struct Snapshot(pub Unforked<larchdb::Snapshot>);

impl From<larchdb::Snapshot> for Snapshot {
    fn from(snapshot: larchdb::Snapshot) -> Snapshot {
        Snapshot(Unforked::new(snapshot))
    }
}

/// Reads one key. Handing the GIL to another thread takes longer than a read from memory, so it is released only
/// if `at_once` has no answer.
pub fn look_up<T: Send>(
    py: Python,
    at_once: Option<larchdb::Snapshot>,
    patient: impl FnOnce() -> larchdb::Result<larchdb::Snapshot> + Send,
    read: impl Fn(&larchdb::Snapshot) -> larchdb::Result<T> + Sync,
) -> larchdb::Result<T> {
    at_once.and_then(|snapshot| read(&snapshot).ok()).map_or_else(|| py.detach(|| read(&patient()?)), Ok)
}

impl Snapshot {
    fn look_up<T: Send>(
        &self,
        py: Python,
        read: impl Fn(&larchdb::Snapshot) -> larchdb::Result<T> + Sync,
    ) -> Result<T> {
        let snapshot = self.0.get()?;
        Ok(look_up(py, Some(snapshot.at_once()), || Ok(snapshot.clone()), read)?)
    }

    fn move_to(&self, new: &Snapshot) -> Result<larchdb::Changed> {
        Ok(larchdb::Changed { old: self.0.get()?.clone(), new: new.0.get()?.clone() })
    }

    fn scan(&self, keys: Keys, reverse: bool, parts: Parts) -> Result<Scan> {
        Ok(Scan::new(self.0.get()?.clone(), keys.0, reverse, parts))
    }
}

#[pymethods]
impl Snapshot {
    fn root(&self) -> Result<String> {
        Ok(self.0.get()?.root().to_string())
    }

    fn attachment(&self, py: Python, key: Data) -> Result<Option<String>> {
        Ok(self.look_up(py, |it| it.attachment(&key.0))?.map(|it| it.to_string()))
    }

    fn attachments(&self, py: Python, keys: Keys) -> Result<Vec<(Vec<u8>, String)>> {
        let snapshot = self.0.get()?.clone();
        let found = interruptibly(py, move |_| Ok(snapshot.attachments(keys.0)?))?;
        Ok(found.into_iter().map(|(key, reference)| (key.into(), reference.to_string())).collect())
    }

    fn stamp(&self) -> Result<String> {
        Ok(self.0.get()?.stamp().to_string())
    }

    fn watch_cursor(&self, py: Python) -> Result<String> {
        let snapshot = self.0.get()?;
        Ok(py.detach(|| snapshot.watch_cursor()))
    }

    fn has_moved_to(&self, py: Python, new: &Snapshot) -> Result<bool> {
        let changed = self.move_to(new)?;
        Ok(!py.detach(|| changed.is_empty())?)
    }

    fn changes_to(&self, new: &Snapshot, keys: Keys) -> Result<Stream> {
        Stream::new(self.move_to(new)?, |changed| Ok(Box::new(changed.updates(keys.0)?)))
    }

    fn origin(&self) -> Result<String> {
        Ok(self.0.get()?.origin().to_string())
    }

    fn coverage(&self) -> Result<Option<Spans>> {
        Ok(self.0.get()?.coverage().map(spans))
    }

    fn len(&self) -> Result<u64> {
        Ok(self.0.get()?.len())
    }

    fn conflict_count(&self) -> Result<u64> {
        Ok(self.0.get()?.conflict_count())
    }

    fn get<'py>(&self, py: Python<'py>, key: Data) -> Result<Bound<'py, PyAny>> {
        Ok(self.look_up(py, |snapshot| snapshot.state(&key.0))?.to_python(py)?)
    }

    fn has(&self, py: Python, key: Data) -> Result<bool> {
        self.look_up(py, |snapshot| snapshot.contains(&key.0))
    }

    fn is_provisional(&self, py: Python, key: Data) -> Result<bool> {
        self.look_up(py, |snapshot| snapshot.is_provisional(&key.0))
    }

    fn may_lack_saves(&self, keys: Keys) -> Result<bool> {
        Ok(self.0.get()?.may_lack_saves(&keys.0))
    }

    fn provisional_keys(&self, py: Python) -> Result<Vec<Vec<u8>>> {
        let snapshot = self.0.get()?;
        let keys = || snapshot.guesses()?.keys(KeyRange::ALL).map(|key| key.map(Vec::from)).collect();
        Ok(py.detach::<larchdb::Result<_>, _>(keys)?)
    }

    fn count(&self, py: Python, keys: Keys) -> Result<u64> {
        let snapshot = self.0.get()?;
        Ok(py.detach(|| snapshot.count(keys.0))?)
    }

    fn keys(&self, keys: Keys, reverse: bool) -> Result<Scan> {
        self.scan(keys, reverse, Parts::Keys)
    }

    fn values(&self, keys: Keys, reverse: bool) -> Result<Scan> {
        self.scan(keys, reverse, Parts::Values)
    }

    fn items(&self, keys: Keys, reverse: bool) -> Result<Scan> {
        self.scan(keys, reverse, Parts::Items)
    }

    fn conflicts(&self, keys: Keys, tests: Tests, after: Option<Data>) -> Result<Stream> {
        let (mut snapshot, mut filter) = (self.0.get()?.clone(), conflicts::filter(keys, tests)?);
        if let Some(after) = after {
            (snapshot, filter) = filter.page_after(&snapshot, &after.0);
        }
        Stream::new(snapshot, |it| Ok(Box::new(it.find_conflicts(&filter).map(Listed::read))))
    }

    fn conflict_summary<'py>(&self, py: Python<'py>, keys: Keys, tests: Tests) -> Result<Bound<'py, PyAny>> {
        let (snapshot, filter) = (self.0.get()?.clone(), conflicts::filter(keys, tests)?);
        Ok(interruptibly(py, move |_| Ok(snapshot.conflict_summary(&filter)?))?.to_python(py)?)
    }

    fn diff(&self, new: &Snapshot, keys: Keys) -> Result<Stream> {
        let versions = larchdb::Comparison { old: self.0.get()?.clone(), new: new.0.get()?.clone() };
        Stream::new(versions, |versions| {
            Ok(Box::new(versions.new.guesses()?.marking(versions.updates(keys.0))))
        })
    }

    fn log(&self, after: Option<&str>, since: Option<&str>, until: Option<&str>) -> Result<Stream> {
        let times =
            since.map_or(Ok(0), larchdb::parse_time)?..until.map_or(Ok(u64::MAX), larchdb::parse_time)?;
        let after = after.map(str::parse).transpose()?;
        Stream::new(self.0.get()?.clone(), |snapshot| Ok(Box::new(snapshot.log_within(times, after)?)))
    }

    fn writes(&self, key: Data, after: Option<&str>) -> Result<(Stream, Unsearched)> {
        let (after, unsearched) = (after.map(str::parse).transpose()?, Unsearched::default());
        let stream = Stream::new(self.0.get()?.clone(), |snapshot| {
            Ok(unsearched
                .clone()
                .following(snapshot.writes(key.0, after)?, larchdb::Writes::commits_not_here))
        })?;
        Ok((stream, unsearched))
    }

    fn history<'py>(&self, py: Python<'py>, key: Data) -> Result<Bound<'py, PyAny>> {
        let snapshot = self.0.get()?.clone();
        Ok(interruptibly(py, move |_| Ok(snapshot.history(key.0)?))?.to_python(py)?)
    }

    fn prove(&self, py: Python, key: Data) -> Result<Vec<u8>> {
        let snapshot = self.0.get()?;
        py.detach(|| Ok(snapshot.prove(key.0)?.to_bytes()))
    }
}

#[pyfunction]
pub fn check_proof<'py>(py: Python<'py>, proof: &[u8], root: &str, key: Data) -> Result<Bound<'py, PyAny>> {
    let root = parse(root)?;
    let proven = py.detach(|| Proof::from_bytes(proof)?.verdict(root, &key.0)).map_err(invalid)?;
    let value = proven.value.to_python(py)?;
    Ok(if proven.in_conflict { call_named(py, ("larchdb.records", "Conflicted"), (value,))? } else { value })
}
