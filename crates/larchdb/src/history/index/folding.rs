//! Making a new tier of the commits that no tier has yet.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Edit;

use super::lists::{By, WITH_A_PURPOSE, short};
use super::{Tier, Tiers};
use crate::Result;
use crate::history::packs::read_each;
use crate::history::writes::batches_of_writes;
use crate::history::{HeldCommit, Ledger, Purpose};
use crate::limits::limits;
use crate::tables::{CLONED_RUNS, COMMITS, MAINLINE, RETAINED, RUNS, TIERS};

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
    let changes = start.changes(session, goal).chunks(limits.commits_in_a_tier);
    let read = changes.into_iter().map(|changes| {
        let (ids, entries): (Vec<_>, Vec<_>) = changes.process_results(|all| all.unzip())?;
        let held = read_each(&ids, |id| COMMITS.get(session, &id))?;
        Ok::<_, crate::Error>(itertools::izip!(ids, entries, held))
    });
    for change in read.flatten_ok() {
        let (id, entry, held) = change?;
        if commits.len() >= 4 * limits.commits_in_a_tier || writes >= limits.indexed_in_a_round as u64 {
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
            writes = writes.saturating_add(if held.commit.bulk { 0 } else { held.commit.summary.edits });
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

fn list(session: &Session, tier: &mut Tier, mut commits: Vec<HeldCommit>) -> Result<()> {
    let short_id = |held: &HeldCommit| Bytes::copy_from_slice(&short(held.id));
    let mut by_author = BTreeMap::<_, Vec<_>>::new();
    for held in &commits {
        by_author.entry(Bytes::from(held.author().to_owned())).or_default().push(short_id(held));
        if Purpose::of(&held.commit) != Purpose::Ordinary {
            by_author.entry(WITH_A_PURPOSE.into()).or_default().push(short_id(held));
        }
    }
    tier.lists.extend(session, By::Author, by_author.into_iter().collect())?;

    tier.bulk = commits.extract_if(.., |held| held.commit.bulk).map(|held| held.id).collect();
    let short_ids = commits.iter().map(short_id).collect_vec();
    for parts in batches_of_writes(session, &commits) {
        let parts = parts?;
        let by_key = parts.iter().flat_map(|part| part.chunk_by(|one, other| one.key == other.key));
        let lists = by_key.map(|writes| {
            (writes[0].key.clone(), writes.iter().map(|it| short_ids[it.position as usize].clone()).collect())
        });
        tier.lists.extend(session, By::Key, lists.collect())?;
    }
    Ok(())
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
