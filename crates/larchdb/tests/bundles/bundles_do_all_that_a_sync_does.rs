//! Rounds of bundles bring back what a depot has lost, report what waits, and work between any two replicas.
#![allow(clippy::unwrap_used)]

use crate::support;

use larchdb::bundle::{Applied, Bundle, Scope};
use larchdb::{Edit, KeyRange, MissingCopies, Replica, Role, Settings, Whereabouts};
use support::*;

fn bundle(from: &Replica, scope: Scope) -> Vec<u8> {
    let mut file = Vec::new();
    from.write_bundle(&scope, &mut file).map(|_| file).unwrap()
}

fn reply_to(file: &[u8]) -> Scope {
    Scope::Reply(Box::new(Bundle::read(file).unwrap()))
}

/// The four commands of the manual. Gives what was applied at `far`, and then at `near`.
fn round(near: &Replica, far: &Replica) -> [Applied; 2] {
    let out = bundle(near, Scope::Commits);
    [far.apply_bundle(&out[..]).unwrap(), near.apply_bundle(&bundle(far, reply_to(&out))[..]).unwrap()]
}

fn stuck(round: [Applied; 2]) -> [u64; 2] {
    round.map(|applied| applied.commits_stuck)
}

fn backup_of(fleet: &Fleet) -> Replica {
    fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap()
}

fn mainline(replica: &Replica) -> larchdb::MainlineId {
    main_of(replica).origin().mainline
}

/// Collects every mainline but the current one. The stored steps stay for `change_days`.
fn drop_old_mainlines(replica: &Replica, change_days: u32) {
    replica.set_settings(&Settings { version_days: 0, change_days }).unwrap();
    replica.gc().unwrap();
}

#[test]
fn a_reply_repeats_no_revocation_that_its_van_has() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van");
    let reply = || bundle(&fleet.depot, reply_to(&bundle(&van, Scope::Commits)));
    round(&van, &fleet.depot);
    let plain = reply().len();
    for name in ["lost-1", "lost-2", "lost-3"] {
        fleet.van(name);
        fleet.depot.revoke(name).unwrap();
    }
    let with_news = reply();
    van.apply_bundle(&with_news[..]).unwrap();
    assert!(reply().len() < plain + (with_news.len() - plain) / 3, "{plain}, {}", with_news.len());
}

#[test]
fn the_first_round_reports_a_lost_commit_and_the_second_brings_it_back() {
    for (has_new_work, is_the_offices) in [(true, false), (false, false), (true, true), (false, true)] {
        let fleet = Fleet::with_keys(3);
        let (van, restored) = (fleet.van("van"), backup_of(&fleet));
        home(if is_the_offices { &fleet.depot } else { &van }).put("monday", "work").unwrap();
        assert_eq!(stuck(round(&van, &fleet.depot)), [0, 0]);
        van.gc().unwrap();
        if has_new_work {
            home(&van).put("tuesday", "work").unwrap();
        }
        let expected = states(&home(&van).snapshot().unwrap());

        assert_eq!(stuck(round(&van, &restored)), [u64::from(has_new_work), 1]);
        assert_ne!(van.transfers().unwrap().unwrap().work, Whereabouts::InMainline);
        assert_eq!(stuck(round(&van, &restored)), [0, 0]);
        assert_eq!((states(&main_of(&restored)), mainline(&van)), (expected, mainline(&restored)));
        assert_eq!(Bundle::read(&bundle(&van, Scope::Commits)[..]).unwrap().commits, 0);
    }
}

#[test]
fn a_lost_commit_comes_back_through_a_van_that_never_had_it() {
    for (is_far_linked, is_near_linked) in [(false, false), (true, false), (false, true)] {
        let fleet = Fleet::with_keys(3);
        let ([near, far], restored) = (["near", "far"].map(|name| fleet.van(name)), backup_of(&fleet));
        home(&far).put("monday", "work").unwrap();
        fleet.sync(&far);
        fleet.sync(&near);
        home(&near).put("tuesday", "work").unwrap();
        let visit_depot = || match is_near_linked {
            true => near.sync(&serve(&restored, &[]).address).unwrap().commits_stuck as u64,
            false => stuck(round(&near, &restored))[1],
        };

        assert_eq!(visit_depot(), 1);
        match is_far_linked {
            true => drop(near.sync(&serve(&far, &[]).address).unwrap()),
            false => drop(round(&near, &far)),
        }
        assert_eq!(visit_depot(), 0);
        assert!(["monday", "tuesday"].iter().all(|day| text(&main_of(&restored), day).is_some()));
    }
}

