//! Which commits had seen which.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::Hash;
use parking_lot::RwLock;

use super::index::Tiers;
use super::lineage::Lineages;
use super::rules::SoundRecords;
use super::superseded::unlisted_children;
use super::{CommitId, Footing, Forks, HeldCommit, Ledger, is_on_a_depot, tables};
use crate::{Error, Result};

/// Answers questions about ancestry, remembering what it has read. A commit saw the ledger of its
/// mainline, its parents, and whatever they saw.
pub struct Sight<'a> {
    pub session: &'a Session,
    commits: Answers<CommitId, Option<Arc<HeldCommit>>>,
    are_any_footed: Answers<(), bool>,
    /// Each commit that has a footing, with that footing's ledger.
    footed: Answers<CommitId, Option<Arc<HeldCommit>>>,
    lineages: Lineages,
    listed: Answers<(Hash, CommitId), Listing>,
    within: Option<Ledger>,
    /// Whether each ledger has merged a commit that `within` has written off.
    outlived: Answers<Hash, bool>,
    written_off: Answers<(), Arc<[CommitId]>>,
    stand_ins: Answers<(Hash, CommitId), Vec<CommitId>>,
    forks: Answers<(), Arc<Forks>>,
    tiers: Answers<(), Arc<Tiers>>,
    unlisted_children: Answers<CommitId, Arc<BTreeMap<Bytes, String>>>,
}

/// A ledger that is further behind than this is searched for the commits that are written off, and not compared.
const FURTHEST_COMPARED: u64 = 1024;

/// What a ledger says of a commit.
#[derive(Clone, Copy, PartialEq)]
pub enum Listing {
    Absent,
    WrittenOff,
    Merged,
}

/// Answers that threads share. No lock is held while one is worked out.
pub struct Answers<K, V>(RwLock<BTreeMap<K, V>>);

impl<K, V> Default for Answers<K, V> {
    fn default() -> Self {
        Answers(RwLock::default())
    }
}

impl<K: Ord, V: Clone> Answers<K, V> {
    pub fn new(known: impl IntoIterator<Item = (K, V)>) -> Self {
        Answers(RwLock::new(known.into_iter().collect()))
    }

    pub fn get_or(&self, question: K, work_out: impl FnOnce() -> Result<V>) -> Result<V> {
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
        let (listed, outlived, written_off) = (Answers::new([]), Answers::new([]), Answers::new([]));
        let (lineages, stand_ins, forks) = (Lineages::default(), Answers::new([]), Answers::new([]));
        Sight {
            session,
            commits,
            are_any_footed: Answers::new([]),
            footed: Answers::new([]),
            lineages,
            listed,
            within: None,
            outlived,
            written_off,
            stand_ins,
            forks,
            tiers: Answers::new([]),
            unlisted_children: Answers::new([]),
        }
    }

