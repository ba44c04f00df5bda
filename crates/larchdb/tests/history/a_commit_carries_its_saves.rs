//! Once a depot has a commit, it has every save that the commit's van confirmed and did not undo.
#![allow(clippy::unwrap_used)]

use larch_workload::{Kind, Random, Workload};
use larchdb::bundle::Scope;
use larchdb::{CommitId, Edit, ErrorKind, Replica, Role};

use crate::devices::a_device_holds_only_its_ranges::{device, keys};
use crate::devices::a_device_keeps_in_step_by_bundles::file;
use crate::support::*;

/// Six drafts of one key, a new key, a save that is undone, and a wipe of them all.
fn drafts_under_a_wipe(van: &Replica) -> CommitId {
    let branch = home(van);
    (0..6).for_each(|draft| drop(branch.put(key(1), format!("draft {draft}")).unwrap()));
    branch.put(key(450), "new").unwrap();
    branch.put(key(1), "undone").unwrap();
    branch.undo().unwrap();
    branch.save((0..500).map(|n| Edit::delete(key(n)))).unwrap();
    van.gc().unwrap();
    branch.commit("").unwrap().unwrap()
}

fn saved(replica: &Replica, id: CommitId, key: &str) -> Vec<Option<Vec<u8>>> {
    let saves = replica.show(&id.to_string()).unwrap().saves_to(key).unwrap();
    saves.iter().map(|(_, update)| update.new.value().map(|it| it.to_vec())).collect()
}

fn assert_has_the_drafts(replica: &Replica, id: CommitId) {
    let commit = replica.show(&id.to_string()).unwrap();
    assert!(commit.has_every_save().unwrap());
    assert!(commit.saves().unwrap().iter().map(|it| it.1).eq([1, 1, 1, 1, 1, 1, 1, 401]));
    let drafts = (0..6).map(|draft| Some(format!("draft {draft}").into_bytes()));
    assert_eq!(saved(replica, id, &key(1)), Vec::from_iter(drafts.chain([None])));
    assert_eq!(saved(replica, id, &key(450)), [Some(b"new".to_vec()), None]);
}

#[test]
fn from_vans_and_devices_by_link_bundle_and_carrier() {
    for is_a_device in [false, true] {
        for route in ["link", "bundle", "carrier"] {
            let fleet = Fleet::with_keys(400).without_review();
            let (second, carrier) = (fleet.join("depot-2", Role::Depot), fleet.van("carrier"));
            let van = if is_a_device { device(&fleet, "van", &keys(0..500)) } else { fleet.van("van") };
            let id = drafts_under_a_wipe(&van);
            match route {
                "link" => drop(fleet.sync(&van)),
                "bundle" => drop(fleet.depot.apply_bundle(&file(&van, Scope::Commits).unwrap()[..]).unwrap()),
                _ => {
                    van.sync(&serve(&carrier, &[]).address).unwrap();
                    fleet.sync(&carrier);
                }
            }
            fleet.sync(&second);
            for depot in [&fleet.depot, &second] {
                depot.gc().unwrap();
                assert_has_the_drafts(depot, id);
            }
        }
    }
}

#[test]
fn more_saves_than_undo_keeps_are_carried_from_many_threads() {
    let fleet = Fleet::with_keys(10);
    let van = fleet.van_on("van", &larch_store::MemoryDisk::new());
    std::thread::scope(|scope| {
        for thread in 0..4 {
            let branch = home(&van);
            scope.spawn(move || (0..600).for_each(|n| drop(branch.put(key(thread), n.to_string()).unwrap())));
        }
    });
    let id = home(&van).commit("").unwrap().unwrap();
    fleet.sync(&van);
    let all = Vec::from_iter((0..600).map(|n| Some(n.to_string().into_bytes())));
    (0..4).for_each(|thread| assert_eq!(saved(&fleet.depot, id, &key(thread)), all));
}

#[test]
fn a_full_van_refuses_a_save_and_delivers_all_that_it_confirmed() {
    let (fleet, disk) = (Fleet::with_keys(10), larch_store::MemoryDisk::new());
    disk.set_capacity(Some(24 << 20));
    let van = fleet.van_on("van", &disk);
    let refusal = |n| home(&van).put("photo", noise(n, 300_000)).err().map(|error| (n, error.kind()));
    let (confirmed, kind) = (0..100).find_map(refusal).unwrap();
    assert_eq!(kind, ErrorKind::Disk);
    if let Err(error) = van.sync(&fleet.served.address) {
        assert!(error.to_string().contains("work was delivered"), "{error}");
    }
    fleet.depot.integrate().unwrap();
    let id = main_of(&fleet.depot).log().unwrap().next().unwrap().unwrap().id;
    assert!(saved(&fleet.depot, id, "photo").into_iter().eq((0..confirmed).map(|n| Some(noise(n, 300_000)))));
    van.gc().unwrap();
    fleet.sync(&van);
    van.gc().unwrap();
    home(&van).put("photo", noise(100, 300_000)).unwrap();
}

