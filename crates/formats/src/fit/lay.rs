//! One record of a file, laid over one stored record.

use std::borrow::Cow;

use super::{Agreement, Overlay, Shape, value};
use crate::crs;
use crate::json::{Fields, Record, text_of};
use crate::key::id_of;
use crate::spelling::{self, Kind, geometry, sheet};

pub(super) struct Laying<'a> {
    pub overlay: &'a Overlay,
    pub shape: &'a Shape,
    pub key: &'a [u8],
    pub is_edition: bool,
}

/// A file's record, with each field where the stored record keeps it, and without those that programs add.
struct Aligned<'a> {
    record: Record<'a>,
    /// It is a row of a table, or once was.
    untyped: bool,
    /// It comes from a feature, which says what its coordinate system is.
    has_crs: bool,
}

pub(super) fn is_wkt(name: &str) -> bool {
    name.eq_ignore_ascii_case("wkt")
}

fn is_blank(json: &str) -> bool {
    matches!(json, "null" | "\"\"")
}

impl Laying<'_> {
    pub fn compare(&self, row: Record, old: &Record) -> Agreement {
        let Ok(row) = self.align(row, Some(old)) else { return Agreement { same: 0, edited: 1 } };
        let mut agreement = Agreement::default();
        let mut count = |is_same: bool, json: &str| match is_same {
            true => agreement.same += u64::from(!is_blank(json)),
            false => agreement.edited += 1,
        };
        for (name, json) in row.record.fields.iter().filter(|(name, _)| !self.overlay.key.uses(name)) {
            count(is_same_field(json, old.fields.get(name), row.untyped), json);
        }
        for (name, json) in row.record.members.iter().flatten().filter(|(name, _)| *name != "crs") {
            count(is_same_member(name, json, old.member(name), row.untyped), json);
        }
        self.removed(&row, old).for_each(|_| count(false, ""));
        agreement
    }

    /// `None` if nothing was edited.
    pub fn lay<'a>(&self, row: Record<'a>, old: Option<Record<'a>>) -> Result<Option<Record<'a>>, String> {
        let row = self.align(row, old.as_ref())?;
        let is_new = old.is_none();
        let old = old.unwrap_or_default();
        let mut laid = old.clone();
        for name in self.removed(&row, &old) {
            laid.fields.remove(name);
        }
        for (name, json) in &row.record.fields {
            let (had, column) = (old.fields.get(name), self.shape.field(name));
            let is_new_column = self.is_edition && had.is_none() && column.is_none();
            if is_new || is_new_column || !is_same_field(json, had, row.untyped) {
                let had = had.map(|json| &json[..]);
                let new = match row.untyped {
                    true => value::from_cell(name, json, had, column)?,
                    false if self.is_edition => json.to_string(),
                    false => value::from_json(
                        json,
                        had.filter(|had| *had != "null" && !self.has_fractions(name)).or(column),
                    ),
                };
                laid.fields.insert(name.clone(), new.into());
            }
        }
        if let Some(members) = &row.record.members {
            self.lay_members(&row, members, &old, is_new, laid.members.get_or_insert_default())?;
        }
        if !is_new && laid.fields == old.fields && laid.members == old.members {
            return Ok(None);
        }
        // A new edition must give the root of a fresh import, so the records that it changes are spelt its way.
        if self.is_edition && !row.untyped {
            laid.fields = row.record.fields;
            if let Some((laid, members)) = laid.members.as_mut().zip(row.record.members) {
                laid.extend(members);
            }
        }
        Ok(Some(laid))
    }

    fn has_fractions(&self, name: &str) -> bool {
        self.shape.field(name).is_some_and(|json| Kind::of(json) == Some(Kind::Number) && json.contains('.'))
    }

    fn lay_members<'a>(
        &self,
        row: &Aligned,
        members: &Fields<'a>,
        old: &Record,
        is_new: bool,
        laid: &mut Fields<'a>,
    ) -> Result<(), String> {
        let mut has_moved = is_new;
        for (name, json) in members.iter().filter(|(name, _)| *name != "crs") {
            let had = old.member(name);
            if (is_new && !row.untyped) || !is_same_member(name, json, had, row.untyped) {
                has_moved |= name == "geometry";
                let new = match &name[..] {
                    "geometry" => geometry::with_stored_digits(json, had.unwrap_or_default()),
                    _ if row.untyped => value::from_cell(name, json, had, self.shape.member(name))?,
                    _ => json.to_string(),
                };
                laid.insert(name.clone(), new.into());
            }
        }
        if has_moved {
            match members.get("bbox").filter(|bbox| !row.untyped && !is_blank(bbox)) {
                Some(bbox) if is_new || old.member("bbox").is_some() => {
                    _ = laid.insert("bbox".into(), bbox.clone())
                }
                _ => _ = laid.remove("bbox"),
            }
        }
        let had = if is_new { self.shape.crs.as_deref() } else { old.member("crs") };
        let named = members.get("crs").and_then(|json| text_of(json).ok()).filter(|crs| !crs.is_empty());
        // A feature that names no system is in degrees, unless a program only lost the name.
        let is_in_degrees =
            || members.get("geometry").is_some_and(|json| json != "null" && geometry::may_be_degrees(json));
        let crs = match named.as_deref() {
            Some(named) if crs::system(Some(named)) != crs::system(had) => {
                crs::system(Some(named)).map(|_| named)
            }
            None if row.has_crs && has_moved && is_in_degrees() => None,
            _ => had,
        };
        match crs {
            Some(crs) => laid.insert("crs".into(), crs.to_owned().into()),
            None => laid.remove("crs"),
        };
        Ok(())
    }

    /// A record that lacks a field has lost it only if the file has that column.
    fn removed<'a>(&self, row: &Aligned, old: &'a Record) -> impl Iterator<Item = &'a str> {
        let is_removed = move |name: &str, json: &str| {
            !row.record.fields.contains_key(name)
                && if self.overlay.has_column(name) {
                    json != "null" && !self.overlay.is_table
                } else {
                    self.is_edition
                }
        };
        old.fields.iter().filter(move |(name, json)| is_removed(name, json)).map(|(name, _)| &name[..])
    }

    fn align<'a>(&self, row: Record<'a>, old: Option<&Record>) -> Result<Aligned<'a>, String> {
        let stored_name = |name: &str| {
            let fields = &old?.fields;
            let trimmed = || fields.keys().find(|stored| self.overlay.is_table && stored.trim() == name);
            fields.get_key_value(name).map(|(stored, _)| stored).or_else(trimmed)
        };
        let is_stored = |name: &str| stored_name(name).is_some() || self.shape.field(name).is_some();
        let has_wkt = row.fields.keys().any(|name| is_wkt(name) && !is_stored(name));
        let (has_crs, untyped) =
            (row.members.is_some(), self.overlay.is_table || (has_wkt && row.members.is_some()));
        let is_feature = match old {
            Some(old) if old.members.is_some() => !self.is_edition || has_crs || untyped,
            None if has_crs || self.shape.is_all_features() => has_crs || untyped,
            _ => (has_crs && self.overlay.has_column("geometry")) || (has_wkt && untyped),
        };
        let mut members = row.members.unwrap_or_default();
        if !self.overlay.has_column("geometry") {
            members.remove("geometry");
        }
        let had = old.and_then(|old| old.member("geometry")).unwrap_or("null");
        let (mut fields, mut outlines) = (Fields::new(), Vec::new());
        for (name, json) in row.fields {
            let is_member = || old.and_then(|old| old.member(&name)).or(self.shape.member(&name)).is_some();
            match stored_name(&name) {
                Some(stored) if *stored != name => _ = fields.insert(stored.to_string().into(), json),
                _ if is_stored(&name) => _ = fields.insert(name, json),
                _ if self.is_added_by_a_program(&name, &json, old.is_some()) => {}
                _ if is_feature && (is_wkt(&name) || (!has_crs && name == "geometry")) => {
                    // A spreadsheet cuts a long geometry short.
                    let is_as_stored = text_of(&json)
                        .is_ok_and(|cell| sheet::is_cut_short(&cell, had) && had.starts_with(&*cell));
                    outlines.push(if is_as_stored { had.into() } else { value::geometry(&name, &json)? });
                }
                _ if is_feature && (!has_crs || name == "id") && is_member() => {
                    _ = members.insert(name, json)
                }
                _ => _ = fields.insert(name, json),
            }
        }
        // Of several copies of the geometry, the one that differs is the one that was edited.
        outlines.extend(members.remove("geometry").map(Cow::into_owned));
        let is_only = outlines.len() == 1;
        let outline = outlines
            .into_iter()
            .max_by_key(|json| (json != "null", !is_only && !geometry::is_same(json, had)));
        members.extend(outline.map(|json| ("geometry".into(), json.into())));
        Ok(Aligned { record: Record { fields, members: is_feature.then_some(members) }, untyped, has_crs })
    }

    /// An export adds a column for the key when no field holds it, and a GeoPackage numbers its rows.
    fn is_added_by_a_program(&self, name: &str, json: &str, is_old_record: bool) -> bool {
        let holds_key = || text_of(json).is_ok_and(|text| id_of(&text).as_bytes() == self.key);
        (is_old_record || !self.shape.is_empty())
            && match name.trim_start_matches('_') {
                "key" => self.overlay.is_table && (self.overlay.key.uses(name) || holds_key()),
                _ => name == "fid" && !self.overlay.key.uses(name) && !self.is_edition,
            }
    }
}

fn is_same_field(json: &str, had: Option<&Cow<str>>, untyped: bool) -> bool {
    spelling::is_same(json, had.map_or("null", |had| had), untyped)
}

pub(super) fn is_same_member(name: &str, json: &str, had: Option<&str>, untyped: bool) -> bool {
    match (name, had) {
        ("geometry", _) => geometry::is_same(json, had.unwrap_or("null")),
        ("crs", _) => crs::system(Some(json)) == crs::system(had),
        // It follows from the geometry.
        ("bbox", _) => true,
        // Programs number the features that they write.
        ("id", _) if !untyped && had.and_then(Kind::of) != Kind::of(json) => true,
        _ => spelling::is_same(json, had.unwrap_or("null"), untyped),
    }
}
