//! Collection finishes, and breaks nothing, while other threads and processes never pause.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use larch_store::{Batch, Store};

use crate::hooked_disk::HookedDisk;
use crate::support::*;

/// Runs `step` on each store in a loop, while one more process collects `collections` times.
fn while_collecting(
    stores: &[Store],
    collector: &Store,
    collections: u32,
    step: impl Fn(&Store, usize, u64) + Sync,
) {
    let (done, step) = (&AtomicBool::new(false), &step);
    thread::scope(|scope| {
        for (index, store) in stores.iter().enumerate() {
            scope.spawn(move || {
                (1..).take_while(|_| !done.load(Relaxed)).for_each(|round| step(store, index, round))
            });
        }
        let outcome = (0..collections).try_for_each(|_| collector.collect().map(drop));
        done.store(true, Relaxed);
        outcome.unwrap();
    });
    assert_sound(collector);
}

#[test]
fn writers_read_back_what_they_saved() {
    let (disk, store) = new_store();
    let writers = [store.clone(), store.clone(), open(&disk).unwrap()];
    while_collecting(&writers, &open(&disk).unwrap(), 150, |store, writer, round| {
        let (name, edits) = (format!("head/{writer}"), entries(0..[2, 30, 300][round as usize % 3], round));
        save(store, &name, &edits).unwrap();
        let saved = load(store, &name).unwrap();
        assert!(edits.iter().all(|(key, value)| saved[key] == value));
    });
}

#[test]
fn a_tree_that_moves_between_a_pin_a_session_and_a_head_is_always_seen() {
    let (disk, store) = new_store();
    let tree = save(&store, "head", &entries(0..500, 0)).unwrap();
    while_collecting(std::slice::from_ref(&store), &open(&disk).unwrap(), 500, |store, _, _| {
        let mut batch = Batch::default();
        batch.remove("head");
        batch.set("pin", holding(tree));
        store.session().unwrap().commit(batch).unwrap();
        let session = store.session().unwrap();
        remove(store, "pin").unwrap();
        set(&session, "head", holding(tree)).unwrap();
    });
    assert_eq!(load(&store, "head").unwrap(), entries(0..500, 0));
}

#[test]
fn open_files_are_bounded_and_replaced_ones_are_closed() {
    let (disk, store) = new_store();
    (0..250).for_each(|n| _ = save(&store, &format!("tag/{n}"), &entries(0..200, n)).unwrap());
    assert!(segments(&disk).len() > 250);
    let (hooked, reader) = HookedDisk::open_store(&disk, || ());
    assert_sound(&reader);
    (0..100).for_each(|n| drop(reader.lock(&format!("lock/{n}")).unwrap()));
    assert!(hooked.open_files() < 180, "{}", hooked.open_files());

    remove(&store, "tag/0").unwrap();
    store.collect().unwrap();
    reader.sequence().unwrap();
    assert!(hooked.open_files() < 50);
}
