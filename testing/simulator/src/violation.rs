//! The ways in which a run can fail.

use std::fmt;

/// A rule that the fleet must keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// A branch holds every acknowledged save, and a commit holds exactly the saves that it seals.
    SavesSurvive,
    /// Every head is whole, and a replica opens and answers unless its disk is failing.
    HeadsAreWhole,
    /// Neither a mainline nor a branch ever loses a commit.
    CommitsStay,
    /// The same commits make the same mainline.
    OrderIsIrrelevant,
    /// A key holds every write that nobody replaced or withdrew, and no other.
    WritesStand,
    /// A depot keeps every change, and a van keeps its own until depots have it.
    ChangesAreKept,
    /// An acknowledged attachment is named in mainline, and its bytes reach two depots, or the only one.
    FilesAreKept,
    /// A sync that succeeds has delivered the replica's commits.
    SyncDelivers,
    /// After a wait succeeds, depots have all the van's work unless one was lost meanwhile, and a current van has a depot's.
    WaitsAreTrue,
    /// A bundle brings its maker's commits, a fresh reply fits, and one that is refused changes nothing.
    BundlesDeliver,
    /// A key that a replica knows to be revoked has no power there, unless a ruling names it.
    RevokedStayOut,
    /// A slip is in no mainline unless it was accepted or its rejection is there too, and that spares its good edits.
    SlipsAreHeld,
    /// While a sound route is left, work arrives: whatever else is empty, full, held, hung or cut off.
    NightsEnd,
    /// A slow, cut-off or lost depot makes a night only so much longer.
    FailuresCostLittle,
    /// Busy depots that are linked pass through one chain of mainlines, keep up with it, and end their steps alike.
    OneChain,
    /// Once the faults end, everyone reaches one mainline that holds all surviving work.
    Converges,
    /// After that nothing is written, sent or retried, and no task ever spins.
    GoesQuiet,
    /// A device equals its ranges of the mainline that it names, and answers for no other key.
    SlicesAreTrue,
    /// A limited member holds no key beyond its limits.
    LimitsHold,
    /// Nothing panics.
    NoPanic,
}

/// A broken rule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which rule.
    pub check: Check,
    /// What was seen.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:?}: {}", self.check, self.detail)
    }
}

/// Why a look at a replica did not pass.
pub enum Problem {
    Broken(Violation),
    /// Only a failing disk excuses this.
    Unreadable(larchdb::Error),
}

pub type Checked<T = ()> = Result<T, Problem>;

impl From<larchdb::Error> for Problem {
    fn from(error: larchdb::Error) -> Problem {
        Problem::Unreadable(error)
    }
}

impl From<larch_model::Violation> for Problem {
    fn from(verdict: larch_model::Violation) -> Problem {
        Problem::of(Check::WritesStand, verdict.to_string())
    }
}

impl Problem {
    pub fn of(check: Check, detail: String) -> Problem {
        Problem::Broken(Violation { check, detail })
    }
}

impl Check {
    pub(crate) fn require(self, holds: bool, detail: impl FnOnce() -> String) -> Checked {
        if holds { Ok(()) } else { Err(Problem::of(self, detail())) }
    }
}
