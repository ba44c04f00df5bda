//! Judging how much longer a fault has made a night.

use super::Summary;
use crate::scenario::{Fault, Scenario};

/// The seconds by which `fault` may lengthen a night, if it has a limit.
fn allowance(fault: Fault, lasts: f64) -> Option<f64> {
    match fault {
        Fault::SlowLeader | Fault::SlowDepot | Fault::SlowDisk => Some(15.0),
        Fault::KillLeader | Fault::PauseLeader | Fault::ReplaceDepot | Fault::LoseRegion => Some(10.0),
        Fault::Split | Fault::OneWayCut => Some(lasts + 10.0),
        Fault::None | Fault::KillVans | Fault::UnplugVans | Fault::PauseVans => None,
    }
}

/// For each night, what is wrong with its time beside the slowest night with no fault.
fn verdicts(nights: &[(Fault, f64)], lasts: f64) -> Vec<Option<String>> {
    let sound = nights.iter().filter(|(fault, _)| *fault == Fault::None);
    let usual = sound.map(|(_, seconds)| *seconds).max_by(f64::total_cmp);
    let judge = |&(fault, seconds): &(Fault, f64)| {
        let (lost, allowed) = (seconds - usual?, allowance(fault, lasts)?);
        (lost > allowed).then(|| format!("the fault cost {lost:.1} s, and may cost {allowed:.0}"))
    };
    nights.iter().map(judge).collect()
}

impl Summary {
    /// With `--limit-lost-time`, fails each night whose vans or devices have lost too much to its fault.
    pub fn judge_lost_time(scenario: &Scenario, nights: &mut [Summary]) {
        let time = |night: &Summary| {
            (
                night.fault,
                night.devices.iter().map(|it| it.night_time.p99).fold(night.night_time.p99, f64::max),
            )
        };
        let verdicts = verdicts(&Vec::from_iter(nights.iter().map(time)), scenario.fault_for);
        for (night, verdict) in nights.iter_mut().zip(verdicts).filter(|_| scenario.limit_lost_time) {
            night.problems.extend(verdict);
        }
    }
}

#[test]
fn a_night_fails_only_beyond_its_faults_allowance() {
    let nights = [
        (Fault::None, 10.0),
        (Fault::None, 12.0),
        (Fault::SlowDisk, 26.0),
        (Fault::LoseRegion, 26.0),
        (Fault::Split, 51.0),
        (Fault::OneWayCut, 53.0),
    ];
    let failed = Vec::from_iter(verdicts(&nights, 30.0).iter().map(Option::is_some));
    assert_eq!(failed, [false, false, false, true, false, true]);
}
