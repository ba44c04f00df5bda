//! Putting an export's record back over later work.

use bytes::Bytes;

use super::Overlay;
use super::lay::is_wkt;
use crate::json::{Fields, Record};

impl Overlay {
    /// The `stored` record, with all that the file has a column for as it is in `laid`: its row, laid over what was
    /// exported.
    pub fn restore(&self, laid: &Bytes, stored: &Bytes) -> Bytes {
        let (Some(old), Some(now)) = (Record::parse(laid), Record::parse(stored)) else {
            return laid.clone();
        };
        let mut restored = old.clone();
        keep_others(&mut restored.fields, &now.fields, |name| self.has_column(name));
        if let Some(members) = &now.members {
            let has_geometry = self.has_column("geometry")
                || self.columns.iter().any(|name| is_wkt(name) && !old.fields.contains_key(&name[..]));
            keep_others(restored.members.get_or_insert_default(), members, |name| match name {
                "geometry" | "crs" | "bbox" => has_geometry,
                _ => self.has_column(name) || (!self.was_table && old.member(name).is_some()),
            });
        }
        let is_like = |other: &Record| restored.fields == other.fields && restored.members == other.members;
        match [(&now, stored), (&old, laid)].into_iter().find(|(record, _)| is_like(record)) {
            Some((_, bytes)) => bytes.clone(),
            None => restored.into_json().into(),
        }
    }
}

fn keep_others<'a>(fields: &mut Fields<'a>, stored: &Fields<'a>, is_in_file: impl Fn(&str) -> bool) {
    fields.retain(|name, _| is_in_file(name));
    let others = stored.iter().filter(|(name, _)| !is_in_file(name));
    fields.extend(others.map(|(name, json)| (name.clone(), json.clone())));
}
