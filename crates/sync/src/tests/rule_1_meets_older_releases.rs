//! Commits from before rule 1 keep their meaning beside newer ones.

use larch_history::Rules;

use super::rogue::forge;
use super::support::*;
use crate::bundle::Scope;
use crate::{Bytes, Replica, State};

fn feature(kind: &str, at: u8, owner: &str) -> String {
    format!(r#"{{"geometry":{{"type":"{kind}","coordinates":[{at}]}},"owner":"{owner}"}}"#)
}

fn fleet_with_vans<const N: usize>() -> (Fleet, [Replica; N]) {
    let fleet = Fleet::with_keys(1);
    fleet.depot.set_merges_fields(true).unwrap();
    home(&fleet.depot).put("k", feature("Polygon", 1, "A")).unwrap();
    let vans = std::array::from_fn(|n| fleet.van(&format!("van-{n}")));
    (fleet, vans)
}

fn send(fleet: &Fleet, van: &Replica) {
    let mut bundle = Vec::new();
    van.write_bundle(&Scope::Commits, &mut bundle).unwrap();
    fleet.depot.apply_bundle(&bundle[..]).unwrap();
}

fn put(fleet: &Fleet, van: &Replica, value: String) {
    home(van).put("k", value).unwrap();
    send(fleet, van);
}

fn put_without_the_rule(fleet: &Fleet, van: &Replica, value: String) {
    home(van).resolving().put("k", value).unwrap();
    forge(van, |_, held| {
        held.commit.rules = Rules::default();
        Ok(())
    });
    send(fleet, van);
}

fn sides(fleet: &Fleet) -> Vec<Bytes> {
    match main_of(&fleet.depot).state("k").unwrap() {
        State::Settled(value) => vec![value.unwrap()],
        State::Conflict(sides) => sides.into_iter().map(|side| side.value.unwrap()).collect(),
    }
}

#[test]
fn a_late_edit_leaves_an_older_resolution_standing() {
    let (fleet, [splits, moves, late]) = fleet_with_vans();
    put_without_the_rule(&fleet, &splits, feature("MultiPolygon", 4, "A"));
    put_without_the_rule(&fleet, &moves, feature("Polygon", 2, "A"));
    fleet.sync(&splits);
    put_without_the_rule(&fleet, &splits, feature("MultiPolygon", 3, "A"));
    put(&fleet, &late, feature("Polygon", 1, "B"));
    assert_eq!(sides(&fleet), [feature("MultiPolygon", 3, "B")]);
}

#[test]
fn a_revert_returns_to_an_older_clean_merge() {
    let (fleet, [retypes, moves]) = fleet_with_vans();
    put_without_the_rule(&fleet, &retypes, feature("LineString", 1, "A"));
    put_without_the_rule(&fleet, &moves, feature("Polygon", 2, "A"));
    let main = home(&fleet.depot);
    main.put("k", feature("LineString", 2, "B")).unwrap();
    let edit = main.commit("").unwrap().unwrap();
    fleet.depot.integrate().unwrap();
    main.revert(&edit.to_string()).unwrap();
    fleet.depot.integrate().unwrap();
    assert_eq!(sides(&fleet), [feature("LineString", 2, "A")]);
}

#[test]
fn an_older_edit_borrows_no_type_from_a_newer_one() {
    let (fleet, [retypes, moves]) = fleet_with_vans();
    put(&fleet, &retypes, feature("LineString", 1, "A"));
    put_without_the_rule(&fleet, &moves, feature("Polygon", 2, "A"));
    assert_eq!(sides(&fleet), [feature("LineString", 1, "A"), feature("Polygon", 2, "A")]);
}

#[test]
fn a_conflict_of_older_commits_keeps_its_sides() {
    let (fleet, [twice, once]) = fleet_with_vans();
    put_without_the_rule(&fleet, &twice, feature("Polygon", 1, "B"));
    put_without_the_rule(&fleet, &twice, feature("Polygon", 2, "B"));
    put_without_the_rule(&fleet, &once, feature("Polygon", 3, "C"));
    assert_eq!(
        sides(&fleet),
        [(1, "B"), (2, "B"), (3, "C")].map(|(at, owner)| feature("Polygon", at, owner))
    );
}
