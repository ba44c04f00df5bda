//! Why a commit waits for an operator.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::CommitId;

/// A commit that a depot keeps out of mainline until an operator decides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The commit.
    pub commit: CommitId,
    /// Who made it.
    pub author: String,
    /// Why it is held.
    pub reason: HoldReason,
}

impl fmt::Display for Hold {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Hold { commit, author, reason } = self;
        write!(out, "commit {} by {author} is held for review, because {reason}", commit.short())
    }
}

/// Why a commit is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub enum HoldReason {
    /// The policy names its author, or its author's new key has brought back a written-off commit of a revoked one. Or it is
    /// in the format of Larch 0.1, and credits a side of a conflict to another member.
    Member,
    /// It brings its author's deletions of that day to so many. With 0, they may be the rest of a rejected wipe.
    Deletes(u64),
    /// It brings the keys that its author has deleted, overwritten or withdrawn that day to so many. With 0, its edits
    /// may be the rest of a rejected slip.
    Edits(u64),
    /// It writes keys again whose earlier writes were rejected, and its author had not heard of that.
    FollowsRejected,
}

impl HoldReason {
    // These are no variants of their own, since vans of every release must be able to read a reason.
    #[doc(hidden)]
    pub const REST_OF_DELETES: HoldReason = HoldReason::Deletes(0);
    #[doc(hidden)]
    pub const REST_OF_EDITS: HoldReason = HoldReason::Edits(0);

    /// `member`, `deletes`, `edits` or `follows_rejected`.
    pub fn name(self) -> &'static str {
        match self {
            HoldReason::Member => "member",
            HoldReason::Deletes(_) => "deletes",
            HoldReason::Edits(_) => "edits",
            HoldReason::FollowsRejected => "follows_rejected",
        }
    }
}

impl fmt::Display for HoldReason {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            HoldReason::REST_OF_DELETES => write!(out, "its deletions may be the rest of a rejected wipe"),
            HoldReason::REST_OF_EDITS => write!(out, "its edits may be the rest of a rejected slip"),
            HoldReason::Member => write!(
                out,
                "the fleet's policy holds all of that member's work, or some that its revoked key made was written off, \
                 or it puts another member's name on a side of a conflict"
            ),
            HoldReason::Deletes(total) => {
                write!(out, "it brings the day's deletions to {total}, which is over the fleet's limit")
            }
            HoldReason::Edits(total) => write!(
                out,
                "it brings the keys deleted or changed that day to {total}, which is over the fleet's limit"
            ),
            HoldReason::FollowsRejected => write!(out, "it builds on edits that have been rejected"),
        }
    }
}
