//! One record of a file, laid over one stored record.

use std::borrow::Cow;
use std::collections::BTreeSet;

use bytes::Bytes;

use super::cell::Cell;
use super::{Overlay, Respelt, Shape, value};
use crate::error::excerpt;
use crate::json::{Fields, Record, quoted, text_of};
use crate::key::{id_of, is_unfit_for_a_header, with_line_feeds};
use crate::marks::{SHAPEFILE_NAME, is_alike};
use crate::spelling::{self, Kind, geometry, sheet};
use crate::{Format, Marks, crs};

pub(super) struct Laying<'a> {
    pub overlay: &'a Overlay,
    pub shape: &'a Shape,
    pub adjacent: &'a Shape,
    pub key: &'a [u8],
    pub marks: &'a Marks,
    pub is_edition: bool,
    pub respelt: Vec<Respelt>,
}

/// A file's record, with each field where the stored record keeps it, and without those that programs add.
struct Aligned<'a> {
    record: Record<'a>,
    /// It is a row of a table, or once was.
    untyped: bool,
    /// It comes from a feature, which says what its coordinate system is.
    has_crs: bool,
    /// The fields that had a guard.
    guarded: BTreeSet<String>,
    /// It has a null geometry, as has every record of the file.
    lacks_geometry: bool,
    /// The number that a GeoPackage gave it, unless it is the user's own.
    fid: Option<Cow<'a, str>>,
}

pub(super) fn is_wkt(name: &str) -> bool {
    name.eq_ignore_ascii_case("wkt")
}

fn is_blank(json: &str) -> bool {
    matches!(json, "null" | "\"\"")
}

