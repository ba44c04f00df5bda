//! A process that keeps saving writes each commit twice and syncs once. No fault, and no one stretch of damage after a
//! power cut, takes a confirmed commit in silence.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use larch_store::{Access, Batch, Disk, Error, MemoryDisk, Options, Result, Salvaged, Store};

use crate::support::*;

/// Each slot of its mirror takes one small step, and no large one.
const SIZES: Options = Options { log_bytes: 256 << 10, ..TINY };
/// After so many steps the log has its mirror, and both slots have been used.
const WARM: u64 = 22;
/// These go on into a second log.
const STEPS: u64 = 56;
const MARK: usize = 24;

fn open(disk: &MemoryDisk) -> Result<Store> {
    Store::open_with(Arc::new(disk.clone()), Path::new(DIR), SIZES)
}

fn edits(step: u64) -> (&'static str, Contents) {
    match step {
        28 | 33 | 38 | 43 | 44 | 45 => ("large", entries(0..380, step)),
        _ => ("small", entries([step as u32 % 5], step)),
    }
}

/// Runs the steps after `done` up to `last`, until one fails. Returns the last that was confirmed.
fn run(store: &Store, done: u64, last: u64) -> u64 {
    let step = |step: &u64| save(store, edits(*step).0, &edits(*step).1).is_ok();
    (done + 1..=last).take_while(step).last().unwrap_or(done)
}

/// Checks that the store holds every confirmed step and at most one more, and returns how many.
#[track_caller]
fn assert_holds(store: &Store, confirmed: u64) -> u64 {
    let held = store.sequence().unwrap();
    assert!((confirmed..=confirmed + 1).contains(&held), "{held} held, {confirmed} confirmed");
    for name in ["small", "large"] {
        let expected = (1..=held).map(edits).filter(|it| it.0 == name).flat_map(|it| it.1).collect();
        assert!(load(store, name).unwrap() == expected, "wrong contents");
    }
    assert_sound(store);
    held
}

fn warm_on(disk: &MemoryDisk) -> Store {
    let store = Store::create_with(Arc::new(disk.clone()), Path::new(DIR), SIZES).unwrap();
    assert_eq!(run(&store, 0, WARM), WARM);
    store
}

fn warm() -> (MemoryDisk, Store) {
    let disk = MemoryDisk::new();
    let store = warm_on(&disk);
    (disk, store)
}

fn for_each_operation(check: impl Fn(u64)) {
    let (disk, store) = warm();
    let before = disk.operations();
    assert_eq!(run(&store, WARM, STEPS), STEPS);
    assert!(segments(&disk).len() > 1, "the log never rotated");
    (0..disk.operations() - before).for_each(check);
}

fn syncs_of_step(disk: &MemoryDisk, store: &Store, step: u64) -> u64 {
    let before = disk.syncs();
    assert_eq!(run(store, step - 1, step), step);
    disk.syncs() - before
}

fn write_over(disk: &MemoryDisk, path: &Path, bytes: &[u8], offset: usize) {
    let file = disk.open(path, Access::Write).unwrap();
    file.write_at(bytes, offset as u64).and_then(|()| file.sync()).unwrap();
}

fn log_and_its_length(disk: &MemoryDisk) -> (PathBuf, usize) {
    let log = segments(disk).remove(0);
    let length = disk.read(&log, u64::MAX).unwrap().iter().rposition(|byte| *byte != 0).unwrap() + 1;
    (log, length)
}

/// A power cut just after the last step was confirmed, which nothing outlives that was not synced. Also gives the
/// log's length before that step.
fn cut_off_after_a_mirrored_step(last: u64) -> (MemoryDisk, usize) {
    let disk = MemoryDisk::new();
    let store = Store::create_with(Arc::new(disk.clone()), Path::new(DIR), SIZES).unwrap();
    let (acknowledged, mut synced, mut start) = (Path::new("/store/acknowledged"), Vec::new(), 0);
    for step in 1..=last {
        start = log_and_its_length(&disk).1;
        if syncs_of_step(&disk, &store, step) > 1 {
            assert!(step < last);
            synced = disk.read(acknowledged, u64::MAX).unwrap();
        }
    }
    let (log, end) = log_and_its_length(&disk);
    disk.crash(0);
    write_over(&disk, &log, &[0; MARK], end - MARK);
    write_over(&disk, acknowledged, &synced, 0);
    (disk, start)
}

