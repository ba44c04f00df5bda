//! The handlers. Each is a call or two on [`Replica`](crate::Replica).

pub mod attachments;
pub mod changes;
pub mod conflicts;
pub mod find;
pub mod history;
pub mod links;
pub mod names;
pub mod read;
pub mod review;
pub mod scope;
pub mod value;
pub mod watch;
pub mod working_copy;
pub mod write;

use super::reply::{self, Reply};
use crate::rows::{Row, source_row, version_row};
use crate::{Branch, Snapshot};

/// Says how a save left the branch.
fn saved(row: Row, branch: &Branch, version: &Snapshot) -> Reply {
    reply::json_from(version, version_row(row.with("branch", branch.name()), version))
}

/// Adds the version that a read came from.
fn read_from(version: &Snapshot, row: Row) -> Reply {
    reply::json_from(version, source_row(row, version))
}
