//! Reading a layer that any program has written.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::path::Path;

use itertools::Itertools;
use larch_formats::STAMP;
use larch_formats::feature::{Fields, KeyPattern, Record};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, OptionalExtension};

use crate::columns::Kind;
use crate::error::refusal;
use crate::layer::{self, quote};
use crate::legend::Legend;
use crate::system::{self, UNDEFINED};
use crate::{Result, dropped, working_copy};

/// How every GeoPackage starts.
pub const MAGIC: &[u8] = b"SQLite format 3\0";
const PIECE_BYTES: usize = 1 << 20;

/// A layer as the file describes it.
pub(crate) struct Table {
    pub name: String,
    pub fid: String,
    geometry: Option<String>,
    /// The file's number for its coordinate system.
    pub srs: i32,
    /// That system as a `crs` member, unless it is undefined.
    pub crs: Option<String>,
    pub columns: Vec<(String, Kind)>,
}

impl Table {
    /// The position in [`select`](Table::select) of the first of `columns`.
    pub const FIRST_CELL: usize = 2;

    pub fn names(file: &Connection, kind: &str) -> Result<Vec<String>> {
        let mut names =
            file.prepare("SELECT table_name FROM gpkg_contents WHERE data_type = ? ORDER BY 1")?;
        Ok(names.query_map([kind], |row| row.get(0))?.try_collect()?)
    }

    pub fn read(file: &Connection, name: &str) -> Result<Table> {
        let about = "SELECT column_name, srs_id FROM gpkg_geometry_columns WHERE table_name = ?";
        // Only a file with features needs that table.
        let about: Option<(String, i32)> = match layer::has_table(file, "gpkg_geometry_columns")? {
            true => file.query_row(about, [name], |row| row.try_into()).optional()?,
            false => None,
        };
        let (geometry, srs) = about.unzip();
        // Unlike `table_info`, this lists generated columns.
        let mut all = file.prepare("SELECT name, type, pk FROM pragma_table_xinfo(?) WHERE hidden != 1")?;
        let all: Vec<(String, String, bool)> = all.query_map([name], |row| row.try_into())?.try_collect()?;
        let is_hidden_number = |alias: &&str| {
            all.iter().all(|(own, ..)| !own.eq_ignore_ascii_case(alias))
                && file.prepare(&format!("SELECT {alias} FROM {}", quote(name))).is_ok()
        };
        // Any other primary key is data.
        let fid = match all.iter().filter(|(.., is_key)| *is_key).at_most_one() {
            Ok(None) => None,
            Ok(Some((own, declared, _))) if declared.eq_ignore_ascii_case("INTEGER") => Some(&own[..]),
            _ => ["rowid", "_rowid_", "oid"].into_iter().find(is_hidden_number),
        };
        let fid = fid.ok_or_else(|| {
            refusal(format!("the layer {name:?} is not a table with a primary key and numbered rows"))
        })?;
        let is_field =
            |own: &str| own != fid && !geometry.as_ref().is_some_and(|it| it.eq_ignore_ascii_case(own));
        let columns = all.iter().filter(|(own, ..)| is_field(own));
        let srs = srs.unwrap_or(UNDEFINED);
        Ok(Table {
            name: name.into(),
            fid: fid.into(),
            columns: columns.map(|(own, declared, _)| (own.clone(), Kind::declared(declared))).collect(),
            crs: if geometry.is_some() { system::read(file, srs)? } else { None },
            geometry,
            srs,
        })
    }

    /// Selects the number, the geometry and the cells of the rows whose numbers meet `condition`.
    pub fn select(&self, condition: &str) -> String {
        let (fid, geometry) = (quote(&self.fid), self.geometry.as_deref().map_or("NULL".into(), quote));
        let cells = self.columns.iter().map(|(name, _)| format!(", {}", quote(name))).join("");
        format!(
            "SELECT {fid}, {geometry}{cells} FROM {} WHERE {fid} {condition} ORDER BY 1",
            quote(&self.name)
        )
    }

    /// Where [`select`](Table::select) has that column.
    pub fn position(&self, name: &str) -> Option<usize> {
        Some(self.columns.iter().position(|(own, _)| own.eq_ignore_ascii_case(name))? + Table::FIRST_CELL)
    }
}

/// Converting a row copies it several times, so one that cannot fit is refused first.
pub(crate) fn check_size(row: &rusqlite::Row) -> Result<(), String> {
    let least_bytes = |at| match row.get_ref_unwrap(at) {
        ValueRef::Text(text) => text.len(),
        // A coordinate of eight bytes takes at least two as JSON.
        ValueRef::Blob(bytes) => bytes.len() / 4,
        _ => 0,
    };
    // JSON in a cell may be indented.
    let fits = (0..row.as_ref().column_count()).map(least_bytes).sum::<usize>() <= 2 * larch_tree::MAX_VALUE;
    if fits { Ok(()) } else { Err("it is too long: a value can have 64 MiB at most".into()) }
}

pub(crate) fn geometry_in(cell: ValueRef) -> Result<String, String> {
    match cell {
        ValueRef::Null => Ok("null".into()),
        other => larch_geometry::to_json(other.as_blob().unwrap_or_default())
            .map_err(|problem| format!("its geometry is broken: {problem}")),
    }
}

