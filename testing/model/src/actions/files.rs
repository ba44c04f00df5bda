//! Steps that export a branch, and import the edited file later.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use larchdb::files::{ExportOptions, Format, IfStale, ImportOptions, ReadOptions, read};
use larchdb::rows::{Row, value_row};
use larchdb::{KeyRange, Mark, Snapshot};

use super::writing::{note_repeated, note_repeats, note_restated};
use super::{Scene, Slot};
use crate::notebook::{Contents, File, KEYS};
use crate::oracle::{Deed, Intent, repeat};
use crate::value::IN_SITE;
use crate::violation::Checked;
use crate::witness::{contents_of, sight_of};
use crate::{Fault, Sides, Value};

/// Exports the whole branch as JSON Lines, in place of the crew's last file.
pub fn export(scene: &mut Scene) -> Checked<bool> {
    export_as(scene, false)
}

/// The same as CSV, if every value is a record.
pub fn tabulate(scene: &mut Scene) -> Checked<bool> {
    export_as(scene, true)
}

fn export_as(scene: &mut Scene, wants_table: bool) -> Checked<bool> {
    let snapshot = scene.handle()?.snapshot()?;
    let rows: BTreeMap<_, _> = KEYS
        .into_iter()
        .map(|key| Ok((key, Value::read(snapshot.state(key)?.value()))))
        .collect::<Checked<_>>()?;
    let is_table = wants_table && rows.values().any(Value::is_record) && rows.values().all(fits_a_table);
    let (format, name) = format_and_name(scene, is_table);
    let options = ExportOptions { format, range: KeyRange::ALL, name };
    let mut text = Vec::new();
    scene.replica().export(&scene.branch, &options, &mut text, drop)?;
    // The stamp is the last word of its row.
    let stamp = |line: &str| {
        line.trim_end_matches(['"', '}']).rsplit([',', '"']).next().unwrap_or_default().to_owned()
    };
    let exported = KEYS.into_iter().filter(|key| rows[key] != Value::Absent);
    let stamps =
        exported.zip(String::from_utf8_lossy(&text).lines().skip(is_table.into()).map(stamp)).collect();
    scene.notebook().replace_file(File {
        is_table,
        stamps,
        saved: rows.clone(),
        exported: rows.clone(),
        rows,
    });
    Ok(true)
}

