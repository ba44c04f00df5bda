//! Which commits had seen which.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use larch_store::Session;
use larch_tree::Hash;
use parking_lot::RwLock;

use super::{CommitId, HeldCommit, Ledger, tables};
use crate::{Error, Result};

/// Answers questions about ancestry, remembering what it has read. A commit saw the ledger of its
/// mainline, its parents, and whatever they saw.
pub struct Sight<'a> {
    pub session: &'a Session,
    commits: Answers<CommitId, Option<Arc<HeldCommit>>>,
    ancestors: Answers<CommitId, Arc<BTreeSet<CommitId>>>,
    listed: Answers<(Hash, CommitId), bool>,
    within: Option<Ledger>,
}

/// Answers that threads share. No lock is held while one is worked out.
struct Answers<K, V>(RwLock<BTreeMap<K, V>>);

impl<K: Ord, V: Clone> Answers<K, V> {
    fn new(known: impl IntoIterator<Item = (K, V)>) -> Self {
        Answers(RwLock::new(known.into_iter().collect()))
    }

    fn get_or(&self, question: K, work_out: impl FnOnce() -> Result<V>) -> Result<V> {
        if let Some(known) = self.0.read().get(&question) {
            return Ok(known.clone());
        }
        let answer = work_out()?;
        Ok(self.0.write().entry(question).or_insert(answer).clone())
    }
}

impl<'a> Sight<'a> {
    /// `fresh` are commits that `session` may not hold yet.
    pub fn new(session: &'a Session, fresh: &[HeldCommit]) -> Sight<'a> {
        let commits = Answers::new(fresh.iter().map(|held| (held.id, Some(Arc::new(held.clone())))));
        Sight { session, commits, ancestors: Answers::new([]), listed: Answers::new([]), within: None }
    }

    /// Does not look through commits that `ledger` has written off. Some replicas hold those and some
    /// do not, and all must reach the same result.
    pub fn within(self, ledger: Ledger) -> Sight<'a> {
        Sight { within: Some(ledger), ..self }
    }

    pub fn find(&self, id: CommitId) -> Result<Option<Arc<HeldCommit>>> {
        self.commits.get_or(id, || Ok(tables::COMMITS.get(self.session, &id)?.map(Arc::new)))
    }

    pub fn commit(&self, id: CommitId) -> Result<Arc<HeldCommit>> {
        self.find(id)?.ok_or(Error::MissingChange(id))
    }

    fn in_ledger_of(&self, writer: &HeldCommit, id: CommitId) -> Result<bool> {
        self.listed.get_or((writer.commit.ledger, id), || writer.ledger.lists(self.session, id))
    }

    /// The commits that `writer` saw beyond its mainline. The walk stops at any that are not held.
    pub fn ancestors(&self, writer: &HeldCommit) -> Result<Arc<BTreeSet<CommitId>>> {
        self.ancestors.get_or(writer.id, || {
            let (mut found, mut frontier) = (BTreeSet::new(), writer.commit.parents.clone());
            while let Some(id) = frontier.pop() {
                if !found.contains(&id) && !self.in_ledger_of(writer, id)? {
                    found.insert(id);
                    if !self.within.map_or(Ok(false), |ledger| ledger.has_written_off(self.session, id))? {
                        frontier.extend(self.find(id)?.iter().flat_map(|held| &held.commit.parents));
                    }
                }
            }
            Ok(Arc::new(found))
        })
    }

    pub fn saw(&self, writer: CommitId, other: CommitId) -> Result<bool> {
        if writer.height <= other.height {
            return Ok(false);
        }
        let writer = self.commit(writer)?;
        Ok(self.in_ledger_of(&writer, other)? || self.ancestors(&writer)?.contains(&other))
    }

    /// Those of `commits` that none of the others saw.
    pub fn latest(&self, commits: impl IntoIterator<Item = CommitId>) -> Result<Vec<CommitId>> {
        let mut latest: Vec<CommitId> = Vec::new();
        // Sight is transitive, so a commit that anyone saw was seen by a higher, latest one. If a commit
        // lies so that it is not, this choice from the top down is still the same on every depot.
        'commits: for id in BTreeSet::from_iter(commits).into_iter().rev() {
            for &higher in latest.iter().take_while(|higher| higher.height > id.height) {
                if self.saw(higher, id)? {
                    continue 'commits;
                }
            }
            latest.push(id);
        }
        latest.reverse();
        Ok(latest)
    }
}
