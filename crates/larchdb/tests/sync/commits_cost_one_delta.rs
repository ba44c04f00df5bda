//! However a commit travels, each hop costs about one delta between replicas that share its base.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::sync::Arc;

use larch_workload::{Kind, Workload};
use larchdb::sync::{CloneOptions, Event, Node, ServeOptions};
use larchdb::{Edit, Replica, Role, Settings};
use support::*;

/// A handshake, a commit's signature and certificate, and the news around it.
const FIXED: u64 = 5000;

fn fleet_of(workload: Workload) -> Fleet {
    let fleet = Fleet::with_keys(0);
    home(&fleet.depot)
        .save(workload.records(0..workload.keys).map(|(key, value)| Edit::put(key, value)))
        .unwrap();
    fleet.depot.integrate().unwrap();
    fleet
}

/// Commits `edits`, and returns the bytes of one delta of them.
fn commit(replica: &Replica, edits: Vec<Edit>) -> u64 {
    let branch = home(replica);
    let before = replica.snapshot(replica.default_branch()).unwrap();
    let nodes = larch_tree::MemoryNodes::default();
    let entries = before
        .range(larchdb::KeyRange::ALL)
        .map(Result::unwrap)
        .map(|(key, value)| Ok(Edit::put(key, value)));
    let old = larch_tree::Tree::EMPTY.apply(&nodes, entries).unwrap();
    let new = old.apply(&nodes, edits.iter().cloned().map(Ok)).unwrap();
    branch.save(edits).unwrap();
    branch.commit("").unwrap();
    let changes = old.diff(&nodes, new, larchdb::KeyRange::ALL);
    larch_delta::encode(&nodes, old, changes, larch_delta::Effort::Strong)
        .map(|block| block.unwrap().len() as u64)
        .sum()
}

fn work_a_day(replica: &Replica, workload: Workload, crew: u64, edits: usize) -> u64 {
    let seen = replica.snapshot(replica.default_branch()).unwrap();
    let day = workload.day(crew as _, 0, edits as _, |key| seen.get(key).unwrap().map(|it| it.to_vec()));
    commit(
        replica,
        day.into_iter().map(|it| Edit { key: it.key.into(), value: it.new.map(Into::into) }).collect(),
    )
}

fn rewrite_a_field(replica: &Replica, workload: Workload) -> u64 {
    let mut random = larch_workload::Random::new(5);
    let rewrite = |(key, value): (Vec<u8>, Vec<u8>)| {
        Edit::put(key, [format!("{{\"zone\":{},", random.below(1000)).as_bytes(), &value[1..]].concat())
    };
    commit(replica, workload.records(0..workload.keys).map(rewrite).collect())
}

fn forget_old_versions(replica: &Replica) {
    replica.set_settings(&Settings { version_days: 0, ..replica.settings().unwrap() }).unwrap();
    replica.gc().unwrap();
}

#[track_caller]
fn assert_near(what: &str, bytes: u64, direct: u64) {
    println!("BYTES {what}: {bytes} against {direct}");
    assert!(bytes <= direct * 12 / 10 + FIXED, "{what}: {bytes} bytes, against {direct} for one delta");
}

#[test]
fn a_bulk_commit_from_a_van_and_between_depots() {
    let workload = Workload::new(Kind::Scattered, 120_000, 1);
    let fleet = fleet_of(workload).without_review();
    let (van, second) = (fleet.van("van-1"), fleet.join("depot-2", Role::Depot));
    let direct = rewrite_a_field(&van, workload);
    assert_near("bulk from a van", fleet.sync(&van).traffic.sent, direct);
    forget_old_versions(&fleet.depot);
    assert_near("bulk between depots", fleet.sync(&second).traffic.received, direct);
    assert_eq!(second.integrate().unwrap().main.root(), main_of(&van).root());
}

#[test]
fn a_bulk_commit_whose_mainline_the_depot_has_dropped() {
    let workload = Workload::new(Kind::Scattered, 120_000, 2);
    let fleet = fleet_of(workload).without_review();
    let (van, other) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&other).put("another key", "another crew's").unwrap();
    fleet.sync(&other);
    forget_old_versions(&fleet.depot);
    let direct = rewrite_a_field(&van, workload);
    let synced = fleet.sync(&van);
    assert_near("bulk with no shared mainline", synced.traffic.sent, direct);
    assert!(synced.is_same_mainline && synced.commits_waiting == 0);
}

