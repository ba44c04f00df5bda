//! Saving a file's edits.

use bytes::Bytes;
use itertools::{Either, EitherOrBoth, Itertools};
use larch_formats::fit::{Overlay, Shape};
use larch_formats::{Capacity, Import, Marks, Sorted, Sorter};
use larch_history::exports::Shown;
use larch_history::imports::Imports;
use larch_records::streams::join;
use larch_store::Session;
use larch_tree::{Edit, KeyRange, Tree};

use super::batch::{Judging, learn_shape};
use super::outcome::Judge;
use super::rows::{Row, batches, read_ahead, rows_of};
use super::strays::Strays;
use super::tally::Tally;
use super::{IfStale, ImportOptions, Imported, layouts, origins, respelt_ids};
use crate::replica::room::Need;
use crate::replica::{Effect, HeadEdit};
use crate::{Branch, Error, Result};

impl Branch {
    /// [`import_with`](Branch::import_with) and no options, but that `replace` deletes the keys that the file lacks.
    pub fn import_file(
        &self,
        file: Import,
        replace: bool,
        each_row: impl FnMut() -> std::io::Result<()>,
    ) -> Result<Imported> {
        let options = ImportOptions { replace: replace.then_some(KeyRange::ALL), ..ImportOptions::default() };
        self.import_with(file, &options, each_row)
    }

    /// Saves the edits in a file that has been [read](crate::files::read), all or none. What another program only
    /// respelt is no edit, and nor is an old value in an export that other work has overtaken. JSON Lines rows with no
    /// `larch_base` and no range to replace may change or delete any key. Any other file with no stamps does
    /// that only if [`IfStale`] says so, and neither kind brings back a deleted key unasked.
    ///
    /// An edit of a key in conflict joins the conflict, unless the branch is [`resolving`](Branch::resolving).
    /// `each_row` can report progress, or fail to call the save off.
    ///
    /// ```
    /// use larchdb::KeyRange;
    /// use larchdb::files::{ExportOptions, Format, ImportOptions, ReadOptions, read};
    ///
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// let main = replica.branch("main")?;
    /// main.put("7", r#"{"area":1.50,"lot":7,"use":"orchard"}"#)?;
    /// let (how, mut table) = (ExportOptions { format: Format::Csv, range: KeyRange::ALL, name: None }, Vec::new());
    /// replica.export("main", &how, &mut table, |_| ())?;
    /// let table = String::from_utf8(table)?.replace("1.50,orchard", "1.5,vineyard");
    /// let options = ReadOptions { key: Some("lot".into()), ..ReadOptions::default() };
    /// let file = read(table.as_bytes(), &options, replica.dir())?;
    /// let imported = main.import_with(file, &ImportOptions::default(), || Ok(()))?;
    /// assert_eq!(imported.counts.changed, 1);
    /// assert_eq!(imported.saved.get("7")?.unwrap(), r#"{"area":1.50,"lot":7,"use":"vineyard"}"#);
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn import_with(
        &self,
        file: Import,
        options: &ImportOptions,
        each_row: impl FnMut() -> std::io::Result<()>,
    ) -> Result<Imported> {
        // An empty input is far more often a failed pipe than a wish to delete everything.
        if options.replace.is_some() && file.rows == 0 && !options.force {
            return Err(Error::Invalid(format!(
                "the file has no rows, so replacing would delete every key of the range on {}. If that is meant, add --force",
                self.name()
            )));
        }
        if file.exports.is_empty() && options.if_stale != IfStale::Overwrite && !options.dry_run {
            crate::replica::deletions::fold_deletions(&self.replica);
        }
        let (read, skipped) = (file.rows, file.skipped.count);
        let mut tally = Tally::new(self.replica.dir(), options, file.notes.clone());
        // Records compress well, so far less than their bytes may do.
        let need = Need { least: file.bytes / 4, ..Need::to_save(file.rows, file.bytes) };
        let save = || self.update(|edit| self.save_file(edit, file, options, &mut tally, each_row));
        let saved = if options.dry_run { save() } else { self.replica.room().run_once(need, save) }?;
        let Tally { rows, counts, joined, doubted, respelt, notes, .. } = tally;
        let (joined, doubted) = (joined.first, doubted.first);
        Ok(Imported { rows, counts, repeats: read - rows, skipped, joined, doubted, respelt, notes, saved })
    }