#[test]
fn only_a_large_commit_and_the_first_of_a_process_take_a_second_sync() {
    let (disk, store) = warm();
    let syncs = Vec::from_iter((WARM + 1..=30).map(|step| syncs_of_step(&disk, &store, step)));
    assert_eq!(syncs, [1, 1, 1, 1, 1, 2, 1, 1]);
    assert_eq!(syncs_of_step(&disk, &open(&disk).unwrap(), 31), 1);
    drop(store);
    assert_eq!(syncs_of_step(&disk, &open(&disk).unwrap(), 32), 2);
}

#[test]
fn the_last_commit_comes_back_whatever_part_of_it_rots_after_a_power_cut() {
    for last in [WARM, WARM + 1] {
        let (disk, start) = cut_off_after_a_mirrored_step(last);
        let (log, end) = log_and_its_length(&disk);
        for (from, is_cut) in (start + 8..end).step_by(7).flat_map(|from| [(from, false), (from, true)]) {
            let disk = disk.copy();
            match is_cut {
                true => disk.open(&log, Access::Write).unwrap().set_len(from as u64).unwrap(),
                false => write_over(&disk, &log, &[0xa5; 64], from),
            }
            for _ in 0..2 {
                assert_eq!(assert_holds(&open(&disk).unwrap(), last), last, "from {from}");
                disk.crash(from as u64);
            }
        }
    }
}

#[test]
fn any_lost_stretch_or_end_of_the_log_is_mended_or_reported() {
    let (disk, _) = cut_off_after_a_mirrored_step(WARM + 5);
    let (log, end) = log_and_its_length(&disk);
    for (from, length) in (100..end).step_by(97).flat_map(|from| [(from, 512), (from, 4096), (from, end)]) {
        let disk = disk.copy();
        write_over(&disk, &log, &vec![0; length.min(end - from)], from);
        let is_reported = match open(&disk) {
            Err(Error::NeedsSalvage { .. }) => salvage(&disk).lost_commits,
            opened => opened.map(|_| false).unwrap(),
        };
        let held = open(&disk).unwrap().sequence().unwrap();
        assert!(is_reported || held == WARM + 5, "{held} held after losing {length} bytes from {from}");
    }
}

fn salvage(disk: &MemoryDisk) -> Salvaged {
    Store::salvage(Arc::new(disk.clone()), Path::new(DIR), |_| Batch::default()).unwrap()
}

#[test]
fn no_power_cut_with_any_one_unreadable_sector_loses_a_commit_in_silence() {
    let mut brought_back = 0;
    for operation in 0..24 {
        let (disk, store) = warm();
        disk.power_off_after(operation);
        let confirmed = run(&store, WARM, WARM + 5);
        disk.crash(operation);
        let (log, end) = log_and_its_length(&disk);
        // A new store has no copy of its first frame, and refuses salvage without that.
        for offset in (4096..end).step_by(4096) {
            let disk = disk.copy();
            disk.spoil(&log, offset as u64).unwrap();
            let is_reported = open(&disk).is_err() && salvage(&disk).lost_commits;
            let held = open(&disk).unwrap().sequence().unwrap();
            assert!(is_reported || held >= confirmed, "operation {operation}, offset {offset}");
            brought_back += usize::from(!is_reported);
        }
    }
    assert!(brought_back > 0);
}

#[test]
fn salvage_ends_the_log_where_opening_does() {
    let (disk, start) = cut_off_after_a_mirrored_step(WARM);
    let (log, end) = log_and_its_length(&disk);
    for from in (start + 8..end).step_by(31) {
        let disk = disk.copy();
        write_over(&disk, &log, &[0xa5; 16], from);
        // Damage to the first frame has salvage write the whole log again.
        write_over(&disk, &log, &[0xa5; 4], 0);
        assert!(!salvage(&disk).lost_commits);
        assert_eq!(assert_holds(&open(&disk).unwrap(), WARM), WARM, "from {from}");
    }
}

