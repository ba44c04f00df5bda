//! When the sides of conflicts were saved. A side names its commits, and their summaries have the times.

use std::collections::HashMap;

use itertools::Itertools;
use larch_store::Session;
use parking_lot::Mutex;

use crate::Result;
use crate::replica::current;
use crate::tables::COMMITS;

const MOST_REMEMBERED: usize = 100_000;

/// Remembers the commits that it has looked up, since each is behind many conflicts.
#[derive(Default)]
pub struct Dating(Mutex<HashMap<String, Option<u64>>>);

impl Dating {
    /// The time of the last of `commits`, unless there are none, or one is not known here.
    pub fn latest(&self, session: &Session, commits: &[String]) -> Result<Option<u64>> {
        let (mut known, mut latest) = (self.0.lock(), None);
        if known.len() > MOST_REMEMBERED {
            known.clear();
        }
        for commit in commits {
            if !known.contains_key(commit) {
                known.insert(commit.clone(), time_of(session, commit)?);
            }
            let Some(time) = known[commit] else { return Ok(None) };
            latest = latest.max(Some(time));
        }
        Ok(latest)
    }
}

fn time_of(session: &Session, short_id: &str) -> Result<Option<u64>> {
    let start = short_id.split_once('-').and_then(|(height, digits)| {
        Some([&height.parse::<u32>().ok()?.to_be_bytes()[..], &hex::decode(digits).ok()?].concat())
    });
    let Some(start) = start else { return Ok(None) };
    let merged = current(session)?.mainline.ledger.commits(session, &start).map_ok(|(_, it)| it.time);
    let pending = || COMMITS.starting_with(session, &start).map_ok(|(_, it)| it.commit.summary.time).next();
    { merged }.next().or_else(pending).transpose()
}
