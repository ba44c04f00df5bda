//! A split or join whose new records come from a file.

use bytes::Bytes;
use larch_formats::fit::Shape;
use larch_formats::{Import, Row};
use larch_tree::Edit;

use crate::history::superseded::{MOST_BYTES, too_large};
use crate::{Branch, Error, Result, Snapshot};

/// [`Branch::supersede`], with the records of a file that has been [read](super::read). They take their types and
/// their coordinate system from the old ones, as new rows of an import do. It also returns how many there were.
pub fn supersede(branch: &Branch, old: &[Bytes], file: Import) -> Result<(u64, Snapshot)> {
    if file.bytes > MOST_BYTES as u64 {
        return Err(too_large());
    }
    let (version, mut shape, mut new) = (branch.snapshot()?, Shape::default(), Vec::new());
    for key in old {
        version.get(key)?.inspect(|value| shape.add(value));
    }
    for row in file.edits.rows() {
        let Row { edit: Edit { key, value }, marks } = row?;
        let value = match (value, &file.overlay) {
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
    Ok((new.len() as u64, branch.supersede(old, new)?))
}
