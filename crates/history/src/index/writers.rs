//! Finding the writers of keys among a set of commits.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::{Itertools, izip};
use larch_records::work;
use larch_tree::{Nodes, Tree};

use super::lists::By;
use super::run::Sought;
use super::tiers::Search;
use super::{CommitSet, Run};
use crate::ledger_line::LedgerLine;
use crate::{Change, CommitId, Error, HeldCommit, Ledger, Result, Sight, tables};

/// As much of a commit as tells which keys it writes.
struct Searchable {
    id: CommitId,
    change: Change,
    marks: Tree,
}

impl Searchable {
    fn of(held: &HeldCommit) -> Searchable {
        Searchable { id: held.id, change: held.change, marks: held.marks }
    }

    fn touches(&self, nodes: &dyn Nodes, sorted_keys: &[Bytes]) -> Result<Vec<bool>> {
        let mut touched = self.change.touches(nodes, sorted_keys)?;
        if !self.marks.is_empty() {
            let marks = self.marks.get_many_unloaded(nodes, sorted_keys)?;
            touched.iter_mut().zip(marks).for_each(|(is_touched, mark)| *is_touched |= mark.is_some());
        }
        Ok(touched)
    }
}

/// Searches through tiers and runs where there are any, and otherwise through the commits' own changes.
#[derive(Default)]
pub struct Writers {
    /// Tiers and runs have other commits too.
    wanted: CommitSet,
    tiers: Vec<Search>,
    runs: Vec<Run>,
    unindexed: Vec<Searchable>,
}

impl Writers {
    pub fn indexed(sight: &Sight, commits: CommitSet) -> Result<Writers> {
        let (writers, missing) = Writers::among_held(sight, commits)?;
        missing.first().map_or(Ok(writers), |&id| Err(Error::MissingChange(id)))
    }

    /// The same for those of `commits` that this replica can search. Also returns the others.
    pub fn among_held(sight: &Sight, commits: impl Into<CommitSet>) -> Result<(Writers, Vec<CommitId>)> {
        let wanted = commits.into();
        let (session, all_tiers) = (sight.session, sight.tiers()?);
        let (tiers, recent) = all_tiers.meeting(session, &wanted)?;
        let (mut recent, mut runs, mut unindexed) =
            (BTreeSet::from_iter(recent), Vec::new(), BTreeSet::new());
        if !wanted.old.is_empty() {
            for gained in wanted.merged.gained_since(session, all_tiers.end()) {
                let (id, _) = gained?;
                recent.extend(wanted.is_missed(sight, id)?.then_some(id));
            }
        }
        for &id in tiers.iter().flat_map(|search| &search.tier.bulk) {
            unindexed.extend(wanted.contains(sight, id)?.then_some(id));
        }
        let mut newest_first = Run::after(session, all_tiers.through());
        while !recent.is_empty()
            && let Some(run) = newest_first.next().transpose()?
        {
            match Vec::from_iter(run.commits.iter().copied().filter(|id| recent.remove(id))) {
                found if found.is_empty() || run.has_no_pages() => unindexed.extend(found),
                _ => runs.push(run),
            }
        }
        let (mut writers, mut missing) = (Writers { wanted, tiers, runs, unindexed: Vec::new() }, Vec::new());
        for &id in recent.union(&unindexed) {
            match tables::COMMITS.get(session, &id)? {
                Some(held) => writers.unindexed.push(Searchable::of(&held)),
                None => missing.push(id),
            }
        }
        Ok((writers, missing))
    }

    /// For commits that mainline may not have.
    pub fn direct(sight: &Sight, commits: BTreeSet<CommitId>) -> Result<Writers> {
        let unindexed = commits.into_iter().map(|id| Ok(Searchable::of(&*sight.commit(id)?)));
        Ok(Writers { unindexed: unindexed.collect::<Result<_>>()?, ..Writers::default() })
    }

    /// Whether each of `sorted_keys` may have a writer that the ledger at its place in `seen` has not merged.
    pub(crate) fn may_be_unseen(
        &self,
        sight: &Sight,
        sorted_keys: &[Bytes],
        seen: &[Ledger],
    ) -> Result<Vec<bool>> {
        let (session, line) = (sight.session, LedgerLine::of(sight.session));
        let mut unseen = vec![!self.unindexed.is_empty(); sorted_keys.len()];
        let lacks_any = |at: usize, ids: &[CommitId]| {
            ids.iter()
                .map(|&id| seen[at].has_merged(session, id))
                .process_results(|mut all| all.contains(&false))
        };
        if !self.runs.is_empty() {
            let (sought, mut found) = (Sought::new(sorted_keys), vec![Vec::new(); sorted_keys.len()]);
            self.runs.iter().try_for_each(|run| run.search(session, &sought, &mut found))?;
            for (at, ids) in found.iter().enumerate() {
                unseen[at] |= lacks_any(at, ids)?;
            }
        }
        let mut left = Vec::from_iter(0..sorted_keys.len());
        for tier in &self.tiers {
            // The newest comes first, and a ledger that has all of one has all of those before it.
            left.retain(|&at| !unseen[at] && !line.leads(tier.tier.end, seen[at]));
            if left.is_empty() {
                break;
            }
            let keys = left.iter().map(|&at| sorted_keys[at].clone()).collect_vec();
            for (&at, list) in izip!(&left, tier.short_ids(session, By::Key, &keys)?) {
                for short_id in list.into_iter().rev() {
                    unseen[at] = unseen[at] || lacks_any(at, &tier.commits_called(session, short_id)?)?;
                }
            }
        }
        Ok(unseen)
    }

    /// The writers of each of `sorted_keys`, ascending.
    pub fn of(&self, sight: &Sight, sorted_keys: &[Bytes]) -> Result<Vec<Vec<CommitId>>> {
        let (session, mut found) = (sight.session, vec![Vec::new(); sorted_keys.len()]);
        // Two keys can share a fingerprint, and two commits a short id. The commit's change then has the last word.
        let confirm = |id, key, is_sure| -> Result<_> {
            let counts = self.wanted.contains(sight, id)?
                && (is_sure || Searchable::of(&*sight.commit(id)?).touches(session, key)? == [true]);
            Ok(counts.then_some(id))
        };
        if !self.runs.is_empty() {
            let sought = Sought::new(sorted_keys);
            self.runs.iter().try_for_each(|run| run.search(session, &sought, &mut found))?;
        }
        for (writers, key) in found.iter_mut().zip(sorted_keys.chunks(1)) {
            for id in std::mem::take(writers) {
                writers.extend(confirm(id, key, false)?);
            }
        }
        for tier in &self.tiers {
            let lists = tier.short_ids(session, By::Key, sorted_keys)?;
            for (writers, key, list) in izip!(&mut found, sorted_keys.chunks(1), lists) {
                for short_id in list {
                    let ids = tier.commits_called(session, short_id)?;
                    for &id in &ids {
                        writers.extend(confirm(id, key, ids.len() == 1)?);
                    }
                }
            }
        }
        work::note(self.runs.len() + self.unindexed.len());
        for commit in &self.unindexed {
            for (writers, is_writer) in found.iter_mut().zip(commit.touches(session, sorted_keys)?) {
                writers.extend(is_writer.then_some(commit.id));
            }
        }
        for writers in found.iter_mut().filter(|writers| writers.len() > 1) {
            writers.sort();
            writers.dedup();
        }
        Ok(found)
    }
}
