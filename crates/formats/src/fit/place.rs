//! The cells of a record, and which of them two records differ in.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;

use super::merge::is_equal;
use crate::json::{Fields, Record};
use crate::short_hash;
use crate::spelling::geometry;

/// The members that say where a record lies. Merges depend on this list, so it never changes.
pub const OUTLINES: [&str; 8] =
    ["geometry", "geom", "the_geom", "wkt", "wkb", "wkb_geometry", "shape", "outline"];

/// A field, or one of a feature's own members.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    is_member: bool,
    pub(super) name: String,
}

impl Place {
    /// Those in which two values differ. A value that is no record has none.
    pub fn changed(old: &[u8], new: &[u8]) -> BTreeSet<Place> {
        let [old, new] = [old, new].map(|value| Record::parse(value).unwrap_or_default());
        Place::all([&old, &new]).into_iter().filter(|it| !is_same(it.get(&old), it.get(&new))).collect()
    }

    /// Whether two values are equal, or are records that differ in no cell.
    pub fn all_agree(one: Option<&Bytes>, other: Option<&Bytes>) -> bool {
        let records = || Some([Record::parse(one?)?, Record::parse(other?)?]);
        one == other
            || records().is_some_and(|[one, other]| {
                Place::all([&one, &other]).iter().all(|it| is_same(it.get(&one), it.get(&other)))
            })
    }

    /// Whether two records have other outlines, as a feature's geometry or in a field such as `wkt`.
    pub fn differ_in_outline(old: &[u8], new: &[u8]) -> bool {
        let [old, new] = [old, new].map(|value| Record::parse(value).unwrap_or_default());
        let is_named = |it: &Place| OUTLINES.iter().any(|name| name.eq_ignore_ascii_case(&it.name));
        Place::all([&old, &new]).into_iter().filter(is_named).any(|place| {
            let [old, new] = [&old, &new].map(|record| place.get(record).unwrap_or("null"));
            !(is_equal(old, new) || place.is_member && geometry::is_same(new, old))
        })
    }

    pub(super) fn all(records: [&Record; 2]) -> Vec<Place> {
        let place =
            |is_member| move |name: &std::borrow::Cow<str>| Place { is_member, name: name.to_string() };
        let of = |record: &Record| {
            let members = record.members.iter().flat_map(Fields::keys).map(place(true));
            record.fields.keys().map(place(false)).chain(members).collect_vec()
        };
        records.into_iter().flat_map(of).sorted().dedup().collect()
    }

    /// Whether it is a feature's geometry, or follows from that.
    pub fn is_outline(&self) -> bool {
        self.is_member && matches!(&self.name[..], "geometry" | "bbox")
    }

    /// A short name that can be stored.
    pub fn digest(&self) -> [u8; 8] {
        short_hash(&[&[u8::from(self.is_member)], self.name.as_bytes()].concat())
    }

    pub(super) fn get<'r>(&self, record: &'r Record) -> Option<&'r str> {
        if self.is_member {
            record.member(&self.name)
        } else {
            record.fields.get(&self.name[..]).map(|json| &json[..])
        }
    }

    pub(super) fn set(&self, record: &mut Record, json: Option<&str>) {
        let fields = if self.is_member { record.members.get_or_insert_default() } else { &mut record.fields };
        match json {
            Some(json) => fields.insert(self.name.clone().into(), json.to_owned().into()),
            None => fields.remove(&self.name[..]),
        };
    }
}

pub(super) fn is_same(a: Option<&str>, b: Option<&str>) -> bool {
    is_equal(a.unwrap_or("null"), b.unwrap_or("null"))
}
