//! A purge reaches every copy by any route, and only a depot in good standing can order one.
#![allow(clippy::unwrap_used)]

use larchdb::bundle::Scope;
use larchdb::{ErrorKind, Replica, ReviewPolicy, Role};

use crate::cli_support::Scratch;
use crate::support::members::bundle;
use crate::support::photos::{PHOTO, attach, file_of, flip, has, lose_volume, read, round};
use crate::support::{Fleet, copy_dir, serve};

#[test]
fn a_purge_passes_through_a_van_that_has_met_no_attachment() {
    let fleet = Fleet::with_keys(1);
    let (crew, between) = (fleet.van("van-1"), fleet.van("van-2"));
    let photo = attach(&crew, "photo", 1);
    fleet.sync(&crew);
    fleet.depot.attachments().purge(&photo).unwrap();
    fleet.sync(&between);
    crew.sync(&serve(&between, &[]).address).unwrap();
    assert!(!has(&crew, &photo));
}

#[test]
fn a_bundle_that_revokes_a_depot_does_not_carry_out_its_purge() {
    let fleet = Fleet::with_keys(1);
    let (stolen, far) = (fleet.join("depot-2", Role::Depot), fleet.join("depot-3", Role::Depot));
    let photo = attach(&far, "photo", 1);
    stolen.attachments().purge(&photo).unwrap();
    let crew = fleet.van("van-1");
    round(&crew, &stolen);
    fleet.depot.revoke("depot-2").unwrap();
    round(&fleet.depot, &crew);
    round(&crew, &far);
    assert!(has(&far, &photo));
}

#[test]
fn a_purge_goes_on_spreading_after_its_signer_has_left() {
    for is_by_link in [true, false] {
        let fleet = Fleet::with_keys(1);
        let (signer, crew, between) =
            (fleet.join("depot-2", Role::Depot), fleet.van("van-1"), fleet.van("van-2"));
        let photo = attach(&crew, "photo", 1);
        signer.attachments().purge(&photo).unwrap();
        _ = [&signer, &between].map(|it| fleet.sync(it));
        fleet.depot.revoke("depot-2").unwrap();
        if is_by_link {
            fleet.sync(&between);
        } else {
            _ = [(); 2].map(|()| round(&between, &fleet.depot));
        }
        crew.sync(&serve(&between, &[]).address).unwrap();
        assert!(!has(&crew, &photo));
    }
}

#[test]
fn a_van_forgets_a_thiefs_purge() {
    for is_by_link in [true, false] {
        let fleet = Fleet::with_keys(1);
        let (stolen, crew) = (fleet.join("depot-2", Role::Depot), fleet.van("van-1"));
        let photo = attach(&fleet.depot, "photo", 1);
        fleet.depot.revoke("depot-2").unwrap();
        stolen.attachments().purge(&photo).unwrap();
        round(&crew, &stolen);
        assert!(crew.attachments().is_purged(&photo).unwrap());
        if is_by_link {
            fleet.sync(&crew);
        } else {
            _ = [(); 2].map(|()| round(&crew, &fleet.depot));
        }
        assert!(!crew.attachments().is_purged(&photo).unwrap());
        read(&crew, &photo, None).unwrap();
    }
}

#[test]
fn a_restore_undoes_no_purge_under_any_name_or_in_its_backups() {
    let dir = tempfile::tempdir().unwrap();
    let [place, elsewhere, old, new] = ["depot", "restored", "old", "new"].map(|it| dir.path().join(it));
    let depot = Replica::init(&place, "depot-1").unwrap();
    let photo = attach(&depot, "photo", 1);
    let backup = depot.back_up(&old).unwrap();
    depot.attachments().purge(&photo).unwrap();
    assert!(has(&backup, &photo));
    drop((depot, backup));
    std::fs::remove_dir_all(&place).unwrap();

    copy_dir(&old, &place);
    assert!(!has(&Replica::open(&place).unwrap().back_up(new).unwrap(), &photo));
    copy_dir(&old, &elsewhere);
    let restored = Replica::open(elsewhere).unwrap();
    let _serving = serve(&restored, &[]);
    assert!(!has(&restored, &photo));
}

#[test]
fn a_purge_that_a_restore_would_undo_fails_until_it_is_recorded() {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    let (photo, record) =
        (attach(&depot, "photo", 1), dir.path().join(format!("depot-{:.8}.purges", depot.fleet())));
    std::fs::create_dir(&record).unwrap();
    assert_eq!(depot.attachments().purge(&photo).unwrap_err().kind(), ErrorKind::Disk);
    std::fs::remove_dir(&record).unwrap();
    depot.attachments().purge(&photo).unwrap();
    assert!(std::fs::read(record).unwrap().starts_with(&photo.id.0));
}

#[test]
fn a_file_that_no_commit_names_stops_a_purge_by_key_and_goes_by_its_reference() {
    let here = Scratch::with_depot();
    let [wrong, _] = ["wrong", "right"].map(|name| {
        here.write(name, name);
        here.ok(&format!("attach photo {name}"));
        here.ok("get photo").trim().to_owned()
    });
    here.ok("integrate");
    here.fails(4, "attachment photo --purge", &wrong);
    here.fails(3, &format!("attachment plan {wrong} --purge"), "no file here");
    assert_eq!(here.ok(&format!("attachment photo {wrong}")), "wrong");
    here.ok(&format!("attachment photo {wrong} --purge"));
    here.fails(3, &format!("attachment photo {wrong}"), "purged");
    assert_eq!(here.ok("attachment photo"), "right");
}

