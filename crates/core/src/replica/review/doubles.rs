//! New keys that may be copies of the records which a rejection brings back.
//!
//! A move that was saved with `put` and `delete` has no lineage, and a record may change as it moves. So the new keys can only
//! suggest one, and the operator must look.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use larch_history::{CommitId, HeldCommit, Mark, Update};
use larch_store::Session;
use larch_tree::{Hash, Tree};

use super::days::date_of;
use super::{Division, FieldCounts};
use crate::Result;
use crate::tables::COMMITS;

/// Fewer new keys may have the values of deleted ones by chance.
const FEWEST_EQUAL_VALUES: usize = 8;
const MOST_COMMITS_SEARCHED: usize = 10_000;

/// Whether the `added` keys that are left, once a rejection has taken the `rejected` edits, may be the rest of a move.
pub fn may_be_copies(added: u64, rejected: FieldCounts) -> bool {
    let returning = rejected.deleted.saturating_sub(rejected.added);
    returning > 0 && added > 1 && 2 * added > returning
}

/// The commits that may double records once `marks` withdraw what the `divisions` say. `run` is the first rejected
/// commit and its followers.
pub fn may_have_copies(
    session: &Session,
    run: &[HeldCommit],
    marks: Tree,
    divisions: &[Division],
) -> Result<Vec<CommitId>> {
    let rejected: FieldCounts = divisions.iter().map(|it| it.goes).sum();
    let Some(first) = run.first().filter(|_| rejected.deleted > 0) else { return Ok(Vec::new()) };
    let earlier = earlier_that_day(session, first)?;
    let mut new_keys = HashMap::<Hash, Vec<CommitId>>::new();
    for held in earlier.values().chain(run).filter(|it| it.commit.summary.counts().added > 0) {
        for update in held.change.updates(session) {
            let Update { key, old, new } = update?;
            if let (None, Some(value)) = (old.value(), new.value())
                && !Mark::of(session, marks, &key)?.is_some_and(|it| it.withdraws_all_of(held.id))
            {
                new_keys.entry(Hash::of(value)).or_default().push(held.id);
            }
        }
    }
    if may_be_copies(new_keys.values().flatten().count() as u64, rejected) {
        return Ok(new_keys.into_values().flatten().sorted().dedup().collect());
    }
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
    let are_copies = equal.len() >= FEWEST_EQUAL_VALUES;
    Ok(equal.into_iter().flatten().filter(|_| are_copies).sorted().dedup().collect())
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
