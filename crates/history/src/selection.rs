//! Which writes a decision names. Rejections and reverts both turn their arguments into writes here.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{KeyRange, Nodes};

use super::rules::Successions;
use super::superseded::{Lineage, lineage_key, parent_of};
use super::{CommitId, HeldCommit, KeyWrites, SaveSpan, State};
use crate::{Error, Result};

/// One save's write to one key.
#[derive(Clone, Debug, PartialEq)]
pub struct SavedWrite {
    /// The commit that holds the save.
    pub commit: CommitId,
    /// The number of the save in that commit.
    pub save: u32,
    /// The key.
    pub key: Bytes,
    /// Whether the save deleted the key.
    pub is_deletion: bool,
}

/// Some of a commit's writes.
#[derive(Clone, Debug)]
pub struct Selection {
    /// Ascending. `None` is every save.
    pub saves: Option<Vec<SaveSpan>>,
    pub range: KeyRange,
    pub except: BTreeSet<Bytes>,
    /// Leaves out every value, and the deletions that belong to a split, join or renumbering.
    pub only_deletions: bool,
}

impl Selection {
    pub const ALL: Selection =
        Selection { saves: None, range: KeyRange::ALL, except: BTreeSet::new(), only_deletions: false };

    /// Whether it may name one write to a key and not another.
    pub fn divides_keys(&self) -> bool {
        self.saves.is_some() || self.only_deletions
    }

    pub fn has_every_key(&self) -> bool {
        self.range == KeyRange::ALL && self.except.is_empty()
    }

    fn has_save(&self, save: u32) -> bool {
        let has = |spans: &Vec<SaveSpan>| {
            spans.get(spans.partition_point(|it| it.last < save)).is_some_and(|it| it.contains(save))
        };
        self.saves.as_ref().is_none_or(has)
    }

    /// Fails if it names a save that `held` lacks.
    pub fn of<'a>(self, nodes: &'a dyn Nodes, held: &'a HeldCommit) -> Result<Selected<'a>> {
        let all = SaveSpan { first: 0, last: held.save_log(nodes)?.count() - 1 };
        if let Some(span) = self.saves.iter().flatten().find(|it| it.last > all.last) {
            let id = held.id.short();
            return Err(Error::Invalid(format!("commit {id} has no save {}, but only {all}", span.last)));
        }
        let splits =
            if self.has_every_key() && !self.divides_keys() { Vec::new() } else { splits(nodes, held)? };
        let of_splits =
            splits.iter().flat_map(|it| it.keys.iter().map(|key| (it.save, key.clone()))).collect();
        Ok(Selected { nodes, held, selection: self, splits, of_splits })
    }
}

/// The keys of one split, join or renumbering, with those of their lineages.
struct Split {
    save: u32,
    keys: BTreeSet<Bytes>,
}

/// Those that the commit makes, and those that it takes back by a resolution or a revert.
fn splits(nodes: &dyn Nodes, held: &HeldCommit) -> Result<Vec<Split>> {
    let mut found = BTreeMap::<(u32, String), BTreeSet<Bytes>>::new();
    let changes =
        |state: State| state.values().flat_map(|it| Lineage::read(it.as_ref()).changes).collect_vec();
    let with_lineage = |key: &str| [Bytes::from(key.to_owned()), lineage_key(key)];
    for writes in
        held.key_writes(nodes, KeyRange::ALL)?.take_while(|_| held.commit.rules.has::<Successions>())
    {
        let writes = writes?;
        let Some(parent) = parent_of(&writes.key) else { continue };
        for (at, &save) in writes.saves.iter().enumerate() {
            let (old, new) = (changes(writes.state_after(at)?), changes(writes.state_after(at + 1)?));
            let altered =
                old.iter().filter(|it| !new.contains(it)).chain(new.iter().filter(|it| !old.contains(it)));
            for change in altered {
                let keys = || change.keys().flat_map(|key| with_lineage(key)).collect();
                found.entry((save, change.id.clone())).or_insert_with(keys);
            }
            // A limited member's lineage may not say what the change was.
            found.insert((save, String::from_utf8_lossy(&writes.key).into()), with_lineage(parent).into());
        }
    }
    Ok(found.into_iter().map(|((save, _), keys)| Split { save, keys }).collect())
}

