//! Writing a range as a file.

use std::io::Write;

use larch_formats::feature::{Record, system};
use larch_formats::{ExportId, Format, LeftOut, WriteOptions, short_hash};
use larch_history::exports::{Shown, view_of};
use larch_history::imports::Imports;
use larch_records::encoding::encode;
use larch_records::names;
use larch_tree::{Coverage, Edit, Tree};

use super::geopackage::Spool;
use super::rows::NAMED_KEYS;
use super::{ExportOptions, Exported, Selection, layouts, origins};
use crate::{Bounds, Found, Replica, Result, Snapshot, tables};

impl Replica {
    /// Writes a range of `revision` to `out`. Each row has a stamp of what it showed, so that importing the
    /// file later saves only its own edits. `progress` is told how many more keys have been read.
    ///
    /// ```
    /// use larchdb::KeyRange;
    /// use larchdb::files::{ExportOptions, Format};
    ///
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// replica.branch("main")?.put("7", r#"{"lot":7,"use":"orchard"}"#)?;
    /// let (options, mut file) = (ExportOptions { format: Format::Csv, range: KeyRange::ALL, name: None }, Vec::new());
    /// replica.export("main", &options, &mut file, |_| ())?;
    /// assert!(file.starts_with(b"lot,use,larch_base\r\n7,orchard,"));
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn export(
        &self,
        revision: &str,
        options: &ExportOptions,
        out: impl Write + Send,
        progress: impl Fn(u64) + Sync,
    ) -> Result<Exported> {
        self.export_within(revision, options, None, out, progress)
    }

    /// [`export`](Replica::export), of only the records that touch `area`, if there is one. Importing that file never
    /// deletes a record that lay outside.
    pub fn export_within(
        &self,
        revision: &str,
        options: &ExportOptions,
        area: Option<Bounds>,
        out: impl Write + Send,
        progress: impl Fn(u64) + Sync,
    ) -> Result<Exported> {
        let (from, range) = (self.snapshot_of(revision, options.range.clone())?, &options.range);
        let has_conflicts = from.stored_conflicts(range.clone()).next().transpose()?.is_some();
        let guess = from.guesses()?.keys(range.clone()).next().transpose()?;
        let mut source = Selection::new(&from, range.clone());
        let progress = |keys| {
            progress(keys);
            Ok(())
        };
        (source.has_conflicts, source.progress) = (has_conflicts, &progress);
        source.has_guesses = guess.is_some() && !from.keys_to_restate()?.is_empty();
        source.omits_lineage = options.format != Format::JsonLines;
        let scan_note = source.keep_within(self, area)?;
        let (mut left_out, mut left_out_count) = (Vec::new(), 0);
        let mut leave_out = |entry: LeftOut| {
            left_out_count += 1;
            left_out.extend((left_out.len() < NAMED_KEYS).then_some(entry));
        };
        let export = self.name_export(&from, options, area)?;
        let how = WriteOptions { export, layout: layouts::find(from.nodes(), range)? };
        let keys = if options.format == Format::GeoPackage {
            let spool = Spool::new(self.dir())?;
            let keys =
                larch_geopackage::export((&spool.path, options.name.as_deref()), &how, &source, leave_out)?;
            spool.copy_to(out)?;
            keys
        } else {
            larch_formats::write(&how, &source, out, |entry| {
                leave_out(entry);
                Ok(())
            })?
        };
        // A replica on a full or read-only disk must still give up its data.
        let failure = self.note_export(&from, source.found.as_ref(), revision, export, options).err();
        let mut notes = Vec::from_iter(failure.map(|error| {
            let file = options.name.as_deref().unwrap_or("this file");
            format!("the export could not be noted, so an import of {file} may refuse rows that other work has changed: {error}")
        }));
        notes.extend(scan_note);
        if matches!(options.format, Format::GeoJsonLines | Format::GeoJsonSeq) {
            notes.extend(first_system(&from, range).map(|name| {
                format!("the features are in {name}, but GIS programs take any sequence of features for longitudes and latitudes; for those, export .geojson or .gpkg")
            }));
        }
        notes.extend(guess.map(|key| {
            format!(
                "the key \"{}\", and perhaps others, is provisional until a depot has merged this branch's work; for a file that is certain, sync and export again",
                key.escape_ascii()
            )
        }));
        if let Some(held) = from.coverage().filter(|_| *range == crate::KeyRange::ALL) {
            notes.push(format!("this file is partial: this device holds only {held}"));
        }
        if from.may_lack_saves(range) {
            notes.push(
                "this file is provisional: damage on this disk may have taken saves in its range".into(),
            );
        }
        Ok(Exported { keys, left_out_count, left_out, has_conflicts, notes, from })
    }