#[test]
fn a_bulk_import_comes_back() {
    let fleet = Fleet::with_keys(3);
    let (van, restored) = (fleet.van("van"), backup_of(&fleet));
    home(&fleet.depot).save((0..110_000).map(|n| Edit::put(key(n), "imported"))).unwrap();
    for depot in [&fleet.depot, &restored, &restored] {
        round(&van, depot);
    }
    assert_eq!(main_of(&restored).root(), main_of(&fleet.depot).root());
}

#[test]
fn a_bulk_import_comes_back_to_a_depot_that_has_gone_on() {
    let fleet = Fleet::with_keys(3);
    let (van, restored) = (fleet.van("van"), backup_of(&fleet));
    home(&fleet.depot).save((0..110_000).map(|n| Edit::put(key(n), "imported"))).unwrap();
    round(&van, &fleet.depot);
    for n in 0..3 {
        home(&restored).put("office", n.to_string()).unwrap();
        restored.integrate().unwrap();
    }
    home(&van).put("day", "work").unwrap();

    assert_eq!(stuck(round(&van, &restored)), [1, 1]);
    assert_eq!(stuck(round(&van, &restored)), [0, 0]);
    assert_eq!(text(&main_of(&restored), &key(9)).unwrap(), "imported");
    assert_eq!(text(&main_of(&restored), "day").unwrap(), "work");
    assert_eq!(mainline(&van), mainline(&restored));
}

#[test]
fn a_depot_reports_what_a_restored_depot_still_lacks_after_a_round() {
    for has_gone_on in [false, true] {
        let fleet = Fleet::with_keys(3);
        let second = fleet.join("depot-2", Role::Depot);
        let Fleet { depot: first, served, dir } = fleet;
        drop(served);
        let restored = second.back_up(dir.path().join("backup")).unwrap();
        home(&first).put("day", "work").unwrap();
        for _ in 0..2 {
            assert_eq!(stuck(round(&first, &second)), [0, 0]);
        }
        if has_gone_on {
            home(&restored).put("office", "work").unwrap();
        }

        assert_eq!(stuck(round(&first, &restored)), [0, 1]);
        assert_eq!(stuck(round(&first, &restored)), [0, 0]);
        assert_eq!(text(&main_of(&restored), "day").unwrap(), "work");
        assert_eq!(mainline(&first), mainline(&restored));
    }
}

#[test]
fn what_depots_merge_during_a_round_is_not_reported_as_lacking() {
    let fleet = Fleet::with_keys(3);
    let second = fleet.join("depot-2", Role::Depot);
    let Fleet { depot: first, served, dir: _dir } = fleet;
    drop(served);
    let work = |when: &str| {
        for depot in [&first, &second] {
            home(depot).put(depot.name(), when).unwrap();
            depot.integrate().unwrap();
        }
    };
    for _ in 0..3 {
        work("before");
        let out = bundle(&first, Scope::Commits);
        work("during");
        assert_eq!(second.apply_bundle(&out[..]).unwrap().commits_stuck, 0);
        assert_eq!(first.apply_bundle(&bundle(&second, reply_to(&out))[..]).unwrap().commits_stuck, 0);
    }
}

#[test]
fn a_van_asks_for_the_depots_commits_that_came_by_way_of_another_van() {
    let fleet = Fleet::with_keys(3);
    let ([van, neighbour], restored) = (["van", "neighbour"].map(|name| fleet.van(name)), backup_of(&fleet));
    home(&fleet.depot).put("office", "work").unwrap();
    round(&neighbour, &fleet.depot);
    round(&van, &neighbour);
    assert_eq!(van.status().unwrap().missing_copies.awaited, 1);
    for depot in [&fleet.depot, &restored, &restored] {
        round(&van, depot);
    }
    assert_eq!(van.status().unwrap().missing_copies, MissingCopies::default());
    assert_eq!(text(&main_of(&restored), "office").unwrap(), "work");
}