/// Edits or removes one row of the file, and imports it in place of the whole branch. Only the crew's edits may count.
/// The `office` module plays richer files.
pub fn reimport(scene: &mut Scene) -> Checked<bool> {
    let (key, word) = (scene.key(), scene.word(Slot::Value));
    let before = scene.notebook().contents();
    let Some(mut file) = scene.notebook().file.clone() else { return Ok(false) };
    file.rows.insert(key, Value::spelled(word, &file.rows[key]));
    // A new row's cells are only text, unless a stored record shows their types.
    let adds_a_row = KEYS.iter().any(|key| {
        file.rows[key].is_record() && !(file.saved[key].is_record() && file.stamps.contains_key(key))
    });
    let has_types = before.values().any(|shown| shown.0.iter().all(|side| side.has_room_for(IN_SITE.start)));
    if file.is_table && (!file.rows.values().all(fits_a_table) || (adds_a_row && !has_types)) {
        return Ok(false);
    }
    scene.notebook().file = Some(file.clone());
    let (format, name) = format_and_name(scene, file.is_table);
    let how =
        ReadOptions { format: Some(format), key: file.is_table.then(|| "key".into()), ..Default::default() };
    let branch = scene.handle()?;
    let import = |if_stale, dry_run| {
        let rows = read(&text_of(&file)[..], &how, &std::env::temp_dir())?;
        let (replace, name) = (Some(KeyRange::ALL), name.clone());
        let options = ImportOptions { replace, force: true, if_stale, dry_run, name, ..Default::default() };
        branch.import_with(rows, &options, || Ok(()))
    };
    let earlier = branch.snapshot()?;
    let doubted = import(IfStale::default(), true)?.doubted;
    // The crew answers a refusal if it knows the answer: it has not touched those rows, or replaces its own values.
    let doubted = doubted.iter().map(|key| super::scene::known_key(key)).collect_vec();
    let if_stale = match &doubted[..] {
        keys if keys.iter().all(|key| file.rows[key] == file.saved[key]) => IfStale::Merge,
        keys if keys.iter().all(|key| *before[key].last() == file.saved[key]) => IfStale::KeepMine,
        _ => IfStale::default(),
    };
    let unproven = ("nothing proves", !doubted.is_empty() && if_stale == IfStale::default());
    let Some(imported) = scene.unless_refused(import(if_stale, false), &[unproven])? else {
        return Ok(false);
    };

    let after = contents_of(&imported.saved)?;
    let (mut deeds, mut meant) = (Vec::new(), Vec::new());
    for key in KEYS {
        let (shown, mut found) = (&before[key], &after[key]);
        // Joining a guess can show that it was wrong. The oracle judges the other side, which is not the row's.
        let repeats_a_guess = file.rows[key] != file.saved[key]
            && earlier.is_provisional(key)?
            && laid_over(shown, &file.saved[key], &file.rows[key])
                .filter(|_| file.is_table)
                .iter()
                .chain([&file.rows[key]])
                .any(|row| shown.0.contains(row));
        if repeats_a_guess && !shown.is_conflict() && found.0.is_superset(&shown.0) {
            found = shown;
        }
        // A table with no stamp at all is no export. It may add a key, and never deletes a value that is no record.
        let is_bare = file.is_table && !file.stamps.keys().any(|key| file.rows[key].is_record());
        let is_plain = file.is_table
            && file.stamps.is_empty()
            && *shown == Value::Absent.into()
            && !doubted.contains(&key);
        if is_bare && file.rows[key] == Value::Absent && !fits_a_table(shown.last()) && found == shown {
            continue;
        }
        // Rows of JSON Lines with no stamp among them are plain writes, edited or not.
        let is_written = !file.is_table && file.stamps.is_empty() && shown.0.contains(&file.rows[key]);
        // `--keep-mine` saves each row that the refusal named, edited or not.
        let is_kept = if_stale == IfStale::KeepMine && doubted.contains(&key);
        if found == shown && (is_written || is_kept || file.rows[key] != file.saved[key]) {
            let laid = laid_over(shown, &file.saved[key], &file.rows[key]).filter(|_| file.is_table);
            let row = laid.iter().chain([&file.rows[key]]).find(|row| shown.0.contains(row));
            meant.push((key, row.unwrap_or(shown.last()).clone()));
        }
        let old = if is_plain { shown.last() } else { &file.saved[key] };
        let [old, new] = [old, &file.rows[key]].map(|value| Sides::from(value.clone()));
        let detail = || format!("a row that went from {old} to {new} took {key} from {shown} to {found}");
        Fault::CameBack.unless(old != new || found == shown, detail)?;
        Fault::FalseConflict.unless(*shown != old || *found == new, detail)?;
        let change = Deed { key: key.into(), intent: Intent::Put, shown: old, written: new };
        deeds.extend(repeat(&change, shown, found, file.is_table)?);
        let replica = scene.replica();
        scene.fleet.witness.oracle.note_import(replica.name(), change, file.is_table, shown);
    }
    let has_stamps = file.stamps.keys().any(|key| !file.is_table || file.rows[key].is_record());
    scene
        .notebook()
        .imported
        .extend(deeds.iter().filter(|it| it.intent == Intent::Put && has_stamps).cloned());
    let mut repeated = note_restated(scene, &imported.saved, meant)?;
    // A row with no stamp that equals its record is a save of that value, and so no write.
    let is_surely_new = |key: &str| {
        Ok(has_stamps
            && file.stamps.contains_key(key)
            && !doubted.contains(&key)
            && !earlier.is_provisional(key)?)
    };
    note_overtaken(scene, &imported.saved, &file, [&before, &after], is_surely_new)?;
    repeated.retain(|(key, value)| {
        *value != Value::Absent && file.rows[key] == *value && !before[key].is_conflict()
    });
    // A table that has been imported with no stamp left is no longer its export.
    if file.is_table && !file.stamps.keys().any(|key| file.rows[key].is_record()) {
        file.stamps.clear();
    }
    let notebook = scene.notebook();
    let has_sealed = imported.saved.origin().commits != notebook.origin.commits;
    notebook.file = Some(File { saved: file.rows.clone(), ..file.clone() });
    match &deeds[..] {
        [] if file.saved == file.rows && !has_sealed => {}
        [deed] if deed.intent == Intent::Put && !has_sealed => {
            notebook.save_import(super::scene::known_key(&deed.key), deed.written.clone(), file.saved);
        }
        _ => note_repeats(scene, &imported.saved, deeds)?,
    }
    note_repeated(scene, repeated);
    Ok(before != after)
}

