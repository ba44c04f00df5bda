//! A small commit costs one sync of the log, and a process per commit leaves no trail of files.

use std::path::Path;
use std::sync::Arc;

use larch_store::{MemoryDisk, Store};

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
