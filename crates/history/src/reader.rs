//! Reads the writes to one key. The rules only compare most values, so a large one gives way to a short stand-in,
//! and is read again if it ends up in the key's state. Many large writes to a key then need the memory of a few.

use std::cell::RefCell;
use std::collections::HashMap;

use bytes::Bytes;
use itertools::Either;
use larch_tree::{Hash, Value};

use super::contest::Contest;
use super::settle::{Act, may_be_object};
use super::superseded::{land_move, lot_role};
use super::{CommitId, HeldCommit, Mark, Sight, State, Update, Version};
use crate::{Error, Result};

const LONGEST_KEPT: usize = 64 << 10;
/// A stand-in is this and a hash. A value that looks like one gets a stand-in too.
const PREFIX: &[u8] = b"\0stand-in";

pub struct KeyReader<'a> {
    pub sight: &'a Sight<'a>,
    pub key: &'a Bytes,
    /// It has read some of the writes already.
    contest: Option<&'a Contest>,
    /// Whether JSON objects may have to be cut into fields.
    pub keeps_objects: bool,
    sources: RefCell<HashMap<Bytes, Source>>,
    /// By their entries, or the hashes of large ones. The crews that resolve a conflict all record it, and it is decoded once.
    conflicts: RefCell<HashMap<Either<Bytes, Hash>, State>>,
}

#[derive(Clone)]
enum Source {
    Commit(CommitId),
    Memory(Bytes),
}

impl<'a> KeyReader<'a> {
    pub fn new(sight: &'a Sight<'a>, key: &'a Bytes) -> KeyReader<'a> {
        let (sources, conflicts) = Default::default();
        KeyReader { sight, key, contest: None, keeps_objects: true, sources, conflicts }
    }

    pub fn of(sight: &'a Sight<'a>, contest: &'a Contest) -> KeyReader<'a> {
        KeyReader { contest: Some(contest), ..KeyReader::new(sight, contest.key()) }
    }

    /// What `writer` did to the key.
    pub fn act(&self, writer: CommitId) -> Result<Act> {
        let held = self.sight.commit(writer)?;
        let (old, new, mark) = match self.contest.and_then(|contest| contest.unmarked_update_by(writer)) {
            Some(Update { old, new, .. }) => {
                (self.shrink_by(writer, old.clone()), self.shrink_by(writer, new.clone()), None)
            }
            None => {
                let new = self.state_in(writer, held.change.after, false)?;
                // Each join finds a conflict of its own, and remembering them all would undo `Act::slimmed`.
                let old = self.state_in(writer, held.change.before, !new.is_conflict())?;
                (old, new, Mark::of(self.sight.session, held.marks, self.key)?)
            }
        };
        let act = Act::new(&held, (old != new).then(|| Update { key: self.key.clone(), old, new }), mark);
        self.in_context(&held, act)
    }

    /// `act`, with what the rest of its commit and the commits under that say of it.
    pub fn in_context(&self, held: &HeldCommit, act: Act) -> Result<Act> {
        let lot = lot_role(self.sight, held, self.key, &act)?;
        let act = Act { lot, is_by_field: act.is_by_field && !lot.starts_a_use, ..act };
        Ok(Act {
            may_carry_lost_work: act.is_by_field && self.sight.may_carry_lost_work(held)?,
            land_move: land_move(self, held, &act)?,
            ..act
        })
    }

    /// The same, given the states that [`act`](KeyReader::act) found for a write that adds sides, or some of their sides.
    pub fn act_with(&self, writer: CommitId, (old, new): (State, State)) -> Result<Act> {
        let (held, bases) = (self.sight.commit(writer)?, [old.base(), new.base()]);
        let values = old.values().chain(new.values()).chain(bases.iter().flatten()).flatten();
        for short in values.filter(|value| value.starts_with(PREFIX)) {
            self.sources.borrow_mut().entry(short.clone()).or_insert(Source::Commit(writer));
        }
        let mark = Mark::of(self.sight.session, held.marks, self.key)?;
        Ok(Act::new(&held, Some(Update { key: self.key.clone(), old, new }), mark))
    }

    /// The key's state in a `version` of `writer`'s change.
    fn state_in(&self, writer: CommitId, version: Version, may_recur: bool) -> Result<State> {
        let nodes = self.sight.session;
        let Some(entry) = version.conflicts.get_unloaded(nodes, self.key)? else {
            return Ok(self.shrink_by(writer, State::Settled(version.contents.get(nodes, self.key)?)));
        };
        let name = match &entry {
            Value::Small(bytes) => Either::Left(bytes.clone()),
            Value::Large(link) => Either::Right(link.hash),
        };
        if let Some(known) = self.conflicts.borrow().get(&name) {
            return Ok(known.clone());
        }
        let state = self.shrink_by(writer, version.conflict(nodes, &entry.load(nodes)?)?);
        if may_recur {
            self.conflicts.borrow_mut().insert(name, state.clone());
        }
        Ok(state)
    }

    fn shrink_by(&self, writer: CommitId, state: State) -> State {
        self.shrink_from(state, |_| Source::Commit(writer))
    }

    /// `state` as it compares with those of [`act`](KeyReader::act).
    pub fn shrink(&self, state: State) -> State {
        self.shrink_from(state, Source::Memory)
    }

    fn shrink_from(&self, state: State, source: impl Fn(Bytes) -> Source) -> State {
        let is_kept = |value: &Bytes| {
            (value.len() <= LONGEST_KEPT || self.keeps_objects && may_be_object(value))
                && !value.starts_with(PREFIX)
        };
        if state.values().chain(&state.base()).flatten().all(is_kept) {
            return state;
        }
        state.map_values(|value| {
            if is_kept(&value) {
                return value;
            }
            let short = stand_in(&value);
            self.sources.borrow_mut().entry(short.clone()).or_insert_with(|| source(value));
            short
        })
    }

    /// `state` with its real values.
    pub fn restore(&self, state: State) -> Result<State> {
        let (mut real, base) = (HashMap::new(), state.base());
        for short in state.values().chain(&base).flatten().filter(|value| value.starts_with(PREFIX)) {
            if !real.contains_key(short) {
                real.insert(short.clone(), self.real_value(short)?);
            }
        }
        Ok(if real.is_empty() { state } else { state.map_values(|it| real.get(&it).cloned().unwrap_or(it)) })
    }

    fn real_value(&self, short: &Bytes) -> Result<Bytes> {
        let lost = || Error::Malformed("commit: a value has changed since it was read".into());
        let writer = match self.sources.borrow().get(short).cloned().ok_or_else(lost)? {
            Source::Memory(value) => return Ok(value),
            Source::Commit(writer) => writer,
        };
        let (change, nodes) = (self.sight.commit(writer)?.change, self.sight.session);
        let (old, new) = (change.before.state(nodes, self.key)?, change.after.state(nodes, self.key)?);
        let bases = [new.base(), old.base()];
        let mut values = new.values().chain(old.values()).chain(bases.iter().flatten()).flatten();
        values.find(|value| stand_in(value) == short).cloned().ok_or_else(lost)
    }
}

fn stand_in(value: &[u8]) -> Bytes {
    [PREFIX, &Hash::of(value).0].concat().into()
}
