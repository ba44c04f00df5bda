//! Merges a file's edits with what was saved after the file was exported.

use bytes::Bytes;
use itertools::Itertools;

use super::value::canonical;
use crate::crs;
use crate::json::{Fields, Record};
use crate::spelling::{self, Kind, geometry};

/// The result of [`merge`].
pub struct Merged {
    /// The record with both sets of edits. Where they clash, it has the file's.
    pub value: Option<Bytes>,
    /// Whether both changed one field, or one deleted the record that the other changed.
    pub clashes: bool,
}

/// Gives `current` the edits that made `edited` from `base`. Unless the values are merged `by_field`, any two
/// different edits clash.
pub fn merge(
    base: Option<&Bytes>,
    edited: Option<&Bytes>,
    current: Option<&Bytes>,
    by_field: bool,
) -> Merged {
    if edited == base || edited == current {
        return Merged { value: current.cloned(), clashes: false };
    }
    let merged = edited.zip(current).filter(|_| by_field && current != base);
    let merged = merged.and_then(|(edited, current)| merge_records(base, edited, current));
    merged.unwrap_or_else(|| Merged { value: edited.cloned(), clashes: current != base })
}

fn merge_records(base: Option<&Bytes>, edited: &Bytes, current: &Bytes) -> Option<Merged> {
    let base = base.map_or(Some(Record::default()), |base| Record::parse(base))?;
    let (edited, stored) = (Record::parse(edited)?, Record::parse(current)?);
    let mut merged = stored.clone();
    let mut clashes = apply(&base.fields, &edited.fields, &mut merged.fields, |_, a, b| is_equal(a, b));
    match (&edited.members, &mut merged.members) {
        (None, None) => {}
        (Some(members), Some(merged)) => {
            let is_same = |name: &str, a: &str, b: &str| match name {
                "geometry" => {
                    geometry::is_malformed(a) == geometry::is_malformed(b) && geometry::is_same(a, b)
                }
                "crs" => crs::system(Some(a)) == crs::system(Some(b)),
                _ => is_equal(a, b),
            };
            clashes |= apply(&base.members.clone().unwrap_or_default(), members, merged, is_same);
            // Coordinates mean nothing in the other side's system.
            let place =
                |record: &Record| ["geometry", "crs"].map(|name| record.member(name).map(str::to_owned));
            let mixed = ["geometry", "crs"].map(|name| merged.get(name).map(|json| json.to_string()));
            if mixed != place(&edited)
                && mixed != place(&stored)
                && edited.member("crs") != stored.member("crs")
            {
                return None;
            }
        }
        _ => return None,
    }
    let is_unchanged = merged.fields == stored.fields && merged.members == stored.members;
    Some(Merged {
        value: Some(if is_unchanged { current.clone() } else { merged.into_json().into() }),
        clashes,
    })
}

/// Whether two stored values differ at most as JSON libraries write them.
pub(super) fn is_equal(a: &str, b: &str) -> bool {
    a == b
        || match (Kind::of(a), Kind::of(b)) {
            (Some(Kind::Text), Some(Kind::Text)) => canonical(a) == canonical(b),
            (first, second) => {
                first == second && spelling::is_same(a, b, false) && spelling::is_same(b, a, false)
            }
        }
}

/// Says whether an edited field had been changed in `merged` too.
fn apply<'a>(
    base: &Fields<'a>,
    edited: &Fields<'a>,
    merged: &mut Fields<'a>,
    is_same: impl Fn(&str, &str, &str) -> bool,
) -> bool {
    let mut clashes = false;
    for name in base.keys().merge(edited.keys()).dedup() {
        let [was, new, now] =
            [base, edited, merged].map(|fields| fields.get(name).map_or("null", |json| json));
        if base.get(name) == edited.get(name) || is_same(name, new, now) {
            continue;
        }
        clashes |= !is_same(name, now, was);
        match edited.get(name) {
            Some(json) => merged.insert(name.clone(), json.clone()),
            None => merged.remove(name),
        };
    }
    clashes
}
