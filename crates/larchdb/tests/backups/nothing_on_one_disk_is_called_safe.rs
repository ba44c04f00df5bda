//! A van lets go of an attachment, or says that it is delivered, only on a depot's fresh word.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use larch_store::MemoryDisk;
use larchdb::bundle::Scope;
use larchdb::{Error, ErrorKind, Goal, Replica, Role};

use crate::support::members::bundle;
use crate::support::photos::{PHOTO, attach, file_of, flip, has, lose_volume, round, status};
use crate::support::{Fleet, eventually, home, noise, serve};

const PATIENCE: Duration = Duration::from_secs(120);

fn wait(van: &Replica) -> larchdb::Result<()> {
    van.wait(Goal::Delivered, Some(PATIENCE)).map(|is_reached| assert!(is_reached))
}

#[test]
fn a_reply_that_announces_a_second_depot_drops_nothing() {
    let fleet = Fleet::with_keys(1);
    let crew = fleet.van("van-1");
    crew.attachments().set_cache_limit(0).unwrap();
    let photos = [1, 2, 3].map(|seed| attach(&crew, &format!("photo/{seed}"), seed));
    fleet.join("depot-2", Role::Depot);
    round(&crew, &fleet.depot);
    assert!(photos.iter().all(|it| has(&crew, it) && has(&fleet.depot, it)));
}

#[test]
fn each_wait_asks_about_every_attachment_again() {
    let fleet = Fleet::with_keys(1);
    let crew = fleet.van_on("van-1", &MemoryDisk::new());
    let photos =
        Vec::from_iter((0..520).map(|it| home(&crew).attach(format!("{it}"), &b"photo"[..]).unwrap().0));
    let _serving = serve(&crew, &[&fleet.served.address]);
    wait(&crew).unwrap();
    std::fs::remove_file(file_of(&fleet.depot, &photos[0])).unwrap();
    wait(&crew).unwrap();
    assert!(has(&fleet.depot, &photos[0]));
}

#[test]
fn a_wait_through_a_neighbour_brings_back_what_both_depots_have_lost() {
    let fleet = Fleet::with_keys(1);
    let second = fleet.join("depot-2", Role::Depot);
    let (crew, neighbour) = (fleet.van("van-1"), fleet.van("van-2"));
    let photo = attach(&crew, "photo", 1);
    let relay = serve(&neighbour, &[&fleet.served.address]);
    let _serving = serve(&crew, &[&relay.address]);
    wait(&crew).unwrap();
    fleet.sync(&second);
    wait(&crew).unwrap();
    eventually("the van let go", || status(&crew).cached.count == 1);
    _ = [&fleet.depot, &second].map(lose_volume);
    wait(&crew).unwrap();
    assert!(has(&fleet.depot, &photo));
}

#[test]
fn a_wait_fails_while_work_is_only_on_a_local_branch() {
    let fleet = Fleet::with_keys(1);
    let crew = fleet.van("van-1");
    crew.create_branch("trial", "main").unwrap().put("key", "a week's work").unwrap();
    let _serving = serve(&crew, &[&fleet.served.address]);
    assert!(matches!(wait(&crew), Err(Error::Unconfirmed(left)) if left.local_work[0].name == "trial"));
    assert!(crew.start_wait(Goal::Delivered).unwrap().except_local().at_most(PATIENCE).unwrap());
}

#[test]
fn a_wait_names_a_damaged_attachment_until_it_is_attached_again() {
    let fleet = Fleet::with_keys(1);
    let crew = fleet.van("van-1");
    flip(&file_of(&crew, &attach(&crew, "photo", 1)), 100_000);
    let _serving = serve(&crew, &[&fleet.served.address]);
    assert_eq!(wait(&crew).unwrap_err().kind(), ErrorKind::Damaged);
    let again = attach(&crew, "photo", 1);
    wait(&crew).unwrap();
    assert!(has(&fleet.depot, &again));
}

