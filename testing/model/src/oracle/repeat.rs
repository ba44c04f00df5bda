//! Commands that repeat a change on a branch: a cherry-pick, an imported row, or an undo.

use super::{Deed, Intent};
use crate::value::FIELDS;
use crate::{Fault, Sides, Violation};

/// Judges a command that took a key from `shown` to `found` by repeating `change`, and gives the deed that it
/// comes to. A change that fits is a put. One that clashes, or meets a conflict, adds a side and leaves the rest.
pub fn repeat(
    change: &Deed,
    shown: &Sides,
    found: &Sides,
    by_field: bool,
) -> Result<Option<Deed>, Violation> {
    let key = change.key.clone();
    let detail = || {
        format!("{} to {} took {} from {shown} to {found}", change.shown, change.written, key.escape_ascii())
    };
    let mut fields = if by_field { 0..FIELDS } else { FIELDS..FIELDS + 1 };
    let is_changed = |field: &usize| change.shown.field(*field) != change.written.field(*field);
    // A change that reopened a conflict wrote only the sides that it added.
    let added = Sides(&change.written.0 - &change.shown.0);
    let wanted = if change.written.is_conflict() { &added } else { &change.written };
    let has_arrived = |field| wanted.field(field).0.is_subset(&found.field(field).0);
    Fault::Lost.unless(fields.clone().filter(is_changed).all(has_arrived), detail)?;

    if found == shown {
        return Ok(None);
    }
    let (intent, written) = if found.0.is_superset(&shown.0) {
        (Intent::Join, Sides(&found.0 - &shown.0))
    } else {
        Fault::SettledUnasked.unless(!shown.is_conflict(), detail)?;
        let fits = |field| {
            let ours = shown.field(field);
            ours == found.field(field) || (is_changed(&field) && ours == change.shown.field(field))
        };
        Fault::Lost.unless(fields.all(fits), detail)?;
        (Intent::Put, found.clone())
    };
    Ok(Some(Deed { key, intent, shown: shown.clone(), written }))
}
