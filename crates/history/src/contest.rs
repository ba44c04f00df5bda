//! The commits that have written one key, as a merge finds them.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::writes::{Part, Write};
use super::{CommitId, State, Update};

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

    pub fn writers(&self) -> BTreeSet<CommitId> {
        self.writes.iter().map(|write| write.commit).chain(self.earlier.iter().copied()).collect()
    }

    /// The one write to the key, if it is an ordinary one and nothing contests it. Nearly every key is like this.
    pub fn lone_write(&self) -> Option<(CommitId, &Update)> {
        let ([only], []) = (&self.writes[..], &self.earlier[..]) else { return None };
        Some((only.commit, only.update.as_ref().filter(|update| !update.new.is_conflict())?))
    }

    /// The key with the state that its [lone write](Contest::lone_write) gave it.
    pub fn into_uncontested(mut self) -> Option<(Bytes, State)> {
        self.writes.pop()?.update.map(|Update { key, new, .. }| (key, new))
    }

    /// `writer`'s update, if it has been read and has no mark.
    pub fn unmarked_update_by(&self, writer: CommitId) -> Option<&Update> {
        // Commits nearly always come in the order of their ids, and a miss only costs a read.
        self.writes[self.writes.binary_search_by_key(&writer, |write| write.commit).ok()?].update.as_ref()
    }
}
