//! A backup holds no loose saves. A raw copy seals those that it holds as joins, which replace nothing. A disk image
//! cannot tell what it is, so depots compare its commits with its original's.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::path::Path;
use std::sync::Arc;

use larch_store::MemoryDisk;
use larchdb::bundle::Scope;
use larchdb::sync::{CloneOptions, clone_over};
use larchdb::{Edit, Environment, Replica, Role, Settings, Whereabouts};
use support::*;

fn sides(replica: &Replica, revision: &str, key: &str) -> Vec<String> {
    let state = replica.snapshot(revision).unwrap().state(key).unwrap();
    let show = |value: &Option<larchdb::Bytes>| {
        value.as_ref().map_or("-".into(), |it| it.escape_ascii().to_string())
    };
    match state {
        larchdb::State::Settled(value) => vec![show(&value)],
        larchdb::State::Conflict(sides) => sides.iter().map(|side| show(&side.value)).collect(),
    }
}

fn save_and_sync(fleet: &Fleet, van: &Replica, key: &str, value: Option<&str>) {
    value.map_or_else(|| home(van).delete(key), |value| home(van).put(key, value)).unwrap();
    fleet.sync(van);
}

fn raw_copy(replica: &Replica) -> Replica {
    let copy = replica.dir().with_extension("copy");
    copy_dir(replica.dir(), &copy);
    Replica::open(copy).unwrap()
}

fn backup(replica: &Replica) -> Replica {
    let copy = replica.dir().with_extension("backup");
    replica.back_up(&copy).unwrap();
    Replica::open(copy).unwrap()
}

/// Each way to seal the default branch's saves and get them to the depot.
const DELIVERIES: [fn(&Fleet, &Replica); 3] = [
    |fleet, van| drop(fleet.sync(van)),
    |fleet, van| drop((home(van).commit("").unwrap(), fleet.sync(van))),
    send_bundle,
];

fn bundle_of(replica: &Replica) -> Vec<u8> {
    let mut bundle = Vec::new();
    replica.write_bundle(&Scope::Commits, &mut bundle).unwrap();
    bundle
}

fn send_bundle(fleet: &Fleet, replica: &Replica) {
    fleet.depot.apply_bundle(&bundle_of(replica)[..]).unwrap();
}

#[test]
fn a_save_after_a_restore_counts_though_the_original_once_made_the_same() {
    for copy in [backup, raw_copy] {
        let fleet = Fleet::with_keys(1);
        let van = fleet.van("van-1");
        let restored = copy(&van);
        save_and_sync(&fleet, &van, &key(0), Some("B"));
        save_and_sync(&fleet, &van, &key(0), Some("C"));
        home(&restored).put("new", "N").unwrap();
        save_and_sync(&fleet, &restored, &key(0), Some("B"));
        assert_eq!(sides(&fleet.depot, "main", &key(0)), ["B", "C"]);
        assert_eq!(sides(&fleet.depot, "main", "new"), ["N"]);
    }
}

#[test]
fn what_the_original_deleted_stays_absent_or_is_a_conflict() {
    for deliver in DELIVERIES {
        for (copy, expected) in [(backup as fn(&Replica) -> Replica, &["-"][..]), (raw_copy, &["-", "x"])] {
            let fleet = Fleet::with_keys(1);
            let van = fleet.van("van-1");
            home(&van).put("typo", "x").unwrap();
            home(&van).put("sent", "x").unwrap();
            let restored = copy(&van);
            home(&van).delete("typo").unwrap();
            fleet.sync(&van);
            save_and_sync(&fleet, &van, "sent", None);
            deliver(&fleet, &restored);
            assert_eq!(["typo", "sent"].map(|key| sides(&fleet.depot, "main", key)), [expected; 2]);
        }
    }
}

#[test]
fn the_same_goes_for_a_depot_and_for_local_branches() {
    for (copy, expected) in [(backup as fn(&Replica) -> Replica, &["-"][..]), (raw_copy, &["-", "x"])] {
        let fleet = Fleet::with_keys(1);
        let depot = fleet.join("depot-2", Role::Depot);
        let draft = depot.create_branch("t", "main").unwrap();
        draft.put("drafted", "x").unwrap();
        home(&depot).put("typo", "x").unwrap();
        let restored = copy(&depot);
        restored.confirm_members().unwrap();
        draft.delete("drafted").unwrap();
        home(&depot).delete("typo").unwrap();
        home(&depot).merge("t").unwrap();
        fleet.sync(&depot);

        fleet.sync(&restored);
        home(&restored).merge("t").unwrap();
        fleet.sync(&restored);
        assert_eq!(["typo", "drafted"].map(|key| sides(&fleet.depot, "main", key)), [expected; 2]);
    }
}

