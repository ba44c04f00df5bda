//! The log of moves as a second copy of a branch's saves.

use larch_store::Session;

use super::shared::part_of;
use super::{Form, prefix};
use crate::Result;
use crate::history::{Change, CommitId};
use crate::replica::rescue::unless_damaged;
use crate::tables::{HELD_BY, MOVES};

/// The saves that `commit` holds, or else those that none holds yet, oldest first. The oldest may be gone.
pub fn saves_in(session: &Session, branch: &str, commit: Option<CommitId>) -> Result<Vec<Change>> {
    let holders = HELD_BY.starting_with(session, &prefix(branch)).collect::<Result<Vec<_>>>()?;
    let mut saves = Vec::new();
    for item in MOVES.starting_with(session, &prefix(branch)) {
        let (place, found) = item?;
        let holder = holders.iter().find(|(newest, _)| *newest >= place).map(|(_, holder)| *holder);
        match found.form {
            _ if holder != commit => {}
            Form::Whole | Form::Trimmed | Form::Bulk => saves.push(found.change),
            Form::Shared { saves: shared, .. } => {
                for keys in shared {
                    saves.extend(unless_damaged(part_of(session, found.change, &keys))?);
                }
            }
            _ => {}
        }
    }
    Ok(saves)
}
