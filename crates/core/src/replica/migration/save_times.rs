//! 0.1 knew when a save was made only from the log for undo.

use larch_history::Change;
use larch_store::{Batch, Session};
use larch_tree::Tree;
use serde::{Deserialize, Serialize};

use crate::replica::save_times::SaveTimes;
use crate::tables::{HELD_BY, MOVES_OF_FORMAT_1, Stored};
use crate::{Result, tables};

#[derive(Clone, Serialize, Deserialize)]
pub struct Move {
    time: u64,
    #[serde(skip)]
    change: Change,
}

impl Stored for Move {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.change.trees_mut().collect()
    }
}

/// Where the log no longer shows which move was the first since the last commit, the span is too wide.
pub fn date_unsealed_saves(session: &Session, batch: &mut Batch) -> Result<()> {
    for item in tables::BRANCHES.all(session) {
        let (branch, head) = item?;
        let mut times = None;
        for number in (0..head.moves).rev().take_while(|_| head.has_saves()) {
            let key = (branch.clone(), number);
            let Some(Move { time, change }) = MOVES_OF_FORMAT_1.get(session, &key)? else { break };
            if times.is_some() && HELD_BY.has(session, &key)? {
                break;
            }
            times = Some(SaveTimes { first: time, last: times.map_or(time, |it: SaveTimes| it.last) });
            if change.before == head.sealed {
                break;
            }
        }
        if times.is_some() {
            SaveTimes::store(session, batch, &branch, times)?;
        }
    }
    Ok(())
}
