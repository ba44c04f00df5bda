//! A clock that jumps by decades, either way, makes no history old.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use larchdb::{Environment, Replica};

use crate::support::*;

const DAY: i64 = 24 * 3600;
const DECADES: i64 = 20 * 365 * DAY;

fn with_clock_moved(replica: &Replica, seconds: i64) -> Replica {
    let real = Environment::default().clock;
    let clock = Arc::new(move || real().saturating_add_signed(seconds));
    Replica::open_in(Environment { clock, ..Environment::default() }, replica.dir()).unwrap()
}

/// Whether a depot and a van still have a mainline that was replaced by one clock, after collecting by another.
fn keep_old_mainline(replaced: i64, collected: i64) -> [bool; 2] {
    let fleet = Fleet::with_keys(10);
    let van = fleet.van("van-1");
    drop(fleet.served);
    let [depot, van] = [&fleet.depot, &van].map(|it| with_clock_moved(it, replaced));
    let served = serve(&depot, &[]);
    let [old, ..] = ["first", "second", "third"].map(|value| {
        home(&van).put("lot", value).unwrap();
        van.sync(&served.address).unwrap();
        main_of(&van).origin().mainline.to_string()
    });
    drop(served);
    [depot, van].map(|replica| {
        with_clock_moved(&replica, collected).gc().unwrap();
        replica.snapshot(&old).is_ok_and(|version| text(&version, "lot").unwrap() == "first")
    })
}

#[test]
fn a_clock_that_jumps_ahead_drops_no_version() {
    assert_eq!(keep_old_mainline(0, DECADES), [true; 2]);
}

#[test]
fn nor_does_setting_one_that_was_behind() {
    assert_eq!(keep_old_mainline(-DECADES, 0), [true; 2]);
}

#[test]
fn a_right_clock_does_and_so_does_a_vans_that_is_always_wrong() {
    assert_eq!(keep_old_mainline(0, 100 * DAY), [false; 2]);
    assert_eq!(keep_old_mainline(1200 * DAY, 1300 * DAY), [true, false]);
}
