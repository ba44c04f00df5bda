//! The index of older commits: a chain of tiers, each from one ledger to a later one.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use larch_records::work;
use larch_store::Session;
use larch_tree::{Hash, Tree};
use serde::{Deserialize, Serialize};

use super::CommitSet;
use super::lists::{By, Lists, ShortId, WITH_A_PURPOSE, short};
use crate::ledger_line::LedgerLine;
use crate::sight::Answers;
use crate::tables::{Stored, TIERS};
use crate::{CommitId, Ledger, Purpose, Result, Sight};

/// Has every commit that `end` has merged and its start has not. It is stored under the root of its start.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tier {
    /// A bulk commit's change is whole trees, which are as quick to search as lists. So its keys are in none.
    pub(super) bulk: Vec<CommitId>,
    /// Those that `end` has written off and its start has not.
    pub(super) written_off: Vec<CommitId>,
    /// The number of the last mainline that `end` is known to cover.
    pub(super) through: u64,
    #[serde(skip)]
    pub(super) end: Ledger,
    #[serde(skip)]
    pub(super) lists: Lists,
}

impl Stored for Tier {
    fn trees(&mut self) -> Vec<&mut Tree> {
        let Lists { by_key, by_author, pages } = &mut self.lists;
        vec![&mut self.end.0, by_key, by_author, pages]
    }
}

/// The tiers that follow on from the empty ledger, each with its start. A van has none.
pub struct Tiers {
    pub(super) chain: Vec<(Hash, Tier)>,
    /// The starts of those that came after a lost one. They are smaller, and are made again with it.
    pub(super) strays: Vec<Hash>,
}

impl Tiers {
    pub fn read(session: &Session) -> Result<Tiers> {
        let mut all: BTreeMap<_, _> = TIERS.all(session).try_collect()?;
        let (mut chain, mut start) = (Vec::new(), Ledger::default().hash());
        while let Some(tier) = all.remove(&start) {
            chain.push((std::mem::replace(&mut start, tier.end.hash()), tier));
        }
        Ok(Tiers { chain, strays: all.into_keys().collect() })
    }

    /// They have all that this ledger has merged.
    pub fn end(&self) -> Ledger {
        self.chain.last().map_or(Ledger::default(), |(_, tier)| tier.end)
    }

    pub(super) fn through(&self) -> u64 {
        self.chain.last().map_or(0, |(_, tier)| tier.through)
    }

    pub fn reach_past(&self, ledger: Ledger) -> bool {
        ledger.len() < self.end().len()
    }

    /// All that `ledger` has written off.
    pub fn written_off(&self, session: &Session, ledger: Ledger) -> Result<Vec<CommitId>> {
        let mut found = BTreeSet::new();
        for &id in self.chain.iter().flat_map(|(_, tier)| &tier.written_off) {
            found.extend(ledger.has_written_off(session, id)?.then_some(id));
        }
        for change in self.end().changes_within(session, ledger) {
            let (id, entry) = change?;
            found.extend(entry.is_some_and(|it| it.is_empty()).then_some(id));
        }
        Ok(Vec::from_iter(found))
    }

    /// The commits of `ledger` from that `height` up that are not ordinary, highest first.
    pub fn with_purposes(
        &self,
        session: &Session,
        ledger: Ledger,
        height: u32,
    ) -> Result<Vec<(CommitId, Purpose)>> {
        let is_wanted = |(_, purpose): &(_, Purpose)| *purpose != Purpose::Ordinary;
        if self.end().highest(session)?.is_none_or(|id| id.height < height) {
            return ledger.purposes_down_to(session, height).filter_ok(is_wanted).collect();
        }
        let lowest = short(CommitId { height, hash: Hash([0; 32]) });
        let mut found: BTreeSet<_> =
            ledger.gained_since(session, self.end()).map_ok(|(id, _)| short(id)).try_collect()?;
        for (_, tier) in &self.chain {
            found.extend(tier.lists.get(session, By::Author, &[WITH_A_PURPOSE.into()], lowest)?.concat());
        }
        found.range(lowest..).rev().flat_map(|id| ledger.purposes(session, id)).filter_ok(is_wanted).collect()
    }

