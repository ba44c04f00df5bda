//! What a device has in place of mainline: some of its ranges, and word of which mainline that is.
//!
//! A device's [`Mainline`] is made of ordinary trees, so branches, merges and undo work on it unchanged. Its version has
//! only the keys that it holds. Its ledger lists only the device's own commits, after one entry that holds a [`Slice`].

use bytes::Bytes;
use larch_records::encoding::{decode, encode};
use larch_store::Session;
use larch_tree::{Coverage, Edit, Hash, KeyRange, Nodes, Tree};
use serde::{Deserialize, Serialize};

use super::{CommitId, HeldCommit, Ledger, Mainline, MainlineId, Version, conflict_entry};
use crate::tables::SCOPE;
use crate::{Error, Result};

/// Which keys of which mainline a device's trees hold.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    pub of: Whole,
    pub coverage: Coverage,
}

/// All that a commit has to say of the mainline that it was made on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Whole {
    pub id: MainlineId,
    pub ledger: Hash,
    pub commits: u64,
    /// Of a commit that has seen nothing else.
    pub next_height: u32,
}

impl Whole {
    pub fn describing(nodes: &dyn Nodes, mainline: Mainline) -> Result<Whole> {
        let (id, ledger) = (mainline.id(), mainline.ledger);
        Ok(Whole {
            id,
            ledger: ledger.hash(),
            commits: ledger.len(),
            next_height: ledger.next_height(nodes, &[])?,
        })
    }
}

impl Slice {
    /// Its key in a device's ledger. No commit has this height. The value starts with a count of the device's slices,
    /// so a later one is greater.
    pub const ENTRY: CommitId = CommitId { height: 0, hash: Hash([0; 32]) };

    /// `None` on a full replica.
    pub fn under(session: &Session, ledger: Ledger) -> Result<Option<Slice>> {
        if !SCOPE.has(session, &())? {
            return Ok(None);
        }
        Ok(Slice::numbered_in(session, ledger)?.map(|(_, slice)| slice))
    }

    fn numbered_in(nodes: &dyn Nodes, ledger: Ledger) -> Result<Option<([u8; 8], Slice)>> {
        ledger.0.get(nodes, &Slice::ENTRY.to_bytes())?.map(|entry| decode(&entry)).transpose()
    }

    /// The device's *trail*: some of the fleet's ledgers that it has followed, by number. Each covers those before it.
    fn trail_in(nodes: &dyn Nodes, ledger: Ledger) -> Result<Vec<(u64, Hash)>> {
        let Some(entry) = ledger.0.get(nodes, &Slice::ENTRY.to_bytes())? else { return Ok(Vec::new()) };
        let (number, slice): ([u8; 8], Slice) = decode(&entry)?;
        let stored = decode::<([u8; 8], Slice, _)>(&entry);
        Ok(stored.map_or_else(|_| vec![(u64::from_be_bytes(number), slice.of.ledger)], |it| it.2))
    }

    /// Their roots, newest first.
    pub fn trail(nodes: &dyn Nodes, ledger: Ledger) -> Result<Vec<Hash>> {
        Ok(Slice::trail_in(nodes, ledger)?.into_iter().rev().map(|(_, root)| root).collect())
    }

    /// The id by which the fleet knows `mainline`, and how many commits that has.
    pub fn fleets_name_for(session: &Session, mainline: Mainline) -> Result<(MainlineId, u64)> {
        let slice = Slice::under(session, mainline.ledger)?;
        Ok(slice.map_or_else(|| (mainline.id(), mainline.ledger.len()), |it| (it.of.id, it.of.commits)))
    }

    /// The device's ledger for this slice: its `last` one, with these `entries` of the fleet's. Its trail gains
    /// the older ledgers of `trail_begins`, and loses any that come after `trail_ends`.
    pub fn ledger_after(
        &self,
        nodes: &dyn Nodes,
        last: Ledger,
        entries: impl IntoIterator<Item = (CommitId, Bytes)>,
        (trail_begins, trail_ends): (&[Hash], Option<Hash>),
    ) -> Result<Ledger> {
        let number = Slice::count_in(nodes, last)?;
        let mut entries = std::collections::BTreeMap::from_iter(entries);
        let mut trail = Slice::trail_in(nodes, last)?;
        while trail.pop_if(|(_, root)| trail_ends.is_some_and(|end| *root != end)).is_some() {}
        // Number 0 is never thinned away.
        trail.first_mut().into_iter().for_each(|(at, _)| *at = 0);
        trail.splice(..0, trail_begins.iter().map(|&root| (0, root)));
        self.extend_trail(&mut trail, number);
        entries.insert(Slice::ENTRY, encode(&(number.to_be_bytes(), self, trail)));
        let edits = entries.into_iter().map(|(id, entry)| Ok(Edit::put(id.to_bytes(), entry)));
        Ok(Ledger(last.0.apply(nodes, edits)?))
    }

