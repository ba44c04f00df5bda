//! What releases 0.4 and 0.5 stored, every later release opens whole, syncs and applies, to the same roots and ids.
//! Never change a fixture, nor the texts beside it. Each one's `history.sh` shows what it holds.
#![allow(clippy::unwrap_used)]

use std::fmt::Write;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use itertools::{Itertools, iproduct};
use larchdb::{Environment, KeyRange, Query, Replica};

use crate::support::frozen::{self, assert_same_text, describe, describe_version};
use crate::support::unmoved::Unmoved::SamePlace;
use crate::support::*;

const FLEETS: [&str; 2] = ["release-0.4", "release-0.5"];

pub fn fixture(fleet: &str, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(fleet).join(name)
}

/// Opens copies of the stored replicas, as after an upgrade in place.
pub fn thaw<const N: usize>(fleet: &str, names: [&str; N]) -> (tempfile::TempDir, [Replica; N]) {
    let dir = tempfile::tempdir().unwrap();
    let replicas = names.map(|name| {
        copy_dir(&fixture(fleet, name), &dir.path().join(name));
        let environment = Environment { disk: Arc::new(SamePlace), ..frozen::environment(name) };
        let replica = Replica::open_in(environment, &dir.path().join(name)).unwrap();
        // The records of revocations lay beside the depots, and are not stored.
        if ["depot", "witness"].contains(&name) {
            replica.confirm_members().unwrap();
        }
        replica
    });
    (dir, replicas)
}

fn apply(replica: &Replica, fleet: &str, bundle: &str) {
    replica.apply_bundle(File::open(fixture(fleet, bundle)).unwrap()).unwrap();
}

