//! A version: contents, and the conflicts that are open in them.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use larch_records::streams::join;
use larch_tree::{Difference, Edit, Hash, KeyRange, Nodes, Tree};
use serde::{Deserialize, Serialize};

use super::{State, conflict_entry};
use crate::Result;

/// Conflicts are written whenever this much has gathered, while the contents' writer has work in hand.
const CONFLICTS_PER_WRITE: usize = 4 << 20;

/// Ascending edits to a version's contents.
pub type Edits<'a> = &'a mut dyn Iterator<Item = larch_tree::Result<Edit>>;

/// Applies edits to a version's contents, as [`Tree::apply`] does.
pub trait WriteContents: FnOnce(Tree, Edits) -> larch_tree::Result<Tree> {}

impl<F: FnOnce(Tree, Edits) -> larch_tree::Result<Tree>> WriteContents for F {}

/// The usual way to write contents.
pub fn write_in(nodes: &dyn Nodes) -> impl WriteContents {
    |contents: Tree, edits: Edits| contents.apply(nodes, edits)
}

/// Gives the same contents, but builds them from `near`. What they share with that tree takes no more room.
pub fn write_near(nodes: &dyn Nodes, near: Option<Tree>) -> impl WriteContents {
    move |contents: Tree, edits: Edits| {
        let Some(near) = near else { return contents.apply(nodes, edits) };
        let pairs =
            join(near.diff(nodes, contents, KeyRange::ALL), edits, |left, right| left.key.cmp(&right.key));
        let edits = pairs.filter_map_ok(|pair| match pair {
            EitherOrBoth::Left(Difference { key, new, .. }) => Some(Edit { key, value: new }),
            EitherOrBoth::Both(Difference { old, .. }, edit) => (edit.value != old).then_some(edit),
            EitherOrBoth::Right(edit) => Some(edit),
        });
        near.apply(nodes, edits)
    }
}

/// Contents with their open conflicts. A conflicted key holds its provisional value in `contents`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Version {
    pub contents: Tree,
    pub conflicts: Tree,
    pub long_sides: Tree,
}

/// How one key differs between two versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// The key.
    pub key: Bytes,
    /// Its state in the first version.
    pub old: State,
    /// Its state in the second.
    pub new: State,
}

impl Update {
    #[doc(hidden)]
    pub fn weight(&self) -> usize {
        self.key.len() + self.old.weight() + self.new.weight()
    }
}

impl Version {
    pub fn from_trees([contents, conflicts, long_sides]: [Tree; 3]) -> Version {
        Version { contents, conflicts, long_sides }
    }

    pub fn trees(&self) -> [Tree; 3] {
        [self.contents, self.conflicts, self.long_sides]
    }

    pub fn trees_mut(&mut self) -> [&mut Tree; 3] {
        [&mut self.contents, &mut self.conflicts, &mut self.long_sides]
    }

    pub fn roots(&self) -> [Hash; 3] {
        self.trees().map(|tree| tree.hash())
    }

    pub fn is_empty(&self) -> bool {
        self.contents.is_empty() && self.conflicts.is_empty()
    }

    pub fn state(&self, nodes: &dyn Nodes, key: &[u8]) -> Result<State> {
        match self.conflicts.get(nodes, key)? {
            Some(entry) => self.conflict(nodes, &entry),
            None => Ok(State::Settled(self.contents.get(nodes, key)?)),
        }
    }