#[test]
fn two_copies_in_use_make_no_conflicts_of_their_later_saves() {
    let fleet = Fleet::with_keys(8);
    let van = fleet.van("van-1");
    let copies = [raw_copy(&van), van];
    for n in 0..8 {
        save_and_sync(&fleet, &copies[n % 2], &key(n), Some("new"));
    }
    assert!((0..8).all(|n| sides(&fleet.depot, "main", &key(n)) == ["new"]));
}

#[test]
fn a_move_is_no_copy_and_reading_a_copy_changes_nothing() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    let saved = home(&van).put(key(0), "B").unwrap().origin();
    assert_eq!(home(&raw_copy(&van)).snapshot().unwrap().origin(), saved);
    let (old, new) = (van.dir().to_owned(), fleet.dir.path().join("moved"));
    drop(van);
    std::fs::rename(old, &new).unwrap();
    fleet.sync(&Replica::open(new).unwrap());
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["B"]);
}

#[test]
fn old_files_in_the_same_directory_are_a_copy() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    home(&van).put("typo", "x").unwrap();
    let (dir, copy) = (van.dir().to_owned(), raw_copy(&van).dir().to_owned());
    drop(van);
    for entry in std::fs::read_dir(&dir).unwrap().map(Result::unwrap) {
        std::fs::rename(entry.path(), fleet.dir.path().join(entry.file_name())).unwrap();
    }
    copy_dir(&copy.join("."), &dir);
    fleet.sync(&Replica::open(dir).unwrap());
    assert_eq!(sides(&fleet.depot, "main", "typo"), ["-", "x"]);
}

/// A member on a disk whose image can be taken, and a way to open that.
fn imaged(fleet: &Fleet, role: Role) -> (Replica, impl Fn() -> Replica) {
    let on = |disk: MemoryDisk| Environment { disk: Arc::new(disk), ..Environment::default() };
    let (disk, dir) = (MemoryDisk::new(), Path::new("/replica"));
    let invitation = fleet.depot.invite("imaged", role).unwrap();
    let connect = async |key| Ok(larch_net::dial(&fleet.served.address, &key).await?);
    let cloning = clone_over(on(disk.clone()), dir, &invitation, CloneOptions::default(), connect);
    let replica = tokio::runtime::Runtime::new().unwrap().block_on(cloning).unwrap();
    (replica, move || Replica::open_in(on(disk.copy()), dir).unwrap())
}

#[test]
fn an_images_save_is_a_side_only_where_its_original_took_it_back() {
    for (role, asks_a_van) in [(Role::Van, false), (Role::Van, true), (Role::Depot, false)] {
        let fleet = Fleet::with_keys(1);
        let (original, take_image) = imaged(&fleet, role);
        let neighbour = fleet.van("van-2");
        original.create_branch("t", "main").unwrap().put("drafted", "x").unwrap();
        home(&original).put("typo", "x").unwrap();
        let image = take_image();
        // The original's next commit is made on another mainline.
        home(&original).delete("typo").unwrap();
        save_and_sync(&fleet, &neighbour, "news", Some("N"));
        fleet.sync(&original);
        save_and_sync(&fleet, &original, "later", Some("L"));
        fleet.sync(&neighbour);

        if asks_a_van {
            image.sync(&serve(&neighbour, &[]).address).unwrap();
        }
        fleet.sync(&image);
        home(&image).merge("t").unwrap();
        save_and_sync(&fleet, &image, "fresh", Some("F"));
        let found = ["typo", "drafted", "fresh"].map(|key| sides(&fleet.depot, "main", key).join("|"));
        assert_eq!(found, ["-|x", "x", "F"]);
    }
}

#[test]
fn a_restored_depot_voids_the_invitations_from_before_but_no_later_one() {
    for copy in [backup, raw_copy] {
        let fleet = Fleet::with_keys(1);
        let old = fleet.depot.invite("van-1", Role::Van).unwrap();
        let restored = copy(&fleet.depot);
        let new = restored.invite("van-2", Role::Van).unwrap();
        let served = serve(&Replica::open(restored.dir()).unwrap(), &[]);
        let join = |name, invitation| {
            Replica::clone_from(
                &served.address,
                fleet.dir.path().join(name),
                invitation,
                CloneOptions::default(),
            )
        };
        assert_eq!(join("van-1", &old).unwrap_err().kind(), larchdb::ErrorKind::Refused);
        join("van-2", &new).unwrap();
    }
}

