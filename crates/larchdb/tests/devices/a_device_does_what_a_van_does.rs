//! A device lacks much that a van has, and never takes that absence for an answer.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use larch_store::MemoryDisk;
use larchdb::files::{ExportOptions, Format, ReadOptions, read};
use larchdb::{Access, Edit, ErrorKind, Goal, KeyRange, Replica, Role};

use crate::devices::a_device_holds_only_its_ranges::{assert_is_a_slice, device, keys};
use crate::devices::a_device_keeps_in_step_by_bundles::{answer, file, round};
use crate::devices::a_devices_commit_keeps_one_id::{ROUTES, back_up, commits_by, sides};
use crate::support::*;

#[test]
fn a_restored_device_takes_back_its_later_commits() {
    for sync in ROUTES {
        let fleet = Fleet::with_keys(100);
        let tablet = device(&fleet, "tablet", &keys(0..10));
        let [old_depot, restored] = [&fleet.depot, &tablet].map(|it| back_up(&fleet, it));
        let mut commits = Vec::new();
        for edit in [(1, "first".into()), (1, "second".into()), (2, noise(1, 100_000)), (3, "a slip".into())]
        {
            commits.push(commit_edit(&home(&tablet), Edit::put(key(edit.0), edit.1)));
            home(&fleet.depot).put(key(50), commits.len().to_string()).unwrap();
            fleet.sync(&tablet);
        }
        drop(fleet.served);
        assert!(!sync(&restored, &fleet.depot));
        assert_eq!(commits_by(&restored, "tablet"), 4);
        home(&restored).revert(&commits[3].short()).unwrap();

        assert!(!sync(&restored, &old_depot));
        assert_eq!([sides(&old_depot, 1), sides(&old_depot, 3)], [["second"], ["value 3"]]);
        assert_eq!(main_of(&old_depot).get(key(2)).unwrap().unwrap(), noise(1, 100_000));
        assert_is_a_slice(&restored, &old_depot);
    }
}

#[test]
fn an_import_that_was_made_elsewhere_undoes_no_correction() {
    for sync in ROUTES {
        let fleet = Fleet::with_keys(100);
        let (tablet, mut text) = (device(&fleet, "tablet", &keys(0..10)), Vec::new());
        let how = ExportOptions { format: Format::Csv, range: KeyRange::ALL, name: None };
        tablet.export(tablet.default_branch(), &how, &mut text, drop).unwrap();
        let text = String::from_utf8(text).unwrap().replace("value 1", "a typo");
        let import = |replica: &Replica| {
            let file = read(text.as_bytes(), &ReadOptions::default(), fleet.dir.path()).unwrap();
            home(replica).import_file(file, false, || Ok(())).map(drop)
        };
        import(&fleet.depot).unwrap();
        fleet.depot.integrate().unwrap();
        home(&fleet.depot).put(key(1), "value 1").unwrap();
        fleet.depot.integrate().unwrap();
        let newcomer = device(&fleet, "newcomer", &keys(0..10));
        drop(fleet.served);
        assert!(!sync(&tablet, &fleet.depot));
        for device in [tablet, newcomer] {
            assert!(import(&device).is_err());
            assert_eq!(sides(&device, 1), ["value 1"]);
        }
    }
}

#[test]
fn nor_does_one_that_a_thousand_later_imports_have_buried() {
    let fleet = Fleet::with_keys(1002).without_review();
    let (tablet, main) = (device(&fleet, "tablet", &keys(0..1002)), home(&fleet.depot));
    drop(fleet.served);
    let export = |range: KeyRange| {
        let (how, mut text) = (ExportOptions { format: Format::JsonLines, range, name: None }, Vec::new());
        fleet.depot.export("main", &how, &mut text, drop).unwrap();
        String::from_utf8(text).unwrap().replace("value ", "edit ")
    };
    let import = |replica: &Replica, text: &str| {
        let file = read(text.as_bytes(), &ReadOptions::default(), fleet.dir.path()).unwrap();
        home(replica).import_file(file, false, || Ok(())).and_then(|_| home(replica).commit(""))
    };
    let [first, unused, others] = [0..1, 1..2, 2..1002].map(|it| export((key(it.start)..key(it.end)).into()));
    import(&fleet.depot, &first).unwrap();
    commit_edit(&main, Edit::put(key(0), "value 0"));
    others.lines().for_each(|line| _ = import(&fleet.depot, line).unwrap());
    fleet.depot.integrate().unwrap();
    tablet.sync(&serve(&fleet.depot, &[]).address).unwrap();
    assert!(import(&tablet, &first).unwrap_err().to_string().contains("was saved before"));
    import(&tablet, &unused).unwrap();
}

