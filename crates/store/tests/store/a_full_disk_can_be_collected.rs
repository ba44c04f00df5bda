//! A full disk gives a clear error, loses nothing, and leaves a way out.

use larch_store::Error;

use crate::support::*;

#[test]
fn whatever_filled_it() {
    for keys_per_save in [3, 40, 600] {
        for room in (150..700).step_by(23) {
            let (disk, store) = new_store();
            disk.set_capacity(Some(disk.used_bytes() + room * 1024));
            let mut expected = Contents::new();
            let error = (0..).find_map(|version| {
                let edits = entries(0..keys_per_save, version);
                save(&store, "head", &edits).map(|_| expected = edits).err()
            });
            assert!(matches!(error, Some(Error::Full)), "{error:?}");

            // Another program takes whatever is left.
            disk.set_capacity(Some(disk.used_bytes()));
            let collector = open(&disk).unwrap();
            assert_eq!(load(&collector, "head").unwrap(), expected);
            drop(store);
            assert!(collector.collect().unwrap().freed_bytes > 0);
            save(&collector, "small", &entries(0..3, 0)).unwrap();
            disk.crash(room);
            assert_eq!(load(&open(&disk).unwrap(), "head").unwrap(), expected);
        }
    }
}

#[test]
fn live_data_can_be_let_go() {
    for keys in [10, 400] {
        let (disk, store) = new_store();
        disk.set_capacity(Some(disk.used_bytes() + (900 << 10)));
        let saved =
            (0..).take_while(|n| save(&store, &format!("tag/{n}"), &entries(0..keys, *n)).is_ok()).count();
        disk.set_capacity(Some(disk.used_bytes()));
        // Every other one, so that segments must be rewritten and not just removed.
        let mut batch = larch_store::Batch::default();
        (0..saved).step_by(2).take(30).for_each(|n| batch.remove(format!("tag/{n}")));
        store.session().unwrap().commit(batch).unwrap();
        assert!(store.collect().unwrap().freed_bytes > 30 << 10);
        assert_eq!(load(&store, "tag/1").unwrap(), entries(0..keys, 1));
        assert_sound(&store);
    }
}
