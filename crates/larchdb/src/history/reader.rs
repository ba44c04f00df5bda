//! Reads the writes to one key. The rules only compare most values, so a large one gives way to a short stand-in,
//! and is read again if it ends up in the key's state. Many large writes to a key then need the memory of a few.

use std::cell::RefCell;
use std::collections::HashMap;

use bytes::Bytes;
use larch_tree::Hash;

use super::contest::Contest;
use super::settle::{Act, may_be_object};
use super::{CommitId, Mark, Sight, State, Update};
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
}

#[derive(Clone)]
enum Source {
    Commit(CommitId),
    Memory(Bytes),
}

impl<'a> KeyReader<'a> {
    pub fn new(sight: &'a Sight<'a>, key: &'a Bytes) -> KeyReader<'a> {
        KeyReader { sight, key, contest: None, keeps_objects: true, sources: RefCell::default() }
    }

    pub fn of(sight: &'a Sight<'a>, contest: &'a Contest) -> KeyReader<'a> {
        KeyReader { contest: Some(contest), ..KeyReader::new(sight, contest.key()) }
    }

    /// What `writer` did to the key.
    pub fn act(&self, writer: CommitId) -> Result<Act> {
        let held = self.sight.commit(writer)?;
        let (update, mark) = match self.contest.and_then(|contest| contest.unmarked_update_by(writer)) {
            Some(update) => (Some(update.clone()), None),
            None => (self.update(writer)?, Mark::of(self.sight.session, held.marks, self.key)?),
        };
        let shrink = |state| self.shrink_from(state, |_| Source::Commit(writer));
        let update =
            update.map(|Update { key, old, new }| Update { key, old: shrink(old), new: shrink(new) });
        Ok(Act::new(&held, update, mark))
    }

    fn update(&self, writer: CommitId) -> Result<Option<Update>> {
        let (change, key) = (self.sight.commit(writer)?.change, self.key.clone());
        let [old, new] = [change.before, change.after].map(|version| version.state(self.sight.session, &key));
        Ok(Some(Update { old: old?, new: new?, key }).filter(|update| update.old != update.new))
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
        let Update { old, new, .. } = self.update(writer)?.ok_or_else(lost)?;
        let bases = [new.base(), old.base()];
        let mut values = new.values().chain(old.values()).chain(bases.iter().flatten()).flatten();
        values.find(|value| stand_in(value) == short).cloned().ok_or_else(lost)
    }
}

fn stand_in(value: &[u8]) -> Bytes {
    [PREFIX, &Hash::of(value).0].concat().into()
}