#[test]
fn salvage_takes_the_last_commits_from_the_mirror_after_a_clean_stop() {
    let (disk, store) = warm();
    let start = log_and_its_length(&disk).1;
    assert_eq!(run(&store, WARM, WARM + 2), WARM + 2);
    drop(store);
    let (log, end) = log_and_its_length(&disk);
    write_over(&disk, &log, &vec![0xa5; end - start], start);
    assert!(matches!(open(&disk), Err(Error::NeedsSalvage { .. })));
    assert!(!salvage(&disk).lost_commits);
    assert_holds(&open(&disk).unwrap(), WARM + 2);
}

#[test]
fn a_torn_sync_leaves_the_copy_of_the_commit_before_it() {
    for (operation, seed) in (0..8).flat_map(|operation| (0..20).map(move |seed| (operation, seed))) {
        let (disk, store) = warm();
        let start = log_and_its_length(&disk).1;
        assert_eq!(syncs_of_step(&disk, &store, WARM + 1), 1);
        let (log, end) = log_and_its_length(&disk);
        disk.power_off_after(operation);
        let confirmed = run(&store, WARM + 1, WARM + 2);
        disk.crash(seed);
        write_over(&disk, &log, &vec![0; end - start - 8], start + 8);
        match open(&disk) {
            Err(Error::NeedsSalvage { .. }) => {}
            opened => _ = assert_holds(&opened.unwrap(), confirmed),
        }
    }
}

#[test]
fn a_reader_that_cannot_mend_the_log_sees_the_commit_before() {
    let (disk, start) = cut_off_after_a_mirrored_step(WARM);
    write_over(&disk, &log_and_its_length(&disk).0, &[0; 512], start + 8);
    assert_eq!(assert_holds(&open(&disk.read_only_view()).unwrap(), WARM - 1), WARM - 1);
    assert_holds(&open(&disk).unwrap(), WARM);
}

#[test]
fn power_fails_at_every_operation_and_again_in_recovery() {
    for_each_operation(|operation| {
        let (disk, store) = warm();
        disk.power_off_after(operation);
        let confirmed = run(&store, WARM, STEPS);
        disk.crash(operation);
        for second in 0.. {
            let disk = disk.copy();
            disk.power_off_after(second);
            let seen = open(&disk).and_then(|store| store.sequence());
            disk.crash(second + operation);
            let store = open(&disk).unwrap();
            let held = assert_holds(&store, confirmed);
            if let Ok(seen) = seen {
                assert_eq!(held, seen, "what a reader saw must be what lasts");
                assert_eq!(run(&store, held, STEPS), STEPS);
                disk.crash(operation);
                assert_holds(&open(&disk).unwrap(), STEPS);
                break;
            }
        }
    });
}

#[test]
fn any_one_operation_fails_or_kills_and_a_survivor_goes_on() {
    for_each_operation(|operation| {
        for is_killed in [false, true] {
            let disk = MemoryDisk::new();
            let process = disk.process();
            let (victim, survivor) = (warm_on(&process), open(&disk).unwrap());
            if is_killed {
                disk.power_off_after(operation)
            } else {
                disk.fail_after(operation)
            }
            let confirmed = run(&victim, WARM, STEPS);
            process.kill();
            survivor.session().unwrap().commit(Batch::default()).unwrap();
            let held = assert_holds(&survivor, confirmed);
            assert_eq!(run(&survivor, held, held + 3), held + 3);
            disk.crash(operation);
            assert_holds(&open(&disk).unwrap(), held + 3);
        }
    });
}

#[test]
fn no_failed_write_leaves_a_confirmed_commit_without_a_witness() {
    for (operation, seed) in (0..16).flat_map(|operation| (0..8).map(move |seed| (operation, seed))) {
        let disk = MemoryDisk::new();
        let store = Store::create_with(Arc::new(disk.clone()), Path::new(DIR), SIZES).unwrap();
        assert_eq!(run(&store, 0, 2), 2);
        let start = log_and_its_length(&disk).1;
        disk.fail_after(operation);
        let confirmed = run(&store, 2, 3);
        let (log, end) = log_and_its_length(&disk);
        disk.heal();
        disk.crash(seed);
        write_over(&disk, &log, &vec![0; end - start], start);
        if let Ok(store) = open(&disk) {
            assert!(store.sequence().unwrap() >= confirmed, "operation {operation}");
        }
    }
}
