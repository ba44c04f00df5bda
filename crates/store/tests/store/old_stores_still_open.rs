//! A stored directory for each format. Never change one: add the next beside it.

use std::path::{Path, PathBuf};

use larch_store::{Access, Batch, Disk, MemoryDisk, OsDisk};
use larch_workload::{Kind, Workload};

use crate::support::*;

fn fixture(format: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/format-{format}"))
}

fn copy_store(from: &dyn Disk, from_dir: &Path, to: &dyn Disk, to_dir: &Path) {
    to.create_dir_all(&to_dir.join("segments")).unwrap();
    let segments =
        from.list(&from_dir.join("segments")).unwrap().into_iter().map(|name| format!("segments/{name}"));
    for name in segments.chain(["head".into()]) {
        let bytes = from.read(&from_dir.join(&name), u64::MAX).unwrap();
        to.open(&to_dir.join(name), Access::CreateNew).unwrap().write_at(&bytes, 0).unwrap();
    }
}

#[test]
fn format_1() {
    let disk = MemoryDisk::new();
    copy_store(&OsDisk, &fixture(1), &disk, Path::new(DIR));
    let store = open(&disk).unwrap();
    // Rehashing every node proves that each packing still decodes to the same bytes.
    assert_sound(&store);
    assert_eq!(load(&store, "parcels").unwrap().len(), 300);
    assert_eq!(load(&store, "small").unwrap().len(), 2);
    assert_eq!(store.session().unwrap().scan(b"record/").count(), 100);
    save(&store, "small", &entries(2..3, 0)).unwrap();
    store.collect().unwrap();
    assert_sound(&store);
}

/// A folded catalog, a bulk segment, a compacted log and a live log, with every packing.
#[test]
#[ignore = "run once, for a new format"]
fn write_the_fixture() {
    let (disk, store) = new_store();
    let parcels = Workload::new(Kind::Scattered, 300, 1).records(0..300);
    save(&store, "parcels", &parcels.map(|(key, value)| (key.into(), value.into())).collect()).unwrap();
    let mut batch = Batch::default();
    (0..100).for_each(|n| batch.set(format!("record/{n}"), data(n)));
    store.session().unwrap().commit(batch).unwrap();
    store.collect().unwrap();
    save(&store, "small", &entries(0..2, 0)).unwrap();
    copy_store(&disk, Path::new(DIR), &OsDisk, &fixture(1));
}