#[test]
fn a_damaged_file_is_still_among_its_keys_attachments() {
    let fleet = Fleet::with_keys(1);
    let photo = attach(&fleet.depot, "photo", 1);
    flip(&file_of(&fleet.depot, &photo), PHOTO / 2);
    read(&fleet.depot, &photo, None).unwrap_err();
    assert_eq!(fleet.depot.attachments().attached_to("photo").unwrap(), [photo]);
}

#[test]
fn a_held_commits_file_is_among_its_keys_attachments_without_its_bytes() {
    let fleet = Fleet::with_keys(1);
    let crew = fleet.van("van-1");
    fleet
        .depot
        .review()
        .set_policy(ReviewPolicy { members: ["van-1".into()].into(), ..Default::default() })
        .unwrap();
    let photo = attach(&crew, "photo", 1);
    round(&crew, &fleet.depot);
    lose_volume(&fleet.depot);
    assert_eq!(fleet.depot.attachments().attached_to("photo").unwrap(), [photo]);
}

#[test]
fn a_reply_from_a_depot_that_has_not_heard_of_a_purge_does_not_end_it() {
    let fleet = Fleet::with_keys(1);
    let (lost, crew) = (fleet.join("depot-2", Role::Depot), fleet.van("van-1"));
    let photo = attach(&crew, "photo", 1);
    let on_its_way = bundle(&crew, Scope::Commits);
    round(&crew, &lost);
    lost.attachments().purge(&photo).unwrap();
    round(&crew, &lost);
    fleet.depot.revoke("depot-2").unwrap();
    let request = fleet.depot.apply_bundle(&on_its_way[..]).unwrap().bundle;
    crew.apply_bundle(&bundle(&fleet.depot, Scope::Reply(request.into()))[..]).unwrap();
    assert!(crew.attachments().is_purged(&photo).unwrap());
}

#[test]
fn a_van_forgets_a_replaced_keys_purge_only_once_an_operator_dismisses_it() {
    for is_by_link in [true, false] {
        let fleet = Fleet::with_keys(1);
        let (crew, photo) = (fleet.van("van-1"), attach(&fleet.depot, "photo", 1));
        let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap().dir().to_owned();
        fleet.depot.attachments().purge(&photo).unwrap();
        fleet.sync(&crew);
        let depot = Replica::open(backup).unwrap().rekey().unwrap();
        depot.confirm_members().unwrap();
        let served = serve(&depot, &[]);
        let meet = || match is_by_link {
            true => _ = crew.sync(&served.address).unwrap(),
            false => _ = [(); 2].map(|()| round(&crew, &depot)),
        };
        meet();
        assert!(crew.attachments().is_purged(&photo).unwrap());
        depot.dismiss_doubted_words().unwrap();
        meet();
        assert!(!crew.attachments().is_purged(&photo).unwrap());
        read(&crew, &photo, Some(&served.address)).unwrap();
    }
}

#[test]
fn a_purge_fails_while_its_volume_is_away() {
    for has_mount_point in [true, false] {
        let fleet = Fleet::with_keys(1);
        // A server would finish the purge by itself once the volume is back.
        drop(fleet.served);
        let photo = attach(&fleet.depot, "photo", 1);
        let purge = || fleet.depot.attachments().purge(&photo);
        let (mounted, away) = (fleet.depot.dir().join("attachments"), fleet.dir.path().join("volume"));
        std::fs::rename(&mounted, &away).unwrap();
        if has_mount_point {
            std::fs::create_dir(&mounted).unwrap();
        }
        for _ in 0..2 {
            assert!(purge().unwrap_err().to_string().contains("is away"));
        }
        assert!(fleet.depot.attachments().is_purged(&photo).unwrap());

        std::fs::rename(&away, &mounted).unwrap();
        assert!(file_of(&fleet.depot, &photo).exists());
        purge().unwrap();
        assert!(!file_of(&fleet.depot, &photo).exists());
    }
}

#[test]
fn a_depot_that_lacks_the_bytes_purges_by_a_merged_reference() {
    let scratch = Scratch::with_depot();
    scratch.write("photo", "a photo");
    scratch.ok("-C depot attach k photo");
    scratch.ok("-C depot commit");
    let (_served, address) = scratch.serve("depot");
    scratch.write("invite", scratch.ok("-C depot invite depot-2 --role depot"));
    scratch.ok(&format!("clone {address} second --invite invite"));
    let reference = scratch.ok("-C second get k");
    let reference = reference.trim();

    scratch.fails(3, &format!("-C second attachment other {reference} --purge"), "with that reference");
    scratch.ok(&format!("-C second attachment k {reference} --purge"));
    scratch.fails(3, "-C second attachment k", "purged");
}

#[test]
fn a_photo_that_was_replaced_within_a_commit_is_purged_by_the_name_that_is_listed() {
    let scratch = Scratch::with_depot();
    let (_served, address) = scratch.serve("depot");
    scratch.add_van("van", &address);
    for photo in ["first", "second"] {
        scratch.write(photo, photo);
        scratch.ok(&format!("-C van attach k {photo}"));
    }
    scratch.ok(&format!("-C van sync {address}"));

    let (_, refusal) = scratch.exits(4, "attachment k --purge");
    let (name, _size) = refusal.lines().last().unwrap().trim().rsplit_once(": ").unwrap();
    assert_eq!(scratch.ok(&format!("attachment k {name}")).trim(), "first");
    scratch.ok(&format!("attachment k {name} --purge"));
    scratch.fails(3, &format!("attachment k {name}"), "purged");
    assert_eq!(scratch.ok("attachment k").trim(), "second");
}
