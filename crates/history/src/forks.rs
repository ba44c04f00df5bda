//! The writes that [rule 4](super::Stint) puts in doubt. A *doubted* write keeps its value, but replaces and withdraws
//! nothing. A write or put-back is doubted if:
//!
//! 1. a twin returned or put back that key, and did not write the same value; or
//! 2. a commit that had not seen it withdraws its twin's write to that key; or
//! 3. the latest [`Word`] on its commit is that its merge was undone, or any word is that a copy found it.
//!
//! A depot indexes the commits that these clauses compare. The index only grows, by one entry for each twin and each
//! word, and a step reads only the entries of the commits that it handles. Depots need not have the same index: an entry
//! too many costs only time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use larch_records::work;
use larch_store::{Batch, Session};
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use super::packs::{Outline, read_each};
use super::reader::KeyReader;
use super::sight::{Answers, Listing};
use super::twins::Twins;
use super::{CommitId, HeldCommit, Ledger, Mark, Sight, Stint, Word, plain_record};
use crate::tables::{COMMITS_ASIDE, DOUBTERS, FORKS_INDEXED, MAINLINE, SUSPECTS, TWIN_NAMES, TWINS};
use crate::{Error, Result};

crate::tables::own_tables!();

const COMMITS_AT_ONCE: usize = 1 << 14;

plain_record!(ForksIndexed);

/// A *suspect*, and a commit that gives a word on it.
pub type Pair = (CommitId, CommitId);

/// Entries for the index.
#[derive(Default)]
pub(super) struct Found {
    pairs: BTreeSet<Pair>,
    /// Commits by their [name as twins](Twins::name), and the other way round.
    twins: BTreeMap<Hash, Vec<CommitId>>,
    names: BTreeMap<CommitId, Hash>,
}

impl Found {
    /// What `commits` say of each other and of `ledger`. Twins do not count if one has the other in its own ledger, so
    /// a step need only give its own commits, and what their authors made and had not seen merged.
    pub fn among(
        sight: &Sight,
        ledger: Ledger,
        commits: impl IntoIterator<Item = CommitId>,
    ) -> Result<Found> {
        let (mut found, mut stints) = (Found::default(), Vec::new());
        let read = |id, outline: Option<Outline>| {
            let outline = outline.map_or_else(
                || header(sight, id).map(|held| Outline::Held(HeldCommit::clone(&held).into())),
                Ok,
            )?;
            let (commit, mut pairs) = (outline.commit(), Vec::new());
            let (author, stint) = (&commit.summary.author, Stint::of(commit)?);
            for &named in stint.words.keys() {
                if sight.listing(ledger, named)? == Listing::Merged
                    && header(sight, named)?.author() == author
                {
                    pairs.push((named, id));
                }
            }
            Ok(((Twins::name(author, &stint), id, commit.rules.has::<Stint>()), pairs))
        };
        for ids in &commits.into_iter().chunks(COMMITS_AT_ONCE) {
            for (stint, pairs) in read_each(sight.session, &ids.collect_vec(), read)? {
                stints.push(stint);
                found.pairs.extend(pairs);
            }
        }
        stints.sort_unstable();
        for twins in stints.chunk_by(|one, other| one.0 == other.0) {
            if twins.len() > 1 && twins.iter().any(|&(_, _, names_the_rule)| names_the_rule) {
                twins.iter().for_each(|&(name, id, _)| found.add_twin(name, id));
            }
        }
        Ok(found)
    }

    fn add_twin(&mut self, name: Hash, id: CommitId) {
        self.names.insert(id, name);
        self.twins.entry(name).or_default().push(id);
    }

    /// Only the entries that concern `step`.
    pub fn concerning(mut self, step: &BTreeSet<CommitId>) -> Found {
        self.pairs.retain(|(suspect, doubter)| step.contains(suspect) || step.contains(doubter));
        self.twins.retain(|_, members| members.iter().any(|id| step.contains(id)));
        self.names.retain(|_, name| self.twins.contains_key(name));
        self
    }

