//! A GeoPackage that records what each of its rows was made from, and which rows have been touched.
//!
//! A check-in [opens](WorkingCopy::open) it, finds its [edits](WorkingCopy::edits), [notes](WorkingCopy::intend) that
//! it is about to save them, saves them elsewhere, and [refreshes](WorkingCopy::refresh) the file. It may stop anywhere.

mod age;
mod allowance;
mod bases;
mod batches;
mod conflicts;
mod deletions;
mod edits;
mod naming;
mod old_rows;
mod parents;
mod refresh;
mod rows;
mod stash;
mod survey;
mod unseen;

use std::collections::BTreeSet;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use age::Writing;
use allowance::Allowance;
use bases::Bases;
use bytes::Bytes;
pub use conflicts::{Choice, Conflict, Side};
pub use edits::{Doubt, Edit, Edits};
use larch_formats::feature::{KEY, KeyPattern, LABEL, PARENTS, Record};
use larch_formats::{LeftOut, Source};
use larch_tree::KeyRange;
use naming::KeyFields;
pub use refresh::{Refreshed, Staleness};
use rusqlite::Connection;
use rusqlite::types::Value;
use serde::{Deserialize, Serialize};
pub use stash::{Stash, Stashed};

use crate::columns::Kind;
use crate::error::refusal;
use crate::layer::{self, OwnColumns, Writer, quote};
use crate::schema::{Row, Schema, Survey, crs_near};
use crate::write::each_feature;
use crate::{Bounds, Result, guard};

/// Programs list no table as a layer if its name starts with `gpkg_`.
pub(crate) const ABOUT: &str = "gpkg_larch_about";
const OWN: &OwnColumns = &[(KEY, Kind::Text), (PARENTS, Kind::Text), (LABEL, Kind::Text)];
const FORMAT: u32 = 1;

/// A random name for one checkout, or for one check-in's save.
pub type Token = [u8; 8];

/// Which features a working copy shows, and how new ones are named.
#[derive(Clone, Debug)]
pub struct Extent {
    /// Their keys.
    pub range: KeyRange,
    /// A box that they must touch.
    pub bbox: Option<Bounds>,
    /// The field that holds the key, or a pattern such as `roads/{TOWN}/{ID}`. The default is the field that holds
    /// it in every feature, alone or after a prefix such as `parcel/`, if there is just one.
    pub key: Option<String>,
}

impl Default for Extent {
    fn default() -> Extent {
        Extent { range: KeyRange::ALL, bbox: None, key: None }
    }
}

/// The version that a working copy last showed, in its owner's words.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// Whose data it is.
    pub fleet: String,
    /// What finds the version again.
    pub cursor: String,
    /// Where in history it stood. Larch 0.3.0 left this out.
    #[serde(default)]
    pub standing: serde_json::Value,
}

/// What a check-in was about to save.
pub struct Intended {
    /// Where.
    pub place: String,
    /// Each key, with its edited record.
    pub values: Vec<(String, Option<Vec<u8>>)>,
}

#[derive(Serialize, Deserialize)]
struct About {
    origin: Origin,
    /// Starts each label, so that a row from another working copy is not taken for one of this.
    tag: String,
    layer: String,
    schema: Schema,
    /// That of the layer of conflicts, while there is one.
    conflicts_schema: Option<Schema>,
    range: (Bound<Bytes>, Bound<Bytes>),
    bbox: Option<Bounds>,
    key: Option<String>,
    /// How many times the rows have been refreshed.
    generation: i64,
    /// SQLite's count of changes to tables and triggers. While it stands, the list of touched rows is whole.
    schema_version: i64,
    /// The save that the bases' intended values were to go into.
    intent: Option<Token>,
    /// The last save that was cut short, and that the bases have since taken in.
    recovered: Option<Token>,
    /// Where the intended save was to be made, in its owner's words.
    #[serde(default)]
    intended_for: String,
    /// Whether the intended edits were made in the rows as they lay.
    #[serde(default)]
    is_intent_in_place: bool,
    /// How the layer had been written by the time of the last intent, when the triggers began afresh.
    #[serde(default)]
    writing: Writing,
    /// The same, since the last intent that is known to be saved.
    #[serde(default)]
    unsaved_writing: Writing,
    /// See [`Edits::other_names`].
    #[serde(default)]
    other_names: BTreeSet<Token>,
    /// The programs that had the file open when other work last changed it.
    #[serde(default)]
    open_in: BTreeSet<String>,
    /// The keys that the last refresh left [stale](Refreshed::stale).
    #[serde(default)]
    lingering: BTreeSet<String>,
    /// Whether every base has its lineage noted. Larch 0.3.0 notes none, and drops this.
    #[serde(default)]
    has_lineages: bool,
    #[serde(default)]
    key_fields: KeyFields,
    /// Whether `key` comes from those, and not from the user.
    #[serde(default)]
    is_key_guessed: bool,
}

