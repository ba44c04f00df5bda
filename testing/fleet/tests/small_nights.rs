//! Small fleets of real processes end on the model's mainline. The runner fails if they do not.

mod common;

use std::fs;

use common::{fleet, succeed};
use serde_json::{Value, json};

fn nights_in(dir: &std::path::Path, scenario: &str) -> Vec<Value> {
    let printed = succeed(&mut fleet(dir, &format!("--json --night-limit 120 {scenario}")));
    let figures: Value = serde_json::from_str(&printed).expect("JSON");
    figures["nights"].as_array().expect("nights").clone()
}

fn nights(scenario: &str) -> Vec<Value> {
    let dir = tempfile::tempdir().expect("a folder");
    let nights = nights_in(dir.path(), scenario);
    assert_eq!(fs::read_dir(&dir).expect("a folder").count(), 0, "the run left files behind");
    nights
}

#[test]
fn a_night_ships_far_less_than_the_raw_edits() {
    let night = &nights("--vans 4 --keys 100000 --edits 1000")[0];
    let ratio = night["wire_ratio"]["both"].as_f64().expect("a ratio");
    assert!((0.05..0.35).contains(&ratio), "{ratio}");
}

#[test]
fn stranded_and_absent_vans_catch_up_with_their_conflicts() {
    let scenario = "--vans 6 --depots 2 --nights 3 --van-links 2 --stranded-every 6 --away-every 6";
    let nights = nights(&format!("{scenario} --keys 2000 --edits 100 --workload clustered"));
    assert_eq!(Vec::from_iter(nights.iter().map(|night| night["vans"].as_u64())), [5, 5, 6].map(Some));
    assert!(nights.iter().all(|night| night["conflicts"].as_u64() > Some(0)));
}

#[test]
fn saves_made_during_faults_and_collection_survive() {
    let faults = "--nights 2 --faults kill-leader,kill-vans --fault-at 0.3 --fault-for 1";
    let load = "--save-every 0.2 --save-for 2 --gc-every 0.5";
    for night in
        nights(&format!("--vans 3 --depots 2 --keys 5000 --edits 200 --workload opaque {faults} {load}"))
    {
        assert_eq!(night["processes_struck"], 1);
        assert!(night["saves_at_night"].as_u64() >= Some(3));
    }
}

#[test]
fn devices_join_and_fail_over_and_hold_their_areas() {
    let devices = "--devices 6 --device-keys 500..2000 --device-homes 1 --joining 1 --device-round-trip 20";
    let fault = "--nights 2 --faults none,kill-leader --fault-at 0 --fault-for 3";
    let nights = nights(&format!("--vans 1 --depots 2 --keys 5000 --edits 200 {devices} {fault}"));
    assert_eq!(Vec::from_iter(nights.iter().map(|it| it["devices"]["joined"].as_u64())), [1, 0].map(Some));
    assert!(nights.iter().all(|night| night["conflicts"].as_u64() > Some(0)));
}

#[test]
fn crews_sharing_the_edits_between_two_editions_reach_a_fresh_imports_root() {
    let dir = tempfile::tempdir().expect("a folder");
    for (name, keys, step) in [("old.jsonl", 0..900, 5), ("new.jsonl", 50..1_000, 7)] {
        let row =
            |key: u32| format!("{}\n", json!({ "key": key.to_string(), "value": (key % step).to_string() }));
        fs::write(dir.path().join(name), String::from_iter(keys.map(row))).expect("room");
    }
    assert_eq!(nights_in(dir.path(), "--vans 3 --editions old.jsonl new.jsonl")[0]["keys"], 950);
}

#[test]
fn a_stranded_van_is_served_by_its_yard() {
    assert_eq!(nights("--vans 5 --yard 3 --stranded-every 3 --keys 5000 --edits 100")[0]["vans"], 5);
}

#[test]
#[ignore = "needs root and iproute2"]
fn kernel_links_carry_a_night_at_no_more_than_their_rate() {
    let links = "--kernel-links --van-links 2 --paths 50,100:1";
    let night =
        &nights(&format!("--vans 4 --depots 2 {links} --keys 50000 --edits 2000 --workload opaque"))[0];
    assert!(night["wire_ratio"]["download"].as_f64() > Some(0.9), "{night}");
    assert!(night["night_over_need"]["median"].as_f64() > Some(1.0), "{night}");
}

#[test]
#[ignore = "needs root and iproute2"]
fn kernel_links_do_without_a_van_that_is_away() {
    assert_eq!(nights("--vans 4 --kernel-links --away-every 4 --keys 20000 --edits 30")[0]["vans"], 3);
}

#[test]
fn nights_pass_when_away_vans_put_keys_back() {
    let away = "--away-every 4 --away-nights 2 --nights 3";
    assert_eq!(
        nights(&format!("--workload short --seed 492887 --vans 12 --keys 2000 --edits 300 {away}")).len(),
        3
    );
}

#[test]
fn a_good_night_costs_about_one_direct_delta_and_a_tighter_limit_fails_it() {
    let scenario = "--vans 4 --keys 100000 --edits 1000 --workload opaque --rate 20 --most-over-direct";
    let night = &nights(&format!("{scenario} 1.5"))[0];
    assert!(night["over_direct"]["median"].as_f64() > Some(0.9), "{night}");

    let dir = tempfile::tempdir().expect("a folder");
    let failed = fleet(dir.path(), &format!("{scenario} 0.5")).output().expect("the program starts");
    assert_eq!(failed.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&failed.stdout).contains("times one direct delta"));
}

#[test]
fn nights_end_right_through_a_slow_disk_a_one_way_cut_and_a_lost_region() {
    let faults = "--nights 3 --faults slow-disk,one-way-cut,lose-region --fault-at 0 --fault-for 2";
    let nights = nights(&format!("--vans 3 --depots 3 --keys 5000 --edits 100 {faults}"));
    assert_eq!(Vec::from_iter(nights.iter().map(|night| &night["processes_struck"])), [1, 0, 1]);
}

#[test]
fn a_van_that_loses_power_catches_up() {
    let fault = "--faults unplug-vans --fault-at 0.3 --fault-for 1";
    let night =
        &nights(&format!("--vans 3 --van-links 2 --keys 5000 --edits 500 --workload opaque {fault}"))[0];
    assert_eq!(night["processes_struck"], 1);
}