/// A [`Selection`] of one commit.
pub struct Selected<'a> {
    nodes: &'a dyn Nodes,
    pub held: &'a HeldCommit,
    pub selection: Selection,
    splits: Vec<Split>,
    of_splits: BTreeSet<(u32, Bytes)>,
}

impl<'a> Selected<'a> {
    /// The saves of one key that it names, ascending.
    pub fn saves_of(&self, writes: &KeyWrites) -> Result<Vec<u32>> {
        let (Selection { range, except, only_deletions, .. }, mut named) = (&self.selection, Vec::new());
        if range.contains(&writes.key) && !except.contains(&writes.key) {
            for (at, &save) in writes.saves.iter().enumerate().filter(|it| self.selection.has_save(*it.1)) {
                let is_named = !only_deletions
                    || writes.is_deletion(at)? && !self.of_splits.contains(&(save, writes.key.clone()));
                named.extend(is_named.then_some(save));
            }
        }
        Ok(named)
    }

    /// Each key of which it names a save, with those saves. The keys ascend.
    pub fn writes(&self) -> Result<impl Iterator<Item = Result<(KeyWrites<'a>, Vec<u32>)>>> {
        let all = self.held.key_writes(self.nodes, self.selection.range.clone())?;
        let named = all.map(|writes| writes.and_then(|it| self.saves_of(&it).map(|saves| (it, saves))));
        Ok(named.filter_ok(|(_, saves)| !saves.is_empty()))
    }

    /// Refuses to take part of a split, join or renumbering, or to leave a later save on one of its keys. Either would
    /// lose or double land. `is_gone` tells the saves of a key that earlier decisions have withdrawn.
    pub fn require_whole_splits(&self, is_gone: impl Fn(&[u8], u32) -> Result<bool>) -> Result<()> {
        let id = self.held.id.short();
        for Split { save, keys } in self.splits.iter().filter(|it| self.selection.has_save(it.save)) {
            let (mut goes, mut stays, mut later) = (None, None, None);
            for key in keys {
                let Some(writes) = self.held.writes_to(self.nodes, key)? else { continue };
                let named = self.saves_of(&writes)?;
                for &other in writes.saves.iter().filter(|it| *it >= save) {
                    match (other == *save, named.contains(&other) || is_gone(key, other)?) {
                        (true, true) => goes = goes.or(named.contains(&other).then_some(key)),
                        (true, false) => stays = stays.or(Some(key)),
                        (false, false) => later = later.max(Some((other, key))),
                        (false, true) => {}
                    }
                }
            }
            let name =
                |key: &Bytes| parent_of(key).map_or(&key[..], str::as_bytes).escape_ascii().to_string();
            match (goes.map(name), stays.map(name), later) {
                (Some(goes), Some(stays), _) => {
                    return Err(Error::Invalid(format!(
                        "save {save} of commit {id} splits, joins or renumbers \"{goes}\", and that must go whole or \
                         stay whole. Widen the keys to take in \"{stays}\" and its lineage, or give just --saves {save}"
                    )));
                }
                (Some(goes), None, Some((other, key))) => {
                    return Err(Error::Invalid(format!(
                        "save {save} of commit {id} splits, joins or renumbers \"{goes}\", and save {other} then wrote \
                         \"{}\", so withdrawing only the first would lose or double land. Name both, as with --saves \
                         {save}-{other}",
                        name(key)
                    )));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

impl KeyWrites<'_> {
    /// Those of its writes that the `saves` made.
    pub fn listed(&self, saves: &[u32]) -> Result<Vec<SavedWrite>> {
        let write = |(at, &save)| {
            Ok(SavedWrite {
                commit: self.commit,
                save,
                key: self.key.clone(),
                is_deletion: self.is_deletion(at)?,
            })
        };
        self.saves.iter().enumerate().filter(|(_, save)| saves.contains(save)).map(write).collect()
    }
}
