//! The writes that [rule 4](super::Stint) puts in doubt. A *doubted* write keeps its value, but replaces and withdraws
//! nothing. A write or put-back is doubted if:
//!
//! 1. a twin returned or put back that key, and did not write the same value; or
//! 2. a commit that had not seen it withdraws its twin's write to that key; or
//! 3. the latest [`Word`] on its commit is that its merge was undone, or any word is that a copy found it.
//!
//! A depot indexes the pairs of commits that these clauses compare. Whether two commits are a pair depends on nothing
//! else, so the index only grows, and a step reads only the entries of the commits that it handles.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use super::reader::KeyReader;
use super::settle::Kind;
use super::sight::{Answers, Listing};
use super::{CommitId, HeldCommit, Ledger, Sight, Stint, Word, plain_record};
use crate::tables::{COMMITS_ASIDE, DOUBTERS, FORKS_INDEXED, MAINLINE, SUSPECTS, Table};
use crate::{Error, Result, work};

plain_record!(ForksIndexed);

/// A *suspect*, and a commit that may doubt it.
pub type Pair = (CommitId, CommitId);

/// How far the index is complete.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ForksIndexed {
    ledger: Hash,
    /// No fewer than that ledger has.
    pairs: u64,
}

/// Why a write replaces nothing, until one that replaces it does so in its turn.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Doubt {
    Copied,
    /// Even a doubted write replaces such a one, so that an undone merge leaves only its last value as a side.
    Unmerged,
}

/// What other commits say of one.
#[derive(Default)]
struct Evidence {
    twins: Vec<(CommitId, Stint)>,
    /// It holds for every key.
    doubt: Option<Doubt>,
}

/// The pairs within one ledger. A fleet that has had no copy and no repeated merge has none.
pub struct Forks {
    ledger: Ledger,
    /// How many pairs the index has.
    stored: u64,
    /// Those that it may lack.
    found: BTreeSet<Pair>,
    evidence: Answers<CommitId, Arc<Evidence>>,
    unheard: Answers<Hash, Arc<BTreeSet<CommitId>>>,
}

impl Forks {
    fn new(ledger: Ledger, stored: u64, found: BTreeSet<Pair>) -> Forks {
        Forks { ledger, stored, found, evidence: Answers::new([]), unheard: Answers::new([]) }
    }

    /// Those of a ledger whose commits are all older than the rule.
    pub fn none(ledger: Ledger) -> Forks {
        Forks::new(ledger, 0, BTreeSet::new())
    }

    /// Those of `ledger`, which the current mainline covers. If that came by a clone or a rescue, and not by merging,
    /// this reads every commit.
    pub(super) fn read(sight: &Sight, ledger: Ledger) -> Result<Forks> {
        let session = sight.session;
        let current = MAINLINE.get(session, &())?.map_or(ledger, |it| it.mainline.ledger);
        if let Some(indexed) = FORKS_INDEXED.get(session, &())?.filter(|it| it.ledger == current.hash()) {
            return Ok(Forks::new(ledger, indexed.pairs, BTreeSet::new()));
        }
        let all = ledger.commits(session, &[]).map_ok(|(id, _)| id);
        Ok(Forks::new(ledger, 0, all.process_results(|all| pairs_among(sight, ledger, all, []))??))
    }

    /// Those of `ledger`, which has the `new` pairs as well.
    pub(super) fn with(mut self, ledger: Ledger, new: &BTreeSet<Pair>) -> Forks {
        self.found.extend(new);
        Forks::new(ledger, self.stored, self.found)
    }

    /// Completes the index, as mainline moves to this ledger.
    pub fn store(&self, batch: &mut Batch) {
        for &(suspect, doubter) in &self.found {
            DOUBTERS.set(batch, &(suspect, doubter), &());
            SUSPECTS.set(batch, &(doubter, suspect), &());
        }
        FORKS_INDEXED.set(batch, &(), &ForksIndexed { ledger: self.ledger.hash(), pairs: self.count() });
    }

    fn count(&self) -> u64 {
        self.stored + self.found.len() as u64
    }

    /// The commits that `table` pairs with `id`.
    fn look_up(&self, session: &Session, table: Table<Pair, ()>, id: CommitId) -> Result<Vec<CommitId>> {
        if self.stored == 0 {
            return Ok(Vec::new());
        }
        let entries = table.starting_with(session, &id.to_bytes()).inspect(|_| work::note(1));
        entries.map_ok(|((_, other), ())| other).collect()
    }

    /// The commits that any of `doubters` may doubt.
    pub(super) fn suspects_of(
        &self,
        sight: &Sight,
        doubters: &BTreeSet<CommitId>,
    ) -> Result<BTreeSet<CommitId>> {
        let found = self.found.iter().filter(|(_, doubter)| doubters.contains(doubter));
        let mut suspects = found.map(|(suspect, _)| *suspect).collect_vec();
        for &doubter in doubters {
            suspects.extend(self.look_up(sight.session, SUSPECTS, doubter)?);
        }
        self.merged_among(sight, suspects)
    }

    /// The commits that may be doubted by one that the `earlier` ledger lacks.
    pub(super) fn suspected_since(&self, sight: &Sight, earlier: Ledger) -> Result<Arc<BTreeSet<CommitId>>> {
        self.unheard.get_or(earlier.hash(), || {
            // A key's history can name thousands of old ledgers, so this goes through the shorter list.
            let mut doubters = BTreeSet::new();
            if self.count() > self.ledger.len().saturating_sub(earlier.len()) {
                doubters.extend(earlier.difference(sight.session, self.ledger)?.gained);
            } else if self.count() > 0 {
                for &(_, doubter) in DOUBTERS.keys(sight.session)?.iter().chain(&self.found) {
                    doubters.extend((sight.listing(earlier, doubter)? != Listing::Merged).then_some(doubter));
                }
            }
            self.suspects_of(sight, &doubters).map(Arc::new)
        })
    }

