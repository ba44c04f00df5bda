//! Steps that write values.

use larchdb::files::{ReadOptions, read};
use larchdb::{Choice, Edit, ErrorKind, KeyRange, Snapshot, State};

use super::Scene;
use super::scene::{known_key, unless_refused};
use crate::oracle::{Deed, Intent};
use crate::value::FIELDS;
use crate::violation::Checked;
use crate::witness::contents_of;
use crate::{Fault, Sides, Value};

/// A plain put or delete, which a key in conflict refuses.
pub fn put(scene: &mut Scene) -> Checked<bool> {
    let (key, value) = (scene.key(), scene.value());
    let saved = scene.handle()?.save([Edit { key: key.into(), value: value.stored() }]);
    let shown = scene.notebook().shows(key).clone();
    if shown.is_conflict() {
        let is_refused = saved.is_err_and(|error| error.kind() == ErrorKind::Conflict);
        Fault::SettledUnasked
            .unless(is_refused, || format!("a plain put took the place of {key}={shown}"))?;
        return Ok(false);
    }
    saved?;
    Ok(note_save(scene, key, value))
}

/// A put or delete that says that it resolves, if the key is in conflict.
pub fn set(scene: &mut Scene) -> Checked<bool> {
    let (key, value) = (scene.key(), scene.value());
    if !scene.notebook().shows(key).is_conflict() {
        return put(scene);
    }
    scene.handle()?.resolving().save([Edit { key: key.into(), value: value.stored() }])?;
    Ok(note_save(scene, key, value))
}

/// Resolves a conflict to one of its sides.
pub fn keep(scene: &mut Scene) -> Checked<bool> {
    let (key, branch) = (scene.key(), scene.handle()?);
    let State::Conflict(sides) = branch.snapshot()?.state(key)? else { return Ok(false) };
    let position = scene.number() % sides.len();
    branch.resolve(KeyRange::prefix(key.as_bytes()), &Choice::Side(position))?;
    Ok(note_save(scene, key, Value::read(sides[position].value.as_ref())))
}

fn note_save(scene: &mut Scene, key: &'static str, value: Value) -> bool {
    let (notebook, written) = (scene.notebook(), Sides::from(value));
    let is_change = *notebook.shows(key) != written;
    notebook.save_as_move(key, written);
    is_change
}

/// Imports a file of one row, which joins a conflict if it meets one.
pub fn import(scene: &mut Scene) -> Checked<bool> {
    let (key, value) = (scene.key(), scene.value());
    let row = match value.stored() {
        Some(stored) => serde_json::json!({ "key": key, "value": String::from_utf8_lossy(&stored) }),
        None => serde_json::json!({ "key": key, "delete": true }),
    };
    let text = row.to_string();
    let file = read(text.as_bytes(), &ReadOptions::default(), &std::env::temp_dir());
    let saved = scene.handle()?.import_file(file.map_err(larchdb::Error::from)?, false, || Ok(()))?.saved;
    let shown = scene.notebook().shows(key).clone();
    if !shown.is_conflict() {
        return Ok(note_save(scene, key, value));
    }
    follow(scene, &saved, &[Deed { key: key.into(), intent: Intent::Put, shown, written: value.into() }])
}

/// Cherry-picks a commit.
pub fn pick(scene: &mut Scene) -> Checked<bool> {
    let Some((commit, deeds)) = scene.commit() else { return Ok(false) };
    let Some(saved) = unless_refused(scene.handle()?.cherry_pick(&commit.to_string()))? else {
        return Ok(false);
    };
    follow(scene, &saved, &deeds)
}

/// Judges a command that repeats `changes` on a branch, and notes what it did. A change that fits the key is
/// a put. One that clashes, or meets a conflict, adds a side and leaves the others.
pub fn follow(scene: &mut Scene, saved: &Snapshot, changes: &[Deed]) -> Checked<bool> {
    let (before, after) = (scene.notebook().contents(), contents_of(saved)?);
    let by_field = scene.notebook().merges_fields;
    let mut deeds = Vec::new();
    for change in changes {
        let key = known_key(&change.key);
        let (shown, found) = (&before[key], &after[key]);
        let detail = || format!("{} to {} took {key} from {shown} to {found}", change.shown, change.written);
        let is_changed = |field: &usize| change.shown.field(*field) != change.written.field(*field);
        let fields = if by_field { 0..FIELDS } else { FIELDS..FIELDS + 1 };
        let has_arrived = |field| change.written.field(field).0.is_subset(&found.field(field).0);
        Fault::Lost.unless(fields.clone().filter(is_changed).all(has_arrived), detail)?;

        let (intent, written) = if found.0.is_superset(&shown.0) {
            match Sides(&found.0 - &shown.0) {
                added if added.0.is_empty() => (Intent::JoinAgain, change.written.clone()),
                added => (Intent::Join, added),
            }
        } else {
            Fault::SettledUnasked.unless(!shown.is_conflict(), detail)?;
            let fits = |field| {
                let ours = shown.field(field);
                ours == found.field(field) || (is_changed(&field) && ours == change.shown.field(field))
            };
            Fault::Lost.unless(fields.clone().all(fits), detail)?;
            (Intent::Put, found.clone())
        };
        if intent != Intent::JoinAgain || shown.is_conflict() {
            deeds.push(Deed { key: key.into(), intent, shown: shown.clone(), written });
        }
    }
    let notebook = scene.notebook();
    if saved.origin().commits == notebook.origin.commits && deeds.iter().all(|it| it.intent == Intent::Put) {
        deeds.into_iter().for_each(|deed| notebook.save(known_key(&deed.key), deed.written));
    } else {
        scene.seal_errand(deeds)?;
    }
    scene.notebook().moves.clear();
    Ok(before != after)
}

pub fn commit(scene: &mut Scene) -> Checked<bool> {
    Ok(scene.handle()?.commit("")?.is_some())
}