impl Laying<'_> {
    /// `None` if nothing was edited.
    pub fn lay<'a>(
        &mut self,
        row: Record<'a>,
        old: Option<Record<'a>>,
    ) -> Result<Option<Record<'a>>, String> {
        let row = self.align(row, old.as_ref())?;
        let is_new = old.is_none();
        let old = old.unwrap_or_default();
        let mut laid = old.clone();
        for name in self.removed(&row, &old) {
            laid.fields.remove(name);
        }
        for (name, json) in &row.record.fields {
            let (had, column) = (old.fields.get(name).map(|json| &json[..]), self.shape.field(name));
            // Every row of the table stops before this column.
            if self.overlay.is_table
                && !is_new
                && !self.is_edition
                && json == "\"\""
                && !self.overlay.has_column(name)
            {
                continue;
            }
            let is_new_column = had.is_none() && column.is_none();
            if is_new_column {
                self.refuse_renamed(name, &old)?;
            }
            let cell = Cell {
                overlay: self.overlay,
                name,
                json,
                had,
                untyped: row.untyped,
                is_guarded: row.guarded.contains(&name[..]),
                exported_as: self.exported_as(),
            };
            let is_added = is_new || (is_new_column && self.is_edition);
            let is_literal = is_added || (self.is_edition && cell.has_other_figures());
            if !is_literal && cell.is_unedited(column)? {
                self.pass_over(name, json, had);
                continue;
            }
            let new = match row.untyped {
                true if cell.is_text(column) => json.to_string(),
                true => value::from_cell(name, json, had, column)?,
                false if self.is_edition => json.to_string(),
                false => value::from_json(
                    json,
                    had.filter(|had| *had != "null" && !self.has_fractions(name)).or(column),
                ),
            };
            laid.fields.insert(name.clone(), new.into());
        }
        if let Some(fid) = &row.fid {
            self.pass_over("fid", fid, None);
        }
        if let Some(had) = old.member("geometry").filter(|had| row.lacks_geometry && *had != "null") {
            if matches!(self.exported_as(), Some(Format::GeoJson | Format::GeoJsonLines))
                && !geometry::is_malformed(had)
            {
                return Err("its geometry is null, as is every other in the file, so a program may have dropped them. To \
                    keep them, import the file as CSV. To clear them, add --exact".into());
            }
            self.pass_over("geometry", "null", Some(had));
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

    fn exported_as(&self) -> Option<Format> {
        Some(self.marks.stamp?.export.format)
    }

    /// Notes a cell that was taken for no edit, if it differs at all.
    fn pass_over(&mut self, name: &str, json: &str, had: Option<&str>) {
        let had = had.unwrap_or("null");
        let [found, stored] = [json, had].map(|json| text_of(json).unwrap_or_default());
        let is_retyped = !self.overlay.was_table && Kind::of(json) != Kind::of(had);
        let is_alike = || {
            with_line_feeds(&found) == with_line_feeds(&stored)
                || value::canonical(had).is_some_and(|had| had == json)
        };
        if json != had && (is_retyped || !is_alike()) {
            self.respelt.push(Respelt {
                key: Bytes::copy_from_slice(self.key),
                field: excerpt(name.as_bytes()),
                stored: excerpt(stored.as_bytes()),
                found: excerpt(found.as_bytes()),
                is_repair: name == "geometry" && geometry::is_malformed(had) && !geometry::is_malformed(json),
            });
        }
    }

    /// Programs change the case of names, and a shapefile cuts them short and numbers those that then clash. An edit
    /// would land in a new field.
    fn refuse_renamed(&self, name: &str, old: &Record) -> Result<(), String> {
        let start = name.trim_end_matches(|last: char| last.is_ascii_digit()).trim_end_matches('_');
        let start = if start.len() + 2 >= SHAPEFILE_NAME { start } else { name };
        let is_cut = |stored: &str| {
            let has_start = || stored.get(..start.len()).is_some_and(|stored| is_alike(stored, start));
            name.len() == SHAPEFILE_NAME && stored.len() > SHAPEFILE_NAME && has_start()
        };
        let is_source =
            |stored: &&str| (is_alike(name, stored) || is_cut(stored)) && !self.overlay.has_column(stored);
        let mut stored = old.fields.keys().map(|name| &name[..]).chain(self.shape.field_names());
        match stored.find(is_source).filter(|_| !self.is_edition) {
            Some(stored) => Err(format!(
                "the new column {name:?} looks like {stored:?}, as a shapefile or another program renames it. Give \
                 it its stored name, or keep both columns"
            )),
            None => Ok(()),
        }
    }

    fn has_fractions(&self, name: &str) -> bool {
        self.shape.field(name).is_some_and(|json| Kind::of(json) == Some(Kind::Number) && json.contains('.'))
    }

    fn lay_members<'a>(
        &mut self,
        row: &Aligned,
        members: &Fields<'a>,
        old: &Record,
        is_new: bool,
        laid: &mut Fields<'a>,
    ) -> Result<(), String> {
        let mut has_moved = is_new;
        for (name, json) in members.iter().filter(|(name, _)| *name != "crs") {
            let had = old.member(name);
            if name == "geometry" {
                refuse_broken(json, had.unwrap_or("null"), self.marks.stamp.is_some())?;
            }
            if (is_new && !row.untyped) || !is_same_member(name, json, had, row.untyped) {
                if !is_new {
                    self.refuse_spoilt(row, name, json, had.unwrap_or("null"))?;
                }
                has_moved |= name == "geometry";
                let new = match &name[..] {
                    "geometry" => {
                        let had = had.unwrap_or_default();
                        let unwrapped = self.marks.stamp.and_then(|_| geometry::unwrapped(json, had));
                        geometry::with_stored_digits(unwrapped.as_deref().unwrap_or(json), had)
                    }
                    "id" if row.guarded.contains("id") => json.to_string(),
                    _ if row.untyped => value::from_cell(name, json, had, self.shape.member(name))?,
                    _ => json.to_string(),
                };
                laid.insert(name.clone(), new.into());
            } else if name != "bbox" {
                self.pass_over(name, json, had);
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
        let around = self.adjacent.crs().or(self.shape.crs()).unwrap_or(Ok(None));
        let had = if is_new { around.unwrap_or_default() } else { old.member("crs") };
        let named = members.get("crs").and_then(|json| value::crs(json));
        // A feature that names no system is in degrees, unless a program only lost the name.
        let is_in_degrees =
            || members.get("geometry").is_some_and(|json| json != "null" && geometry::may_be_degrees(json));
        // A table never names one, so there the stored coordinates must show that it has changed.
        let was_projected = || old.member("geometry").is_some_and(|json| !geometry::may_be_degrees(json));
        let crs = match named.as_deref() {
            Some(named) if crs::system(Some(named)) != crs::system(had) => {
                crs::system(Some(named)).map(|_| named)
            }
            None if (row.has_crs || was_projected()) && has_moved && is_in_degrees() => None,
            None if is_new
                && around.is_err()
                && members.get("geometry").is_some_and(|json| json != "null") =>
            {
                return Err(
                    "the records around it are in different coordinate systems. Name its own in \"crs\""
                        .into(),
                );
            }
            _ => had,
        };
        match crs {
            Some(crs) => laid.insert("crs".into(), crs.to_owned().into()),
            None => laid.remove("crs"),
        };
        self.pass_over_kept(row, members, old, laid);
        Ok(())
    }

    /// Refuses a change of an exported feature's own member that a program may have made.
    fn refuse_spoilt(&self, row: &Aligned, name: &str, json: &str, had: &str) -> Result<(), String> {
        let Some(exported_as) = self.exported_as() else { return Ok(()) };
        // A spreadsheet takes a geometry for text.
        let was_read = !(self.overlay.is_table && exported_as == Format::Csv);
        let doubt = match name {
            "geometry" if was_read && geometry::has_lost_a_dimension(json, had) => {
                "its positions have fewer numbers than are stored, and GDAL drops measures and heights unasked. To keep \
                 them, import the file as CSV with no geometry"
                    .into()
            }
            "geometry" if was_read && geometry::is_rounded(json, had) => {
                "its coordinates are the exported ones, rounded. Have the program keep all their digits, as ogr2ogr does \
                 with -lco COORDINATE_PRECISION=17"
                    .into()
            }
            "id" if !row.guarded.contains(name) && (row.has_crs || had != "null") => format!(
                "its own id is stored as {}, and the file has {}, which a program may have made up. Write the file \
                 without ids, as geopandas does with drop_id=True",
                excerpt(had.as_bytes()),
                excerpt(json.as_bytes())
            ),
            _ => return Ok(()),
        };
        Err(doubt
            + ". If the change is meant, import that record alone with --exact, as GeoJSON or JSON Lines")
    }

    /// Notes the stored members that stay, though the row lacks them, empties its `crs` or has another `bbox`.
    fn pass_over_kept(&mut self, row: &Aligned, members: &Fields, old: &Record, laid: &Fields) {
        for (name, had) in laid.iter().filter(|(name, json)| old.member(name) == Some(json)) {
            match (&name[..], members.get(name)) {
                ("geometry" | "type", _) => {}
                ("bbox", Some(json)) => self.pass_over(name, json, Some(had)),
                ("crs", Some(json)) if is_blank(json) => self.pass_over(name, json, Some(had)),
                (_, None) if row.has_crs => self.pass_over(name, "null", Some(had)),
                _ => {}
            }
        }
    }

    /// A record that lacks a field has lost it only if the file has that column.
    fn removed<'a>(&self, row: &Aligned, old: &'a Record) -> impl Iterator<Item = &'a str> {
        let is_removed = move |name: &str, json: &str| {
            !row.record.fields.contains_key(name)
                && if self.overlay.has_column(name) {
                    // A shapefile has no empty text.
                    json != "null" && !(self.overlay.is_table || json == "\"\"" && self.marks.stamp.is_some())
                } else {
                    self.is_edition
                }
        };
        old.fields.iter().filter(move |(name, json)| is_removed(name, json)).map(|(name, _)| &name[..])
    }

    fn align<'a>(&self, row: Record<'a>, old: Option<&Record>) -> Result<Aligned<'a>, String> {
        let stored_name = |name: &str| {
            let own = || old.into_iter().flat_map(|old| old.fields.keys().map(|name| &name[..]));
            let exact = old.and_then(|old| old.fields.get_key_value(name)).map(|(stored, _)| &stored[..]);
            exact.or_else(|| {
                self.overlay.was_table.then(|| own().find(|it| self.overlay.shows_as(it, name)))?
            })
        };
        let is_stored = |name: &str| stored_name(name).is_some() || self.shape.field(name).is_some();
        // The record may lack a field that its table has under a name which a header cannot show.
        let name_in_table = |name: Cow<'a, str>| {
            let in_quotes = (self.overlay.was_table && name.starts_with('"') && !is_stored(&name))
                .then(|| serde_json::from_str::<String>(&name).ok());
            if let Some(field) = in_quotes.flatten().filter(|field| is_unfit_for_a_header(field)) {
                return field.into();
            }
            let is_respelt = |stored: &&str| self.overlay.shows_as(stored, &name);
            let stored = (self.overlay.was_table && !is_stored(&name))
                .then(|| self.shape.field_names().find(is_respelt));
            stored.flatten().map(|stored| stored.to_owned().into()).unwrap_or(name)
        };
        // An empty cell does not make a feature of a stored record.
        let is_plain = old.is_some_and(|old| old.members.is_none());
        let has_wkt = row
            .fields
            .iter()
            .any(|(name, json)| is_wkt(name) && !is_stored(name) && !(is_plain && is_blank(json)));
        let (has_crs, untyped) =
            (row.members.is_some(), self.overlay.was_table || (has_wkt && row.members.is_some()));
        let is_feature = match old {
            Some(old) if old.members.is_some() => !self.is_edition || has_crs || untyped,
            None if has_crs || self.shape.is_all_features() => has_crs || untyped,
            _ => (has_crs && self.overlay.has_column("geometry")) || (has_wkt && untyped),
        };
        let mut members = row.members.unwrap_or_default();
        // A table that was converted has a null geometry beside its column of that name.
        let has_outlines = self.overlay.has_column("geometry")
            && !(self.overlay.was_table && row.fields.contains_key("geometry"));
        let dropped = members.get("geometry").is_some_and(|json| json == "null") && !has_outlines;
        if dropped {
            members.remove("geometry");
        }
        let (has_cells, mut guarded) = (!has_crs || self.overlay.was_table, BTreeSet::new());
        let had = old.and_then(|old| old.member("geometry")).unwrap_or("null");
        let (mut fields, mut outlines, mut fid) = (Fields::new(), Vec::new(), None);
        for (field, (name, mut json)) in row.fields.into_iter().enumerate() {
            let name = name_in_table(name);
            // GDAL makes up a number for each row that has no id.
            if self.overlay.row_numbers.as_deref() == Some(&*name)
                && let Some(old) = old.filter(|_| !self.is_edition)
            {
                match stored_name(&name).and_then(|stored| old.fields.get(stored)) {
                    None => continue,
                    Some(id) if id == "null" => json = "null".into(),
                    Some(_) => {}
                }
            }
            let stored = stored_name(&name).and_then(|stored| text_of(old?.fields.get(stored)?).ok());
            // A table that has lost its stamps may still have its guards.
            let kept_guard = self.overlay.is_table
                && self.marks.stamp.is_none()
                && !self.marks.is_guarded(field)
                && json.starts_with("\"'")
                && stored.is_some_and(|stored| sheet::needs_guard(&stored) && !stored.starts_with('\''));
            if kept_guard {
                json = quoted(&text_of(&json).unwrap_or_default()[1..]).into();
            }
            if kept_guard || self.marks.is_guarded(field) {
                guarded.insert(stored_name(&name).unwrap_or(&name).to_string());
            }
            let is_own_member = has_cells && old.is_some_and(|old| old.member(&name).is_some());
            let is_member = || old.and_then(|old| old.member(&name)).or(self.shape.member(&name)).is_some();
            match stored_name(&name) {
                Some(stored) if stored != name => _ = fields.insert(stored.to_string().into(), json),
                Some(_) => _ = fields.insert(name, json),
                _ if is_stored(&name) && !is_own_member => _ = fields.insert(name, json),
                _ if self.is_added_by_a_program(&name, &json, old.is_some()) => {
                    fid = fid.or((name == "fid").then_some(json))
                }
                _ if is_feature && (is_wkt(&name) || (has_cells && name == "geometry")) => {
                    // A spreadsheet cuts a long geometry short.
                    let is_as_stored = text_of(&json)
                        .is_ok_and(|cell| sheet::is_cut_short(&cell, had) && had.starts_with(&*cell));
                    outlines.push(if is_as_stored { had.into() } else { value::geometry(&name, &json)? });
                }
                _ if is_feature && (has_cells || name == "id") && is_member() => {
                    _ = members.insert(name, json)
                }
                _ => _ = fields.insert(name, json),
            }
        }
        // Of several copies of the geometry, the one that differs is the one that was edited.
        outlines.extend(members.remove("geometry").map(Cow::into_owned));
        let (is_only, lacks_geometry) = (outlines.len() == 1, dropped && outlines.is_empty());
        let outline = outlines
            .into_iter()
            .max_by_key(|json| (json != "null", !is_only && !geometry::is_same(json, had)));
        members.extend(outline.map(|json| ("geometry".into(), json.into())));
        Ok(Aligned {
            record: Record { fields, members: is_feature.then_some(members) },
            untyped,
            has_crs,
            guarded,
            lacks_geometry,
            fid,
        })
    }

    /// An export adds a column for the key when no field holds it, and a GeoPackage numbers its rows.
    fn is_added_by_a_program(&self, name: &str, json: &str, is_old_record: bool) -> bool {
        let holds_key =
            || text_of(json).is_ok_and(|text| id_of(&text) == id_of(&String::from_utf8_lossy(self.key)));
        (is_old_record || !self.shape.is_empty())
            && match name.trim_start_matches('_') {
                "key" => self.overlay.was_table && (self.overlay.key.uses(name) || holds_key()),
                _ => {
                    (name == "fid" || self.overlay.row_numbers.as_deref() == Some(name))
                        && !self.overlay.key.uses(name)
                        && !self.is_edition
                }
            }
    }
}