    fn store(&self, batch: &mut Batch) {
        for &(suspect, doubter) in &self.pairs {
            DOUBTERS.set(batch, &(suspect, doubter), &());
            SUSPECTS.set(batch, &(doubter, suspect), &());
        }
        for (id, name) in &self.names {
            TWINS.set(batch, &(*name, *id), &());
            TWIN_NAMES.set(batch, id, name);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pairs.is_empty() && self.names.is_empty()
    }
}

/// One depot's whole index, for another that takes its mainline ready merged.
#[derive(Serialize, Deserialize)]
pub struct ForkEntries {
    pairs: Vec<Pair>,
    names: Vec<(CommitId, Hash)>,
}

impl ForkEntries {
    /// Those of the current `ledger`.
    pub fn read(session: &Session, ledger: Ledger) -> Result<ForkEntries> {
        let Found { pairs, names, .. } = Forks::read(&Sight::new(session, &[]).within(ledger), ledger)?.found;
        Ok(ForkEntries {
            pairs: DOUBTERS.keys(session)?.into_iter().chain(pairs).collect(),
            names: TWIN_NAMES.all(session).chain(names.into_iter().map(Ok)).try_collect()?,
        })
    }

    /// Stores them, and has `batch` say that the index is complete for `ledger`, which theirs includes.
    pub fn store(&self, session: &Session, batch: &mut Batch, ledger: Ledger) -> Result<()> {
        for pairs in self.pairs.chunks(COMMITS_AT_ONCE) {
            let mut part = Batch::default();
            Found { pairs: pairs.iter().copied().collect(), ..Found::default() }.store(&mut part);
            session.commit(part)?;
        }
        for names in self.names.chunks(COMMITS_AT_ONCE) {
            let mut part = Batch::default();
            Found { names: names.iter().copied().collect(), ..Found::default() }.store(&mut part);
            session.commit(part)?;
        }
        Forks::new(ledger, (self.pairs.len() + self.names.len()) as u64, Found::default()).store(batch);
        Ok(())
    }
}

/// How far the index is complete.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ForksIndexed {
    ledger: Hash,
    /// No fewer than that ledger has.
    entries: u64,
}

/// Why a write replaces nothing, until one that replaces it does so in its turn.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Doubt {
    Copied,
    /// Even a doubted write replaces such a one, so that an undone merge leaves only its last value as a side.
    Unmerged,
}

/// The twins and words within one ledger. A fleet that has had no copy and no repeated merge has none.
pub struct Forks {
    ledger: Ledger,
    /// How many entries the index has.
    stored: u64,
    /// Those that it may lack.
    found: Found,
    twins: Answers<Hash, Arc<Twins>>,
    said: Answers<CommitId, Said>,
    unheard: Answers<Hash, Arc<BTreeSet<CommitId>>>,
}

/// The doubt that words cast on all of a commit's writes, and its twins.
type Said = (Option<Doubt>, Option<Arc<Twins>>);

impl Forks {
    fn new(ledger: Ledger, stored: u64, found: Found) -> Forks {
        let (twins, said, unheard) = (Answers::new([]), Answers::new([]), Answers::new([]));
        Forks { ledger, stored, found, twins, said, unheard }
    }

    /// Those of a ledger whose commits are all older than the rule.
    pub fn none(ledger: Ledger) -> Forks {
        Forks::new(ledger, 0, Found::default())
    }

    /// Those of `ledger`, which the current mainline covers. If that came by a rescue or an earlier release's clone, and not by merging,
    /// this reads every commit.
    pub(super) fn read(sight: &Sight, ledger: Ledger) -> Result<Forks> {
        let session = sight.session;
        let current = MAINLINE.get(session, &())?.map_or(ledger, |it| it.mainline.ledger);
        if let Some(indexed) = FORKS_INDEXED.get(session, &())?.filter(|it| it.ledger == current.hash()) {
            return Ok(Forks::new(ledger, indexed.entries, Found::default()));
        }
        let all = ledger.commits(session, &[]).map_ok(|(id, _)| id);
        Ok(Forks::new(ledger, 0, all.process_results(|all| Found::among(sight, ledger, all))??))
    }

    pub fn are_indexed(session: &Session, ledger: Ledger) -> Result<bool> {
        Ok(FORKS_INDEXED.get(session, &())?.is_some_and(|it| it.ledger == ledger.hash()))
    }

    /// Completes the index for a new depot's `ledger`, so that its first step need not.
    pub fn index_all(session: &Session, batch: &mut Batch, ledger: Ledger) -> Result<()> {
        Forks::read(&Sight::new(session, &[]).within(ledger), ledger).map(|forks| forks.store(batch))
    }