    /// The tiers that may have commits of `set`, and the listed commits that none has.
    pub(super) fn meeting(&self, session: &Session, set: &CommitSet) -> Result<(Vec<Search>, Vec<CommitId>)> {
        let (mut listed, untiered) = split(session, self.end(), set.listed.iter().copied().collect())?;
        let (mut old, mut searches) = (set.old.clone(), Vec::new());
        for (_, tier) in self.chain.iter().rev() {
            listed = split(session, tier.end, listed)?.0;
            let mut lowest = Vec::from_iter(listed.first().copied().map(short));
            for ledger in std::mem::take(&mut old) {
                let first = match ledger.len() {
                    0 => Some(ShortId::default()),
                    _ => tier.end.first_gained_since(session, ledger)?.map(short),
                };
                old.extend(first.map(|_| ledger));
                lowest.extend(first);
            }
            let Some(lowest) = lowest.into_iter().min() else { break };
            searches.push(Search { tier: tier.clone(), lowest, ids: Answers::new([]) });
        }
        Ok((searches, untiered))
    }

    /// Commits with their authors. They include all by one of the `authors` that one of its ledgers lacks, if `set` has that among its old.
    pub fn made_by(
        &self,
        sight: &Sight,
        set: &CommitSet,
        authors: &BTreeMap<&str, Vec<Ledger>>,
    ) -> Result<Vec<(String, CommitId)>> {
        if set.old.is_empty() {
            return Ok(Vec::new());
        }
        let (session, line) = (sight.session, LedgerLine::of(sight.session));
        let set = CommitSet { old: set.old.clone(), ..CommitSet::none_of(set.merged) };
        let recent = set.merged.gained_since(session, self.end());
        let mut found: Vec<_> = recent
            .filter_map_ok(|(id, it)| authors.contains_key(&*it.author).then_some((it.author, id)))
            .try_collect()?;
        let mut left = authors.iter().collect_vec();
        for search in self.meeting(session, &set)?.0 {
            left.retain(|(_, ledgers)| !ledgers.iter().all(|&it| line.leads(search.tier.end, it)));
            let names = left.iter().map(|(name, _)| Bytes::copy_from_slice(name.as_bytes())).collect_vec();
            for (&(&name, _), ids) in left.iter().zip(search.short_ids(session, By::Author, &names)?) {
                for id in ids {
                    found.extend(search.commits_called(session, id)?.into_iter().map(|id| (name.into(), id)));
                }
            }
        }
        Ok(found)
    }
}

/// Those of `ascending` that `ledger` has merged, and the others.
fn split(
    session: &Session,
    ledger: Ledger,
    ascending: Vec<CommitId>,
) -> Result<(Vec<CommitId>, Vec<CommitId>)> {
    let keys = ascending.iter().map(|id| Bytes::from(id.to_bytes())).collect_vec();
    let mut entries = ledger.0.get_many_unloaded(session, &keys)?.into_iter();
    Ok(ascending.into_iter().partition(|_| entries.next().flatten().is_some_and(|entry| !entry.is_empty())))
}

/// One tier, less the commits that are too low to matter.
pub(super) struct Search {
    pub tier: Tier,
    pub lowest: ShortId,
    ids: Answers<ShortId, Vec<CommitId>>,
}

impl Search {
    pub fn short_ids(&self, session: &Session, by: By, sorted_names: &[Bytes]) -> Result<Vec<Vec<ShortId>>> {
        work::note(1);
        self.tier.lists.get(session, by, sorted_names, self.lowest)
    }

    /// Nearly always one.
    pub fn commits_called(&self, session: &Session, id: ShortId) -> Result<Vec<CommitId>> {
        self.ids.get_or(id, || self.tier.end.commits(session, &id).map_ok(|(id, _)| id).collect())
    }
}