#[test]
fn a_barred_commit_is_carried_to_the_depot() {
    let fleet = Fleet::with_keys(3);
    let [dead, carrier] = ["dead", "carrier"].map(|name| fleet.van(name));
    let day = commit_edit(&home(&dead), Edit::put("day", "work"));
    round(&dead, &carrier);
    fleet.depot.revoke("dead").unwrap();
    carrier.apply_bundle(&bundle(&fleet.depot, Scope::Whole)[..]).unwrap();
    carrier.gc().unwrap();
    assert_eq!(round(&carrier, &fleet.depot)[0].commits_refused, 1);
    assert_eq!(text(&fleet.depot.accept(&[day]).unwrap().main, "day").unwrap(), "work");
}

#[test]
fn a_reply_brings_the_mainline_in_which_a_written_off_commit_has_turned_up() {
    let fleet = Fleet::with_keys(3);
    let ([van, late], restored) = (["van", "late"].map(|name| fleet.van(name)), backup_of(&fleet));
    let monday = commit_edit(&home(&late), Edit::put("monday", "work"));
    fleet.sync(&late);
    fleet.sync(&van);
    home(&van).put("tuesday", "work").unwrap();
    round(&van, &restored);
    restored.write_off(&[monday]).unwrap();
    round(&van, &restored);
    assert_eq!(text(&main_of(&van), "monday"), None);

    restored.apply_bundle(&bundle(&late, reply_to(&bundle(&restored, Scope::Commits)))[..]).unwrap();
    round(&late, &restored);
    round(&late, &restored);
    round(&van, &restored);
    assert_eq!(text(&main_of(&van), "monday").unwrap(), "work");
}

#[test]
fn a_day_is_taken_from_a_bundle_whose_mainline_a_replaced_key_signed() {
    let fleet = Fleet::with_keys(3);
    let [asker, van] = ["asker", "van"].map(|name| fleet.van(name));
    let question = bundle(&asker, Scope::Commits);
    home(&fleet.depot).put("office", "work").unwrap();
    fleet.sync(&van);
    home(&van).put("day", "work").unwrap();
    let answer = bundle(&van, reply_to(&question));
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    let depot = depot.rekey().unwrap();

    asker.apply_bundle(&bundle(&depot, Scope::Commits)[..]).unwrap();
    let applied = asker.apply_bundle(&answer[..]).unwrap();
    assert_eq!((applied.commits_taken, applied.is_mainline_refused, applied.commits_gained), (1, true, 0));
    assert!(!depot.apply_bundle(&answer[..]).unwrap().is_mainline_refused);
    assert_eq!(text(&main_of(&depot), "day").unwrap(), "work");
}

#[test]
fn one_round_between_depots_goes_both_ways_and_carries_only_what_differs() {
    let fleet = Fleet::with_keys(3);
    let save = |depot: &Replica, count: usize, value: &str| {
        for n in 0..count {
            home(depot).put(format!("{} {n}", depot.name()), value).unwrap();
            depot.integrate().unwrap();
        }
    };
    save(&fleet.depot, 100, "old");
    let second = fleet.join("depot-2", Role::Depot);
    fleet.van("van");
    let Fleet { depot: first, served, dir: _dir } = fleet;
    drop(served);

    for (turn, (near, far)) in
        [(&first, &second), (&first, &second), (&second, &first)].into_iter().enumerate()
    {
        [near, far].iter().for_each(|depot| save(depot, 20, &turn.to_string()));
        let carried = round(near, far).map(|applied| applied.bundle.commits);
        assert_eq!((mainline(near), near.members().unwrap()), (mainline(far), far.members().unwrap()));
        assert!(carried.iter().all(|&commits| commits <= 80), "round {turn} carried {carried:?}");
    }
}

#[test]
fn a_depot_that_never_had_a_vans_mainline_takes_its_day_at_any_age() {
    let disk = larch_store::MemoryDisk::new();
    let depot = in_memory(&disk);
    let restored = in_memory(&disk.copy());
    for n in 0..20_010 {
        home(&depot).put(key(n), "office").unwrap();
        home(&depot).commit("").unwrap();
        if n % 50 == 0 {
            depot.integrate().unwrap();
        }
    }
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() };
    let van = fleet.van("van");
    home(&van).put("day", "work").unwrap();
    let applied = restored.apply_bundle(&bundle(&van, Scope::Commits)[..]).unwrap();
    assert_eq!((applied.commits_taken, applied.commits_stuck), (1, 1));
}

