//! The state of one key: a value, absence, or a conflict.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Either;
use serde::{Deserialize, Serialize};

/// One of the values that a conflicted key could take.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Side {
    /// `None` if this side deleted the key.
    pub value: Option<Bytes>,
    /// The replicas that wrote it, where known, in order of name.
    pub authors: Vec<String>,
}

impl Side {
    pub(crate) fn by(value: Option<Bytes>, author: &str, _commit: super::CommitId) -> Side {
        Side { value, authors: vec![author.into()] }
    }
}

/// What a version holds for a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// One value, or `None` for an absent key.
    Settled(Option<Bytes>),
    /// Two or more sides with distinct values, in ascending order with absence first.
    Conflict(Vec<Side>),
}

impl State {
    /// The value that reads return. In a conflict that is the greatest, so an edit outlives a deletion.
    pub fn value(&self) -> Option<&Bytes> {
        match self {
            State::Settled(value) => value.as_ref(),
            State::Conflict(sides) => sides.last().and_then(|side| side.value.as_ref()),
        }
    }

    /// Whether the key has more than one side.
    pub fn is_conflict(&self) -> bool {
        matches!(self, State::Conflict(_))
    }

    /// The state's sides. A settled value is one side, credited to `author`.
    pub(crate) fn sides(&self, author: Option<&str>) -> Vec<Side> {
        match self {
            State::Settled(value) => {
                vec![Side { value: value.clone(), authors: author.map(String::from).into_iter().collect() }]
            }
            State::Conflict(sides) => sides.clone(),
        }
    }

    /// The distinct values, ascending.
    pub(crate) fn values(&self) -> impl Iterator<Item = &Option<Bytes>> {
        match self {
            State::Settled(value) => Either::Left(std::iter::once(value)),
            State::Conflict(sides) => Either::Right(sides.iter().map(|side| &side.value)),
        }
    }

    pub(crate) fn holds(&self, value: &Option<Bytes>) -> bool {
        self.values().any(|own| own == value)
    }

    /// Whether the two have the same values, whoever wrote them.
    pub(crate) fn reads_like(&self, other: &State) -> bool {
        self.values().eq(other.values())
    }

    /// This state with `value` as one more side, unless it has that value already.
    pub(crate) fn joined(self, value: &Option<Bytes>, author: &str) -> State {
        if self.holds(value) {
            return self;
        }
        State::from_sides([self.sides(None), State::Settled(value.clone()).sides(Some(author))].concat())
    }

    /// The one canonical state with these sides, whatever their order.
    pub(crate) fn from_sides(sides: impl IntoIterator<Item = Side>) -> State {
        let mut authors_of: BTreeMap<Option<Bytes>, BTreeSet<String>> = BTreeMap::new();
        for side in sides {
            authors_of.entry(side.value).or_default().extend(side.authors);
        }
        if authors_of.len() < 2 {
            return State::Settled(authors_of.into_keys().next().flatten());
        }
        let side = |(value, authors): (_, BTreeSet<_>)| Side { value, authors: Vec::from_iter(authors) };
        State::Conflict(authors_of.into_iter().map(side).collect())
    }

    /// Roughly the memory that the state takes.
    pub(crate) fn weight(&self) -> usize {
        let weigh = |value: &Option<Bytes>| 64 + value.as_ref().map_or(0, Bytes::len);
        match self {
            State::Settled(value) => weigh(value),
            State::Conflict(sides) => sides.iter().map(|side| weigh(&side.value)).sum(),
        }
    }
}