    /// Whether any write of `id` may be doubted.
    pub(super) fn is_suspect(&self, sight: &Sight, id: CommitId) -> Result<bool> {
        Ok(self.count() > 0
            && self.evidence(sight, id).map(|it| it.doubt.is_some() || !it.twins.is_empty())?)
    }

    /// Why the write of `id` to the reader's key is doubted. `withdrawals` has the target and the maker of each.
    pub(super) fn doubt_of(
        &self,
        reader: &KeyReader,
        id: CommitId,
        withdrawals: &[[CommitId; 2]],
    ) -> Result<Option<Doubt>> {
        if self.count() == 0 {
            return Ok(None);
        }
        let evidence = self.evidence(reader.sight, id)?;
        if evidence.doubt.is_some() {
            return Ok(evidence.doubt);
        }
        for (twin, stint) in &evidence.twins {
            work::note(1);
            let theirs = reader.act(*twin)?;
            let took_back = stint.may_have_returned(reader.key) || theirs.kind == Kind::PutBack;
            if took_back && (theirs.old == theirs.new || theirs.new != reader.act(id)?.new) {
                return Ok(Some(Doubt::Copied));
            }
            for &[_, maker] in withdrawals.iter().filter(|[target, _]| target == twin) {
                if !reader.sight.saw(maker, id)? {
                    return Ok(Some(Doubt::Copied));
                }
            }
        }
        Ok(None)
    }

    fn evidence(&self, sight: &Sight, id: CommitId) -> Result<Arc<Evidence>> {
        self.evidence.get_or(id, || {
            let mut doubters = self.look_up(sight.session, DOUBTERS, id)?;
            let found = self.found.range((id, CommitId { height: 0, hash: Hash([0; 32]) })..);
            doubters.extend(found.take_while(|(suspect, _)| *suspect == id).map(|(_, doubter)| *doubter));
            let (mut twins, mut words) = (Vec::new(), BTreeMap::new());
            for doubter in self.merged_among(sight, doubters)? {
                let stint = Stint::of(&header(sight, doubter)?.commit)?;
                match stint.words.get(&id) {
                    Some(&word) => words.extend([(doubter, word)]),
                    None => twins.push((doubter, stint)),
                }
            }
            let doubt = if sight.latest(words.keys().copied())?.iter().any(|by| words[by] == Word::Unmerged) {
                Some(Doubt::Unmerged)
            } else {
                words.values().contains(&Word::Doubted).then_some(Doubt::Copied)
            };
            Ok(Arc::new(Evidence { twins, doubt }))
        })
    }

    /// The index also has the pairs of later mainlines.
    fn merged_among(&self, sight: &Sight, commits: Vec<CommitId>) -> Result<BTreeSet<CommitId>> {
        let if_merged = |id| Ok((sight.listing(self.ledger, id)? == Listing::Merged).then_some(id));
        commits.into_iter().map(if_merged).flatten_ok().collect()
    }
}

/// The pairs that the `new` commits bring to `ledger`. Twins do not count if one has the other in its own ledger, so
/// `earlier` need only have what the authors of `new` made, and had not seen merged.
pub(super) fn pairs_among(
    sight: &Sight,
    ledger: Ledger,
    new: impl IntoIterator<Item = CommitId>,
    earlier: impl IntoIterator<Item = CommitId>,
) -> Result<BTreeSet<Pair>> {
    let (mut pairs, mut stints) = (BTreeSet::new(), Vec::new());
    for (id, is_new) in new.into_iter().map(|id| (id, true)).chain(earlier.into_iter().map(|id| (id, false)))
    {
        let held = header(sight, id)?;
        let stint = Stint::of(&held.commit)?;
        stints.push((stint.id, id, is_new));
        for &named in stint.words.keys() {
            if sight.listing(ledger, named)? == Listing::Merged
                && header(sight, named)?.author() == held.author()
            {
                pairs.insert((named, id));
            }
        }
    }
    stints.sort_unstable();
    for twins in stints.chunk_by(|one, other| one.0 == other.0) {
        for (&(_, one, _), &(_, other, _)) in twins.iter().filter(|it| it.2).cartesian_product(twins) {
            for (suspect, doubter) in [(one, other), (other, one)] {
                if one != other && may_doubt_its_twin(sight, doubter, suspect)? {
                    pairs.insert((suspect, doubter));
                }
            }
        }
    }
    Ok(pairs)
}

/// What is true of all honest twins is checked, so that depots agree even if a commit lies about its stint.
fn may_doubt_its_twin(sight: &Sight, doubter: CommitId, suspect: CommitId) -> Result<bool> {
    let (one, other) = (header(sight, doubter)?, header(sight, suspect)?);
    let listings = [sight.listing(one.ledger, suspect)?, sight.listing(other.ledger, doubter)?];
    // An earlier release's commit merges as it did.
    Ok(other.commit.rules.has::<Stint>()
        && one.author() == other.author()
        && !listings.contains(&Listing::Merged))
}

/// A commit whose change may be damaged. That must hold up only the steps that need the change.
fn header(sight: &Sight, id: CommitId) -> Result<Arc<HeldCommit>> {
    match sight.peek(id)? {
        Some(held) => Ok(held),
        None => COMMITS_ASIDE.get(sight.session, &id)?.map(Arc::new).ok_or(Error::MissingChange(id)),
    }
}