impl About {
    fn own_cells(&self, key: String, base: i64) -> [Value; 3] {
        [Value::Text(key), Value::Null, Value::Text(self.label(base))]
    }

    fn label(&self, base: i64) -> String {
        format!("{}{base}", self.tag)
    }

    /// See [`Edits::file`].
    fn name(&self) -> Token {
        self.name_after(self.recovered.unwrap_or_default())
    }

    fn name_after(&self, save: Token) -> Token {
        larch_formats::short_hash(&[self.label(self.generation).as_bytes(), &save].concat())
    }

    fn store(&self, file: &Connection) -> Result<()> {
        let json = serde_json::to_string(self).map_err(|error| refusal(error.to_string()))?;
        file.execute(&format!("UPDATE {ABOUT} SET json = ?1 WHERE json != ?1"), [json])?;
        Ok(())
    }

    /// Ends a transaction after which the layer equals its bases.
    fn commit_clean(&mut self, file: &Connection) -> Result<()> {
        (self.schema_version, self.intent) = (pragma(file, "schema_version")?, None);
        (self.writing, self.unsaved_writing, self.other_names) = Default::default();
        self.store(file)?;
        Ok(file.execute_batch("DELETE FROM gpkg_larch_touched WHERE true; COMMIT")?)
    }
}

fn pragma(file: &Connection, name: &str) -> Result<i64> {
    Ok(file.pragma_query_value(None, name, |row| row.get(0))?)
}

/// A null among the touched rows says that the layer has been empty.
fn track_edits(file: &Connection, layer: &str) -> Result<()> {
    let deleted = format!(
        "(OLD.fid); INSERT INTO gpkg_larch_touched SELECT NULL WHERE NOT EXISTS (SELECT 1 FROM {})",
        quote(layer)
    );
    for (event, rows) in [("insert", "(NEW.fid)"), ("update", "(OLD.fid), (NEW.fid)"), ("delete", &deleted)] {
        file.execute_batch(&format!(
            "DROP TRIGGER IF EXISTS larch_{event};
             CREATE TRIGGER larch_{event} AFTER {event} ON {} BEGIN INSERT INTO gpkg_larch_touched VALUES {rows}; END",
            quote(layer)
        ))?;
    }
    Ok(())
}

/// A working copy that no other program can write until this is dropped.
pub struct WorkingCopy {
    file: Connection,
    about: About,
    path: PathBuf,
    allowance: Allowance,
    /// Whether another program's `-wal` file was there when it was opened. QGIS has one from the start of editing until
    /// at least its first save.
    had_wal: bool,
    /// New bases are numbered from here. It is random, so that two copies of a file never give one label two meanings.
    first_id: i64,
}

/// How a working copy shows a value.
#[derive(Clone, Copy, PartialEq)]
pub enum ShownAs {
    /// As a feature's row, or by having none.
    Row,
    /// The same, though the last refresh had another value.
    StaleRow,
    /// As a side in the layer of conflicts.
    Side,
}

