//! A reader on a read-only mount takes no locks. It still sees every acknowledged commit, and none that is not durable.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use larch_store::{Error, MemoryDisk, Store};

use crate::hooked_disk::HookedDisk;
use crate::support::*;

#[test]
fn it_sees_each_commit_across_rotations_and_is_told_when_its_snapshot_is_collected() {
    let (disk, store) = new_store();
    let first = save(&store, "head", &entries(0..300, 0)).unwrap();
    store.collect().unwrap();
    let view = open(&disk.read_only_view()).unwrap();
    let old = view.session().unwrap();
    for version in 1..6 {
        save(&store, "head", &entries(0..300, version)).unwrap();
        assert_eq!(load(&view, "head").unwrap(), entries(0..300, version));
        store.collect().unwrap();
    }
    view.release_memory();
    assert!(matches!(read(&old, first), Err(Error::Outrun(_))));
}

#[test]
fn what_it_is_shown_survives_a_power_cut() {
    let (disk, store) = new_store();
    drop(store);
    let (send, checked) = std::sync::mpsc::channel();
    let watched = disk.clone();
    let look = move || {
        let sequence = |disk: &MemoryDisk| open(disk).unwrap().sequence().unwrap();
        let shown = sequence(&watched.read_only_view());
        let kept = (0..8).map(|seed| {
            let cut = watched.copy();
            cut.crash(seed);
            sequence(&cut)
        });
        send.send((shown, kept.min().unwrap())).unwrap();
    };
    let (_, store) = HookedDisk::open_store(&disk, look);
    (1..4).for_each(|n| set(&store.session().unwrap(), "n", data(n)).unwrap());
    let looks = Vec::from_iter(checked.try_iter());
    assert!(looks.len() >= 3 && looks.iter().all(|(shown, kept)| shown <= kept), "{looks:?}");
}

#[test]
fn a_tree_that_is_made_for_reading_is_written_only_if_it_is_committed() {
    let (disk, store) = new_store();
    let base = save(&store, "head", &entries(0..3000, 0)).unwrap();
    let (edits, mut expected) = (entries((0..3000).step_by(50), 1), entries(0..3000, 0));
    expected.extend(edits.clone());
    let (session, before) = (store.session_for_reading().unwrap(), disk.operations());
    let tree = write(&session, base, &edits).unwrap();
    assert_eq!(read(&session, tree).unwrap(), expected);
    assert_eq!(disk.operations(), before);

    let writer = store.session().unwrap();
    set(&writer, "same", holding(tree)).unwrap();
    set(&writer, "edited", holding(write(&writer, tree, &entries([1], 0)).unwrap())).unwrap();
    disk.crash(0);
    for name in ["same", "edited"] {
        assert_eq!(load(&open(&disk).unwrap(), name).unwrap(), expected);
    }
}

#[test]
fn it_opens_whenever_the_owner_changes_logs() {
    for nth_read in 0.. {
        let (disk, store) = new_store();
        save(&store, "head", &entries(0..20, 0)).unwrap();
        let reads = Arc::new(AtomicU64::new(0));
        let counted = reads.clone();
        let view = HookedDisk::before_reads(disk.read_only_view(), move || {
            if counted.fetch_add(1, Relaxed) == nth_read {
                save(&store, "head", &entries(0..20, 1)).unwrap();
                store.collect().unwrap();
            }
        });
        let opened = Store::open_with(view, Path::new(DIR), TINY);
        assert!(opened.is_ok(), "read {nth_read}: {:?}", opened.err());
        if reads.load(Relaxed) <= nth_read {
            break;
        }
    }
}
