//! Which features each row was split, joined or renumbered from.

use std::collections::BTreeMap;

use bytes::Bytes;
use larch_formats::feature::{KeyPattern, Record, quoted, text_of};
use larch_geometry::{Blob, Ground, Place};
use serde_json::value::RawValue;

use super::rows::key_of;
use super::{Edit, Edits, PARENTS, Stashed};
use crate::Result;
use crate::system::UNDEFINED;

/// For each key, the other keys that its row or copies of it have been given.
pub type Offspring = BTreeMap<String, Vec<String>>;

impl Edits {
    fn position(&self, key: &str) -> Option<usize> {
        self.edits.binary_search_by(|edit| edit.key[..].cmp(key)).ok()
    }

    /// The edit of `key`, if there is one.
    pub fn of(&self, key: &str) -> Option<&Edit> {
        Some(&self.edits[self.position(key)?])
    }

    /// `cells` has each row's [`PARENTS`], by its key. A row that names none is a child of the feature that it was cut
    /// or renumbered from.
    pub(super) fn name_parents(
        &mut self,
        cells: BTreeMap<String, String>,
        offspring: &Offspring,
        pattern: Option<&KeyPattern>,
    ) -> Result<()> {
        for (parent, copies) in offspring {
            let pieces = self.pieces_of(parent, copies)?;
            for at in if pieces.is_empty() { self.renumbered_from(parent, copies)? } else { pieces } {
                self.edits[at].parents = vec![parent.clone()];
            }
        }
        let mut unused = Vec::new();
        for (key, cell) in cells {
            let Some(at) = self.position(&key) else {
                unused.push(format!("{key:?} is not new or changed, so its {PARENTS} is passed over"));
                continue;
            };
            let child = Stashed::read(&self.edits[at].edited)?;
            let as_key = |name: String| match self.of(&name) {
                Some(_) => name,
                None => key_for_id(&name, child.as_ref(), pattern).unwrap_or(name),
            };
            self.edits[at].parents = names_in(&cell).into_iter().map(as_key).collect();
        }
        self.notes.extend(unused.into_iter().take(10));
        Ok(())
    }

    /// The rows that stand for a feature which has left its key. If some have its outline, the others are new features.
    fn renumbered_from(&self, parent: &str, copies: &[String]) -> Result<Vec<usize>> {
        let Some(left) = self.of(parent).filter(|edit| edit.edited.is_none() || edit.takes_over_key) else {
            return Ok(Vec::new());
        };
        let shape = |value| outline(value).map(|found| found.map(|(bytes, _)| bytes));
        let (rows, mut alike) =
            (Vec::from_iter(copies.iter().filter_map(|key| self.position(key))), Vec::new());
        for &at in rows.iter().filter(|_| rows.len() > 1) {
            alike.extend((shape(&self.edits[at].edited)? == shape(&left.base)?).then_some(at));
        }
        Ok(if alike.is_empty() { rows } else { alike })
    }

    /// A GIS program gives each piece a copy of the row, and a smaller outline.
    fn pieces_of(&self, parent: &String, copies: &[String]) -> Result<Vec<usize>> {
        let mut pieces = Vec::new();
        let Some((whole, ground)) = self.of(parent).map(|edit| outline(&edit.base)).transpose()?.flatten()
        else {
            return Ok(pieces);
        };
        let (mut found, mut alongside) = (Vec::new(), Vec::new());
        for at in copies.iter().chain([parent]).filter_map(|key| self.position(key)) {
            let Edit { key, base, edited, .. } = &self.edits[at];
            match outline(edited)?.filter(|(own, _)| *own != whole && (base.is_none() || key == parent)) {
                Some((_, piece)) if piece.is_piece_of(&ground) => found.push((at, piece)),
                Some((_, line)) if line.runs_along(&ground) => alongside.push((at, line)),
                _ => {}
            }
        }
        // A middle piece whose ends were both moved still meets the others, as a parallel road does not.
        while let Some((at, piece)) = found.pop() {
            pieces.push(at);
            found.extend(alongside.extract_if(.., |(_, line)| line.meets(&piece)));
        }
        let is_cut =
            self.position(parent).is_some_and(|at| self.edits[at].edited.is_none() || pieces.contains(&at));
        Ok(if is_cut && pieces.len() > 1 { pieces } else { Vec::new() })
    }
}

fn outline(value: &Option<Stashed>) -> Result<Option<(Vec<u8>, Ground)>> {
    Ok(Stashed::read(value)?.and_then(|value| {
        let blob = Blob::of(Record::parse(&value)?.member("geometry")?, UNDEFINED)?;
        Some((blob.bytes, Place::of(&value)?.ground()?))
    }))
}

/// Names with commas between them, or a JSON list of texts and numbers.
fn names_in(cell: &str) -> Vec<String> {
    match serde_json::from_str::<Vec<&RawValue>>(cell) {
        Ok(items) => items.iter().map(|it| text_of(it.get()).unwrap_or(it.get().into()).into()).collect(),
        Err(_) => cell.split(',').map(str::trim).filter(|key| !key.is_empty()).map(String::from).collect(),
    }
}

/// A crew may name a parent by its id alone, as `7` for `parcel/7`. The rest of its key is then as the child's.
fn key_for_id(id: &str, child: Option<&Bytes>, pattern: Option<&KeyPattern>) -> Option<String> {
    let pattern = pattern.filter(|pattern| !pattern.can_make(id.as_bytes()))?;
    let mut sibling = Record::parse(child?)?;
    sibling.fields.insert(pattern.fields().last()?.into(), quoted(id).into());
    key_of(Some(pattern), &sibling)
}
