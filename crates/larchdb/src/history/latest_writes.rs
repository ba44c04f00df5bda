//! The rule behind every merge of commits: a key holds the values of its latest writes, those that
//! no other write to it has seen. The result depends on the set of commits, never on their order.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::Nodes;

use super::fields::merge_fields;
use super::sight::Sight;
use super::{CommitId, HeldCommit, Ledger, Side, State, Update, Writers};
use crate::streams::batches;
use crate::{Error, Result};

/// One commit's write to a key.
pub struct Write {
    /// Where the commit stands in the list that was given to [`writes_by_key`].
    pub position: usize,
    pub commit: CommitId,
    pub update: Update,
}

/// The writes to one key. There is at least one.
pub type KeyWrites = Vec<Write>;

/// All the writes of `commits`, in one pass, grouped by key and cut into batches.
#[expect(clippy::result_large_err, reason = "that is how `coalesce` takes back a pair")]
pub fn writes_by_key<'a>(
    nodes: &'a dyn Nodes,
    commits: &'a [HeldCommit],
) -> impl Iterator<Item = Result<Vec<KeyWrites>>> {
    let streams = commits.iter().enumerate().map(|(position, held)| {
        held.change.updates(nodes).map_ok(move |update| Write { position, commit: held.id, update })
    });
    let by_key = streams
        .kmerge_by(|left, right| match (left, right) {
            (Ok(left), Ok(right)) => (&left.update.key, left.position) < (&right.update.key, right.position),
            (left, _) => left.is_err(),
        })
        .map_ok(|write| vec![write])
        .coalesce(|left, right| match (left, right) {
            (Ok(mut left), Ok(right)) if left[0].update.key == right[0].update.key => {
                left.extend(right);
                Ok(Ok(left))
            }
            apart => Err(apart),
        });
    batches(by_key, |writes| writes.iter().map(|write| write.update.weight()).sum())
}

pub fn keys_of(batch: &[KeyWrites]) -> Vec<Bytes> {
    batch.iter().map(|writes| writes[0].update.key.clone()).collect()
}

/// Everything known to have written one key: the commits being merged, and earlier ones.
pub struct Contest {
    pub writes: KeyWrites,
    pub earlier: Vec<CommitId>,
}

impl Contest {
    pub fn key(&self) -> &Bytes {
        &self.writes[0].update.key
    }

    pub fn writers(&self) -> impl Iterator<Item = CommitId> {
        self.writes.iter().map(|write| write.commit).chain(self.earlier.iter().copied())
    }

    pub fn update_by(&self, sight: &mut Sight, writer: CommitId) -> Result<Update> {
        if let Some(write) = self.writes.iter().find(|write| write.commit == writer) {
            return Ok(write.update.clone());
        }
        let updates =
            sight.commit(writer)?.change.updates_of(sight.session, std::slice::from_ref(self.key()))?;
        updates.into_iter().flatten().next().ok_or(Error::Malformed("index: it names a false writer".into()))
    }

    /// The key's state: the values of its latest writes, and the sides in `also`. On mainline,
    /// `merged` is the ledger that holds the earlier writers, of which this may know only some.
    pub fn settle(
        mut self,
        sight: &mut Sight,
        mut also: Vec<Side>,
        merged: Option<Ledger>,
    ) -> Result<(Bytes, State)> {
        if self.writes.len() == 1 && self.earlier.is_empty() && also.is_empty() {
            let Update { key, new, .. } = self.writes.remove(0).update;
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
        sight: &mut Sight,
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
                Writers::indexed(sight, unseen)?
                    .of(sight.session, std::slice::from_ref(self.key()))?
                    .concat(),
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
