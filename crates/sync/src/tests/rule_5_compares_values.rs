//! Merging by field takes no respelling for an edit, and earlier commits keep their meaning.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_history::Rules;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use super::rogue::forge;
use super::support::*;
use crate::bundle::{Bundle, Scope};
use crate::{Replica, Role};

fn fleet_with<const N: usize>(value: &str) -> (Fleet, [Replica; N]) {
    let fleet = Fleet::with_keys(1);
    fleet.depot.set_merges_fields(true).unwrap();
    home(&fleet.depot).put("k", value).unwrap();
    let vans = std::array::from_fn(|n| fleet.van(&format!("van-{n}")));
    (fleet, vans)
}

fn bundle(from: &Replica, scope: Scope) -> Vec<u8> {
    let mut file = Vec::new();
    from.write_bundle(&scope, &mut file).unwrap();
    file
}

fn meet(van: &Replica, depot: &Replica) {
    let request = bundle(van, Scope::Commits);
    depot.apply_bundle(&request[..]).unwrap();
    let reply = Scope::Reply(Box::new(Bundle::read(&request[..]).unwrap()));
    van.apply_bundle(&bundle(depot, reply)[..]).unwrap();
}

fn put(fleet: &Fleet, van: &Replica, value: &str, has_the_rule: bool) {
    home(van).resolving().put("k", value).unwrap();
    if !has_the_rule {
        forge(van, |_, held| {
            held.commit.rules = Rules::default();
            Ok(())
        });
    }
    fleet.depot.apply_bundle(&bundle(van, Scope::Commits)[..]).unwrap();
}

fn sides(replica: &Replica) -> Vec<String> {
    let state = home(replica).snapshot().unwrap().state("k").unwrap();
    state.values().flatten().map(|value| String::from_utf8_lossy(value).into_owned()).collect()
}

#[test]
fn a_respelt_geometry_gives_way_to_a_move_and_otherwise_stays_as_written() {
    let start = r#"{"geometry":{"coordinates":[1.10,2],"type":"Point"},"owner":"Ines","town":"Évora"}"#;
    let respelt = r#"{"geometry": {"type": "Point", "coordinates": [1.1, 2.0]}, "owner": "Omar", "town": "\u00c9vora"}"#;
    let moved = start.replace("1.10", "1.50").replace("Évora", "Beja");
    let (fleet, [app, surveyor]) = fleet_with(start);
    put(&fleet, &app, respelt, true);
    assert_eq!(sides(&fleet.depot), [respelt]);
    put(&fleet, &surveyor, &moved, true);
    // Rule 16 disputes the owner, and each side has the new outline.
    assert_eq!(sides(&fleet.depot), [moved.clone(), moved.replace("Ines", "Omar")]);
}

