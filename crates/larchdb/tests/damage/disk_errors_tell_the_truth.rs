//! What a replica does, and says, on a disk that fails or cannot be written to.
#![allow(clippy::unwrap_used)]

use crate::support;

use larch_store::MemoryDisk;
use larchdb::{Edit, ErrorKind};
use support::*;

/// Saves `keys` keys on a disk that fails at that operation. `None` if the save never came to it, and otherwise
/// whether its outcome was called unknown.
fn save_failing_at(operation: u64, keys: usize) -> Option<bool> {
    let disk = MemoryDisk::new();
    let depot = in_memory(&disk);
    let failing = disk.operations() + operation;
    disk.fail_after(operation);
    let edits = (0..keys).map(|n| Edit::put(key(n), larchdb::Hash::of(key(n).as_bytes()).to_string()));
    let Err(error) = home(&depot).save(edits) else { return (disk.operations() > failing).then_some(false) };
    assert_eq!(error.kind(), ErrorKind::Disk);
    assert!(error.is_outcome_unknown() || main_of(&in_memory(&disk.copy())).is_empty(), "{error}");
    Some(error.is_outcome_unknown())
}

#[test]
fn a_failed_save_has_either_changed_nothing_or_calls_its_outcome_unknown() {
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    // The larger save goes into segments of its own.
    for keys in [1, 60_000] {
        let sweep = || Vec::from_iter((0..).map_while(|operation| save_failing_at(operation, keys)));
        // With many threads the number of writes varies, so only this sweep is sure to reach the last ones.
        assert!(one_thread.install(sweep).contains(&true));
        sweep();
    }
}

#[test]
fn a_copy_that_is_read_only_can_be_read_and_verified() {
    let disk = MemoryDisk::new();
    home(&in_memory(&disk)).put("k", "v").unwrap();
    let copy = disk.raw_copy();
    copy.make_read_only();
    let depot = in_memory(&copy);
    assert_eq!(text(&main_of(&depot), "k").unwrap(), "v");
    assert_eq!(depot.verify().unwrap().damaged, []);
    assert!(home(&depot).put("k", "w").unwrap_err().to_string().contains("read-only"));
    assert_eq!(copy.operations(), disk.operations());
}

#[test]
fn a_bad_sector_is_a_failing_disk_to_a_reader_and_damage_to_verify() {
    let disk = MemoryDisk::new();
    home(&in_memory(&disk)).save((0..5000).map(|n| Edit::put(key(n), "v"))).unwrap();
    in_memory(&disk).gc().unwrap();
    let sealed = disk.files().into_iter().find(|path| path.starts_with("/depot/segments")).unwrap();
    disk.spoil(&sealed, 2000).unwrap();
    let depot = in_memory(&disk);
    let failure = main_of(&depot).range(larchdb::KeyRange::ALL).find_map(Result::err).unwrap();
    assert_eq!(failure.kind(), ErrorKind::Disk);
    assert_eq!(depot.verify().unwrap().damaged.len(), 1);
}