#[test]
fn a_bulk_load_for_an_unknown_mainline_holds_back_no_other_commit() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van");
    home(&fleet.depot).put("office", "work").unwrap();
    let second = fleet.join("depot-2", Role::Depot);
    second.set_settings(&Settings { version_days: 0, ..second.settings().unwrap() }).unwrap();
    second.gc().unwrap();
    commit_edit(&home(&van), Edit::put("day", "work"));
    home(&van).save((0..110_000).map(|n| Edit::put(key(n), "imported"))).unwrap();

    assert_eq!(stuck(round(&van, &second))[0], 1);
    assert_eq!(text(&main_of(&second), "day").unwrap(), "work");
    assert_eq!(stuck(round(&van, &second)), [0, 0]);
    assert_eq!(text(&main_of(&second), &key(9)).unwrap(), "imported");
}

#[test]
fn word_of_what_two_depots_have_reaches_a_van_through_vans_and_lapses_with_either_depot() {
    for (by_bundle, is_retired) in [(true, false), (false, false), (true, true)] {
        let fleet = Fleet::with_keys(3);
        let (second, [relay, far]) =
            (fleet.join("depot-2", Role::Depot), ["relay", "far"].map(|name| fleet.van(name)));
        fleet.join("depot-3", Role::Depot);
        far.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
        let meet = |near: &Replica, far: &Replica| match by_bundle {
            true => drop(round(near, far)),
            false => drop(near.sync(&serve(far, &[]).address).unwrap()),
        };
        let day = commit_edit(&home(&far), Edit::put("day", "work")).to_string();
        let is_kept = || {
            far.gc().unwrap();
            far.show(&day).is_ok_and(|it| it.updates(KeyRange::ALL).is_ok())
        };
        let Fleet { depot, served, dir: _dir } = fleet;
        drop(served);
        for (near, far) in
            [(&far, &relay), (&relay, &depot), (&far, &relay), (&relay, &depot), (&far, &relay)]
        {
            meet(near, far);
        }
        assert!(is_kept(), "only one depot has it");

        round(&depot, &second);
        meet(&relay, &depot);
        meet(&far, &relay);
        if is_retired {
            depot.revoke("depot-2").unwrap();
            meet(&far, &depot);
        }
        assert_eq!(is_kept(), is_retired);
    }
}

#[test]
fn a_reply_that_was_made_before_the_first_bundle_was_applied_reports_all_that_its_maker_lacks() {
    for is_restored in [false, true] {
        let fleet = Fleet::with_keys(3);
        let second = fleet.join("depot-2", Role::Depot);
        let Fleet { depot: first, served, dir } = fleet;
        drop(served);
        let restored = second.back_up(dir.path().join("backup")).unwrap();
        home(&first).put("monday", "work").unwrap();
        (0..2).for_each(|_| drop(round(&first, &second)));
        home(&first).put("tuesday", "work").unwrap();

        let out = bundle(&first, Scope::Commits);
        let reply = bundle(if is_restored { &restored } else { &second }, reply_to(&out));
        assert_eq!(first.apply_bundle(&reply[..]).unwrap().commits_stuck, 1 + u64::from(is_restored));
    }
}

#[test]
fn one_reply_brings_the_second_copy_of_a_depots_work_whatever_the_depot_has_dropped() {
    // With its steps the depot answers with those, and without them with all of mainline.
    for (change_days, edits) in [(45, 1), (45, 110_000), (0, 1500), (0, 110_000)] {
        let fleet = Fleet::with_keys(3);
        let (van, restored) = (fleet.van("van"), backup_of(&fleet));
        let Fleet { depot, served, dir: _dir } = fleet;
        drop(served);
        for (value, edits) in [("first", edits), ("second", 1)] {
            home(&depot).save((0..edits).map(|n| Edit::put(key(n), value))).unwrap();
            bundle(&depot, Scope::Commits);
        }
        drop_old_mainlines(&depot, change_days);

        round(&van, &depot);
        assert_eq!(van.status().unwrap().missing_copies, MissingCopies::default(), "{change_days} {edits}");
        (0..2).for_each(|_| drop(round(&van, &restored)));
        assert_eq!(main_of(&restored).root(), main_of(&depot).root());
    }
}

