//! What release 0.3 added to the stored data: devices, held work, attachments, indexes, packs and working copies.

use std::io::Read;

use itertools::Itertools;
use larchdb::files::{CheckinOptions, checkin};
use larchdb::{ErrorKind, KeyRange, Query, Replica};
use rusqlite::functions::FunctionFlags;

use crate::support::frozen::{assert_same_text, describe};
use crate::support::*;
use crate::{apply, describe_marks, describe_merged, fixture, in_place};

pub const FLEET: &str = "release-0.3";
/// The second depot has heard nothing since the first commit, and the last member is limited to 20 lots.
pub const NAMES: [&str; 5] = ["depot-1", "depot-2", "van-1", "tablet", "acme"];

pub fn feature(n: usize, owner: &str, used_as: &str) -> String {
    let properties = format!(r#"{{"lot":"{}","owner":"{owner}","use":"{used_as}"}}"#, key(n));
    format!(
        r#"{{"geometry":{{"coordinates":[{}.5,2],"type":"Point"}},"properties":{properties},"type":"Feature"}}"#,
        n % 170
    )
}

pub fn photo(name: &str) -> Vec<u8> {
    name.repeat(10_000).into_bytes()
}

fn thaw() -> (tempfile::TempDir, [Replica; 5]) {
    let dir = tempfile::tempdir().unwrap();
    let replicas = NAMES.map(|name| {
        copy_dir(&fixture(FLEET, name), &dir.path().join(name));
        Replica::open_in(in_place(&format!("{name}c")), &dir.path().join(name)).unwrap()
    });
    (dir, replicas)
}

#[track_caller]
fn assert_has(replica: &Replica, n: usize, owner: &str, used_as: &str) {
    assert_eq!(states(&main_of(replica))[key(n).as_bytes()], [Some(feature(n, owner, used_as).into())]);
}

pub fn attached(replica: &Replica, name: &str) -> larchdb::Result<Vec<u8>> {
    let (reference, mut bytes) = (main_of(replica).attachment(name)?.unwrap(), Vec::new());
    replica.attachments().open_if_here(&reference)?.unwrap().read_to_end(&mut bytes).unwrap();
    Ok(bytes)
}

#[test]
fn every_replica_opens_whole_and_survives_collection() {
    let (_dir, replicas) = thaw();
    let [depot, witness, van, tablet, contractor] = &replicas;
    for _ in 0..2 {
        let opened = [depot, witness, van].map(describe).concat() + &describe_marks(depot);
        assert_same_text(&fixture(FLEET, "opened.txt"), &opened);
        assert_same_text(&fixture(FLEET, "mainline.txt"), &describe_merged(&main_of(depot)));
        for (device, end) in [(tablet, 100), (contractor, 20)] {
            let mut right = states(&main_of(van));
            right.retain(|held, _| (key(0).as_bytes()..key(end).as_bytes()).contains(&&held[..]));
            assert_eq!(states(&main_of(device)), right);
            assert_eq!(main_of(device).get(key(end)).unwrap_err().kind(), ErrorKind::NotHeld);
            assert!(device.verify().unwrap().damaged.is_empty());
        }
        assert_eq!(attached(depot, "kept").unwrap(), photo("kept"));
        let purged = main_of(depot).attachment("purged").unwrap().unwrap();
        assert!([depot, van].iter().all(|replica| replica.attachments().is_purged(&purged).unwrap()));
        replicas.iter().for_each(|replica| _ = replica.gc().unwrap());
    }
}

#[test]
fn another_depot_merges_the_packed_commits_as_before() {
    for by_link in [false, true] {
        let (_dir, [depot, witness, ..]) = thaw();
        if by_link {
            witness.sync(&serve(&depot, &[]).address).unwrap();
        } else {
            apply(&witness, FLEET, "for-depot-2.bundle");
        }
        witness.integrate().unwrap();
        assert_same_text(&fixture(FLEET, "mainline.txt"), &describe_merged(&main_of(&witness)));
        assert_has(&witness, 2, "Kofi", "road");
        let beside_the_images_save = ["field", "ocean"].map(|it| Some(feature(5, "Ines", it).into()));
        assert_eq!(states(&main_of(&witness))[key(5).as_bytes()], beside_the_images_save);
        assert_has(&witness, 200, "Ines", "field");
        assert_has(&witness, 220, "Noor", "field");
    }
}

#[test]
fn all_unsent_work_arrives() {
    let (_dir, [depot, _, van, tablet, contractor]) = thaw();
    apply(&depot, FLEET, "tablet.bundle");
    assert_has(&depot, 9, "Wen", "field");
    let served = serve(&depot, &[]);
    for crew in [&tablet, &contractor, &van] {
        crew.sync(&served.address).unwrap();
    }
    for (n, owner) in [(7, "Kofi"), (8, "Kofi"), (9, "Wen"), (10, "Wen"), (11, "Omar")] {
        assert_has(&van, n, owner, "field");
    }
    assert_eq!(attached(&depot, "unsent").unwrap(), photo("unsent"));
    assert_same_text(&fixture(FLEET, "synced.txt"), &format!("{}\n", main_of(&van).root()));
}

#[test]
fn held_work_can_be_accepted_and_a_packed_commit_reverted() {
    let (_dir, [depot, ..]) = thaw();
    let held = depot.review().held().unwrap().into_iter().exactly_one().ok().unwrap();
    assert_eq!((held.hold.author.as_str(), held.keys.deleted), ("van-4", 20));
    depot.accept(&[held.hold.commit]).unwrap();
    assert_eq!(text(&main_of(&depot), &key(240)), None);

    assert_has(&depot, 30, "Ivo", "field");
    let writes = main_of(&depot).history(key(30)).unwrap().writes;
    home(&depot).revert(&writes[0].entry.id.to_string()).unwrap();
    depot.integrate().unwrap();
    assert_has(&depot, 30, "Ines", "field");
}

#[test]
fn a_search_finds_what_a_scan_would() {
    let (_dir, [_, _, van, ..]) = thaw();
    assert_eq!(van.indexes().list().unwrap().len(), 2);
    let found = van
        .find(
            &home(&van).snapshot().unwrap(),
            Query { fields: vec![("owner".into(), "Kofi".into())], ..Query::default() },
            KeyRange::ALL,
        )
        .unwrap();
    assert_eq!(found.matches().map(|it| it.unwrap().key).collect_vec(), [2, 7, 8].map(key));
}

#[test]
fn the_working_copy_saves_only_its_own_edits() {
    let (dir, [depot, _, van, ..]) = thaw();
    let (path, served) = (dir.path().join("work.gpkg"), serve(&depot, &[]));
    std::fs::copy(fixture(FLEET, "work.gpkg"), &path).unwrap();
    let file = rusqlite::Connection::open(&path).unwrap();
    for name in ["ST_IsEmpty", "ST_MinX", "ST_MaxX", "ST_MinY", "ST_MaxY"] {
        file.create_scalar_function(name, 1, FunctionFlags::SQLITE_UTF8, |_| Ok(0)).unwrap();
    }
    file.execute("UPDATE work SET owner = 'Wen' WHERE lot = ?", [key(71)]).unwrap();
    drop(file);

    van.sync(&served.address).unwrap();
    assert_eq!(checkin(&home(&van), &path, CheckinOptions::default(), || Ok(())).unwrap().changed, 1);
    van.sync(&served.address).unwrap();
    assert_has(&depot, 71, "Wen", "pond");
}
