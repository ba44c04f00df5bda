//! A backup taken under writes and collections holds one moment, and can take the replica's place.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use larchdb::{Edit, Replica};
use support::*;

#[test]
fn each_backup_holds_one_whole_save_and_all_that_was_acknowledged() {
    let fleet = Fleet::with_keys(20_000);
    let (main, is_done) = (home(&fleet.depot), AtomicBool::new(false));
    let round_of =
        |replica: &Replica, number| text(&main_of(replica), &key(number)).unwrap().parse::<u32>().unwrap();
    let save = |round: u32| {
        main.save((0..20_000).step_by(100).map(|n| Edit::put(key(n), round.to_string()))).unwrap()
    };
    save(0);
    let copies = std::thread::scope(|scope| {
        scope.spawn(|| (1..).take_while(|_| !is_done.load(Relaxed)).for_each(|round| drop(save(round))));
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                fleet.depot.gc().unwrap();
            }
        });
        let back_up = |number| {
            (round_of(&fleet.depot, 0), fleet.depot.back_up(fleet.dir.path().join(format!("copy-{number}"))))
        };
        let copies = Vec::from_iter((0..8).map(back_up));
        is_done.store(true, Relaxed);
        copies
    });
    for (acknowledged, copy) in copies {
        let copy = Replica::open(copy.unwrap().dir()).unwrap();
        assert!(round_of(&copy, 0) >= acknowledged);
        assert_eq!(round_of(&copy, 0), round_of(&copy, 19_900));
        home(&copy).put("after", "the restore").unwrap();
        copy.gc().unwrap();
        assert!(copy.verify().unwrap().damaged.is_empty());
    }
    assert!(fleet.depot.back_up(fleet.dir.path().join("copy-0")).is_err());
}

#[test]
fn a_restored_depot_serves_old_vans_and_takes_back_later_work() {
    let fleet = Fleet::with_keys(20_000);
    let [away, busy] = ["van-1", "van-2"].map(|name| fleet.van(name));
    home(&busy).save((0..5000).map(|n| Edit::put(key(n), format!("{:x}", n * 7919)))).unwrap();
    fleet.sync(&busy);
    let copy = fleet.depot.back_up(fleet.dir.path().join("copy")).unwrap();
    home(&busy).put("later", "than the backup").unwrap();
    fleet.sync(&busy);
    let expected = states(&main_of(&busy));
    drop(fleet.served);

    let restored = serve(&copy, &[]);
    for van in [&away, &busy, &away] {
        van.sync(&restored.address).unwrap();
    }
    assert_eq!(states(&main_of(&away)), expected);
}

#[test]
fn a_backup_that_waits_for_a_transaction_has_all_that_was_done_meanwhile() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    let survey = van.create_branch("survey", "main").unwrap();
    van.create_branch("idea", "main").unwrap().put("idea", "merged").unwrap();
    survey.put("draft", "unsealed").unwrap();
    home(&van).put("early", "unsealed").unwrap();
    let copy = std::thread::scope(|scope| {
        let mut backing_up = None;
        let saved = survey.transaction(|entries| {
            backing_up = Some(scope.spawn(|| van.back_up(fleet.dir.path().join("copy")).unwrap()));
            let crew = scope.spawn(|| {
                eventually("the backup has begun", || !van.snapshot("idea").unwrap().origin().has_saves);
                home(&van).merge("idea").unwrap();
                home(&van).put("first", "save").unwrap();
            });
            crew.join().unwrap();
            entries.put("second", "save");
            Ok::<_, larchdb::Error>(())
        });
        saved.unwrap();
        backing_up.unwrap().join().unwrap()
    });
    assert!(copy.snapshot("survey").unwrap().contains("second").unwrap());
    assert!(home(&copy).snapshot().unwrap().contains("first").unwrap());
    home(&van).undo().unwrap();
    assert!(home(&van).undo().is_err());
}

#[test]
fn a_backup_of_two_busy_branches_is_of_one_moment() {
    let fleet = Fleet::with_keys(1);
    let (van, is_done) = (fleet.van("van-1"), AtomicBool::new(false));
    let branches = [home(&van), van.create_branch("survey", "main").unwrap()];
    let save = |round: u32| branches.iter().for_each(|it| drop(it.put("round", round.to_string()).unwrap()));
    save(0);
    let copies = std::thread::scope(|scope| {
        scope.spawn(|| (1..).take_while(|_| !is_done.load(Relaxed)).for_each(save));
        let copies = [0, 1, 2, 3].map(|number| van.back_up(fleet.dir.path().join(format!("copy-{number}"))));
        is_done.store(true, Relaxed);
        copies
    });
    for copy in copies.map(Result::unwrap) {
        let versions = branches.each_ref().map(|it| copy.snapshot(it.name()).unwrap());
        assert!(versions.iter().all(|it| !it.origin().has_saves));
        let [first, second] = versions.map(|it| text(&it, "round").unwrap().parse::<u32>().unwrap());
        assert!(first == second || first == second + 1, "{first} {second}");
    }
}

#[test]
fn an_updated_backup_is_the_newest_moment_and_can_take_over() {
    let fleet = Fleet::with_keys(2000);
    let (van, dir) = (fleet.van("van-1"), fleet.dir.path().join("nightly"));
    for night in 0..3 {
        home(&van).put(key(night), "surveyed").unwrap();
        fleet.sync(&van);
        fleet.depot.gc().unwrap();
        fleet.depot.update_backup(&dir).unwrap();
        let backup = Replica::open(&dir).unwrap();
        assert_eq!(states(&main_of(&backup)), states(&main_of(&fleet.depot)));
        assert!(backup.verify().unwrap().damaged.is_empty());
    }
    drop(fleet.served);
    let restored = serve(&Replica::open(&dir).unwrap(), &[]);
    home(&van).put("after", "the restore").unwrap();
    assert_eq!(van.sync(&restored.address).unwrap().commits_gained, 1);
}

#[test]
fn no_update_overwrites_work_that_the_replica_may_lack() {
    let fleet = Fleet::with_keys(10);
    let [old, new, used] = ["old", "new", "used"].map(|name| fleet.dir.path().join(name));
    let restored = fleet.depot.back_up(&old).unwrap();
    home(&fleet.depot).put("later", "work").unwrap();
    fleet.depot.back_up(&new).unwrap();
    home(&fleet.depot.back_up(&used).unwrap()).put("saved", "in the backup").unwrap();
    let van = fleet.van("van-1");
    let refuses = |replica: &Replica, dir: &std::path::Path| {
        let before = states(&main_of(&Replica::open(dir).unwrap()));
        let refusal = replica.update_backup(dir).map(drop).unwrap_err();
        assert_eq!(refusal.kind(), larchdb::ErrorKind::Invalid, "{refusal}");
        assert_eq!(states(&main_of(&Replica::open(dir).unwrap())), before);
    };
    refuses(&van, &new);
    refuses(&fleet.depot, &used);
    refuses(&fleet.depot, fleet.depot.dir());
    refuses(&restored, &new);
    (0..20).for_each(|number| drop(home(&restored).put(key(number), "since the restore").unwrap()));
    refuses(&restored, &new);
}
