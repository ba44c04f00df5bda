//! What a depot's mainline made of the writes to one key, where those met others.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::past::{self, Past};
use larch_history::{CommitId, Ledger, Sight, State};
use larch_store::Session;

use crate::Result;
use crate::replica::dates::arrivals::{Order, Place};
use crate::replica::dates::ledger_of_arrival;
use crate::replica::timeline::Timeline;

/// Each state is worked out from all earlier writers, so a whole history would cost their square or more.
const MOST_TO_SETTLE: usize = 128;

/// What mainline held after one write.
pub enum After {
    /// What it wrote, or else mainline took a later write in the same step.
    AsWritten,
    Settled(State),
    /// That, if a step ended with it.
    Perhaps(State),
    Unknown,
}

/// All the merged writers of a key, in the order that this depot took them.
pub struct Merges {
    writers: Vec<CommitId>,
    placed: Vec<(Place, CommitId)>,
    /// The last writer of each step, unless it was made on a mainline that had all before it.
    contested: BTreeSet<CommitId>,
    /// As [`Timeline::last_cloned`].
    cloned: u64,
}

impl Merges {
    pub fn of(sight: &Sight, ledger: Ledger, key: &[Bytes; 1]) -> Result<Merges> {
        let (session, order) = (sight.session, Order::read(sight.session)?);
        let writers = Past::merged(sight, ledger)?.writers(sight, key)?.remove(0).into_iter();
        let mut placed: Vec<_> =
            writers.map(|id| order.place_of(session, id).map(|it| (it, id))).try_collect()?;
        placed.sort();
        // A ledger that lists a writer lists all that the writer's own did, so each is looked up about once.
        let (mut unseen, mut contested) = (Vec::new(), BTreeSet::new());
        let cloned = Timeline::last_cloned(session)?;
        let mut has_whole_writes = false;
        // Where the steps are not known, any write may have ended one.
        for step in
            placed.chunk_by(|(one, _), (other, _)| one.arrival == other.arrival && one.arrival > Some(cloned))
        {
            for &(_, id) in step {
                let seen = sight.commit(id)?.ledger;
                while unseen.last().map_or(Ok(false), |&other| seen.has_merged(session, other))? {
                    unseen.pop();
                }
                unseen.push(id);
                has_whole_writes |= !sight.commit(id)?.commit.merges_fields;
            }
            let (_, last) = step[step.len() - 1];
            let held = sight.commit(last)?;
            // Such a join has the older sides worked out again by field, which can give more of them.
            let cuts_older_sides = has_whole_writes
                && held.commit.merges_fields
                && held.change.after.conflicts.get_unloaded(session, &key[0])?.is_some();
            has_whole_writes &= !held.commit.merges_fields;
            if unseen.len() > 1 || cuts_older_sides || sight.has_lost_ancestor(&held)? {
                contested.insert(last);
            }
        }
        Ok(Merges { writers: placed.iter().map(|(_, id)| *id).collect(), placed, contested, cloned })
    }

    pub fn all(&self) -> BTreeSet<CommitId> {
        self.writers.iter().copied().collect()
    }

    /// Those that follow `commit` in the log.
    pub fn before(&self, session: &Session, commit: CommitId) -> Result<&[CommitId]> {
        let place = (Order::read(session)?.place_of(session, commit)?, commit);
        Ok(&self.writers[..self.placed.partition_point(|it| *it < place)])
    }

    /// The writers that mainline took after `writer`, in the same step.
    pub fn rest_of_step(&self, session: &Session, writer: CommitId) -> Result<&[CommitId]> {
        let at = self.before(session, writer)?.len();
        let step = self.placed.get(at).and_then(|(it, _)| it.arrival).filter(|it| *it > self.cloned);
        let end = self.placed.partition_point(|(it, _)| step.is_some() && it.arrival <= step);
        Ok(self.writers.get(at + 1..end).unwrap_or_default())
    }

    pub fn after(&self, sight: &Sight, key: &Bytes, writer: CommitId) -> Result<After> {
        if !self.contested.contains(&writer) {
            return Ok(After::AsWritten);
        }
        let Some(place) = self.writers.iter().take(MOST_TO_SETTLE).position(|id| *id == writer) else {
            return Ok(After::Unknown);
        };
        let writers = self.writers[..=place].iter().copied().collect();
        // The steps of a first copy are not those that mainline took, so they count as one.
        let step_of = |place: usize| Some(self.placed.get(place)?.0.arrival?.max(self.cloned));
        let Some(arrival) = step_of(place).filter(|&it| step_of(place + 1) != Some(it)) else {
            return past::settled(sight, key, &writers).map(After::Perhaps);
        };
        // A commit that came later may doubt one of these, or may be one that was written off then.
        match ledger_of_arrival(sight.session, arrival)? {
            Some(then) => past::settled(&Sight::new(sight.session, &[]).within(then), key, &writers),
            None => return Ok(After::Unknown),
        }
        .map(After::Settled)
    }
}
