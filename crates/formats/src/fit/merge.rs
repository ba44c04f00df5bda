//! Merges a file's edits with what was saved after the file was exported.

use bytes::Bytes;
use itertools::Itertools;

use super::lay::is_same_member;
use crate::json::{Fields, Record};
use crate::spelling;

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
    let is_same_field =
        |_: &str, new: &str, old: Option<&str>| spelling::is_same(new, old.unwrap_or("null"), false);
    let mut clashes = apply(&base.fields, &edited.fields, &mut merged.fields, is_same_field);
    match (&edited.members, &mut merged.members) {
        (None, None) => {}
        (Some(members), Some(merged)) => {
            let is_same = |name: &str, new: &str, old: Option<&str>| match name {
                "bbox" => new == old.unwrap_or("null"),
                _ => is_same_member(name, new, old, false),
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

/// Says whether an edited field had been changed in `merged` too.
fn apply<'a>(
    base: &Fields<'a>,
    edited: &Fields<'a>,
    merged: &mut Fields<'a>,
    is_same: impl Fn(&str, &str, Option<&str>) -> bool,
) -> bool {
    let mut clashes = false;
    for name in base.keys().merge(edited.keys()).dedup() {
        let [was, new, now] = [base, edited, merged].map(|fields| fields.get(name).map(|json| &json[..]));
        let new_json = new.unwrap_or("null");
        if is_same(name, new_json, was) || is_same(name, new_json, now) {
            continue;
        }
        clashes |= !is_same(name, now.unwrap_or("null"), was);
        match edited.get(name) {
            Some(json) => merged.insert(name.clone(), json.clone()),
            None => merged.remove(name),
        };
    }
    clashes
}