impl WorkingCopy {
    /// Fills the empty file at `path` with the features of `source`, which holds the range of `extent`, and counts
    /// them. The layer is named after `file_name`, and its columns come in `order`. With no features, it has
    /// the coordinate system of their neighbours in the `whole` version.
    pub fn create(
        (path, file_name): (&Path, Option<&str>),
        (origin, token): (Origin, Token),
        (extent, order): (&Extent, &[String]),
        (source, whole): (&impl Source, &impl Source),
        conflicts: impl Iterator<Item = larch_tree::Result<Conflict>>,
        left_out: impl FnMut(LeftOut) + Send,
    ) -> Result<u64> {
        let Extent { range: KeyRange { start, end }, bbox, key } = extent.clone();
        let pattern = key.as_deref().map(KeyPattern::parse).transpose()?;
        let survey = Survey::of(source, bbox, order)?;
        let key_fields = KeyFields::of(&survey, whole);
        let (key, mut schema) = (key.or_else(|| key_fields.pattern(whole)), survey.schema);
        if schema == Schema::default() {
            schema.crs = crs_near(whole, start.clone());
        }
        let mut about = About {
            origin,
            tag: format!("r{:x}_", u64::from_le_bytes(token) >> 24),
            layer: layer::name_for(file_name),
            schema,
            conflicts_schema: None,
            range: (start, end),
            bbox,
            key,
            generation: 0,
            schema_version: 0,
            intent: None,
            recovered: None,
            intended_for: String::new(),
            is_intent_in_place: false,
            writing: Writing::InPlace,
            unsaved_writing: Writing::InPlace,
            other_names: BTreeSet::new(),
            open_in: BTreeSet::new(),
            lingering: BTreeSet::new(),
            has_lineages: true,
            key_fields,
            is_key_guessed: extent.key.is_none(),
        };
        let mut file = layer::start_file(path)?;
        file.execute_batch(concat!(include_str!("tables.sql"), include_str!("later_tables.sql")))?;
        file.execute(&format!("INSERT INTO {ABOUT} VALUES (?, '')"), [FORMAT])?;
        let mut writer = Writer::create(&file, &about.layer, &about.schema, OWN)?;

        let pattern_fits = AtomicBool::new(pattern.is_none());
        let make = |key: &[u8], value: &[u8], feature: &Record| {
            let key = String::from_utf8_lossy(key).into_owned();
            if !pattern_fits.load(Relaxed) && rows::key_of(pattern.as_ref(), feature).as_ref() == Some(&key) {
                pattern_fits.store(true, Relaxed);
            }
            Ok((source.lineage(&key)?, key, value.to_vec(), about.schema.row(feature, [])))
        };
        let (output, rows, labels) = (&mut file, &mut writer, &about);
        let insert = move |fid, (lineage, key, value, mut row): (Vec<String>, String, Vec<u8>, Row)| {
            let base = Bases(output).add(1, &key, Some(&value), Some(fid), (0, None))?;
            Bases(output).note_lineage(base, &lineage)?;
            row.cells.extend(labels.own_cells(key, base));
            rows.add(output, fid, row)
        };
        let count = each_feature(source, (&about.schema, bbox), make, insert, left_out)?;
        if count > 0 && !pattern_fits.into_inner() {
            return Err(refusal(
                "--key makes the key of none of these features; give it as it was given to the import",
            ));
        }
        writer.finish(&file)?;
        Bases(&file).index()?;
        track_edits(&file, &about.layer)?;
        conflicts::show(&file, &mut about, conflicts, true)?;
        about.commit_clean(&file)?;
        Ok(count)
    }

    /// Opens and locks the working copy at `path`, for the check-in that has this `token`.
    pub fn open(path: &Path, token: Token) -> Result<WorkingCopy> {
        let had_wal =
            guard::journals(path).any(|name| name.as_os_str().as_encoded_bytes().ends_with(b"-wal"));
        let mut file = layer::open(path)?;
        // A commit is the removal of a journal, which only this setting syncs.
        file.execute_batch("PRAGMA synchronous = EXTRA")?;
        // Each time that changed pages overflow the cache, the journal is synced twice. This is 64 MiB.
        file.execute_batch("PRAGMA cache_size = -65536; BEGIN IMMEDIATE")?;
        let allowance = Allowance::impose(&mut file)?;
        if !layer::has_table(&file, ABOUT)? {
            return Err(refusal(
                "this is no working copy. If a program saved one under a new name, put its layer back with \
                 `ogr2ogr -overwrite WORKING_COPY THIS_FILE`. Save any other GeoPackage with `larch import`",
            ));
        }
        let (format, json): (u32, String) =
            file.query_row(&format!("SELECT format, json FROM {ABOUT}"), [], |row| row.try_into())?;
        if format != FORMAT {
            return Err(refusal("a later release of Larch made this working copy"));
        }
        let about =
            serde_json::from_str(&json).map_err(|error| refusal(format!("{ABOUT} is damaged: {error}")))?;
        file.execute_batch(include_str!("later_tables.sql"))?;
        let gap = i64::from(u32::from_le_bytes(larch_formats::short_hash(&token)));
        let first_id = Bases(&file).highest_id()?.saturating_add(gap);
        Ok(WorkingCopy { file, about, path: path.into(), allowance, had_wal, first_id })
    }

