//! What commit 49bbd794 added to the stored data: footings, later rules of merging, and saves that a van kept beside a wipe.

use itertools::Itertools;
use larchdb::{Edit, Replica};

use crate::release_0_3::attached;
use crate::support::*;
use crate::{apply, describe_merged, fixture, in_place};

const FLEET: &str = "commit-49bbd794";

fn thaw<const N: usize>(names: [&str; N]) -> (tempfile::TempDir, [Replica; N]) {
    let dir = tempfile::tempdir().unwrap();
    let replicas = names.map(|name| {
        copy_dir(&fixture(FLEET, name), &dir.path().join(name));
        let replica = Replica::open_in(in_place(name), &dir.path().join(name)).unwrap();
        // The records of revocations lay beside the depots, and are not stored.
        if ["depot", "witness"].contains(&name) {
            replica.confirm_members().unwrap();
        }
        replica
    });
    (dir, replicas)
}

fn record(lot: &str, owner: &str, used_as: &str) -> Option<String> {
    Some(format!(r#"{{"lot":"{lot}","owner":"{owner}","use":"{used_as}"}}"#))
}

fn held_authors(depot: &Replica) -> Vec<String> {
    depot.review().held().unwrap().into_iter().map(|it| it.hold.author).sorted().dedup().collect()
}

#[test]
fn every_replica_opens_whole_and_survives_collection() {
    for name in ["depot", "backup", "witness", "van", "slipped", "tablet"] {
        let (_dir, [replica]) = thaw([name]);
        let stored = std::fs::read_to_string(fixture(FLEET, &format!("{name}.txt"))).unwrap();
        for _ in 0..2 {
            let (mainline, root) = (main_of(&replica).origin(), home(&replica).snapshot().unwrap().root());
            assert_eq!(format!("{mainline}\n{root}\n"), stored, "{name}");
            assert!(replica.verify().unwrap().damaged.is_empty());
            replica.gc().unwrap();
        }
    }
}

#[test]
fn another_depot_merges_every_commit_as_before() {
    for by_link in [false, true] {
        let (_dir, [depot, witness]) = thaw(["depot", "witness"]);
        let stored = describe_merged(&main_of(&depot));
        if by_link {
            witness.sync(&serve(&depot, &[]).address).unwrap();
        } else {
            apply(&witness, FLEET, "for-witness.bundle");
        }
        witness.integrate().unwrap();
        assert_eq!(describe_merged(&main_of(&witness)), stored);
        assert_eq!(held_authors(&witness), ["slipped", "watched"]);
        let purged = main_of(&witness).attachment("purged").unwrap().unwrap();
        assert!(witness.attachments().is_purged(&purged).unwrap());
    }
}

#[test]
fn all_unsent_work_arrives_and_the_policy_stays_in_force() {
    let (_dir, [depot, van, tablet]) = thaw(["depot", "van", "tablet"]);
    apply(&depot, FLEET, "van.bundle");
    apply(&depot, FLEET, "tablet.bundle");
    let assert_has = |lot, owner| assert_eq!(text(&main_of(&depot), lot), record(lot, owner, "field"));
    assert_has("28", "Kofi");
    assert_has("11", "Wen");
    assert_eq!(attached(&depot, "unsent").unwrap(), b"photo unsent\n");
    let served = serve(&depot, &[]);
    for crew in [&tablet, &van] {
        crew.sync(&served.address).unwrap();
    }
    assert_has("29", "Kofi");
    assert_has("12", "Wen");

    home(&van).save((50..60).map(|lot| Edit::delete(lot.to_string()))).unwrap();
    van.sync(&served.address).unwrap();
    assert_eq!(held_authors(&depot), ["slipped", "van", "watched"]);
}

fn deletions() -> larchdb::Rejecting {
    larchdb::Rejecting { only_deletions: true, ..Default::default() }
}

#[test]
fn a_save_that_only_the_van_kept_beneath_a_wipe_outlasts_the_rejection() {
    let (_dir, [depot, van]) = thaw(["depot", "slipped"]);
    let wipe = depot.review().held().unwrap().into_iter().find(|it| it.hold.author == "slipped").unwrap();
    let refusal = depot.review().reject(wipe.hold.commit, larchdb::KeyRange::ALL, "").unwrap_err();
    assert!(refusal.to_string().contains("--deletions"), "{refusal}");
    depot.review().reject_some(wipe.hold.commit, &deletions()).unwrap();
    van.sync(&serve(&depot, &[]).address).unwrap();
    let versions = [van.branches().unwrap(), van.tags().unwrap()].concat();
    let mut values = versions.iter().map(|name| text(&van.snapshot(name).unwrap(), "40"));
    assert!(values.contains(&record("40", "Noor", "field")));
    van.gc().unwrap();
    let tag = format!("replaced-by-{}", wipe.hold.commit.short());
    assert_eq!(text(&van.snapshot(&tag).unwrap(), "40"), record("40", "Noor", "field"));
    assert!(wipe.may_hide_saves);
    assert!(van.review().taken_back().unwrap()[0].message.contains("replaced-by-"));
}

#[test]
fn the_operator_and_the_crew_are_told_only_of_a_slip_that_may_hide_saves() {
    let (_dir, [depot, slipped, van]) = thaw(["depot", "slipped", "van"]);
    let served = serve(&depot, &[]);
    van.sync(&served.address).unwrap();
    home(&van).save((50..60).map(|lot| Edit::delete(lot.to_string()))).unwrap();
    van.sync(&served.address).unwrap();
    for (crew, is_old) in [(&slipped, true), (&van, false)] {
        let work =
            depot.review().held().unwrap().into_iter().find(|it| it.hold.author == crew.name()).unwrap();
        let rejected = depot.review().reject_some(work.hold.commit, &deletions()).unwrap();
        crew.sync(&served.address).unwrap();
        let is_told = crew.status().unwrap().taken_back.iter().any(|it| it.message.contains("are gone too"));
        assert_eq!([work.may_hide_saves, rejected.may_hide_saves, is_told], [is_old; 3]);
    }
}

#[test]
fn its_crew_can_still_undo_such_a_slip() {
    let (_dir, [depot, van]) = thaw(["depot", "slipped"]);
    van.gc().unwrap();
    (0..10).for_each(|_| drop(home(&van).expecting(home(&van).snapshot().unwrap().stamp()).undo().unwrap()));
    van.sync(&serve(&depot, &[]).address).unwrap();
    assert_eq!(held_authors(&depot), ["watched"]);
    assert_eq!(text(&main_of(&depot), "40"), record("40", "Noor", "field"));
}
