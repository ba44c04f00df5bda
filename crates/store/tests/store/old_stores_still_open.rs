//! A stored directory for each format. Never change one: add the next beside it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use larch_store::{Access, Batch, Disk, Error, Lock, MemoryDisk, OsDisk, Store};
use larch_workload::{Kind, Workload};

use crate::support::*;

fn fixture(format: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/format-{format}"))
}

fn copy_store(from: &dyn Disk, from_dir: &Path, to: &dyn Disk, to_dir: &Path) {
    to.create_dir_all(&to_dir.join("segments")).unwrap();
    let segments =
        from.list(&from_dir.join("segments")).unwrap().into_iter().map(|name| format!("segments/{name}"));
    for name in segments.chain(["head".into()]) {
        let bytes = from.read(&from_dir.join(&name), u64::MAX).unwrap();
        to.open(&to_dir.join(name), Access::CreateNew).unwrap().write_at(&bytes, 0).unwrap();
    }
}

#[test]
fn format_1() {
    let disk = MemoryDisk::new();
    copy_store(&OsDisk, &fixture(1), &disk, Path::new(DIR));
    let store = open(&disk).unwrap();
    // Rehashing every node proves that each packing still decodes to the same bytes.
    assert_sound(&store);
    assert_eq!(load(&store, "parcels").unwrap().len(), 300);
    assert_eq!(load(&store, "small").unwrap().len(), 2);
    assert_eq!(store.session().unwrap().scan(b"record/").count(), 100);
    save(&store, "small", &entries(2..3, 0)).unwrap();
    store.collect().unwrap();
    assert_sound(&store);
}

fn copy_of_format_1() -> MemoryDisk {
    let disk = MemoryDisk::new();
    copy_store(&OsDisk, &fixture(1), &disk, Path::new(DIR));
    for path in disk.files() {
        disk.open(&path, Access::Write).unwrap().sync().unwrap();
        disk.sync_dir(path.parent().unwrap()).unwrap();
    }
    disk
}

/// The number in each copy of the head.
fn formats(disk: &MemoryDisk) -> Vec<u8> {
    disk.read(Path::new("/store/head"), u64::MAX).unwrap().chunks(4096).map(|copy| copy[8]).collect()
}

#[test]
fn format_1_is_stamped_only_once_no_old_process_has_it_open() {
    let disk = copy_of_format_1();
    disk.create_dir_all(Path::new("/store/run")).unwrap();
    let slot_of_an_old_process = disk.open(Path::new("/store/run/pins-1"), Access::Create).unwrap();
    slot_of_an_old_process.lock(Lock::Exclusive).unwrap();
    assert!(matches!(open(&disk), Err(Error::UpgradeBlocked(_))));
    let seed = Store::open_as_seed(Arc::new(disk.clone()), Path::new(DIR)).unwrap();
    assert_sound(&seed);
    assert!(matches!(set(&seed.session().unwrap(), "small", data(1)), Err(Error::ReadOnly(_))));
    assert_eq!(formats(&disk), [1, 1]);
    drop(slot_of_an_old_process);
    assert_sound(&open(&disk).unwrap());
    assert_eq!(formats(&disk), [2, 2]);
}

#[test]
fn the_stamp_survives_a_crash_or_a_failure_at_every_operation() {
    for (operation, seed) in (0..30).flat_map(|operation| (0..8).map(move |seed| (operation, seed))) {
        let disk = copy_of_format_1();
        if seed % 2 == 0 {
            disk.power_off_after(operation)
        } else {
            disk.fail_after(operation)
        }
        let has_opened = open(&disk).or_else(|_| open(&disk)).is_ok();
        disk.crash(operation * 8 + seed);
        assert!(!has_opened || formats(&disk) == [2, 2]);
        let store = open(&disk).unwrap();
        assert_eq!(load(&store, "small").unwrap().len(), 2);
        assert_sound(&store);
    }
}

/// A folded catalog, a bulk segment, a compacted log and a live log, with every packing.
#[test]
#[ignore = "run once, for a new format"]
fn write_the_fixture() {
    let (disk, store) = new_store();
    let parcels = Workload::new(Kind::Scattered, 300, 1).records(0..300);
    save(&store, "parcels", &parcels.map(|(key, value)| (key.into(), value.into())).collect()).unwrap();
    let mut batch = Batch::default();
    (0..100).for_each(|n| batch.set(format!("record/{n}"), data(n)));
    store.session().unwrap().commit(batch).unwrap();
    store.collect().unwrap();
    save(&store, "small", &entries(0..2, 0)).unwrap();
    copy_store(&disk, Path::new(DIR), &OsDisk, &fixture(1));
}

#[test]
fn an_upgrade_waits_for_an_old_process_that_is_ending() {
    let disk = copy_of_format_1();
    disk.create_dir_all(Path::new("/store/run")).unwrap();
    let slot = disk.open(Path::new("/store/run/pins-1"), Access::Create).unwrap();
    slot.lock(Lock::Exclusive).unwrap();
    std::thread::scope(|scope| {
        let opening = scope.spawn(|| open(&disk));
        // The upgrade makes that file just before it looks for old processes.
        while disk.file_len(Path::new("/store/run/door.lock")).is_err() && !opening.is_finished() {
            std::thread::yield_now();
        }
        std::thread::sleep(std::time::Duration::from_millis(50));
        drop(slot);
        assert_sound(&opening.join().unwrap().unwrap());
    });
}
