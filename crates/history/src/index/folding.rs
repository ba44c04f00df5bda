//! Making a new tier of the commits that no tier has yet.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::{Either, Itertools};
use larch_records::limits::limits;
use larch_store::{Batch, Session};
use larch_tree::Edit;

use super::lists::{By, WITH_A_PURPOSE, short};
use super::{Tier, Tiers};
use crate::packs::{Outline, read_each};
use crate::tables::{CLONED_RUNS, MAINLINE, RETAINED, RUNS, TIERS};
use crate::writes::batches_of_writes;
use crate::{CommitId, HeldCommit, Ledger, Purpose, Result};

/// A search pays about as much for one more run as for listing this many commits.
const COMMITS_PER_RUN: u64 = 16;
const MOST_RUNS_REMOVED: usize = 4096;

/// Whether a few commits are worth a tier.
#[derive(Clone, Copy, PartialEq)]
pub enum Urgency {
    /// Their runs will do until there are more.
    WhenDue,
    /// They have no runs, as a clone's have not.
    Now,
}

/// Says whether it added a tier to `batch`.
pub fn fold(session: &Session, batch: &mut Batch, tiers: &Tiers, urgency: Urgency) -> Result<bool> {
    let Some(newest) = MAINLINE.get(session, &())? else { return Ok(false) };
    let (start, goal, limits) = (tiers.end(), newest.mainline.ledger, limits());
    let runs = newest.number.saturating_sub(tiers.through());
    let backlog = goal.len().saturating_sub(start.len()).max(runs * COMMITS_PER_RUN);
    if urgency == Urgency::WhenDue && backlog < limits.commits_in_a_tier as u64 {
        return Ok(false);
    }

    let (mut tier, mut commits, mut entries) = (Tier::default(), Vec::new(), Vec::new());
    let (mut writes, mut is_whole) = (0u64, true);
    let most = limits.commits_in_a_tier * if urgency == Urgency::Now { 64 } else { 4 };
    let changes = start.changes(session, goal).chunks(limits.commits_in_a_tier.max(most / 16));
    let read = changes.into_iter().map(|changes| {
        let (ids, entries): (Vec<_>, Vec<_>) = changes.process_results(|all| all.unzip())?;
        let held =
            read_each(session, &ids, |id, found| found.map_or(Ok(None), |it| Writer::of(session, id, it)))?;
        Ok::<_, crate::Error>(itertools::izip!(ids, entries, held))
    });
    for change in read.flatten_ok() {
        let (id, entry, held) = change?;
        if commits.len() >= most || writes >= limits.indexed_in_a_round as u64 {
            is_whole = false;
            break;
        }
        if entry.as_ref().is_some_and(Bytes::is_empty) {
            tier.written_off.push(id);
        } else if entry.is_some() {
            // One that damage has taken stays out until it is back, so that its run goes on speaking for it.
            let Some(held) = held else {
                is_whole = false;
                continue;
            };
            writes = writes.saturating_add(held.writes());
            commits.push(held);
        }
        entries.push(Ok(Edit { key: id.to_bytes().into(), value: entry }));
    }
    if entries.is_empty() {
        return Ok(false);
    }
    (tier.end, tier.through) = match is_whole {
        true => (goal, newest.number),
        false => (Ledger(start.0.apply(session, entries)?), tiers.through()),
    };
    list(session, &mut tier, commits)?;
    tiers.strays.iter().for_each(|stray| TIERS.remove(batch, stray));
    TIERS.set(batch, &start.hash(), &tier);
    if is_whole {
        remove_old_runs(session, batch)?;
    }
    Ok(true)
}

/// As much of a commit as a tier needs.
struct Writer {
    short_id: Bytes,
    author: String,
    is_ordinary: bool,
    /// Or the commit to read them from.
    keys: Either<Vec<Bytes>, Box<HeldCommit>>,
}

impl Writer {
    fn of(session: &Session, id: CommitId, outline: Outline) -> Result<Option<Writer>> {
        let (short_id, commit) = (Bytes::copy_from_slice(&short(id)), outline.commit());
        let (author, is_ordinary) = (commit.summary.author.clone(), Purpose::of(commit) == Purpose::Ordinary);
        let keys = match outline.keys() {
            Some(keys) => Some(Either::Left(keys)),
            None => outline.into_held(session, id)?.map(|held| Either::Right(held.into())),
        };
        Ok(keys.map(|keys| Writer { short_id, author, is_ordinary, keys }))
    }

    fn writes(&self) -> u64 {
        match &self.keys {
            Either::Left(keys) => keys.len() as u64,
            Either::Right(held) if held.commit.bulk => 0,
            Either::Right(held) => held.commit.summary.edits,
        }
    }
}

fn list(session: &Session, tier: &mut Tier, writers: Vec<Writer>) -> Result<()> {
    let mut by_author = BTreeMap::<Bytes, Vec<_>>::new();
    let (mut listed, mut commits, mut short_ids) = (Vec::new(), Vec::new(), Vec::new());
    for Writer { short_id, author, is_ordinary, keys } in writers {
        by_author.entry(author.into()).or_default().push(short_id.clone());
        if !is_ordinary {
            by_author.entry(WITH_A_PURPOSE.into()).or_default().push(short_id.clone());
        }
        match keys {
            Either::Left(keys) => listed.extend(keys.into_iter().map(|key| (key, short_id.clone()))),
            Either::Right(held) if held.commit.bulk => tier.bulk.push(held.id),
            Either::Right(held) => {
                commits.push(*held);
                short_ids.push(short_id);
            }
        }
    }
    tier.lists.extend(session, By::Author, by_author.into_iter().collect())?;

    listed.sort_unstable();
    let mut add = |ascending: &mut dyn Iterator<Item = (Bytes, Bytes)>| {
        let by_key = ascending.chunk_by(|(key, _)| key.clone());
        let lists = by_key.into_iter().map(|(key, writes)| (key, writes.map(|(_, id)| id).collect()));
        tier.lists.extend(session, By::Key, lists.collect())
    };
    for parts in batches_of_writes(session, &commits) {
        let parts = parts?;
        let last = parts.iter().flatten().next_back().map(|write| &write.key);
        let due = listed.drain(..listed.partition_point(|(key, _)| Some(key) <= last));
        let read = parts.iter().flatten().map(|it| (it.key.clone(), short_ids[it.position as usize].clone()));
        add(&mut due.merge_by(read, |one, other| one.0 <= other.0))?;
    }
    add(&mut listed.into_iter())
}

/// The run of a retained mainline stays, since it names the step's commits if damage takes the ledger.
fn remove_old_runs(session: &Session, batch: &mut Batch) -> Result<()> {
    let oldest = RETAINED.all(session).map_ok(|(_, it)| it.number).process_results(|all| all.min())?;
    let old = RUNS.from(session, &!oldest.unwrap_or(0).saturating_sub(1));
    for run in old.take(MOST_RUNS_REMOVED) {
        RUNS.remove(batch, &run?.0);
    }
    for run in CLONED_RUNS.all(session).take(MOST_RUNS_REMOVED) {
        CLONED_RUNS.remove(batch, &run?.0);
    }
    Ok(())
}
