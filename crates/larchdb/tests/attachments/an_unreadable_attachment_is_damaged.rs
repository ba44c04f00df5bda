//! Nobody vouches for a file that the disk cannot read, and a peer mends it.
#![allow(clippy::unwrap_used)]

use larch_store::{Disk, MemoryDisk};
use larchdb::ErrorKind;

use crate::support::photos::{PHOTO, attach, file_of, flip, has, read, status};
use crate::support::{Fleet, eventually, home, in_memory, noise, serve};

#[test]
fn a_bad_sector_is_damage_and_is_mended_in_a_new_file() {
    let disk = MemoryDisk::new();
    let depot = in_memory(&disk);
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() };
    let crew = fleet.van("van-1");
    let photo = attach(&crew, "photo", 1);
    fleet.sync(&crew);
    let file = disk.files().into_iter().find(|it| it.ends_with(photo.id.to_string())).unwrap();
    let in_label = disk.file_len(&file).unwrap() - 10;
    for (offset, kind) in [(100_000, ErrorKind::Damaged), (in_label, ErrorKind::Peer)] {
        let before = disk.identity(&file).unwrap();
        disk.spoil(&file, offset).unwrap();
        assert_eq!(read(&fleet.depot, &photo, None).unwrap_err().kind(), kind);
        assert_eq!(status(&fleet.depot).damaged, 1);

        fleet.sync(&crew);
        assert!(read(&fleet.depot, &photo, None).unwrap() == noise(1, PHOTO));
        assert_ne!(disk.identity(&file).unwrap(), before);
    }
}

#[test]
fn verify_reads_each_attachment_once_while_their_records_move() {
    let fleet = Fleet::with_keys(1);
    let second = fleet.join("depot-2", larchdb::Role::Depot);
    attach(&second, "photo", 1);
    let once = std::sync::Once::new();
    let hand_over = |progress: larch_store::Progress| {
        if progress.total == PHOTO as u64 {
            once.call_once(|| _ = crate::support::photos::round(&second, &fleet.depot));
        }
    };
    assert_eq!(second.verify_observed(Some(&hand_over)).unwrap().attachments.sound.count, 1);
    assert_eq!(status(&second).kept.count, 1);
}

#[test]
fn a_served_van_gets_round_a_copy_whose_only_piece_is_damaged() {
    let fleet = Fleet::with_keys(1);
    let photo = home(&fleet.depot).attach("photo", &noise(1, 20_000)[..]).unwrap().0;
    let (second, van) = (fleet.join("depot-2", larchdb::Role::Depot), fleet.van("van"));
    let _second = serve(&second, &[&fleet.served.address]);
    eventually("both depots have it", || has(&second, &photo));
    flip(&file_of(&fleet.depot, &photo), 5000);
    let _van = serve(&van, &[&fleet.served.address]);
    assert!(van.wait(larchdb::Goal::Current, None).unwrap());
    assert_eq!(read(&van, &photo, None).unwrap(), noise(1, 20_000));
}