/// The relay is a night ahead of the van, in which 0.4% of the keys changed.
#[test]
fn a_relayed_commit_whatever_mainlines_are_kept() {
    for (is_van_ahead, is_tight) in [(false, false), (false, true), (true, false), (true, true)] {
        let workload = Workload::new(Kind::Scattered, 50_000, 3);
        let fleet = fleet_of(workload);
        let (van, relay) = (fleet.van("van-1"), fleet.van("van-2"));
        let (ahead, what) =
            (if is_van_ahead { &van } else { &relay }, format!("ahead {is_van_ahead}, tight {is_tight}"));
        work_a_day(ahead, workload, 1, 200);
        let night = fleet.sync(ahead).traffic.sent;
        if is_tight {
            [&van, &relay, &fleet.depot].into_iter().for_each(forget_old_versions);
        }
        let direct = work_a_day(&van, workload, 2, 5000);
        let sent = van.sync(&serve(&relay, &[]).address).unwrap().traffic.sent;
        assert_near(&format!("to a relay, {what}"), sent, direct + if is_van_ahead { night } else { 0 });
        assert_near(&format!("from a relay, {what}"), fleet.sync(&relay).traffic.sent, direct);
        assert_eq!(fleet.sync(&van).commits_waiting, 0);
    }
}

#[test]
fn a_ledger_that_forty_commits_name_travels_once() {
    let fleet = Fleet::with_keys(1000);
    let (returning, busy) = (fleet.van("van-1"), fleet.van("van-2"));
    for number in 0..500 {
        home(&fleet.depot).put(key(number), "later").unwrap();
        home(&fleet.depot).commit("").unwrap();
    }
    fleet.sync(&busy);
    for number in 0..40 {
        home(&busy).put(key(number), "unsent").unwrap();
        home(&busy).commit("").unwrap();
    }
    let synced = returning.sync(&serve(&busy, &[]).address).unwrap();
    assert_eq!(synced.commits_waiting, 40);
    println!("BYTES ledger: {:?}", synced.traffic);
    // The ledger comes once for the commits, and once in the step.
    assert!(synced.traffic.received < 2 * 500 * 50 + 40 * 700 + FIXED, "{synced:?}");
}

#[test]
fn a_seeded_depot_pulls_only_the_history_that_its_seed_lacks() {
    let workload = Workload::new(Kind::Scattered, 50_000, 4);
    let fleet = fleet_of(workload);
    let van = fleet.van("van-1");
    let days: u64 = (0..3).map(|crew| (work_a_day(&van, workload, crew, 2000), fleet.sync(&van)).0).sum();

    let options = CloneOptions { seed: Some(van.dir().into()), observer: None };
    let invitation = fleet.depot.invite("depot-2", Role::Depot).unwrap();
    let second =
        Replica::clone_from(&fleet.served.address, fleet.dir.path().join("depot-2"), &invitation, options)
            .unwrap();
    let pulled = fleet.served.events.iter().find_map(|event| match event {
        Event::Disconnected { peer, sent, .. } if peer == "depot-2" => Some(sent),
        _ => None,
    });
    // The values that the days replaced are history too, and the seed has none of those.
    println!("BYTES seeded depot: {pulled:?} against {days}");
    assert!(pulled.unwrap() < 4 * days, "{pulled:?} bytes, for days of {days}");
    assert_eq!(main_of(&second).root(), main_of(&fleet.depot).root());
}

#[test]
fn a_value_that_is_copied_to_other_keys_is_sent_once() {
    let fleet = Fleet::with_keys(1000);
    let (van, mut random) = (fleet.van("van-1"), larch_workload::Random::new(6));
    let scan =
        Vec::from_iter(std::iter::repeat_with(|| random.bits().to_le_bytes()).flatten().take(10 << 20));
    home(&van).save(["a", "z"].map(|key| Edit::put(key, scan.clone()))).unwrap();
    assert_near("a value at two keys", fleet.sync(&van).traffic.sent, scan.len() as u64);
    home(&van).save([key(5), "y".into()].map(|key| Edit::put(key, scan.clone()))).unwrap();
    assert_near("its later copies", fleet.sync(&van).traffic.sent, 0);
    for key in ["a", &key(5), "y", "z"] {
        assert_eq!(main_of(&fleet.depot).get(key).unwrap().unwrap(), scan);
    }
}

/// Serves `van`, and gives the bytes that it has sent to other vans once `is_done`.
fn sent_to_vans(van: &Replica, peers: &[&Served], is_done: impl Fn() -> bool) -> u64 {
    let node = Node::new(van, Arc::new(drop)).unwrap();
    let options =
        ServeOptions { peers: peers.iter().map(|it| it.address.clone()).collect(), ..Default::default() };
    let (runtime, serving) = (tokio::runtime::Runtime::new().unwrap(), node.clone());
    runtime.spawn(async move { serving.serve(&options).await.unwrap() });
    eventually("the commit got there", is_done);
    node.peer_statuses().iter().map(|peer| peer.traffic.sent).sum()
}