#[test]
fn values_that_only_look_alike_still_conflict() {
    for [start, alike, other] in [
        [r#"{"id":9007199254740993}"#, r#"{"id":9007199254740992}"#, r#"{"id":7}"#],
        [r#"{"lot":"1.10"}"#, r#"{"lot":"1.1"}"#, r#"{"lot":"7"}"#],
        [r#"{"lot":1}"#, r#"{"lot":"1"}"#, r#"{"lot":7}"#],
        ["7", "1.10", "1.1"],
    ] {
        let (fleet, [one, two]) = fleet_with(start);
        put(&fleet, &one, alike, true);
        put(&fleet, &two, other, true);
        assert_eq!(sides(&fleet.depot), [alike, other].into_iter().sorted().collect_vec());
    }
}

#[test]
fn an_earlier_respelling_stays_a_write_beside_newer_commits() {
    let (fleet, [app, surveyor, late]) = fleet_with(r#"{"x":1.10,"y":1}"#);
    put(&fleet, &app, r#"{"x":1.1,"y":1}"#, false);
    put(&fleet, &surveyor, r#"{"x":1.5,"y":1}"#, false);
    put(&fleet, &late, r#"{"x":1.100,"y":2}"#, true);
    assert_eq!(sides(&fleet.depot), [r#"{"x":1.100,"y":2}"#, r#"{"x":1.5,"y":2}"#]);
}

#[test]
fn an_earlier_release_can_edit_a_field_that_was_respelt() {
    let (fleet, [app, older, late]) = fleet_with(r#"{"x":1.10,"y":1,"z":1}"#);
    put(&fleet, &app, r#"{"x":1.1,"y":2,"z":1}"#, true);
    meet(&older, &fleet.depot);
    put(&fleet, &older, r#"{"x":7,"y":2,"z":1}"#, false);
    put(&fleet, &late, r#"{"x":1.10,"y":1,"z":2}"#, false);
    assert_eq!(sides(&fleet.depot), [r#"{"x":7,"y":2,"z":2}"#]);
}

/// A vertex, an area and an owner's number.
type Parcel = [u64; 3];

fn spell([x, area, owner]: Parcel, style: usize) -> String {
    let (gap, end, letter) = [("", "", "é"), (" ", ".0", "\\u00e9"), ("\n", "0e-1", "\\u00E9")][style];
    let geometry = format!(r#"{{"type":"Point",{gap}"coordinates":[{x}{end},{gap}5{end}]}}"#);
    format!(r#"{{"geometry":{geometry},"area":{gap}{area}{end},"owner":"{letter}{owner}"}}"#)
}

fn parcels(replica: &Replica) -> BTreeSet<Parcel> {
    let read = |text: &String| {
        let record: Value = serde_json::from_str(text).unwrap();
        let number = |value: &Value| value.as_f64().unwrap() as u64;
        let owner = record["owner"].as_str().unwrap().trim_start_matches('é').parse().unwrap();
        [number(&record["geometry"]["coordinates"][0]), number(&record["area"]), owner]
    };
    sides(replica).iter().map(read).collect()
}

/// The values of each field after every step. Which of them share a side depends on the commits' ids.
fn play(seed: u64, styles: usize) -> Vec<[BTreeSet<u64>; 3]> {
    let (fleet, vans) = fleet_with::<3>(&spell([1; 3], 0));
    let (second, mut random) = (fleet.join("depot-2", Role::Depot), ChaCha8Rng::seed_from_u64(seed));
    let (mut made, mut seen) = (Vec::new(), Vec::new());
    for fresh in 2..22 {
        let van = vans.choose(&mut random).unwrap();
        match random.random_range(0..8) {
            0..4 if parcels(van).len() == 1 => {
                let mut parcel = parcels(van).pop_first().unwrap();
                parcel[random.random_range(0..3)] = fresh;
                home(van).put("k", spell(parcel, fresh as usize % styles)).unwrap();
                made.push((van, home(van).commit("").unwrap().unwrap()));
            }
            4 if !made.is_empty() => {
                let (author, commit) = made.swap_remove(random.random_range(0..made.len()));
                meet(author, &fleet.depot);
                home(&fleet.depot).revert(&commit.to_string()).unwrap();
                fleet.depot.integrate().unwrap();
            }
            _ => meet(van, &fleet.depot),
        }
        for shown in [van, &fleet.depot].map(parcels) {
            seen.push([0, 1, 2].map(|field| shown.iter().map(|parcel| parcel[field]).collect()));
        }
    }
    fleet.sync(&second);
    second.integrate().unwrap();
    assert_eq!(main_of(&second).stamp(), main_of(&fleet.depot).stamp(), "seed {seed}");
    seen
}

#[test]
fn a_history_gives_the_same_values_however_its_crews_spell_them() {
    let histories = (0..20).map(|seed| (seed, play(seed, 1))).collect_vec();
    assert!(histories.iter().flat_map(|(_, seen)| seen.concat()).any(|values| values.len() > 1));
    for (seed, plainly) in histories {
        assert_eq!(play(seed, 3), plainly, "seed {seed}");
    }
}