#[test]
fn a_van_asks_for_a_bulk_load_that_came_by_way_of_another_van() {
    let fleet = Fleet::with_keys(3);
    let ([van, neighbour], restored) = (["van", "neighbour"].map(|name| fleet.van(name)), backup_of(&fleet));
    home(&fleet.depot).save((0..110_000).map(|n| Edit::put(key(n), "imported"))).unwrap();
    round(&neighbour, &fleet.depot);
    round(&van, &neighbour);
    for depot in [&fleet.depot, &restored, &restored] {
        round(&van, depot);
    }
    assert_eq!(van.status().unwrap().missing_copies, MissingCopies::default());
    assert_eq!(main_of(&restored).root(), main_of(&fleet.depot).root());
}

#[test]
fn one_round_brings_a_small_step_of_mainline_to_the_van_that_did_not_begin_it() {
    for is_linked in [false, true] {
        let fleet = Fleet::with_keys(3);
        let [ahead, behind, further] = ["ahead", "behind", "further"].map(|name| fleet.van(name));
        for (day, vans) in [("monday", vec![&ahead, &behind]), ("tuesday", vec![&ahead])] {
            home(&fleet.depot).put(day, "office").unwrap();
            for van in vans {
                if is_linked { drop(fleet.sync(van)) } else { drop(round(van, &fleet.depot)) }
            }
        }
        for van in [&behind, &further] {
            assert_eq!(stuck(round(&ahead, van)), [0, 0]);
            assert_eq!(mainline(van), mainline(&ahead));
            assert_eq!(text(&home(van).snapshot().unwrap(), "tuesday").unwrap(), "office");
        }
    }
}

#[test]
fn a_van_that_a_round_leaves_behind_is_reported_and_gets_mainline_in_the_next() {
    for keeps_old_mainlines in [true, false] {
        let fleet = Fleet::with_keys(3);
        let [ahead, behind] = ["ahead", "behind"].map(|name| fleet.van(name));
        let night = |number: usize| {
            home(&fleet.depot).put(key(number), noise(number, 100_000)).unwrap();
            round(&ahead, &fleet.depot);
        };
        night(0);
        if !keeps_old_mainlines {
            drop_old_mainlines(&ahead, 0);
        }
        assert!(bundle(&ahead, Scope::Commits).len() < 10_000);

        assert_eq!(stuck(round(&ahead, &behind)), [0, 1]);
        assert_eq!(stuck(round(&ahead, &behind)), [0, 0]);
        assert_eq!(mainline(&behind), mainline(&ahead));
        assert!(bundle(&ahead, Scope::Commits).len() < 10_000);

        // Now each knows where the other stands.
        night(1);
        assert_eq!(stuck(round(&ahead, &behind)), [0, 0]);
        assert_eq!(mainline(&behind), mainline(&ahead));
    }
}

#[test]
fn all_of_mainline_goes_in_only_one_bundle_for_a_van_that_has_nothing_in_common() {
    let fleet = Fleet::with_keys(3);
    let [ahead, behind] = ["ahead", "behind"].map(|name| fleet.van(name));
    home(&fleet.depot).put("office", noise(0, 100_000)).unwrap();
    round(&ahead, &fleet.depot);
    drop_old_mainlines(&ahead, 0);
    round(&ahead, &behind);
    assert_eq!([(); 2].map(|()| bundle(&ahead, Scope::Commits).len() > 100_000), [true, false]);
}

#[test]
fn a_bulk_commit_reaches_a_van_that_is_behind() {
    let fleet = Fleet::with_keys(3);
    let [ahead, behind] = ["ahead", "behind"].map(|name| fleet.van(name));
    home(&fleet.depot).put("office", "work").unwrap();
    fleet.sync(&ahead);
    home(&ahead).save((0..110_000).map(|n| Edit::put(key(n), "imported"))).unwrap();

    assert_eq!(stuck(round(&ahead, &behind)), [1, 0]);
    assert_eq!(stuck(round(&ahead, &behind)), [0, 0]);
    round(&behind, &fleet.depot);
    assert_eq!(text(&main_of(&fleet.depot), &key(9)).unwrap(), "imported");
}

