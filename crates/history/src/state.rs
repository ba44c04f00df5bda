//! The state of one key: a value, absence, or a conflict.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Either;
use serde::{Deserialize, Serialize};

use super::CommitId;
use super::superseded::{Lineage, parent_of};

/// One of the values that a conflicted key could take.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Side {
    /// `None` if this side deleted the key.
    pub value: Option<Bytes>,
    /// The replicas that wrote it, where known, in order of name.
    pub authors: Vec<String>,
    /// The commits that wrote it, where known, oldest first. A device knows only the [short ids](CommitId::short) of
    /// other members' commits.
    pub commits: Vec<String>,
}

impl Side {
    /// If `key` is one of lineage, what this side did to its parent, such as "7 was split into 7E and 7W".
    pub fn in_words(&self, key: &[u8]) -> Option<String> {
        parent_of(key).map(|parent| Lineage::read(self.value.as_ref()).in_words(parent))
    }

    #[doc(hidden)]
    pub fn by(value: Option<Bytes>, author: &str, commit: CommitId) -> Side {
        Side { value, authors: vec![author.into()], commits: vec![commit.short()] }
    }
}

/// A conflict: two or more sides with distinct values, in ascending order with absence first. It reads as a
/// slice of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "PlainSides", into = "PlainSides")]
pub struct Sides {
    /// Shared, since every crew that resolves a conflict records all of its sides.
    sides: Arc<Vec<Side>>,
    /// Boxed, so that the states of ordinary keys stay small.
    base: Option<Box<Option<Bytes>>>,
}

type PlainSides = (Vec<Side>, Option<Box<Option<Bytes>>>);

impl From<PlainSides> for Sides {
    fn from((sides, base): PlainSides) -> Sides {
        Sides { sides: sides.into(), base }
    }
}

impl From<Sides> for PlainSides {
    fn from(Sides { sides, base }: Sides) -> PlainSides {
        (Arc::unwrap_or_clone(sides), base)
    }
}

impl Sides {
    /// The value from which the sides parted, with `Some(None)` if the key was absent. Larch 0.1 did not record it.
    pub fn base(&self) -> Option<&Option<Bytes>> {
        self.base.as_deref()
    }
}

impl Deref for Sides {
    type Target = [Side];

    fn deref(&self) -> &[Side] {
        &self.sides
    }
}

impl IntoIterator for Sides {
    type Item = Side;
    type IntoIter = std::vec::IntoIter<Side>;

    fn into_iter(self) -> Self::IntoIter {
        Arc::unwrap_or_clone(self.sides).into_iter()
    }
}

impl<'a> IntoIterator for &'a Sides {
    type Item = &'a Side;
    type IntoIter = std::slice::Iter<'a, Side>;

    fn into_iter(self) -> Self::IntoIter {
        self.sides.iter()
    }
}

