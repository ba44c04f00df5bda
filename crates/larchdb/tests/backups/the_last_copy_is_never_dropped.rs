//! A commit that may be the last copy of a day's work is kept, named and fetched, and is not called delivered too soon.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::time::Duration;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use larchdb::bundle::{Bundle, Scope};
use larchdb::{
    Edit, Error, Goal, KeyRange, Limits, MissingCopies, Refusal, Replica, Role, Settings, Whereabouts,
};
use support::*;

fn backup_of(fleet: &Fleet, depot: &Replica) -> Replica {
    depot.back_up(fleet.dir.path().join("backup")).unwrap()
}

fn barred(replica: &Replica) -> Vec<larchdb::CommitId> {
    replica.membership().unwrap().barred.iter().map(|it| it.id).collect()
}

fn noise(seed: usize, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn holds(replica: &Replica, commit: larchdb::CommitId) -> bool {
    replica.show(&commit.to_string()).is_ok_and(|it| it.updates(KeyRange::ALL).is_ok())
}

/// A bundle, and its reply.
fn round(near: &Replica, far: &Replica) {
    let (mut out, mut reply) = (Vec::new(), Vec::new());
    near.write_bundle(&Scope::Commits, &mut out).unwrap();
    far.apply_bundle(&out[..]).unwrap();
    far.write_bundle(&Scope::Reply(Box::new(Bundle::read(&out[..]).unwrap())), &mut reply).unwrap();
    near.apply_bundle(&reply[..]).unwrap();
}

/// Asks for long enough that a depot which has the work says so.
fn is_reached(van: &Replica, goal: Goal) -> bool {
    van.wait(goal, Some(Duration::from_secs(4))).unwrap()
}

/// Collects every mainline but the current one. The stored steps stay for `change_days`.
fn drop_old_mainlines(replica: &Replica, change_days: u32) {
    replica.set_settings(&Settings { version_days: 0, change_days }).unwrap();
    replica.gc().unwrap();
}

#[test]
fn a_replaced_vans_day_is_carried_home_named_and_accepted() {
    for is_relayed in [false, true] {
        let fleet = Fleet::with_keys(3);
        let [dead, carrier, relay] = ["dead", "carrier", "relay"].map(|name| fleet.van(name));
        let day = commit_edit(&home(&dead), Edit::put("day", "work"));
        dead.sync(&serve(&carrier, &[]).address).unwrap();
        fleet.depot.revoke("dead").unwrap();
        if is_relayed {
            // Both vans know of the revocation before the commit moves on.
            fleet.sync(&relay);
            carrier.sync(&serve(&relay, &[]).address).unwrap();
        }
        let last = if is_relayed { &relay } else { &carrier };
        fleet.sync(last);
        last.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
        for replica in [last, &fleet.depot] {
            replica.gc().unwrap();
            assert_eq!((barred(replica), holds(replica, day)), (vec![day], true));
        }
        assert_eq!(text(&main_of(&fleet.depot), "day"), None);

        assert_eq!(text(&fleet.depot.accept(&[day]).unwrap().main, "day").unwrap(), "work");
        fleet.sync(last);
        assert_eq!([barred(last), barred(&fleet.depot)], [[]; 2]);
    }
}

#[test]
fn a_replaced_vans_last_bundle_can_be_accepted() {
    let fleet = Fleet::with_keys(3);
    let (dead, mut stick) = (fleet.van("dead"), Vec::new());
    let day = commit_edit(&home(&dead), Edit::put("day", "work"));
    dead.write_bundle(&Scope::Commits, &mut stick).unwrap();
    fleet.depot.revoke("dead").unwrap();

    assert!(matches!(fleet.depot.apply_bundle(&stick[..]), Err(Error::Refused(Refusal::Revoked { .. }))));
    assert_eq!(text(&fleet.depot.integrate().unwrap().main, "day"), None);
    assert_eq!(barred(&fleet.depot), [day]);
    assert_eq!(text(&fleet.depot.accept(&[day]).unwrap().main, "day").unwrap(), "work");
}

#[test]
fn an_accepted_commit_that_the_depot_lacks_is_named_and_sought_until_it_comes() {
    let fleet = Fleet::with_keys(3);
    let [dead, carrier] = ["dead", "carrier"].map(|name| fleet.van(name));
    let day = commit_edit(&home(&dead), Edit::put("day", "work"));
    dead.sync(&serve(&carrier, &[]).address).unwrap();
    fleet.depot.revoke("dead").unwrap();
    fleet.sync(&carrier);
    fleet.depot.write_off(&[day]).unwrap();
    fleet.sync(&carrier);
    fleet.depot.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
    for replica in [&fleet.depot, &carrier] {
        replica.gc().unwrap();
    }
    assert_eq!([holds(&fleet.depot, day), holds(&carrier, day)], [false, true]);

    fleet.depot.accept(&[day]).unwrap();
    assert!(fleet.depot.membership().unwrap().warnings.iter().any(|it| it.contains("has not arrived")));
    fleet.sync(&carrier);
    assert_eq!(text(&main_of(&carrier), "day").unwrap(), "work");
    assert_eq!(barred(&fleet.depot), []);
}

#[test]
fn a_write_off_frees_the_depots_own_work() {
    let fleet = Fleet::with_keys(3);
    let (stolen, van) = (fleet.van("stolen"), fleet.van("van"));
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    let theft = commit_edit(&home(&stolen), Edit::put("theft", "thief"));
    let review = depot.create_branch("review", "main").unwrap();
    // So the sync leaves the merging to a server, which never gets to it.
    let as_if_served = depot.lock_for_serving().unwrap();
    depot.sync(&serve(&stolen, &[]).address).unwrap();
    drop(as_if_served);
    review.merge("crew/stolen").unwrap();
    review.put("office", "before").unwrap();
    depot.revoke("stolen").unwrap();
    home(&depot).merge("review").unwrap();

    depot.write_off(&[theft]).unwrap();
    home(&depot).put("later", "after").unwrap();
    van.sync(&serve(&depot, &[]).address).unwrap();
    let values = ["theft", "office", "later"].map(|key| text(&main_of(&van), key));
    assert_eq!(values, [None, Some("before".into()), Some("after".into())]);
    assert!(depot.status().unwrap().inbox.is_empty());
    assert_eq!(main_of(&depot).root(), main_of(&van).root());
}

#[test]
fn a_van_keeps_a_depots_commit_whatever_depot_it_met_first() {
    let fleet = Fleet::with_keys(3);
    let (second, van, neighbour) =
        (fleet.join("depot-2", Role::Depot), fleet.van("van"), fleet.van("neighbour"));
    let restored = backup_of(&fleet, &second);
    home(&second).put("office", "work").unwrap();
    let served = serve(&second, &[]);
    neighbour.sync(&served.address).unwrap();
    van.sync(&serve(&neighbour, &[]).address).unwrap();
    fleet.sync(&van);
    // By then the van has dropped the mainlines that the commit could have referred to.
    van.set_settings(&Settings { version_days: 0, ..van.settings().unwrap() }).unwrap();
    van.gc().unwrap();
    assert_eq!(van.status().unwrap().missing_copies.awaited, 1);
    van.sync(&served.address).unwrap();
    assert_eq!(van.status().unwrap().missing_copies, MissingCopies::default());

    van.sync(&serve(&restored, &[]).address).unwrap();
    assert_eq!(text(&main_of(&restored), "office").unwrap(), "work");
}

#[test]
fn a_van_takes_its_copy_from_another_depot_if_the_author_is_lost_and_not_revoked() {
    let fleet = Fleet::with_keys(3);
    let (lost, van) = (fleet.join("depot-2", Role::Depot), fleet.van("van"));
    let restored = backup_of(&fleet, &fleet.depot);
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    // The two never have the same mainline, so there is no word that both have the commit.
    commit_edit(&home(&depot), Edit::put("here", "work"));
    let day = commit_edit(&home(&lost), Edit::put("there", "work"));
    let mut stick = Vec::new();
    lost.write_bundle(&Scope::Commits, &mut stick).unwrap();
    depot.apply_bundle(&stick[..]).unwrap();

    van.sync(&serve(&depot, &[]).address).unwrap();
    assert_eq!((van.status().unwrap().missing_copies, holds(&van, day)), (MissingCopies::default(), true));
    van.sync(&serve(&restored, &[]).address).unwrap();
    assert_eq!(main_of(&restored).root(), main_of(&depot).root());
}

#[test]
fn any_number_of_a_lone_depots_commits_come_back() {
    let fleet = Fleet::with_keys(3);
    let (van, restored) = (fleet.van("van"), backup_of(&fleet, &fleet.depot));
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    for n in 0..1100 {
        home(&depot).put(key(n), "office").unwrap();
        home(&depot).commit("").unwrap();
    }
    van.sync(&serve(&depot, &[]).address).unwrap();
    van.gc().unwrap();
    van.sync(&serve(&restored, &[]).address).unwrap();
    assert_eq!(main_of(&restored).root(), main_of(&depot).root());
}

#[test]
fn a_bulk_import_comes_back_and_costs_the_van_few_more_bytes() {
    let fleet = Fleet::with_keys(3);
    let (van, neighbour, restored) =
        (fleet.van("van"), fleet.van("neighbour"), backup_of(&fleet, &fleet.depot));
    home(&fleet.depot).save((0..110_000).map(|n| Edit::put(key(n), noise(n, 4)))).unwrap();
    let with_copy = fleet.sync(&van).traffic.received;
    let without = neighbour.sync(&serve(&van, &[]).address).unwrap().traffic.received;
    assert!(with_copy < without * 103 / 100, "{with_copy} bytes against {without}");
    home(&van).put("day", "work").unwrap();
    fleet.sync(&van);
    van.gc().unwrap();

    van.sync(&serve(&restored, &[]).address).unwrap();
    assert_eq!(main_of(&restored).root(), main_of(&fleet.depot).root());
}

#[test]
fn a_large_van_with_room_keeps_all_that_only_one_depot_has() {
    let fleet = Fleet::with_keys(0);
    home(&fleet.depot).save((0..128).map(|n| Edit::put(key(n), noise(n, 540_000)))).unwrap();
    let (van, restored) = (fleet.van("van"), backup_of(&fleet, &fleet.depot));
    // Each of these is over one edit for 64 keys.
    for (replica, prefix) in [(&van, "monday"), (&fleet.depot, "office"), (&van, "tuesday")] {
        home(replica).save((0..10).map(|n| Edit::put(format!("{prefix} {n}"), "work"))).unwrap();
        (0..2).for_each(|_| drop(fleet.sync(&van)));
    }
    van.gc().unwrap();
    van.sync(&serve(&restored, &[]).address).unwrap();
    assert_eq!(main_of(&restored).root(), main_of(&fleet.depot).root());
}

#[test]
fn work_is_not_delivered_while_the_depot_lacks_what_it_rests_on() {
    for has_own_work in [false, true] {
        let fleet = Fleet::with_keys(3);
        let second = fleet.join("depot-2", Role::Depot);
        // A clone brings a van mainline's values, but no commits to keep.
        home(&fleet.depot).put("office", "work").unwrap();
        let van = fleet.van("van");
        if has_own_work {
            home(&van).put("day", "work").unwrap();
        }
        let served = serve(&second, &[]);
        let _linked = serve(&van, &[&served.address]);
        assert!(!is_reached(&van, Goal::Delivered));
        fleet.sync(&second);
        eventually("it is delivered", || is_reached(&van, Goal::Delivered));
    }
}

#[test]
fn a_van_is_not_current_with_a_mainline_that_it_keeps_on_the_side() {
    let fleet = Fleet::with_keys(2000);
    let second = fleet.join("depot-2", Role::Depot);
    let [van, near, far] = ["van", "near", "far"].map(|name| fleet.van(name));
    let served = serve(&second, &[]);
    let work_near = |n| {
        home(&near).put(key(n), "near").unwrap();
        fleet.sync(&near);
        fleet.sync(&van);
    };
    work_near(0);
    for day in 0..4 {
        home(&far)
            .save((0..20).map(|n| Edit::put(format!("far {day} {n}"), noise(day * 20 + n, 40))))
            .unwrap();
        far.sync(&served.address).unwrap();
    }
    van.sync(&served.address).unwrap();
    work_near(1);

    let _linked = serve(&van, &[&served.address]);
    assert!(!is_reached(&van, Goal::Current));
    fleet.sync(&second);
    eventually("it is current", || is_reached(&van, Goal::Current));
    assert!(home(&van).snapshot().unwrap().get("far 3 19").unwrap().is_some());
}

#[test]
fn a_sync_says_at_once_that_a_restored_depot_cannot_merge_the_day() {
    let fleet = Fleet::with_keys(3);
    let [first, second] = ["van-1", "van-2"].map(|name| fleet.van(name));
    let restored = backup_of(&fleet, &fleet.depot);
    for van in [&first, &second] {
        fleet.sync(van);
        home(van).put(van.name(), "work").unwrap();
        fleet.sync(van);
    }
    let served = serve(&restored, &[]);
    let work = || second.transfers().unwrap().unwrap().work;
    assert!(second.sync(&served.address).unwrap().commits_stuck > 0);
    assert_eq!(work(), Whereabouts::AtDepot);
    first.sync(&served.address).unwrap();
    assert_eq!(second.sync(&served.address).unwrap().commits_stuck, 0);
    assert_eq!(
        (work(), text(&main_of(&restored), "van-2").unwrap()),
        (Whereabouts::InMainline, "work".into())
    );
}

#[test]
fn a_carrier_keeps_a_commit_that_its_authors_new_key_has_adopted() {
    let fleet = Fleet::with_keys(3);
    let [van, carrier] = ["van", "carrier"].map(|name| fleet.van(name));
    home(&van).put("day", "work").unwrap();
    let served = serve(&carrier, &[]);
    van.sync(&served.address).unwrap();
    // The key is replaced, but the exchange that follows is not made.
    van.pause().unwrap();
    van.rekey_from(&fleet.served.address, &fleet.depot.invite_keeping_old_key("van", Role::Van).unwrap())
        .ok();
    let van = Replica::open(van.dir()).unwrap();
    van.resume().unwrap();
    van.sync(&served.address).unwrap();
    drop(served);
    assert!(carrier.members().unwrap().iter().any(|it| it.name == "van" && it.revoked));
    assert_eq!(text(&main_of(&fleet.depot), "day"), None);

    carrier.gc().unwrap();
    fleet.sync(&carrier);
    assert_eq!(text(&main_of(&fleet.depot), "day").unwrap(), "work");
}

#[test]
fn one_sync_hands_a_depot_all_of_mainline_across_a_gap_in_what_is_retained() {
    for is_pushed in [true, false] {
        let fleet = Fleet::with_keys(2000);
        let second = fleet.join("depot-2", Role::Depot);
        let Fleet { depot, served, dir: _dir } = fleet;
        drop(served);
        // The mainlines before the two editions are kept, and those after them are not.
        for (value, keys) in [("first", 2000), ("second", 2000), ("third", 1), ("fourth", 1)] {
            home(&depot).save((0..keys).map(|n| Edit::put(key(n), value))).unwrap();
            depot.write_bundle(&Scope::Commits, Vec::new()).unwrap();
        }
        depot.set_settings(&Settings { version_days: 0, ..depot.settings().unwrap() }).unwrap();
        depot.gc().unwrap();

        let (caller, called) = if is_pushed { (&depot, &second) } else { (&second, &depot) };
        caller.sync(&serve(called, &[]).address).unwrap();
        assert_eq!(second.integrate().unwrap().main.root(), main_of(&depot).root());
    }
}

#[test]
fn what_a_restored_depot_waits_for_is_listed_whole_and_not_over_and_over() {
    const ROUNDS: usize = 60;
    let fleet = Fleet::with_keys(3);
    let vans = ["van-1", "van-2"].map(|name| fleet.van(name));
    let restored = backup_of(&fleet, &fleet.depot);
    for (n, van) in vans.iter().cycle().take(2 * ROUNDS).enumerate() {
        home(van).put(key(n), "work").unwrap();
        fleet.sync(van);
    }
    let served = serve(&restored, &[]);
    vans[1].sync(&served.address).unwrap();

    let waiting = restored.status().unwrap().waiting;
    let missing = std::collections::BTreeSet::from_iter(waiting.iter().flat_map(|it| it.missing()));
    assert_eq!(missing.len(), ROUNDS);
    assert!(waiting.iter().all(|it| it.needs.len() < 20));
    vans[0].sync(&served.address).unwrap();
    assert_eq!(main_of(&restored).root(), main_of(&fleet.depot).root());
}

#[test]
fn a_van_keeps_a_bulk_load_whichever_end_has_dropped_the_mainline_before_it() {
    for (has_van_dropped, has_depot_dropped) in [(true, false), (false, true), (true, true)] {
        let fleet = Fleet::with_keys(3);
        let ([van, neighbour], restored) =
            (["van", "neighbour"].map(|name| fleet.van(name)), backup_of(&fleet, &fleet.depot));
        home(&fleet.depot).save((0..110_000).map(|n| Edit::put(key(n), noise(n, 16)))).unwrap();
        fleet.sync(&neighbour);
        home(&fleet.depot).put("later", "work").unwrap();
        fleet.sync(&neighbour);
        let values = van.sync(&serve(&neighbour, &[]).address).unwrap().traffic.received;
        for (replica, _) in
            [(&van, has_van_dropped), (&fleet.depot, has_depot_dropped)].iter().filter(|it| it.1)
        {
            drop_old_mainlines(replica, 45);
        }

        let copy = fleet.sync(&van).traffic.received;
        assert_eq!(van.status().unwrap().missing_copies, MissingCopies::default());
        assert!(copy < values / 4, "{copy} bytes against {values}");
        van.sync(&serve(&restored, &[]).address).unwrap();
        assert_eq!(main_of(&restored).root(), main_of(&fleet.depot).root());
    }
}

#[test]
fn a_sync_does_not_call_a_commit_stuck_that_the_other_side_of_a_split_has_merged() {
    for far_commits in [0, 3] {
        let fleet = Fleet::with_keys(3);
        let second = fleet.join("depot-2", Role::Depot);
        let [van, neighbour] = ["van", "neighbour"].map(|name| fleet.van(name));
        let day = commit_edit(&home(&van), Edit::put("day", "work"));
        for (depot, commits) in [(&fleet.depot, 2), (&second, far_commits)] {
            for n in 0..commits {
                commit_edit(&home(depot), Edit::put(key(n), depot.name().to_owned()));
            }
        }
        fleet.sync(&neighbour);
        van.sync(&serve(&neighbour, &[]).address).unwrap();

        let synced = van.sync(&serve(&second, &[]).address).unwrap();
        assert!(main_of(&second).log().unwrap().any(|entry| entry.unwrap().id == day));
        // The van may also have reported the split, by a commit that does wait.
        let waiting = second.status().unwrap().waiting.len();
        assert_eq!((synced.commits_stuck, synced.is_same_mainline), (waiting, false));
    }
}

/// A van that holds a large commit, with a disk and a clock that the test sets.
struct Keeper {
    van: Replica,
    day: larchdb::CommitId,
    disk: larch_store::MemoryDisk,
    now: Arc<AtomicU64>,
}

impl Keeper {
    fn of_a_second_copy() -> Keeper {
        Keeper::after(|fleet, van| drop(fleet.sync(van)))
    }

    fn after(delivery: impl Fn(&Fleet, &Replica)) -> Keeper {
        let (fleet, disk) = (Fleet::with_keys(3), larch_store::MemoryDisk::new());
        let van = fleet.van_on("van", &disk);
        let day = commit_edit(&home(&van), Edit::put("photo", noise(0, 6_000_000)));
        // From here on, only commits have the photo.
        commit_edit(&home(&van), Edit::put("photo", "replaced"));
        delivery(&fleet, &van);
        let now = Arc::new(AtomicU64::new((larchdb::Environment::default().clock)()));
        let clock = now.clone();
        let environment = larchdb::Environment {
            disk: Arc::new(disk.clone()),
            clock: Arc::new(move || clock.load(Relaxed)),
            ..Default::default()
        };
        drop(van);
        Keeper { van: Replica::open_in(environment, "/van".as_ref()).unwrap(), day, disk, now }
    }

    /// Another program fills the disk, and takes whatever a collection frees.
    fn keeps_it_on_a_full_disk_after(&self, minutes: i64) -> bool {
        self.now.store(self.now.load(Relaxed).saturating_add_signed(minutes * 60), Relaxed);
        for _ in 0..3 {
            self.disk.set_capacity(Some(self.disk.used_bytes()));
            self.van.gc().unwrap();
        }
        self.disk.set_capacity(Some(self.disk.used_bytes()));
        holds(&self.van, self.day)
    }

    fn saves(&self, bytes: usize) -> bool {
        home(&self.van).put("new", noise(1, bytes)).is_ok()
    }
}

#[test]
fn a_full_disk_costs_no_second_copy_however_long_it_lasts_and_whatever_the_clock_does() {
    let keeper = Keeper::of_a_second_copy();
    for minutes in [0, 59, 2, -120, 600, 100_000] {
        assert!(keeper.keeps_it_on_a_full_disk_after(minutes));
    }
}

#[test]
fn brief_shortages_with_a_save_between_cost_no_copy() {
    let keeper = Keeper::of_a_second_copy();
    for spell in 0..4 {
        assert!(keeper.keeps_it_on_a_full_disk_after(120));
        keeper.disk.set_capacity(None);
        home(&keeper.van).put(key(spell), "room again").unwrap();
    }
}

#[test]
fn a_second_copy_gives_way_only_to_a_save_that_then_fits() {
    let keeper = Keeper::of_a_second_copy();
    assert!(keeper.keeps_it_on_a_full_disk_after(0));
    assert!(!keeper.saves(30_000_000) && holds(&keeper.van, keeper.day));
    assert!(keeper.saves(2_000_000) && !holds(&keeper.van, keeper.day));
    assert_eq!(keeper.van.status().unwrap().missing_copies.given_up, 1);
}

#[test]
fn a_last_copy_gives_way_to_no_save() {
    let keeper = Keeper::after(|_, _| ());
    assert!(keeper.keeps_it_on_a_full_disk_after(0));
    assert!(!keeper.saves(2_000_000) && holds(&keeper.van, keeper.day));
}

#[test]
fn a_copy_that_two_depots_have_gives_way_as_soon_as_the_disk_is_short() {
    let keeper = Keeper::after(|fleet, van| {
        fleet.sync(van);
        let second = fleet.join("depot-2", Role::Depot);
        for replica in [&second, van] {
            round(replica, &fleet.depot);
        }
    });
    keeper.van.gc().unwrap();
    assert!(holds(&keeper.van, keeper.day));
    assert!(!keeper.keeps_it_on_a_full_disk_after(0));
}

#[test]
fn work_comes_back_from_its_author_or_its_carrier_when_every_depot_is_restored() {
    // Every store counts as large, for the collections on this thread.
    Limits { small_van: 0, ..Limits::REAL }.simulate();
    for is_author_lost in [false, true] {
        let fleet = Fleet::with_keys(3);
        let second = fleet.join("depot-2", Role::Depot);
        let [author, carrier] = ["author", "carrier"].map(|name| fleet.van(name));
        let restored = backup_of(&fleet, &fleet.depot);
        let Fleet { depot, served, dir: _dir } = fleet;
        drop(served);
        for day in 0..3 {
            commit_edit(&home(&author), Edit::put(key(day), "work"));
            round(&author, &carrier);
        }
        for (near, far) in [(&carrier, &depot), (&depot, &second), (&carrier, &depot), (&author, &depot)] {
            round(near, far);
        }

        let survivor = if is_author_lost { &carrier } else { &author };
        drop_old_mainlines(survivor, 45);
        (0..2).for_each(|_| round(survivor, &restored));
        assert_eq!(main_of(&restored).root(), main_of(&depot).root());
        assert_eq!(text(&main_of(&restored), &key(0)).unwrap(), "work");
    }
}

#[test]
fn a_van_that_is_current_has_its_copies_of_the_offices_commits() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van");
    let _linked = serve(&van, &[&fleet.served.address]);
    for n in 0..4 {
        let commit = commit_edit(&home(&fleet.depot), Edit::put(key(n), "office"));
        assert!(van.wait(Goal::Current, None).unwrap());
        assert!(holds(&van, commit), "commit {n}");
    }
}
