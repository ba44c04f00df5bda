//! Work that reaches the file while another program has it open.
//!
//! QGIS keeps unsaved edits in memory, and later writes just those cells into the row with that number. The row then
//! has its new label, though the edit was made from the old record. Nothing in the file tells that from an edit that was
//! made after reloading. So until that program has closed the file, an edit of such work replaces nothing.

use std::collections::{BTreeSet, HashMap};

use itertools::Itertools;
use larch_formats::fit::Place;
use rusqlite::params;

use super::age::Writing;
use super::bases::Bases;
use super::{Doubt, Edits, Stashed, WorkingCopy};
use crate::Result;

/// Stands for an editor that cannot be seen, such as another user's.
const UNKNOWN_PROGRAM: &str = "unknown";
/// In place of a cell's digest, for a row that now shows other land.
const EVERY_CELL: [u8; 8] = [0; 8];

/// A key that other work changes in the file.
pub struct News<'a> {
    pub key: &'a str,
    /// The id of its base until then.
    pub old: i64,
    pub value: &'a Stashed,
    pub lineage: &'a [String],
}

impl WorkingCopy {
    /// A row that has been `copied` with its new label was read after it changed. Where the copy has the edit too, that
    /// may have hidden the change.
    pub(super) fn doubt_edits_of_unseen_work(
        &self,
        found: &mut Edits,
        copied: &HashMap<String, Stashed>,
    ) -> Result<()> {
        if self.about.open_in.is_empty() || found.age.writing == Writing::Replaced {
            return Ok(());
        }
        let mut select = self.file.prepare("SELECT cell FROM gpkg_larch_unseen WHERE key = ?")?;
        for edit in found.edits.iter_mut().filter(|edit| edit.doubt.is_none()) {
            let unseen: Vec<[u8; 8]> = select.query_map([&edit.key], |row| row.get(0))?.try_collect()?;
            if unseen.is_empty() {
                continue;
            }
            let [Some(base), edited] = &edit.records()? else { continue };
            let copy = copied.get(&edit.key).map(Stashed::load).transpose()?;
            let mut hidden = copy.as_ref().map(|copy| Place::changed(base, copy));
            if let Some(edited) = edited {
                let apart = copy.map(|copy| Place::changed(edited, &copy)).unwrap_or_default();
                hidden = Some(&Place::changed(base, edited) - &apart);
            } else if let Some(hidden) = &mut hidden {
                // The pieces of a split have other outlines.
                hidden.retain(|place| !place.is_outline());
            }
            let replaces = unseen.contains(&EVERY_CELL)
                || hidden.is_none_or(|cells| cells.iter().any(|it| unseen.contains(&it.digest())));
            edit.doubt = replaces.then_some(Doubt::MayHaveBeenUnsaved);
        }
        Ok(())
    }

    pub(super) fn note_unseen_work(&mut self, found: &Edits, news: &[News]) -> Result<()> {
        if news.is_empty() && self.about.open_in.is_empty() {
            return Ok(());
        }
        let programs = self.other_programs();
        if programs.is_disjoint(&self.about.open_in) {
            self.file.execute_batch("DELETE FROM gpkg_larch_unseen")?;
        }
        let mut insert = self.file.prepare("INSERT OR IGNORE INTO gpkg_larch_unseen VALUES (?, ?)")?;
        let bases = Bases(&self.file);
        for News { key, old: id, value, lineage } in news.iter().filter(|_| !programs.is_empty()) {
            let Some(old) = bases.by_id(*id)?.and_then(|base| base.value) else { continue };
            let new = value.load()?;
            let has_moved = bases.lineage(*id)? != *lineage || Place::differ_in_outline(&old, &new);
            let cells = Place::changed(&old, &new).into_iter().map(|place| place.digest());
            for cell in cells.chain(has_moved.then_some(EVERY_CELL)) {
                insert.execute(params![key, cell])?;
            }
        }
        // Whoever settles a conflict has seen its sides.
        let mut forget = self.file.prepare("DELETE FROM gpkg_larch_unseen WHERE key = ?")?;
        found.choices.iter().try_for_each(|choice| forget.execute([&choice.key]).map(drop))?;
        self.about.open_in = programs;
        Ok(())
    }

    fn other_programs(&self) -> BTreeSet<String> {
        let mut programs = larch_os::open_files::programs_with(&self.path);
        programs.extend((programs.is_empty() && self.had_wal).then(|| UNKNOWN_PROGRAM.into()));
        programs
    }
}
