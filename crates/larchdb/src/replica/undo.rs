//! The local log of a branch's moves.

use larch_store::{Batch, Session};
use larch_tree::Tree;
use serde::{Deserialize, Serialize};

use super::{Branch, HeadEdit, Replica, Snapshot, current};
use crate::history::{Change, CommitId, Stored, Table, merge_three_way};
use crate::{Error, Result};

const MOST_MOVES: u64 = 1000;
/// How many moves a collection swaps while saves wait for it.
const MOVES_PER_TURN: usize = 128;
const MOVES: Table<(String, u64), Move> = Table::new("undo/");
/// On the default branch: the commit that holds a move, and the moves below it down to the next entry.
const HELD_BY: Table<(String, u64), CommitId> = Table::new("undo-held/");

#[derive(Clone, Serialize, Deserialize)]
struct Move {
    time: u64,
    /// A move starts as its two whole versions, which costs a save nothing. Collection cuts it down.
    is_trimmed: bool,
    #[serde(skip)]
    change: Change,
}

impl Stored for Move {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.change.trees_mut().collect()
    }
}

impl Branch {
    /// Takes back the newest save or merge that has not been taken back, up to 1,000 of them. Work that
    /// came from mainline since then stays, and where it changed the same key the key is a conflict.
    ///
    /// The default branch refuses once mainline has the move, since undoing it would change the whole
    /// fleet's data. [`revert`](Branch::revert) does that, for a commit that you name.
    pub fn undo(&self) -> Result<Snapshot> {
        self.update(|edit| {
            let key = (self.name.clone(), edit.head.moves.wrapping_sub(1));
            release(edit, &key)?;
            let last = MOVES.get(&edit.session, &key)?;
            let last =
                last.ok_or_else(|| Error::Invalid(format!("nothing is left to undo on {}", self.name)))?;
            edit.head.working = if edit.head.working == last.change.after && !last.is_trimmed {
                last.change.before
            } else {
                merge_three_way(&edit.session, edit.head.working, last.change.reversed())?
            };
            edit.head.moves = key.1;
            MOVES.remove(&mut edit.batch, &key);
            Ok(())
        })
    }
}

/// Notes that `commit` holds the branch's moves so far, apart from those that earlier commits hold.
pub fn note_held(edit: &mut HeadEdit, branch: &str, commit: CommitId) -> Result<()> {
    let Some(newest) = edit.head.moves.checked_sub(1) else { return Ok(()) };
    for item in HELD_BY.all(&edit.session) {
        let (key, _) = item?;
        if newest.saturating_sub(key.1) < MOST_MOVES {
            break;
        }
        HELD_BY.remove(&mut edit.batch, &key);
    }
    hold_if_free(edit, &(branch.into(), newest), commit)
}

fn hold_if_free(edit: &mut HeadEdit, key: &(String, u64), commit: CommitId) -> Result<()> {
    if !HELD_BY.has(&edit.session, key)? {
        HELD_BY.set(&mut edit.batch, key, &commit);
    }
    Ok(())
}

/// Parts the newest move from the commit that holds it, unless mainline has that commit.
fn release(edit: &mut HeadEdit, key: &(String, u64)) -> Result<()> {
    let Some(commit) = HELD_BY.get(&edit.session, key)? else { return Ok(()) };
    if current(&edit.session)?.mainline.ledger.lists(&edit.session, commit)? {
        return Err(Error::Invalid(format!(
            "the last save or merge on {} is in mainline already; to take it back for the whole fleet, revert {}",
            key.0,
            commit.short()
        )));
    }
    HELD_BY.remove(&mut edit.batch, key);
    key.1.checked_sub(1).map_or(Ok(()), |below| hold_if_free(edit, &(key.0.clone(), below), commit))
}

pub fn push(batch: &mut Batch, branch: &str, number: u64, change: Change, time: u64) {
    MOVES.set(batch, &(branch.into(), number), &Move { time, is_trimmed: false, change });
    if let Some(oldest) = number.checked_sub(MOST_MOVES) {
        MOVES.remove(batch, &(branch.into(), oldest));
    }
}

pub fn forget(batch: &mut Batch, session: &Session, branch: &str) -> Result<()> {
    for item in MOVES.starting_with(session, &[branch.as_bytes(), &[0]].concat()) {
        MOVES.remove(batch, &item?.0);
    }
    Ok(())
}

/// The newest move that mainline has. Undo cannot reach it, nor any below it.
fn newest_in_mainline(session: &Session) -> Result<Option<(String, u64)>> {
    let ledger = current(session)?.mainline.ledger;
    for (key, commit) in HELD_BY.all(session).collect::<Result<Vec<_>>>()?.into_iter().rev() {
        if ledger.lists(session, commit)? {
            return Ok(Some(key));
        }
    }
    Ok(None)
}

/// Drops moves that are out of reach or from before `oldest`, and makes the rest keep only the keys
/// that they changed. A bulk move cannot be cut down, so it goes if it is from before `oldest_bulk`.
pub fn trim(replica: &Replica, oldest: u64, oldest_bulk: u64) -> Result<()> {
    let session = replica.session()?;
    let (mut trimmed, barrier) = (Vec::new(), newest_in_mainline(&session)?);
    for item in MOVES.all(&session) {
        let (key, found) = item?;
        if found.time < oldest || barrier.as_ref().is_some_and(|last| last.0 == key.0 && last.1 >= key.1) {
            trimmed.push((key, found.change, None));
        } else if !found.is_trimmed {
            let cut = Change::between(&session, found.change.before, found.change.after)?;
            if !cut.bulk {
                trimmed.push((
                    key,
                    found.change,
                    Some(Move { is_trimmed: true, change: cut.change, ..found }),
                ));
            } else if found.time < oldest_bulk {
                trimmed.push((key, found.change, None));
            }
        }
    }
    // Saves go on meanwhile, so each branch is locked only to swap in the moves that still stand.
    session.prepare(
        trimmed
            .iter()
            .flat_map(|(.., kept)| kept)
            .flat_map(|kept| [kept.change.before, kept.change.after])
            .flat_map(|version| version.trees()),
    )?;
    for moves in
        trimmed.chunk_by(|left, right| left.0.0 == right.0.0).flat_map(|all| all.chunks(MOVES_PER_TURN))
    {
        let _turn = replica.lock_branch(&moves[0].0.0)?;
        let (latest, mut batch) = (replica.session()?, Batch::default());
        for (key, change, replacement) in moves {
            match (MOVES.get(&latest, key)?, replacement) {
                (Some(found), Some(replacement)) if found.change == *change => {
                    MOVES.set(&mut batch, key, replacement)
                }
                (Some(found), None) if found.change == *change => MOVES.remove(&mut batch, key),
                _ => {}
            }
        }
        latest.commit(batch)?;
    }
    Ok(())
}
