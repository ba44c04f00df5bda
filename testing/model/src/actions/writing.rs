//! Steps that write values.

use larchdb::files::{ImportOptions, ReadOptions, read};
use larchdb::rows::{Row, value_row};
use larchdb::{Branch, Choice, ErrorKind, KeyRange, Mark, Snapshot, State};

use super::Scene;
use super::scene::known_key;
use crate::notebook::{Changed, Move, Notebook, Seal};
use crate::oracle::{Commits, Deed, Intent, repeat};
use crate::violation::Checked;
use crate::witness::{contents_of, sight_of};
use crate::{Fault, Sides, Value};

/// A plain put or delete, which a key in conflict refuses.
pub fn put(scene: &mut Scene) -> Checked<bool> {
    let (key, value) = (scene.key(), scene.value());
    let saved = scene.handle()?.save([scene.edit(key, &value)?]);
    let shown = scene.notebook().shows(key).clone();
    if shown.is_conflict() {
        let is_refused = saved.is_err_and(|error| error.kind() == ErrorKind::Conflict);
        Fault::SettledUnasked
            .unless(is_refused, || format!("a plain put took the place of {key}={shown}"))?;
        return Ok(false);
    }
    note_save(scene, &saved?, key, value)
}

/// A put or delete that says that it resolves, if the key is in conflict.
pub fn set(scene: &mut Scene) -> Checked<bool> {
    let (key, value) = (scene.key(), scene.value());
    if !scene.notebook().shows(key).is_conflict() {
        return put(scene);
    }
    let saved = scene.handle()?.resolving().save([scene.edit(key, &value)?])?;
    note_save(scene, &saved, key, value)
}

/// Resolves a conflict to one of its sides.
pub fn keep(scene: &mut Scene) -> Checked<bool> {
    let (key, branch) = (scene.key(), scene.handle()?);
    let State::Conflict(sides) = branch.snapshot()?.state(key)? else { return Ok(false) };
    let position = scene.number() % sides.len();
    let (_, saved) = branch.resolve(KeyRange::prefix(key.as_bytes()), &Choice::Side(position))?;
    note_save(scene, &saved, key, Value::read(sides[position].value.as_ref()))
}

/// One save of both keys, which resolves any conflict.
pub fn save_both(scene: &mut Scene) -> Checked<bool> {
    let (values, branch) = (scene.values(), scene.handle()?);
    let has_conflict = scene.notebook().contents().values().any(Sides::is_conflict);
    let branch = if has_conflict { branch.resolving() } else { branch };
    let edits: Checked<Vec<_>> = values.iter().map(|(key, value)| scene.edit(key, value)).collect();
    let saved = branch.save(edits?)?;
    note_saves(scene, &saved, values)
}

fn note_save(scene: &mut Scene, saved: &Snapshot, key: &'static str, value: Value) -> Checked<bool> {
    note_saves(scene, saved, vec![(key, value)])
}

fn note_saves(scene: &mut Scene, saved: &Snapshot, values: Meant) -> Checked<bool> {
    let shown = scene.notebook().contents();
    let (same, changed): (Meant, Meant) =
        values.into_iter().partition(|(key, value)| shown[key] == value.clone().into());
    let change = |(key, value): (&'static str, Value)| Changed {
        key,
        before: shown[key].clone(),
        after: value.into(),
    };
    let changes = Vec::from_iter(changed.into_iter().map(change));
    let (is_change, repeated) = (!changes.is_empty(), note_restated(scene, saved, same)?);
    if saved.origin().commits == scene.notebook().origin.commits {
        scene.notebook().save_as_move(changes);
    } else {
        let keys = |deeds: &[Deed]| deeds.iter().map(|deed| known_key(&deed.key)).collect();
        let restated = scene.notebook().committed.first().map(|(commit, deeds)| (*commit, keys(deeds)));
        let deed = |Changed { key, before, after }| Deed {
            key: key.into(),
            intent: Intent::Put,
            shown: before,
            written: after,
        };
        scene.seal_errand(changes.iter().cloned().map(deed).collect())?;
        if is_change || restated.is_some() {
            let Notebook { moves, origin, .. } = scene.notebook();
            let seal = Seal::Done(origin.commits.last().copied());
            moves.push(Move::Save { changes, restated, seal, file_had: None });
        }
    }
    note_repeated(scene, repeated);
    Ok(is_change)
}

