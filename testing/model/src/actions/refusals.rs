//! A command may say no only for a cause that holds, and that its message gives.

use larchdb::{CommitId, Error, ErrorKind};

use super::Scene;
use crate::violation::Checked;

/// Words of a refusal, and whether that cause holds.
pub type Cause = (&'static str, bool);

impl Scene<'_, '_> {
    /// `None` if the command was refused for one of the `causes`, or for a commit that is written off or is not here.
    pub fn unless_refused<T>(&self, outcome: larchdb::Result<T>, causes: &[Cause]) -> Checked<Option<T>> {
        let has_a_cause = |error: &Error| match error {
            Error::WrittenOff(id) => self.fleet.witness.written_off.contains(id),
            Error::MissingChange(id) => !self.fleet.machines[self.name].holds(id),
            _ => causes.iter().any(|&(words, holds)| holds && error.to_string().contains(words)),
        };
        match outcome {
            Err(error)
                if matches!(error.kind(), ErrorKind::Invalid | ErrorKind::NotFound | ErrorKind::Conflict)
                    && has_a_cause(&error) =>
            {
                Ok(None)
            }
            outcome => Ok(Some(outcome?)),
        }
    }

    pub fn lacks_the_change_of(&self, commit: CommitId) -> Cause {
        ("is no longer retained", !self.fleet.machines[self.name].holds(&commit))
    }
}
