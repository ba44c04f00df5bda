//! Making an earlier or a forked mainline again, from a later one and the commits that a depot holds.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_records::limits::limits;
use larch_store::Session;

use super::contest::Contest;
use super::merge_pass::merge_writes;
use super::reader::KeyReader;
use super::replay::Replay;
use super::sight::Listing;
use super::version::write_in;
use super::window::Window;
use super::writes::Write;
use super::{CommitId, HeldCommit, Ledger, Mainline, Sight, State, Version, held};
use crate::Result;

/// `later` without the commits in `undone`, which ascend and are all that `ledger` lacks of it.
///
/// It takes each commit's word for the states that it replaced, so check the result's id.
pub fn rewind(session: &Session, later: Mainline, ledger: Ledger, undone: &[CommitId]) -> Result<Mainline> {
    // Only the lowest undone write to a key counts, so the lowest commits go last and overrule the rest.
    let version = undone.rchunks(limits().undone_at_once).try_fold(later.version, |version, some| {
        undo(session, version, ledger, &some.iter().map(|&id| held(session, id)).collect::<Result<Vec<_>>>()?)
    })?;
    Ok(Mainline { version, ledger })
}

fn undo(session: &Session, version: Version, ledger: Ledger, undone: &[HeldCommit]) -> Result<Version> {
    let sight = Sight::new(session, undone).within(ledger);
    let replay = Replay::new(&sight, ledger, &[], Default::default())?;
    let settle = |_: &[Bytes], contests| earlier_states(&replay, contests);
    merge_writes(&sight, version, undone, None, settle, write_in(session))
}

/// The first undone write to a key shows its earlier state, unless it missed a write that stays.
fn earlier_states(
    replay: &Replay,
    contests: Vec<Contest>,
) -> Result<impl Iterator<Item = Result<(Bytes, State)>>> {
    let firsts = contests.into_iter().filter_map(|it| it.writes.into_iter().next()).collect_vec();
    let mut by_sight = BTreeMap::new();
    for write in &firsts {
        // A withdrawal shows nothing of the key's state, so it counts as having missed every write.
        let seen = if write.update.is_some() {
            replay.sight.commit(write.commit)?.ledger
        } else {
            Ledger::default()
        };
        by_sight.entry(seen.hash()).or_insert((seen, Vec::new())).1.push(write.key.clone());
    }
    let mut missed = BTreeMap::new();
    for (seen, keys) in by_sight.into_values() {
        for (key, writers) in keys.iter().zip(replay.unseen_by(seen, &keys)?) {
            missed.insert(key.clone(), missed_among(replay, seen, writers)?);
        }
    }
    Ok(firsts.into_iter().map(move |Write { key, update, .. }| {
        let state = match missed.remove(&key).filter(|writers| !writers.is_empty()) {
            Some(writers) => settle_afresh(replay, &key, writers)?,
            None => update.map_or(State::Settled(None), |update| update.old),
        };
        Ok((key, state))
    }))
}

/// Those of `writers` that stay and that `seen` lacks. The index reports others with them.
fn missed_among(replay: &Replay, seen: Ledger, writers: Vec<CommitId>) -> Result<Vec<CommitId>> {
    let has = |ledger, id| Ok::<_, crate::Error>(replay.sight.listing(ledger, id)? == Listing::Merged);
    let missed = |id| Ok((has(replay.merged, id)? && !has(seen, id)?).then_some(id));
    writers.into_iter().sorted().dedup().map(missed).flatten_ok().collect()
}

/// The key's state as a merge of `writers` last left it.
fn settle_afresh(replay: &Replay, key: &Bytes, writers: Vec<CommitId>) -> Result<State> {
    // A window starts from the highest writer of all, which none of these can have seen.
    let seen = replay.sight.commit(writers[0])?.ledger;
    let earlier = replay.unseen_by(seen, std::slice::from_ref(key))?.concat();
    let write = |(position, commit)| Write { position, commit, key: key.clone(), update: None };
    let contest = Contest { writes: (0..).zip(writers).map(write).collect(), earlier };
    let reader = KeyReader::of(replay.sight, &contest);
    reader.restore(Window::new(replay, &contest, &reader)?.settle()?)
}
