//! Every write that joins a conflict records all of its sides, and every later merge of the key replays that write.
//! So a depot keeps the [slim](Act::slimmed) form of joins to wide conflicts, and reads each whole only once.

use std::collections::BTreeMap;

use bytes::Bytes;
use larch_records::encoding::{decode, encode};
use larch_store::Session;
use larch_tree::{Edit, Hash, Tree};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::reader::KeyReader;
use super::settle::Act;
use super::{CommitId, State, Stored, tables};
use crate::Result;

/// A conflict with fewer sides is as quick to read as its slim form.
const FEWEST_SIDES: usize = 16;
/// What one merge adds. The next merge of the key adds more.
const MOST_FOUND_BYTES: usize = 64 << 20;

/// Old and new states, by commit and by the hash of the key.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SlimJoins(#[serde(skip)] Tree);

impl Stored for SlimJoins {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.0]
    }
}

/// The stored joins, and those that a merge has found since.
pub struct JoinReader {
    stored: SlimJoins,
    found: Mutex<Found>,
}

#[derive(Default)]
struct Found {
    joins: BTreeMap<Bytes, Bytes>,
    bytes: usize,
}

impl JoinReader {
    pub fn new(session: &Session) -> Result<JoinReader> {
        let stored = tables::SLIM_JOINS.get(session, &())?.unwrap_or_default();
        Ok(JoinReader { stored, found: Mutex::default() })
    }

    /// What `writer` did to the reader's key, slimmed.
    pub fn act(&self, reader: &KeyReader, writer: CommitId) -> Result<Act> {
        let name = Bytes::from([&writer.to_bytes()[..], &Hash::of(reader.key).0].concat());
        if let Some(states) = self.stored.0.get(reader.sight.session, &name)? {
            return reader.act_with(writer, decode(&states)?);
        }
        let act = reader.act(writer)?;
        let is_wide = matches!(&act.old, State::Conflict(sides) if sides.len() >= FEWEST_SIDES);
        let act = act.slimmed();
        if is_wide && act.adds_sides() {
            let (states, mut found) = (encode(&(&act.old, &act.new)), self.found.lock());
            if found.bytes < MOST_FOUND_BYTES {
                found.bytes += states.len();
                found.joins.insert(name, states);
            }
        }
        Ok(act)
    }

    /// What to store, if anything was found.
    pub fn finish(&self, session: &Session) -> Result<Option<SlimJoins>> {
        let found = std::mem::take(&mut self.found.lock().joins);
        if found.is_empty() {
            return Ok(None);
        }
        let edits = found.into_iter().map(|(key, states)| Ok(Edit { key, value: Some(states) }));
        Ok(Some(SlimJoins(self.stored.0.apply(session, edits)?)))
    }
}
