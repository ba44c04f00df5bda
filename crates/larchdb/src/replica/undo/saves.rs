//! The log of moves as a second copy of a branch's saves.

use larch_store::Session;

use super::shared::part_of;
use super::{Form, MOST_MOVES, Move, prefix};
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
        if holder == commit {
            saves.extend(saves_of(session, found)?);
        }
    }
    Ok(saves)
}

/// The `wanted` saves that no commit holds yet, of a branch that has made so many `moves`, each with its move's number.
pub fn unsealed_saves(
    session: &Session,
    branch: &str,
    moves: u64,
    wanted: impl std::ops::RangeBounds<u64>,
) -> Result<Vec<(u64, Change)>> {
    let (oldest, mut saves) = (MOVES.starting_with(session, &prefix(branch)).next().transpose()?, Vec::new());
    let oldest = oldest.map_or(moves, |(place, _)| place.1.max(moves.saturating_sub(2 * MOST_MOVES)));
    for place in (oldest..moves).rev().map(|number| (branch.to_owned(), number)) {
        if HELD_BY.has(session, &place)? {
            break;
        }
        let Some(found) = MOVES.get(session, &place)?.filter(|_| wanted.contains(&place.1)) else { continue };
        saves.extend(saves_of(session, found)?.into_iter().rev().map(|save| (place.1, save)));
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
