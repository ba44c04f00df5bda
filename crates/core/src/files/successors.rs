//! A split or join whose new records come from a file.

use std::collections::BTreeMap;

use bytes::Bytes;
use larch_formats::fit::Shape;
use larch_formats::{EntryDigest, Import, Row, STAMP, Stamp};
use larch_history::superseded::{MOST_BYTES, too_large};
use larch_tree::Edit;

use super::origins::{self, Origins};
use crate::{Branch, Error, Result, Snapshot};

/// [`Branch::supersede`], with the records of a file that has been [read](super::read). They take their types and
/// their coordinate system from the old ones, as new rows of an import do. It also returns how many there were.
///
/// A file whose stamps show that it was made from another value of an old key is refused.
pub fn supersede(branch: &Branch, old: &[Bytes], file: Import) -> Result<(u64, Snapshot)> {
    if file.bytes > MOST_BYTES as u64 {
        return Err(too_large());
    }
    if file.is_of_a_working_copy {
        return Err(Error::Invalid(
            "these rows are from a working copy, and may be older than what is stored. Make the split or join in that file \
             and check it in, or compare them with the old records and drop their larch_row"
                .into(),
        ));
    }
    let mut count = 0;
    let saved = branch.supersede_with(old, |version| {
        records(branch, version, old, file).inspect(|new| count = new.len() as u64)
    })?;
    Ok((count, saved))
}

fn records(branch: &Branch, version: &Snapshot, old: &[Bytes], file: Import) -> Result<Vec<(Bytes, Bytes)>> {
    let (mut parents, mut shape, mut new) = (Vec::new(), Shape::default(), Vec::new());
    let mut bytes = 0usize;
    for key in old {
        let value = version.get(key)?;
        bytes += value.as_ref().map_or(0, Bytes::len);
        if bytes.saturating_mul(old.len()) > MOST_BYTES {
            return Err(too_large());
        }
        parents.extend(
            value.inspect(|value| shape.add(value)).map(|value| (key, Stamp::digest_of(key, &value))),
        );
    }
    let (mut unproven, mut exports) = (parents.clone(), BTreeMap::new());
    let overlay = file.overlay.map(|it| it.for_table(&shape));
    for row in file.edits.rows() {
        let Row { edit: Edit { key, value }, marks } = row?;
        marks.stamp.map_or(Ok(()), |stamp| check_is_current(stamp.entry(), &parents))?;
        exports.extend(marks.stamp.map(|stamp| (stamp.export, key.clone())));
        unproven.retain(|(_, stored)| marks.stamp.is_none_or(|stamp| stamp.entry() != *stored));
        let value = match (value, &overlay) {
            (None, _) if old.contains(&key) => continue,
            (None, _) => {
                return Err(Error::Invalid(format!(
                    "the file deletes \"{}\", which is no old key",
                    key.escape_ascii()
                )));
            }
            (Some(value), None) => value,
            (Some(row), Some(overlay)) => {
                overlay.lay(&key, (&row, &marks), version.get(&key)?.as_ref(), [&shape, &shape], false)?.value
            }
        };
        new.push((key, value));
    }
    let origins = origins::find(branch, (version.nodes(), version.head()), (&exports, &file.capacity), None)?;
    unproven.iter().try_for_each(|(key, _)| check_was_shown(key, &origins, (branch, version)))?;
    Ok(new)
}

/// A joined record has the stamp of only one of its parents.
fn check_was_shown(key: &Bytes, origins: &Origins, (branch, version): (&Branch, &Snapshot)) -> Result<()> {
    let session = version.nodes();
    for origin in origins.values().filter(|origin| origin.is_of_this_fleet) {
        let is_current = match &origin.shown {
            Some(shown) => !shown.covers_key(key) || shown.get(session, key)? == version.get(key)?,
            None => {
                return Err(Error::Invalid(format!(
                    "{} cannot tell whether \"{}\" has changed since the file was exported. Export it here, or check it and \
                     empty the file's {STAMP}",
                    branch.replica.name(),
                    key.escape_ascii()
                )));
            }
        };
        if !is_current {
            return Err(has_changed(key));
        }
    }
    Ok(())
}

/// Later work on a parent cannot be merged, since nothing tells which of the pieces it is about.
fn check_is_current(exported: EntryDigest, parents: &[(&Bytes, EntryDigest)]) -> Result<()> {
    match parents.iter().find(|(_, stored)| stored.0 == exported.0) {
        Some((key, _)) if parents.iter().all(|(_, stored)| *stored != exported) => Err(has_changed(key)),
        _ => Ok(()),
    }
}

fn has_changed(key: &[u8]) -> Error {
    Error::Invalid(format!(
        "\"{}\" has changed since the file was exported, and the new records would undo that. Export it again, \
         or give them that change and empty their {STAMP}",
        key.escape_ascii()
    ))
}