#[test]
fn a_van_that_has_lost_its_new_key_is_told_the_remedy_by_bundle() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van");
    let restored = van.back_up(fleet.dir.path().join("backup")).unwrap();
    let invitation = || fleet.depot.invite_keeping_old_key("van", Role::Van).unwrap();
    van.rekey_from(&fleet.served.address, &invitation()).unwrap();
    home(&restored).put("day", "work").unwrap();

    let refusal = fleet.depot.apply_bundle(&bundle(&restored, Scope::Commits)[..]).unwrap_err().to_string();
    assert!(refusal.contains("has since replaced") && refusal.contains("larch rekey"), "{refusal}");
    restored.rekey_from(&fleet.served.address, &invitation()).unwrap();
    assert_eq!(text(&main_of(&fleet.depot), "day").unwrap(), "work");
}

#[test]
fn a_lost_day_comes_back_from_a_van_that_only_swaps_bundles_with_another_van() {
    for far_begins in [true, false] {
        let fleet = Fleet::with_keys(3);
        let ([relay, far], restored) = (["relay", "far"].map(|name| fleet.van(name)), backup_of(&fleet));
        home(&far).put("monday", "work").unwrap();
        round(&far, &fleet.depot);
        for n in 0..2 {
            home(&restored).put("office", n.to_string()).unwrap();
            round(&relay, &restored);
        }
        let meet = || stuck(if far_begins { round(&far, &relay) } else { round(&relay, &far) });

        assert_ne!(meet(), [0, 0]);
        for _ in 0..2 {
            round(&relay, &restored);
            meet();
        }
        assert_eq!(text(&main_of(&restored), "monday").unwrap(), "work");
        assert_eq!((meet(), mainline(&far)), ([0, 0], mainline(&restored)));
    }
}

#[test]
fn a_round_that_a_depot_begins_brings_the_van_mainline_or_says_that_the_next_will() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van");
    home(&fleet.depot).put("small", "work").unwrap();
    assert_eq!(stuck(round(&fleet.depot, &van)), [0, 0]);
    assert_eq!(text(&home(&van).snapshot().unwrap(), "small").unwrap(), "work");

    // A van that has not been left behind adds nothing to the bundles that go to other depots.
    home(&fleet.depot).put("large", noise(0, 100_000)).unwrap();
    assert!(bundle(&fleet.depot, Scope::Commits).len() < 10_000);
    assert_eq!(stuck(round(&fleet.depot, &van)), [0, 1]);
    assert_eq!(stuck(round(&fleet.depot, &van)), [0, 0]);
    assert_eq!(mainline(&van), mainline(&fleet.depot));

    home(&fleet.depot).put("large", noise(1, 100_000)).unwrap();
    assert_eq!(stuck(round(&fleet.depot, &van)), [0, 0]);
    assert_eq!(mainline(&van), mainline(&fleet.depot));
}

#[test]
fn a_restored_van_takes_its_own_merged_commits_back_to_keep() {
    for is_linked in [true, false] {
        let fleet = Fleet::with_keys(3);
        let (van, restored_depot) = (fleet.van("van"), backup_of(&fleet));
        let restored_van = van.back_up(fleet.dir.path().join("van-backup")).unwrap();
        home(&van).put("day", "work").unwrap();
        fleet.sync(&van);

        if is_linked {
            fleet.sync(&restored_van);
        } else {
            round(&restored_van, &fleet.depot);
            assert_eq!(restored_van.status().unwrap().missing_copies.awaited, 1);
            round(&restored_van, &fleet.depot);
        }
        assert_eq!(restored_van.status().unwrap().missing_copies, MissingCopies::default());
        restored_van.sync(&serve(&restored_depot, &[]).address).unwrap();
        assert_eq!(text(&main_of(&restored_depot), "day").unwrap(), "work");
    }
}

