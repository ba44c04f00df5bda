//! Small commits share their writes and their bytes, and a depot that is far behind leaves them with their senders.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use larch_core::replica::commits::Commits;
use larch_core::replica::current;
use larch_history::CommitId;
use larch_records::work;
use larch_store::Batch;

use super::a_stream_is_only_a_head_start::link;
use super::no_wait_lasts_for_ever::{running, simulate};
use super::support::*;
use super::work_finds_its_way_home::{holds_within, stay_linked};
use crate::sync::Node;
use crate::tables::COMMITS;
use crate::{Edit, Limits, PolicyChange, Replica};

/// It takes commits, and merges none.
fn idle(replica: &Replica) -> Node {
    Node::new(replica, Arc::new(drop)).unwrap()
}

fn commit_each(van: &Replica, keys: std::ops::Range<usize>) -> Vec<CommitId> {
    keys.map(|at| commit_edit(&home(van), Edit::put(key(at), "surveyed"))).collect()
}

fn holds_all(depot: &Replica, commits: &[CommitId]) -> bool {
    commits.iter().all(|id| COMMITS.has(&depot.session().unwrap(), id).unwrap())
}

#[test]
fn the_commits_of_many_links_share_their_writes() {
    const VANS: usize = 12;
    let fleet = Fleet::with_keys(100);
    let vans = (0..VANS).map(|at| fleet.van(&format!("van-{at}"))).collect_vec();
    drop(fleet.served);
    simulate(async {
        let (depot, nodes) = (idle(&fleet.depot), vans.iter().map(idle).collect_vec());
        nodes.iter().for_each(|van| stay_linked(van, &depot));
        assert!(holds_within(30, || depot.peer_statuses().len() == VANS).await);
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        let commits =
            vans.iter().enumerate().flat_map(|(at, van)| commit_each(van, 5 * at..5 * at + 5)).collect_vec();
        let before = fleet.depot.store().sequence().unwrap();
        for van in nodes {
            tokio::spawn(async move { van.run().await });
        }
        assert!(holds_within(30, || holds_all(&fleet.depot, &commits)).await);
        let writes = fleet.depot.store().sequence().unwrap() - before;
        assert!(writes <= VANS as u64 / 2, "{writes} writes");
    });
}

#[test]
fn a_commit_in_a_run_costs_little_more_than_its_signature_and_its_offer() {
    const COMMITS: usize = 100;
    let fleet = Fleet::with_keys(2 * COMMITS);
    let [at_once, one_by_one] = ["van-1", "van-2"].map(|name| fleet.van(name));
    home(&at_once).save((COMMITS..2 * COMMITS).map(|at| Edit::put(key(at), "surveyed"))).unwrap();
    commit_each(&one_by_one, 0..COMMITS);
    let [as_one, as_many] = [at_once, one_by_one].map(|van| fleet.sync(&van).traffic.sent);
    assert!(as_many < as_one + 130 * COMMITS as u64, "{as_many} bytes, against {as_one} as one commit");
}

#[test]
fn a_full_inbox_takes_no_more_until_it_has_merged_or_is_stuck() {
    for is_stuck in [false, true] {
        let fleet = Fleet::with_keys(100);
        let [first, second] = ["van-1", "van-2"].map(|name| fleet.van(name));
        let (early, late) = (commit_each(&first, 0..10), commit_each(&second, 10..12));
        drop(fleet.served);
        simulate(async {
            Limits { commits_to_merge: 10, ..Limits::REAL }.simulate();
            let depot = idle(&fleet.depot);
            stay_linked(&idle(&first), &depot);
            assert!(holds_within(5, || holds_all(&fleet.depot, &early)).await);
            stay_linked(&idle(&second), &depot);
            assert!(!holds_within(5, || holds_all(&fleet.depot, &late)).await);
            if !is_stuck {
                tokio::spawn(async move { depot.run().await });
            }
            assert!(holds_within(if is_stuck { 30 } else { 5 }, || holds_all(&fleet.depot, &late)).await);
            Limits::REAL.simulate();
        });
    }
}

