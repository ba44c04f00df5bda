//! Which commits had seen which.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use larch_store::Session;
use larch_tree::Hash;

use super::{CommitId, HeldCommit, Ledger, tables};
use crate::{Error, Result};

/// Answers questions about ancestry, remembering what it has read. A commit saw the ledger of its
/// mainline, its parents, and whatever they saw.
pub struct Sight<'a> {
    pub session: &'a Session,
    commits: BTreeMap<CommitId, Rc<HeldCommit>>,
    ancestors: BTreeMap<CommitId, Rc<BTreeSet<CommitId>>>,
    listed: BTreeMap<(Hash, CommitId), bool>,
    within: Option<Ledger>,
}

impl<'a> Sight<'a> {
    /// `fresh` are commits that `session` may not hold yet.
    pub fn new(session: &'a Session, fresh: &[HeldCommit]) -> Sight<'a> {
        let commits = fresh.iter().map(|held| (held.id, Rc::new(held.clone()))).collect();
        Sight { session, commits, ancestors: BTreeMap::new(), listed: BTreeMap::new(), within: None }
    }

    /// Does not look through commits that `ledger` has written off. Some replicas hold those and some
    /// do not, and all must reach the same result.
    pub fn within(self, ledger: Ledger) -> Sight<'a> {
        Sight { within: Some(ledger), ..self }
    }

    pub fn find(&mut self, id: CommitId) -> Result<Option<Rc<HeldCommit>>> {
        Ok(match self.commits.entry(id) {
            Entry::Occupied(known) => Some(known.get().clone()),
            Entry::Vacant(slot) => {
                tables::COMMITS.get(self.session, &id)?.map(|held| slot.insert(Rc::new(held)).clone())
            }
        })
    }

    pub fn commit(&mut self, id: CommitId) -> Result<Rc<HeldCommit>> {
        self.find(id)?.ok_or(Error::MissingChange(id))
    }

    fn in_ledger_of(&mut self, writer: &HeldCommit, id: CommitId) -> Result<bool> {
        Ok(match self.listed.entry((writer.commit.ledger, id)) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(slot) => *slot.insert(writer.ledger.lists(self.session, id)?),
        })
    }

    /// The commits that `writer` saw beyond its mainline. The walk stops at any that are not held.
    pub fn ancestors(&mut self, writer: &HeldCommit) -> Result<Rc<BTreeSet<CommitId>>> {
        if let Some(known) = self.ancestors.get(&writer.id) {
            return Ok(known.clone());
        }
        let (mut found, mut frontier) = (BTreeSet::new(), writer.commit.parents.clone());
        while let Some(id) = frontier.pop() {
            if !found.contains(&id) && !self.in_ledger_of(writer, id)? {
                found.insert(id);
                if !self.within.map_or(Ok(false), |ledger| ledger.has_written_off(self.session, id))? {
                    frontier.extend(self.find(id)?.iter().flat_map(|held| &held.commit.parents));
                }
            }
        }
        Ok(self.ancestors.entry(writer.id).or_insert(Rc::new(found)).clone())
    }

    pub fn saw(&mut self, writer: CommitId, other: CommitId) -> Result<bool> {
        if writer.height <= other.height {
            return Ok(false);
        }
        let writer = self.commit(writer)?;
        Ok(self.in_ledger_of(&writer, other)? || self.ancestors(&writer)?.contains(&other))
    }

    /// Those of `commits` that none of the others saw.
    pub fn latest(&mut self, commits: impl IntoIterator<Item = CommitId>) -> Result<Vec<CommitId>> {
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
