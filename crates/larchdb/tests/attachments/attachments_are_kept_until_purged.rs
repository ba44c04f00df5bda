//! An attachment goes to two depots and to whoever asks, and no fault gives a wrong byte or loses it.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use larch_store::MemoryDisk;
use larchdb::bundle::Scope;
use larchdb::sync::CloneOptions;
use larchdb::{Access, Coverage, Error, ErrorKind, Goal, KeyRange, Reference, Replica, Role};

use crate::support::photos::{PHOTO, any_file_holds, attach, file_of, flip, has, read, status};
use crate::support::{Fleet, copy_dir, cut_after, eventually, home, main_of, noise, serve};

const PIECE: u64 = 32_000;

fn prefix(text: &str) -> Coverage {
    KeyRange::prefix(text.as_bytes()).into()
}

#[test]
fn only_those_who_ask_get_the_bytes() {
    let fleet = Fleet::with_keys(10);
    let (crew, other, depot) = (fleet.van("van-1"), fleet.van("van-2"), Some(&*fleet.served.address));
    let photo = attach(&crew, "photo", 1);
    assert_eq!(status(&crew).undelivered.bytes, PHOTO as u64);
    assert!(matches!(read(&other, &photo, depot), Err(Error::Unavailable { .. })));

    assert!(fleet.sync(&crew).traffic.sent < PHOTO as u64 * 21 / 20);
    assert_eq!((status(&crew).undelivered.count, status(&fleet.depot).kept.count), (0, 1));
    assert!(fleet.sync(&other).traffic.received < 10_000 && !has(&other, &photo));
    assert_eq!(main_of(&other).attachment("photo").unwrap(), Some(photo));
    assert_eq!(main_of(&other).attachment("parcel/0000001").unwrap_err().kind(), ErrorKind::Invalid);
    // It remembers where the depot is.
    assert!(read(&other, &photo, None).unwrap() == noise(1, PHOTO));

    let altered = Reference { bytes: 5, ..photo };
    assert_eq!(read(&other, &altered, None).unwrap_err().kind(), ErrorKind::Invalid);
    assert!(status(&other).cached.count == 1 && has(&other, &photo));
}

#[test]
fn a_refused_save_leaves_no_attachment() {
    let fleet = Fleet::with_keys(1);
    let guarded = home(&fleet.depot).expecting(larchdb::Hash([1; 32]));
    assert_eq!(guarded.attach("photo", &noise(1, PHOTO)[..]).unwrap_err().kind(), ErrorKind::HeadMoved);
    assert!(
        status(&fleet.depot) == Default::default() && !any_file_holds(fleet.depot.dir(), &noise(1, PHOTO))
    );
}

#[test]
fn a_cut_costs_at_most_a_piece_each_way() {
    let fleet = Fleet::with_keys(1);
    let (crew, other) = (fleet.van("van-1"), fleet.van("van-2"));
    let (photo, _) = home(&crew).attach("photo", &noise(1, 1_000_000)[..]).unwrap();
    let partial = |replica: &Replica| {
        let file = std::fs::read(replica.dir().join("attachments/partial").join(photo.id.to_string()));
        let (file, whole) = (file.unwrap_or_default(), noise(1, 1_000_000));
        let pieces = file.chunks(PIECE as usize).zip(whole.chunks(PIECE as usize));
        pieces.filter(|(found, piece)| found == piece).count() as u64 * PIECE
    };
    crew.sync(&cut_after(&fleet.served.address, [600_000, u64::MAX])).unwrap_err();
    // The greeting and the commit take under 10 KB.
    eventually("the depot kept what had come", || partial(&fleet.depot) + PIECE + 10_000 >= 600_000);
    assert!(fleet.sync(&crew).traffic.sent <= 400_000 + PIECE + 20_000);

    read(&other, &photo, Some(&cut_after(&fleet.served.address, [u64::MAX, 600_000]))).unwrap_err();
    eventually("the van kept what had come", || partial(&other) + PIECE + 10_000 >= 600_000);
    let rest = cut_after(&fleet.served.address, [u64::MAX, 400_000 + PIECE + 20_000]);
    assert!(read(&other, &photo, Some(&rest)).unwrap() == noise(1, 1_000_000));
}

