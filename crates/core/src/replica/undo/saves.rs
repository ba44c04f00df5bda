//! The log of moves as a second copy of a branch's saves.

use larch_history::{Change, CommitId};
use larch_store::Session;

use super::shared::part_of;
use super::{Form, Move, prefix};
use crate::Result;
use crate::replica::rescue::unless_damaged;
use crate::tables::{HELD_BY, MOVES};

/// The saves that `commit` holds, or else those that none holds yet, oldest first. The oldest may be gone.
pub fn saves_in(session: &Session, branch: &str, commit: Option<CommitId>) -> Result<Vec<Change>> {
    Ok(timed_saves_in(session, branch, commit)?.into_iter().map(|(_, save)| save).collect())
}

/// The same, each with its time.
pub fn timed_saves_in(
    session: &Session,
    branch: &str,
    commit: Option<CommitId>,
) -> Result<Vec<(u64, Change)>> {
    let holders = HELD_BY.starting_with(session, &prefix(branch)).collect::<Result<Vec<_>>>()?;
    let mut saves = Vec::new();
    for item in MOVES.starting_with(session, &prefix(branch)) {
        let (place, found) = item?;
        let holder = holders.iter().find(|(newest, _)| *newest >= place).map(|(_, holder)| *holder);
        if holder == commit {
            let time = found.time;
            saves.extend(saves_of(session, found)?.into_iter().map(|save| (time, save)));
        }
    }
    Ok(saves)
}

/// The last saves that no commit holds yet, of a branch that has made so many `moves`. Oldest first, each with its time.
pub fn unsealed_saves(session: &Session, branch: &str, moves: u64) -> Result<Vec<(u64, Change)>> {
    let mut saves = Vec::new();
    for place in (0..moves).rev().map(|number| (branch.to_owned(), number)) {
        let Some(found) = MOVES.get(session, &place)? else { break };
        if HELD_BY.has(session, &place)? || found.form.is_format_1() {
            break;
        }
        let time = found.time;
        saves.extend(saves_of(session, found)?.into_iter().rev().map(|save| (time, save)));
    }
    saves.reverse();
    Ok(saves)
}

fn saves_of(session: &Session, Move { form, change, .. }: Move) -> Result<Vec<Change>> {
    match form {
        Form::Whole | Form::Trimmed | Form::Bulk => Ok(vec![change]),
        Form::Shared { saves, .. } => saves
            .iter()
            .filter_map(|keys| unless_damaged(part_of(session, change, keys)).transpose())
            .collect(),
        _ => Ok(Vec::new()),
    }
}