#[test]
fn a_van_that_is_short_of_room_still_takes_a_copy_of_a_small_commit() {
    let (fleet, disk) = (Fleet::with_keys(0), larch_store::MemoryDisk::new());
    home(&fleet.depot).save((0..256).map(|n| Edit::put(key(n), noise(n, 40_000)))).unwrap();
    let (van, neighbour) = (fleet.van_on("van", &disk), fleet.van("neighbour"));
    let small = commit_edit(&home(&fleet.depot), Edit::put("office", "work"));
    home(&fleet.depot).save((0..100).map(|n| Edit::put(format!("large {n}"), "work"))).unwrap();
    round(&neighbour, &fleet.depot);
    round(&van, &neighbour);
    van.gc().unwrap();
    disk.set_capacity(Some(disk.used_bytes() + van.status().unwrap().usage.disk_bytes / 5));

    round(&van, &fleet.depot);
    van.gc().unwrap();
    assert!(van.show(&small.to_string()).unwrap().updates(KeyRange::ALL).is_ok());
    assert_eq!(
        van.status().unwrap().missing_copies,
        MissingCopies { awaited: 1, ..MissingCopies::default() }
    );
}

#[test]
fn a_reply_brings_mainline_and_the_copies_that_fit_however_large_the_others_are() {
    // The first van is short of room from the start. The second has its usual room, but not enough for all.
    for (fifths_free, large_commits, bytes) in [(1, 20, 300_000), (2, 1, 6_000_000)] {
        let (fleet, disk) = (Fleet::with_keys(0), larch_store::MemoryDisk::new());
        home(&fleet.depot).save((0..256).map(|n| Edit::put(key(n), noise(n, 40_000)))).unwrap();
        let (van, neighbour) = (fleet.van_on("van", &disk), fleet.van("neighbour"));
        let Fleet { depot, served, dir: _dir } = fleet;
        drop(served);
        let small = commit_edit(&home(&depot), Edit::put("office", "work"));
        for n in 0..large_commits {
            commit_edit(&home(&depot), Edit::put("photo", noise(1000 + n, bytes)));
        }
        commit_edit(&home(&depot), Edit::delete("photo"));
        round(&neighbour, &depot);
        round(&van, &neighbour);
        drop_old_mainlines(&van, 45);
        let store = van.status().unwrap().usage.disk_bytes;
        disk.set_capacity(Some(disk.used_bytes() + store * fifths_free / 5));

        for day in 0..3 {
            commit_edit(&home(&depot), Edit::put("news", format!("day {day}")));
            round(&van, &depot);
            assert_eq!(mainline(&van), mainline(&depot));
            assert!(van.status().unwrap().usage.free_bytes > store / 20);
        }
        assert!(van.show(&small.to_string()).unwrap().updates(KeyRange::ALL).is_ok());
        assert!(van.status().unwrap().missing_copies.awaited > 0);

        disk.set_capacity(None);
        round(&van, &depot);
        assert_eq!(van.status().unwrap().missing_copies, MissingCopies::default());
    }
}

#[test]
fn a_restored_depot_hears_from_a_van_how_the_fleet_merges() {
    for (is_linked, merges_fields) in [(true, true), (false, true), (true, false), (false, false)] {
        let fleet = Fleet::with_keys(3);
        let [van, stale] = ["van", "stale"].map(|name| fleet.van(name));
        let meet = |van: &Replica, depot: &Replica| match is_linked {
            true => drop(van.sync(&serve(depot, &[]).address).unwrap()),
            false => drop(round(van, depot)),
        };
        let Fleet { depot, served, dir } = fleet;
        drop(served);
        depot.set_merges_fields(!merges_fields).unwrap();
        meet(&stale, &depot);
        let restored = depot.back_up(dir.path().join("backup")).unwrap();
        depot.set_merges_fields(merges_fields).unwrap();
        meet(&van, &depot);

        meet(&van, &restored);
        meet(&stale, &restored);
        assert_eq!([&van, &stale, &restored].map(|it| it.merges_fields().unwrap()), [merges_fields; 3]);
    }
}

#[test]
fn a_depot_reports_a_van_left_behind_although_the_reply_has_moved_its_mainline() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van");
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    home(&depot).put("large", noise(0, 100_000)).unwrap();
    home(&van).put("day", "work").unwrap();
    assert_eq!(stuck(round(&depot, &van)), [0, 1]);
    assert_eq!(stuck(round(&depot, &van)), [0, 0]);
    assert_eq!(mainline(&van), mainline(&depot));
}