    /// The keys are found at once, but a large value is read only when its turn comes.
    pub fn states<'a>(
        self,
        nodes: &'a dyn Nodes,
        sorted_keys: &[Bytes],
    ) -> Result<impl Iterator<Item = Result<State>> + use<'a>> {
        let entries = self.conflicts.get_many_unloaded(nodes, sorted_keys)?;
        let values = self.contents.get_many_unloaded(nodes, sorted_keys)?;
        Ok(entries.into_iter().zip(values).map(move |(entry, value)| match entry {
            Some(entry) => self.conflict(nodes, &entry.load(nodes)?),
            None => Ok(State::Settled(value.map(|value| value.load(nodes)).transpose()?)),
        }))
    }

    /// Reads an entry of this version's conflicts tree.
    pub fn conflict(&self, nodes: &dyn Nodes, entry: &[u8]) -> Result<State> {
        conflict_entry::read(nodes, self.long_sides, entry)
    }

    fn state_of(&self, nodes: &dyn Nodes, entry: Option<Bytes>, value: Option<Bytes>) -> Result<State> {
        entry.map_or(Ok(State::Settled(value)), |entry| self.conflict(nodes, &entry))
    }

    /// Whether the three trees are just what writing their conflicts would make them.
    pub fn is_canonical(&self, nodes: &dyn Nodes) -> Result<bool> {
        let states = self.conflicts.range(nodes, KeyRange::ALL).map(|entry| {
            let (key, entry) = entry?;
            Ok((key, self.conflict(nodes, &entry)?))
        });
        Ok(Version { contents: self.contents, ..Version::default() }.apply(nodes, states)? == *self)
    }

    /// Every key in `range` whose state differs in `new`, ascending.
    pub fn diff(
        self,
        nodes: &dyn Nodes,
        new: Version,
        range: KeyRange,
    ) -> impl Iterator<Item = Result<Update>> {
        let values = self.contents.diff(nodes, new.contents, range.clone());
        self.updates(nodes, new, values, self.conflicts.diff(nodes, new.conflicts, range))
    }

    /// The same as [`diff`](Version::diff), by reading every key. It is for versions that share little, where
    /// it is quicker, and reads less far ahead.
    pub fn compare_all(
        self,
        nodes: &dyn Nodes,
        new: Version,
        range: KeyRange,
    ) -> impl Iterator<Item = Result<Update>> {
        let compare = |old: Tree, new: Tree| {
            let (old, new) = (old.range(nodes, range.clone()), new.range(nodes, range.clone()));
            join(old, new, |old, new| old.0.cmp(&new.0)).filter_map_ok(|pair| match pair {
                EitherOrBoth::Left((key, old)) => Some(Difference { key, old: Some(old), new: None }),
                EitherOrBoth::Right((key, new)) => Some(Difference { key, old: None, new: Some(new) }),
                EitherOrBoth::Both((_, old), (key, new)) => {
                    (old != new).then_some(Difference { key, old: Some(old), new: Some(new) })
                }
            })
        };
        let values = compare(self.contents, new.contents);
        self.updates(nodes, new, values, compare(self.conflicts, new.conflicts))
    }

    /// Puts together the differences of the contents and of the conflicts.
    fn updates(
        self,
        nodes: &dyn Nodes,
        new: Version,
        values: impl Iterator<Item = larch_tree::Result<Difference>>,
        entries: impl Iterator<Item = larch_tree::Result<Difference>>,
    ) -> impl Iterator<Item = Result<Update>> {
        join(values, entries, |value, entry| value.key.cmp(&entry.key)).map(move |pair| match pair? {
            EitherOrBoth::Left(Difference { key, old, new }) => {
                Ok(Update { key, old: State::Settled(old), new: State::Settled(new) })
            }
            EitherOrBoth::Both(value, entry) => Ok(Update {
                key: entry.key,
                old: self.state_of(nodes, entry.old, value.old)?,
                new: new.state_of(nodes, entry.new, value.new)?,
            }),
            EitherOrBoth::Right(Difference { key, .. }) => {
                Ok(Update { old: self.state(nodes, &key)?, new: new.state(nodes, &key)?, key })
            }
        })
    }

    /// This version with plain edits, whose keys ascend strictly. Each settles its key.
    pub fn write(
        self,
        nodes: &dyn Nodes,
        edits: impl Iterator<Item = larch_tree::Result<Edit>>,
    ) -> Result<Version> {
        self.apply(nodes, edits.map(|edit| Ok(edit.map(|edit| (edit.key, State::Settled(edit.value)))?)))
    }

    /// This version with the given states, whose keys ascend strictly.
    pub fn apply(
        self,
        nodes: &dyn Nodes,
        states: impl Iterator<Item = Result<(Bytes, State)>>,
    ) -> Result<Version> {
        let has_conflicts = !self.conflicts.is_empty();
        let states = states.map_ok(|(key, state)| (key, state, has_conflicts));
        self.apply_marked(nodes, states, write_in(nodes))
    }

    /// [`apply`](Version::apply), for a caller that can say whether each key may be in conflict here.
    pub fn apply_marked(
        self,
        nodes: &dyn Nodes,
        states: impl Iterator<Item = Result<(Bytes, State, bool)>>,
        write_contents: impl WriteContents,
    ) -> Result<Version> {
        let mut conflicts = ConflictWriter { version: self, ..ConflictWriter::default() };
        let mut edits = states.map(|item| {
            let (key, state, may_be_open) = item?;
            if state.is_conflict() || may_be_open {
                conflicts.set(nodes, &key, &state, may_be_open)?;
            }
            let value = match state {
                State::Settled(value) => value,
                conflict => conflict.value().cloned(),
            };
            Ok(Edit { key, value })
        });
        let contents = write_contents(self.contents, &mut edits)?;
        drop(edits);
        conflicts.flush(nodes)?;
        Ok(Version { contents, ..conflicts.version })
    }
}

/// Keeps the two conflict trees in step while the contents stream by.
#[derive(Default)]
struct ConflictWriter {
    version: Version,
    entries: Vec<Edit>,
    long_sides: BTreeMap<Bytes, Option<Bytes>>,
    weight: usize,
}

impl ConflictWriter {
    fn set(&mut self, nodes: &dyn Nodes, key: &Bytes, state: &State, may_be_open: bool) -> Result<()> {
        let old = if may_be_open { self.version.conflicts.get_unloaded(nodes, key)? } else { None };
        if let Some(old) = old.as_ref().filter(|_| !self.version.long_sides.is_empty()) {
            let names =
                conflict_entry::long_names(nodes, self.version.long_sides, &old.clone().load(nodes)?)?;
            self.long_sides.extend(names.into_iter().map(|name| (name, None)));
        }
        let new = match state {
            State::Settled(_) => None,
            State::Conflict(sides) => Some(conflict_entry::write(key, sides, |name, value| {
                self.long_sides.insert(name, Some(value));
            })),
        };
        if old.is_some() || new.is_some() {
            self.weight += key.len() + state.weight();
            self.entries.push(Edit { key: key.clone(), value: new });
        }
        if self.weight > CONFLICTS_PER_WRITE { self.flush(nodes) } else { Ok(()) }
    }

    fn flush(&mut self, nodes: &dyn Nodes) -> Result<()> {
        if self.entries.is_empty() {
            return Ok(());
        }
        let long_sides = std::mem::take(&mut self.long_sides).into_iter();
        self.version.conflicts = self.version.conflicts.apply(nodes, self.entries.drain(..).map(Ok))?;
        self.version.long_sides =
            self.version.long_sides.apply(nodes, long_sides.map(|(key, value)| Ok(Edit { key, value })))?;
        self.weight = 0;
        Ok(())
    }
}