pub fn field_of(lot: &str, owner: &str) -> Option<String> {
    Some(format!(r#"{{"lot":"{lot}","owner":"{owner}","use":"field"}}"#))
}

/// Every value that a save in mainline's history wrote, in sorted lines.
fn describe_saves(depot: &Replica) -> String {
    let mut text = String::new();
    for entry in main_of(depot).log().unwrap().map(Result::unwrap) {
        let commit = depot.show(&entry.id.to_string()).unwrap();
        for (save, update) in commit.writes(KeyRange::ALL).unwrap().map(Result::unwrap) {
            let value = update.new.value().map_or("nothing".into(), |it| String::from_utf8_lossy(it));
            let (author, key) = (&entry.summary.author, update.key.escape_ascii());
            writeln!(text, "{author}, save {save} of {}: {key} = {}", entry.id.short(), value.trim())
                .unwrap();
        }
    }
    text.lines().sorted().map(|line| format!("{line}\n")).collect()
}

fn held_authors(depot: &Replica) -> Vec<String> {
    depot.review().held().unwrap().into_iter().map(|it| it.hold.author).collect()
}

#[test]
fn every_replica_opens_whole_and_survives_collection() {
    for (fleet, name) in iproduct!(FLEETS, ["depot", "backup", "witness", "van"]) {
        let (_dir, [replica]) = thaw(fleet, [name]);
        for _ in 0..2 {
            assert_same_text(&fixture(fleet, &format!("{name}.txt")), &describe(&replica));
            replica.gc().unwrap();
        }
    }
}

#[test]
fn the_device_opens_whole_and_survives_collection() {
    for fleet in FLEETS {
        let (_dir, [tablet]) = thaw(fleet, ["tablet"]);
        for _ in 0..2 {
            assert_eq!(tablet.verify().unwrap().damaged, []);
            let (mainline, root) = (main_of(&tablet).origin(), home(&tablet).snapshot().unwrap().root());
            assert_same_text(&fixture(fleet, "tablet.txt"), &format!("{mainline}\n{root}\n"));
            tablet.gc().unwrap();
        }
    }
}

#[test]
fn another_depot_merges_every_commit_as_before_and_has_its_saves() {
    for (fleet, by_link) in iproduct!(FLEETS, [false, true]) {
        let (_dir, [depot, witness]) = thaw(fleet, ["depot", "witness"]);
        let merged = |it| describe_version("main", &main_of(it)).lines().sorted().join("\n");
        let stored = merged(&depot);
        if by_link {
            witness.sync(&serve(&depot, &[]).address).unwrap();
        } else {
            apply(&witness, fleet, "for-witness.bundle");
        }
        witness.integrate().unwrap();
        assert_eq!(merged(&witness), stored);
        assert_same_text(&fixture(fleet, "saves.txt"), &describe_saves(&witness));
        assert_eq!(held_authors(&witness), ["slipped"]);
        let purged = main_of(&witness).attachment("purged").unwrap().unwrap();
        assert!(witness.attachments().is_purged(&purged).unwrap());
    }
}

#[test]
fn all_unsent_work_arrives_with_its_replaced_saves() {
    for fleet in FLEETS {
        let (_dir, [depot, van, tablet]) = thaw(fleet, ["depot", "van", "tablet"]);
        let assert_has = |lot, owner| assert_eq!(text(&main_of(&depot), lot), field_of(lot, owner));
        apply(&depot, fleet, "van.bundle");
        apply(&depot, fleet, "tablet.bundle");
        assert_has("28", "Kofi");
        assert_has("11", "Wen");
        let (reference, mut photo) = (main_of(&depot).attachment("unsent").unwrap().unwrap(), String::new());
        depot.attachments().open_if_here(&reference).unwrap().unwrap().read_to_string(&mut photo).unwrap();
        assert_eq!(photo, "photo unsent\n");

        let served = serve(&depot, &[]);
        for crew in [&tablet, &van] {
            crew.sync(&served.address).unwrap();
        }
        assert_has("29", "Kofi");
        assert_has("12", "Wen");
        let saves = describe_saves(&depot);
        for replaced in [field_of("28", "Typo"), field_of("29", "Omar")] {
            assert!(saves.contains(&replaced.unwrap()), "{saves}");
        }
    }
}

#[test]
fn rejecting_the_held_wipe_keeps_the_save_before_it() {
    for fleet in FLEETS {
        let (_dir, [depot]) = thaw(fleet, ["depot"]);
        let wipe = depot.review().held().unwrap().remove(0).hold.commit;
        depot.review().reject(wipe, KeyRange::ALL, "").unwrap();
        assert_eq!(text(&main_of(&depot), "40"), field_of("40", "Noor"));
        assert!(text(&main_of(&depot), "41").is_some());
    }
}

#[test]
fn the_stored_index_finds_what_a_scan_would() {
    for fleet in FLEETS {
        let (_dir, [depot]) = thaw(fleet, ["depot"]);
        assert_eq!(depot.indexes().list().unwrap().len(), 1);
        let query = Query { fields: vec![("owner".into(), "Kofi".into())], ..Query::default() };
        let found = depot.find(&main_of(&depot), query, KeyRange::ALL).unwrap();
        assert_eq!(found.matches().map(|it| it.unwrap().key).collect_vec(), ["21", "24"]);
    }
}

#[test]
fn an_old_depots_bundle_says_what_it_has_left_out() {
    for (name, lacking) in
        [("lacks-a-commit", "commits that it has merged"), ("lacks-a-file", "1 of the attachments")]
    {
        let (dir, stored) = (tempfile::tempdir().unwrap(), fixture("left-out-by-old-depots", name));
        copy_dir(&stored, &dir.path().join(name));
        let depot = Replica::open(dir.path().join(name)).unwrap();
        depot.confirm_members().unwrap();
        let applied = depot.apply_bundle(File::open(stored.with_extension("bundle")).unwrap());
        assert!(
            matches!(applied, Err(larchdb::Error::BundleLacks { what, .. }) if what.starts_with(lacking))
        );
    }
}

#[test]
fn the_rest_of_a_slip_that_was_rejected_in_part_stays_held() {
    let dir = tempfile::tempdir().unwrap();
    copy_dir(&fixture("slip-rejected-in-part-by-0.4", "depot"), &dir.path().join("depot"));
    let depot = Replica::open(dir.path().join("depot")).unwrap();
    let held = || Vec::from_iter(depot.review().held().unwrap().iter().map(|it| it.hold.commit));
    let (slip, note) = (held(), larchdb::Rejecting { saves: "0".parse().ok(), ..Default::default() });
    assert_eq!(depot.review().reject_some(slip[0], &note).unwrap().keys, 1);
    assert_eq!((held(), text(&main_of(&depot), "b1").unwrap()), (slip, "right".into()));
}

#[test]
fn copying_an_earlier_releases_backup_leaves_it_as_it_was() {
    let dir = tempfile::tempdir().unwrap();
    copy_dir(&fixture("release-0.4", "backup"), &dir.path().join("backup"));
    let backup = Replica::open(dir.path().join("backup")).unwrap();
    let before = backup.store().sequence().unwrap();
    assert!(backup.verify().unwrap().attachments.sound.count > 0);
    backup.back_up(dir.path().join("copy")).unwrap();
    assert_eq!(backup.store().sequence().unwrap(), before);
}
