//! Whatever becomes of the depots, a device neither loses, hides nor repeats a save.
#![allow(clippy::unwrap_used)]

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use larchdb::bundle::Scope;
use larchdb::{Edit, Environment, Goal, Replica, ReviewPolicy, Role, Whereabouts};

use crate::devices::a_device_holds_only_its_ranges::{assert_is_a_slice, device, keys};
use crate::devices::a_device_keeps_in_step_by_bundles::{answer, file, round};
use crate::support::*;

/// Each syncs a device with a depot, and says whether anything is stuck.
pub const ROUTES: [fn(&Replica, &Replica) -> bool; 2] = [by_link, by_bundles];

fn by_link(replica: &Replica, depot: &Replica) -> bool {
    replica.sync(&serve(depot, &[]).address).unwrap().commits_stuck > 0
}

fn by_bundles(device: &Replica, depot: &Replica) -> bool {
    (0..2).all(|_| round(device, depot).commits_stuck > 0)
}

pub fn back_up(fleet: &Fleet, replica: &Replica) -> Replica {
    replica.back_up_anywhere(fleet.dir.path().join(format!("backup-{}", replica.name()))).unwrap()
}

pub fn sides(replica: &Replica, number: usize) -> Vec<String> {
    let all = states(&home(replica).snapshot().unwrap()).remove(key(number).as_bytes()).unwrap_or_default();
    all.into_iter().map(|it| it.map_or("-".into(), |it| String::from_utf8_lossy(&it).into())).collect()
}

pub fn commits_by(depot: &Replica, author: &str) -> usize {
    main_of(depot).log().unwrap().filter(|it| it.as_ref().unwrap().summary.author == author).count()
}

/// Gives the device a mainline that only the fleet's first depot has.
fn move_on(fleet: &Fleet, tablet: &Replica) {
    home(&fleet.depot).put(key(0), "only at the first depot").unwrap();
    fleet.sync(tablet);
}

#[test]
fn a_restored_depot_gets_a_low_commit_that_merged_late() {
    for sync in ROUTES {
        let fleet = Fleet::with_keys(100);
        let tablet = device(&fleet, "tablet", &keys(0..100));
        commit_edit(&tablet.create_branch("draft", "main").unwrap(), Edit::put(key(99), "drafted"));
        (1..71).for_each(|it| _ = commit_edit(&home(&tablet), Edit::put(key(it), "saved")));
        fleet.sync(&tablet);
        let restored = back_up(&fleet, &fleet.depot);
        home(&tablet).merge("draft").unwrap();
        move_on(&fleet, &tablet);
        (0..4).for_each(|it| _ = commit_edit(&home(&restored), Edit::put(key(80), it.to_string())));
        assert!(!sync(&tablet, &restored));
        assert_eq!(sides(&restored, 99), ["drafted"]);
        assert_is_a_slice(&tablet, &restored);
    }
}

#[test]
fn changing_depots_during_a_split_repeats_no_commit() {
    for sync in ROUTES {
        let fleet = Fleet::with_keys(100);
        let (tablet, second) = (device(&fleet, "tablet", &keys(0..10)), fleet.join("depot-2", Role::Depot));
        move_on(&fleet, &tablet);
        home(&tablet).put(key(1), "a mistake").unwrap();
        fleet.sync(&tablet);
        home(&tablet).put(key(1), "value 1").unwrap();
        for _ in 0..2 {
            assert!(sync(&tablet, &second));
            assert_eq!(sides(&tablet, 0), ["only at the first depot"]);
            fleet.sync(&tablet);
        }
        fleet.sync(&second);
        assert!(!sync(&tablet, &second));
        assert_eq!((sides(&second, 1), commits_by(&second, "tablet")), (vec!["value 1".into()], 2));
    }
}

#[test]
fn a_footing_replaces_what_was_seen_and_no_value_that_recurred() {
    for sync in ROUTES {
        let fleet = Fleet::with_keys(100);
        let tablet = device(&fleet, "tablet", &keys(0..10));
        let restored = back_up(&fleet, &fleet.depot);
        move_on(&fleet, &tablet);
        home(&tablet).save([1, 2].map(|it| Edit::put(key(it), "saved"))).unwrap();
        for value in ["other", "value 2"] {
            home(&restored).put(key(2), value).unwrap();
            restored.integrate().unwrap();
        }
        assert!(!sync(&tablet, &restored));
        assert_eq!([sides(&tablet, 1), sides(&tablet, 2)], [&["saved"][..], &["saved", "value 2"]]);
    }
}