#[test]
fn a_depot_that_was_never_met_adds_nothing_to_a_bundle() {
    let fleet = Fleet::with_keys(1);
    home(&fleet.depot).put("scan", crate::support::noise(1, 500_000)).unwrap();
    fleet.depot.integrate().unwrap();
    let [_second, third] = ["depot-2", "depot-3"].map(|name| fleet.join(name, Role::Depot));
    let (mut first, mut reply) = (Vec::new(), Vec::new());
    third.write_bundle(&Scope::Commits, &mut first).unwrap();
    fleet
        .depot
        .write_bundle(&Scope::Reply(Box::new(larchdb::bundle::Bundle::read(&first[..]).unwrap())), &mut reply)
        .unwrap();
    third.apply_bundle(&reply[..]).unwrap();
    home(&third).put("note", "seen").unwrap();
    let mut bundle = Vec::new();
    third.write_bundle(&Scope::Commits, &mut bundle).unwrap();
    assert!(bundle.len() < 20_000, "{}", bundle.len());
    fleet.depot.apply_bundle(&bundle[..]).unwrap();
    assert!(main_of(&fleet.depot).contains("note").unwrap());
}

#[test]
fn a_round_reports_what_a_new_depots_waiting_commit_needs() {
    use crate::support::photos::round;
    let fleet = Fleet::with_keys(1);
    let [away, maker] = ["away", "maker"].map(|name| fleet.join(name, Role::Depot));
    commit_edit(&home(&fleet.depot), Edit::put("scan", noise(1, 500_000)));
    fleet.depot.integrate().unwrap();
    fleet.sync(&maker);
    round(&maker, &fleet.depot);
    assert_eq!(maker.write_bundle(&Scope::Commits, Vec::new()).unwrap().commits, 0);
    home(&maker).put("today", "surveyed").unwrap();
    assert!(round(&maker, &away).commits_stuck > 0);
    assert_eq!(round(&maker, &away).commits_stuck, 0);
    assert!(main_of(&away).contains("scan").unwrap());
}

/// Two vans that share no mainline. The first has taken `earlier`, and the second `later` too, in one step.
fn vans_that_synced_apart(earlier: Vec<Edit>, later: Vec<Edit>) -> ([Replica; 2], tempfile::TempDir) {
    let fleet = Fleet::with_keys(3);
    home(&fleet.depot).put("scan", noise(1, 500_000)).unwrap();
    let vans = ["early", "late"].map(|name| fleet.van(name));
    let Fleet { depot, served, dir } = fleet;
    drop(served);
    for (van, edits) in vans.iter().zip([earlier, later]) {
        home(&depot).save(edits).unwrap();
        round(van, &depot);
    }
    drop_old_mainlines(&vans[0], 0);
    (vans, dir)
}

#[test]
fn vans_that_share_no_mainline_exchange_only_the_keys_that_have_lately_changed() {
    for early_begins in [true, false] {
        let ([early, late], _dir) = vans_that_synced_apart(
            vec![Edit::put("both", "first"), Edit::delete(key(0))],
            vec![Edit::put("both", "second"), Edit::put("empty", ""), Edit::delete(key(1))],
        );
        let file = if early_begins {
            bundle(&late, reply_to(&bundle(&early, Scope::Commits)))
        } else {
            assert_eq!(stuck(round(&late, &early)), [0, 1]);
            bundle(&late, Scope::Commits)
        };
        assert!(file.len() < 20_000, "{} bytes", file.len());
        assert_eq!(early.apply_bundle(&file[..]).unwrap().commits_stuck, 0);
        assert_eq!(mainline(&early), mainline(&late));
        assert_eq!(text(&home(&early).snapshot().unwrap(), "both").unwrap(), "second");
    }
}

#[test]
fn an_overlay_that_does_not_fit_is_reported_and_the_next_round_brings_mainline() {
    let ([early, late], _dir) =
        vans_that_synced_apart(vec![Edit::put("slip", "oops")], vec![Edit::delete("slip")]);
    home(&late).put("day", "work").unwrap();
    let [_, reply] = round(&early, &late);
    assert_eq!((reply.commits_taken, reply.commits_gained, reply.commits_stuck), (1, 0, 1));
    assert_eq!(stuck(round(&early, &late)), [0, 0]);
    assert_eq!(mainline(&early), mainline(&late));
}
