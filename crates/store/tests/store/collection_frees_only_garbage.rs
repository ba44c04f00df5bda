//! Collection frees what nothing reaches, and keeps what any record or any process's session does.

use std::cell::Cell;

use larch_store::{Batch, Disk, Leeway, Progress, Stage};
use larch_tree::Tree;

use crate::support::*;

#[test]
fn nights_of_scattered_edits_stay_within_half_again_of_the_live_data() {
    let (_, store) = new_store();
    let mut expected = entries(0..10_000, 0);
    save(&store, "head", &expected).unwrap();
    store.collect().unwrap();
    let live = store.usage().unwrap().disk_bytes;
    for night in 1..=30 {
        let edits = entries((0..40).map(|n| (n * 7919 + night * 104_729) % 10_000), night.into());
        save(&store, "head", &edits).unwrap();
        expected.extend(edits);
        let before = store.usage().unwrap();
        assert!(before.written_since_collection > 0);
        store.collect().unwrap();
        assert!(store.usage().unwrap().disk_bytes < live * 3 / 2);
    }
    assert_eq!(load(&store, "head").unwrap(), expected);
    assert_sound(&store);
}

#[test]
fn large_values_live_and_die_with_their_leaf() {
    let (_, store) = new_store();
    let large: Vec<u8> = entries(0..2000, 0).into_values().flatten().collect();
    let contents = Contents::from([("large".into(), large.into())]);
    save(&store, "head", &contents).unwrap();
    store.collect().unwrap();
    assert_eq!(load(&store, "head").unwrap(), contents);
    remove(&store, "head").unwrap();
    assert!(store.collect().unwrap().freed_bytes > 200_000);
}

#[test]
fn a_session_of_another_process_keeps_its_snapshot_and_no_more() {
    let (disk, store) = new_store();
    let other = open(&disk).unwrap();
    save(&store, "head", &entries(0..2000, 0)).unwrap();
    let one_version = store.usage().unwrap().disk_bytes;
    let session = other.session().unwrap();
    for version in 1..10 {
        save(&store, "head", &entries(0..2000, version)).unwrap();
        store.collect().unwrap();
    }
    assert!(store.usage().unwrap().disk_bytes < 4 * one_version);
    assert_eq!(read(&session, tree_of(&session, "head").unwrap()).unwrap(), entries(0..2000, 0));
    drop(session);
    assert!(store.collect().unwrap().freed_bytes > one_version / 2);
}

#[test]
fn it_may_run_between_the_last_write_and_the_commit() {
    for keys in [10, 2000] {
        let (disk, store) = new_store();
        let collector = open(&disk).unwrap();
        let session = store.session().unwrap();
        // The session's writes then land in a later log than its snapshot.
        set(&collector.session().unwrap(), "other", data(1)).unwrap();
        collector.collect().unwrap();
        let tree = write(&session, Tree::EMPTY, &entries(0..keys, 0)).unwrap();
        collector.collect().unwrap();
        store.collect().unwrap();
        set(&session, "head", holding(tree)).unwrap();
        disk.crash(0);
        assert_eq!(load(&open(&disk).unwrap(), "head").unwrap(), entries(0..keys, 0));
    }
}

#[test]
fn a_tree_that_only_a_session_holds_can_become_a_record_again() {
    let (disk, store) = new_store();
    let tree = save(&store, "old", &entries(0..2000, 0)).unwrap();
    // Enough records that the tree is found through the folded catalog.
    let mut batch = Batch::default();
    (0..600).for_each(|n| batch.set(format!("filler/{n}"), data(n)));
    store.session().unwrap().commit(batch).unwrap();
    store.collect().unwrap();
    let session = store.session().unwrap();
    remove(&store, "old").unwrap();
    open(&disk).unwrap().collect().unwrap();
    set(&session, "new", holding(tree)).unwrap();
    drop(session);
    store.collect().unwrap();
    assert_eq!(load(&store, "new").unwrap(), entries(0..2000, 0));
}

#[test]
fn what_a_killed_process_left_is_removed() {
    let (disk, store) = new_store();
    let process = disk.process();
    let session = open(&process).unwrap().session().unwrap();
    write(&session, Tree::EMPTY, &entries(0..5000, 0)).unwrap();
    store.collect().unwrap();
    assert!(segments(&disk).len() > 3);
    process.kill();
    store.collect().unwrap();
    assert_eq!(segments(&disk).len(), 1);
}

