//! Review before mainline. Which commits are held is part of their state, in [`commits`](super::commits).

use bytes::Bytes;
use larch_history::CommitId;

use super::schema;
use crate::replica::review::{Days, FreshStarts, HeardHolds, Notices, ReviewPolicy, Vouched};

schema! {
    [replica::review]
    /// What the fleet's depots hold for an operator, by the decisions among the facts.
    REVIEW_POLICY = "review/in-force", () => ReviewPolicy, Standing;
    /// On a depot, by author: how much of its work on its last few dates has merged.
    DAYS = "review/days/", String => Days, Derived;
    /// On a depot: where the latest acceptances, at any depot, started totals afresh.
    FRESH_STARTS = "review/fresh-starts", () => FreshStarts, Derived;
    /// What another depot had merged and this one had not, by that depot's key and a slot.
    VOUCHED = "review/vouched/", Bytes => Vouched, Derived, Drop;
    /// On a van: the holds that its work waits for, when a depot last said.
    HEARD_HOLDS = "review/heard", () => HeardHolds, Derived;
    /// By member: the last times that others took its work back. A device is told its own by whoever serves it.
    TAKEN_BACK = "review/taken-back/", String => Notices, Derived;
    /// Commits that passed a limit and were let through. Their authors' totals start afresh after them.
    APPROVED = "review/approved/", CommitId => (), Standing;

    [replica::recounts]
    /// What withdrawals have made of the edits of recent commits.
    RECOUNTS = "review/recounts/", CommitId => crate::replica::recounts::Recount, Derived;
}