#[test]
fn an_image_is_exposed_though_the_originals_saves_cancelled_out_or_it_commits_first() {
    for (has_more_work, commits_first) in [(false, false), (false, true), (true, true)] {
        let fleet = Fleet::with_keys(1);
        let (original, take_image) = imaged(&fleet, Role::Van);
        home(&original).put("typo", "x").unwrap();
        let image = take_image();
        home(&original).delete("typo").unwrap();
        if has_more_work {
            home(&original).put("other", "y").unwrap();
        }
        fleet.sync(&original);

        if commits_first {
            home(&image).commit("").unwrap();
        }
        fleet.sync(&image);
        assert_eq!(sides(&fleet.depot, "main", "typo"), ["-", "x"], "{has_more_work} {commits_first}");
    }
}

#[test]
fn a_merge_that_a_backup_holds_cannot_be_undone() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    let merged = commit_edit(&van.create_branch("trial", "main").unwrap(), Edit::put(key(0), "wrong"));
    home(&van).merge("trial").unwrap();
    let restored = backup(&van);
    assert!(home(&van).undo().unwrap_err().to_string().contains("revert"));
    home(&van).revert(&merged.short()).unwrap();
    [&van, &restored].into_iter().for_each(|van| drop(fleet.sync(van)));
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["value 0"]);
}

fn collected_copy(replica: &Replica) -> Replica {
    let copy = raw_copy(replica);
    copy.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
    copy.gc().unwrap();
    copy
}

/// Merges a local branch that has set the first key to `typo` and then to `trial`.
fn merge_trial(van: &Replica) {
    let trial = van.create_branch("trial", "main").unwrap();
    commit_edit(&trial, Edit::put(key(0), "typo"));
    trial.put(key(0), "trial").unwrap();
    home(van).merge("trial").unwrap();
}

#[test]
fn a_raw_copy_doubts_a_merge_that_its_original_may_have_undone() {
    for deliver in DELIVERIES {
        for (undoes, expected) in [(true, &["trial", "value 0"][..]), (false, &["trial", "typo", "value 0"])]
        {
            for copy in [raw_copy, |van: &Replica| backup(&raw_copy(van)), collected_copy] {
                let fleet = Fleet::with_keys(1);
                let van = fleet.van("van-1");
                merge_trial(&van);
                let restored = copy(&van);
                if undoes {
                    home(&van).undo().unwrap();
                }
                fleet.sync(&van);
                deliver(&fleet, &restored);
                assert_eq!(sides(&fleet.depot, "main", &key(0)), expected);
            }
        }
    }
}

#[test]
fn it_keeps_a_save_that_went_back_on_the_merge() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    merge_trial(&van);
    home(&van).put(key(0), "value 0").unwrap();
    let restored = raw_copy(&van);
    home(&van).undo().unwrap();
    fleet.sync(&van);
    fleet.sync(&restored);
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["trial", "typo", "value 0"]);
}

#[test]
fn an_images_merge_is_a_side_only_if_its_original_undid_it() {
    for (undoes, expected) in [(true, &["trial", "value 0"][..]), (false, &["trial"])] {
        let fleet = Fleet::with_keys(1);
        let (original, take_image) = imaged(&fleet, Role::Van);
        merge_trial(&original);
        let image = take_image();
        if undoes {
            home(&original).undo().unwrap();
            fleet.sync(&original);
        }
        fleet.sync(&image);
        assert_eq!(sides(&fleet.depot, "main", &key(0)), expected);
    }
}

#[test]
fn a_served_image_does_not_follow_mainline_past_its_merge() {
    let fleet = Fleet::with_keys(1);
    let ((original, take_image), neighbour) = (imaged(&fleet, Role::Van), fleet.van("van-2"));
    merge_trial(&original);
    let image = take_image();
    home(&original).undo().unwrap();
    // The image's first step has nothing of the original's.
    save_and_sync(&fleet, &neighbour, "news", Some("N"));
    for night in 0..8 {
        home(&original).put(format!("night {night}"), noise(night, 20_000)).unwrap();
        fleet.sync(&original);
    }
    let _served = serve(&image, &[&fleet.served.address]);
    eventually("the merged value arrives", || sides(&fleet.depot, "main", &key(0)) != ["value 0"]);
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["trial", "value 0"]);
}

