//! What release 0.5 added to format 3: rules of merging, tables, and what a working copy records.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_core::tables::COMMITS;
use larchdb::files::{CheckinOptions, checkin};
use larchdb::{KeyRange, Replica};

use super::format_3_still_opens::{field_of, fixture, thaw};
use crate::support::frozen::assert_same_text;
use crate::support::*;

const FLEET: &str = "release-0.5";

/// The authors of a deletion that is one side of the conflict on `key`, and those of the other side.
fn deleters_and_keepers(depot: &Replica, key: &str) -> [Vec<String>; 2] {
    let mut conflicts = main_of(depot).conflicts(KeyRange::ALL).map(Result::unwrap).collect_vec();
    conflicts.retain(|it| it.key == key);
    [true, false].map(|is_deletion| {
        let sides = conflicts[0].sides.iter().filter(|side| side.value.is_none() == is_deletion);
        sides.flat_map(|side| side.authors.iter().map(ToString::to_string)).collect()
    })
}

#[test]
fn the_fleet_has_the_new_rules_tables_and_bundles() {
    let (_dir, [depot, witness, van, tablet, starter]) =
        thaw(FLEET, ["depot", "witness", "van", "tablet", "starter"]);
    let (session, mut rules) = (depot.store().session().unwrap(), BTreeSet::new());
    for entry in main_of(&depot).log().unwrap() {
        rules.extend(COMMITS.get(&session, &entry.unwrap().id).unwrap().unwrap().commit.rules.tags());
    }
    assert!(rules.is_superset(&[17, 18, 20, 21].into()), "{rules:?}");

    for (replica, table) in [
        (&depot, "applied-bundle/"),
        (&depot, "backup/height"),
        (&witness, "given-ledger/"),
        (&witness, "ledgers-taken/"),
        (&van, "last-receipt"),
        (&tablet, "lost-imports/"),
        (&tablet, "depot-restored"),
        (&starter, "copies-from"),
    ] {
        assert!(replica.store().session().unwrap().scan(table.as_bytes()).next().is_some(), "{table}");
    }

    let format_of = |bundle| std::fs::read(fixture(FLEET, bundle)).unwrap()["larch bundle\n".len()];
    assert_eq!(["van.bundle", "for-witness.bundle", "tablet.bundle"].map(format_of), [4, 4, 130]);
}

#[test]
fn another_depot_merges_by_the_new_rules() {
    let (_dir, [depot, witness]) = thaw(FLEET, ["depot", "witness"]);
    witness.sync(&serve(&depot, &[]).address).unwrap();
    witness.integrate().unwrap();
    let merged = main_of(&witness);
    assert_eq!(text(&merged, "51"), field_of("51", "Noor"));
    assert_eq!(states(&merged)["50".as_bytes()].len(), 2);
    assert_eq!(deleters_and_keepers(&witness, "p1"), [["van"], ["rival"]]);
    let mast: serde_json::Value = serde_json::from_str(&text(&merged, "mast").unwrap()).unwrap();
    assert_eq!(mast, serde_json::json!({"type": "timber", "coordinates": "south"}));
}

#[test]
fn the_working_copy_saves_just_its_one_edit() {
    let (dir, [depot, van]) = thaw(FLEET, ["depot", "van"]);
    let (path, served) = (dir.path().join("work.gpkg"), serve(&depot, &[]));
    std::fs::copy(fixture(FLEET, "work.gpkg"), &path).unwrap();
    van.sync(&served.address).unwrap();
    let mut before = states(&main_of(&depot));

    assert_eq!(checkin(&home(&van), &path, CheckinOptions::default(), || Ok(())).unwrap().changed, 1);
    van.sync(&served.address).unwrap();
    let mut after = states(&main_of(&depot));
    assert!(text(&main_of(&depot), "p2").unwrap().contains(r#""owner":"Wen""#));
    assert_ne!(before.remove("p2".as_bytes()), after.remove("p2".as_bytes()));
    assert_eq!(before, after);
    assert_same_text(&fixture(FLEET, "synced.txt"), &format!("{}\n", main_of(&van).root()));
}

#[test]
fn a_van_with_only_its_first_range_goes_on() {
    let (_dir, [depot, starter]) = thaw(FLEET, ["depot", "starter"]);
    assert_eq!(starter.verify().unwrap().damaged, []);
    assert_eq!(main_of(&starter).get("30").unwrap_err().kind(), larchdb::ErrorKind::NotHeld);
    home(&starter).put("20", field_of("20", "Wen").unwrap()).unwrap();
    starter.sync(&serve(&depot, &[]).address).unwrap();
    assert_eq!(text(&main_of(&depot), "20"), field_of("20", "Wen"));
}
