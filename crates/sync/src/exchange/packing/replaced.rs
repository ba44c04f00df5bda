//! Finding the values that a commit replaced, when its sender and its receiver share no mainline.
//!
//! The sender names each key by its first few bytes. The receiver looks for it in its own mainline, and undoes any later
//! write whose commit it holds. That is only a guess, which comparing trees then mends.

use itertools::{Itertools, izip};
use larch_core::replica::{current, retained};
use larch_history::index::CommitSet;
use larch_history::{CommitId, HeldCommit, Sight, Update, Version, Writers};
use larch_records::streams::batches;
use larch_store::Session;
use larch_tree::{Difference, Edit, KeyRange, Tree};

use crate::exchange::sections::{Reader, Section};
use crate::{Bytes, Result};

/// A key that would lose fewer bytes goes whole, since the codec does better on keys of one form.
const LEAST_CUT: usize = 6;

/// What the commit's keys held before the crew's own pending commits, if that is still known here. The receiver can
/// guess those values, and cannot guess the crew's.
pub fn replaced(session: &Session, held: &HeldCommit) -> Result<Version> {
    let before = held.change.before;
    let made_on = retained(session, held.commit.mainline)?
        .filter(|_| !held.commit.parents.is_empty() && !held.commit.bulk);
    let Some(made_on) = made_on else { return Ok(before) };
    let mut contents = Tree::EMPTY;
    for keys in batches(before.contents.range(session, KeyRange::ALL).map_ok(|(key, _)| key), weight) {
        let keys = keys?;
        let values = made_on.version.contents.get_many_unloaded(session, &keys)?;
        let found = izip!(keys, values).filter_map(|(key, value)| Some((key, value?)));
        contents = contents
            .apply(session, found.map(|(key, it)| Ok(Edit { key, value: Some(it.load(session)?) })))?;
    }
    Ok(if contents.is_empty() { before } else { Version { contents, ..before } })
}

/// For each key of `tree`, enough of its start to tell it from the key before it in this replica's mainline.
pub fn key_starts(session: &Session, tree: Tree) -> Result<Section<'_>> {
    let (mainline, mut last) = (current(session)?.mainline.version.contents, Bytes::new());
    let keys = tree.range(session, KeyRange::ALL).map_ok(|(key, _)| key);
    let starts = batches(keys, weight).map(move |keys| {
        let keys = keys?;
        let ranks = mainline.ranks(session, &keys)?;
        let earlier_ranks = ranks.iter().filter_map(|rank| rank.checked_sub(1)).dedup().collect_vec();
        let earlier = mainline.select_entries(session, &earlier_ranks)?;
        let start = |(key, rank): (Bytes, u64)| {
            let neighbour = earlier_ranks.binary_search(&rank.wrapping_sub(1)).map(|at| &earlier[at].0);
            let below = neighbour.unwrap_or(&last).max(&last);
            let length = izip!(below, &key).take_while(|(left, right)| left == right).count() + 1;
            last = key.clone();
            let key = if length + LEAST_CUT <= key.len() { key.slice(..length) } else { key };
            Difference { key, old: None, new: Some(Bytes::new()) }
        };
        Ok(izip!(keys, ranks).map(start).collect_vec())
    });
    Ok(Section { base: Tree::EMPTY, changes: Box::new(starts.flatten_ok()) })
}

/// Nearly what the commit [`replaced`]. `reader` starts with its [`key_starts`].
pub fn guess_replaced(mut reader: Reader, session: &Session, held: &HeldCommit) -> Result<Version> {
    let own = current(session)?.mainline;
    if held.commit.bulk {
        return Ok(own.version);
    }
    let (sight, contents) = (Sight::new(session, &[]), own.version.contents);
    let writers = match Writers::among_held(&sight, CommitSet::between(&sight, held.ledger, own.ledger)?) {
        Err(crate::Error::HistoryToCome(_)) => Writers::default(),
        found => found?.0,
    };
    let mut guess = Tree::EMPTY;
    let starts = reader.changes(session, Tree::EMPTY).map_ok(|it| it.key);
    for starts in batches(starts.take(held.commit.summary.edits as usize), weight) {
        let starts = starts?;
        let ranks = contents.ranks(session, &starts)?;
        let present = ranks.iter().copied().filter(|&rank| rank < contents.len()).dedup().collect_vec();
        let entries = contents.select_entries(session, &present)?;
        let find = |(start, rank): (Bytes, u64)| {
            let entry = present.binary_search(&rank).ok().map(|at| &entries[at]);
            let entry = entry.filter(|(key, _)| key.starts_with(&start));
            entry.map_or((start, None), |(key, value)| (key.clone(), Some(value)))
        };
        let found = izip!(starts, ranks).map(find).sorted_by(|left, right| left.0.cmp(&right.0));
        let (keys, values): (Vec<_>, Vec<_>) = found.dedup_by(|left, right| left.0 == right.0).unzip();
        let old_value = |(key, value, writers): (&Bytes, Option<&larch_tree::Value>, Vec<CommitId>)| {
            let value = match writers.into_iter().min().map(|first| sight.commit(first)) {
                None | Some(Err(crate::Error::HistoryToCome(_))) => {
                    value.map(|value| value.clone().load(session)).transpose()?
                }
                Some(first) => first?.change.before.contents.get(session, key)?,
            };
            Ok::<_, crate::Error>(Edit { key: key.clone(), value })
        };
        let edits = izip!(&keys, values, writers.of(&sight, &keys)?).map(old_value);
        for edits in
            batches(edits, |edit: &Edit| weight(&edit.key) + edit.value.as_ref().map_or(0, Bytes::len))
        {
            guess = guess.apply(session, edits?.into_iter().map(Ok))?;
        }
    }
    Ok(Version { contents: guess, ..Version::default() })
}

fn weight(key: &Bytes) -> usize {
    key.len() + size_of::<Update>()
}
