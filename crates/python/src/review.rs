//! The results of review, as the classes of `larchdb.records`.

use std::collections::BTreeMap;

use larchdb::{Division, FieldCounts, HeldWork, Hold, Rejected, Reverted, ReviewPolicy, TakenBack};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyTuple, PyType};

use crate::records::{Made, Record, record};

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
        } = self;
        let rejection = rejection.map(|id| id.to_string());
        let copiers = PyTuple::new(py, may_have_copies.iter().map(ToString::to_string))?;
        let divisions = divisions.into_iter().map(|it| it.to_python(py));
        let divisions = PyTuple::new(py, divisions.collect::<PyResult<Vec<_>>>()?)?;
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
                divisions
            )
        )
    }
}

impl Record for Reverted {
    fn to_python(self, py: Python<'_>) -> Made<'_> {
        let ids = |ids: &[larchdb::CommitId]| PyTuple::new(py, ids.iter().map(ToString::to_string));
        let (kept, outside) = (ids(&self.kept_withdrawals)?, ids(&self.dated_outside)?);
        record!(py, Reverted(ids(&self.commits)?, self.keys, kept, outside))
    }
}