#[test]
fn a_van_keeps_its_own_until_two_depots_have_it_and_a_lost_copy_is_made_again() {
    let fleet = Fleet::with_keys(1);
    let others = [fleet.join("depot-2", Role::Depot), fleet.join("depot-3", Role::Depot)];
    let crew = fleet.van("van-1");
    crew.attachments().set_cache_limit(0).unwrap();
    let photos = Vec::from_iter((0..8).map(|seed| attach(&crew, &format!("photo/{seed}"), seed)));
    let _serving = serve(&crew, &[&fleet.served.address]);
    assert!(crew.wait(Goal::Delivered, Some(Duration::from_secs(90))).unwrap());
    assert!(photos.iter().all(|it| has(&fleet.depot, it) && has(&crew, it)));
    assert_eq!([status(&crew).on_one_depot.count, status(&fleet.depot).on_one_depot.count], [8, 8]);

    let second = serve(&others[0], &[&fleet.served.address]);
    eventually("the van let go", || status(&crew).on_one_depot.count == 0 && status(&crew).cached.count <= 1);
    assert!(photos.iter().all(|it| has(&others[0], it)));

    // A depot with none passes the pieces through.
    let third = serve(&others[1], &[&fleet.served.address]);
    let far = fleet.van("van-2");
    eventually("the third depot was linked", || read(&far, &photos[0], Some(&third.address)).is_ok());
    assert_eq!(status(&others[1]), Default::default());

    drop(second);
    fleet.depot.revoke("depot-2").unwrap();
    eventually("the copies were made again", || status(&others[1]).kept.count == 8);
    assert!(read(&crew, &photos[3], None).unwrap() == noise(3, PHOTO));
}

#[test]
fn depots_that_only_sync_make_second_copies_both_ways_and_after_a_restore() {
    let fleet = Fleet::with_keys(1);
    let second = fleet.join("depot-2", Role::Depot);
    let photos = [attach(&fleet.depot, "first", 1), attach(&second, "second", 2)];
    fleet.sync(&second);
    assert!([&fleet.depot, &second].iter().all(|depot| status(depot).kept.count == 2));

    std::fs::remove_dir_all(fleet.depot.dir().join("attachments")).unwrap();
    fleet.sync(&second);
    assert!(photos.iter().all(|it| has(&fleet.depot, it)));
}

#[test]
fn an_idle_sync_of_depots_lists_no_attachment_and_still_finds_one_that_either_has_lost() {
    let fleet = Fleet::with_keys(1);
    let second = fleet.join("depot-2", Role::Depot);
    let attach = |seed| home(&second).attach(format!("photo/{seed}"), &noise(seed, 100)[..]).unwrap().0;
    let photos = Vec::from_iter((0..100).map(attach));
    (0..2).for_each(|_| _ = fleet.sync(&second));
    let idle = fleet.sync(&second).traffic;
    // Listing them took 25,000 bytes.
    assert!(idle.sent + idle.received < 12_000, "{idle:?}");

    for (depot, photo) in [(&fleet.depot, &photos[7]), (&second, &photos[8])] {
        std::fs::remove_file(file_of(depot, photo)).unwrap();
        (0..2).for_each(|_| _ = fleet.sync(&second));
        assert!(has(depot, photo));
    }
}

#[test]
fn a_lone_depot_that_loses_one_gets_it_from_the_vans_cache() {
    let fleet = Fleet::with_keys(1);
    let crew = fleet.van("van-1");
    let photo = attach(&crew, "photo", 1);
    fleet.sync(&crew);
    std::fs::remove_file(file_of(&fleet.depot, &photo)).unwrap();
    let _serving = serve(&crew, &[&fleet.served.address]);
    assert!(crew.wait(Goal::Delivered, Some(Duration::from_secs(90))).unwrap());
    assert!(has(&fleet.depot, &photo));
}

