//! Adopting shares bulk data, keeps the two stores independent, and leaks no record.

use std::path::Path;
use std::sync::Arc;

use larch_store::{Disk, MemoryDisk, Store};
use larch_tree::Tree;

use crate::support::*;

fn adopt(disk: &MemoryDisk, tree: Tree) -> larch_store::Result<Store> {
    Store::adopt(Arc::new(disk.clone()), Path::new(DIR), Path::new("/copy"), &[tree], b"base")
}

#[test]
fn each_store_goes_its_own_way() {
    let (disk, source) = new_store();
    let tree = save(&source, "head", &entries(0..40_000, 0)).unwrap();
    let before = disk.used_bytes();
    let copy = adopt(&disk, tree).unwrap();
    assert!(disk.used_bytes() - before < before / 4);

    save(&source, "head", &entries(0..40_000, 1)).unwrap();
    source.collect().unwrap();
    assert_eq!(load(&copy, "base").unwrap(), entries(0..40_000, 0));
    save(&copy, "base", &entries(0..40_000, 2)).unwrap();
    copy.collect().unwrap();
    disk.crash(0);
    assert_eq!(load(&open(&disk).unwrap(), "head").unwrap(), entries(0..40_000, 1));
    let copy = Store::open(Arc::new(disk.clone()), Path::new("/copy")).unwrap();
    assert_eq!(load(&copy, "base").unwrap(), entries(0..40_000, 2));
}

#[test]
fn a_shared_segment_is_not_rewritten_for_a_small_gain() {
    let (disk, source) = new_store();
    let copy = adopt(&disk, save(&source, "head", &entries(0..5000, 0)).unwrap()).unwrap();
    save(&copy, "base", &entries((0..5000).step_by(60), 1)).unwrap();
    let before = disk.used_bytes();
    copy.collect().unwrap();
    assert!(disk.used_bytes() < before + before / 10);
    assert_sound(&copy);
}

#[test]
fn no_record_of_the_source_comes_along() {
    let (disk, source) = new_store();
    let secret = "the source's own signing key";
    set(&source.session().unwrap(), "identity", data(secret)).unwrap();
    let copy = adopt(&disk, save(&source, "head", &entries(0..2000, 0)).unwrap()).unwrap();
    assert_eq!(copy.session().unwrap().scan(b"").count(), 1);
    for path in disk.files().iter().filter(|path| path.starts_with("/copy")) {
        let bytes = disk.read(path, u64::MAX).unwrap();
        assert!(!bytes.windows(secret.len()).any(|window| window == secret.as_bytes()), "{path:?}");
    }
}

#[test]
fn a_crash_leaves_a_whole_store_or_none() {
    let (disk, source) = new_store();
    let tree = save(&source, "head", &entries(0..600, 0)).unwrap();
    drop(source);
    for step in 0.. {
        let disk = disk.copy();
        disk.power_off_after(step);
        let finished = adopt(&disk, tree).is_ok();
        disk.crash(step);
        let copy = match Store::open(Arc::new(disk.clone()), Path::new("/copy")) {
            Err(larch_store::Error::NotAStore(_)) if !finished => adopt(&disk, tree),
            opened => opened,
        };
        assert_eq!(load(&copy.unwrap(), "base").unwrap(), entries(0..600, 0));
        if finished {
            break;
        }
    }
}

#[test]
fn a_seed_with_a_damaged_or_missing_node_leaves_no_store() {
    let (disk, source) = new_store();
    save(&source, "head", &entries(0..2000, 0)).unwrap();
    let tree = save(&source, "head", &entries(0..3, 1)).unwrap();
    source.collect().unwrap();
    let mut refusals = 0;
    for (path, is_removed) in segments(&disk).iter().flat_map(|path| [(path, false), (path, true)]) {
        let disk = disk.copy();
        if is_removed { disk.remove(path) } else { disk.flip(path, disk.file_len(path).unwrap() / 3) }
            .unwrap();
        match adopt(&disk, tree) {
            Ok(copy) => assert_sound(&copy),
            Err(error) => {
                assert!(error.is_damage(), "{error}");
                let opened = Store::open(Arc::new(disk.clone()), Path::new("/copy"));
                assert!(matches!(opened, Err(larch_store::Error::NotAStore(_))));
                refusals += 1;
            }
        }
    }
    assert!(refusals > segments(&disk).len());
}
