//! The ways in which a history can go wrong.

use std::fmt;

/// A kind of wrong result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Fault {
    /// An acknowledged write is gone, though nobody replaced or withdrew it.
    Lost,
    /// What was replaced, withdrawn or undone is back, and no conflict says so.
    CameBack,
    /// A conflict has a side that somebody had seen and replaced, or that nobody wrote.
    FalseConflict,
    /// A conflict was settled by a write that did not say so.
    SettledUnasked,
    /// A branch does not show what its crew has just done.
    WrongView,
    /// A depot's history of a key ends with a state that its mainline does not have.
    FalseHistory,
    /// The same commits made two mainlines.
    Order,
    /// Work that survives never reaches mainline.
    Stuck,
    /// A depot talked to a key that it had revoked, though no ruling had been made.
    LetIn,
    /// Work that the fleet's policy holds reached a mainline, though no operator accepted it.
    Unreviewed,
    /// A command failed, or panicked, with no cause.
    Failed,
}

/// A wrong result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Its kind.
    pub fault: Fault,
    /// What was seen.
    pub detail: String,
}

pub type Checked<T = ()> = Result<T, Violation>;

impl Fault {
    pub(crate) fn unless(self, is_right: bool, detail: impl FnOnce() -> String) -> Checked {
        if is_right { Ok(()) } else { Err(self.with(detail())) }
    }

    pub(crate) fn with(self, detail: impl ToString) -> Violation {
        Violation { fault: self, detail: detail.to_string() }
    }
}

impl From<larchdb::Error> for Violation {
    fn from(error: larchdb::Error) -> Violation {
        Fault::Failed.with(error)
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:?}: {}", self.fault, self.detail)
    }
}