#[test]
fn damage_gives_no_wrong_byte_and_is_mended_and_backups_are_whole() {
    let fleet = Fleet::with_keys(1);
    let second = fleet.join("depot-2", Role::Depot);
    let photos = [attach(&second, "in data", 1), attach(&second, "in label", 2), attach(&second, "read", 3)];
    fleet.sync(&second);
    let backup = second.back_up(fleet.dir.path().join("backup")).unwrap();
    assert_eq!(backup.verify().unwrap().attachments.sound.count, 3);

    flip(&file_of(&second, &photos[0]), 100_000);
    flip(&file_of(&second, &photos[1]), PHOTO + 300);
    assert_eq!(second.verify().unwrap().attachments.damaged.len(), 2);
    assert_eq!(status(&second).damaged, 2);
    let mended = second.repair(&fleet.served.address).unwrap().attachments;
    assert_eq!((mended.sound.count, mended.damaged.len(), status(&second).damaged), (3, 0, 0));

    flip(&file_of(&second, &photos[2]), 100_000);
    assert_eq!(read(&second, &photos[2], None).unwrap_err().kind(), ErrorKind::Damaged);
    let _serving = serve(&second, &[&fleet.served.address]);
    eventually("the server mended it", || has(&second, &photos[2]));
    assert!((1..).zip(&photos).all(|(seed, it)| read(&second, it, None).unwrap() == noise(seed, PHOTO)));

    let later = attach(&second, "later", 4);
    second.attachments().purge(&photos[0]).unwrap();
    let dir = backup.dir().to_owned();
    drop(backup);
    let backup = second.update_backup(dir).unwrap();
    assert!(has(&backup, &later) && !any_file_holds(backup.dir(), &noise(1, PHOTO)));
    assert_eq!(backup.verify().unwrap().attachments.sound.count, 3);
}

#[test]
fn a_fault_that_passes_does_not_cost_the_only_copy() {
    let disk = MemoryDisk::new();
    let depot = crate::support::in_memory(&disk);
    let photo = attach(&depot, "photo", 1);
    let file = || disk.files().into_iter().find(|it| it.ends_with(photo.id.to_string())).unwrap();
    let ways: [&dyn Fn() -> bool; 2] =
        [&|| read(&depot, &photo, None).is_ok(), &|| depot.verify().unwrap().attachments.damaged.is_empty()];
    for is_sound in ways {
        disk.flip(&file(), 100_000).unwrap();
        assert!(!is_sound() && !is_sound() && status(&depot).damaged == 1);
        disk.flip(&file(), 100_000).unwrap();
        assert!(is_sound() && status(&depot).damaged == 0 && status(&depot).kept.count == 1);
    }
}

#[test]
fn the_folder_may_be_a_link_to_another_place() {
    let fleet = Fleet::with_keys(1);
    let (crew, volume) = (fleet.van("van-1"), tempfile::tempdir().unwrap());
    std::os::unix::fs::symlink(volume.path(), fleet.depot.dir().join("attachments")).unwrap();
    let photo = attach(&crew, "photo", 1);
    fleet.sync(&crew);
    assert!(any_file_holds(volume.path(), &noise(1, PHOTO)));
    assert!(has(&fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap(), &photo));
}