    /// Files for people each have an id of their own, so that they are not taken for copies of one another.
    /// JSON Lines of the same data are the same bytes, unless something has happened to the earlier file: its edits were
    /// imported, or the data has changed and changed back. An import would hold that against the new file.
    fn name_export(
        &self,
        from: &Snapshot,
        ExportOptions { format, range, .. }: &ExportOptions,
        area: Option<Bounds>,
    ) -> Result<ExportId> {
        let (session, view) = (from.nodes(), view_of(from.version().contents, range));
        // No replica may take it for an export of the whole range.
        let held = from.coverage().filter(|held| !Coverage::from(range.clone()).without(held).is_empty());
        let view = area.map_or(view, |area| short_hash(&encode(&(view, area))));
        let view = held.map_or(view, |held| short_hash(&encode(&(view, held))));
        let is_partial = area.is_some() || held.is_some();
        let plain = ExportId { format: *format, fleet: origins::fleet_of(self), view, turn: [0; 2] };
        let marked = |id: ExportId| match is_partial {
            true => ExportId { turn: id.turn_of_a_box(), ..id },
            false if id.is_of_a_box() => ExportId { turn: id.turn.map(|byte| !byte), ..id },
            false => id,
        };
        if *format == Format::JsonLines {
            let last =
                Shown::all(session)?.into_iter().find(|(id, _)| ExportId { turn: [0; 2], ..*id } == plain);
            // Damage to old commits must not keep a replica from giving up its data.
            let is_overtaken =
                |(_, shown): &(_, Shown)| shown.may_be_overtaken(session, from.head()).unwrap_or(true);
            let id = marked(last.as_ref().map_or(plain, |(id, _)| *id));
            if !Imports::exist(session, id)? && !last.as_ref().is_some_and(is_overtaken) {
                return Ok(id);
            }
        }
        let turn = (self.name(), Shown::next_number(session)?);
        Ok(marked(match is_partial {
            true => ExportId { view: short_hash(&encode(&(view, turn))), ..plain },
            false => ExportId { turn: short_hash(&encode(&turn)), ..plain },
        }))
    }

    fn note_export(
        &self,
        from: &Snapshot,
        found: Option<&Found>,
        revision: &str,
        id: ExportId,
        options: &ExportOptions,
    ) -> Result<()> {
        let is_local = !names::is_shared(revision) && tables::BRANCHES.has(from.nodes(), &revision.into())?;
        let mut head = from.head().clone();
        if let Some(found) = found {
            let shown = found.matches().map(|record| Ok(record.map(|it| Edit::put(it.key, it.value))?));
            head.working.contents = Tree::EMPTY.apply(from.nodes(), shown)?;
        }
        let (session, branch) = (self.session()?, is_local.then(|| revision.into()));
        let note = Shown::note((from.nodes(), &session), id, &head, branch, options.range.clone())?;
        Ok(from.nodes().commit(note)?)
    }
}

/// The coordinate system of the first feature, unless that is GeoJSON's own.
fn first_system(from: &Snapshot, range: &crate::KeyRange) -> Option<String> {
    let mut values = from.range(range.clone()).map_while(Result::ok);
    values.find_map(|(_, value)| {
        Some(system(Record::parse(&value).filter(|it| it.members.is_some())?.member("crs")))
    })?
}