    /// The version that it last showed.
    pub fn origin(&self) -> &Origin {
        &self.about.origin
    }

    /// The keys that were checked out.
    pub fn range(&self) -> KeyRange {
        let (start, end) = self.about.range.clone();
        KeyRange { start, end }
    }

    /// That range, and each key that the crew has added outside it, with `edits` or earlier.
    pub fn keys_shown(&self, edits: &Edits) -> Result<Vec<KeyRange>> {
        let range = self.range();
        let is_outside = |key: &String| !range.contains(key.as_bytes());
        let mut keys = BTreeSet::from_iter(Bases(&self.file).outermost(is_outside)?);
        keys.extend(edits.edits.iter().map(|edit| &edit.key).filter(|key| is_outside(key)).cloned());
        Ok(keys.iter().map(|key| (&key[..]..=&key[..]).into()).chain([self.range()]).collect())
    }

    /// Visits what the last refresh left for each key that the file has ever shown. The sides of conflicts come last.
    pub fn each_shown<E: From<crate::Error>>(
        &self,
        mut visit: impl FnMut(String, Option<Bytes>, ShownAs) -> Result<(), E>,
    ) -> Result<(), E> {
        let bases = Bases(&self.file);
        let (gone, sides) = (bases.gone()?.into_iter().map(|key| (key, None)), conflicts::sides(&self.file)?);
        bases.all(|current| {
            current.map(|base| (base.key, base.value)).chain(gone).try_for_each(|(key, value)| {
                let how = if self.about.lingering.contains(&key) { ShownAs::StaleRow } else { ShownAs::Row };
                visit(key, value, how)
            })
        })??;
        sides.into_iter().try_for_each(|(key, value)| visit(key, value, ShownAs::Side))
    }

    /// Whether there is anything to [`recover`](WorkingCopy::recover).
    pub fn was_cut_short(&self) -> bool {
        self.about.intent.is_some()
    }

    /// The place and the values of a check-in that was cut short in another `place`, which alone knows if it saved them.
    pub fn intended_elsewhere(&self, place: &str) -> Result<Option<Intended>> {
        let is_elsewhere = self.was_cut_short() && !["", place].contains(&&self.about.intended_for[..]);
        let intended =
            || Ok(Intended { place: self.about.intended_for.clone(), values: Bases(&self.file).intents()? });
        is_elsewhere.then(intended).transpose()
    }

    /// Takes account of an earlier check-in that stopped after [`intend`](WorkingCopy::intend).
    pub fn recover(&mut self, was_saved: impl FnOnce(Token) -> bool) -> Result<()> {
        let Some(token) = self.about.intent.take() else { return Ok(()) };
        let was_saved = was_saved(token);
        self.about.other_names.extend([self.about.name(), self.about.name_after(token)]);
        if was_saved {
            (self.about.recovered, self.about.unsaved_writing) = (Some(token), Writing::InPlace);
            Bases(&self.file).take_in_intents(self.about.generation, self.about.is_intent_in_place)?;
        }
        Bases(&self.file).forget_intents()
    }

    /// Notes durably that `edits` are about to be saved under `token` in some `place`. If that happens, they are edits no longer.
    pub fn intend(&mut self, edits: &Edits, token: Token, place: String) -> Result<()> {
        self.about.intended_for = place;
        self.note_intent(edits)?;
        if edits.age.writing == Writing::Replaced && edits.table.fid == "fid" {
            track_edits(&self.file, &edits.table.name)?;
        }
        self.file.execute_batch("DELETE FROM gpkg_larch_touched WHERE fid ISNULL")?;
        (self.about.writing, self.about.unsaved_writing) = (edits.age.writing, edits.age.unsaved_writing);
        (self.about.intent, self.about.is_intent_in_place) = (Some(token), !edits.age.is_rewritten());
        self.about.store(&self.file)?;
        let others_commits = pragma(&self.file, "data_version")?;
        self.file.execute_batch("COMMIT; BEGIN IMMEDIATE")?;
        match pragma(&self.file, "data_version")? == others_commits {
            true => Ok(()),
            false => Err(refusal("another program has just written the GeoPackage; try again")),
        }
    }
}
