//! The results of review, as the classes of `larchdb.records`.

use std::collections::{BTreeMap, BTreeSet};

use larchdb::{
    Bytes, Division, FieldCounts, HeldWork, Hold, Rejected, Reverted, ReviewPolicy, SaveSpan, SavedWrite,
    TakenBack,
};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyTuple, PyType};

use crate::arguments::Data;
use crate::records::{Made, Record, record};

/// Which writes of its keys a rejection or a revert takes, and whether to list them.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct Writes {
    saves: Option<String>,
    except_keys: Vec<Data>,
    pub deletions: bool,
    pub list: bool,
}

impl Writes {
    pub fn saves(&self) -> larchdb::Result<Option<SaveSpan>> {
        self.saves.as_deref().map(str::parse).transpose()
    }

    pub fn except(&self) -> BTreeSet<Bytes> {
        self.except_keys.iter().map(|it| it.0.clone()).collect()
    }
}

impl Record for SavedWrite {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        record!(
            py,
            SavedWrite(self.commit.to_string(), self.save, PyBytes::new(py, &self.key), self.is_deletion)
        )
    }
}

fn tuple_of(py: Python<'_>, records: Vec<impl Record>) -> PyResult<Bound<'_, PyTuple>> {
    PyTuple::new(py, records.into_iter().map(|it| it.to_python(py)).collect::<PyResult<Vec<_>>>()?)
}

impl Record for ReviewPolicy {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        record!(py, Policy(self.deletes, self.deletes_percent, self.edits, PyTuple::new(py, self.members)?))
    }
}

impl Record for Hold {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        record!(py, Hold(self.commit.to_string(), self.author, self.reason.name(), self.reason.to_string()))
    }
}

impl Record for FieldCounts {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        record!(py, Counts(self.added, self.deleted, self.changed))
    }
}

impl Record for Division {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let Division {
            commit,
            saves,
            save_count,
            times: [began, ended],
            goes,
            stays,
            rewritten,
            is_in_doubt,
        } = self;
        let (commit, goes, stays) = (commit.to_string(), goes.to_python(py)?, stays.to_python(py)?);
        record!(
            py,
            Division(
                commit,
                saves.first,
                saves.last,
                save_count,
                began,
                ended,
                goes,
                stays,
                rewritten,
                is_in_doubt
            )
        )
    }
}

impl Record for HeldWork {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let HeldWork {
            hold: Hold { commit, author, reason },
            summary,
            keys,
            fields,
            waiting,
            is_crew_told,
            may_hide_saves,
            proposal,
        } = self;
        let proposal = proposal.map(|it| it.to_python(py)).transpose()?;
        let fields = fields.into_iter().map(|(name, counts)| Ok((name, counts.to_python(py)?)));
        let (fields, keys) = (fields.collect::<PyResult<BTreeMap<_, _>>>()?, keys.to_python(py)?);
        let (commit, why) = (commit.to_string(), reason.to_string());
        record!(
            py,
            Held(
                commit,
                author,
                reason.name(),
                why,
                summary.time,
                summary.message,
                keys,
                fields,
                waiting,
                is_crew_told,
                may_hide_saves,
                proposal
            )
        )
    }
}

impl Record for TakenBack {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let how = if self.is_rejection { "rejected" } else { "reverted" };
        record!(py, TakenBack(self.commit.to_string(), self.by, how, self.keys, self.message, self.heard))
    }
}

impl Record for Rejected {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let Rejected {
            rejection,
            author,
            commits,
            keys,
            still_held,
            merged_since,
            may_hide_saves,
            may_have_copies,
            divisions,
            writes,
        } = self;
        let rejection = rejection.map(|id| id.to_string());
        let copiers = PyTuple::new(py, may_have_copies.iter().map(ToString::to_string))?;
        let (divisions, writes) = (tuple_of(py, divisions)?, tuple_of(py, writes)?);
        record!(
            py,
            Rejected(
                rejection,
                author,
                commits,
                keys,
                still_held,
                merged_since,
                may_hide_saves,
                copiers,
                divisions,
                writes
            )
        )
    }
}

impl Record for Reverted {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let ids = |ids: &[larchdb::CommitId]| PyTuple::new(py, ids.iter().map(ToString::to_string));
        let (kept, outside) = (ids(&self.kept_withdrawals)?, ids(&self.dated_outside)?);
        record!(
            py,
            Reverted(
                ids(&self.commits)?,
                self.keys,
                kept,
                outside,
                self.earlier_saves,
                self.rewritten,
                tuple_of(py, self.writes)?
            )
        )
    }
}
