//! A rejection that withdraws a commit's last saves to a key, and leaves an earlier one in their place.

use std::borrow::Cow;

use larchdb::CommitId;

use super::entry::Entry;
use crate::Sides;

#[derive(Clone)]
pub struct Cut {
    pub rejection: CommitId,
    pub target: CommitId,
    /// The value of the save that stays. It merges as a whole.
    pub kept: Sides,
}

/// The entries of a version that `holds` those commits. Whoever replaced a write has also replaced what is kept of it.
pub fn after<'a>(cuts: &[Cut], entries: &'a [Entry], holds: impl Fn(&CommitId) -> bool) -> Cow<'a, [Entry]> {
    let mut entries = Cow::Borrowed(entries);
    for Cut { target, kept, .. } in cuts.iter().filter(|it| holds(&it.rejection)) {
        let Some(place) = entries.iter().position(|it| it.commit == Some(*target)) else { continue };
        let entries = entries.to_mut();
        entries[place].deed.written = kept.clone();
        for field in 0..entries[place].fields.len() {
            let values = kept.field(field);
            for bounds in entries.iter_mut().map(|it| &mut it.fields[field].replaces) {
                for claims in [&mut bounds.may, &mut bounds.must] {
                    if claims.extract_if(.., |it| it.0 == place).count() > 0 {
                        claims.extend(values.0.iter().map(|value| (place, value.clone())));
                    }
                }
            }
            entries[place].fields[field].values = values;
        }
    }
    entries
}