#[test]
fn a_longer_inbox_is_read_less_often() {
    let read_in_ten_minutes = |count: usize| {
        let fleet = Fleet::with_keys(100);
        let van = fleet.van("van-1");
        let commits = commit_each(&van, 0..count);
        drop(fleet.served);
        simulate(async {
            stay_linked(&idle(&van), &idle(&fleet.depot));
            assert!(holds_within(5, || holds_all(&fleet.depot, &commits)).await);
        });
        // The others then wait for it.
        let (session, mut batch) = (fleet.depot.session().unwrap(), Batch::default());
        Commits::discard(&mut batch, commits[0]);
        session.commit(batch).unwrap();
        work::with_commits_listed(|| {
            Limits { commits_to_merge: 10, ..Limits::REAL }.simulate();
            simulate(async {
                running(&fleet.depot);
                tokio::time::sleep(std::time::Duration::from_secs(600)).await;
            })
        })
    };
    let [short, long] = [20, 80].map(read_in_ten_minutes);
    assert!(short > 0 && long < 2 * short, "{long} commits are read, against {short}");
}

#[test]
fn held_commits_keep_no_other_crew_out() {
    let fleet = Fleet::with_keys(100);
    let [held, other] = ["van-1", "van-2"].map(|name| fleet.van(name));
    fleet
        .depot
        .review()
        .set_policy(PolicyChange { hold: vec!["van-1".into()], ..PolicyChange::default() })
        .unwrap();
    let (early, late) = (commit_each(&held, 0..10), commit_each(&other, 10..12));
    drop(fleet.served);
    simulate(async {
        Limits { commits_to_merge: 10, ..Limits::REAL }.simulate();
        let depot = running(&fleet.depot);
        stay_linked(&idle(&held), &depot);
        assert!(holds_within(2, || holds_all(&fleet.depot, &early)).await);
        stay_linked(&idle(&other), &depot);
        assert!(holds_within(5, || holds_all(&fleet.depot, &late)).await);
        Limits::REAL.simulate();
    });
}

#[test]
fn a_few_commits_wait_for_a_lull_and_a_full_tick_does_not() {
    for (count, merged_at_once) in [(20, 0), (600, 600)] {
        let fleet = Fleet::with_keys(100);
        let van = fleet.van("van-1");
        let commits = commit_each(&van, 0..count);
        drop(fleet.served);
        simulate(async {
            stay_linked(&idle(&van), &idle(&fleet.depot));
            assert!(holds_within(5, || holds_all(&fleet.depot, &commits)).await);
        });
        simulate(async {
            let merged = || current(&fleet.depot.session().unwrap()).unwrap().mainline.ledger.len();
            let before = merged();
            running(&fleet.depot);
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            assert_eq!(merged() - before, merged_at_once);
        });
    }
}

#[test]
fn a_command_that_merges_ends_although_commits_keep_coming() {
    let Fleet { depot, served, dir: _dir } = Fleet::with_keys(100);
    drop(served);
    let steps = AtomicUsize::new(0);
    let bring_one = || {
        let (at, mut batch) = (steps.fetch_add(1, Relaxed), Batch::default());
        Commits::share(&mut batch, commit_edit(&home(&depot), Edit::put(key(at), "surveyed")));
        depot.session().unwrap().commit(batch).unwrap();
    };
    bring_one();
    let meanwhile = |_| {
        if steps.load(Relaxed) < 20 {
            std::thread::scope(|scope| drop(scope.spawn(bring_one)));
        }
    };
    depot.integrate_observed(Some(&meanwhile)).unwrap();
    assert_eq!(text(&main_of(&depot), &key(0)).unwrap(), "surveyed");
    assert!(steps.into_inner() < 20, "it went on for as long as they came");
}

#[test]
fn commits_that_wait_for_a_missing_one_keep_no_other_crew_out() {
    let fleet = Fleet::with_keys(100);
    let [stuck, other] = ["van-1", "van-2"].map(|name| fleet.van(name));
    let (early, late) = (commit_each(&stuck, 0..11), commit_each(&other, 20..22));
    drop(fleet.served);
    simulate(async {
        Limits { commits_to_merge: 10, ..Limits::REAL }.simulate();
        let (depot, mut batch) = (idle(&fleet.depot), Batch::default());
        let link = link(&idle(&stuck), &depot);
        assert!(holds_within(2, || holds_all(&fleet.depot, &early)).await);
        link.abort();
        Commits::discard(&mut batch, early[0]);
        fleet.depot.session().unwrap().commit(batch).unwrap();
        stay_linked(&idle(&other), &depot);
        assert!(holds_within(3, || holds_all(&fleet.depot, &late)).await);
        Limits::REAL.simulate();
    });
}
