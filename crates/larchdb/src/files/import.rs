//! Saving a file's edits.

use bytes::Bytes;
use itertools::{Either, EitherOrBoth, Itertools};
use larch_formats::fit::{Overlay, Shape};
use larch_formats::{Import, Sorted, Sorter};
use larch_store::Session;
use larch_tree::{Edit, KeyRange, Tree};

use super::baseline::Baseline;
use super::foreign::Foreign;
use super::outcome::Judge;
use super::recognise::{Origins, Recogniser};
use super::rows::{Row, batches};
use super::tally::Tally;
use super::{IfStale, ImportOptions, Imported, layouts, respelt_ids};
use crate::replica::HeadEdit;
use crate::streams::join;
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
    /// respelt is no edit, and nor is an old value in an export that other work has overtaken.
    ///
    /// An edit of a key in conflict joins the conflict, unless the branch is [`resolving`](Branch::resolving).
    /// `each_row` can report progress, or fail to call the save off.
    ///
    /// ```
    /// use larchdb::files::{ImportOptions, ReadOptions, read};
    ///
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// let main = replica.branch("main")?;
    /// main.put("7", r#"{"area":1.50,"lot":7,"use":"orchard"}"#)?;
    /// let options = ReadOptions { key: Some("lot".into()), ..ReadOptions::default() };
    /// let file = read("lot,area,use\n7,1.5,vineyard\n".as_bytes(), &options, replica.dir())?;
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
        let (read, skipped) = (file.rows, file.skipped.count);
        let mut tally = Tally::new(self.replica.dir(), file.notes.clone());
        let saved = self.update(|edit| self.save_file(edit, file, options, &mut tally, each_row))?;
        let Tally { rows, counts, joined, notes, .. } = tally;
        Ok(Imported { rows, counts, repeats: read - rows, skipped, joined, notes, saved })
    }

    fn save_file(
        &self,
        edit: &mut HeadEdit,
        file: Import,
        options: &ImportOptions,
        tally: &mut Tally,
        mut each_row: impl FnMut() -> std::io::Result<()>,
    ) -> Result<()> {
        let (session, version) = (&edit.session.clone(), edit.head.working);
        let (contents, name, mut edits) = (version.contents, options.name.as_deref(), file.edits);
        let overlay = file.overlay.as_ref();
        if file.has_lookalike_ids && !contents.is_empty() {
            edits = self.under_stored_keys(session, contents, edits)?;
        }
        let (edits, origins) = self.find_origins(session, contents, edits, overlay, options, tally)?;
        let is_edition = options.replace.is_some() && (origins.ranked.is_empty() || origins.is_rewritten);
        let (ranked, shape) = (&origins.ranked[..], Shape::default());
        let mut judge = Judge { session, version, overlay, origins: ranked, name, is_edition, shape };
        let mut foreign = Foreign::suspect(self, &edit.head, &origins, options)?;
        let returned = ranked
            .iter()
            .map(|origin| origin.baseline.returned(edit, self.name(), options.name.clone()))
            .collect_vec();
        (tally.resolves, tally.has_marks) = (edit.resolves, file.has_marks);

        let rows = with_lacking(session, contents, edits, options.replace.clone());
        let likeliest = ranked.first().map(|origin| &origin.baseline).zip(options.replace.clone());
        let gone = likeliest.into_iter().flat_map(|(it, range)| it.keys_gone_from(session, contents, range));
        let rows = with_deletions(rows, gone).map(|row| {
            each_row()?;
            row
        });
        let is_first =
            version.is_empty() && ranked.is_empty() && !overlay.is_some_and(Overlay::makes_features);
        let mut writes = if is_first {
            Either::Left(rows.filter_map_ok(|row| tally.add_first(row.edit)))
        } else {
            let writes = batches(rows).map(|batch| {
                let batch = batch?;
                let mut outcomes = judge.judge(&batch)?;
                if let Some(foreign) = &mut foreign {
                    foreign.review(&judge, &batch, &mut outcomes)?;
                }
                let writes = batch.into_iter().zip(outcomes).map(|(row, outcome)| tally.add(row, outcome));
                writes.flatten_ok().collect::<Result<Vec<_>>>()
            });
            Either::Right(writes.flatten_ok())
        };
        match options.dry_run {
            true => writes.try_for_each(|write| write.map(drop))?,
            false => edit.write_or_join(writes.by_ref())?,
        }
        drop(writes);

        let covered = options.replace.clone().map(|range| contents.count(session, range)).transpose()?;
        tally.conclude(options, covered)?;
        tally.note_columns(
            overlay.map(|overlay| overlay.absent_columns(&judge.shape)).unwrap_or_default(),
            is_edition,
        );
        if options.dry_run {
            return Ok(());
        }
        // An edit that the branch had already is saved too, and must not count again once other work replaces it.
        // Rows that only join sides which a conflict has already are counted, and yet leave nothing to undo.
        let is_idle = edit.head.working == version;
        // A file that was edited into another export has no edits against that, but has against the one of its name.
        if name.is_some() && ranked.iter().position(|it| it.baseline.name.as_deref() == name) > Some(0) {
            tally.own_edits.entry(0).or_insert_with(|| Sorter::new(self.replica.dir()));
        }
        for (at, own_edits) in std::mem::take(&mut tally.own_edits) {
            let baseline = returned[at].clone().with(session, own_edits.finish()?)?;
            if is_idle { baseline.after_last_move() } else { baseline }.store(session, &mut edit.batch)?;
        }
        if is_idle {
            return Ok(());
        }
        if let Some(span) = tally.span().filter(|_| is_edition || 2 * tally.counts.added > tally.rows) {
            layouts::keep(
                session,
                &mut edit.batch,
                (file.layout, span, tally.rows),
                options.replace.as_ref(),
            )?;
        }
        Ok(())
    }

    fn under_stored_keys(&self, session: &Session, contents: Tree, edits: Sorted) -> Result<Sorted> {
        let mut sorter = Sorter::new(self.replica.dir());
        for edit in edits {
            let Edit { key, value } = edit?;
            sorter.push(Edit { key: respelt_ids::stored_key(session, contents, key)?, value })?;
        }
        Ok(sorter.finish()?)
    }

    /// That takes a pass over the edits, so they are given back afresh.
    fn find_origins(
        &self,
        session: &Session,
        contents: Tree,
        edits: Sorted,
        overlay: Option<&Overlay>,
        options: &ImportOptions,
        tally: &mut Tally,
    ) -> Result<(Sorted, Origins)> {
        let all = Baseline::all_for(session, self.name())?;
        if options.if_stale != IfStale::Overwrite {
            tally.note_lost(&all, options.name.as_deref())?;
        }
        let baselines = all.into_iter().filter(|baseline| !baseline.is_lost).collect_vec();
        if baselines.is_empty() {
            return Ok((edits, Origins::default()));
        }
        let (mut again, mut recogniser) =
            (Sorter::new(self.replica.dir()), Recogniser::new(session, contents, overlay, baselines));
        for batch in batches(with_lacking(session, contents, edits, options.replace.clone())) {
            let batch = batch?;
            recogniser.add(&batch)?;
            batch.into_iter().filter(|row| row.is_in_file).try_for_each(|row| again.push(row.edit))?;
        }
        let mut origins = recogniser.finish(options.name.as_deref());
        if options.if_stale == IfStale::Overwrite {
            origins.ranked.iter_mut().for_each(|origin| origin.baseline.catch_up(contents));
        }
        Ok((again.finish()?, origins))
    }
}

/// The file's rows, and a deletion for each key of `replaced` that it lacks.
fn with_lacking(
    session: &Session,
    contents: Tree,
    edits: Sorted,
    replaced: Option<KeyRange>,
) -> impl Iterator<Item = Result<Row>> {
    let rows = edits.map(|edit| Ok(Row { edit: edit?, is_in_file: true }));
    let Some(range) = replaced else { return Either::Left(rows) };
    Either::Right(with_deletions(rows, contents.range(session, range).map(|entry| Ok(entry?.0))))
}

/// The rows, and a deletion for each of `keys` that has none.
fn with_deletions(
    rows: impl Iterator<Item = Result<Row>>,
    keys: impl Iterator<Item = Result<Bytes>>,
) -> impl Iterator<Item = Result<Row>> {
    join(keys, rows, |key, row| key.cmp(&row.edit.key)).map_ok(|pair| match pair {
        EitherOrBoth::Left(key) => Row { edit: Edit::delete(key), is_in_file: false },
        EitherOrBoth::Both(_, row) | EitherOrBoth::Right(row) => row,
    })
}
