//! On every kind of replica, a file with no stamps adds the keys that never existed and brings back no other.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use itertools::Itertools;
use serde_json::json;

use crate::cli_support::{Running, Scratch};

fn key(number: usize) -> String {
    format!("p/{number:06}")
}

fn put(keys: &[String]) -> String {
    keys.iter().map(|key| json!({"key": key, "value": "a"})).join("\n")
}

fn deletions(keys: impl IntoIterator<Item = String>) -> String {
    keys.into_iter().map(|key| json!({"key": key, "delete": true})).join("\n")
}

/// A served depot with the first even numbers as its keys.
struct Office {
    larch: Scratch,
    address: String,
    _server: Running,
}

impl Office {
    fn with_keys(count: usize) -> Office {
        let larch = Scratch::with_depot();
        let (_server, address) = larch.serve("depot");
        let office = Office { larch, address, _server };
        office.save(
            put(&(0..count).map(|number| key(2 * number)).collect_vec()) + "\n" + &put(&["q/1".into()]),
        );
        office
    }

    fn save(&self, rows: String) {
        self.larch.write("office.jsonl", rows);
        self.larch.ok("import office.jsonl");
        self.larch.ok("integrate");
    }

    fn delete(&self, keys: impl IntoIterator<Item = String>) {
        self.save(deletions(keys));
    }

    fn join(&self, name: &str, options: &str) {
        self.larch.write("invitation", self.larch.ok(&format!("invite {name}")));
        self.larch.ok(format!("clone {} {name} --invite invitation {options}", self.address).trim_end());
    }

    fn sync(&self, name: &str, address: &str) {
        self.larch.ok(&format!("-C {name} sync {address}"));
    }

    /// Those of `keys` that `replica` would not add, once it has dropped all the history that it may.
    fn refused(&self, replica: &str, keys: &[String]) -> Vec<String> {
        if replica != "depot" {
            self.larch.ok(&format!("-C {replica} settings --version-days 0 --change-days 0"));
            self.larch.ok(&format!("-C {replica} gc"));
        }
        self.larch.write("rows.jsonl", put(keys));
        self.larch
            .write("table.csv", format!("id,owner\n{}", keys.iter().map(|it| format!("{it},a\n")).join("")));
        let [rows, table] = ["rows.jsonl", "table.csv --key id"].map(|file| {
            let report = &self.larch.json(&format!("-C {replica} import {file} --dry-run"))[0];
            serde_json::from_value::<Option<Vec<_>>>(report["doubted_keys"].clone())
                .unwrap()
                .unwrap_or_default()
        });
        assert_eq!(rows, table, "on {replica}");
        rows
    }
}

#[test]
fn every_replica_refuses_just_the_deleted_keys() {
    // A summary lists the first deletion, and only a depot can list the second.
    for count in [2, 5000] {
        let office = Office::with_keys(6000);
        office.join("early-van", "");
        office.join("absent-van", "");
        office.join("early-device", "--only p/");
        office.join("vans-device", "--only p/");
        office.delete((0..count).map(|number| key(2 * number)));
        // It comes and goes between two syncs.
        office.save(put(&[key(3)]));
        office.delete((0..count / 10).map(|number| key(11_000 + 2 * number)).chain([key(3)]));
        office.join("late-van", "");
        office.join("late-device", "--only p/");
        office.join("widened-device", "--only q/");
        office.larch.ok("-C widened-device scope add p/");
        for replica in ["early-van", "early-device", "widened-device"] {
            office.sync(replica, &office.address);
        }
        let (server, at_van) = office.larch.serve("early-van");
        office.sync("vans-device", &at_van);
        drop(server);
        let keys = [0, 1, 2, 3, 5].map(key);
        assert_eq!(office.refused("vans-device", &keys), [0, 2, 3].map(key));
        for replica in ["depot", "early-van", "early-device", "late-van", "late-device", "widened-device"] {
            assert_eq!(office.refused(replica, &keys), [0, 2, 3].map(key), "on {replica}");
            office.larch.fails(4, &format!("-C {replica} import rows.jsonl"), "newer than the deletion of");
        }
        assert!(office.larch.ok("-C late-device import rows.jsonl --keep-newer").contains("2 added"));
        for line in ["settings --version-days 0", "gc"] {
            office.larch.ok(line);
        }
        office.sync("absent-van", &office.address);
        assert_eq!(office.refused("absent-van", &keys), [0, 2, 3].map(key));
    }
}

