//! While a commit waits for its sync, nobody reads it, and others queue for the next sync together.

use std::sync::{Arc, Barrier, Once, OnceLock};
use std::thread;

use larch_store::Store;

use crate::hooked_disk::HookedDisk;
use crate::support::*;

#[test]
fn to_threads_processes_and_newcomers() {
    let (disk, other) = new_store();
    let own = Arc::new(OnceLock::<Store>::new());
    let (_, store) = HookedDisk::open_store(&disk, {
        let (disk, own) = (disk.clone(), Arc::downgrade(&own));
        move || {
            for store in [own.upgrade().unwrap().get().unwrap(), &other, &open(&disk).unwrap()] {
                assert_eq!(store.session().unwrap().get(b"head").unwrap(), None);
            }
        }
    });
    own.set(store.clone()).unwrap();
    let before = disk.syncs();
    set(&store.session().unwrap(), "head", data(1)).unwrap();
    assert_eq!(disk.syncs(), before + SYNCS_OF_A_COMMIT);
    assert_eq!(store.session().unwrap().get(b"head").unwrap(), Some(data(1)));
}

#[test]
fn commits_that_arrive_during_a_sync_share_the_next() {
    let (disk, _first) = new_store();
    let (gate, once) = (Arc::new(Barrier::new(2)), Once::new());
    let (_, store) = HookedDisk::open_store(&disk, {
        let gate = gate.clone();
        move || once.call_once(|| (0..2).for_each(|_| _ = gate.wait()))
    });
    let (store, syncs) = (&store, disk.syncs());
    thread::scope(|scope| {
        let commit = |n: u64| {
            drop(scope.spawn(move || set(&store.session().unwrap(), &n.to_string(), data(n)).unwrap()))
        };
        commit(0);
        gate.wait();
        let operations = disk.operations();
        (1..=8).for_each(commit);
        while disk.operations() < operations + 8 {
            thread::yield_now();
        }
        // The last of them has written; once this has been through the same lock, it has finished appending.
        write(&store.session().unwrap(), larch_tree::Tree::EMPTY, &entries(0..1, 0)).unwrap();
        gate.wait();
    });
    assert_eq!((store.sequence().unwrap(), disk.syncs() - syncs), (9, 2 * SYNCS_OF_A_COMMIT));
}

/// Otherwise it would build on the record before, and then find the dead holder's commit in its way.
#[test]
fn but_the_next_holder_of_a_lock_sees_all_that_the_last_one_wrote() {
    for operations in 0..6 {
        let (disk, survivor) = new_store();
        let process = disk.process();
        let doomed = open(&process).unwrap();
        let turn = doomed.lock("head").unwrap();
        process.power_off_after(operations);
        set(&doomed.session().unwrap(), "head", data(1)).ok();
        process.kill();
        disk.power_off_after(1 << 60);
        drop(turn);

        let _turn = survivor.lock("head").unwrap();
        let (session, mut batch) = (survivor.session().unwrap(), larch_store::Batch::default());
        batch.expect("head", session.get(b"head").unwrap());
        batch.set("head", data(2));
        session.commit(batch).unwrap();
    }
}

/// Adds one to a count, and returns before that is durable.
fn count_ahead(store: &Store) -> larch_store::Result<larch_store::Appended> {
    let ((_turn, session), mut batch) = (store.lock_ahead("head")?, larch_store::Batch::default());
    let old = tree_of(&session, "head")?;
    batch.expect("head", session.get(b"head")?);
    batch.set("head", holding(write(&session, old, &entries([old.len() as u32], 0))?));
    session.append(batch)
}

#[test]
fn one_who_looks_ahead_builds_on_them_and_shares_their_sync() {
    let (disk, store) = new_store();
    let (other, syncs) = (open(&disk).unwrap(), disk.syncs());
    let [first, second, third] = [&store, &other, &store].map(|store| count_ahead(store).unwrap());
    assert_eq!((load(&store, "head").unwrap().len(), disk.syncs()), (0, syncs));
    [third, first, second].into_iter().for_each(|appended| appended.wait().unwrap());
    assert_eq!((load(&other, "head").unwrap(), disk.syncs()), (entries(0..3, 0), syncs + SYNCS_OF_A_COMMIT));
}

#[test]
fn a_collection_keeps_what_was_seen_ahead() {
    let (_, store) = new_store();
    let first = count_ahead(&store).unwrap();
    let (_turn, session) = store.lock_ahead("head").unwrap();
    first.wait().unwrap();
    remove(&store, "head").unwrap();
    store.collect().unwrap();
    assert_eq!(read(&session, tree_of(&session, "head").unwrap()).unwrap(), entries(0..1, 0));
}

#[test]
fn overlapping_commits_leave_a_prefix_wherever_power_fails() {
    const COUNT: u64 = 40;
    for operation in 0.. {
        let (disk, store) = new_store();
        disk.power_off_after(operation);
        let (mut acknowledged, mut waiting) = (0, None);
        // Each is appended before the one before it is awaited.
        while acknowledged < COUNT
            && let Ok(next) = count_ahead(&store)
            && let Ok(done) = waiting.replace(next).map(larch_store::Appended::wait).transpose()
        {
            acknowledged += u64::from(done.is_some());
        }
        disk.crash(operation);
        let store = open(&disk).unwrap();
        let held = load(&store, "head").unwrap();
        assert!(held.len() as u64 >= acknowledged && held == entries(0..held.len() as u32, 0));
        assert_sound(&store);
        if acknowledged == COUNT {
            break;
        }
    }
}