#[test]
fn its_ledger_is_mended_though_a_whole_segment_is_lost() {
    let fleet = Fleet::with_keys(900);
    let tablet = device(&fleet, "tablet", &keys(0..300));
    home(&tablet).put(key(1), "synced").unwrap();
    fleet.sync(&tablet);
    let dir = tablet.dir().to_owned();
    let segment = dir.join("segments").read_dir().unwrap().map(|it| it.unwrap().path()).max().unwrap();
    tablet.gc().unwrap();
    home(&tablet).put(key(2), "unsent").unwrap();
    drop(tablet);
    std::fs::remove_file(segment).unwrap();

    let tablet = Replica::open(&dir).unwrap();
    assert!(tablet.repair(&fleet.served.address).unwrap().damaged.is_empty());
    fleet.sync(&tablet);
    assert_eq!(sides(&fleet.depot, 2), ["unsent"]);
}

#[test]
fn it_sends_its_work_from_a_full_disk() {
    send_from_a_full_disk(4900, false);
}

#[test]
fn it_sends_many_uncommitted_saves_from_a_full_disk() {
    send_from_a_full_disk(100, false);
}

#[test]
#[should_panic(expected = "its newest saves")]
fn it_sends_many_scattered_saves_from_a_full_disk() {
    send_from_a_full_disk(5000, true);
}

fn send_from_a_full_disk(first_uncommitted: usize, edits_every_other_key: bool) {
    let (fleet, disk) = (Fleet::with_keys(100), MemoryDisk::new());
    let access = Access { only: Some(keys(0..100_000)), ..Access::default() };
    let environment = larchdb::Environment { disk: std::sync::Arc::new(disk.clone()), ..Default::default() };
    let invitation = fleet.depot.invite_limited("tablet", &access).unwrap();
    let connect = async |key| Ok(larch_net::dial(&fleet.served.address, &key).await?);
    let cloning =
        larchdb::sync::clone_over(environment, "/tablet".as_ref(), &invitation, Default::default(), connect);
    let tablet = tokio::runtime::Runtime::new().unwrap().block_on(cloning).unwrap();
    let edit = |it| Edit::put(key(it), noise(it, 200));
    home(&tablet).save((99..first_uncommitted).map(edit)).unwrap();
    home(&tablet).commit("").unwrap();
    home(&tablet).save((first_uncommitted..5000).map(edit)).unwrap();
    if edits_every_other_key {
        home(&tablet).save((0..5000).step_by(2).map(|it| Edit::put(key(it), noise(it, 2000)))).unwrap();
    }
    disk.set_capacity(Some(disk.used_bytes()));

    let refusal = tablet.sync(&fleet.served.address).unwrap_err().to_string();
    assert!(refusal.ends_with("work was delivered"), "{refusal}");
    assert_eq!(fleet.depot.integrate().unwrap().main.len(), 5000);
}

#[test]
fn a_limited_members_wait_says_that_no_van_can_end_it() {
    let fleet = Fleet::with_keys(100);
    let access = Access { only: Some(keys(0..10)), ..Access::default() };
    let (invitation, dir) =
        (fleet.depot.invite_limited("acme", &access).unwrap(), fleet.dir.path().join("acme"));
    let member = Replica::clone_from(&fleet.served.address, dir, &invitation, Default::default()).unwrap();
    let van = serve(&fleet.van("van"), &[&fleet.served.address]);
    let _served = serve(&member, &[&van.address]);
    commit_edit(&home(&member), Edit::put(key(1), "saved"));
    eventually("the work merges", || sides(&fleet.depot, 1) == ["saved"]);
    let wait = member.start_wait(Goal::Current).unwrap();
    eventually("the wait is refused", || wait.at_most(Duration::ZERO).is_err());
}

