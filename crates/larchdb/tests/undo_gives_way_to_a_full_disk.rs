//! With the default settings, collecting a disk that undo has filled makes room.
#![allow(clippy::unwrap_used)]

mod support;

use larch_store::MemoryDisk;
use larchdb::ErrorKind;
use rand::{RngCore, SeedableRng};
use support::*;

#[test]
fn one_key_overwritten_until_the_disk_is_full_can_be_saved_again() {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(24 << 20));
    let replica = in_memory(&disk);
    let (mut random, mut saved) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), Vec::new());
    for size in [300_000, 5_000] {
        let mut value = vec![0; size];
        let error = loop {
            random.fill_bytes(&mut value);
            match home(&replica).put("photo", &value) {
                Ok(_) => saved.clone_from(&value),
                Err(error) => break error,
            }
        };
        assert_eq!(error.kind(), ErrorKind::Disk);
    }
    replica.gc().unwrap();
    assert_eq!(main_of(&replica).get("photo").unwrap().unwrap(), saved);
    home(&replica).put("photo", vec![1; 300_000]).unwrap();
}