/// What a version holds for a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// One value, or `None` for an absent key.
    Settled(Option<Bytes>),
    /// Writes that disagree.
    Conflict(Sides),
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
    #[doc(hidden)]
    pub fn sides(&self, author: Option<&str>) -> Vec<Side> {
        match self {
            State::Settled(value) => {
                let authors = author.map(String::from).into_iter().collect();
                vec![Side { value: value.clone(), authors, commits: Vec::new() }]
            }
            State::Conflict(sides) => sides.to_vec(),
        }
    }

    /// The same state with `change` made to each value. Distinct values must stay distinct.
    #[doc(hidden)]
    pub fn with_values(self, change: impl Fn(Bytes) -> Bytes) -> State {
        match self {
            State::Settled(value) => State::Settled(value.map(change)),
            State::Conflict(conflict) => {
                let (mut sides, base) = PlainSides::from(conflict);
                sides.iter_mut().for_each(|side| side.value = side.value.take().map(&change));
                sides.sort_by(|left, right| left.value.cmp(&right.value));
                State::Conflict((sides, base.map(|base| base.map(&change).into())).into())
            }
        }
    }

    /// The distinct values, ascending.
    #[doc(hidden)]
    pub fn values(&self) -> impl Iterator<Item = &Option<Bytes>> {
        match self {
            State::Settled(value) => Either::Left(std::iter::once(value)),
            State::Conflict(sides) => Either::Right(sides.iter().map(|side| &side.value)),
        }
    }

    #[doc(hidden)]
    pub fn holds(&self, value: &Option<Bytes>) -> bool {
        match self {
            State::Settled(own) => own == value,
            State::Conflict(sides) => sides.binary_search_by(|side| side.value.cmp(value)).is_ok(),
        }
    }

    /// Whether the two have the same values, whoever wrote them.
    #[doc(hidden)]
    pub fn reads_like(&self, other: &State) -> bool {
        self.values().eq(other.values())
    }

    /// This state with `value` as one more side, unless it has that value already.
    #[doc(hidden)]
    pub fn joined(self, value: &Option<Bytes>, author: &str) -> State {
        if self.holds(value) {
            return self;
        }
        let sides = [self.sides(None), State::Settled(value.clone()).sides(Some(author))];
        State::from_sides(sides.concat()).with_base(self.base())
    }

    /// This state without the sides that have the ascending `values`. It keeps its base.
    #[doc(hidden)]
    pub fn without(&self, values: &[&Option<Bytes>]) -> State {
        let State::Conflict(sides) = self else { return self.clone() };
        let rest = sides.iter().filter(|side| values.binary_search(&&side.value).is_err());
        State::from_sides(rest.cloned()).with_base(self.base())
    }

    /// The base of a conflict that grows out of this state.
    #[doc(hidden)]
    pub fn base(&self) -> Option<Option<Bytes>> {
        match self {
            State::Settled(value) => Some(value.clone()),
            State::Conflict(sides) => sides.base().cloned(),
        }
    }

    /// This state with that base, if it is a conflict.
    #[doc(hidden)]
    pub fn with_base(self, base: Option<Option<Bytes>>) -> State {
        match self {
            State::Conflict(sides) => State::Conflict(Sides { base: base.map(Box::new), ..sides }),
            settled => settled,
        }
    }

    /// A conflict between a deletion and one value, with each side credited to the other's authors.
    #[doc(hidden)]
    pub fn with_authors_exchanged(self) -> State {
        let State::Conflict(conflict) = self else { return self };
        let (mut sides, base) = PlainSides::from(conflict);
        if let [deletion @ Side { value: None, .. }, other] = &mut sides[..] {
            std::mem::swap(&mut deletion.authors, &mut other.authors);
        }
        State::Conflict((sides, base).into())
    }

    /// This state with other bytes for its values and its base.
    pub(crate) fn map_values(self, mut map: impl FnMut(Bytes) -> Bytes) -> State {
        match self {
            State::Settled(value) => State::Settled(value.map(map)),
            State::Conflict(sides) => {
                let base = sides.base().map(|value| value.clone().map(&mut map));
                let sides = sides.into_iter().map(|side| Side { value: side.value.map(&mut map), ..side });
                State::from_sides(sides).with_base(base)
            }
        }
    }

    /// This state with each side of a conflict relabelled. The values must stay.
    #[doc(hidden)]
    pub fn try_map_sides<E>(self, map: impl FnMut(Side) -> Result<Side, E>) -> Result<State, E> {
        let State::Conflict(sides) = self else { return Ok(self) };
        let (sides, base) = PlainSides::from(sides);
        Ok(State::Conflict((sides.into_iter().map(map).collect::<Result<Vec<_>, E>>()?, base).into()))
    }

    /// The one canonical state with these sides, whatever their order. It has no base.
    #[doc(hidden)]
    pub fn from_sides(sides: impl IntoIterator<Item = Side>) -> State {
        let mut by_value: BTreeMap<Option<Bytes>, Side> = BTreeMap::new();
        for Side { value, authors, commits } in sides {
            let side = by_value.entry(value.clone()).or_insert(Side { value, ..Side::default() });
            side.authors.extend(authors);
            side.commits.extend(commits);
        }
        if by_value.len() < 2 {
            return State::Settled(by_value.into_keys().next().flatten());
        }
        let mut sides = Vec::from_iter(by_value.into_values());
        for Side { authors, commits, .. } in &mut sides {
            authors.sort();
            authors.dedup();
            // Only the height varies in length, so this is the order of the ids.
            commits.sort_by(|left, right| (left.len(), left).cmp(&(right.len(), right)));
            commits.dedup();
        }
        State::Conflict(Sides { sides: sides.into(), base: None })
    }

    /// Roughly the memory that the state takes.
    #[doc(hidden)]
    pub fn weight(&self) -> usize {
        let weigh = |value: &Option<Bytes>| 64 + value.as_ref().map_or(0, Bytes::len);
        match self {
            State::Settled(value) => weigh(value),
            State::Conflict(sides) => self.values().chain(sides.base()).map(weigh).sum(),
        }
    }
}
