//! One move for several saves that shared a rewrite. It lists the keys of each, so that undo still takes back one.

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{Change, Version};
use larch_store::Session;

use super::{Caller, Form, Move, append_for};
use crate::Result;
use crate::replica::HeadEdit;

/// The ascending keys of each save, oldest first. No two saves have a key in common.
pub type Saves = Vec<Vec<Bytes>>;

/// Makes `after` the branch's working version, as one move for all the `saves` that made it.
pub fn save_shared(edit: &mut HeadEdit, after: Version, saves: Saves, callers: Vec<Caller>) -> Result<()> {
    let change = Change { before: edit.head.working, after };
    if change.before != after {
        edit.log_shared_saves(after, &saves)?;
        append_for(callers, edit, Form::Shared { is_whole: true, saves }, change);
        edit.head.working = after;
    }
    Ok(())
}

/// The newest save of a move, and the move without it if that holds another.
pub fn split_last(session: &Session, found: Move) -> Result<(Move, Option<Move>)> {
    let Form::Shared { is_whole, saves } = &found.form else { return Ok((found, None)) };
    let (mut real, mut callers) = (Vec::new(), Vec::new());
    for (at, keys) in saves.iter().enumerate() {
        // A save that changed nothing is no move when it is made alone, either.
        if found.change.touches(session, keys)?.contains(&true) {
            real.push(keys.clone());
            callers.extend(found.callers.get(at));
        }
    }
    let change = part_of(session, found.change, &real.pop().unwrap_or_default())?;
    let last = Move { time: found.time, callers: Vec::from_iter(callers.pop()), form: Form::Trimmed, change };
    Ok((
        last,
        (!real.is_empty()).then_some(Move {
            form: Form::Shared { is_whole: *is_whole, saves: real },
            callers,
            ..found
        }),
    ))
}

/// What `change` does to the ascending `keys`.
pub fn part_of(session: &Session, change: Change, keys: &[Bytes]) -> Result<Change> {
    let updates: Vec<_> = change.updates_of(session, keys)?.flatten_ok().try_collect()?;
    Change::default().with(session, &updates)
}