#[test]
fn work_that_a_restored_depot_holds_still_shows_and_is_not_called_merged() {
    for sync in ROUTES {
        let fleet = Fleet::with_keys(100);
        let tablet = device(&fleet, "tablet", &keys(0..10));
        let restored = back_up(&fleet, &fleet.depot);
        move_on(&fleet, &tablet);
        commit_edit(&home(&tablet), Edit::put(key(1), "saved"));
        let slip = commit_edit(&home(&tablet), Edit::put(key(2), "a slip"));
        fleet.sync(&tablet);
        home(&tablet).revert(&slip.short()).unwrap();
        fleet.sync(&tablet);

        let policy = ReviewPolicy { members: ["tablet".into()].into(), ..Default::default() };
        restored.review().set_policy(policy).unwrap();
        assert!(sync(&tablet, &restored));
        assert_eq!([sides(&tablet, 1), sides(&restored, 1)], [["saved"], ["value 1"]]);
        assert_eq!(tablet.transfers().unwrap().unwrap().work, Whereabouts::AtDepot);
        restored.review().set_policy(ReviewPolicy::default()).unwrap();
        assert!(!sync(&tablet, &restored));
        assert_eq!([sides(&restored, 1), sides(&restored, 2)], [["saved"], ["value 2"]]);
        assert_eq!(tablet.transfers().unwrap().unwrap().work, Whereabouts::InMainline);
    }
}

#[test]
fn a_served_devices_work_is_taken_at_once_and_merges_once_the_lost_depot_is_revoked() {
    let fleet = Fleet::with_keys(100);
    let (tablet, second) = (device(&fleet, "tablet", &keys(0..10)), fleet.join("depot-2", Role::Depot));
    move_on(&fleet, &tablet);
    home(&tablet).put(key(1), "saved").unwrap();
    fleet.sync(&tablet);
    // It keeps its port, which the device would try.
    fleet.depot.pause().unwrap();
    let other = serve(&second, &[]);
    let _served = serve(&tablet, &[&other.address]);
    let wait = tablet.start_wait(Goal::Delivered).unwrap();
    eventually("it says what it waits for", || tablet.scope().obstacle().unwrap().is_some());
    eventually("the wait ends", || wait.at_most(Duration::ZERO).unwrap());
    assert_eq!((second.status().unwrap().waiting.len(), sides(&second, 1)), (1, vec!["value 1".into()]));
    second.revoke(fleet.depot.name()).unwrap();
    eventually("the work merges", || sides(&second, 1) == ["saved"] && sides(&tablet, 0) == ["value 0"]);
}

#[test]
fn depots_agree_on_a_footing_though_one_had_the_real_ledger() {
    for meets_by_link in [true, false] {
        let fleet = Fleet::with_keys(100);
        let (tablet, second) = (device(&fleet, "tablet", &keys(0..10)), fleet.join("depot-2", Role::Depot));
        let restored = back_up(&fleet, &fleet.depot);
        move_on(&fleet, &tablet);
        home(&tablet).save([0, 1].map(|it| Edit::put(key(it), "saved"))).unwrap();
        fleet.sync(&tablet);
        let meet = |depot: &Replica| match meets_by_link {
            true => _ = by_link(&second, depot),
            false => {
                _ = second
                    .apply_bundle(&answer(depot, &file(&second, Scope::Commits).unwrap()).unwrap()[..])
                    .unwrap()
            }
        };
        assert!(by_link(&tablet, &second));
        meet(&restored);
        assert!(!by_link(&tablet, &second));

        // The disk that was given up turns up after all.
        drop(fleet.served);
        (0..2).for_each(|_| meet(&fleet.depot));
        let (invitation, served) = (second.invite("depot-3", Role::Depot).unwrap(), serve(&second, &[]));
        let dir = fleet.dir.path().join("depot-3");
        let third = Replica::clone_from(&served.address, dir, &invitation, Default::default()).unwrap();
        for depot in [&fleet.depot, &second, &third] {
            assert_eq!(depot.integrate().unwrap().main.origin().mainline, main_of(&second).origin().mainline);
            assert_eq!(
                [sides(depot, 0), sides(depot, 1)],
                [&["only at the first depot", "saved"][..], &["saved"]]
            );
        }
    }
}

#[test]
fn a_busy_depot_is_given_the_work_that_it_has_lost() {
    let fleet = Fleet::with_keys(100);
    let (tablet, van) = (device(&fleet, "tablet", &keys(0..10)), fleet.van("van"));
    let restored = back_up(&fleet, &fleet.depot);
    home(&tablet).put(key(1), "saved").unwrap();
    fleet.sync(&tablet);
    fleet.sync(&van);
    fleet.depot.pause().unwrap();
    // This waits for the device's commit, and so stays a backlog.
    home(&van).save((100..21_000).map(|it| Edit::put(key(it), "new"))).unwrap();
    restored.apply_bundle(&file(&van, Scope::Commits).unwrap()[..]).unwrap();
    assert_eq!(sides(&restored, 1), ["value 1"]);

    let busy = serve(&restored, &[]);
    let served = serve(&tablet, &[&busy.address]);
    let wait = tablet.start_wait(Goal::Delivered).unwrap();
    eventually("the wait ends", || wait.at_most(Duration::ZERO).unwrap());
    drop(served);
    restored.integrate().unwrap();
    assert_eq!(sides(&restored, 1), ["saved"]);
}