#[test]
fn a_van_with_no_room_for_mainline_sends_its_attachments() {
    let (fleet, disk) = (Fleet::with_keys(1), MemoryDisk::new());
    let crew = fleet.van_on("van-1", &disk);
    let photo = attach(&crew, "photo", 1);
    home(&fleet.depot).put("large", noise(2, 24 << 20)).unwrap();
    disk.set_capacity(Some(disk.used_bytes() + (1 << 20)));
    assert_eq!(crew.sync(&fleet.served.address).unwrap_err().kind(), ErrorKind::Disk);
    assert!(has(&fleet.depot, &photo));
}

#[test]
fn attachments_go_towards_the_depots_whoever_begins() {
    let fleet = Fleet::with_keys(1);
    let (crew, neighbour) = (fleet.van("van-1"), fleet.van("van-2"));
    let (photo, plan) = (attach(&crew, "photo", 1), attach(&fleet.depot, "plan", 2));
    fleet.depot.sync(&serve(&crew, &[]).address).unwrap();
    assert!(has(&fleet.depot, &photo) && !has(&crew, &plan));

    let by_file = attach(&crew, "by file", 3);
    round(&neighbour, &crew);
    assert!(has(&neighbour, &by_file));
    round(&fleet.depot, &crew);
    round(&fleet.depot, &crew);
    assert!(has(&fleet.depot, &by_file) && bundle(&crew, Scope::Commits).len() < PHOTO);
}

#[test]
fn a_bundle_carries_only_the_attachments_that_fit() {
    let fleet = Fleet::with_keys(1);
    let (crew, mut file) = (fleet.van("van-1"), Vec::new());
    _ = [1, 2, 3].map(|seed| attach(&crew, &format!("photo/{seed}"), seed));
    crew.write_bundle_within(&Scope::Commits, 2 * PHOTO as u64, &mut file).unwrap();
    assert_eq!(fleet.depot.apply_bundle(&file[..]).unwrap().commits_taken, 1);
    assert_eq!(status(&fleet.depot).kept.count, 2);
}