#[test]
fn a_purge_reaches_every_copy_and_outlives_a_restore() {
    let fleet = Fleet::with_keys(1);
    let (second, crew, late) = (fleet.join("depot-2", Role::Depot), fleet.van("van-1"), fleet.van("van-2"));
    let (photo, kept, unsent) =
        (attach(&crew, "photo", 1), attach(&crew, "kept", 2), attach(&late, "unsent", 3));
    let device = Replica::clone_only(
        &fleet.served.address,
        fleet.dir.path().join("device"),
        &fleet.depot.invite("device", Role::Van).unwrap(),
        &prefix("p"),
        CloneOptions::default(),
    );
    let device = device.unwrap();
    _ = [&crew, &second, &device].map(|it| fleet.sync(it));
    read(&device, &photo, None).unwrap();
    let (before, snapshot) = ((main_of(&crew).stamp(), 3), tempfile::tempdir().unwrap());
    copy_dir(second.dir(), &snapshot.path().join("depot"));

    assert_eq!(crew.attachments().purge(&photo).unwrap_err().kind(), ErrorKind::Refused);
    _ = [photo, unsent].map(|it| second.attachments().purge(&it).unwrap());
    let _serving = serve(&device, &[&fleet.served.address]);
    _ = [&second, &crew].map(|it| fleet.sync(it));
    eventually("the device heard", || device.attachments().is_purged(&photo).unwrap());
    assert_eq!((main_of(&crew).stamp(), main_of(&crew).len()), before);
    fleet.sync(&late);
    assert!([1, 3].iter().all(|&seed| !any_file_holds(fleet.dir.path(), &noise(seed, PHOTO))));
    assert!(any_file_holds(fleet.dir.path(), &noise(2, PHOTO)));
    assert!(matches!(read(&fleet.van("van-3"), &photo, None), Err(Error::Purged { .. })));

    let dir = second.dir().to_owned();
    drop(second);
    std::fs::remove_dir_all(&dir).unwrap();
    copy_dir(&snapshot.path().join("depot"), &dir);
    let restored = Replica::open(&dir).unwrap();
    assert!(matches!(read(&restored, &photo, None), Err(Error::Purged { .. })));
    assert!(has(&restored, &kept) && !any_file_holds(&dir, &noise(1, PHOTO)));
}

#[test]
fn a_limited_member_gets_only_what_was_attached_to_its_keys() {
    let fleet = Fleet::with_keys(1);
    let (open, secret) = (attach(&fleet.depot, "106-1", 1), attach(&fleet.depot, "107-1", 2));
    home(&fleet.depot).put("106-copy", secret.to_string()).unwrap();
    let access = Access { only: Some(prefix("106-")), is_read_only: false };
    let invitation = fleet.depot.invite_limited("acme", &access).unwrap();
    let dir = fleet.dir.path().join("acme");
    let acme = Replica::clone_from(&fleet.served.address, dir, &invitation, CloneOptions::default()).unwrap();

    assert!(read(&acme, &open, None).unwrap() == noise(1, PHOTO));
    assert_eq!(main_of(&acme).attachment("106-copy").unwrap(), Some(secret));
    assert!(read(&acme, &secret, None).unwrap_err().to_string().contains("ranges"));
    assert!(home(&acme).attach("107-2", &b"x"[..]).is_err());

    // Dropping the range loses no work.
    let own = attach(&acme, "106-2", 3);
    acme.scope().remove(&prefix("106-2")).unwrap();
    fleet.sync(&acme);
    assert!(read(&fleet.depot, &own, None).unwrap() == noise(3, PHOTO));
    assert!(!any_file_holds(acme.dir(), &noise(2, PHOTO)));
}

#[test]
fn neighbours_carry_and_relay() {
    let fleet = Fleet::with_keys(1);
    let (crew, carrier) = (fleet.van("van-1"), fleet.van("van-2"));
    let (carried, at_depot) = (attach(&crew, "photo", 1), attach(&fleet.depot, "plan", 2));
    crew.sync(&serve(&carrier, &[]).address).unwrap();
    assert_eq!([status(&crew).undelivered.count, status(&carrier).carried.count], [1, 1]);
    fleet.sync(&carrier);
    assert!(has(&fleet.depot, &carried));

    let neighbour = serve(&carrier, &[&fleet.served.address]);
    let (_serving, relayed) = (serve(&crew, &[&neighbour.address]), attach(&crew, "another", 3));
    assert!(crew.wait(Goal::Delivered, Some(Duration::from_secs(90))).unwrap());
    assert!(has(&fleet.depot, &relayed));
    assert!(read(&crew, &at_depot, None).unwrap() == noise(2, PHOTO) && !has(&carrier, &at_depot));
}

