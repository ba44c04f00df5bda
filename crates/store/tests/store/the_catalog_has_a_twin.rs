//! No peer has a store's records, so it keeps their tree twice.

use larch_store::{Access, Disk, MemoryDisk, Record, Store};

use crate::support::*;

fn records(store: &Store) -> Vec<(bytes::Bytes, Record)> {
    store.session().unwrap().scan(b"").collect::<Result<_, _>>().unwrap()
}

fn with_a_folded_catalog() -> (MemoryDisk, Store) {
    let (disk, store) = new_store();
    for (name, value) in entries(0..400, 0) {
        set(&store.session().unwrap(), str::from_utf8(&name).unwrap(), data(value.escape_ascii())).unwrap();
    }
    store.collect().unwrap();
    (disk, store)
}

#[test]
fn a_footer_that_hides_both_copies_is_made_again() {
    let (disk, store) = with_a_folded_catalog();
    let (expected, mut sealed) = (records(&store), segments(&disk));
    sealed.pop();
    let disk = disk.copy();
    for path in &sealed {
        disk.open(path, Access::Write)
            .unwrap()
            .write_at(&[0; 60], disk.file_len(path).unwrap() - 60)
            .unwrap();
    }
    let store = open(&disk).unwrap();
    assert!(store.session().unwrap().scan(b"").any(|record| record.is_err()));
    store.mend_catalog().unwrap();
    assert!(records(&store) == expected);
}

#[test]
fn damage_to_either_copy_hides_no_record_and_is_mended_from_the_other() {
    let (disk, store) = with_a_folded_catalog();
    let (expected, mut sealed, mut damaged) = (records(&store), segments(&disk), 0);
    // The current log has the greatest even number, and a bulk segment may have a greater one.
    let is_log = |path: &std::path::PathBuf| path.to_str().unwrap().ends_with(['0', '2', '4', '6', '8']);
    sealed.remove(sealed.iter().rposition(is_log).unwrap());
    let spots = |path| (0..disk.file_len(path).unwrap() * 9 / 10).step_by(1999).map(move |at| (path, at));
    for (path, at) in sealed.iter().map(|path| path.as_path()).flat_map(spots) {
        let disk: MemoryDisk = disk.copy();
        disk.open(path, Access::Write).unwrap().write_at(&[0xa5; 20], at).unwrap();
        let store = open(&disk).unwrap();
        let found = store.verify().unwrap().damaged;
        damaged += found.len();
        let place = |damage: &larch_store::Damage| damage.root.root().unwrap().place;
        if found.iter().all(|it| place(it) == place(&found[0])) {
            let session = store.session().unwrap();
            assert!(records(&store) == expected);
            assert!(
                expected.iter().all(|(name, record)| session.get(name).unwrap().as_ref() == Some(record))
            );
        }
        store.mend_catalog().unwrap();
        assert_sound(&store);
        assert!(records(&store) == expected);
        store.collect().unwrap();
    }
    assert!(damaged > 40, "{damaged}");
}
