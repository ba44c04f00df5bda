//! Whatever bytes a file holds, the store gives the right answer or an error. It never goes back in time.

use std::path::Path;

use larch_store::{Access, Disk, Error, MemoryDisk, Result, Scrub};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::script::{STEPS, run_from};
use crate::support::*;

fn everything(disk: &MemoryDisk) -> Result<(Vec<(bytes::Bytes, larch_store::Record)>, Contents)> {
    let store = open(disk)?;
    let _ = (store.verify(), store.scrub(&mut Scrub::default(), u64::MAX), store.usage(), store.collect());
    Ok((store.session()?.scan(b"").collect::<Result<_>>()?, load(&store, "head")?))
}

#[test]
fn flipped_cut_extended_and_swapped_files() {
    let (disk, store) = new_store();
    assert_eq!(run_from(&store, 0), STEPS);
    drop(store);
    let expected = everything(&disk.copy()).unwrap();
    let files = disk.files();
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let mut refusals = 0;
    for (path, round) in files.iter().flat_map(|path| (0..60).map(move |round| (path, round))) {
        let disk = disk.copy();
        let file = disk.open(path, Access::Write).unwrap();
        let size = file.size().unwrap();
        let anywhere = rng.random_range(0..=size);
        let other = disk.read(&files[rng.random_range(0..files.len())], u64::MAX).unwrap();
        match round % 6 {
            0 | 1 => disk.flip(path, anywhere),
            2 => disk.flip(path, size.saturating_sub(rng.random_range(0..200))),
            3 => file.write_at(&rng.random::<[u8; 32]>(), anywhere),
            4 => file.set_len(rng.random_range(0..=size * 2)),
            _ => file.write_at(&other, 0),
        }
        .unwrap();
        match everything(&disk) {
            Ok(found) => assert!(found == expected, "{path:?} in round {round}"),
            Err(error) => {
                assert!(error.is_damage(), "{error}");
                refusals += 1;
            }
        }
    }
    assert!(refusals > 50);
}

#[test]
fn rot_in_any_byte_of_the_log_never_passes_for_a_torn_write() {
    let (disk, store) = new_store();
    (1..=3).for_each(|n| set(&store.session().unwrap(), "head", data(n)).unwrap());
    // The store stays open, so each copy is what a killed process would leave.
    for offset in 0..400 {
        let disk = disk.copy();
        disk.flip(&segments(&disk)[0], offset).unwrap();
        match open(&disk) {
            Ok(store) => assert_eq!(store.session().unwrap().get(b"head").unwrap(), Some(data(3))),
            Err(error) => assert!(matches!(error, Error::Corrupt { .. } | Error::NeedsSalvage { .. })),
        }
    }
}

#[test]
fn a_newer_format_is_refused_untouched() {
    let (disk, store) = new_store();
    drop(store);
    let path = Path::new(DIR).join("head");
    let mut head = b"larchdb\n\x04\0\0\0 whatever comes next".to_vec();
    head.extend(xxhash_rust::xxh3::xxh3_64(&head).to_le_bytes());
    disk.open(&path, Access::Write).unwrap().write_at(&head, 0).unwrap();
    let before = disk.operations();
    assert!(matches!(open(&disk), Err(Error::NewerFormat(4))));
    assert_eq!(disk.operations(), before);
}

#[test]
fn a_folder_called_segments_does_not_make_a_directory_ours() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::create_dir(dir.path().join("segments")).unwrap();
    std::fs::write(dir.path().join("reserve"), "the boundary of a nature reserve").unwrap();
    let created = larch_store::Store::create(std::sync::Arc::new(larch_store::OsDisk), dir.path());
    assert!(matches!(created, Err(larch_store::Error::NotEmpty(_))));
}
