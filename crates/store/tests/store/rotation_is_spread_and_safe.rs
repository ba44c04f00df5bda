//! Small saves fill log after log. No save pays for a whole rotation, and no fault in one loses a save.

use std::path::Path;

use larch_store::{Access, Disk, MemoryDisk, Store};

use crate::support::*;

const SAVES: u32 = 80;

/// Returns the number of the last save that was acknowledged.
fn save_from(store: &Store, done: u32) -> u32 {
    let saved = |key: &u32| save(store, "head", &entries([*key], 0)).is_ok();
    (done + 1..=SAVES).take_while(saved).last().unwrap_or(done)
}

#[track_caller]
fn saves_held(store: &Store, acknowledged: u32) -> u32 {
    let contents = load(store, "head").unwrap();
    let held = contents.len() as u32;
    assert!(contents == entries(1..=held, 0) && (acknowledged..=acknowledged + 1).contains(&held));
    assert_sound(store);
    held
}

fn for_each_operation(check: impl Fn(u64)) {
    let (disk, store) = new_store();
    let before = disk.operations();
    assert_eq!(save_from(&store, 0), SAVES);
    assert!(segments(&disk).len() >= 3);
    (0..disk.operations() - before).for_each(check);
}

fn each_copy_of_head_may_rot(disk: &MemoryDisk, acknowledged: u32) {
    for offset in [14, 4096 + 14] {
        let disk = disk.copy();
        disk.flip(&Path::new(DIR).join("head"), offset).unwrap();
        saves_held(&open(&disk).unwrap(), acknowledged);
    }
}

#[test]
fn no_save_makes_more_than_six_syncs() {
    let (disk, store) = new_store();
    for key in 0..SAVES {
        let before = disk.syncs();
        save(&store, "head", &entries([key], 0)).unwrap();
        // Its own commit and the end of the old log, and then the two copies in `head`.
        assert!(disk.syncs() - before <= 2 * SYNCS_OF_A_COMMIT + 2);
    }
    assert!(segments(&disk).len() >= 3);
}

#[test]
fn power_fails_at_every_operation_and_then_a_copy_of_head_rots() {
    for_each_operation(|operation| {
        let (disk, store) = new_store();
        disk.power_off_after(operation);
        let acknowledged = save_from(&store, 0);
        for seed in 0..4 {
            let disk = disk.copy();
            disk.crash(operation * 4 + seed);
            let store = open(&disk).unwrap();
            let held = saves_held(&store, acknowledged);
            save(&store, "head", &entries([held + 1], 0)).unwrap();
            disk.crash(seed);
            each_copy_of_head_may_rot(&disk, held + 1);
        }
    });
}

#[test]
fn any_operation_fails_once() {
    for_each_operation(|operation| {
        let (disk, store) = new_store();
        disk.fail_after(operation);
        assert_eq!(save_from(&store, save_from(&store, 0)), SAVES);
        disk.crash(operation);
        each_copy_of_head_may_rot(&disk, SAVES);
    });
}

#[test]
fn a_survivor_collects_and_carries_on_from_a_kill_at_every_operation() {
    for_each_operation(|operation| {
        let (disk, survivor) = new_store();
        let process = disk.process();
        let victim = open(&process).unwrap();
        disk.power_off_after(operation);
        let acknowledged = save_from(&victim, 0);
        process.kill();
        if operation % 2 == 0 {
            survivor.collect().unwrap();
        }
        assert_eq!(save_from(&survivor, acknowledged), SAVES);
        disk.crash(operation);
        saves_held(&open(&disk).unwrap(), SAVES);
    });
}

#[test]
fn the_loss_of_both_copies_of_head_is_an_error() {
    let (disk, store) = new_store();
    drop(store);
    disk.open(&Path::new(DIR).join("head"), Access::Write).unwrap().write_at(&[0; 4200], 0).unwrap();
    assert!(open(&disk).unwrap_err().is_damage());
}
