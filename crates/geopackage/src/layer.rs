//! Opening a GeoPackage, and making and removing its layers.

use std::path::Path;

use itertools::Itertools;
use larch_geometry::{self as geometry, Blob};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::config::DbConfig;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::Value;
use rusqlite::{Connection, ErrorCode, OpenFlags, params, params_from_iter};

use crate::columns::Kind;
use crate::error::refusal;
use crate::read::Table;
use crate::schema::{Row, Schema};
use crate::system::{self, UNDEFINED};
use crate::{Bounds, Result, guard, rtree};

/// The columns that Larch adds after those of the fields.
pub type OwnColumns = [(&'static str, Kind)];

pub fn quote(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Programs name a file's only layer after the file, and so write it back under that name.
pub fn name_for(file_name: Option<&str>) -> String {
    let stem = file_name.and_then(|name| Path::new(name).file_stem()?.to_str()).unwrap_or("features");
    let is_reserved =
        ["gpkg", "sqlite_", "rtree_", "larch_"].iter().any(|it| stem.to_ascii_lowercase().starts_with(it));
    if is_reserved || stem.contains('\0') { "features".into() } else { stem.into() }
}

fn connect(path: &Path) -> Result<Connection> {
    guard::check_may_be_opened(path)?;
    // SQLite would take some relative names for URIs.
    let (path, flags) = (Path::new(".").join(path), OpenFlags::SQLITE_OPEN_NO_MUTEX);
    let file = Connection::open_with_flags(&path, flags | OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    let failure =
        file.pragma_query(None, "schema_version", |_| Ok(())).err().and_then(|it| it.sqlite_error_code());
    if !matches!(failure, Some(ErrorCode::CannotOpen | ErrorCode::ReadOnly)) {
        return Ok(file);
    }
    // Even to read a file in WAL mode, SQLite makes others beside it, unless it is told that nothing can change.
    if let Some(journal) = guard::journals(&path).next() {
        return Err(refusal(format!(
            "the GeoPackage's folder is read-only, and {} may hold edits; copy both files elsewhere",
            journal.display()
        )));
    }
    let uri =
        format!("file:{}?immutable=1", percent_encode(path.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC));
    Ok(Connection::open_with_flags(
        uri,
        flags | OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI,
    )?)
}

pub fn open(path: &Path) -> Result<Connection> {
    let file = connect(path)?;
    file.execute_batch("PRAGMA foreign_keys = OFF")?;
    // A view in the place of a table could take for ever to read.
    file.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_VIEW, false)?;
    // Otherwise a missing column would read as its own name.
    file.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
    // The triggers of the spatial index call these.
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DETERMINISTIC;
    let bounds = |call: &Context| {
        Blob::of(&geometry::to_json(call.get_raw(0).as_blob().ok()?).ok()?, UNDEFINED)?.bounds
    };
    file.create_scalar_function("ST_IsEmpty", 1, flags, move |call| Ok(bounds(call).is_none()))?;
    for (at, name) in ["ST_MinX", "ST_MinY", "ST_MaxX", "ST_MaxY"].into_iter().enumerate() {
        let edge = move |call: &mut Context| Ok(bounds(call).map(|it| [it.low, it.high].as_flattened()[at]));
        file.create_scalar_function(name, 1, flags, edge)?;
    }
    Ok(file)
}

/// Starts a transaction that fills the empty file at `path`. The caller syncs the file, or removes it after a failure.
pub fn start_file(path: &Path) -> Result<Connection> {
    let file = open(path)?;
    file.execute_batch(
        "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA page_size = 16384; BEGIN",
    )?;
    file.execute_batch(include_str!("core.sql"))?;
    system::define(&file, None)?;
    Ok(file)
}

pub fn has_table(file: &Connection, name: &str) -> Result<bool> {
    Ok(file
        .prepare("SELECT 1 FROM sqlite_master WHERE type = 'table' AND name = ? COLLATE NOCASE")?
        .exists([name])?)
}

/// Removes a layer, whichever program made it.
pub fn remove(file: &Connection, name: &str) -> Result<()> {
    let mut columns = file.prepare("SELECT column_name FROM gpkg_geometry_columns WHERE table_name = ?")?;
    let columns: Vec<String> = columns.query_map([name], |row| row.get(0))?.try_collect()?;
    for table in columns.iter().map(|column| format!("rtree_{name}_{column}")).chain([name.into()]) {
        file.execute_batch(&format!("DROP TABLE IF EXISTS {}", quote(&table)))?;
    }
    for list in [
        "gpkg_extensions",
        "gpkg_geometry_columns",
        "gpkg_data_columns",
        "gpkg_ogr_contents",
        "gpkg_contents",
    ] {
        if has_table(file, list)? {
            file.execute(&format!("DELETE FROM {list} WHERE table_name = ?"), [name])?;
        }
    }
    Ok(())
}

fn columns_of<'a>(schema: &'a Schema, own: &'a OwnColumns) -> impl Iterator<Item = (&'a str, Kind)> {
    schema.columns.iter().map(|it| (&it.name[..], it.kind)).chain(own.iter().copied())
}

/// Adds rows to a layer.
pub struct Writer {
    name: String,
    insert: String,
    extent: Option<Bounds>,
    /// The most that any position has.
    numbers: usize,
    /// Those of a new layer, which is indexed once it is full.
    unindexed: Option<Vec<rtree::Entry>>,
}

impl Writer {
    pub fn of_existing(name: &str, schema: &Schema, own: &OwnColumns) -> Writer {
        let cells = ", ?".repeat(schema.columns.len() + own.len());
        let columns = columns_of(schema, own).map(|(name, _)| format!(", {}", quote(name))).join("");
        let insert = format!("INSERT INTO {} (fid, geom{columns}) VALUES (?, ?{cells})", quote(name));
        Writer { name: name.into(), insert, extent: None, numbers: 0, unindexed: None }
    }

    pub fn create(file: &Connection, name: &str, schema: &Schema, own: &OwnColumns) -> Result<Writer> {
        Writer::in_place_of(None, file, name, schema, own)
    }

    /// The columns of the `earlier` table keep their places, since a program that has it open writes cells by place.
    pub fn in_place_of(
        earlier: Option<&Table>,
        file: &Connection,
        name: &str,
        schema: &Schema,
        own: &OwnColumns,
    ) -> Result<Writer> {
        earlier.map_or(Ok(()), |table| remove(file, &table.name))?;
        let place = |name| earlier.and_then(|table| table.position(name)).unwrap_or(usize::MAX);
        let columns = columns_of(schema, own).sorted_by_key(|(name, _)| place(name));
        let columns = columns.map(|(name, kind)| format!(", {} {}", quote(name), kind.sql())).join("");
        let (kind, srs) = (geometry::TYPES[schema.geometry.unwrap_or(0)].to_uppercase(), schema.srs());
        system::define(file, schema.crs.as_deref())?;
        file.execute_batch(&format!(
            "CREATE TABLE {} (fid INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, geom {kind}{columns})",
            quote(name)
        ))?;
        file.execute(
            "INSERT INTO gpkg_contents (table_name, data_type, identifier, srs_id) VALUES (?1, 'features', ?1, ?2)",
            params![name, srs],
        )?;
        file.execute(
            "INSERT INTO gpkg_geometry_columns VALUES (?, 'geom', ?, ?, 0, 0)",
            params![name, kind, srs],
        )?;
        Ok(Writer { unindexed: Some(Vec::new()), ..Writer::of_existing(name, schema, own) })
    }

    pub fn add(&mut self, file: &Connection, fid: i64, Row { geometry, cells }: Row) -> Result<()> {
        if let Some(bounds) = geometry.as_ref().and_then(|blob| blob.bounds) {
            self.extent = Some(self.extent.map_or(bounds, |extent| extent.union(bounds)));
            self.unindexed.iter_mut().for_each(|entries| entries.push(rtree::Entry::new(fid, bounds)));
        }
        self.numbers = self.numbers.max(geometry.as_ref().map_or(0, |blob| blob.numbers));
        let first = [Value::Integer(fid), geometry.map_or(Value::Null, |blob| Value::Blob(blob.bytes))];
        file.prepare_cached(&self.insert)?.execute(params_from_iter(first.iter().chain(&cells)))?;
        Ok(())
    }

    pub fn finish(self, file: &Connection) -> Result<()> {
        if let Some(Bounds { low, high }) = self.extent {
            file.execute(
                "UPDATE gpkg_contents SET last_change = strftime('%Y-%m-%dT%H:%M:%fZ', 'now'),
                    min_x = min(ifnull(min_x, ?1), ?1), min_y = min(ifnull(min_y, ?2), ?2),
                    max_x = max(ifnull(max_x, ?3), ?3), max_y = max(ifnull(max_y, ?4), ?4) WHERE table_name = ?5",
                params![low[0], low[1], high[0], high[1], self.name],
            )?;
        }
        // Two means that a geometry may have heights, or measures.
        file.execute(
            "UPDATE gpkg_geometry_columns SET z = max(z, 2 * ?), m = max(m, 2 * ?) WHERE table_name = ?",
            params![self.numbers > 2, self.numbers > 3, self.name],
        )?;
        self.unindexed.map_or(Ok(()), |entries| rtree::create(file, &self.name, entries))
    }
}