#[test]
fn a_file_leaves_just_when_the_crews_branch_names_it() {
    let fleet = Fleet::with_keys(1);
    let crew = fleet.van("van-1");
    let committed = attach(&crew, "photo", 1);
    home(&crew).commit("first").unwrap();
    let [replaced, moved, last] = [2, 3, 4].map(|seed| attach(&crew, "photo", seed));
    home(&crew).put("parcel", format!(r#"{{"photo":"{moved}"}}"#)).unwrap();
    let (trial, _) = crew.create_branch("trial", "main").unwrap().attach("plan", &b"a plan"[..]).unwrap();
    round(&crew, &fleet.depot);
    fleet.sync(&crew);
    let is_sent = [committed, replaced, moved, last, trial].map(|it| has(&fleet.depot, &it));
    assert_eq!((is_sent, status(&crew).undelivered.count), ([true, true, true, true, false], 0));

    let _serving = serve(&crew, &[&fleet.served.address]);
    home(&crew).merge("trial").unwrap();
    home(&crew).delete("plan").unwrap();
    wait(&crew).unwrap();
    assert!(has(&fleet.depot, &trial));
}

#[test]
fn a_lost_vans_photos_follow_its_accepted_commit() {
    let fleet = Fleet::with_keys(1);
    let (lost, carrier) = (fleet.van("van-1"), fleet.van("van-2"));
    let photo = attach(&lost, "photo", 1);
    round(&lost, &carrier);
    fleet.depot.revoke("van-1").unwrap();
    assert_eq!(fleet.sync(&carrier).unconfirmed.attachments.count, 1);
    fleet.depot.accept(&[fleet.depot.membership().unwrap().barred[0].id]).unwrap();
    assert!(fleet.sync(&carrier).unconfirmed.is_empty() && has(&fleet.depot, &photo));
}

#[test]
fn a_depot_finds_the_references_whose_bytes_no_depot_has() {
    let fleet = Fleet::with_keys(1);
    let (second, crew, mut file) = (fleet.join("depot-2", Role::Depot), fleet.van("van-1"), Vec::new());
    attach(&crew, "delivered", 1);
    crew.write_bundle_within(&Scope::Commits, 0, &mut file).unwrap();
    second.apply_bundle(&std::mem::take(&mut file)[..]).unwrap();
    fleet.depot.apply_bundle(&bundle(&crew, Scope::Commits)[..]).unwrap();
    let lost = attach(&crew, "lost", 2);
    crew.write_bundle_within(&Scope::Commits, 0, &mut file).unwrap();
    second.apply_bundle(&file[..]).unwrap();
    assert_eq!(second.attachments().find_absent(None).unwrap().len(), 2);
    assert_eq!(
        second.attachments().find_absent(Some(&fleet.served.address)).unwrap(),
        [("lost".into(), lost)]
    );
}

#[test]
fn a_file_that_is_undone_stays_on_the_van_and_one_that_is_deleted_is_kept() {
    let fleet = Fleet::with_keys(1);
    let crew = fleet.van("van-1");
    (0..20).for_each(|number| _ = home(&crew).put(format!("parcel/{number}"), "seen").unwrap());
    let photo = attach(&crew, "photo", 1);
    home(&crew).delete("photo").unwrap();
    let undone = attach(&crew, "photo", 2);
    home(&crew).undo().unwrap();
    fleet.sync(&crew);
    assert_eq!([photo, undone].map(|it| has(&fleet.depot, &it)), [true, false]);
}

#[test]
fn a_wait_names_a_damaged_attachment_under_any_key_and_on_any_side() {
    for is_renumbered in [true, false] {
        let fleet = Fleet::with_keys(1);
        let crew = fleet.van("van-1");
        let photo = attach(&crew, "photo", 1);
        flip(&file_of(&crew, &photo), 100_000);
        if is_renumbered {
            home(&crew).put("renumbered", photo.to_string()).unwrap();
            home(&crew).delete("photo").unwrap();
        } else {
            home(&fleet.depot).put("photo", "no photo").unwrap();
        }
        fleet.sync(&crew);
        let _serving = serve(&crew, &[&fleet.served.address]);
        assert_eq!(wait(&crew).unwrap_err().kind(), ErrorKind::Damaged);
    }
}

#[test]
fn a_wait_counts_a_missing_attachment_whose_key_was_deleted() {
    let fleet = Fleet::with_keys(1);
    let crew = fleet.van("van-1");
    std::fs::remove_file(file_of(&crew, &attach(&crew, "photo", 1))).unwrap();
    fleet.sync(&crew);
    home(&fleet.depot).delete("photo").unwrap();
    fleet.sync(&crew);
    let _serving = serve(&crew, &[&fleet.served.address]);
    assert!(matches!(wait(&crew), Err(Error::Unconfirmed(left)) if left.attachments.count == 1));
}

#[test]
fn a_wait_counts_carried_attachments_whose_volume_is_away() {
    let fleet = Fleet::with_keys(1);
    let (crew, carrier) = (fleet.van("van-1"), fleet.van("van-2"));
    let photo = attach(&crew, "photo", 1);
    round(&crew, &carrier);
    std::fs::remove_file(file_of(&carrier, &photo)).unwrap();
    let _serving = serve(&carrier, &[&fleet.served.address]);
    assert!(matches!(wait(&carrier), Err(Error::Unconfirmed(left)) if left.attachments.count == 1));
}

#[test]
fn a_restored_van_does_not_owe_what_was_in_its_cache() {
    let fleet = Fleet::with_keys(1);
    let crew = fleet.van("van-1");
    attach(&crew, "photo", 1);
    fleet.sync(&crew);
    let [backup, place] = ["backup", "restored"].map(|name| fleet.dir.path().join(name));
    drop((crew.back_up(&backup).unwrap(), fleet.join("depot-2", larchdb::Role::Depot)));
    crate::support::copy_dir(&backup, &place);
    let restored = larchdb::Replica::open(place).unwrap();
    fleet.sync(&restored);
    let found = status(&restored);
    assert_eq!([found.damaged, found.on_one_depot.count, found.undelivered.count], [0; 3]);
}
