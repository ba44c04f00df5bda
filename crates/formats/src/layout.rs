//! What a file has besides its records.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::json::{Object, write_value};

/// Members that describe one file or one response, and would be untrue of an export.
const PASSING: [&str; 12] = [
    "type",
    "features",
    "crs",
    "bbox",
    "count",
    "totalFeatures",
    "numberMatched",
    "numberReturned",
    "timeStamp",
    "links",
    "xy_coordinate_resolution",
    "z_coordinate_resolution",
];
const MAX_MEMBERS: usize = 64;
const LONGEST_MEMBER: usize = 4096;

/// What an export needs to look like the file that its records came from. It is no part of their values.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// A table's columns, in order.
    pub columns: Vec<String>,
    /// A feature collection's `name`, `license` and the like, each with its JSON.
    pub members: BTreeMap<String, String>,
}

impl Layout {
    pub(crate) fn keep_members(&mut self, collection: &Object) {
        for (name, json) in collection.0.iter().filter(|(name, _)| !PASSING.contains(&&name[..])) {
            let (mut text, has_room) = (Vec::new(), self.members.len() < MAX_MEMBERS);
            if has_room
                && name.len() + json.get().len() <= LONGEST_MEMBER
                && write_value(&mut text, json.get(), 1).is_ok()
            {
                self.members.insert(name.to_string(), String::from_utf8_lossy(&text).into());
            }
        }
    }
}