    /// Does not look through commits that `ledger` has written off. Some replicas hold those and some
    /// do not, and all must reach the same result.
    pub fn within(self, ledger: Ledger) -> Sight<'a> {
        Sight { within: Some(ledger), ..self }
    }

    pub(super) fn with_forks(self, forks: Arc<Forks>) -> Sight<'a> {
        Sight { forks: Answers::new([((), forks)]), ..self }
    }

    pub(super) fn forks(&self) -> Result<Arc<Forks>> {
        self.forks.get_or((), || Forks::read(self, self.within.unwrap_or_default()).map(Arc::new))
    }

    pub fn tiers(&self) -> Result<Arc<Tiers>> {
        self.tiers.get_or((), || Tiers::read(self.session).map(Arc::new))
    }

    /// The commit, with the ledger that it counts as having seen.
    pub fn find(&self, id: CommitId) -> Result<Option<Arc<HeldCommit>>> {
        self.on_its_footing(id)?.map_or_else(|| self.as_stored(id), |held| Ok(Some(held)))
    }

    /// The commit's [`unlisted_children`].
    pub(crate) fn unlisted_children(&self, id: CommitId) -> Result<Arc<BTreeMap<Bytes, String>>> {
        self.unlisted_children
            .get_or(id, || unlisted_children(self.session, &*self.commit(id)?).map(Arc::new))
    }

    /// The stored commit with that [short id](CommitId::short).
    pub fn find_short(&self, short_id: &str) -> Result<Option<HeldCommit>> {
        let Some(start) = start_of_id(short_id) else { return Ok(None) };
        tables::COMMITS.starting_with(self.session, &start).map_ok(|(_, held)| held).next().transpose()
    }

    /// [`find`](Sight::find), for a pass over more commits than should be remembered.
    pub fn peek(&self, id: CommitId) -> Result<Option<Arc<HeldCommit>>> {
        match tables::COMMITS.get(self.session, &id)? {
            Some(held) if self.footing_of(id)?.is_none() => Ok(Some(held.into())),
            _ => self.find(id),
        }
    }

    fn as_stored(&self, id: CommitId) -> Result<Option<Arc<HeldCommit>>> {
        self.commits.get_or(id, || Ok(tables::COMMITS.get(self.session, &id)?.map(Arc::new)))
    }

    fn are_any_footed(&self) -> Result<bool> {
        self.are_any_footed.get_or((), || Footing::are_any(self.session))
    }

    /// The [`Footing`] that decides what the commit had seen, if it has any.
    fn footing_of(&self, id: CommitId) -> Result<Option<CommitId>> {
        if self.are_any_footed()? {
            for footing in Footing::all_for(self.session, id)?.into_iter().rev() {
                if self.is_merged(footing)? {
                    return Ok(Some(footing));
                }
            }
        }
        Ok(None)
    }

    pub(super) fn is_footed(&self, id: CommitId) -> Result<bool> {
        Ok(self.on_its_footing(id)?.is_some())
    }

    fn on_its_footing(&self, id: CommitId) -> Result<Option<Arc<HeldCommit>>> {
        if !self.are_any_footed()? {
            return Ok(None);
        }
        self.footed.get_or(id, || {
            let Some(footing) = self.footing_of(id)? else { return Ok(None) };
            let ledger = match self.as_stored(footing)? {
                Some(footing) => footing.ledger,
                None if is_on_a_depot(self.session)? => return Err(Error::MissingChange(footing)),
                None => Ledger::default(),
            };
            Ok(self.as_stored(id)?.map(|held| Arc::new(HeldCommit { ledger, ..HeldCommit::clone(&held) })))
        })
    }

    pub fn commit(&self, id: CommitId) -> Result<Arc<HeldCommit>> {
        self.find(id)?.ok_or(Error::MissingChange(id))
    }

    pub fn listing(&self, ledger: Ledger, id: CommitId) -> Result<Listing> {
        self.listed.get_or((ledger.hash(), id), || {
            Ok(match ledger.0.get(self.session, &id.to_bytes())? {
                None => Listing::Absent,
                Some(entry) if entry.is_empty() => Listing::WrittenOff,
                Some(_) => Listing::Merged,
            })
        })
    }

    pub fn has_merged(&self, ledger: Ledger, id: CommitId) -> Result<bool> {
        Ok(self.listing(ledger, id)? == Listing::Merged)
    }

    /// The commits in `ledger` that hold the edits of `original` again.
    pub(super) fn stand_ins_for(&self, ledger: Ledger, original: CommitId) -> Result<Vec<CommitId>> {
        self.stand_ins.get_or((ledger.hash(), original), || {
            let near = ledger.concerning(self.session, original.height)?.into_iter();
            Ok(near.filter(|(_, it)| it.stands_in_for(original)).map(|(id, _)| id).collect())
        })
    }

    pub(super) fn is_merged(&self, id: CommitId) -> Result<bool> {
        self.within.map_or(Ok(false), |ledger| self.has_merged(ledger, id))
    }

    pub(super) fn is_written_off(&self, id: CommitId) -> Result<bool> {
        self.within.map_or(Ok(false), |ledger| ledger.has_written_off(self.session, id))
    }

    /// Whether `other` was pending on the branch that `writer` was made on.
    pub fn descends_from(&self, writer: &HeldCommit, other: CommitId) -> Result<bool> {
        if writer.commit.parents.is_empty() { Ok(false) } else { self.lineages.includes(self, writer, other) }
    }

    /// Whether a commit that was pending under `writer` is written off, so that nobody can say what it wrote.
    pub fn has_lost_ancestor(&self, writer: &HeldCommit) -> Result<bool> {
        if writer.commit.parents.is_empty() { Ok(false) } else { self.lineages.is_broken(self, writer) }
    }

    /// Whether `writer` names [`SoundRecords`], and its branch held a commit that is written off, or that its footing lacks.
    pub fn may_carry_lost_work(&self, writer: &HeldCommit) -> Result<bool> {
        let Some(now) = self.within.filter(|_| writer.commit.rules.has::<SoundRecords>()) else {
            return Ok(false);
        };
        if self.is_footed(writer.id)? {
            return Ok(true);
        }
        let is_outlived = || {
            if now.len().abs_diff(writer.ledger.len()) <= FURTHEST_COMPARED {
                return Ok(!writer.ledger.difference(self.session, now)?.written_off.is_empty());
            }
            let lost =
                self.written_off.get_or((), || Ok(self.tiers()?.written_off(self.session, now)?.into()))?;
            let listings = lost.iter().map(|&id| self.listing(writer.ledger, id));
            listings.process_results(|mut all| all.contains(&Listing::Merged))
        };
        Ok(self.outlived.get_or(writer.ledger.hash(), is_outlived)? || self.has_lost_ancestor(writer)?)
    }

    /// A branch shows nothing of a commit that its mainline has written off, though 0.1 counted that as seen.
    pub fn saw(&self, writer: CommitId, other: CommitId) -> Result<bool> {
        if writer.height <= other.height {
            return Ok(false);
        }
        let writer = self.commit(writer)?;
        match self.listing(writer.ledger, other)? {
            Listing::Merged => Ok(true),
            Listing::WrittenOff => Ok(writer.commit.is_format_1()),
            Listing::Absent => self.descends_from(&writer, other),
        }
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

/// The first bytes of the id that has this [short form](CommitId::short).
pub fn start_of_id(short_id: &str) -> Option<Vec<u8>> {
    let (height, digits) = short_id.split_once('-')?;
    Some([&height.parse::<u32>().ok()?.to_be_bytes()[..], &hex::decode(digits).ok()?].concat())
}