/// An edit is a write even if other work has made it too. The import then makes a commit in which it replaces what the
/// file had shown.
fn note_overtaken(
    scene: &mut Scene,
    saved: &Snapshot,
    file: &File,
    [before, after]: [&Contents; 2],
    is_surely_new: impl Fn(&str) -> Checked<bool>,
) -> Checked {
    let (replica, notebook) = (scene.replica(), scene.notebook());
    let is_overtaken =
        |key: &str| file.rows[key] != file.saved[key] && before[key] != file.saved[key].clone().into();
    let is_merged = |key: &str| is_overtaken(key) && !before[key].is_conflict() && !after[key].is_conflict();
    // A cell that is back as it was exported has the very bytes of a copy that nobody edited, and so is no edit.
    let unedited = |key: &str| -> Sides {
        let (shown, row) = (before[key].last(), &file.rows[key]);
        let (saved, exported) = (&file.saved[key], &file.exported[key]);
        let (Value::Record(stored), Value::Record(new), Value::Record(old), true) =
            (shown, row, saved, file.is_table)
        else {
            return if shown == row && row != exported { saved } else { shown }.clone().into();
        };
        let letter = |at| {
            let has_it = |value: &Value| matches!(value, Value::Record(it) if it[cell(at)] == new[cell(at)]);
            if has_it(shown) && !has_it(exported) { old[at] } else { stored[at] }
        };
        Value::Record(std::array::from_fn(letter)).into()
    };
    notebook.imports_fields = KEYS.into_iter().any(|key| is_merged(key) && before[key] != after[key]);
    let mut due = Vec::new();
    for key in KEYS.into_iter().filter(|key| is_merged(key) && notebook.saved_keys().all(|it| it != *key)) {
        due.extend((unedited(key) != before[key] && is_surely_new(key)?).then_some(key));
    }
    for id in &sight_of(saved, "", "")?.0.pending - &notebook.sight.pending {
        let view = replica.show(&id.to_string())?;
        for marked in
            view.marks(KeyRange::ALL)?.filter(|_| view.entry.summary.message.starts_with("A file's edits"))
        {
            let (key, Mark::Restate(_)) = marked? else { continue };
            let name = super::scene::known_key(&key);
            Fault::CameBack.unless(is_overtaken(name), || {
                format!("the import wrote {name}, though its row agreed with nothing")
            })?;
            due.retain(|it| *it != name);
            if notebook.committed.last().is_none_or(|(last, _)| *last != id) {
                notebook.committed.push((id, Vec::new()));
            }
            let deed =
                Deed { key, intent: Intent::Put, shown: unedited(name), written: before[name].clone() };
            notebook.committed.last_mut().expect("it was just added").1.push(deed);
            notebook.agreeing = Some(id);
        }
    }
    Fault::Lost
        .unless(due.is_empty(), || format!("the edit of {due:?} agreed with other work, and is in no commit"))
}

/// The record that reads give, with the cells that a table's row has changed since it was `saved`.
fn laid_over(shown: &Sides, saved: &Value, row: &Value) -> Option<Value> {
    let read = shown.0.iter().max_by_key(|side| side.stored())?;
    let (Value::Record(read), Value::Record(saved), Value::Record(row)) = (read, saved, row) else {
        return None;
    };
    let letter = |at| if saved[cell(at)] == row[cell(at)] { read[at] } else { row[at] };
    Some(Value::Record(std::array::from_fn(letter)))
}

/// The fields that share a table's cell with that one.
fn cell(field: usize) -> Range<usize> {
    if IN_SITE.contains(&field) { IN_SITE } else { field..field + 1 }
}

fn fits_a_table(value: &Value) -> bool {
    *value == Value::Absent || value.has_room_for(IN_SITE.start)
}

/// A crew keeps using one name, as crews do.
fn format_and_name(scene: &Scene, is_table: bool) -> (Format, Option<String>) {
    let (format, extension) = if is_table { (Format::Csv, "csv") } else { (Format::JsonLines, "jsonl") };
    (format, Some(format!("{}.{extension}", scene.branch.replace('/', "-"))))
}

fn text_of(file: &File) -> Vec<u8> {
    if !file.is_table {
        // A row that is struck out keeps its stamp, and a new one has none.
        let line = |(key, value): (&&str, &Value)| {
            let (row, stamp) =
                (value_row(Row::new().with("key", key), value.stored().as_ref()), file.stamps.get(key));
            match stamp {
                Some(stamp) => Some(row.with("larch_base", stamp).finish()),
                None => (*value != Value::Absent).then(|| row.finish()),
            }
        };
        return file.rows.iter().filter_map(line).collect_vec().join(&b'\n');
    }
    let rows = file.rows.iter().filter_map(|(key, value)| Some((key, value.stored()?)));
    let lines = rows.map(|(key, record)| {
        let record = String::from_utf8_lossy(&record);
        let (owner, site) = record.split_once(r#"","site":"#).expect("a record has both");
        let (site, stamp) =
            (site[..site.len() - 1].replace('"', "\"\""), file.stamps.get(key).map_or("", |it| it));
        format!("{key},{},\"{site}\",{stamp}\n", &owner[owner.len() - 1..])
    });
    format!("key,owner,site,larch_base\n{}", lines.format("")).into()
}