#[test]
fn a_new_key_delivers_what_the_old_one_attached_and_a_revoked_members_is_refused() {
    let fleet = Fleet::with_keys(1);
    let (crew, thief, carrier) = (fleet.van("van-1"), fleet.van("van-2"), fleet.van("van-3"));
    let (honest, stolen) = (attach(&crew, "photo", 1), attach(&thief, "junk", 2));
    thief.sync(&serve(&carrier, &[]).address).unwrap();
    fleet.depot.revoke("van-2").unwrap();
    fleet.sync(&carrier);
    assert!(has(&carrier, &stolen) && !has(&fleet.depot, &stolen));
    fleet.depot.attachments().purge(&stolen).unwrap();
    fleet.sync(&carrier);
    assert_eq!(status(&carrier).carried.count, 0);

    fleet.depot.revoke("van-1").unwrap();
    let invitation = fleet.depot.invite("van-1", Role::Van).unwrap();
    let crew = crew.rekey_from(&fleet.served.address, &invitation).unwrap();
    fleet.sync(&crew);
    assert!(has(&fleet.depot, &honest) && status(&crew).undelivered.count == 0);
}

#[test]
fn bundles_carry_attachments_receipts_and_purges() {
    let fleet = Fleet::with_keys(1);
    let (second, crew, carrier) =
        (fleet.join("depot-2", Role::Depot), fleet.van("van-1"), fleet.van("van-2"));
    let carry = |from: &Replica, scope, to: &Replica| {
        let mut file = Vec::new();
        from.write_bundle(&scope, &mut file).unwrap();
        (to.apply_bundle(&file[..]).unwrap().bundle, file.len())
    };
    let round = |first: &Replica, other: &Replica| {
        let (request, out) = carry(first, Scope::Commits, other);
        out + carry(other, Scope::Reply(request.into()), first).1
    };
    let (photo, damaged) = (attach(&crew, "photo", 1), attach(&crew, "damaged", 2));
    let (empty, _) = home(&crew).attach("empty", &b""[..]).unwrap();
    flip(&file_of(&crew, &damaged), 100_000);
    round(&crew, &carrier);
    round(&carrier, &fleet.depot);
    assert!(has(&fleet.depot, &photo) && has(&fleet.depot, &empty) && !has(&fleet.depot, &damaged));
    round(&crew, &fleet.depot);
    assert_eq!([status(&crew).on_one_depot.count, status(&crew).damaged], [2, 1]);

    assert!(round(&second, &fleet.depot) > PHOTO && read(&second, &photo, None).unwrap() == noise(1, PHOTO));
    assert!(round(&second, &fleet.depot) < PHOTO && round(&crew, &fleet.depot) < PHOTO);
    assert_eq!([status(&fleet.depot).kept.count, status(&crew).cached.count], [2, 2]);

    let (invitation, dir) =
        (fleet.depot.invite("device", Role::Van).unwrap(), fleet.dir.path().join("device"));
    let device =
        Replica::clone_only(&fleet.served.address, dir, &invitation, &prefix("p"), Default::default());
    let device = device.unwrap();
    read(&device, &photo, None).unwrap();
    let plan = attach(&device, "plan", 3);
    round(&device, &fleet.depot);
    assert!(has(&fleet.depot, &plan) && status(&device).on_one_depot.count == 1);

    second.attachments().purge(&photo).unwrap();
    _ = [&second, &crew, &carrier, &device].map(|it| round(it, &fleet.depot));
    assert!(!any_file_holds(fleet.dir.path(), &noise(1, PHOTO)));
}

#[test]
fn a_depots_own_bundle_is_no_second_copy() {
    let fleet = Fleet::with_keys(1);
    let _second = fleet.join("depot-2", Role::Depot);
    attach(&fleet.depot, "photo", 1);
    let mut bundle = Vec::new();
    fleet.depot.write_bundle(&Scope::Commits, &mut bundle).unwrap();
    assert!(bundle.len() > PHOTO);
    bundle.push(0);
    fleet.depot.apply_bundle(&bundle[..]).unwrap_err();
    assert_eq!([status(&fleet.depot).on_one_depot.count, status(&fleet.depot).kept.count], [1, 0]);
}

