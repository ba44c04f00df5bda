//! One write or sync fails. A failed sync leaves pages readable that never reach the disk.

use larch_store::Error;

use crate::script::*;
use crate::support::*;

#[test]
fn the_same_process_recovers_before_it_acknowledges_more() {
    for_each_operation(|operation| {
        let (disk, store) = new_store();
        disk.fail_after(operation);
        let acknowledged = run_from(&store, 0);
        store.session().unwrap().commit(Default::default()).unwrap();
        let held = assert_holds(&store, acknowledged);
        let after_one_more = STEPS.min(held + 1);
        if held < STEPS {
            run_step(&store, held + 1).unwrap();
        }
        disk.crash(operation);
        assert_eq!(steps_held(&open(&disk).unwrap()), after_one_more);
    });
}

#[test]
fn a_clean_shutdown_does_not_make_the_store_look_sound() {
    for_each_operation(|operation| {
        let (disk, store) = new_store();
        disk.fail_after(operation);
        let acknowledged = run_from(&store, 0);
        drop(store);
        disk.kill();
        let seen = assert_holds(&open(&disk).unwrap(), acknowledged);
        disk.crash(operation);
        assert_eq!(steps_held(&open(&disk).unwrap()), seen);
    });
}

#[test]
fn a_commit_may_be_retried_with_the_nodes_that_it_wrote() {
    for keys in [5, 200] {
        for operation in 0..6 {
            let (disk, store) = new_store();
            let session = store.session().unwrap();
            let tree = write(&session, larch_tree::Tree::EMPTY, &entries(0..keys, 0)).unwrap();
            disk.fail_after(operation);
            if let Err(error) = set(&session, "head", holding(tree)) {
                assert!(error.to_string().starts_with("disk error"));
                set(&session, "head", holding(tree)).unwrap();
            }
            disk.crash(operation);
            assert_eq!(load(&open(&disk).unwrap(), "head").unwrap(), entries(0..keys, 0));
        }
    }
}

/// The failed sync may lose the cut that ends the log at its footer, and the second seal sees no need for one.
#[test]
fn a_log_that_is_sealed_at_the_second_try_keeps_its_footer() {
    for keys in 1..20 {
        for operation in 0..20 {
            let (disk, store) = new_store();
            disk.crash(keys.into());
            drop(store);
            let store = open(&disk).unwrap();
            save(&store, "head", &entries(0..keys, 0)).unwrap();
            disk.fail_after(operation);
            if store.collect().is_err() {
                store.collect().unwrap();
                disk.crash(operation);
                assert_eq!(load(&open(&disk).unwrap(), "head").unwrap(), entries(0..keys, 0));
            }
        }
    }
}

#[test]
fn a_failed_commit_that_takes_effect_has_said_that_it_might() {
    let unknown = std::cell::Cell::new(0);
    for_each_operation(|operation| {
        let (disk, store) = new_store();
        disk.fail_after(operation);
        let failed = (1..=STEPS).find_map(|step| Some((step, run_step(&store, step).err()?)));
        match failed {
            Some((_, Error::OutcomeUnknown(_))) => unknown.set(unknown.get() + 1),
            Some((step, _)) => {
                store.check_log().unwrap();
                assert_eq!(steps_held(&store), step - 1);
            }
            None => {}
        }
    });
    assert!(unknown.get() >= STEPS);
}

/// The system may drop the pages that it failed to write before anyone can write them again.
#[test]
fn a_process_that_has_lost_unsynced_writes_carries_on_or_asks_to_be_restarted() {
    let mut restarts = 0;
    for operation in 0..60 {
        let disk = new_store().0;
        let dropping = disk.clone();
        let (_, store) =
            crate::hooked_disk::HookedDisk::open_store_with(&disk, || (), move || dropping.drop_caches());
        disk.fail_after(operation);
        let acknowledged = run_from(&store, 0);
        let store = match store.check_log() {
            Err(Error::Corrupt { .. }) => {
                restarts += 1;
                drop(store);
                open(&disk).unwrap()
            }
            checked => checked.map(|()| store).unwrap(),
        };
        assert_eq!(run_from(&store, assert_holds(&store, acknowledged)), STEPS);
        disk.crash(operation);
        assert_eq!(steps_held(&open(&disk).unwrap()), STEPS);
    }
    assert!(restarts > 0);
}

/// Each process inherits a mark that was never synced, and writes it again with its own frames.
#[test]
fn processes_that_save_once_each_lose_nothing_to_a_failure_and_dropped_pages() {
    for operation in 0..40 {
        let (disk, mut confirmed) = (new_store().0, Vec::new());
        disk.fail_after(operation);
        for key in 0..8 {
            let dropping = disk.clone();
            let store =
                crate::hooked_disk::HookedDisk::open_store_with(&disk, || (), move || dropping.drop_caches())
                    .1;
            confirmed.extend(save(&store, "head", &entries([key], 0)).map(|_| key));
        }
        disk.crash(operation);
        let held = load(&open(&disk).unwrap(), "head").unwrap();
        assert!(confirmed.len() >= 7);
        assert!(entries(confirmed, 0).iter().all(|(key, value)| held[key] == value));
    }
}
