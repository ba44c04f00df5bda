//! Every state that a session may be reading in one log.

use super::Position;
use super::frame::{Commit, Cursor, Kind};
use crate::catalog::{Catalog, Update};
use crate::directory::{Directory, read_range};
use crate::{Access, Result};

/// A catalog, and the updates that followed it.
#[derive(Default)]
pub(crate) struct History {
    pub first: Catalog,
    pub updates: Vec<Update>,
}

impl History {
    /// Reads a log up to `end`. States that were already replaced at `oldest` are left out.
    pub fn read(directory: &Directory, oldest: Position, end: Position) -> Result<History> {
        let name = end.log.name();
        let corrupt = || directory.corrupt(&name, "a frame of the log is unreadable");
        let bytes = read_range(&*directory.open(&name, Access::Read)?, 0, end.offset)?;
        let (mut history, mut reached) = (History::default(), 0);
        for frame in Cursor::start(end.log).frames(&bytes, end.offset) {
            if frame.kind == Kind::Commit {
                let Commit { update, .. } = Commit::decode(frame.body).map_err(|_| corrupt())?;
                if reached == 0 || frame.after.at <= oldest {
                    history.first.apply(update);
                } else {
                    history.updates.push(update);
                }
            }
            reached = frame.after.at.offset;
        }
        if reached == end.offset { Ok(history) } else { Err(corrupt()) }
    }
}
