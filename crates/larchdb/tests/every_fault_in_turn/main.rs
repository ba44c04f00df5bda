//! A rich van and depot, of this release and of 0.1, meet each fault of a disk in turn. After the manual's steps the
//! night must end as it does with no fault.
//!
//! Each test tries a seeded sample of its faults. `FAULTS=all` tries every one.
#![allow(clippy::unwrap_used)]

mod fleets;
mod night;
mod spots;
#[path = "../support/mod.rs"]
mod support;

use fleets::{Fleet, Victim};
use larch_store::{Access, Disk};
use night::Manual;
use spots::{Spot, spots};

/// Runs `check` on `count` of the faults, and names all that fail.
fn sweep<T: std::fmt::Debug>(mut faults: Vec<T>, count: usize, check: impl Fn(&T)) {
    assert!(!faults.is_empty());
    let mut random = larch_workload::Random::new(35);
    while faults.len() > count && std::env::var_os("FAULTS").is_none() {
        faults.swap_remove(random.below(faults.len() as u64) as usize);
    }
    println!("{} faults", faults.len());
    let fails = |fault: &&T| {
        println!("== {fault:?}");
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| check(fault))).is_err()
    };
    let failed = Vec::from_iter(faults.iter().filter(fails));
    assert!(failed.is_empty(), "{} of {} fail: {failed:#?}", failed.len(), faults.len());
}

fn one_flipped_bit_costs_nothing(sound: &Fleet, victim: Victim) {
    let expected = Manual::on(&sound.copy()).outcome();
    sweep(spots(sound.disk(victim)), 24, |Spot { path, offset, .. }| {
        let fleet = sound.copy();
        let (file, mut byte) = (fleet.disk(victim).open(path, Access::Write).unwrap(), [0]);
        file.read_exact_at(&mut byte, *offset).unwrap();
        file.write_at(&[byte[0] ^ 1 << (offset % 8)], *offset).unwrap();
        let manual = Manual::on(&fleet);
        manual.mend(victim);
        manual.outcome().assert_is(&expected);
    });
}

/// A read is tried three times, so one failure must go unnoticed, and twelve make four reads fail.
fn failing_reads_cost_nothing(sound: &Fleet, victim: Victim) {
    let expected = Manual::on(&sound.copy()).outcome();
    let counted = sound.copy();
    let before = counted.disk(victim).reads();
    assert!(night::every_step(&counted, victim));
    let reads = counted.disk(victim).reads() - before;
    sweep(itertools::iproduct!(0..reads, [1, 12, u64::MAX]).collect(), 24, |&(read, failures)| {
        let fleet = sound.copy();
        fleet.disk(victim).fail_reads_after(read, failures);
        assert!(night::every_step(&fleet, victim) || failures > 1);
        Manual::on(&fleet.copy()).outcome().assert_is(&expected);
    });
}

/// The manual's steps are taken while it fails, so they go on without it.
fn a_sector_that_fails_for_a_while_costs_nothing(sound: &Fleet, victim: Victim) {
    let expected = Manual::on(&sound.copy()).outcome();
    // A log that cannot be read is salvaged, so the nodes must lie in sealed segments.
    let sound = sound.with_its_log_sealed(victim);
    let nodes = spots(sound.disk(victim)).into_iter().filter(|spot| spot.what == "entry");
    sweep(nodes.collect(), 24, |Spot { path, offset, .. }| {
        let fleet = sound.copy();
        fleet.disk(victim).spoil(path, *offset).unwrap();
        night::every_step(&fleet, victim);
        fleet.disk(victim).heal();
        Manual::on(&fleet.copy()).outcome().assert_is(&expected);
    });
}

macro_rules! for_each_replica {
    ($($sweep:ident),*) => {$(
        mod $sweep {
            use super::*;
            #[test]
            fn on_a_van() {
                $sweep(&Fleet::rich(), Victim::Van);
            }
            #[test]
            fn on_a_depot() {
                $sweep(&Fleet::rich(), Victim::Depot);
            }
            #[test]
            fn on_a_van_of_format_1() {
                $sweep(&Fleet::of_format_1(), Victim::Van);
            }
            #[test]
            fn on_a_depot_of_format_1() {
                $sweep(&Fleet::of_format_1(), Victim::Depot);
            }
        }
    )*};
}

for_each_replica!(
    one_flipped_bit_costs_nothing,
    failing_reads_cost_nothing,
    a_sector_that_fails_for_a_while_costs_nothing,
    a_lost_commit_takes_no_later_one_with_it
);

/// Each commit of the log is ruined in turn, but for the first, which has a copy, and the last, which nothing follows.
fn a_lost_commit_takes_no_later_one_with_it(sound: &Fleet, victim: Victim) {
    let sound = sound.with_a_long_log(victim);
    let expected = Manual::on(&sound.copy()).outcome();
    let commits = spots(sound.disk(victim)).into_iter().filter(|spot| spot.what == "commit");
    let mut commits = Vec::from_iter(commits.skip(sound.commits_before_the_long_log));
    commits.pop();
    sweep(commits, 12, |Spot { path, offset, .. }| {
        let fleet = sound.copy();
        fleet.disk(victim).open(path, Access::Write).unwrap().write_at(b"scribble", *offset).unwrap();
        Manual::on(&fleet).outcome().assert_has_the_saves_of(&expected);
    });
}
