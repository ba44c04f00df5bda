//! Whose save an undo would take back. Several programs can share a branch, which has one log of moves.

use std::fmt;

use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize};

use super::Move;
use crate::replica::{HeadEdit, Snapshot};
use crate::{Error, Result};

const NAMED_KEYS: usize = 3;

/// The way by which a save reaches a branch. See [`Branch::through`](crate::Branch::through).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interface {
    /// A Rust or Python program.
    #[default]
    Library,
    /// The `larch` command.
    CommandLine,
    /// The HTTP API.
    Http,
    /// The status page.
    Page,
}

impl fmt::Display for Interface {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Interface::Library => "a Rust or Python program",
            Interface::CommandLine => "the command line",
            Interface::Http => "an HTTP client",
            Interface::Page => "the status page",
        })
    }
}

/// The record of a move that Larch 0.3 made ends before this field.
pub(super) fn if_recorded<'de, D: Deserializer<'de>>(rest: D) -> Result<Option<Interface>, D::Error> {
    Ok(Option::deserialize(rest).ok().flatten())
}

/// Refuses a move that came by another interface than the edit, since nobody has chosen to drop that.
pub(super) fn require_own(edit: &HeadEdit, last: &Move) -> Result<()> {
    let Some(other) = last.interface.filter(|it| *it != edit.interface) else { return Ok(()) };
    let (last, _) = super::shared::split_last(&edit.session, last.clone())?;
    let keys = last.change.updates(&edit.session).take(NAMED_KEYS);
    let keys = keys
        .map_ok(|it| format!("\"{}\"", it.key.escape_ascii()))
        .process_results(|mut all| all.join(", "))?;
    let what = if keys.is_empty() { "merge".into() } else { format!("save, whose keys include {keys},") };
    let stamp = Snapshot::of_branch(edit.session.clone(), edit.head.clone(), &edit.name)?.stamp();
    Err(Error::Invalid(format!(
        "the last {what} came to {} from {other}, so it may not be yours; to take it back even so, add --expect {stamp}",
        edit.name
    )))
}
