//! What a set of commits makes of a key, for a depot, which holds them all and so need not guess.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::{Either, Itertools};
use larch_tree::{KeyRange, Tree};

use super::contest::Contest;
use super::index::CommitSet;
use super::reader::KeyReader;
use super::replay::Replay;
use super::window::Window;
use super::writes::Write;
use super::{CommitId, Ledger, Purpose, Sight, State, Update, Writers, is_on_a_depot};
use crate::{Error, Result};

const KEYS_PER_SEARCH: usize = 1 << 14;

/// Some commits, ready to be searched.
pub struct Past(Writers);

impl Past {
    /// All that `ledger` has merged.
    pub fn merged(sight: &Sight, ledger: Ledger) -> Result<Past> {
        Writers::indexed(sight, CommitSet::between(sight, Ledger::default(), ledger)?).map(Past)
    }

    /// Those that wrote each of `sorted_keys`.
    pub fn writers(&self, sight: &Sight, sorted_keys: &[Bytes]) -> Result<Vec<BTreeSet<CommitId>>> {
        Ok(self.0.of(sight, sorted_keys)?.into_iter().map(BTreeSet::from_iter).collect())
    }

    /// What these commits make of each of `sorted_keys`.
    pub fn states<'a>(
        &self,
        sight: &'a Sight<'a>,
        sorted_keys: Vec<Bytes>,
    ) -> Result<impl Iterator<Item = Result<(Bytes, State)>> + use<'a>> {
        let writers = self.writers(sight, &sorted_keys)?;
        let state = |(key, writers)| settled(sight, &key, &writers).map(|state| (key, state));
        Ok(sorted_keys.into_iter().zip(writers).map(state))
    }
}

/// The commits of `ledger` above `height` that may write any of the `keys`, highest first. A van cannot narrow them down.
pub fn may_write<'a>(
    sight: &Sight<'a>,
    ledger: Ledger,
    keys: Tree,
    height: u32,
) -> Result<impl Iterator<Item = Result<(CommitId, Purpose)>> + use<'a>> {
    let (session, lowest) = (sight.session, height.saturating_add(1));
    let all = Either::Left(ledger.purposes_down_to(session, lowest));
    if !is_on_a_depot(session)? || ledger.0.count(session, (&lowest.to_be_bytes()[..]..).into())? < keys.len()
    {
        return Ok(all);
    }
    let past = match Past::merged(sight, ledger) {
        Err(Error::MissingChange(_)) => return Ok(all),
        past => past?,
    };
    let mut found = BTreeSet::new();
    for keys in &keys.range(session, KeyRange::ALL).map_ok(|(key, _)| key).chunks(KEYS_PER_SEARCH) {
        let writers = past.writers(sight, &keys.collect::<Result<Vec<_>, _>>()?)?;
        found.extend(writers.into_iter().flatten().filter(|id| id.height >= lowest));
    }
    Ok(Either::Right(found.into_iter().rev().flat_map(move |id| ledger.purposes(session, &id.to_bytes()))))
}

/// The state of `key` on a mainline where these are all of its `writers`.
pub fn settled(sight: &Sight, key: &Bytes, writers: &BTreeSet<CommitId>) -> Result<State> {
    if writers.is_empty() {
        return Ok(State::Settled(None));
    }
    let write = |(position, &commit)| Write { position, commit, key: key.clone(), update: None };
    let contest = Contest { writes: (0..).zip(writers).map(write).collect_vec(), earlier: Vec::new() };
    let replay = Replay::new(sight, Ledger::default(), &[], BTreeSet::new())?;
    let reader = KeyReader::of(sight, &contest);
    let mut window = Window::new(&replay, &contest, &reader)?;
    window.learn(Ledger::default(), Vec::new())?;
    reader.restore(window.settle()?)
}

/// Whether `commit` changes `key` after just those of its `writers` that have lower ids. Two reverts of one write each
/// change nothing after the other, and one of them must account for the change on every depot.
pub fn changes_in_turn(
    sight: &Sight,
    key: &Bytes,
    writers: &BTreeSet<CommitId>,
    commit: CommitId,
) -> Result<bool> {
    let [before, after] = [writers.range(..commit), writers.range(..=commit)].map(|it| it.copied().collect());
    Ok(settled(sight, key, &before)? != settled(sight, key, &after)?)
}

/// What `commit` does to `key` after all those of its `writers` that had not seen it. Depots merge in different
/// orders, and this is the same on each. The flag is set if those are not just the `earlier` ones, which this depot
/// merged before it, so that its mainline need not have had these states.
pub fn effect(
    sight: &Sight,
    key: Bytes,
    (writers, earlier): (&BTreeSet<CommitId>, &BTreeSet<CommitId>),
    commit: CommitId,
) -> Result<(Update, bool)> {
    let (mut under, mut is_reordered) = (BTreeSet::new(), false);
    for &writer in writers.iter().filter(|&&writer| writer != commit) {
        let is_under = !sight.saw(writer, commit)?;
        under.extend(is_under.then_some(writer));
        is_reordered |= is_under != earlier.contains(&writer);
    }
    let old = settled(sight, &key, &under)?;
    under.insert(commit);
    Ok((Update { new: settled(sight, &key, &under)?, old, key }, is_reordered))
}