#[test]
fn a_copy_says_that_a_doubted_merge_is_only_here() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    merge_trial(&van);
    let restored = raw_copy(&van);
    restored.branch("trial").unwrap().put("drafted", "x").unwrap();
    assert_eq!(restored.status().unwrap().transfers.unwrap().work, Whereabouts::OnlyHere);
}

#[test]
fn a_depot_keeps_its_values_beside_the_old_saves_in_an_images_bundle() {
    for (role, by_field) in itertools::iproduct!([Role::Van, Role::Depot], [false, true]) {
        let fleet = Fleet::with_keys(1);
        fleet.depot.set_merges_fields(by_field).unwrap();
        home(&fleet.depot).put("record", "{}").unwrap();
        let (original, take_image) = imaged(&fleet, role);
        fleet.sync(&original);
        let saves = [("kept", "K"), ("record", r#"{"use":1}"#), ("typo", "x")];
        home(&original).save(saves.map(|(key, value)| Edit::put(key, value))).unwrap();
        let image = take_image();
        let later = [Edit::put("later", "L"), Edit::put("record", "{}"), Edit::delete("typo")];
        home(&original).save(later).unwrap();
        send_bundle(&fleet, &original);

        let found =
            || ["kept", "later", "record", "typo"].map(|key| sides(&fleet.depot, "main", key).join("|"));
        let expected = ["K", "L", r#"{\"use\":1}|{}"#, "-|x"];
        send_bundle(&fleet, &image);
        assert_eq!(found(), expected, "{role} {by_field}");
        fleet.sync(&image);
        assert_eq!(found(), expected, "{role} {by_field}");
    }
}

#[test]
fn the_image_does_not_reopen_what_the_office_has_settled() {
    for by_field in [false, true] {
        let fleet = Fleet::with_keys(1);
        fleet.depot.set_merges_fields(by_field).unwrap();
        let (original, take_image) = imaged(&fleet, Role::Van);
        home(&original).put("typo", "x").unwrap();
        let image = take_image();
        save_and_sync(&fleet, &original, "typo", None);
        send_bundle(&fleet, &image);
        home(&fleet.depot).resolving().delete("typo").unwrap();
        fleet.depot.integrate().unwrap();

        let mut reply = Vec::new();
        fleet.depot.write_bundle(&Scope::Whole, &mut reply).unwrap();
        image.apply_bundle(&reply[..]).unwrap();
        send_bundle(&fleet, &image);
        assert_eq!(sides(&fleet.depot, "main", "typo"), ["-"]);
    }
}

#[test]
fn a_depot_keeps_its_values_beside_an_undone_merge_in_an_images_bundle() {
    for (undoes, expected) in [(true, &["trial", "value 0"][..]), (false, &["trial"])] {
        let fleet = Fleet::with_keys(1);
        let (original, take_image) = imaged(&fleet, Role::Van);
        merge_trial(&original);
        let image = take_image();
        if undoes {
            home(&original).undo().unwrap();
        }
        save_and_sync(&fleet, &original, "later", Some("L"));
        send_bundle(&fleet, &image);
        assert_eq!(sides(&fleet.depot, "main", &key(0)), expected);
    }
}

#[test]
fn but_not_beside_a_merge_that_the_crew_made_again() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    merge_trial(&van);
    home(&van).undo().unwrap();
    send_bundle(&fleet, &van);
    home(&van).merge("trial").unwrap();
    send_bundle(&fleet, &van);
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["trial"]);
}

/// An image with old saves on two branches, and no room for the commit in which its original went on.
fn full_image(fleet: &Fleet) -> (Replica, MemoryDisk) {
    let disk = MemoryDisk::new();
    let original = fleet.van_on("van-1", &disk);
    merge_trial(&original);
    original.create_branch("draft", "main").unwrap().put("drafted", "x").unwrap();
    home(&original).put("typo", "x").unwrap();
    original.gc().unwrap();
    let small = disk.copy();
    home(&original).delete("typo").unwrap();
    home(&original).save((0..24).map(|n| Edit::put(format!("photo/{n:02}"), noise(n, 1 << 20)))).unwrap();
    fleet.sync(&original);

    small.set_capacity(Some(small.used_bytes() + (1 << 20)));
    let environment = Environment { disk: Arc::new(small.clone()), ..Environment::default() };
    (Replica::open_in(environment, original.dir()).unwrap(), small)
}

#[test]
fn a_full_image_delivers_without_room_for_its_originals_commit() {
    let fleet = Fleet::with_keys(1);
    let (image, disk) = full_image(&fleet);
    let error = image.sync(&fleet.served.address).unwrap_err().to_string();
    assert!(error.contains("was delivered"), "{error}");
    assert_eq!(sides(&fleet.depot, "main", "typo"), ["-", "x"]);

    disk.set_capacity(None);
    home(&image).merge("draft").unwrap();
    fleet.sync(&image);
    assert_eq!(["typo", "drafted"].map(|key| sides(&image, "crew/van-1", key).join("|")), ["-|x", "x"]);
}

#[test]
fn so_does_one_that_serves() {
    let fleet = Fleet::with_keys(1);
    let (image, _disk) = full_image(&fleet);
    let _served = serve(&image, &[&fleet.served.address]);
    eventually("the save arrives", || sides(&fleet.depot, "main", "typo") != ["-"]);
    assert_eq!(sides(&fleet.depot, "main", "typo"), ["-", "x"]);
}

#[test]
fn a_raw_copy_joins_a_merged_value_that_another_crew_had_written_too() {
    let fleet = Fleet::with_keys(1);
    let (van, neighbour) = (fleet.van("van-1"), fleet.van("van-2"));
    van.create_branch("trial", "main").unwrap().put(key(0), "same").unwrap();
    save_and_sync(&fleet, &neighbour, &key(0), Some("same"));
    fleet.sync(&van);
    home(&van).merge("trial").unwrap();
    fleet.sync(&raw_copy(&van));
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["same"]);
    save_and_sync(&fleet, &neighbour, &key(0), Some("other"));
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["other", "same"]);
}