    /// Those of `ledger`, which has the `new` entries as well.
    pub(super) fn with(mut self, session: &Session, ledger: Ledger, new: &Found) -> Result<Forks> {
        self.found.pairs.extend(&new.pairs);
        for (&id, &name) in &new.names {
            if self.name_of(session, id)?.is_none() {
                self.found.add_twin(name, id);
            }
        }
        Ok(Forks::new(ledger, self.stored, self.found))
    }

    /// The commits of the `earlier` ledger whose keys must be settled again, now that `step` has brought those entries.
    pub(super) fn revisited(
        &self,
        sight: &Sight,
        earlier: Ledger,
        step: &BTreeSet<CommitId>,
        new: &Found,
    ) -> Result<BTreeSet<CommitId>> {
        let mut suspects = BTreeSet::from_iter(new.pairs.iter().map(|(suspect, _)| *suspect));
        for (&name, members) in &new.twins {
            let twins = self.twins_named(sight, name)?;
            // One that was written off may have been withdrawn before it came.
            let arrivals =
                members.iter().filter(|id| step.contains(id)).map(|&id| sight.listing(earlier, id));
            if twins.takers().any(|id| step.contains(id))
                || arrivals.process_results(|mut all| all.contains(&Listing::WrittenOff))?
            {
                suspects.extend(&twins.members);
            }
        }
        Ok(&suspects - step)
    }

    /// Completes the index, as mainline moves to this ledger.
    pub fn store(&self, batch: &mut Batch) {
        self.found.store(batch);
        FORKS_INDEXED.set(batch, &(), &ForksIndexed { ledger: self.ledger.hash(), entries: self.count() });
    }

    /// Each commit that its author has made again without a save, if `step` has it or the new one.
    pub fn remade(&self, sight: &Sight, step: &[HeldCommit]) -> Result<BTreeSet<CommitId>> {
        let mut remade = BTreeSet::new();
        for &(old, new) in self.found.pairs.iter().filter(|(old, new)| old.height == new.height) {
            let [first, second] = [old, new].map(|id| Stint::of(&header(sight, id)?.commit));
            let (first, second) = (first?, second?);
            let is_disowned = first.id == second.id && second.words.get(&old) == Some(&Word::Unmerged);
            remade.extend((is_disowned && step.iter().any(|it| [old, new].contains(&it.id))).then_some(old));
        }
        Ok(remade)
    }

    fn count(&self) -> u64 {
        self.stored + (self.found.pairs.len() + self.found.names.len()) as u64
    }

    /// `None` if the commit has no twin.
    fn name_of(&self, session: &Session, id: CommitId) -> Result<Option<Hash>> {
        match self.found.names.get(&id) {
            None if self.stored > 0 => TWIN_NAMES.get(session, &id),
            found => Ok(found.copied()),
        }
    }

    fn twins_named(&self, sight: &Sight, name: Hash) -> Result<Arc<Twins>> {
        self.twins.get_or(name, || {
            let stored = TWINS.starting_with(sight.session, &name.0).inspect(|_| work::note(1));
            let mut members: Vec<_> = stored.map_ok(|((_, id), ())| id).try_collect()?;
            members.extend(self.found.twins.get(&name).into_iter().flatten());
            Twins::read(sight, self.merged_among(sight, members)?).map(Arc::new)
        })
    }

