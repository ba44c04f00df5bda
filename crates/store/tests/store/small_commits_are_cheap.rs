//! A small commit costs one sync of the log, and a process per commit leaves no trail of files.

use std::path::Path;
use std::sync::Arc;

use larch_store::{Disk, MemoryDisk, Store};

use crate::support::*;

fn with_default_sizes(disk: &MemoryDisk) -> Store {
    Store::open(Arc::new(disk.clone()), Path::new(DIR)).unwrap()
}

#[test]
fn a_process_that_saves_once_syncs_the_log_once_and_adds_no_file() {
    let (disk, store) = new_store();
    save(&store, "head", &entries(0..1000, 0)).unwrap();
    drop(store);
    let files = disk.files();
    for key in 0..100 {
        let before = disk.syncs();
        save(&with_default_sizes(&disk), "head", &entries([key], 1)).unwrap();
        assert_eq!(disk.syncs() - before, SYNCS_OF_A_COMMIT);
    }
    assert_eq!(disk.files(), files);
}

#[test]
fn a_process_that_only_reads_writes_nothing() {
    let (disk, store) = new_store();
    save(&store, "head", &entries(0..100, 0)).unwrap();
    drop(store);
    let before = disk.operations();
    assert_eq!(load(&open(&disk).unwrap(), "head").unwrap(), entries(0..100, 0));
    assert_eq!(disk.operations(), before);
}

#[test]
fn a_process_that_saves_once_reads_the_log_once() {
    let disk = new_store().0;
    let store = with_default_sizes(&disk);
    (0..10).for_each(|version| _ = save(&store, "head", &entries(0..2500, version)).unwrap());
    drop(store);
    let (length, before) = (disk.file_len(&segments(&disk)[0]).unwrap(), disk.reads());
    save(&with_default_sizes(&disk), "head", &entries([0], 10)).unwrap();
    assert!(length > 2 << 20 && disk.reads() - before < length / 60_000 + 40);
}
