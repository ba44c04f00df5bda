//! What commits e7d3cb9 and 49bbd794 and releases 0.2 and 0.3 stored, every later release opens whole, syncs and applies, to the same roots and ids.
//! Never change the fixtures, nor the texts beside them. The history in each folder shows what they hold.
#![allow(clippy::unwrap_used)]

mod commit_49bbd794;
mod copies;
mod release_0_3;
#[path = "../support/mod.rs"]
mod support;

use std::fmt::Write;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::support::unmoved::Unmoved::SamePlace;
use itertools::Itertools;
use larchdb::files::{IfStale, ImportOptions, Imported, ReadOptions, read};
use larchdb::sync::Event;
use larchdb::{Environment, ErrorKind, KeyRange, Replica, Snapshot};
use support::frozen::{self, assert_same_text, describe, describe_version};
use support::*;

/// The folder of the fleet whose exports have no stamps.
const BEFORE_STAMPS: &str = "format-2";
const RELEASED: &str = "release-0.2";
const FLEETS: [&str; 2] = [BEFORE_STAMPS, RELEASED];

fn fixture(fleet: &str, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(fleet).join(name)
}

/// Copies of the stored replicas. `witness` is a depot that has heard nothing since the first commit.
struct Thawed {
    depot: Replica,
    witness: Replica,
    van: Replica,
    dir: tempfile::TempDir,
}

fn thaw_in(fleet: &str, environment: impl Fn(&str) -> Environment) -> Thawed {
    let dir = tempfile::tempdir().unwrap();
    let [depot, witness, van] = ["depot-1", "depot-2", "van-1"].map(|name| {
        copy_dir(&fixture(fleet, name), &dir.path().join(name));
        Replica::open_in(environment(&format!("{name}c")), &dir.path().join(name)).unwrap()
    });
    Thawed { depot, witness, van, dir }
}

/// As after an upgrade in place.
fn in_place(owner: &str) -> Environment {
    Environment { disk: Arc::new(SamePlace), ..frozen::environment(owner) }
}

fn thaw(fleet: &str) -> Thawed {
    thaw_in(fleet, in_place)
}