#[test]
fn a_van_with_two_neighbours_sends_its_day_once() {
    for have_depot in [true, false] {
        let workload = Workload::new(Kind::Scattered, 50_000, 7);
        let fleet = fleet_of(workload);
        let [van, left, right] = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
        let depots = Vec::from_iter(have_depot.then_some(&fleet.served.address[..]));
        let neighbours = [&left, &right].map(|it| serve(it, &depots));
        let direct = work_a_day(&van, workload, 1, 5000);
        let (root, crew) =
            (van.snapshot("crew/van-1").unwrap().root(), if have_depot { "main" } else { "crew/van-1" });
        let has_it = |it: &Replica| it.snapshot(crew).is_ok_and(|it| it.root() == root);
        let is_done = || if have_depot { has_it(&van) } else { has_it(&left) || has_it(&right) };
        assert_near("through two neighbours", sent_to_vans(&van, &neighbours.each_ref(), is_done), direct);
    }
}

#[test]
fn a_serving_van_encodes_its_day_before_any_link_opens() {
    let workload = Workload::new(Kind::Scattered, 5000, 8);
    let fleet = fleet_of(workload);
    let van = fleet.van("van-1");
    let direct = work_a_day(&van, workload, 1, 500);
    let shelved = || {
        let files = std::fs::read_dir(van.dir().join("parcels/whole")).unwrap();
        Vec::from_iter(files.map(|file| file.unwrap().metadata().unwrap().len()))
    };
    let before = shelved().len();
    sent_to_vans(&van, &[], || shelved().len() > before);
    assert_near("a day that was encoded ahead", fleet.sync(&van).traffic.sent, direct);
}

#[test]
fn depots_that_merged_apart_and_dropped_what_they_shared() {
    let workload = Workload::new(Kind::Scattered, 50_000, 9);
    let fleet = fleet_of(workload);
    let second = fleet.join("depot-2", Role::Depot);
    let (theirs, ours) = (work_a_day(&fleet.depot, workload, 1, 200), work_a_day(&second, workload, 2, 5000));
    for depot in [&fleet.depot, &second] {
        depot.integrate().unwrap();
    }
    // A depot keeps a mainline until it has published the step from there, which serving a clone makes sure of.
    fleet.van("van-1");
    let (served, invitation) = (serve(&second, &[]), second.invite("van-2", Role::Van).unwrap());
    Replica::clone_from(&served.address, fleet.dir.path().join("van-2"), &invitation, Default::default())
        .unwrap();
    [&fleet.depot, &second].into_iter().for_each(forget_old_versions);
    let traffic = fleet.sync(&second).traffic;
    assert_near("between depots that share no mainline", traffic.sent + traffic.received, ours + theirs);
    assert_eq!(second.integrate().unwrap().main.root(), fleet.depot.integrate().unwrap().main.root());
}

#[test]
fn vans_that_all_meet_before_any_reaches_a_depot() {
    let workload = Workload::new(Kind::Scattered, 200_000, 10);
    let fleet = fleet_of(workload);
    let vans = Vec::from_iter((0..12).map(|number| fleet.van(&format!("van-{number}"))));
    let direct: u64 = vans.iter().zip(0..).map(|(van, crew)| work_a_day(van, workload, crew, 1000)).sum();

    let (runtime, mut addresses) = (tokio::runtime::Runtime::new().unwrap(), Vec::<String>::new());
    let nodes = Vec::from_iter(vans.iter().map(|van| {
        let (tell, told) = std::sync::mpsc::channel();
        let node = Node::new(van, Arc::new(move |event| drop(tell.send(event)))).unwrap();
        let peers = Vec::from_iter(addresses.last().cloned());
        let options = ServeOptions { listen: Some("127.0.0.1:0".into()), peers, ..Default::default() };
        let serving = node.clone();
        runtime.spawn(async move { serving.serve(&options).await.unwrap() });
        let Event::Listening { address } = told.recv().unwrap() else { panic!("it did not listen") };
        addresses.push(address.to_string());
        node
    }));
    let is_carried = |van: &Replica| {
        vans.iter().any(|other| other.name() != van.name() && other.snapshot(van.default_branch()).is_ok())
    };
    eventually("each day is on a second van", || vans.iter().all(is_carried));
    let both_ways = |traffic: larchdb::sync::Traffic| traffic.sent + traffic.received;
    let met = |node: Node| node.peer_statuses().iter().map(|peer| both_ways(peer.traffic)).sum::<u64>();
    let mut bytes = Vec::from_iter(nodes.into_iter().map(met));
    drop(runtime);

    for _ in 0..2 {
        bytes.iter_mut().zip(&vans).for_each(|(bytes, van)| *bytes += both_ways(fleet.sync(van).traffic));
    }
    println!("BYTES after meeting: {bytes:?} against {direct}");
    assert!(bytes.iter().all(|&bytes| bytes <= direct * 3 / 2 + 4 * FIXED), "{bytes:?} against {direct}");
}