/// Refuses a geometry that no program could read, unless it is the stored one. Real data has open rings, so those are
/// refused only where one `was_exported` whole.
pub(super) fn refuse_broken(json: &str, had: &str, was_exported: bool) -> Result<(), String> {
    if json == had {
        return Ok(());
    }
    let was_whole = || was_exported && had != "null" && !geometry::is_malformed(had);
    let problem = match crate::geometry::check(json) {
        Err(_) if crate::geometry::check(had).is_err() && geometry::is_same(json, had) => return Ok(()),
        Err(problem) => problem,
        Ok(()) if was_whole() && geometry::has_broken_outline(json) => {
            "a ring does not end where it starts, or a ring or line has too few positions".into()
        }
        Ok(()) => return Ok(()),
    };
    Err(format!(
        "its geometry is broken: {problem}. Correct it, or store it as it is by importing that record alone with --exact"
    ))
}

fn is_same_member(name: &str, json: &str, had: Option<&str>, untyped: bool) -> bool {
    match (name, had) {
        ("geometry", _) => geometry::is_same(json, had.unwrap_or("null")),
        // It follows from the geometry.
        ("bbox", _) => true,
        // Programs number the features that they write.
        ("id", _) if !untyped && had.and_then(Kind::of) != Kind::of(json) => true,
        _ => spelling::is_same(json, had.unwrap_or("null"), untyped),
    }
}
