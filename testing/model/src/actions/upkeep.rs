//! An operator's steps.

use larchdb::{Replica, Settings};

use super::{Scene, Slot};
use crate::Fault;
use crate::fleet::TWIN;
use crate::machine::{Image, Machine};
use crate::notebook::Notebooks;
use crate::oracle::{Commits, Merge};
use crate::violation::Checked;

pub fn integrate(scene: &mut Scene) -> Checked<bool> {
    Ok(scene.replica().integrate()?.commits > 0)
}

/// Switches merging by field on or off.
pub fn fields(scene: &mut Scene) -> Checked<bool> {
    let (replica, is_on) = (scene.replica(), scene.word(Slot::Switch) == "on");
    let was_on = replica.merges_fields()?;
    replica.set_merges_fields(is_on)?;
    Ok(was_on != is_on)
}

/// Writes off all that the depot waits for, though it may not be lost at all.
pub fn write_off(scene: &mut Scene) -> Checked<bool> {
    let awaited = scene.machine().awaited()?;
    if !awaited.is_empty() {
        // The write-off is a commit of its own, and no later than that of the saves.
        scene.seal_errand(Vec::new())?;
        scene.fleet.witness.written_off.extend(&awaited);
        scene.replica().write_off(&awaited)?;
    }
    Ok(!awaited.is_empty())
}

/// Collects, with the least retention.
pub fn collect(scene: &mut Scene) -> Checked<bool> {
    let replica = scene.replica();
    replica.set_settings(&Settings { version_days: 0, change_days: 0 })?;
    replica.gc()?;
    scene.machine().has_collected = true;
    Ok(true)
}

/// Sets a backup aside.
pub fn backup(scene: &mut Scene) -> Checked<bool> {
    let image = scene.machine().back_up()?;
    scene.observe()?;
    let machine = scene.machine();
    let is_sealed = machine.notebooks.values().all(|notebook| notebook.contents() == notebook.sealed);
    Fault::CameBack.unless(is_sealed, || "a restore would make an unsealed save a second time".into())?;
    scene.machine().spare = Some(copy(scene, image, true)?);
    Ok(true)
}

/// Sets a raw copy of the files aside.
pub fn image(scene: &mut Scene) -> Checked<bool> {
    let image = scene.machine().raw_copy();
    scene.machine().spare = Some(copy(scene, image, true)?);
    Ok(true)
}

/// Sets a snapshot of the whole disk aside. A replica cannot tell that from the original.
pub fn snapshot(scene: &mut Scene) -> Checked<bool> {
    let image = scene.machine().image();
    scene.machine().spare = Some(copy(scene, image, false)?);
    Ok(true)
}

/// The disk is lost, and whatever was last set aside takes its place.
pub fn restore(scene: &mut Scene) -> Checked<bool> {
    let Some(spare) = scene.machine().spare.take() else { return Ok(false) };
    start(scene, scene.name.into(), spare).map(|()| true)
}

/// A raw copy goes into use beside the original: `v1+` beside `v1`.
pub fn twin(scene: &mut Scene) -> Checked<bool> {
    let image = scene.machine().raw_copy();
    start_beside(scene, image, true)
}

/// The same for a snapshot of the whole disk.
pub fn mirror(scene: &mut Scene) -> Checked<bool> {
    let image = scene.machine().image();
    start_beside(scene, image, false)
}

fn start_beside(scene: &mut Scene, image: Image, can_tell: bool) -> Checked<bool> {
    let name = format!("{}{TWIN}", scene.name);
    if scene.name.ends_with(TWIN) || scene.fleet.machines.contains_key(&name) {
        return Ok(false);
    }
    let copy = copy(scene, image, can_tell)?;
    start(scene, name, copy).map(|()| true)
}

/// Gives the image its notebooks. `can_tell` is whether a replica that starts from it will know that it is a copy.
fn copy(scene: &mut Scene, image: Image, can_tell: bool) -> Checked<(Image, Notebooks)> {
    let machine = &scene.fleet.machines[scene.name];
    let mut notebooks = machine.notebooks.clone();
    let home = notebooks.get_mut(machine.replica.default_branch()).expect("it has a default branch");
    scene.fleet.witness.offered_twice.extend(&home.sight.pending);
    if can_tell {
        let original = Machine::open(&machine.image(), Notebooks::new(), &scene.fleet.clock)?;
        home.stint.tell(undo_all_merges(&original.replica)?, Merge::Copied);
        notebooks.values_mut().for_each(|notebook| notebook.notice_copy());
    }
    Ok((image, notebooks))
}

/// Undoes all that it can, and gives the commits that are then no longer bound for mainline. It is for a throwaway disk.
pub fn undo_all_merges(replica: &Replica) -> larchdb::Result<Commits> {
    let inbox = || replica.status().map(|it| it.inbox.iter().map(|entry| entry.id).collect::<Commits>());
    let (before, home) = (inbox()?, replica.branch(replica.default_branch())?);
    while !before.is_empty() && home.undo().is_ok() {}
    Ok(&before - &inbox()?)
}

fn start(scene: &mut Scene, name: String, (image, notebooks): (Image, Notebooks)) -> Checked {
    let mut machine = Machine::open(&image, notebooks, &scene.fleet.clock)?;
    machine.has_collected = scene.machine().has_collected;
    machine.diary.note_copy();
    scene.machine().diary.note_copy();
    scene.fleet.witness.read_branches(&mut machine)?;
    scene.fleet.witness.judge(&mut machine)?;
    // It is on a new disk, so the operator says that vans need not wait.
    if machine.is_depot() {
        machine.replica.confirm_members()?;
    }
    scene.fleet.machines.insert(name, machine);
    Ok(())
}
