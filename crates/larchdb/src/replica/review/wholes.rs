//! Edits to several keys that make sense only together, so that a rejection takes all of one or none.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::{Hash, Tree};

use super::days::date_of;
use crate::Result;
use crate::encoding::digest;
use crate::history::superseded::{Lineage, lineage_key};
use crate::history::{CommitId, HeldCommit, Mark, Update};
use crate::tables::COMMITS;

/// A few new keys can have the values of deleted ones by chance, unless every deleted one has its own.
const FEWEST_MOVED: usize = 8;
const MOST_COMMITS_SEARCHED: usize = 10_000;

/// The lineage key of `key`, if the commit splits or joins that record, and whether it leaves any of the children.
fn succession(session: &Session, held: &HeldCommit, key: &[u8]) -> Result<Option<(Bytes, bool)>> {
    let Ok(name) = str::from_utf8(key).map(lineage_key) else { return Ok(None) };
    let (after, names) = (held.change.after.contents, std::slice::from_ref(&name));
    let Some(lineage) = after.get(session, &name)? else { return Ok(None) };
    if held.change.touches(session, names)? == [false] {
        return Ok(None);
    }
    let Some(last) = Lineage::read(Some(&lineage)).changes.into_iter().last() else {
        return Ok(Some((name, true)));
    };
    let children = last.into.0.keys().flat_map(|child| [child.clone().into(), lineage_key(child)]);
    let children = children.filter(|it| *it != name).sorted().collect_vec();
    Ok(Some((name, after.get_many_unloaded(session, &children)?.iter().any(Option::is_some))))
}

/// Whether the commit splits or joins the record at `key`. Its children merge, so the record must not come back.
pub fn is_superseded(session: &Session, held: &HeldCommit, key: &[u8]) -> Result<bool> {
    Ok(succession(session, held, key)?.is_some_and(|(_, has_children)| has_children))
}

/// The lineage that must go if `key` comes back, since the commit split the record and then deleted every child.
pub fn childless_lineage(session: &Session, held: &HeldCommit, key: &[u8]) -> Result<Option<Bytes>> {
    Ok(succession(session, held, key)?.and_then(|(name, has_children)| (!has_children).then_some(name)))
}

/// The ascending keys to which each of the `commits` moved records whose deletions `marks` withdraw. If those keys
/// stood, each record would be there twice.
pub fn moved_to(
    session: &Session,
    commits: &[HeldCommit],
    marks: Tree,
) -> Result<BTreeMap<CommitId, Vec<Bytes>>> {
    let name = |value: &Bytes| digest("larch moved record", value);
    let mut by_value = HashMap::<Hash, (Vec<(CommitId, Bytes)>, usize)>::new();
    for held in commits.iter().filter(|it| it.commit.summary.counts().added > 0) {
        for update in held.change.updates(session) {
            let Update { key, old, new } = update?;
            if let (None, Some(value)) = (old.value(), new.value())
                && marks.get(session, &key)?.is_none()
                && held.marks.get(session, &key)?.is_none()
            {
                by_value.entry(name(value)).or_default().0.push((held.id, Bytes::copy_from_slice(&key)));
            }
        }
    }
    if by_value.is_empty() {
        return Ok(BTreeMap::new());
    }
    for held in commits.iter().filter(|it| it.commit.summary.counts().deleted > 0) {
        for update in held.change.updates(session) {
            let Update { key, old, new } = update?;
            if let (Some(value), None) = (old.value(), new.value())
                && let Some((_, returning)) = by_value.get_mut(&name(value))
                && Mark::of(session, marks, &key)?.is_some_and(|it| it.targets().contains(&held.id))
            {
                *returning += 1;
            }
        }
    }
    by_value.retain(|_, (added, returning)| added.len() == *returning);
    let is_no_chance = by_value.len() > 1 && by_value.len() as u64 == marks.len();
    let moved = by_value.into_values().flat_map(|(added, _)| added).sorted().collect_vec();
    let is_move = is_no_chance || moved.len() >= FEWEST_MOVED;
    Ok(moved.into_iter().filter(|_| is_move).into_group_map().into_iter().collect())
}

/// Those of `commits` with new keys that `marks` leave, if there are at least half as many as keys are `returning`. A
/// record that changed as it moved can be told in no other way.
pub fn with_many_new_keys(
    session: &Session,
    commits: &[HeldCommit],
    marks: Tree,
    returning: u64,
) -> Result<Vec<CommitId>> {
    let returning = returning.min(commits.iter().map(|it| it.commit.summary.counts().deleted).sum());
    let mut counts = BTreeMap::<CommitId, u64>::new();
    for held in commits.iter().filter(|it| returning > 0 && it.commit.summary.counts().added > 0) {
        for update in held.change.updates(session).filter_ok(|it| it.old.value().is_none()) {
            if marks.get(session, &update?.key)?.is_none() {
                *counts.entry(held.id).or_default() += 1;
            }
        }
    }
    let are_many = 2 * counts.values().sum::<u64>() >= returning;
    Ok(counts.into_keys().filter(|_| are_many).collect())
}

/// The commit that may have made the copies, if `held` only ends a move: its crew's last before it, on the same date.
pub fn start_of_move(session: &Session, held: &HeldCommit) -> Result<Option<HeldCommit>> {
    let merged = held.ledger.commits(session, &[]).rev().take(MOST_COMMITS_SEARCHED);
    let own = merged.filter_map_ok(|(id, it)| (it.author == held.author()).then_some(id));
    let last = held.commit.parents.last().map(|&id| Ok(id)).into_iter().chain(own).next();
    let Some(last) = last.transpose()? else { return Ok(None) };
    let day = |it: &HeldCommit| (it.author().to_owned(), date_of(&it.commit.summary));
    Ok(COMMITS.get(session, &last)?.filter(|it| day(it) == day(held)))
}