type Meant = Vec<(&'static str, Value)>;

/// Gives the values that a command was `meant` to leave, and that the sealed branch showed already. Where that was
/// only a guess, the command has made a commit that joins them.
pub fn note_restated(scene: &mut Scene, saved: &Snapshot, mut meant: Meant) -> Checked<Meant> {
    let (replica, notebook) = (scene.replica(), scene.notebook());
    let mut made = Commits::new();
    if saved.origin().commits != notebook.origin.commits {
        made = &sight_of(saved, "", "")?.0.pending - &notebook.sight.pending;
    }
    for id in made {
        let (view, mut deeds) = (replica.show(&id.to_string())?, Vec::new());
        for marked in view.marks(KeyRange::ALL)? {
            let (key, Mark::Join) = marked? else { continue };
            let shown = notebook.shows(known_key(&key)).clone();
            let update = view.updates_as_made(KeyRange::prefix(&key[..]))?.next().transpose()?;
            let value = update.map(|it| Value::read(it.new.value()));
            let written = value
                .filter(|it| shown.0.contains(it) && meant.contains(&(known_key(&key), it.clone())))
                .ok_or_else(|| Fault::FalseConflict.with("a save joined a value of its own accord"))?;
            deeds.push(Deed { key, intent: Intent::Join, written: written.into(), shown });
        }
        notebook.committed.extend((!deeds.is_empty()).then_some((id, deeds)));
    }
    meant.retain(|(key, value)| {
        *notebook.shows(key) == notebook.sealed[key] && notebook.sealed[key].0.contains(value)
    });
    Ok(meant)
}

pub fn note_repeated(scene: &mut Scene, repeated: impl IntoIterator<Item = (&'static str, Value)>) {
    let sight = scene.notebook().sight.clone();
    repeated.into_iter().for_each(|(key, value)| scene.fleet.witness.note_repeated(key, value, &sight));
}

/// Imports a file of one row, which joins a conflict if it meets one.
pub fn import(scene: &mut Scene) -> Checked<bool> {
    let (key, value) = (scene.key(), scene.value());
    let text = scene.edit(key, &value)?.value.map_or(Value::Absent, Value::Opaque);
    let saved = import_row(&scene.handle()?, key.as_bytes(), &text)?;
    let shown = scene.notebook().shows(key).clone();
    if !shown.is_conflict() {
        return note_save(scene, &saved, key, value);
    }
    follow(scene, &saved, &[Deed { key: key.into(), intent: Intent::Put, shown, written: value.into() }])
}

/// Imports a file of one row. It has no stamp and overwrites, so it is a plain write.
pub fn import_row(branch: &Branch, key: &[u8], value: &Value) -> larchdb::Result<Snapshot> {
    let text = value_row(Row::new().bytes("key", key), value.stored().as_ref()).finish();
    let file = read(&text[..], &ReadOptions::default(), &std::env::temp_dir())?;
    let options = ImportOptions { if_stale: larchdb::files::IfStale::Overwrite, ..ImportOptions::default() };
    Ok(branch.import_with(file, &options, || Ok(()))?.saved)
}

/// Cherry-picks a commit.
pub fn pick(scene: &mut Scene) -> Checked<bool> {
    let Some((commit, deeds)) = scene.commit() else { return Ok(false) };
    let picked = scene.handle()?.cherry_pick(&commit.to_string());
    let Some(saved) = scene.unless_refused(picked, &[scene.lacks_the_change_of(commit)])? else {
        return Ok(false);
    };
    follow(scene, &saved, &deeds)
}

/// Judges a command that repeats `changes` on the branch, and notes what it did.
pub fn follow(scene: &mut Scene, saved: &Snapshot, changes: &[Deed]) -> Checked<bool> {
    let (before, after) = (scene.notebook().contents(), contents_of(saved)?);
    let by_field = scene.notebook().merges_fields;
    let mut deeds = Vec::new();
    for change in changes {
        let key = known_key(&change.key);
        deeds.extend(repeat(change, &before[key], &after[key], by_field)?);
    }
    let meant = changes.iter().flat_map(|change| {
        let is_written = |it: &&Value| !change.written.is_conflict() || !change.shown.0.contains(it);
        change.written.0.iter().filter(is_written).map(|value| (known_key(&change.key), value.clone()))
    });
    let repeated = note_restated(scene, saved, meant.collect())?;
    note_repeats(scene, saved, deeds)?;
    note_repeated(scene, repeated.into_iter().filter(|(key, _)| before[key] == after[key]));
    Ok(before != after)
}

/// Notes the deeds that such a command came to.
pub fn note_repeats(scene: &mut Scene, saved: &Snapshot, mut deeds: Vec<Deed>) -> Checked {
    let notebook = scene.notebook();
    let has_sealed = saved.origin().commits != notebook.origin.commits;
    // A plain write folds with the saves before it, even if the command also joins a conflict on another key.
    for deed in deeds.extract_if(.., |deed| !has_sealed && deed.intent == Intent::Put) {
        notebook.save(known_key(&deed.key), deed.written);
    }
    if has_sealed || !deeds.is_empty() {
        scene.seal_errand(deeds)?;
    }
    scene.notebook().moves.clear();
    Ok(())
}

pub fn commit(scene: &mut Scene) -> Checked<bool> {
    Ok(scene.handle()?.commit("")?.is_some())
}