fn lot(n: usize, owner: &str, used_as: &str) -> Option<String> {
    Some(format!(r#"{{"id":"{}","owner":"{owner}","use":"{used_as}"}}"#, key(n)))
}

fn apply(replica: &Replica, fleet: &str, name: &str) {
    replica.apply_bundle(File::open(fixture(fleet, name)).unwrap()).unwrap();
}

/// All of a version that does not depend on the order in which its commits arrived.
fn describe_merged(version: &Snapshot) -> String {
    let mut text = describe_version("main", version) + &format!("stamp {}\n", version.stamp());
    for conflict in version.conflicts(KeyRange::ALL).map(Result::unwrap) {
        let short = |id: &String| id.parse::<larchdb::CommitId>().unwrap().short();
        let commits =
            conflict.sides.iter().map(|side| side.commits.iter().map(short).join(" and ")).join(", ");
        let base = conflict.sides.base().map(|base| base.as_ref().map(|value| value.len()));
        writeln!(text, "  origins of {}: {commits}; base {base:?}", conflict.key.escape_ascii()).unwrap();
    }
    text.lines().sorted().map(|line| format!("{line}\n")).collect()
}

fn describe_marks(depot: &Replica) -> String {
    let mut text = String::new();
    for entry in main_of(depot).log().unwrap().map(Result::unwrap) {
        let commit = depot.show(&entry.id.to_string()).unwrap();
        for (key, mark) in commit.marks(KeyRange::ALL).unwrap().map(Result::unwrap) {
            let (id, targets) = (entry.id.short(), mark.targets().iter().map(|it| it.short()).join(" "));
            writeln!(text, "{id} marks {}: {} [{targets}]", key.escape_ascii(), mark.name()).unwrap();
        }
    }
    text
}

#[test]
fn every_replica_opens_whole_and_survives_collection() {
    for fleet in FLEETS {
        for Thawed { depot, witness, van, dir: _dir } in [thaw(fleet), thaw_in(fleet, frozen::environment)] {
            for _ in 0..2 {
                let replicas = [&depot, &witness, &van];
                assert_same_text(
                    &fixture(fleet, "opened.txt"),
                    &(replicas.map(describe).concat() + &describe_marks(&depot)),
                );
                assert_same_text(&fixture(fleet, "mainline.txt"), &describe_merged(&main_of(&depot)));
                for replica in replicas {
                    replica.gc().unwrap();
                }
            }
        }
    }
}

#[test]
fn another_depot_merges_every_commit_as_before() {
    for fleet in FLEETS {
        let Thawed { witness, dir: _dir, .. } = thaw(fleet);
        apply(&witness, fleet, "for-depot-2.bundle");
        assert_same_text(&fixture(fleet, "mainline.txt"), &describe_merged(&main_of(&witness)));

        let Thawed { depot, witness, dir: _dir, .. } = thaw(fleet);
        witness.sync(&serve(&depot, &[]).address).unwrap();
        witness.integrate().unwrap();
        assert_same_text(&fixture(fleet, "mainline.txt"), &describe_merged(&main_of(&witness)));
        let standings = |replica: &Replica| {
            replica.members().unwrap().into_iter().map(|it| (it.name, it.key, it.revoked)).collect_vec()
        };
        assert_eq!(standings(&witness), standings(&depot));
    }
}

#[test]
fn unsent_commits_merge_as_before_in_either_order() {
    for fleet in FLEETS {
        for order in [["van-1.bundle", "van-2.bundle"], ["van-2.bundle", "van-1.bundle"]] {
            let Thawed { depot, dir: _dir, .. } = thaw(fleet);
            order.iter().for_each(|name| apply(&depot, fleet, name));
            assert_same_text(&fixture(fleet, "applied.txt"), &describe_merged(&main_of(&depot)));
        }
    }
}

fn assert_has_the_vans_unsent_work(version: &Snapshot) {
    assert_eq!(text(version, &key(50)), lot(50, "Kofi", "road"));
    assert_eq!(states(version)[key(51).as_bytes()].len(), 2);
    for n in [52, 53] {
        assert_eq!(states(version)[key(n).as_bytes()], [lot(n, "Ines", "field").map(Into::into)]);
    }
    assert_eq!(states(version)[key(54).as_bytes()], [Some("not yet a commit".into())]);
}

#[test]
fn the_van_syncs_through_stored_steps() {
    for fleet in FLEETS {
        let Thawed { depot, van, dir: _dir, .. } = thaw(fleet);
        let no_trees_are_copied = |event| assert!(!matches!(event, Event::Copying { .. }));
        let synced = van.sync_observed(&serve(&depot, &[]).address, Arc::new(no_trees_are_copied));
        assert!(synced.unwrap().is_same_mainline);
        assert_has_the_vans_unsent_work(&main_of(&depot));
        assert_eq!(states(&home(&van).snapshot().unwrap()), states(&main_of(&depot)));
        assert_same_text(&fixture(fleet, "synced.txt"), &format!("{}\n", main_of(&van).root()));
    }
}

#[test]
fn a_copy_of_the_van_is_noticed_and_its_save_replaces_nothing() {
    for fleet in FLEETS {
        let Thawed { van, dir: _moved, .. } = thaw_in(fleet, frozen::environment);
        let Thawed { depot, dir: _in_place, .. } = thaw(fleet);
        depot.apply_bundle(&bundle_of(&van)[..]).unwrap();
        let sides = [Some("not yet a commit".into()), lot(54, "Ines", "field").map(Into::into)];
        assert_eq!(states(&main_of(&depot))[key(54).as_bytes()], sides);
    }
}

fn bundle_of(van: &Replica) -> Vec<u8> {
    let mut file = Vec::new();
    van.write_bundle(&larchdb::bundle::Scope::Commits, &mut file).unwrap();
    file
}

#[test]
fn the_van_takes_mainline_from_either_bundle() {
    for fleet in FLEETS {
        for name in ["since.bundle", "whole.bundle"] {
            let Thawed { van, dir: _dir, .. } = thaw(fleet);
            apply(&van, fleet, name);
            assert_same_text(&fixture(fleet, "mainline.txt"), &describe_merged(&main_of(&van)));
            let crew = home(&van).snapshot().unwrap();
            assert_eq!(text(&crew, &key(50)), lot(50, "Kofi", "road"));
            assert_eq!(text(&crew, &key(54)).unwrap(), "not yet a commit");
        }
    }
}

#[test]
fn undo_goes_back_through_saves_and_commits() {
    for fleet in FLEETS {
        let Thawed { van, dir: _dir, .. } = thaw(fleet);
        let survey = van.branch("survey").unwrap();
        let notes = [(); 3].map(|()| text(&survey.undo().unwrap(), "note"));
        assert_eq!(notes, [Some("second".into()), Some("first".into()), None]);
        assert_eq!(text(&home(&van).undo().unwrap(), &key(54)), lot(54, "Ines", "field"));
    }
}

#[test]
fn stored_commits_can_be_reverted_and_give_a_keys_history() {
    for fleet in FLEETS {
        let Thawed { depot, dir: _dir, .. } = thaw(fleet);
        let writes = main_of(&depot).history(key(20)).unwrap().writes;
        assert_eq!(
            writes.iter().map(|it| &it.entry.summary.author).collect_vec(),
            ["van-2", "van-1", "depot-1"]
        );
        home(&depot).revert(&writes[0].entry.id.to_string()).unwrap();
        depot.integrate().unwrap();
        assert_eq!(text(&main_of(&depot), &key(20)), lot(20, "Kofi", "field"));
    }
}

/// The van remembers this export, and other crews have changed two of its rows since.
#[test]
fn an_old_export_saves_only_its_own_edits_or_is_refused() {
    let Thawed { van, dir: _dir, .. } = thaw(BEFORE_STAMPS);
    let file = fs::read_to_string(fixture(BEFORE_STAMPS, "work.csv")).unwrap();
    let file = file.replace("0000101,Ines,field", "0000101,Ines,pond").replace("0000103,Ines", "0000103,Wen");
    let how = ReadOptions { key: Some("id".into()), ..ReadOptions::default() };
    let rows = read(file.as_bytes(), &how, van.dir()).unwrap();
    let mut right = states(&home(&van).snapshot().unwrap());
    match home(&van).import_file(rows, false, || Ok(())) {
        Ok(_) => right.extend(
            [(101, "Omar", "pond"), (103, "Wen", "field")]
                .map(|(n, owner, used_as)| (key(n).into(), vec![lot(n, owner, used_as).map(Into::into)])),
        ),
        Err(refusal) => assert_eq!(refusal.kind(), ErrorKind::Invalid),
    }
    assert_eq!(states(&home(&van).snapshot().unwrap()), right);
}

/// The rows of lots as that build exported them, and as a program lists them.
fn rows_of(lots: impl IntoIterator<Item = (usize, &'static str)>) -> String {
    let row =
        |(n, owner)| serde_json::json!({"key": key(n), "value": lot(n, owner, "field")}).to_string() + "\n";
    lots.into_iter().map(row).collect()
}

fn import_rows(replica: &Replica, rows: &str, options: &ImportOptions) -> larchdb::Result<Imported> {
    home(replica)
        .import_with(read(rows.as_bytes(), &ReadOptions::default(), replica.dir())?, options, || Ok(()))
}

/// That build exported lots 200 to 209 as JSON Lines, with no stamps. Another crew has changed lot 201 since.
#[test]
fn an_old_export_of_json_lines_that_replaces_its_range_undoes_no_later_work() {
    let (file, new) = (rows_of((200..210).map(|n| (n, "Ines"))), key(209) + "b");
    let Thawed { depot, dir: _dir, .. } = thaw(BEFORE_STAMPS);
    home(&depot).delete(key(208)).unwrap();
    home(&depot).put(new.clone(), "new").unwrap();
    depot.gc().unwrap();
    let right = states(&home(&depot).snapshot().unwrap());
    let options =
        ImportOptions { replace: Some(KeyRange::prefix(b"parcel/000020")), ..ImportOptions::default() };
    assert_eq!(import_rows(&depot, &file, &options).unwrap_err().kind(), ErrorKind::Invalid);

    let done = import_rows(&depot, &file, &ImportOptions { if_stale: IfStale::Merge, ..options }).unwrap();
    assert_eq!(done.doubted, [key(201), key(208), new]);
    assert_eq!(states(&done.saved), right);
}

#[test]
fn a_list_of_edits_is_saved_even_if_it_is_like_an_old_export() {
    let Thawed { depot, dir: _dir, .. } = thaw(BEFORE_STAMPS);
    for owner in ["Ines", "Wen", "Ines"] {
        let list = rows_of([(201, owner), (203, "Ines"), (204, "Ines")]);
        let done = import_rows(&depot, &list, &ImportOptions::default()).unwrap();
        assert_eq!(states(&done.saved)[key(201).as_bytes()], [lot(201, owner, "field").map(Into::into)]);
    }
}

#[test]
fn the_unused_invitation_and_the_whole_bundle_make_a_new_van() {
    for fleet in FLEETS {
        let Thawed { depot, dir, .. } = thaw(fleet);
        let invitation = fs::read_to_string(fixture(fleet, "van-5.invite")).unwrap().parse().unwrap();
        let seed = Some(fixture(fleet, "whole.bundle"));
        let van = frozen::join(&serve(&depot, &[]).address, &dir.path().join("van-5"), &invitation, seed);
        assert_same_text(&fixture(fleet, "mainline.txt"), &describe_merged(&main_of(&van)));
    }
}

#[test]
fn the_recovery_key_still_rules_and_the_rekeyed_depot_can_rekey_again() {
    for fleet in FLEETS {
        let Thawed { depot, van, dir: _dir, .. } = thaw(fleet);
        let key = fs::read_to_string(fixture(fleet, "test-recovery-key.txt")).unwrap().parse().unwrap();
        let depot = depot.rekey().unwrap();
        depot.recover(&key, &[]).unwrap();
        van.sync(&serve(&depot, &[]).address).unwrap();
        assert_has_the_vans_unsent_work(&main_of(&depot));
        let admitted = depot.members().unwrap().into_iter().filter(|it| !it.revoked).map(|it| it.name);
        assert_eq!(admitted.sorted().collect_vec(), ["depot-1", "depot-2", "van-1", "van-2", "van-4"]);
        let shut_out = van.members().unwrap().into_iter().filter(|it| it.revoked).map(|it| it.name);
        assert_eq!(shut_out.sorted().collect_vec(), ["depot-1", "depot-1", "depot-3", "van-1", "van-3"]);
    }
}

#[test]
fn a_stamped_export_saves_only_its_own_edits() {
    let Thawed { van, dir: _dir, .. } = thaw(RELEASED);
    let file =
        fs::read_to_string(fixture(RELEASED, "work.csv")).unwrap().replace("0000103,Ines", "0000103,Wen");
    let how = ReadOptions { key: Some("id".into()), ..ReadOptions::default() };
    let mut right = states(&home(&van).snapshot().unwrap());
    right.insert(key(103).into(), vec![lot(103, "Wen", "field").map(Into::into)]);
    home(&van).import_file(read(file.as_bytes(), &how, van.dir()).unwrap(), false, || Ok(())).unwrap();
    assert_eq!(states(&home(&van).snapshot().unwrap()), right);
}