#[test]
fn and_one_that_a_second_merge_has_made_a_side() {
    let fleet = Fleet::with_keys(1);
    let (van, neighbour) = (fleet.van("van-1"), fleet.van("van-2"));
    for value in ["same", "second"] {
        van.create_branch(value, "main").unwrap().put(key(0), value).unwrap();
    }
    save_and_sync(&fleet, &neighbour, &key(0), Some("same"));
    fleet.sync(&van);
    ["same", "second"].into_iter().for_each(|branch| drop(home(&van).merge(branch).unwrap()));
    fleet.sync(&raw_copy(&van));
    save_and_sync(&fleet, &neighbour, &key(0), Some("other"));
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["other", "same", "second"]);
}

#[test]
fn but_not_one_that_its_own_crew_had_reverted() {
    for reverts in [true, false] {
        let fleet = Fleet::with_keys(1);
        let (van, neighbour) = (fleet.van("van-1"), fleet.van("van-2"));
        let trial = van.create_branch("trial", "main").unwrap();
        let own = commit_edit(&trial, Edit::put(key(0), "wrong"));
        if reverts { trial.revert(&own.short()) } else { trial.put(key(0), "right") }.unwrap();
        let other = commit_edit(&home(&neighbour), Edit::put(key(0), "wrong"));
        [&neighbour, &van].into_iter().for_each(|van| drop(fleet.sync(van)));
        home(&van).merge("trial").unwrap();
        fleet.sync(&raw_copy(&van));
        home(&fleet.depot).revert(&other.short()).unwrap();
        let left = sides(&fleet.depot, "main", &key(0));
        assert_eq!(left, if reverts { &["value 0"][..] } else { &["right", "value 0", "wrong"] });
    }
}

#[test]
fn a_merge_of_a_revert_is_final_unless_it_brings_the_reverted_work_too() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    let good = commit_edit(&home(&van), Edit::put(key(0), "good"));
    let trial = van.create_branch("trial", "crew/van-1").unwrap();
    trial.revert(&commit_edit(&trial, Edit::put("typo", "x")).short()).unwrap();
    home(&van).merge("trial").unwrap();
    home(&van).undo().unwrap();

    trial.revert(&good.short()).unwrap();
    home(&van).merge("trial").unwrap();
    assert!(home(&van).undo().unwrap_err().to_string().contains("brought a revert"));
    fleet.sync(&raw_copy(&van));
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["value 0"]);
}