#[test]
fn a_resolution_is_a_write_even_if_it_cancels_a_pick() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van");
    let branch = home(&van);
    let [first, second] = ["A", "B"].map(|it| commit_edit(&branch, Edit::put(key(0), it)).to_string());
    branch.revert(&first).unwrap();
    branch.cherry_pick(&first).unwrap();
    home(&van).resolving().put(key(0), "B").unwrap();
    branch.revert(&second).unwrap();
    fleet.sync(&van);
    assert_eq!(text(&main_of(&fleet.depot), &key(0)).unwrap(), "B");
}

#[test]
fn a_pick_from_a_local_branch_carries_its_saves_or_says_that_it_does_not() {
    for has_changed in [false, true] {
        let fleet = Fleet::with_keys(400);
        let limits = larchdb::PolicyChange { deletes: Some(40), ..Default::default() };
        fleet.depot.review().set_policy(limits).unwrap();
        let van = fleet.van("van");
        let local = van.create_branch("local", "main").unwrap();
        local.put(key(1), "surveyed").unwrap();
        local.save((0..300).map(|n| Edit::delete(key(n)))).unwrap();
        let source = local.commit("").unwrap().unwrap();
        home(&van).put(key(if has_changed { 1 } else { 399 }), "own").unwrap();
        home(&van).cherry_pick(&source.to_string()).unwrap();
        fleet.sync(&van);
        let held = fleet.depot.review().held().unwrap().remove(0);
        assert_eq!(held.may_hide_saves, has_changed);
        if !has_changed {
            fleet.depot.review().reject(held.hold.commit, larchdb::KeyRange::ALL, "").unwrap();
            fleet.depot.integrate().unwrap();
            let shown = [1, 399].map(|n| text(&main_of(&fleet.depot), &key(n)).unwrap());
            assert_eq!(shown, ["surveyed", "own"]);
        }
    }
}

#[test]
fn a_pick_that_is_undone_sends_none_of_its_saves() {
    for earlier in 0..3 {
        let fleet = Fleet::with_keys(10);
        let van = fleet.van("van");
        let (local, branch) = (van.create_branch("local", "main").unwrap(), home(&van));
        for value in ["draft", "undone"] {
            local.put(key(1), value).unwrap();
        }
        let source = local.commit("").unwrap().unwrap();
        (0..earlier).for_each(|n| drop(branch.put(key(2), n.to_string()).unwrap()));
        branch.cherry_pick(&source.to_string()).unwrap();
        branch.put(key(1), "also undone").unwrap();
        branch.undo().and_then(|_| branch.undo()).unwrap();
        branch.put(key(2), "kept").unwrap();
        let id = branch.commit("").unwrap().unwrap();
        fleet.sync(&van);
        assert_eq!([1, 2].map(|n| saved(&fleet.depot, id, &key(n)).len()), [0, earlier + 1]);
    }
}

#[test]
fn replaced_values_are_not_sent_to_other_vans() {
    let fleet = Fleet::with_keys(100);
    let (van, other) = (fleet.van("van"), fleet.van("other"));
    home(&van).put(key(0), noise(1, 200_000)).unwrap();
    home(&van).save((0..100).map(|n| Edit::put(key(n), noise(n, 100)))).unwrap();
    assert!(fleet.sync(&van).traffic.sent > 200_000);
    assert!(fleet.sync(&other).traffic.received < 30_000);
}

/// Each edit is a save of its own, in no order, and one in ten corrects a mistyped digit.
#[test]
fn a_day_of_single_saves_adds_under_a_quarter_to_its_upload() {
    let workload = Workload::new(Kind::Scattered, 20_000, 1);
    let [folded, carried] = [false, true].map(|is_saved_singly| {
        let fleet = Fleet::with_keys(0).without_review();
        home(&fleet.depot)
            .save(workload.records(0..workload.keys).map(|(key, it)| Edit::put(key, it)))
            .unwrap();
        let van = fleet.van_on("van", &larch_store::MemoryDisk::new());
        let day = workload.day(0, 0, 2000, |key| workload.base_value(key)).into_iter();
        let mut edits =
            Vec::from_iter(day.map(|it| Edit { key: it.key.into(), value: it.new.map(Into::into) }));
        let mut random = Random::new(1);
        edits.sort_by_cached_key(|_| random.below(1 << 40));
        for edit in edits.iter().filter(|_| is_saved_singly) {
            if let Some(mut typo) = edit.value.as_deref().map(Vec::from).filter(|_| random.below(10) == 0) {
                let at = random.below(typo.len() as u64) as usize;
                typo[at] ^= 1;
                home(&van).put(&edit.key, typo).unwrap();
            }
            home(&van).save([edit.clone()]).unwrap();
        }
        home(&van).save(edits).unwrap();
        fleet.sync(&van).traffic.sent
    });
    println!("one save: {folded} bytes, single saves: {carried}");
    assert!(carried < folded + folded / 4);
}
