//! Power fails, or a process is killed, at every write and sync of commits, rotation, collection and recovery.

use std::path::Path;
use std::sync::Arc;

use larch_store::{Error, MemoryDisk, Store};

use crate::script::*;
use crate::support::*;

#[test]
fn power_fails_at_every_operation() {
    for_each_operation(|operation| {
        let (disk, store) = new_store();
        disk.power_off_after(operation);
        let acknowledged = run_from(&store, 0);
        for seed in 0..4 {
            let disk = disk.copy();
            disk.crash(operation * 4 + seed);
            let store = open(&disk).unwrap();
            let held = assert_holds(&store, acknowledged);
            if seed == 0 {
                assert_eq!(run_from(&store, held), STEPS);
                disk.crash(operation);
                assert_holds(&open(&disk).unwrap(), STEPS);
            }
        }
    });
}

#[test]
fn power_fails_again_at_every_operation_of_recovery() {
    for_each_operation(|operation| {
        let (disk, store) = new_store();
        disk.power_off_after(operation);
        let acknowledged = run_from(&store, 0);
        // A copy is the same disk after a kill: the unsynced writes are still in memory.
        let disk = disk.copy();
        if operation % 2 == 0 {
            disk.crash(operation);
        }
        for second in 0.. {
            let disk = disk.copy();
            disk.power_off_after(second);
            let seen = open(&disk).and_then(|store| store.sequence());
            disk.crash(second + operation);
            let held = assert_holds(&open(&disk).unwrap(), acknowledged);
            if let Ok(seen) = seen {
                assert_eq!(held, seen, "what a reader saw must be what lasts");
                break;
            }
        }
    });
}

#[test]
fn a_survivor_carries_on_from_a_process_killed_at_every_operation() {
    for_each_operation(|operation| {
        let (disk, survivor) = new_store();
        let process = disk.process();
        let victim = open(&process).unwrap();
        disk.power_off_after(operation);
        let acknowledged = run_from(&victim, 0);
        process.kill();
        // Even an empty commit settles whatever the victim left.
        survivor.session().unwrap().commit(Default::default()).unwrap();
        let held = assert_holds(&survivor, acknowledged);
        let next = STEPS.min(held + 1);
        if next > held {
            run_step(&survivor, next).unwrap();
        }
        disk.crash(operation);
        assert_eq!(steps_held(&open(&disk).unwrap()), next);
    });
}

#[test]
fn creation_is_all_or_nothing() {
    for operation in 0.. {
        let disk = MemoryDisk::new();
        disk.power_off_after(operation);
        let finished = Store::create_with(Arc::new(disk.clone()), Path::new(DIR), TINY).is_ok();
        disk.crash(operation);
        let store = match open(&disk) {
            Err(Error::NotAStore(_)) if !finished => create(&disk),
            opened => opened.unwrap(),
        };
        run_step(&store, 1).unwrap();
        if finished {
            break;
        }
    }
}

/// Each commit seals segments that other threads are in the middle of writing.
#[test]
fn bulk_writers_on_many_threads_lose_nothing_that_they_committed() {
    let (disk, store) = new_store();
    let of = |writer: u32, round| entries(writer * 1000..writer * 1000 + 600, round);
    let name = |writer| format!("writer-{writer}");
    std::thread::scope(|scope| {
        for writer in 0..12 {
            let store = &store;
            scope.spawn(move || {
                (0..4).for_each(|round| _ = save(store, &name(writer), &of(writer, round)).unwrap())
            });
        }
    });
    disk.crash(0);
    let store = open(&disk).unwrap();
    assert_sound(&store);
    let session = store.session().unwrap();
    for writer in 0..12 {
        assert!(read(&session, tree_of(&session, &name(writer)).unwrap()).unwrap() == of(writer, 3));
    }
}
