//! Rust's results as the classes of `larchdb.records`.

use larchdb::sync::Synced;
use std::collections::BTreeMap;

use larchdb::{Bytes, Collected, Conflict, KeyHistory, KeyWrite, LogEntry, Member, Side, State, Status};
use larchdb::{LinkSettings, Overnight, Remaining, Transfers, Update, Verified};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyTuple, PyType};

pub type Made<'py> = PyResult<Bound<'py, PyAny>>;

pub trait Record {
    fn to_python(self, py: Python<'_>) -> Made<'_>;
}

/// Calls the class of that name, with fields in the order of its definition.
macro_rules! record {
    ($py:ident, $class:ident($($field:expr),* $(,)?)) => {{
        static CLASS: PyOnceLock<Py<PyType>> = PyOnceLock::new();
        crate::calling::call(CLASS.import($py, "larchdb.records", stringify!($class))?, pyo3::types::PyTuple::new($py, [$(pyo3::IntoPyObjectExt::into_bound_py_any($field, $py)?),*])?)
    }};
}

pub(crate) use record;

impl Record for Bytes {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        Ok(PyBytes::new(py, &self).into_any())
    }
}

impl<T: Record> Record for Option<T> {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        self.map_or_else(|| Ok(py.None().into_bound(py)), |some| some.to_python(py))
    }
}

impl<T: Record> Record for Vec<T> {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let items: PyResult<Vec<_>> = self.into_iter().map(|item| item.to_python(py)).collect();
        Ok(PyTuple::new(py, items?)?.into_any())
    }
}

impl Record for State {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        match self {
            State::Settled(value) => value.to_python(py),
            State::Conflict(ref sides) => {
                record!(
                    py,
                    Conflicted(
                        self.value().cloned().to_python(py)?,
                        sides_to_python(py, sides, sides.base())?
                    )
                )
            }
        }
    }
}

impl Record for Side {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        record!(py, Side(self.value.to_python(py)?, PyTuple::new(py, self.authors)?))
            .and_then(|side| side.setattr("commits", PyTuple::new(py, self.commits)?).map(|()| side))
    }
}

fn sides_to_python<'py>(py: Python<'py>, sides: &[Side], base: Option<&Option<Bytes>>) -> Made<'py> {
    let sides = record!(py, Sides(sides.to_vec().to_python(py)?))?;
    sides.setattr("base", base.cloned().flatten().to_python(py)?)?;
    Ok(sides)
}

impl Record for Conflict {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        record!(py, Conflict(self.key.to_python(py)?, sides_to_python(py, &self.sides, self.sides.base())?))
    }
}

/// With whether it is provisional.
impl Record for (Update, bool) {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let (Update { key, old, new }, is_provisional) = self;
        let change = record!(py, Change(key.to_python(py)?, old.to_python(py)?, new.to_python(py)?))?;
        if is_provisional {
            change.setattr("provisional", true)?;
        }
        Ok(change)
    }
}

impl Record for LogEntry {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let LogEntry { id, summary: it, in_mainline, taken } = self;
        let (first_saved, taken) = (it.first_saved(), taken.map(|taken| taken.time));
        let (added, deleted) = it.tally.map(|tally| (tally.added, tally.deleted)).unzip();
        record!(
            py,
            Commit(
                id.to_string(),
                it.author,
                it.branch,
                it.time,
                it.message,
                it.edits,
                in_mainline,
                first_saved,
                added,
                deleted,
                taken
            )
        )
    }
}

impl Record for KeyWrite {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let Update { old, new, .. } = self.update;
        let write = record!(py, Write(self.entry.to_python(py)?, old.to_python(py)?, new.to_python(py)?))?;
        write.setattr("provisional", self.is_provisional)?;
        write.setattr("merged", self.merged.map_or_else(|| write.getattr("new"), |it| it.to_python(py))?)?;
        Ok(write)
    }
}

impl Record for KeyHistory {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        record!(py, History(self.writes.to_python(py)?, self.commits_not_here))
    }
}

impl Record for Member {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        record!(py, Member(self.name, self.role.to_string(), self.key, self.expires, self.revoked))
    }
}

impl Record for Synced {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let Synced {
            peer,
            commits_gained,
            commits_waiting,
            commits_stuck,
            write_off_tags,
            held,
            is_same_mainline,
            traffic,
            unconfirmed,
            ..
        } = self;
        let (sent, received) = (traffic.sent, traffic.received);
        record!(
            py,
            Synced(
                peer,
                commits_gained,
                commits_waiting,
                is_same_mainline,
                sent,
                received,
                commits_stuck,
                write_off_tags,
                held.to_python(py)?,
                unconfirmed.parts()
            )
        )
    }
}

impl Record for Verified {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        record!(
            py,
            Verified(
                self.nodes,
                self.bytes,
                self.damaged.len()
                    + self.damaged_deltas.len()
                    + self.attachments.damaged.len()
                    + self.lost_commits as usize
            )
        )
    }
}

impl Record for Collected {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        record!(py, Collected(self.freed_bytes, self.live_nodes))
    }
}

impl Record for Status {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let waiting = self.waiting.iter().map(|it| it.id.to_string());
        let held_by: BTreeMap<_, _> =
            self.holders.iter().map(|(id, it)| (id.to_string(), &it.name)).collect();
        let local_work: BTreeMap<_, _> = self.local_work.iter().map(|it| (&it.name, it.edits)).collect();
        let counts = self.tree_comparisons.iter().flat_map(|it| &it.counts);
        let tree_comparisons: BTreeMap<_, _> =
            counts.map(|(reason, count)| (reason.name(), *count)).collect();
        let commits_behind = self.commits_behind();
        record!(
            py,
            Status(
                self.mainline.root().to_string(),
                self.mainline_commits,
                self.mainline_arrived,
                self.branch.conflict_count(),
                self.unsealed_edits,
                self.inbox.to_python(py)?,
                PyTuple::new(py, waiting)?,
                self.usage.disk_bytes,
                self.usage.free_bytes,
                held_by,
                commits_behind,
                local_work,
                tree_comparisons,
                Links(self.links, self.transfers).to_python(py)?,
                self.overnight.to_python(py)?,
                self.held.to_python(py)?,
                self.taken_back.to_python(py)?,
            )
        )
    }
}

struct Links(LinkSettings, Option<Transfers>);

impl Record for Links {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let Links(settings, transfers) = self;
        let of_van = transfers.as_ref();
        let peers = of_van.and_then(|it| it.peers.as_ref()).map(|it| PyTuple::new(py, it)).transpose()?;
        record!(
            py,
            Links(
                settings.is_paused,
                settings.rate.to_string(),
                settings.public_address,
                of_van.map(|it| it.work.name()),
                peers,
                of_van.map(|it| it.sending).unwrap_or_default().to_python(py)?,
                of_van.map(|it| it.receiving).unwrap_or_default().to_python(py)?,
            )
        )
    }
}

impl Record for Overnight {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        record!(py, Overnight(self.since, self.evening.to_string(), self.commits, self.edits, self.deleted))
    }
}

impl Record for Remaining {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        record!(py, Remaining(self.edits, self.bytes, self.bytes_a_second, self.seconds()))
    }
}
