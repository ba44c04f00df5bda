//! No daily work lists a ledger, and the index gives the same answers in any state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use larch_core::replica::current;
use larch_core::replica::indexing::index_some;
use larch_history::index::CommitSet;
use larch_history::{Sight, Writers, held};
use larch_records::work;
use larch_store::{Batch, MemoryDisk};

use super::{Ager, DAILY_WORK, Shape};
use crate::sync::Node;
use crate::tables::{LEDGERS, RUNS, TIER_MERGES, TIERS};
use crate::tests::support::in_memory;
use crate::{Environment, Limits, Replica};

const SMALL: Limits = Limits { commits_in_a_tier: 32, indexed_in_a_round: 100, ..Limits::REAL };

#[test]
fn sixteen_times_the_commits_cost_under_twice_the_work() {
    static CLOCK: AtomicU64 = AtomicU64::new(1 << 30);
    SMALL.simulate();
    let (disk, clock) = (Arc::new(MemoryDisk::new()), Arc::new(|| CLOCK.load(Relaxed)));
    let environment = Environment { disk, clock, ..Environment::default() };
    let depot = Replica::init_in(environment, "/depot".as_ref(), "depot-1").unwrap();
    let ager = Ager::new(&depot, Shape::new(200, 50, 32), 2);
    let [young, old] = [(0, 400), (1, 6400)].map(|(turn, commits)| {
        ager.age(&depot, commits, || _ = CLOCK.fetch_add(1, Relaxed));
        depot.gc().unwrap();
        DAILY_WORK.iter().map(|(_, job)| work::with_commits_listed(|| job(&ager, &depot, turn))).collect_vec()
    });
    assert!(young.iter().sum::<u64>() > 0);
    for ((name, _), young, old) in itertools::izip!(DAILY_WORK, young, old) {
        // There are a few more tiers to look in.
        assert!(old <= 2 * young + 50, "{name}: {young} grew to {old}");
    }
}

/// Compares the index with the commits' own changes, for what each of several ledgers had not seen.
fn assert_index_is_right(depot: &Replica) {
    let session = depot.session().unwrap();
    let (sight, now) = (Sight::new(&session, &[]), current(&session).unwrap().mainline.ledger);
    let mut writers = BTreeMap::<_, Vec<_>>::new();
    for (id, _) in now.commits(&session, &[]).map(Result::unwrap) {
        for update in held(&session, id).unwrap().change.updates(&session) {
            writers.entry(update.unwrap().key).or_default().push(id);
        }
    }
    let keys = writers.keys().cloned().collect_vec();
    let ledgers =
        LEDGERS.all(&session).map(|it| it.unwrap().1.ledger).sorted_by_key(|it| it.len()).collect_vec();
    for seen in [0, 2, ledgers.len() / 2, ledgers.len() - 3].map(|at| ledgers[at]) {
        let unseen = BTreeSet::from_iter(seen.difference(&session, now).unwrap().gained);
        let among = |all: &Vec<_>| all.iter().copied().filter(|id| unseen.contains(id)).collect_vec();
        for set in [CommitSet::between(&sight, seen, now).unwrap(), unseen.clone().into()] {
            let found = Writers::indexed(&sight, set).unwrap().of(&sight, &keys).unwrap();
            assert!(found.into_iter().eq(writers.values().map(among)), "since {} commits", seen.len());
        }
    }
}

/// Each key is written 100 times, so its list is cut into pages.
fn with_busy_keys(disk: &MemoryDisk) -> (Replica, Ager) {
    let depot = in_memory(disk);
    let ager = Ager::new(&depot, Shape::new(5, 4, 5), 1);
    ager.age(&depot, 500, || ());
    (depot, ager)
}

#[test]
fn a_depot_with_only_runs_gains_tiers_through_any_number_of_crashes() {
    let disk = MemoryDisk::new();
    Limits { commits_in_a_tier: 1 << 20, ..SMALL }.simulate();
    assert!(TIERS.keys(&with_busy_keys(&disk).0.session().unwrap()).unwrap().is_empty());
    Limits { commits_in_a_tier: 8, indexed_in_a_round: 60, ..SMALL }.simulate();
    let mut cut_merges = 0;
    for seed in 0.. {
        disk.crash(seed);
        let depot = in_memory(&disk);
        if !index_some(&depot).unwrap() {
            break;
        }
        cut_merges += TIER_MERGES.keys(&depot.session().unwrap()).unwrap().len();
        if seed % 8 == 0 {
            assert_index_is_right(&depot);
        }
    }
    let depot = in_memory(&disk);
    assert_index_is_right(&depot);
    let tiers = TIERS.keys(&depot.session().unwrap()).unwrap().len();
    assert!(cut_merges > 0 && (1..10).contains(&tiers), "{cut_merges} cut merges, {tiers} tiers");
}

#[test]
fn a_lost_tier_costs_no_answer_and_is_made_again() {
    SMALL.simulate();
    let (depot, ager) = with_busy_keys(&MemoryDisk::new());
    depot.gc().unwrap();
    ager.age(&depot, 540, || ());
    assert!(RUNS.keys(&depot.session().unwrap()).unwrap().len() < 20, "runs go with their mainlines");
    for nth in [1, 0] {
        let (session, mut batch) = (depot.session().unwrap(), Batch::default());
        let length = |start: &_| LEDGERS.get(&session, start).unwrap().map_or(u64::MAX, |it| it.ledger.len());
        TIERS.forged().remove(
            &mut batch,
            &TIERS.keys(&session).unwrap().into_iter().sorted_by_key(length).nth(nth).unwrap(),
        );
        session.commit(batch).unwrap();
        assert_index_is_right(&depot);
        assert!(index_some(&depot).unwrap());
        while index_some(&depot).unwrap() {}
        assert_index_is_right(&depot);
        let session = depot.session().unwrap();
        let end = Sight::new(&session, &[]).tiers().unwrap().end();
        assert_eq!(end, current(&session).unwrap().mainline.ledger);
    }
}

#[test]
fn a_second_look_at_the_fleet_reads_only_new_commits_and_agrees_with_a_first() {
    let depot = in_memory(&MemoryDisk::new());
    let ager = Ager::new(&depot, Shape::new(200, 50, 32), 1);
    let serve = || Node::brief(&depot, Arc::new(drop)).unwrap();
    ager.age(&depot, 2000, || ());
    let node = serve();
    assert!(work::with_commits_listed(|| drop(node.overview().unwrap())) >= 2000);
    ager.age(&depot, 2050, || ());
    assert!(work::with_commits_listed(|| drop(node.overview().unwrap())) < 300);
    let second = node.overview().unwrap();
    drop(node);
    assert_eq!(second.recent_commits, depot.status().unwrap().mainline_commits);
    assert_eq!(format!("{second:?}"), format!("{:?}", serve().overview().unwrap()));
}
