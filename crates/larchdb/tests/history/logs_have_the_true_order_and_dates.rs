//! A log goes by when mainline took the work, and a commit is dated by its saves.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use itertools::Itertools;
use larchdb::{Edit, Environment, LogEntry, Replica, Settings, Snapshot, Tally};
use support::*;

const DAY: u64 = 24 * 3600;

/// The same replica, with a clock that the test sets.
fn with_clock(replica: &Replica, start: u64) -> (Replica, Arc<AtomicU64>) {
    let time = Arc::new(AtomicU64::new(start));
    let clock = Arc::clone(&time);
    let environment = Environment { clock: Arc::new(move || clock.load(SeqCst)), ..Environment::default() };
    (Replica::open_in(environment, replica.dir()).unwrap(), time)
}

fn now() -> u64 {
    (Environment::default().clock)()
}

fn log(version: &Snapshot) -> Vec<LogEntry> {
    version.log().unwrap().try_collect().unwrap()
}

fn messages(replica: &Replica) -> Vec<String> {
    log(&main_of(replica)).into_iter().map(|entry| entry.summary.message).collect()
}

fn deliver(fleet: &Fleet, van: &Replica, message: &str) {
    home(van).put(van.name(), message).unwrap();
    home(van).commit(message).unwrap();
    fleet.sync(van);
}

#[test]
fn a_returning_vans_commit_is_the_newest_on_every_replica() {
    let fleet = Fleet::with_keys(10);
    let (busy, idle) = (fleet.van("van-1"), fleet.van("van-2"));
    let (away, _) = with_clock(&fleet.van("van-3"), now() + DAY);
    ["a", "b", "c", "d"].into_iter().for_each(|message| deliver(&fleet, &busy, message));
    deliver(&fleet, &away, "returned");
    fleet.sync(&idle);

    for replica in [&fleet.depot, &away, &idle, &fleet.van("van-4")] {
        assert_eq!(messages(replica), ["returned", "d", "c", "b", "a", ""], "on {}", replica.name());
    }
}

#[test]
fn a_wrong_clock_never_puts_a_commit_below_one_that_it_saw() {
    let fleet = Fleet::with_keys(10);
    let (fast, _) = with_clock(&fleet.van("van-1"), now() + 1000 * DAY);
    let (slow, _) = with_clock(&fleet.van("van-2"), 5);
    for (van, message) in [(&slow, "a"), (&fast, "b"), (&slow, "c"), (&fast, "d")] {
        fleet.sync(van);
        deliver(&fleet, van, message);
    }
    assert_eq!(messages(&fleet.van("van-3")), ["d", "c", "b", "a", ""]);
}

#[test]
fn a_depot_knows_when_it_took_each_commit_after_it_has_dropped_the_mainlines() {
    let dir = tempfile::tempdir().unwrap();
    let (depot, clock) = with_clock(&Replica::init(dir.path(), "depot-1").unwrap(), 0);
    let taken = (1..=3).map(|year| {
        clock.store(year * 365 * DAY, SeqCst);
        home(&depot).put("k", year.to_string()).unwrap();
        (year * 365 * DAY, depot.integrate().unwrap().main.origin().mainline)
    });
    let taken = taken.collect_vec();
    depot.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
    depot.gc().unwrap();

    assert!(depot.snapshot(&taken[0].1.to_string()).is_err());
    let logged = log(&main_of(&depot)).into_iter().rev().map(|entry| entry.taken.unwrap());
    assert_eq!(logged.map(|it| (it.time, it.mainline)).collect_vec(), taken);
}

#[test]
fn a_commit_has_the_dates_of_its_saves_and_counts_what_they_did() {
    let (fleet, start) = (Fleet::with_keys(10), (now() / DAY - 30) * DAY);
    let (van, clock) = with_clock(&fleet.van("van-1"), start);
    home(&van).save([Edit::put(key(1), "changed"), Edit::delete(key(2)), Edit::delete(key(3))]).unwrap();
    clock.store(start + DAY - 1, SeqCst);
    home(&van).put("new", "added").unwrap();
    clock.store(start + 20 * DAY, SeqCst);
    fleet.sync(&van);
    home(&van).put(key(1), "later").unwrap();
    clock.store(start + 25 * DAY, SeqCst);
    fleet.sync(&van);

    let writes = main_of(&fleet.depot).history(key(1)).unwrap().writes;
    let [later, first, _] = &writes.into_iter().map(|write| write.entry.summary).collect_vec()[..] else {
        panic!()
    };
    assert_eq!((first.first_saved(), first.time), (start, start + DAY - 1));
    assert_eq!((later.first_saved(), later.time), (start + 20 * DAY, start + 20 * DAY));
    assert_eq!((first.edits, first.tally), (4, Some(Tally { added: 1, deleted: 2 })));
}

#[test]
fn a_log_goes_on_from_any_commit_with_each_listed_once() {
    // It has commits from before and after the upgrade, and the van has some that mainline lacks.
    let frozen::Thawed { depot, van, dir: _dir } = frozen::thaw();
    van.sync(&serve(&depot, &[]).address).unwrap();
    for message in ["one", "two"] {
        home(&van).put("k", message).unwrap();
        home(&van).commit(message).unwrap();
    }
    for version in [home(&van).snapshot().unwrap(), van.snapshot("survey").unwrap(), main_of(&depot)] {
        let whole = log(&version);
        assert!(whole.len() > 3 && whole.iter().map(|entry| entry.id).all_unique());
        for (position, entry) in whole.iter().enumerate() {
            let rest: Vec<_> = version.log_after(Some(entry.id)).unwrap().try_collect().unwrap();
            assert_eq!(rest, whole[position + 1..]);
        }
    }
    let pending = log(&home(&van).snapshot().unwrap())[0].id;
    assert!(main_of(&van).log_after(Some(pending)).is_err());
}