    fn save_file(
        &self,
        edit: &mut HeadEdit,
        file: Import,
        options: &ImportOptions,
        tally: &mut Tally,
        mut each_row: impl FnMut() -> std::io::Result<()>,
    ) -> Result<()> {
        let (session, head) = (&edit.session.clone(), &edit.head.clone());
        let (version, overlay, replaced) = (head.working, file.overlay.as_ref(), options.replace.as_ref());
        let bounds = &edit.bounds();
        replaced.map_or(Ok(()), |range| bounds.require_all_of(range))?;
        let (contents, mut edits) = (version.contents, file.edits);
        if file.has_lookalike_ids && !contents.is_empty() {
            edits = self.go_over(edits, |row| {
                row.edit.key = respelt_ids::stored_key(session, contents, row.edit.key.clone())?;
                Ok(())
            })?;
        }
        let origins = origins::find(self, (session, head), (&file.exports, &file.capacity), replaced)?;
        if replaced.is_some() && origins.values().any(|it| it.is_of_this_fleet && it.shown.is_none()) {
            tally.notes.push(
                "this replica cannot tell what the export showed. If you removed a record that only the exporting replica \
                 has yet, import the file there too"
                    .into(),
            );
        }
        let (has_stamps, is_edition) = (!origins.is_empty(), options.is_edition(!origins.is_empty()));

        let (is_list, needs_proof) =
            (file.capacity == Capacity::Anything, options.if_stale != IfStale::Overwrite);
        // Programs rename the keys of JSON Lines rows on purpose, and no other program respells them.
        let mut strays = if needs_proof && !is_list { Strays::new(file.strays) } else { Strays::default() };
        if has_stamps && strays.needs_rows() {
            edits = self.go_over(edits, |row| {
                strays.add(row);
                Ok(())
            })?;
        }
        let is_plain = is_list && !file.was_read_from_larch && replaced.is_none();
        let may_revive = !has_stamps && needs_proof;
        let earlier_exports = if may_revive { Shown::all_of(session, self.name())? } else { Vec::new() };

        let has_past = head.moves > 0 || head.mainline.ledger.len() > 0 || !earlier_exports.is_empty();
        let is_first = version.is_empty()
            && head.tips.is_empty()
            && !(may_revive && has_past)
            && !origins.values().any(|origin| origin.is_of_this_fleet)
            && !overlay.is_some_and(Overlay::judges_new_rows);
        let (mut shape, mut fitted) = (Shape::default(), None);
        if is_first {
            // Nothing is there to delete, and this one thread sets the pace of a founding import.
            let writes = read_ahead(edits, file.rows)?.map(|edit| {
                each_row()?;
                let edit = edit?;
                bounds.require_key(&edit.key).map(|()| tally.add_first(edit))
            });
            save(edit, writes.filter_map(Result::transpose), options)?;
        } else {
            let mut judge = Judge {
                session,
                version,
                guessed: edit.guessed()?,
                overlay,
                whole_values: file.whole_values,
                capacity: &file.capacity,
                key: file.key.as_ref(),
                origins: &origins,
                fleet: origins::fleet_of(&self.replica),
                is_plain,
                earlier_exports: &earlier_exports,
                strays: &strays,
                if_stale: options.if_stale,
                resolves: edit.resolves,
                has_marks: file.has_marks,
                is_edition,
                shape,
            };
            let edits = learn_shape(&mut judge, edits, self.replica.dir())?;
            fitted = overlay.map(|it| it.for_table(&judge.shape));
            judge.overlay = fitted.as_ref();
            // A deletion that other work has made too is still one of the file's edits.
            let shown = origins.values().find_map(|origin| origin.shown.as_ref()).zip(replaced);
            let gone =
                shown.into_iter().flat_map(|(it, range)| it.keys_gone_from(session, contents, range.clone()));
            // A file that is to be the whole range also means the absence of a key which is only guessed to be absent.
            let guesses = edit.guesses()?;
            let guessed =
                replaced.filter(|_| !needs_proof).into_iter().flat_map(|range| guesses.keys(range.clone()));
            let rows = with_deletions(
                with_deletions(with_lacking(session, contents, edits, replaced), gone),
                guessed,
            )
            .map(move |row| {
                each_row()?;
                row.and_then(|row| bounds.require_key(&row.edit.key).map(|()| row))
            });
            let mut judging = Judging::new(judge, (self.name(), head), batches(rows));
            let outcomes = std::iter::from_fn(|| judging.next().transpose());
            save(
                edit,
                outcomes.map(|judged| judged.and_then(|(row, outcome)| tally.add(row, outcome))).flatten_ok(),
                options,
            )?;
            shape = judging.judge.shape;
        }

        let covered = replaced.map(|range| contents.count(session, range.clone())).transpose()?;
        tally.conclude(
            covered,
            &fitted.map(|it| it.absent_columns(&shape)).unwrap_or_default(),
            has_stamps,
        )?;
        if options.dry_run {
            return Ok(());
        }
        // An edit that the branch had already gets a receipt too, and so does not count again once other work replaces it.
        let newer = std::mem::take(&mut tally.receipts).into_iter();
        let newer = newer.map(|(id, newer)| Ok((id, origins[&id].receipts.with(session, newer.finish()?)?)));
        let newer = newer.collect::<Result<Vec<_>>>()?;
        if !newer.is_empty() {
            Imports::of(session, self.name()).record(&mut edit.batch, edit.head.moves, newer)?;
        }
        if edit.head.working == version {
            return Ok(());
        }
        if let Some(span) = tally.span().filter(|_| is_edition || 2 * tally.counts.added > tally.rows) {
            layouts::keep(session, &mut edit.batch, (file.layout, span, tally.rows), replaced)?;
        }
        Ok(())
    }