/// A device whose commit has merged at both of two depots, which have yet to meet. Its mainline is the first one's.
fn delivered_to_both(fleet: &Fleet) -> (Replica, Replica) {
    let (tablet, second) = (device(fleet, "tablet", &keys(0..10)), fleet.join("depot-2", Role::Depot));
    home(&tablet).put(key(1), "saved").unwrap();
    move_on(fleet, &tablet);
    assert!(by_link(&tablet, &second));
    second.integrate().unwrap();
    (tablet, second)
}

#[test]
fn a_revert_at_one_depot_holds_when_the_depots_meet() {
    let fleet = Fleet::with_keys(100);
    let (tablet, second) = delivered_to_both(&fleet);
    let saved = main_of(&second).log().unwrap().next().unwrap().unwrap();
    assert_eq!(saved.summary.author, "tablet");
    home(&second).revert(&saved.id.short()).unwrap();
    [&second, &tablet].into_iter().for_each(|it| _ = fleet.sync(it));
    assert_eq!((sides(&tablet, 1), commits_by(&second, "tablet")), (vec!["value 1".into()], 1));
}

#[test]
fn a_device_that_is_restored_after_a_split_keeps_its_side() {
    let fleet = Fleet::with_keys(100);
    let van = fleet.van("van");
    home(&van).put(key(1), "rival").unwrap();
    let (tablet, second) = delivered_to_both(&fleet);
    let restored = back_up(&fleet, &tablet);
    [&second, &tablet, &van, &restored, &restored].into_iter().for_each(|it| _ = fleet.sync(it));
    assert_eq!(sides(&restored, 1), ["rival", "saved"]);
}

#[test]
fn a_device_leaves_the_mainline_of_a_revoked_depot() {
    for sync in ROUTES {
        let fleet = Fleet::with_keys(100);
        let (tablet, second) = (device(&fleet, "tablet", &keys(0..10)), fleet.join("depot-2", Role::Depot));
        move_on(&fleet, &tablet);
        second.revoke(fleet.depot.name()).unwrap();
        assert!(!sync(&tablet, &second));
        assert_eq!(sides(&tablet, 0), ["value 0"]);
    }
}

#[test]
fn recovery_brings_back_no_range_that_was_dropped() {
    let fleet = Fleet::with_keys(100);
    let tablet = device(&fleet, "tablet", &keys(0..100));
    let restored = back_up(&fleet, &fleet.depot);
    move_on(&fleet, &tablet);
    home(&tablet).put(key(1), "saved").unwrap();
    tablet.scope().set(&keys(0..10)).unwrap();
    fleet.sync(&tablet);
    for _ in 0..2 {
        round(&tablet, &restored);
        assert_eq!(tablet.scope().held().unwrap(), keys(0..10));
    }
    assert_eq!(sides(&restored, 1), ["saved"]);
}