#[test]
fn an_images_put_back_does_not_remove_the_save_that_its_original_kept() {
    for deliver in DELIVERIES {
        let fleet = Fleet::with_keys(1);
        let (original, take_image) = imaged(&fleet, Role::Van);
        commit_edit(&home(&original), Edit::put(key(0), "good"));
        home(&original).put(key(0), "value 0").unwrap();
        let image = take_image();
        home(&original).undo().unwrap();
        fleet.sync(&original);
        deliver(&fleet, &image);
        assert_eq!(sides(&fleet.depot, "main", &key(0)), ["good", "value 0"]);
        fleet.sync(&image);
        assert_eq!(sides(&fleet.depot, "main", &key(0)), ["good", "value 0"]);
    }
}

/// The commits of an image's `typo` and of its original's `wrong`, which are both sides.
fn twins_that_differ(fleet: &Fleet) -> [String; 2] {
    let (original, take_image) = imaged(fleet, Role::Van);
    home(&original).put(key(0), "typo").unwrap();
    let image = take_image();
    let wrong = commit_edit(&home(&original), Edit::put(key(0), "wrong"));
    fleet.sync(&original);
    let typo = home(&image).commit("").unwrap().unwrap();
    send_bundle(fleet, &image);
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["typo", "wrong"]);
    [typo.short(), wrong.short()]
}

#[test]
fn reverts_of_both_twins_leave_the_old_value() {
    for order in [[0, 1], [1, 0]] {
        let fleet = Fleet::with_keys(1);
        let commits = twins_that_differ(&fleet);
        order.into_iter().for_each(|at| drop(home(&fleet.depot).revert(&commits[at]).unwrap()));
        assert_eq!(sides(&fleet.depot, "main", &key(0)), ["value 0"]);
    }
}

#[test]
fn a_twins_value_goes_with_a_revert_of_its_commit() {
    let fleet = Fleet::with_keys(1);
    let [_, wrong] = twins_that_differ(&fleet);
    home(&fleet.depot).revert(&wrong).unwrap();
    assert!(!sides(&fleet.depot, "main", &key(0)).contains(&"wrong".into()), "a reverted value is a side");
}

fn at_time(replica: &Replica, disk: &MemoryDisk, now: u64) -> Replica {
    let (disk, clock) = (Arc::new(disk.clone()), Arc::new(move || now));
    Replica::open_in(Environment { disk, clock, ..Environment::default() }, replica.dir()).unwrap()
}

fn send_by_carrier(fleet: &Fleet, replica: &Replica) {
    let carrier = fleet.van(&format!("carrier-{}", fleet.depot.members().unwrap().len()));
    carrier.apply_bundle(&bundle_of(replica)[..]).unwrap();
    fleet.sync(&carrier);
}

#[test]
fn a_depot_doubts_an_images_saves_in_either_order_and_from_a_carrier() {
    let routes: [fn(&Fleet, &Replica); 2] = [send_bundle, send_by_carrier];
    let cases = [(true, 60), (true, 10), (false, 60), (false, 10)];
    for (deliver, (is_original_first, images_time)) in itertools::iproduct!(routes, cases) {
        let (fleet, disk) = (Fleet::with_keys(1), MemoryDisk::new());
        let (van, now) = (fleet.van_on("van-1", &disk), (Environment::default().clock)() + 60);
        home(&at_time(&van, &disk, now)).save([Edit::put("kept", "K"), Edit::put("typo", "x")]).unwrap();
        let (image, original) =
            (at_time(&van, &disk.copy(), now + images_time), at_time(&van, &disk, now + 30));
        home(&original).save([Edit::put("later", "L"), Edit::delete("typo")]).unwrap();
        for sender in if is_original_first { [&original, &image] } else { [&image, &original] } {
            deliver(&fleet, sender);
        }
        let found = ["kept", "later", "typo"].map(|key| sides(&fleet.depot, "main", key).join("|"));
        assert_eq!(found, ["K", "L", "-|x"], "{is_original_first} {images_time}");
    }
}

#[test]
fn a_depot_doubts_an_images_undone_merge_from_a_carrier() {
    let fleet = Fleet::with_keys(1);
    let (original, take_image) = imaged(&fleet, Role::Van);
    merge_trial(&original);
    let image = take_image();
    home(&original).undo().unwrap();
    fleet.sync(&original);
    send_by_carrier(&fleet, &image);
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["trial", "value 0"], "the undone merge is back");
}

