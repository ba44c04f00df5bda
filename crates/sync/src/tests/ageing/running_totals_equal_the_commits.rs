//! A report from running totals says what one from the commits would, and reads few of them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use larch_records::work;
use larch_store::{Batch, MemoryDisk};

use super::{Ager, Shape};
use crate::sync::Node;
use crate::tables::TOTALS;
use crate::{Environment, Limits, Replica};

const HOUR: u64 = 3600;
const COMMITS_PER_STEP: u64 = 10;

fn without_totals(environment: &Environment, disk: MemoryDisk) -> Replica {
    let environment = Environment { disk: Arc::new(disk), ..environment.clone() };
    let copy = Replica::open_in(environment, "/depot".as_ref()).unwrap();
    remove_notes(&copy, |_| true);
    copy
}

fn remove_notes(depot: &Replica, is_lost: impl Fn(usize) -> bool) {
    let (session, mut batch) = (depot.session().unwrap(), Batch::default());
    for (_, key) in TOTALS.keys(&session).unwrap().iter().enumerate().filter(|it| is_lost(it.0)) {
        TOTALS.forged().remove(&mut batch, key);
    }
    session.commit(batch).unwrap();
}

fn node(depot: &Replica) -> Node {
    Node::brief(depot, Arc::new(drop)).unwrap()
}

fn report(node: &Node) -> Vec<(String, Option<u64>, [u64; 4])> {
    let members = node.overview().unwrap().members.into_iter().map(|it| {
        (it.name, it.last_work, [it.recent_commits, it.recent_edits, it.recent_added, it.recent_deleted])
    });
    members.sorted().collect()
}

#[test]
fn through_nights_lost_notes_and_a_clock_that_is_set_back() {
    Limits { commits_between_totals: 16, ..Limits::REAL }.simulate();
    let (disk, clock) = (MemoryDisk::new(), Arc::new(AtomicU64::new(1_800_000_000)));
    let time = clock.clone();
    let environment = Environment {
        disk: Arc::new(disk.clone()),
        clock: Arc::new(move || time.load(Relaxed)),
        ..Environment::default()
    };
    let depot = Replica::init_in(environment.clone(), "/depot".as_ref(), "depot").unwrap();
    let (ager, serving) = (Ager::new(&depot, Shape::new(7, 20, COMMITS_PER_STEP), 0), node(&depot));
    let age = |steps: u64, seconds_per_step| {
        let commits = depot.status().unwrap().mainline_commits + steps * COMMITS_PER_STEP;
        ager.age(&depot, commits, || _ = clock.fetch_add(seconds_per_step, Relaxed));
    };
    for round in 0..14 {
        age(3, HOUR);
        match round {
            6 => remove_notes(&depot, |position| position == 2),
            8 => remove_notes(&depot, |position| position == 0),
            11 => _ = clock.fetch_sub(5 * HOUR, Relaxed),
            _ => {}
        }
        let expected = report(&node(&without_totals(&environment, disk.copy())));
        assert_eq!(report(&node(&depot)), expected, "a first look in round {round}");
        assert_eq!(report(&serving), expected, "a later look in round {round}");
    }

    clock.fetch_add(72 * HOUR, Relaxed);
    age(30, 1);
    assert!(TOTALS.keys(&depot.session().unwrap()).unwrap().len() <= 21, "old notes go");
    let listed = |depot: &Replica| work::with_commits_listed(|| drop(report(&node(depot))));
    assert!(listed(&depot) + 250 < listed(&without_totals(&environment, disk.copy())));
}
