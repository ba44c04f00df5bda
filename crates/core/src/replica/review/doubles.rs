//! Finding the new keys that a rejection leaves, and that may be copies of the records which it brings back.
//!
//! A move that was saved with `put` and `delete` has no lineage, so this only tells the operator where to look.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use itertools::Itertools;
use larch_history::{CommitId, HeldCommit, Mark, Update};
use larch_store::Session;
use larch_tree::{Hash, Tree};

use super::Division;
use super::days::date_of;
use crate::Result;
use crate::tables::COMMITS;

/// Fewer new keys may have the values of deleted ones by chance.
const FEWEST_EQUAL_VALUES: usize = 8;
const MOST_COMMITS_SEARCHED: usize = 10_000;

/// The commits that may double records once `marks` withdraw what the `divisions` say. `run` is the first rejected
/// commit and its followers.
pub fn may_have_copies(
    session: &Session,
    run: &[HeldCommit],
    marks: Tree,
    divisions: &[Division],
) -> Result<Vec<CommitId>> {
    let returning: u64 = divisions.iter().map(|it| it.goes.deleted).sum();
    let Some(first) = run.first().filter(|_| returning > 0) else { return Ok(Vec::new()) };
    let earlier = earlier_that_day(session, first)?;
    let mut new_keys = HashMap::<Hash, Vec<CommitId>>::new();
    for held in earlier.values().chain(run).filter(|it| it.commit.summary.counts().added > 0) {
        for update in held.change.updates(session) {
            let Update { key, old, new } = update?;
            if let (None, Some(value)) = (old.value(), new.value())
                && !matches!(Mark::of(session, marks, &key)?, Some(Mark::Withdraw(it)) if it.contains(&held.id))
            {
                new_keys.entry(Hash::of(value)).or_default().push(held.id);
            }
        }
    }
    let adders = new_keys.values().flatten().copied();
    // Only their number can tell records that changed as they moved.
    if 2 * adders.clone().count() as u64 >= returning {
        return Ok(adders.sorted().dedup().collect());
    }
    // Beside a move that is withdrawn, even one new key may be a copy that was edited.
    let movers = BTreeSet::from_iter(divisions.iter().filter(|it| it.goes.added > 0).map(|it| it.commit));
    let mut found = BTreeSet::from_iter(adders.filter(|it| movers.contains(it)));
    let mut equal = Vec::new();
    for held in run.iter().filter(|_| !new_keys.is_empty()).collect_vec() {
        for update in held.change.updates(session) {
            let Update { key, old, new } = update?;
            if let (Some(value), None) = (old.value().map(|it| Hash::of(it)), new.value())
                && new_keys.contains_key(&value)
                && marks.get(session, &key)?.is_some()
            {
                equal.extend(new_keys.remove(&value));
            }
        }
    }
    if equal.len() >= FEWEST_EQUAL_VALUES {
        found.extend(equal.into_iter().flatten());
    }
    Ok(Vec::from_iter(found))
}

/// Its author's commits of the same date that `last` had seen, merged or not.
fn earlier_that_day(session: &Session, last: &HeldCommit) -> Result<BTreeMap<CommitId, HeldCommit>> {
    let date = date_of(&last.commit.summary);
    let merged = last.ledger.commits(session, &[]).rev().take(MOST_COMMITS_SEARCHED);
    let own =
        merged.filter_map_ok(|(id, it)| (it.author == last.author() && date_of(&it) == date).then_some(id));
    let (mut unread, mut found) = (own.collect::<Result<Vec<_>>>()?, BTreeMap::new());
    unread.extend(&last.commit.parents);
    while let Some(id) = unread.pop().filter(|_| found.len() < MOST_COMMITS_SEARCHED) {
        if !found.contains_key(&id)
            && let Some(held) = COMMITS.get(session, &id)?
            && (held.author(), date_of(&held.commit.summary)) == (last.author(), date)
        {
            unread.extend(&held.commit.parents);
            found.insert(id, held);
        }
    }
    Ok(found)
}