#[test]
fn an_images_bundle_is_doubted_though_it_goes_to_a_depot_that_lacks_the_originals_work() {
    let fleet = Fleet::with_keys(1);
    let other = fleet.join("depot-2", Role::Depot);
    let image = image_of_an_undone_save(&fleet);
    other.apply_bundle(&bundle_of(&image)[..]).unwrap();
    fleet.sync(&other);
    other.integrate().unwrap();
    assert_eq!(sides(&other, "main", &key(0)), ["typo", "value 0"], "the undone save is back");
}

#[test]
fn a_branch_that_is_made_again_within_a_second_is_no_image() {
    let (fleet, disk) = (Fleet::with_keys(3), MemoryDisk::new());
    let van = at_time(&fleet.van_on("van-1", &disk), &disk, (Environment::default().clock)() + 60);
    for (n, deliver) in [send_bundle, send_bundle, send_by_carrier].into_iter().enumerate() {
        van.create_branch("job", "main").unwrap().put(key(n), "new").unwrap();
        home(&van).merge("job").unwrap();
        van.delete_branch("job").unwrap();
        deliver(&fleet, &van);
        assert_eq!(sides(&fleet.depot, "main", &key(n)), ["new"]);
    }
}

#[test]
fn nor_is_it_once_a_collection_has_dropped_the_first_branchs_commit() {
    let (fleet, disk) = (Fleet::with_keys(2), MemoryDisk::new());
    let van = at_time(&fleet.van_on("van-1", &disk), &disk, (Environment::default().clock)() + 60);
    van.set_settings(&Settings { change_days: 0, ..van.settings().unwrap() }).unwrap();
    van.tag("base", "main").unwrap();
    for n in 0..2 {
        van.create_branch("job", "base").unwrap().put(key(n), "new").unwrap();
        home(&van).merge("job").unwrap();
        van.delete_branch("job").unwrap();
        send_bundle(&fleet, &van);
        assert_eq!(sides(&fleet.depot, "main", &key(n)), ["new"]);
        fleet.sync(&van);
        fleet.sync(&van);
        van.gc().unwrap();
    }
}

#[test]
fn no_message_stops_a_depot_from_doubting_an_image() {
    let fleet = Fleet::with_keys(1);
    let (image, other) = (image_of_an_undone_save(&fleet), fleet.van("van-2"));
    let id = home(&image).commit("").unwrap().unwrap().short();
    home(&other).put("other", "1").unwrap();
    home(&other).commit(&format!("Values kept beside {id}, which may be from before a restore")).unwrap();
    fleet.sync(&other);
    send_bundle(&fleet, &image);
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["typo", "value 0"]);
}

