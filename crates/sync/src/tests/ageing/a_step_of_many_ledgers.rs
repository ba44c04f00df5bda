//! A crowd's commits each name another of the depot's recent mainlines.

use larch_records::work;
use larch_store::{Batch, MemoryDisk};
use larch_workload::Random;

use super::{Ager, Shape, deliver};
use crate::tests::support::in_memory;
use crate::{Limits, Replica};
use larch_core::replica::indexing::index_some;
use larch_core::replica::{current, inbox, next_step};
use larch_history::{Mainline, integrate};

const VANS: u64 = 6;
const KEYS: u64 = 40;

/// A depot with so many mainlines. Its inbox has a commit that was made on each.
fn with_a_crowd_waiting(disk: &MemoryDisk, mainlines: usize, seed: u64) -> Replica {
    let depot = in_memory(disk);
    let (ager, mut random, mut past) =
        (Ager::new(&depot, Shape::new(VANS, 1, 1), 0), Random::new(seed), vec![]);
    // It keeps every version that a commit is made on.
    let mut sessions = Vec::new();
    for turn in 0..=mainlines {
        let (session, mut batch) = (depot.session().unwrap(), Batch::default());
        past.push(current(&session).unwrap().mainline);
        let bases = match turn == mainlines {
            true => past.clone(),
            false => {
                Vec::from_iter((0..3).map(|_| past[turn - random.below(turn.min(3) as u64 + 1) as usize]))
            }
        };
        for (number, base) in bases.into_iter().enumerate() {
            let write = (format!("{}", random.below(KEYS)).into(), format!("{turn} {number}").into());
            let van = random.below(VANS) as usize;
            deliver(&mut batch, &ager.commit((&depot, &session), van, base, [write].into()));
        }
        session.commit(batch).unwrap();
        sessions.push(session);
        if turn < mainlines {
            depot.advance_mainline(|session, old| next_step(session, old, u64::MAX)).unwrap();
            while index_some(&depot).unwrap() {}
        }
    }
    depot
}

fn next_mainline(depot: &Replica) -> Mainline {
    let session = depot.session().unwrap();
    let old = current(&session).unwrap().mainline;
    let inbox = inbox(&session).unwrap();
    assert!(inbox.waiting.is_empty() && inbox.ready.len() > 1);
    integrate(&session, old, &inbox.ready).unwrap().0
}

#[test]
fn a_depot_that_made_those_mainlines_merges_as_one_that_has_just_started() {
    for (seed, commits_in_a_tier) in (0..8).zip([32, 1 << 20].into_iter().cycle()) {
        Limits { commits_in_a_tier, ..Limits::REAL }.simulate();
        let disk = MemoryDisk::new();
        let merged = next_mainline(&with_a_crowd_waiting(&disk, 30, seed));
        assert!(!merged.version.conflicts.is_empty());
        assert_eq!(merged.id(), next_mainline(&in_memory(&disk)).id(), "seed {seed}");
    }
}

#[test]
fn it_sorts_its_inbox_without_comparing_their_ledgers() {
    let disk = MemoryDisk::new();
    let steps_to_sort = |depot: Replica| work::of(|| drop(inbox(&depot.session().unwrap()).unwrap()));
    assert_eq!(steps_to_sort(with_a_crowd_waiting(&disk, 30, 0)), 0);
    assert!(steps_to_sort(in_memory(&disk)) >= 30);
}

#[test]
fn one_step_gives_what_merging_its_commits_one_by_one_does() {
    for (seed, commits_in_a_tier) in (0..12).zip([4, 32, 1 << 20].into_iter().cycle()) {
        Limits { commits_in_a_tier, ..Limits::REAL }.simulate();
        let depot = with_a_crowd_waiting(&MemoryDisk::new(), 30, seed);
        let at_once = next_mainline(&depot).id();
        while depot.advance_mainline(|session, old| next_step(session, old, 1)).unwrap() > 0 {}
        assert_eq!(at_once, current(&depot.session().unwrap()).unwrap().mainline.id(), "seed {seed}");
    }
}

#[test]
fn a_commit_from_an_old_mainline_adds_nothing_to_the_cost_of_the_others_in_its_step() {
    let steps_after = |ticks: u64| {
        Limits { commits_in_a_tier: 32, ..Limits::REAL }.simulate();
        let depot = in_memory(&MemoryDisk::new());
        let (ager, at_first) = (Ager::new(&depot, Shape::new(VANS, 1, 1), 0), depot.session().unwrap());
        for tick in 0..=ticks {
            let (session, mut batch) = (depot.session().unwrap(), Batch::default());
            for van in 0..VANS as usize + usize::from(tick == ticks) {
                let base = current(if van < VANS as usize { &session } else { &at_first }).unwrap().mainline;
                let write = (format!("of van {van}").into(), format!("{tick}").into());
                deliver(&mut batch, &ager.commit((&depot, &session), van, base, [write].into()));
            }
            session.commit(batch).unwrap();
            if tick < ticks {
                depot.advance_mainline(|session, old| next_step(session, old, u64::MAX)).unwrap();
                while index_some(&depot).unwrap() {}
            }
        }
        work::of(|| assert!(next_mainline(&depot).version.conflicts.is_empty()))
    };
    let [young, old] = [10, 100].map(steps_after);
    assert!(old <= young + 20, "{old} steps, against {young}");
}