    /// The commits that `table` pairs with `id`.
    fn look_up(&self, session: &Session, table: OwnedTable<Pair, ()>, id: CommitId) -> Result<Vec<CommitId>> {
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
        let found = self.found.pairs.iter().filter(|(_, doubter)| doubters.contains(doubter));
        let mut suspects = found.map(|(suspect, _)| *suspect).collect_vec();
        let mut names = BTreeSet::new();
        for &doubter in doubters {
            suspects.extend(self.look_up(sight.session, SUSPECTS, doubter)?);
            names.extend(self.name_of(sight.session, doubter)?);
        }
        for name in names {
            suspects.extend(&self.twins_named(sight, name)?.members);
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
                let pairs = DOUBTERS.keys(sight.session)?.into_iter().chain(self.found.pairs.iter().copied());
                let twins =
                    TWIN_NAMES.keys(sight.session)?.into_iter().chain(self.found.names.keys().copied());
                for doubter in pairs.map(|(_, doubter)| doubter).chain(twins) {
                    doubters.extend((sight.listing(earlier, doubter)? != Listing::Merged).then_some(doubter));
                }
            }
            self.suspects_of(sight, &doubters).map(Arc::new)
        })
    }

    /// Whether any write of `id` may be doubted.
    pub(super) fn is_suspect(&self, sight: &Sight, id: CommitId) -> Result<bool> {
        Ok(self.count() > 0 && !matches!(self.said_of(sight, id)?, (None, None)))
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
        Ok(match self.said_of(reader.sight, id)? {
            (None, Some(twins)) => {
                twins.doubt(reader, id, withdrawals, Ledger::default())?.then_some(Doubt::Copied)
            }
            (doubt, _) => doubt,
        })
    }

    /// Whether a commit that the `earlier` ledger lacks has a part in that doubt.
    pub(super) fn is_news_to(
        &self,
        earlier: Ledger,
        reader: &KeyReader,
        id: CommitId,
        withdrawals: &[[CommitId; 2]],
    ) -> Result<bool> {
        for doubter in self.doubters_of(reader.sight, id)? {
            if reader.sight.listing(earlier, doubter)? != Listing::Merged {
                return Ok(true);
            }
        }
        let (_, twins) = self.said_of(reader.sight, id)?;
        twins.map_or(Ok(false), |twins| twins.doubt(reader, id, withdrawals, earlier))
    }

    /// Whether `maker` puts a put-back of the reader's key in doubt, by clause 2. The value that was put back then stands
    /// again, though no write that had missed `maker` was shown it.
    pub(super) fn cancels_a_put_back(&self, reader: &KeyReader, maker: CommitId) -> Result<bool> {
        if self.count() == 0 {
            return Ok(false);
        }
        let sight = reader.sight;
        let mark = Mark::of(sight.session, sight.commit(maker)?.marks, reader.key)?;
        for target in self.merged_among(sight, mark.iter().flat_map(Mark::targets).copied().collect())? {
            if let (_, Some(twins)) = self.said_of(sight, target)?
                && twins.have_a_put_back_doubted_by(reader, [target, maker])?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The commits that give a word on `id`.
    fn doubters_of(&self, sight: &Sight, id: CommitId) -> Result<BTreeSet<CommitId>> {
        let mut doubters = self.look_up(sight.session, DOUBTERS, id)?;
        let found = self.found.pairs.range((id, CommitId { height: 0, hash: Hash([0; 32]) })..);
        doubters.extend(found.take_while(|(suspect, _)| *suspect == id).map(|(_, doubter)| *doubter));
        self.merged_among(sight, doubters)
    }

    fn said_of(&self, sight: &Sight, id: CommitId) -> Result<Said> {
        self.said.get_or(id, || {
            let mut words = BTreeMap::new();
            for doubter in self.doubters_of(sight, id)? {
                let stint = Stint::of(&header(sight, doubter)?.commit)?;
                words.extend(stint.words.get(&id).map(|&word| (doubter, word)));
            }
            let doubt = if sight.latest(words.keys().copied())?.iter().any(|by| words[by] == Word::Unmerged) {
                Some(Doubt::Unmerged)
            } else {
                words.values().contains(&Word::Doubted).then_some(Doubt::Copied)
            };
            let twins = self.name_of(sight.session, id)?.map(|name| self.twins_named(sight, name));
            Ok((doubt, twins.transpose()?))
        })
    }

    /// The index also has the entries of later mainlines.
    fn merged_among(&self, sight: &Sight, commits: Vec<CommitId>) -> Result<BTreeSet<CommitId>> {
        let if_merged = |id| Ok((sight.listing(self.ledger, id)? == Listing::Merged).then_some(id));
        commits.into_iter().map(if_merged).flatten_ok().collect()
    }
}

/// A commit whose change may be damaged. That must hold up only the steps that need the change.
pub(super) fn header(sight: &Sight, id: CommitId) -> Result<Arc<HeldCommit>> {
    match sight.peek(id)? {
        Some(held) => Ok(held),
        None => COMMITS_ASIDE.get(sight.session, &id)?.map(Arc::new).ok_or(Error::MissingChange(id)),
    }
}