#[test]
fn a_watch_is_never_silent_about_keys_that_it_has_not_seen() {
    let fleet = Fleet::with_keys(100);
    let (invitation, dir) = (fleet.depot.invite("van", Role::Van).unwrap(), fleet.dir.path().join("van"));
    let van = Replica::clone_first(&fleet.served.address, dir, &invitation, &keys(0..10), Default::default())
        .unwrap();
    let mut watch = van.watch("main").unwrap();
    assert_eq!(watch.require_held(&(key(50)..key(60)).into()).unwrap_err().kind(), ErrorKind::NotHeld);

    let _served = serve(&van, &[&fleet.served.address]);
    eventually("it is a full van", || !van.scope().is_partial().unwrap());
    assert_eq!(watch.poll().unwrap_err().kind(), ErrorKind::Expired);
}

#[test]
fn nor_is_one_that_resumes_after_a_range_has_come_back() {
    let fleet = Fleet::with_keys(100);
    let tablet = device(&fleet, "tablet", &keys(0..20));
    tablet.scope().remove(&keys(10..20)).unwrap();
    fleet.sync(&tablet);
    let save = |number| {
        let saved = home(&tablet).put(key(number), "new").unwrap();
        [saved.watch_cursor(), saved.stamp().to_string()]
    };
    let resume =
        |since: &String| tablet.watch_since(tablet.default_branch(), since).and_then(|mut it| it.poll());
    let [before, _] = [1, 2].map(save);
    fleet.sync(&tablet);
    assert!(before.iter().all(|since| resume(since).unwrap().is_some()));
    home(&fleet.depot).delete(key(15)).unwrap();
    tablet.scope().add(&keys(10..20)).unwrap();
    fleet.sync(&tablet);
    assert_eq!(
        before.each_ref().map(|since| resume(since).err().map(|it| it.kind())),
        [Some(ErrorKind::Expired); 2]
    );
    let [after, _] = [3, 4].map(save);
    assert!(after.iter().all(|since| resume(since).unwrap().is_some()));
}

#[test]
fn a_reply_from_before_its_restore_is_not_called_damaged() {
    let fleet = Fleet::with_keys(100);
    let tablet = device(&fleet, "tablet", &keys(0..10));
    let restored = back_up(&fleet, &tablet);
    home(&tablet).put(key(1), "saved").unwrap();
    let reply = answer(&fleet.depot, &file(&tablet, larchdb::bundle::Scope::Commits).unwrap()).unwrap();
    assert_eq!(restored.apply_bundle(&reply[..]).unwrap_err().kind(), ErrorKind::Invalid);
    round(&restored, &fleet.depot);
    assert_eq!(sides(&restored, 1), ["saved"]);
}

#[test]
fn a_sync_goes_on_though_its_server_makes_it_a_full_van() {
    let fleet = Fleet::with_keys(100);
    let (invitation, dir) = (fleet.depot.invite("van", Role::Van).unwrap(), fleet.dir.path().join("van"));
    let address = fleet.served.address.clone();
    let van = Replica::clone_first(&address, dir, &invitation, &keys(0..10), Default::default()).unwrap();
    let served = van.clone();
    let widen = move || {
        let _server = serve(&served, &[&address]);
        eventually("it is a full van", || !served.scope().is_partial().unwrap());
    };
    let once = std::sync::Once::new();
    let observe = move |_| once.call_once(|| std::thread::scope(|scope| drop(scope.spawn(&widen))));
    van.sync_observed(&fleet.served.address, std::sync::Arc::new(observe)).unwrap();
    assert!(!van.scope().is_partial().unwrap());
}