#[test]
fn the_cache_keeps_to_its_limit_and_gives_way_to_saves() {
    let (fleet, disk) = (Fleet::with_keys(1), MemoryDisk::new());
    let attach =
        |seed| home(&fleet.depot).attach(format!("photo/{seed}"), &noise(seed, 4 << 20)[..]).unwrap().0;
    let (photos, van) = (Vec::from_iter((0..4).map(attach)), fleet.van_on("van-1", &disk));
    let from = Some(&*fleet.served.address);
    van.attachments().set_cache_limit(12 << 20).unwrap();
    assert_eq!(van.attachments().fetch(&photos, from).unwrap_err().kind(), ErrorKind::Invalid);
    for turn in [0, 1, 2, 0, 3] {
        van.attachments().open(&photos[turn], from).unwrap();
    }
    assert_eq!(Vec::from_iter(photos.iter().map(|it| has(&van, it))), [true, false, true, true]);

    let (own, _) = home(&van).attach("own", &noise(9, PHOTO)[..]).unwrap();
    disk.set_capacity(Some(disk.used_bytes() + (1 << 20)));
    assert_eq!(home(&van).attach("large", &noise(8, 8 << 20)[..]).unwrap_err().kind(), ErrorKind::Disk);
    home(&van).put("value", noise(7, 3 << 20)).unwrap();
    assert!(status(&van).cached.count < 3 && has(&van, &own));
}

#[test]
fn empty_files_do_not_pile_up_in_the_cache() {
    let fleet = Fleet::with_keys(1);
    let crew = fleet.van("van-1");
    crew.attachments().set_cache_limit(10_000).unwrap();
    for number in 0..5 {
        home(&crew).attach([number], &b""[..]).unwrap();
    }
    fleet.sync(&crew);
    fleet.sync(&fleet.join("depot-2", Role::Depot));
    fleet.sync(&crew);
    assert_eq!([status(&fleet.depot).kept.count, status(&crew).cached.count], [5, 2]);
}

#[test]
fn a_depot_with_no_room_for_photos_still_takes_the_edits() {
    let disk = MemoryDisk::new();
    let environment = larchdb::Environment { disk: std::sync::Arc::new(disk.clone()), ..Default::default() };
    let depot = Replica::init_in(environment, "/depot".as_ref(), "depot-1").unwrap();
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() };
    let (greedy, modest) = (fleet.van("van-1"), fleet.van("van-2"));
    let used = disk.used_bytes();
    disk.set_capacity(Some(used + used / 4 + (131 << 20)));
    for seed in 0..15 {
        attach(&greedy, &format!("photo/{seed}"), seed);
    }
    fleet.sync(&greedy);
    assert!(status(&greedy).undelivered.count > 5 && status(&greedy).obstacle.unwrap().contains("share"));
    assert_eq!(main_of(&fleet.depot).len(), 15);
    let photo = attach(&modest, "another crew's", 20);
    fleet.sync(&modest);
    assert!(has(&fleet.depot, &photo));

    disk.set_capacity(None);
    fleet.sync(&greedy);
    assert_eq!((status(&greedy).undelivered.count, status(&fleet.depot).kept.count), (0, 16));
}

#[test]
fn a_power_cut_at_any_moment_leaves_no_reference_without_its_bytes() {
    let fresh = MemoryDisk::new();
    crate::support::in_memory(&fresh);
    for operations in 0.. {
        let disk = fresh.copy();
        let depot = crate::support::in_memory(&disk);
        disk.power_off_after(operations);
        let is_confirmed = home(&depot).attach("photo", &noise(1, 70_000)[..]).is_ok();
        drop(depot);
        disk.crash(operations);
        let depot = crate::support::in_memory(&disk.process());
        let found = main_of(&depot).attachment("photo").unwrap();
        assert!(found.is_some() || !is_confirmed);
        assert!(found.is_none_or(|it| read(&depot, &it, None).unwrap() == noise(1, 70_000)));
        assert!(depot.verify().unwrap().attachments.damaged.is_empty());
        if is_confirmed {
            break;
        }
    }
}
