//! Offsets and sizes have 64 bits on every processor. `.ci/platforms` runs these on one that has 32.

use std::sync::Arc;

use larch_store::{Access, Disk, Lock, MemoryDisk, Options, OsDisk, Store};

use crate::support::*;

#[test]
fn a_lock_is_on_its_own_byte_and_no_other() {
    let dir = tempfile::tempdir().unwrap();
    let [own, other] = [(); 2].map(|()| OsDisk.locks(&dir.path().join("lock"), Access::Create).unwrap());
    for byte in [1 << 31, (1 << 32) + 7, (1 << 62) - 1] {
        assert!(own.try_lock(byte, Lock::Exclusive).unwrap());
        assert!(!other.try_lock(byte, Lock::Shared).unwrap());
        assert!(other.is_held_by_another(0..1 << 62).unwrap());
        assert!(!other.is_held_by_another(0..byte).unwrap());
        assert!(!other.is_held_by_another(byte + 1..1 << 62).unwrap());
        own.unlock(byte).unwrap();
        assert!(!other.is_held_by_another(0..1 << 62).unwrap());
    }
}

#[test]
fn a_file_can_pass_four_gibibytes() {
    let dir = tempfile::tempdir().unwrap();
    let file = OsDisk.open(&dir.path().join("sparse"), Access::Create).unwrap();
    file.write_at(b"far", 1 << 32).unwrap();
    file.write_at(b"low", 0).unwrap();
    let mut found = [0; 3];
    file.read_exact_at(&mut found, 1 << 32).unwrap();
    assert_eq!((&found, file.size().unwrap()), (b"far", (1 << 32) + 3));
}

#[test]
fn a_cache_is_cut_down_to_what_can_be_addressed() {
    let options = Options { cache_bytes: 4 << 30, ..TINY };
    let store = Store::create_with(Arc::new(MemoryDisk::new()), DIR.as_ref(), options).unwrap();
    assert_eq!(store.options().cache_bytes, if usize::BITS == 32 { (1 << 30) - 1 } else { 4 << 30 });
}