#[test]
fn an_images_bundle_leaves_a_record_in_which_another_field_has_changed() {
    let fleet = Fleet::with_keys(1);
    fleet.depot.set_merges_fields(true).unwrap();
    home(&fleet.depot).put("record", "{}").unwrap();
    let (original, take_image) = imaged(&fleet, Role::Van);
    fleet.sync(&original);
    home(&original).put("record", r#"{"typo":1}"#).unwrap();
    let image = take_image();
    save_and_sync(&fleet, &original, "record", Some(r#"{"use":1}"#));
    send_bundle(&fleet, &image);
    assert_eq!(sides(&fleet.depot, "main", "record").len(), 2);
}

#[test]
fn a_depot_keeps_its_values_beside_an_images_old_saves_on_a_local_branch() {
    let fleet = Fleet::with_keys(1);
    let (original, take_image) = imaged(&fleet, Role::Van);
    let trial = original.create_branch("trial", "main").unwrap();
    trial.put("typo", "x").unwrap();
    let image = take_image();
    trial.save([Edit::put("later", "L"), Edit::delete("typo")]).unwrap();
    for van in [original, image] {
        home(&van).merge("trial").unwrap();
        send_bundle(&fleet, &van);
    }
    assert_eq!(sides(&fleet.depot, "main", "typo"), ["-", "x"]);
}

#[test]
fn a_raw_copy_on_a_full_disk_joins_a_merged_value_that_another_crew_had_written_too() {
    let (fleet, disk) = (Fleet::with_keys(1), MemoryDisk::new());
    let (van, neighbour) = (fleet.van_on("van-1", &disk), fleet.van("van-2"));
    let photos = (0..24).map(|n| Edit::put(format!("photo/{n:02}"), noise(n, 1 << 20)));
    van.create_branch("trial", "main").unwrap().save(photos.chain([Edit::put(key(0), "same")])).unwrap();
    save_and_sync(&fleet, &neighbour, &key(0), Some("same"));
    fleet.sync(&van);
    home(&van).merge("trial").unwrap();
    van.gc().unwrap();
    let small = disk.raw_copy();
    small.set_capacity(Some(small.used_bytes()));
    let environment = Environment { disk: Arc::new(small), ..Environment::default() };
    send_bundle(&fleet, &Replica::open_in(environment, van.dir()).unwrap());
    save_and_sync(&fleet, &neighbour, &key(0), Some("other"));
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["other", "same"], "the merged value is gone");
}

#[test]
fn a_raw_copy_on_a_full_disk_sends_large_saves_that_follow_a_merge() {
    let (fleet, disk) = (Fleet::with_keys(1), MemoryDisk::new());
    let van = fleet.van_on("van-1", &disk);
    merge_trial(&van);
    home(&van).save((0..3).map(|n| Edit::put(format!("photo/{n}"), noise(n, 10 << 20)))).unwrap();
    van.gc().unwrap();
    let small = disk.raw_copy();
    small.set_capacity(Some(small.used_bytes()));
    let environment = Environment { disk: Arc::new(small), ..Environment::default() };
    send_bundle(&fleet, &Replica::open_in(environment, van.dir()).unwrap());
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["trial", "typo", "value 0"]);
    assert!(main_of(&fleet.depot).get("photo/2").unwrap().unwrap() == noise(2, 10 << 20));
}

/// An image with a save of `typo` to the first key, which its original has undone.
fn image_of_an_undone_save(fleet: &Fleet) -> Replica {
    let (original, take_image) = imaged(fleet, Role::Van);
    fleet.sync(&original);
    home(&original).put(key(0), "typo").unwrap();
    let image = take_image();
    home(&original).undo().unwrap();
    fleet.sync(&original);
    image
}

#[test]
fn an_images_bundle_does_not_replace_a_value_that_a_revert_has_brought_back() {
    let fleet = Fleet::with_keys(1);
    commit_edit(&home(&fleet.depot), Edit::put(key(0), "first"));
    let second = commit_edit(&home(&fleet.depot), Edit::put(key(0), "second"));
    let image = image_of_an_undone_save(&fleet);
    home(&fleet.depot).revert(&second.short()).unwrap();
    send_bundle(&fleet, &image);
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["first", "typo"]);
}

#[test]
fn nor_one_side_of_a_conflict() {
    let fleet = Fleet::with_keys(1);
    let neighbour = fleet.van("van-2");
    commit_edit(&home(&fleet.depot), Edit::put(key(0), "apple"));
    let image = image_of_an_undone_save(&fleet);
    save_and_sync(&fleet, &neighbour, &key(0), Some("zebra"));
    send_bundle(&fleet, &image);
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["apple", "typo", "zebra"]);
}

#[test]
fn nor_a_field_beside_one_that_is_in_dispute() {
    let fleet = Fleet::with_keys(1);
    fleet.depot.set_merges_fields(true).unwrap();
    home(&fleet.depot).put("record", r#"{"area":1,"owner":"ann"}"#).unwrap();
    let (original, take_image) = imaged(&fleet, Role::Van);
    fleet.sync(&original);
    home(&original).put("record", r#"{"area":2,"owner":"typo"}"#).unwrap();
    let image = take_image();
    save_and_sync(&fleet, &original, "record", Some(r#"{"area":3,"owner":"ann"}"#));
    send_bundle(&fleet, &image);
    assert!(sides(&fleet.depot, "main", "record").iter().any(|side| side.contains("ann")));
}

#[test]
fn a_value_that_an_images_put_back_hid_is_not_replaced_by_a_crew_that_never_saw_it() {
    let fleet = Fleet::with_keys(1);
    let ((original, take_image), neighbour) = (imaged(&fleet, Role::Van), fleet.van("van-2"));
    commit_edit(&home(&original), Edit::put(key(0), "meant"));
    home(&original).put(key(0), "value 0").unwrap();
    let image = take_image();
    home(&original).put(key(0), "meant").unwrap();
    save_and_sync(&fleet, &neighbour, &key(0), Some("first"));
    [&image, &neighbour].into_iter().for_each(|van| drop(fleet.sync(van)));
    save_and_sync(&fleet, &neighbour, &key(0), Some("second"));
    fleet.sync(&original);
    assert_eq!(sides(&fleet.depot, "main", &key(0)), ["meant", "second", "value 0"]);
}
