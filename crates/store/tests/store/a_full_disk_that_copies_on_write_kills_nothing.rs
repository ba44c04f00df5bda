//! On Btrfs or ZFS, a full disk can refuse any change to the pages that a store's processes share.

use larch_store::Error;

use crate::script::*;
use crate::support::*;

#[test]
fn each_refusal_is_an_error_after_which_any_process_carries_on() {
    let (disk, store) = new_store();
    let before = disk.page_writes();
    assert_eq!(run_from(&store, 0), STEPS);
    let mut refusals = 0;
    for write in 0..disk.page_writes() - before {
        let (disk, store) = new_store();
        let other = open(&disk.process()).unwrap();
        disk.fail_page_writes_after(write, if write % 3 == 0 { 1 } else { u64::MAX });
        let failed = (1..=STEPS).find_map(|step| Some((step, run_step(&store, step).err()?)));
        let Some((step, error)) = failed else {
            assert_eq!(steps_held(&other), STEPS);
            continue;
        };
        refusals += 1;
        assert_holds(&store, step - 1);

        disk.fail_page_writes_after(0, 0);
        let next = if write % 2 == 0 { &store } else { &other };
        next.session().unwrap().commit(Default::default()).unwrap();
        let held = assert_holds(next, step - 1);
        assert!(
            matches!(
                (&error, held == step),
                (Error::OutcomeUnknown(_), _) | (Error::Full, false) | (Error::Io(_), false)
            ),
            "{error}"
        );
        assert_eq!(run_from(next, held), STEPS);
        disk.crash(write);
        assert_eq!(steps_held(&open(&disk).unwrap()), STEPS);
    }
    assert!(refusals > 50);
}

#[test]
fn a_reader_whose_pin_is_refused_keeps_its_snapshot() {
    for is_same_process in [false, true] {
        let (disk, store) = new_store();
        let reader = if is_same_process { store.clone() } else { open(&disk.process()).unwrap() };
        let tree = save(&store, "head", &entries(0..700, 0)).unwrap();
        disk.fail_page_writes_after(0, u64::MAX);
        let session = reader.session().unwrap();
        disk.fail_page_writes_after(0, 0);

        remove(&store, "head").unwrap();
        store.collect().unwrap();
        assert_eq!(read(&session, tree).unwrap(), entries(0..700, 0));
        drop(session);
        assert!(store.collect().unwrap().removed_segments > 0);
    }
}
