//! What has become of a working copy's layer as a whole.

use itertools::Itertools;
use larch_formats::feature::system;

use super::age::{Age, Writing};
use super::bases::Bases;
use super::{Edits, OWN, Stash, WorkingCopy, conflicts, pragma};
use crate::Result;
use crate::error::refusal;
use crate::read::Table;
use crate::system::is_unlisted;

impl WorkingCopy {
    fn writing(&self, layer: &str) -> Result<Writing> {
        let triggers =
            "SELECT 1 FROM sqlite_master WHERE type = 'trigger' AND name = 'larch_delete' AND tbl_name = ?";
        if !self.file.prepare(triggers)?.exists([layer])? {
            return Ok(Writing::Replaced);
        }
        let was_empty = self.file.prepare("SELECT 1 FROM gpkg_larch_touched WHERE fid ISNULL")?.exists([])?;
        Ok(if was_empty { Writing::Emptied } else { Writing::InPlace })
    }

    /// Finds the layer, and what has become of its columns.
    pub(super) fn survey(&self) -> Result<Edits> {
        let WorkingCopy { file, about, .. } = self;
        let mut layers = Table::names(file, "features")?;
        layers.retain(|name| name != conflicts::LAYER);
        // A file's only layer may have been renamed.
        let own = layers.iter().position(|name| *name == about.layer || layers.len() == 1);
        let own = own.ok_or_else(|| refusal(format!("the layer {:?} is gone", about.layer)))?;
        let table = Table::read(file, &layers.remove(own))?;
        let checked_out = about.schema.crs.as_deref();
        let has_its_system = match table.crs.as_deref() {
            None => is_unlisted(checked_out),
            found => system(found) == system(checked_out),
        };
        if !has_its_system {
            return Err(refusal(
                "the layer has lost the coordinate system that it was checked out in; convert it back",
            ));
        }
        let ignored = |name| format!("the layer {name:?} is not checked in; only {:?} is", table.name);
        let mut notes = layers.iter().map(ignored).collect_vec();
        let dropped = about.schema.columns.iter().filter(|column| table.position(&column.name).is_none());
        notes.extend(dropped.map(|it| {
            format!("the column {:?} was missing, and is back; to clear a field, empty its cells", it.name)
        }));
        let mut schema = about.schema.clone();
        for (name, kind) in &table.columns {
            let is_known = schema.columns.iter().any(|column| column.name.eq_ignore_ascii_case(name));
            if !is_known && !OWN.iter().any(|(own, _)| own.eq_ignore_ascii_case(name)) {
                schema.add_field(name, *kind)?;
                if !schema.columns.iter().any(|column| column.name == *name) {
                    return Err(refusal(format!("a new column may not be called {name:?}; rename it")));
                }
            }
        }
        let writing = self.writing(&table.name)?;
        // SQLite's backup starts the count again, so it can be equal by chance.
        let is_tracked = pragma(file, "schema_version")? == about.schema_version
            && writing.after(about.writing) != Writing::Replaced;
        let touched = if is_tracked { Bases(file).touched()? } else { Vec::new() };
        let saved = Bases(file).saved_in(about.generation)?;
        Ok(Edits {
            file: about.name(),
            other_names: about.other_names.clone(),
            age: Age::new(
                writing.after(about.writing),
                writing.after(about.unsaved_writing),
                about.generation,
            ),
            outdated: Vec::new(),
            edits: Vec::new(),
            restored: Default::default(),
            stash: Stash::beside(&self.path),
            choices: conflicts::choices(file, about, &mut notes)?,
            overruled: Default::default(),
            suspect_deletions: None,
            suspect_cells: None,
            misfiled: None,
            ambiguous_key: None,
            notes,
            table,
            schema,
            is_tracked,
            dirty: touched.into_iter().chain(saved).map(|key| (key, None)).collect(),
        })
    }
}
