//! What keys held earlier, for a file that another replica exported. Only history that is kept anyway is read.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::Tree;

use super::recognise::MOST_RETYPED;
use super::rows::{Row, keys_of};
use crate::history::{BranchHead, CommitId, Sight, Writers, held, tables};
use crate::{Result, Snapshot};

/// How many of the newest commits are searched.
const MOST_COMMITS: usize = 100_000;
/// How many earlier values of a key are read from commits, and how many mainlines.
const MOST_VALUES: usize = 64;

pub struct Past {
    writers: Writers,
    /// Each commit's place in the log, the newest being 0.
    ages: BTreeMap<CommitId, usize>,
    /// The branch before its unsealed saves.
    sealed: Tree,
    /// The mainlines that stand in for commits that are not here, starting with the branch's own.
    versions: Vec<Tree>,
    /// The age of the oldest commit that wrote any of the file's rows so far.
    oldest_in_file: usize,
    /// Some commit overwrote values that cannot be read here.
    pub has_gaps: bool,
}

impl Past {
    pub fn of(session: &Session, head: &BranchHead, snapshot: &Snapshot) -> Result<Past> {
        let log: Vec<_> = snapshot.log()?.map_ok(|entry| entry.id).take(MOST_COMMITS).try_collect()?;
        let (writers, missing) =
            Writers::among_held(&Sight::new(session, &[]), log.iter().copied().collect())?;
        // The first commit of all overwrote nothing.
        let first = log.last().filter(|_| log.len() < MOST_COMMITS);
        let mut unread = missing.iter().filter(|id| Some(*id) != first).copied().collect_vec();
        let mut versions = Vec::new();
        if !missing.is_empty() {
            versions.push(head.mainline.version.contents);
            let mut retained: Vec<_> = tables::RETAINED.all(session).map_ok(|(_, it)| it).try_collect()?;
            retained.sort_by_key(|it| Reverse(it.number));
            let mut oldest = head.mainline.ledger;
            for mainline in retained.into_iter().take(MOST_VALUES).map(|it| it.mainline) {
                if mainline.ledger.gained_since(session, head.mainline.ledger).next().transpose()?.is_none() {
                    versions.push(mainline.version.contents);
                    oldest = mainline.ledger;
                }
            }
            let since = head.mainline.ledger.gained_since(session, oldest).map_ok(|(id, _)| id);
            let since: BTreeSet<_> = since.take(MOST_COMMITS).try_collect()?;
            unread.retain(|id| !since.contains(id));
        }
        versions.retain(|version| !version.is_empty());
        let has_gaps = !unread.is_empty() || log.len() == MOST_COMMITS;
        let (ages, sealed) = (log.into_iter().zip(0..).collect(), head.sealed.contents);
        Ok(Past { writers, ages, sealed, versions, oldest_in_file: 0, has_gaps })
    }

    /// For each row, the commits that wrote its key and that the file may not have seen, newest first.
    pub fn unseen_writers(
        &mut self,
        session: &Session,
        batch: &[Row],
        is_changed: &[bool],
    ) -> Result<Vec<Vec<CommitId>>> {
        let mut writers = self.writers.of(&Sight::new(session, &[]), &keys_of(batch))?;
        let mut repeated = BTreeMap::<CommitId, u64>::new();
        for ((row, ids), is_changed) in batch.iter().zip(&mut writers).zip(is_changed) {
            ids.retain(|id| self.ages.contains_key(id));
            ids.sort_by_key(|id| self.ages[id]);
            if let Some((newest, oldest)) = ids.first().zip(ids.last()).filter(|_| row.is_in_file) {
                self.oldest_in_file = self.oldest_in_file.max(self.ages[oldest]);
                *repeated.entry(*newest).or_default() += u64::from(!is_changed);
            }
        }
        // A file that repeats many of a commit's writes was made after it, as a new edition is after the last.
        let is_seen = |id: &CommitId| repeated.get(id).is_some_and(|count| *count > MOST_RETYPED);
        for (row, ids) in batch.iter().zip(&mut writers) {
            ids.retain(|id| !is_seen(id) && (row.is_in_file || self.ages[id] < self.oldest_in_file));
        }
        Ok(writers)
    }

    /// The values that `key` had before `writers`, and in the versions that are kept.
    pub fn values<'a>(
        &'a self,
        session: &'a Session,
        key: &'a Bytes,
        writers: &'a [CommitId],
    ) -> impl Iterator<Item = Result<Option<Bytes>>> {
        let overwritten = writers.iter().take(MOST_VALUES).map(move |id| {
            let keys = std::slice::from_ref(key);
            let update = held(session, *id)?.change.updates_of(session, keys)?.next().transpose()?.flatten();
            Ok(update.map(|update| update.old.value().cloned()))
        });
        let read = move |version: &Tree| Ok(version.get(session, key)?);
        // The commits since the branch's own mainline are here, so only what mainline itself has replaced is wanted.
        let replaced = self
            .versions
            .iter()
            .map(read)
            .dedup_by(|a, b| matches!((a, b), (Ok(a), Ok(b)) if a == b))
            .skip(1);
        let sealed = Some(&self.sealed).filter(|sealed| !sealed.is_empty()).map(read);
        sealed.into_iter().chain(overwritten.flatten_ok()).chain(replaced)
    }
}
