//! The rule behind every merge of commits: a key holds the values of its latest writes, those that
//! no other write to it has seen. The result depends on the set of commits, never on their order.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;

use super::fields::merge_fields;
use super::sight::Sight;
use super::writes::{Part, Write};
use super::{CommitId, Ledger, Side, State, Update, Writers};
use crate::Result;

/// Everything known to have written one key: the commits being merged, and earlier ones.
pub struct Contest {
    /// There is at least one.
    pub writes: Vec<Write>,
    pub earlier: Vec<CommitId>,
}

impl Contest {
    /// A contest for each key of `part`, with no earlier writers yet.
    pub fn among(part: Part) -> Vec<Contest> {
        let mut contests: Vec<Contest> = Vec::with_capacity(part.len());
        for write in part {
            match contests.last_mut().filter(|last| *last.key() == write.key) {
                Some(contest) => contest.writes.push(write),
                None => contests.push(Contest { writes: vec![write], earlier: Vec::new() }),
            }
        }
        contests
    }

    pub fn key(&self) -> &Bytes {
        &self.writes[0].key
    }

    pub fn writers(&self) -> impl Iterator<Item = CommitId> {
        self.writes.iter().map(|write| write.commit).chain(self.earlier.iter().copied())
    }

    pub fn update_by(&self, sight: &Sight, writer: CommitId) -> Result<Update> {
        // Commits nearly always come in the order of their ids, and a miss only costs a read.
        if let Ok(index) = self.writes.binary_search_by_key(&writer, |write| write.commit)
            && let Some(update) = &self.writes[index].update
        {
            return Ok(update.clone());
        }
        let (change, key) = (sight.commit(writer)?.change, self.key().clone());
        let (old, new) =
            (change.before.state(sight.session, &key)?, change.after.state(sight.session, &key)?);
        Ok(Update { key, old, new })
    }

    /// The key's state: the values of its latest writes, and the sides in `also`. On mainline,
    /// `merged` is the ledger that holds the earlier writers, of which this may know only some.
    pub fn settle(
        mut self,
        sight: &Sight,
        mut also: Vec<Side>,
        merged: Option<Ledger>,
    ) -> Result<(Bytes, State)> {
        if self.writes.len() == 1 && self.earlier.is_empty() && also.is_empty() {
            let kept = self.writes[0].update.take();
            let Update { key, new, .. } =
                kept.map_or_else(|| self.update_by(sight, self.writes[0].commit), Ok)?;
            return Ok((key, new));
        }
        let latest = sight.latest(self.writers())?;
        let mut merges_fields = also.is_empty();
        for &writer in &latest {
            let held = sight.commit(writer)?;
            merges_fields &= held.commit.merges_fields;
            also.extend(self.update_by(sight, writer)?.new.sides(Some(held.author())));
        }
        let mut state = State::from_sides(also);
        if merges_fields && state.is_conflict() {
            let writes = self.diverging_writes(sight, &latest, merged)?;
            state = merge_fields(sight, &writes)?.map_or(state, |value| State::Settled(Some(value)));
        }
        Ok((self.key().clone(), state))
    }

    /// Every write to the key that one of `latest` had not seen, ascending.
    fn diverging_writes(
        &self,
        sight: &Sight,
        latest: &[CommitId],
        merged: Option<Ledger>,
    ) -> Result<Vec<(CommitId, Update)>> {
        let mut writers = BTreeSet::from_iter(self.writers());
        if let Some(merged) = merged {
            let (mut ledgers, mut unseen) = (BTreeSet::new(), BTreeSet::new());
            for &writer in latest {
                let seen = sight.commit(writer)?.ledger;
                if ledgers.insert(seen.hash()) {
                    unseen.extend(seen.difference(sight.session, merged)?.gained);
                }
            }
            writers.extend(
                Writers::indexed(sight, unseen)?.of(sight, std::slice::from_ref(self.key()))?.concat(),
            );
        }
        let mut writes = Vec::new();
        for writer in writers {
            if latest
                .iter()
                .map(|&other| sight.saw(other, writer))
                .process_results(|mut saw| saw.contains(&false))?
            {
                writes.push((writer, self.update_by(sight, writer)?));
            }
        }
        Ok(writes)
    }
}