#[test]
fn a_replica_that_cannot_tell_refuses_until_a_depot_has_told_it() {
    let office = Office::with_keys(6000);
    let Office { larch, address, .. } = &office;
    office.join("van", "");
    office.join("device", "--only p/");
    office.join("crew", "");
    larch.write("wipe.jsonl", deletions((0..5000).map(|number| key(2 * number))));
    larch.ok("-C crew import wipe.jsonl");
    larch.ok("policy --off");
    office.sync("crew", address);
    // Its steps would show the van what went, if nothing had come and gone between them.
    office.save(put(&[key(3)]));
    office.delete([key(3)]);
    // A van that takes a bundle asks nobody for the list.
    larch.ok("-C van bundle create ask.bundle");
    larch.ok("bundle apply ask.bundle");
    larch.ok("bundle create reply.bundle --reply-to ask.bundle");
    larch.ok("-C van bundle apply reply.bundle");
    let keys = [0, 1, 20_001].map(key);
    assert_eq!(office.refused("van", &keys), [0, 1].map(key));
    larch.fails(4, "-C van import rows.jsonl", "sync with a depot");
    let (server, at_van) = larch.serve("van");
    office.sync("device", &at_van);
    assert_eq!(office.refused("device", &keys), [0, 1].map(key));
    drop(server);
    for replica in ["van", "device"] {
        office.sync(replica, address);
        assert_eq!(office.refused(replica, &keys), [key(0)], "on {replica}");
    }
}

#[test]
fn a_wipe_that_is_too_large_to_list_is_known_exactly_on_depots_and_devices() {
    let office = Office::with_keys(100_100);
    office.delete((0..100_050).map(|number| key(2 * number)));
    office.join("van", "");
    office.join("device", "--only p/");
    let keys = [0, 1, 200_098, 200_301].map(key);
    assert_eq!(office.refused("depot", &keys), [0, 200_098].map(key));
    assert_eq!(office.refused("van", &keys), [0, 1, 200_098].map(key));
    // One slice has room for most of them, and the next brings the rest.
    office.sync("device", &office.address);
    assert_eq!(office.refused("device", &keys), [0, 200_098].map(key));
}

#[test]
fn a_record_that_its_own_crew_deleted_before_a_sync_stays_deleted() {
    let office = Office::with_keys(3);
    office.join("crew", "");
    office.larch.write("slip.jsonl", put(&[key(1)]));
    for line in ["import slip.jsonl", "commit", "delete p/000001"] {
        office.larch.ok(&format!("-C crew {line}"));
    }
    office.sync("crew", &office.address);
    office.join("van", "");
    office.join("device", "--only p/");
    for replica in ["depot", "van", "device"] {
        assert_eq!(office.refused(replica, &[1, 3].map(key)), [key(1)], "on {replica}");
    }
}

#[test]
fn a_van_that_has_only_met_a_van_adds_new_keys_though_two_crews_deleted_one_record() {
    let office = Office::with_keys(2000);
    let Office { larch, address, .. } = &office;
    larch.ok("policy --off");
    ["east", "west", "ahead", "behind"].iter().for_each(|name| office.join(name, ""));
    for (crew, first) in [("east", 2), ("west", 4)] {
        larch.write(
            "day.jsonl",
            deletions((first..4000).step_by(80).chain([0]).map(key)) + "\n" + &put(&[key(first + 5)]),
        );
        larch.ok(&format!("-C {crew} import day.jsonl"));
        office.sync(crew, address);
    }
    office.sync("ahead", address);
    let (_server, at_van) = larch.serve("ahead");
    office.sync("behind", &at_van);
    larch.write("rows.jsonl", put(&[key(82), key(83)]));
    assert_eq!(larch.json("-C behind import rows.jsonl --dry-run")[0]["doubted_keys"], json!([key(82)]));
}