#[test]
fn a_lost_revert_puts_no_slip_back_into_a_later_record() {
    let fleet = Fleet::with_keys(100);
    fleet.depot.set_merges_fields(true).unwrap();
    home(&fleet.depot).put(key(1), r#"{"owner":"Ines","use":"wood"}"#).unwrap();
    fleet.depot.integrate().unwrap();
    let tablet = device(&fleet, "tablet", &keys(0..10));
    let restored = back_up(&fleet, &fleet.depot);
    let slip = commit_edit(&home(&tablet), Edit::put(key(1), r#"{"owner":"a slip","use":"wood"}"#));
    fleet.sync(&tablet);
    home(&fleet.depot).revert(&slip.short()).unwrap();
    fleet.sync(&tablet);
    let saved = r#"{"owner":"Ines","use":"orchard"}"#;
    home(&tablet).put(key(1), saved).unwrap();
    assert!(!by_link(&tablet, &restored));
    assert!(sides(&restored, 1).contains(&saved.into()));
}

#[test]
fn a_device_that_is_newer_than_the_backup_has_seen_what_came_before_that() {
    for sync in ROUTES {
        let fleet = Fleet::with_keys(100);
        fleet.depot.integrate().unwrap();
        let restored = back_up(&fleet, &fleet.depot);
        home(&fleet.depot).put(key(50), "lost").unwrap();
        fleet.depot.integrate().unwrap();
        let tablet = device(&fleet, "tablet", &keys(0..10));
        for number in 0..10 {
            home(&tablet).put(key(number), "saved").unwrap();
            fleet.sync(&tablet);
        }
        assert!(!sync(&tablet, &restored));
        (0..10).for_each(|number| assert_eq!(sides(&restored, number), ["saved"]));
    }
}

#[test]
fn a_van_that_becomes_full_keeps_its_footed_commit() {
    let fleet = Fleet::with_keys(100);
    let (invitation, dir) = (fleet.depot.invite("van", Role::Van).unwrap(), fleet.dir.path().join("van"));
    let van = Replica::clone_first(&fleet.served.address, dir, &invitation, &keys(0..10), Default::default())
        .unwrap();
    let restored = back_up(&fleet, &fleet.depot);
    move_on(&fleet, &van);
    let commit = commit_edit(&home(&van), Edit::put(key(1), "saved"));
    let depot = serve(&restored, &[]);
    let _served = serve(&van, &[&depot.address]);
    eventually("it is a full van", || !van.scope().is_partial().unwrap());
    assert!(van.show(&commit.to_string()).unwrap().base().is_some());
    let main = main_of(&van);
    let footing =
        main.log().unwrap().map(Result::unwrap).find(|it| it.summary.message.contains(&commit.short()));
    let footing = footing.unwrap().id.to_string();
    eventually("it has the footing too", || van.show(&footing).unwrap().base().is_some());
}

/// The depot and the tablet of a stored fleet, once all its work has merged. `history.sh`, beside it, shows how it was made.
fn upgraded_from_0_3(
    dir: &Path,
    sync: impl Fn(&Replica, &Replica) -> bool,
    first: impl Fn(&Replica),
) -> [Replica; 2] {
    const A_DAY_AFTER: u64 = 1_799_560_000;
    let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/devices-under-0.3");
    let [depot, tablet, van] = ["depot", "tablet", "van"].map(|name| {
        copy_dir(&stored.join(name), &dir.join(name));
        let environment = Environment { clock: Arc::new(|| A_DAY_AFTER), ..Environment::default() };
        Replica::open_in(environment, &dir.join(name)).unwrap()
    });
    depot.confirm_members().unwrap();
    first(&depot);
    // The van's work waits for the commit that the tablet saved again.
    assert!(by_link(&van, &depot));
    home(&tablet).merge("draft").unwrap();
    assert!((0..2).any(|_| !sync(&tablet, &depot)));
    assert!(!by_link(&van, &depot));
    [depot, tablet]
}

/// Reverts the key in that copy of the tablet's edit, and says how many commits lose a write.
fn revert_copy(depot: &Replica, copy: usize) -> usize {
    let mut copies = main_of(depot).history("1-sent").unwrap().writes;
    copies.retain(|it| it.entry.summary.author == "tablet");
    let (commit, range) = (Some(copies[copy].entry.id.short()), larchdb::KeyRange::prefix(b"1-sent"));
    home(depot)
        .revert_some(&larchdb::Reverting { commit, range, ..Default::default() })
        .unwrap()
        .commits
        .len()
}

#[test]
fn a_narrowed_revert_takes_both_copies_of_an_edit_that_was_saved_again_under_0_3() {
    for copy in 0..2 {
        let dir = tempfile::tempdir().unwrap();
        let [depot, _] = upgraded_from_0_3(dir.path(), by_link, |_| {});
        assert_eq!(revert_copy(&depot, copy), 2);
        assert_eq!(text(&main_of(&depot), "1-sent").unwrap(), "old");
    }
}

#[test]
#[should_panic(expected = "the late copy stands")]
fn a_narrowed_revert_takes_a_copy_from_under_0_3_that_arrives_later() {
    let dir = tempfile::tempdir().unwrap();
    let [depot, _] = upgraded_from_0_3(dir.path(), by_link, |depot| _ = revert_copy(depot, 0));
    assert!(text(&main_of(&depot), "1-sent").unwrap() == "old", "the late copy stands");
}

#[test]
fn a_device_that_saved_again_under_0_3_loses_nothing_by_its_upgrade() {
    for sync in ROUTES {
        let dir = tempfile::tempdir().unwrap();
        let [depot, tablet] = upgraded_from_0_3(dir.path(), sync, |_| {});
        let mut all = states(&main_of(&depot));
        assert_eq!(all.remove(&b"1-reverted"[..]).unwrap(), [Some("old".into())]);
        // The fixture is a copy, whose open saves are doubted.
        for key in ["1-saved", "1-drafted"] {
            assert!(all[key.as_bytes()].contains(&Some("new".into())), "{key}");
        }
        for key in ["1-sent", "1-committed", "2-built-on"] {
            assert_eq!(all[key.as_bytes()], [Some("new".into())], "{key}");
        }
        assert_is_a_slice(&tablet, &depot);
    }
}
