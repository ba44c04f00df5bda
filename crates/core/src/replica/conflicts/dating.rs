//! The commits behind the sides of conflicts, and when they were saved. A side names its commits, and their summaries have the times.

use std::collections::HashMap;

use itertools::Itertools;
use larch_history::{HeldCommit, start_of_id};
use larch_store::Session;
use parking_lot::Mutex;

use crate::replica::current;
use crate::replica::rescue::unless_damaged;
use crate::replica::save_times::SaveTimes;
use crate::tables::COMMITS;
use crate::{CommitId, Result, Side, State, Summary, Update};

const MOST_REMEMBERED: usize = 100_000;

/// Remembers the commits that it has looked up, since each is behind many conflicts.
#[derive(Default)]
pub struct Dating(Mutex<HashMap<String, Option<(CommitId, SaveTimes)>>>);

impl Dating {
    /// The id and the times of the commit that a side names, if it is known here.
    fn find(&self, session: &Session, short_id: &String) -> Result<Option<(CommitId, SaveTimes)>> {
        let mut known = self.0.lock();
        if known.len() > MOST_REMEMBERED {
            known.clear();
        }
        if !known.contains_key(short_id) {
            known.insert(short_id.clone(), look_up(session, short_id)?);
        }
        Ok(known[short_id])
    }

    /// The commit that a side names, if its change is here.
    pub fn commit(&self, session: &Session, short_id: &String) -> Result<Option<HeldCommit>> {
        self.find(session, short_id)?.map_or(Ok(None), |(id, _)| COMMITS.get(session, &id))
    }

    /// The bounds on when `commits` last saved a key that they all wrote, unless there are none, or one is not known here.
    pub fn last_save(&self, session: &Session, commits: &[String]) -> Result<Option<SaveTimes>> {
        let found =
            commits.iter().map(|commit| self.find(session, commit)).collect::<Result<Option<Vec<_>>>>()?;
        let later =
            |a: SaveTimes, b: SaveTimes| SaveTimes { first: a.first.max(b.first), last: a.last.max(b.last) };
        Ok(found.into_iter().flatten().map(|(_, times)| times).reduce(later))
    }

    /// `side` with its commits named as everywhere else. A conflict stores only their starts.
    pub fn with_whole_ids(&self, session: &Session, mut side: Side) -> Result<Side> {
        for commit in &mut side.commits {
            if let Some((id, _)) = unless_damaged(self.find(session, commit))?.flatten() {
                *commit = id.to_string();
            }
        }
        Ok(side)
    }

    /// The same for each side of `state`. It is only for showing: replicas must store the very same bytes.
    pub fn shown(&self, session: &Session, state: State) -> Result<State> {
        state.try_map_sides(|side| self.with_whole_ids(session, side))
    }

    /// The same for both states.
    pub fn shown_update(&self, session: &Session, Update { key, old, new }: Update) -> Result<Update> {
        Ok(Update { key, old: self.shown(session, old)?, new: self.shown(session, new)? })
    }
}

fn look_up(session: &Session, short_id: &str) -> Result<Option<(CommitId, SaveTimes)>> {
    let Some(start) = start_of_id(short_id) else { return Ok(None) };
    let times = |summary: &Summary| SaveTimes { first: summary.first_saved(), last: summary.time };
    let merged =
        current(session)?.mainline.ledger.commits(session, &start).map_ok(|(id, it)| (id, times(&it)));
    let pending =
        || COMMITS.starting_with(session, &start).map_ok(|(id, it)| (id, times(&it.commit.summary))).next();
    { merged }.next().or_else(pending).transpose()
}