/// A layer, which reads as a GeoJSON feature collection. One with no geometry reads as an array of objects.
pub struct Features {
    /// The name of a primary key that is read as a field, though it may only number the rows.
    pub row_numbers: Option<String>,
    /// What the file has besides, which is not read.
    pub notes: Vec<String>,
    file: Connection,
    table: Table,
    /// Each column's field, and whether its nulls are written. A null otherwise stands for a field that the record
    /// lacks, but then a column that somebody has emptied would not be seen at all.
    fields: Vec<(String, bool)>,
    legend: Legend,
    /// Whether the primary key is a field.
    has_fid: bool,
    next_fid: Option<i64>,
    separator: &'static str,
    ready: VecDeque<u8>,
}

impl Features {
    /// Opens `layer`, or the file's only one. The rows' numbers are left out, unless `key` is made from them and no
    /// field has their name.
    pub fn open(path: &Path, layer: Option<&str>, key: Option<&str>) -> Result<Features> {
        let file = layer::open(path)?;
        file.execute_batch("PRAGMA query_only = ON; BEGIN")?;
        if layer.is_none() && layer::has_table(&file, working_copy::ABOUT)? {
            return Err(refusal("this is a working copy, so save its edits with `larch checkin`"));
        }
        let mut names = Table::names(&file, "features")?;
        if names.is_empty() || layer.is_some() {
            names.extend(Table::names(&file, "attributes")?);
        }
        let Ok(name) = names.iter().filter(|name| layer.is_none_or(|layer| layer == *name)).exactly_one()
        else {
            return Err(refusal(format!("the file's layers are {names:?}: choose one with --layer")));
        };
        let table = Table::read(&file, name)?;
        let mut notes = Vec::from_iter(dropped::rules(&file, &table)?);
        if layer.is_none() {
            notes.extend(dropped::other_tables(&file, &table)?);
        }
        let (legend, mut fields) = (Legend::read(&file)?, Vec::new());
        let is_export = table.position(STAMP).is_some();
        for (column, _) in &table.columns {
            let filled = format!("SELECT 1 FROM {} WHERE {} NOTNULL", quote(name), quote(column));
            fields.push((legend.field_of(column, is_export), !file.prepare(&filled)?.exists([])?));
        }
        let crs = table.crs.as_ref().map(|crs| format!(r#""crs":{crs},"#));
        let start = match table.geometry {
            Some(_) => format!(r#"{{"type":"FeatureCollection",{}"features":["#, crs.unwrap_or_default()),
            None => "[".into(),
        };
        let has_fid_in_key = key.map(KeyPattern::parse).transpose()?.is_some_and(|key| key.uses(&table.fid))
            && fields.iter().all(|(field, _)| *field != table.fid);
        // GDAL makes a property `id` the primary key.
        let row_numbers =
            (is_export && !has_fid_in_key && table.fid.eq_ignore_ascii_case("id")).then(|| table.fid.clone());
        if !(is_export
            || has_fid_in_key
            || ["fid", "ogc_fid", "objectid", "rowid"].contains(&&table.fid.to_lowercase()[..]))
        {
            notes.push(format!(
                "the primary key {:?} is taken for the rows' numbers, and left out. To keep it, convert the file with \
                 `ogr2ogr -sql`, giving it another name",
                table.fid
            ));
        }
        let has_fid = has_fid_in_key || row_numbers.is_some();
        let ready = start.into_bytes().into();
        Ok(Features {
            row_numbers,
            notes,
            file,
            table,
            fields,
            legend,
            has_fid,
            next_fid: Some(i64::MIN),
            separator: "",
            ready,
        })
    }

    fn read_piece(&mut self, first: i64) -> Result<()> {
        let mut select = self.file.prepare_cached(&self.table.select(">= ?"))?;
        let mut rows = select.query([first])?;
        while let Some(row) = rows.next()? {
            let fid = row.get(0)?;
            if self.ready.len() > PIECE_BYTES {
                self.next_fid = Some(fid);
                return Ok(());
            }
            let record =
                self.record(fid, row).map_err(|problem| refusal(format!("feature {fid}: {problem}")))?;
            self.ready.extend(std::mem::replace(&mut self.separator, ",\n").as_bytes());
            self.ready.extend(record.as_bytes());
        }
        self.next_fid = None;
        self.ready.extend(if self.table.geometry.is_some() { &b"]}"[..] } else { b"]" });
        Ok(())
    }

    fn record(&self, fid: i64, row: &rusqlite::Row) -> Result<String, String> {
        check_size(row)?;
        let mut record = Record::default();
        for (at, ((column, kind), (field, shows_null))) in
            self.table.columns.iter().zip(&self.fields).enumerate()
        {
            let cell = row.get_ref_unwrap(Table::FIRST_CELL + at);
            if *shows_null || cell != ValueRef::Null {
                let stamp = || row.get_ref_unwrap(self.table.position(STAMP)?).as_str().ok();
                let shows_json =
                    self.legend.shows_json(&self.file, column, stamp).map_err(|error| error.to_string())?;
                let kind = if shows_json && *kind == Kind::Text { Kind::Json } else { *kind };
                let json = kind.json(cell, "null").map_err(|problem| format!("{field:?} {problem}"))?;
                record.fields.insert(field.into(), json.into());
            }
        }
        record.fields.extend(self.has_fid.then(|| (self.table.fid[..].into(), fid.to_string().into())));
        if self.table.geometry.is_some() {
            record.members =
                Some(Fields::from([("geometry".into(), geometry_in(row.get_ref_unwrap(1))?.into())]));
        }
        Ok(record.into_json())
    }
}

/// An error holds a [`larch_formats::Error`].
impl Read for Features {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if let Some(first) = self.next_fid.filter(|_| self.ready.is_empty()) {
            self.read_piece(first).map_err(|error| io::Error::other(error.0))?;
        }
        self.ready.read(buffer)
    }
}
