//! An update copies little more than is new, and leaves the earlier backup or the later one wherever it is cut.

use std::path::Path;
use std::sync::Arc;

use larch_store::{Batch, Error, MemoryDisk, Result, Store};

use crate::support::*;

const BACKUP: &str = "/backup";

fn backup_on(disk: &MemoryDisk) -> Result<Store> {
    Store::open_with(Arc::new(disk.clone()), Path::new(BACKUP), TINY)
}

fn update(store: &Store, disk: &MemoryDisk) -> Result<()> {
    store.update_backup(store.session()?, &backup_on(disk)?, Batch::default(), &|_| true)
}

fn files_of_backup(disk: &MemoryDisk) -> Vec<(larch_store::FileId, u64)> {
    use larch_store::Disk;
    let files = disk.files().into_iter().filter(|path| path.starts_with("/backup/segments"));
    files.map(|path| (disk.identity(&path).unwrap(), disk.file_len(&path).unwrap())).collect()
}

/// A backup, and a store that has moved on by saves, a fold and a collection.
fn a_day_later() -> (MemoryDisk, [Contents; 2]) {
    let (disk, store) = new_store();
    save(&store, "head", &entries(0..600, 0)).unwrap();
    save(&store, "head", &entries([7], 1)).unwrap();
    let earlier = load(&store, "head").unwrap();
    store.back_up(Path::new(BACKUP)).unwrap();
    for version in 2..8 {
        save(&store, "head", &entries((version..400).step_by(90), version.into())).unwrap();
        set(&store.session().unwrap(), &format!("note/{version}"), data("long".repeat(400))).unwrap();
    }
    save(&store, "head", &entries(0..300, 9)).unwrap();
    store.collect().unwrap();
    (disk, [earlier, load(&store, "head").unwrap()])
}

#[test]
fn a_cut_or_a_failure_at_any_point_leaves_one_whole_backup() {
    let (start, [earlier, later]) = a_day_later();
    let mut found = [0, 0];
    for (cut, is_power_lost) in (0..).flat_map(|cut| [(cut, true), (cut, false)]) {
        let disk = start.copy();
        let store = open(&disk).unwrap();
        if is_power_lost {
            disk.power_off_after(cut)
        } else {
            disk.fail_after(cut)
        }
        let (before, outcome) = (disk.operations(), update(&store, &disk));
        let was_reached = disk.operations() - before >= cut;
        drop(store);
        disk.crash(cut);
        let disk = disk.copy();

        let backup = backup_on(&disk).unwrap();
        assert_sound(&backup);
        let held = load(&backup, "head").unwrap();
        assert!(held == later || held == earlier && outcome.is_err(), "cut after {cut}");
        found[usize::from(held == later)] += 1;
        drop(backup);
        update(&open(&disk).unwrap(), &disk).unwrap();
        assert_sound(&backup_on(&disk).unwrap());
        assert_eq!(load(&backup_on(&disk).unwrap(), "head").unwrap(), later);
        if !was_reached && outcome.is_ok() {
            break;
        }
    }
    assert!(found[0] > 20 && found[1] > 2, "{found:?}");
}

#[test]
fn nightly_updates_write_little_more_than_is_new_and_keep_the_backup_small() {
    let (disk, store) = new_store();
    save(&store, "head", &entries(0..40_000, 0)).unwrap();
    store.back_up(Path::new(BACKUP)).unwrap();
    let whole: u64 = files_of_backup(&disk).iter().map(|it| it.1).sum();
    for night in 1..=12u32 {
        let (session, files) = (store.session().unwrap(), files_of_backup(&disk));
        let edits = entries((night * 41..40_000).step_by(200), night.into());
        let tree = write(&session, tree_of(&session, "head").unwrap(), &edits).unwrap();
        let new = session.uncommitted_bytes();
        set(&session, "head", holding(tree)).unwrap();
        drop(session);
        store.collect().unwrap();
        update(&store, &disk).unwrap();

        let now = files_of_backup(&disk);
        let written: u64 = now.iter().filter(|it| !files.contains(it)).map(|it| it.1).sum();
        let size: u64 = now.iter().map(|it| it.1).sum();
        let empty_log = u64::from(TINY.log_bytes);
        assert!(size <= whole * 21 / 10, "night {night}: {size} of {whole}");
        assert!(
            size > whole * 19 / 10 || written <= new * 6 / 5 + empty_log,
            "night {night}: {written} for {new}"
        );
        assert_eq!(tree_of(&backup_on(&disk).unwrap().session().unwrap(), "head").unwrap(), tree);
    }
    assert_sound(&backup_on(&disk).unwrap());
}

#[test]
fn damage_in_new_data_leaves_the_earlier_backup() {
    let (disk, [earlier, _]) = a_day_later();
    let store = open(&disk).unwrap();
    let before = segments(&disk);
    save(&store, "head", &entries(1000..3000, 0)).unwrap();
    let added = segments(&disk).into_iter().filter(|it| !before.contains(it));
    added.for_each(|path| _ = disk.flip(&path, 20_000));
    drop(store);
    for _ in 0..2 {
        assert!(update(&open(&disk).unwrap(), &disk).unwrap_err().is_damage());
        assert_sound(&backup_on(&disk).unwrap());
        assert_eq!(load(&backup_on(&disk).unwrap(), "head").unwrap(), earlier);
    }
}

#[test]
fn a_backup_with_other_nodes_at_the_same_places_is_refused() {
    let (disk, store) = new_store();
    let other = Store::create_with(Arc::new(disk.clone()), Path::new("/other"), TINY).unwrap();
    save(&store, "head", &entries(0..100, 0)).unwrap();
    save(&other, "head", &entries(0..100, 1)).unwrap();
    other.back_up(Path::new(BACKUP)).unwrap();
    assert!(matches!(update(&store, &disk), Err(Error::OtherBackup(_))));
    assert_eq!(load(&backup_on(&disk).unwrap(), "head").unwrap(), entries(0..100, 1));
}

#[test]
fn rot_anywhere_in_a_sealed_segment_is_mended_and_so_is_a_lost_one() {
    use larch_store::Disk;
    let (start, [_, later]) = a_day_later();
    update(&open(&start).unwrap(), &start).unwrap();
    let mut sealed =
        Vec::from_iter(start.files().into_iter().filter(|it| it.starts_with("/backup/segments")));
    sealed.sort();
    sealed.pop();
    let mut spoilt = 0;
    for path in sealed {
        for at in (0..start.file_len(&path).unwrap()).step_by(499).map(Some).chain([None]) {
            let disk = start.copy();
            at.map_or_else(|| disk.remove(&path), |at| disk.flip(&path, at)).unwrap();
            spoilt += usize::from(!backup_on(&disk).unwrap().verify().unwrap().damaged.is_empty());
            update(&open(&disk).unwrap(), &disk).unwrap();
            assert_sound(&backup_on(&disk).unwrap());
            assert_eq!(load(&backup_on(&disk).unwrap(), "head").unwrap(), later);
        }
    }
    assert!(spoilt > 20, "{spoilt}");
}