    /// A device's ledger for this slice, which only an earlier life of the device had. It has the commits of `own`, and
    /// continues its trail, or else a `new_trail`. It counts as older than any slice that the device has now.
    pub fn ledger_never_held(
        &self,
        nodes: &dyn Nodes,
        own: Ledger,
        new_trail: Option<&[Hash]>,
    ) -> Result<Ledger> {
        let mut trail = match new_trail {
            Some(roots) => roots.iter().map(|&root| (0, root)).collect(),
            None => Slice::trail_in(nodes, own)?,
        };
        let number = trail.last().map_or(0, |(number, _)| number + 1);
        self.extend_trail(&mut trail, number);
        let entry = Edit::put(Slice::ENTRY.to_bytes(), encode(&([0u8; 8], self, trail)));
        Ok(Ledger(own.0.apply(nodes, [Ok(entry)])?))
    }

    fn extend_trail(&self, trail: &mut Vec<(u64, Hash)>, number: u64) {
        // The gaps double with age, so a million slices leave about forty.
        trail.retain(|(at, _)| *at == 0 || at.trailing_zeros() + 1 >= (number - at).ilog2());
        trail.push((number, self.of.ledger));
    }

    /// How many slices the device had taken when `ledger` was its own.
    pub fn count_in(nodes: &dyn Nodes, ledger: Ledger) -> Result<u64> {
        Ok(Slice::numbered_in(nodes, ledger)?.map_or(0, |(number, _)| u64::from_be_bytes(number) + 1))
    }

    /// How many of the device's slices were of mainlines that `root`, a ledger of its trail, has all of.
    pub fn count_up_to(nodes: &dyn Nodes, ledger: Ledger, root: Hash) -> Result<u64> {
        let trail = Slice::trail_in(nodes, ledger)?;
        let from_root = trail.iter().rposition(|(_, it)| *it == root).map_or(&[][..], |at| &trail[at..]);
        Ok(match from_root {
            // A ledger from before the device's first slice has the number 0 too.
            [] | [_, (0, _), ..] => 0,
            [(number, _), ..] => number + 1,
        })
    }

    /// Refuses trees that have a key which the slice does not hold.
    pub fn require_keys_of(&self, nodes: &dyn Nodes, trees: impl IntoIterator<Item = Tree>) -> Result<()> {
        first_outside(nodes, trees, &self.coverage)?.map_or(Ok(()), |key| Err(key_not_held(&key)))
    }
}

pub fn first_outside(
    nodes: &dyn Nodes,
    trees: impl IntoIterator<Item = Tree>,
    coverage: &Coverage,
) -> Result<Option<Bytes>> {
    Ok(trees.into_iter().find_map(|tree| tree.first_outside(nodes, coverage).transpose()).transpose()?)
}

pub fn key_not_held(key: &[u8]) -> Error {
    Error::NotHeld(format!("the key \"{}\"", key.escape_ascii()))
}

/// Just those keys.
pub fn coverage_of<K: AsRef<[u8]>>(keys: impl IntoIterator<Item = K>) -> Coverage {
    keys.into_iter().map(|key| KeyRange::from(key.as_ref()..=key.as_ref())).collect()
}

impl HeldCommit {
    /// Between them they have every key that it writes.
    pub fn keyed_trees(&self) -> [Tree; 6] {
        let (before, after) = (self.change.before, self.change.after);
        [before.contents, before.conflicts, after.contents, after.conflicts, self.marks, self.saves.keys]
    }

    /// Whether it writes any key that is not among the `others`.
    pub fn writes_beyond(&self, nodes: &dyn Nodes, others: &Coverage) -> Result<bool> {
        if self.commit.bulk {
            return self.change.before.differs_in(nodes, self.change.after, &Coverage::all().without(others));
        }
        Ok(first_outside(nodes, self.keyed_trees(), others)?.is_some())
    }
}

impl Version {
    /// The keys in `coverage`, with their conflicts.
    pub fn slice(self, nodes: &dyn Nodes, coverage: &Coverage) -> Result<Version> {
        let (conflicts, mut long_names) = (self.conflicts.slice(nodes, coverage)?, Vec::new());
        if !self.long_sides.is_empty() {
            for entry in conflicts.range(nodes, KeyRange::ALL) {
                long_names.extend(conflict_entry::long_names(nodes, self.long_sides, &entry?.1)?);
            }
        }
        Ok(Version {
            contents: self.contents.slice(nodes, coverage)?,
            conflicts,
            long_sides: self.long_sides.slice(nodes, &coverage_of(long_names))?,
        })
    }

    /// Whether any key in `coverage` has another state in `other`.
    pub fn differs_in(self, nodes: &dyn Nodes, other: Version, coverage: &Coverage) -> Result<bool> {
        Ok(coverage.ranges().flat_map(|range| self.diff(nodes, other, range)).next().transpose()?.is_some())
    }
}
