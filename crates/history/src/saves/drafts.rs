//! A *draft* is a state that a save gave a key, and that the change does not hold: a later save replaced it, or it
//! is the state that the key began with.
//!
//! Each value of a draft is an entry of its own, so that it may be as large as any value and has a hash to itself.

use std::cell::RefCell;
use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_records::encoding::{decode, encode};
use larch_tree::{Hash, KeyRange, Nodes};
use serde::{Deserialize, Serialize};

use super::Saves;
use super::rows::{Kind, malformed};
use crate::{Result, State};

/// The rest of a longer key is hashed, since an entry's name has the same limit as a key.
const LONGEST_PLAIN_KEY: usize = 200;

/// Where a part belongs among a key's drafts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Part {
    pub save: u32,
    /// Part 0 is the state with numbers in the place of its values. A plain value is part 1 alone.
    pub index: u32,
}

impl Part {
    pub(super) fn name(self, key: &[u8]) -> Bytes {
        [&prefix(key)[..], &self.save.to_be_bytes(), &self.index.to_be_bytes()].concat().into()
    }

    fn named(name: &[u8]) -> Result<Part> {
        let place = u64::from_be_bytes(*name.last_chunk().ok_or_else(malformed)?);
        Ok(Part { save: (place >> 32) as u32, index: place as u32 })
    }
}

fn prefix(key: &[u8]) -> Vec<u8> {
    let short = match key.split_at_checked(LONGEST_PLAIN_KEY) {
        Some((start, _)) => &[start, &Hash::of(key).0].concat(),
        None => key,
    };
    [&[Kind::Draft as u8, short.len() as u8], short].concat()
}

pub(super) fn parts_of(save: u32, state: State) -> Vec<(Part, Bytes)> {
    let part = |index| Part { save, index };
    if let State::Settled(Some(value)) = state {
        return vec![(part(1), value)];
    }
    let values = RefCell::new(BTreeSet::new());
    let state = state.with_values(|value| {
        values.borrow_mut().insert(value.clone());
        value
    });
    let values = Vec::from_iter(values.into_inner());
    let number = |value| (values.partition_point(|it| *it < value) as u32).to_be_bytes().to_vec().into();
    let shape = encode(&state.with_values(number));
    (0..).map(part).zip([shape].into_iter().chain(values)).collect()
}

/// The state that one save's `parts` make, if they are just as [`parts_of`] gives them.
pub(super) fn state_of(parts: &[(Part, Bytes)]) -> Option<State> {
    let state = match parts {
        [(Part { index: 1, .. }, value)] => return Some(State::Settled(Some(value.clone()))),
        [(_, shape), values @ ..] => decode::<State>(shape).ok()?.with_values(|number| {
            let number = number.first_chunk().map(|it| u32::from_be_bytes(*it) as usize);
            number.and_then(|it| values.get(it)).map(|(_, value)| value.clone()).unwrap_or_default()
        }),
        [] => return None,
    };
    let has_distinct_sides = state.values().tuple_windows().all(|(low, high)| low < high)
        && state.is_conflict() == (state.values().count() > 1);
    (has_distinct_sides && parts_of(parts[0].0.save, state.clone()) == parts).then_some(state)
}

impl Saves {
    /// The parts of all the key's drafts, oldest first.
    pub(super) fn parts<'a>(
        self,
        nodes: &'a dyn Nodes,
        key: &[u8],
    ) -> impl Iterator<Item = Result<(Part, Bytes)>> + use<'a> {
        self.parts_under(nodes, &prefix(key))
    }

    pub(super) fn draft(self, nodes: &dyn Nodes, key: &[u8], save: u32) -> Result<Option<State>> {
        let parts = self.parts_under(nodes, &[&prefix(key)[..], &save.to_be_bytes()].concat());
        Ok(state_of(&parts.collect::<Result<Vec<_>>>()?))
    }

    /// Every value in the drafts of every key.
    pub fn draft_values(self, nodes: &dyn Nodes) -> impl Iterator<Item = Result<Bytes>> {
        let parts = self.parts_under(nodes, &[Kind::Draft as u8]);
        parts.filter_map_ok(|(part, value)| (part.index > 0).then_some(value))
    }

    /// The same for one key.
    pub fn draft_values_of<'a>(
        self,
        nodes: &'a dyn Nodes,
        key: &[u8],
    ) -> impl Iterator<Item = Result<Bytes>> + use<'a> {
        self.parts(nodes, key).filter_map_ok(|(part, value)| (part.index > 0).then_some(value))
    }

    fn parts_under<'a>(
        self,
        nodes: &'a dyn Nodes,
        prefix: &[u8],
    ) -> impl Iterator<Item = Result<(Part, Bytes)>> + use<'a> {
        self.log.range(nodes, KeyRange::prefix(prefix)).map(|entry| {
            let (name, value) = entry?;
            Ok((Part::named(&name)?, value))
        })
    }
}