    /// Rows can be read only once, so they are given back afresh.
    fn go_over(
        &self,
        edits: Sorted,
        mut each: impl FnMut(&mut larch_formats::Row) -> Result<()>,
    ) -> Result<Sorted> {
        let mut sorter = Sorter::new(self.replica.dir());
        for row in edits.rows() {
            let mut row = row?;
            each(&mut row)?;
            sorter.push_row(row)?;
        }
        Ok(sorter.finish()?)
    }
}

fn save(
    edit: &mut HeadEdit,
    mut writes: impl Iterator<Item = Result<(Edit, Effect)>>,
    options: &ImportOptions,
) -> Result<()> {
    match options.dry_run {
        true => writes.try_for_each(|write| write.map(drop)),
        false => edit.write_or_join(writes),
    }
}

/// The file's rows, and a deletion for each key of `replaced` that it lacks.
fn with_lacking<'a>(
    session: &'a Session,
    contents: Tree,
    edits: Sorted,
    replaced: Option<&KeyRange>,
) -> impl Iterator<Item = Result<Row>> + use<'a> {
    let rows = rows_of(edits);
    let Some(range) = replaced else { return Either::Left(rows) };
    Either::Right(with_deletions(rows, contents.range(session, range.clone()).map(|entry| Ok(entry?.0))))
}

/// The rows, and a deletion for each of `keys` that has none.
fn with_deletions(
    rows: impl Iterator<Item = Result<Row>>,
    keys: impl Iterator<Item = Result<Bytes>>,
) -> impl Iterator<Item = Result<Row>> {
    join(keys, rows, |key, row| key.cmp(&row.edit.key)).map_ok(|pair| match pair {
        EitherOrBoth::Left(key) => {
            Row { edit: Edit::delete(key), marks: Marks::default(), is_in_file: false }
        }
        EitherOrBoth::Both(_, row) | EitherOrBoth::Right(row) => row,
    })
}
