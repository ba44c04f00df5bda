//! A read that fails says nothing of the bytes. Mending, salvage and collection keep what they could not read.

use std::path::Path;
use std::sync::Arc;

use larch_store::{Batch, Disk, MemoryDisk, Record, SET_ASIDE, Store};
use larch_tree::Tree;

use crate::damage_is_found_and_mended::Peer;
use crate::support::*;

#[test]
fn a_mend_loses_no_other_node_however_many_reads_fail() {
    let (disk, store) = new_store();
    let (shared, own) = (entries(0..3, 0), entries(0..40, 1));
    save(&store, "shared", &shared).unwrap();
    save(&store, "own", &own).unwrap();
    store.collect().unwrap();
    drop(store);
    let mut damaged = (0..).map(|step| {
        let disk = disk.copy();
        disk.flip(&segments(&disk)[0], 100 * step).unwrap();
        (open(&disk).unwrap().verify().unwrap().damaged, disk)
    });
    let (damaged, disk) = damaged.find(|(found, _)| found.iter().any(|it| it.record == "shared")).unwrap();
    let node = Peer::new(&shared).node(&damaged[0]);
    for failures in [1, 3, 6, u64::MAX] {
        for read in 0.. {
            let disk = disk.copy();
            let (store, before) = (open(&disk).unwrap(), disk.reads());
            disk.fail_reads_after(read, failures);
            let mended = store.mend(&damaged[0], node.clone());
            assert!(mended.is_ok() || failures > 1);
            let (has_failed, disk) = (disk.reads() > before + read, disk.copy());
            let store = open(&disk).unwrap();
            assert_eq!(load(&store, "own").unwrap(), own, "read {read}");
            Peer::new(&shared).repair(&store).unwrap();
            store.collect().unwrap();
            assert_eq!(load(&store.back_up(Path::new("/copy")).unwrap(), "own").unwrap(), own);
            if !has_failed {
                break;
            }
        }
    }
}

fn salvage(disk: &MemoryDisk) -> larch_store::Result<larch_store::Salvaged> {
    Store::salvage(Arc::new(disk.clone()), Path::new(DIR), |_| Batch::default())
}

fn a_hundred_commits() -> MemoryDisk {
    let (disk, store) = new_store();
    (0..100).for_each(|n| set(&store.session().unwrap(), "n", data(n)).unwrap());
    disk.copy()
}

#[test]
fn salvage_loses_nothing_to_one_failed_read_or_to_a_disk_that_has_gone() {
    let disk = a_hundred_commits();
    disk.remove(Path::new("/store/head")).unwrap();
    for (read, failures) in (0..40).map(|read| (read, 1)).chain((0..5).map(|read| (read, u64::MAX))) {
        let disk = disk.copy();
        disk.fail_reads_after(read, failures);
        assert!(!salvage(&disk).is_ok_and(|salvaged| salvaged.lost_commits));
        let disk = disk.copy();
        salvage(&disk).unwrap();
        assert_eq!(open(&disk).unwrap().sequence().unwrap(), 100);
    }
}

#[test]
fn a_bad_sector_in_the_log_is_not_called_damage_and_salvage_keeps_the_file() {
    let disk = a_hundred_commits();
    let log = segments(&disk).remove(0);
    let bytes = disk.read(&log, u64::MAX).unwrap();
    disk.spoil(&log, 5000).unwrap();
    assert!(open(&disk).unwrap_err().is_failing_disk());
    let kept = salvage(&disk).unwrap().damaged_log.unwrap();
    open(&disk).unwrap();
    disk.heal();
    assert_eq!(disk.read(&kept, u64::MAX).unwrap(), bytes);
}

#[test]
fn a_tree_that_is_set_aside_stops_nothing_and_is_whole_once_it_reads_again() {
    let (disk, store) = new_store();
    let (name, contents) = (format!("{SET_ASIDE}day"), entries(0..60, 0));
    save(&store, &name, &contents).unwrap();
    save(&store, "garbage", &entries(0..10, 1)).unwrap();
    set(&store.session().unwrap(), "garbage", Record { trees: vec![Tree::EMPTY], ..Record::default() })
        .unwrap();
    store.collect().unwrap();
    drop(store);
    let (segment, mut found) = (segments(&disk).remove(0), 0);
    for offset in (0..disk.file_len(&segment).unwrap()).step_by(97) {
        let disk = disk.copy();
        disk.spoil(&segment, offset).unwrap();
        let store = open(&disk).unwrap();
        let verified = store.verify().unwrap();
        assert_eq!(verified.damaged, []);
        found += verified.set_aside.len();
        store.collect().unwrap();
        store.back_up(Path::new("/copy")).unwrap();
        disk.heal();
        assert_eq!(load(&store, &name).unwrap(), contents);
    }
    assert!(found > 50);
}