#[test]
fn an_error_while_marking_removes_nothing() {
    let (disk, store) = new_store();
    save(&store, "head", &entries(0..3000, 0)).unwrap();
    save(&store, "garbage", &entries(0..3000, 1)).unwrap();
    let root = tree_of(&store.session().unwrap(), "head").unwrap().root().unwrap();
    remove(&store, "garbage").unwrap();
    disk.remove(format!("{DIR}/segments/{:010}", root.place.0 >> 20).as_ref()).unwrap();
    store.release_memory();
    let before = segments(&disk);
    assert!(store.collect().unwrap_err().is_damage());
    assert!(before.iter().all(|segment| segments(&disk).contains(segment)));
}

/// The largest size after any of 100 nights, and what they copied for each byte that they wrote.
fn age(free_room: Option<u64>, leeway: Leeway) -> (f64, f64) {
    let (disk, store) = new_store();
    save(&store, "head", &entries(0..30_000, 0)).unwrap();
    store.collect().unwrap();
    let live = store.usage().unwrap().disk_bytes;
    let (mut largest, mut written, mut copied) = (0, 0, 0);
    for night in 1..=100 {
        disk.set_capacity(None);
        let keys = (0..120).map(|n| (n * 7919 + night * 104_729) % 30_000);
        save(&store, "head", &entries(keys, night.into())).unwrap();
        written += store.usage().unwrap().written_since_collection;
        disk.set_capacity(free_room.map(|room| disk.used_bytes() + room));
        let to_copy = Cell::new(0);
        let note = |it: Progress| to_copy.set(if it.stage == Stage::Compacting { it.total } else { 0 });
        store.collect_with(larch_store::Collection { leeway, ..Default::default() }, Some(&note)).unwrap();
        copied += to_copy.get();
        largest = largest.max(store.usage().unwrap().disk_bytes);
    }
    (largest as f64 / live as f64, copied as f64 / written as f64)
}

#[test]
fn the_size_after_each_night_levels_off_for_little_copying() {
    let (size, copied) = age(None, Leeway::Narrow);
    assert!(size < 1.26 && copied < 0.4, "{size} of the live data, copying {copied} times what was written");
}

#[test]
fn a_disk_that_is_nearly_full_keeps_less_that_is_dead() {
    // Room for any one segment, and for a tenth of the live data.
    for leeway in [Leeway::Narrow, Leeway::Wide] {
        let (size, _) = age(Some(300 << 10), leeway);
        assert!(size < 7.0 / 6.0, "{size} of the live data");
    }
}

#[test]
fn a_wide_leeway_takes_at_most_twice_the_room_and_copies_far_less() {
    let (size, copied) = age(None, Leeway::Wide);
    assert!(size < 2.01 && copied < 0.07, "{size} of the live data, copying {copied} times what was written");
}

#[test]
fn versions_that_share_most_of_a_large_tree_are_each_kept_whole() {
    let (_, store) = new_store();
    let session = store.session().unwrap();
    let mut tree = write(&session, Tree::EMPTY, &entries(0..300_000, 0)).unwrap();
    let mut batch = Batch::default();
    for version in 1..=40 {
        let keys = (0..300).map(|n| (n * 7919 + version * 104_729) % 300_000);
        tree = write(&session, tree, &entries(keys, version.into())).unwrap();
        if version % 2 == 0 {
            batch.set(format!("version/{version}"), holding(tree));
        }
    }
    session.commit(batch).unwrap();
    drop(session);
    let before = store.verify().unwrap();
    assert!(before.nodes > 2 * 8192, "{} nodes take too few rounds of the walk", before.nodes);
    assert_eq!(store.collect().unwrap().live_nodes, before.nodes);
    store.release_memory();
    assert_eq!(store.verify().unwrap(), before);
    assert_eq!(load(&store, "version/40").unwrap().len(), 300_000);
}

#[test]
fn an_idle_reader_lets_go_of_the_files_that_a_collection_has_removed() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, path) = (|| std::sync::Arc::new(larch_store::OsDisk), dir.path().join("store"));
    let store = larch_store::Store::create_with(disk(), &path, TINY).unwrap();
    save(&store, "head", &entries(0..3000, 0)).unwrap();
    store.collect().unwrap();
    let idle = larch_store::Store::open_with(disk(), &path, TINY).unwrap();
    assert_eq!(load(&idle, "head").unwrap().len(), 3000);
    save(&store, "head", &entries(0..3000, 1)).unwrap();
    assert!(store.collect().unwrap().freed_bytes > 0);

    let removed_yet_open = || {
        let open =
            std::fs::read_dir("/proc/self/fd").unwrap().filter_map(|it| it.ok()?.path().read_link().ok());
        open.filter(|it| it.starts_with(&path) && !it.exists()).count()
    };
    // It keeps only the log that it had reached.
    let mut looks = (0..6000).map(|_| std::thread::sleep(std::time::Duration::from_millis(10)));
    assert!(looks.any(|()| removed_yet_open() <= 1), "{} files", removed_yet_open());
}
