//! Larch 0.2 noted when each mainline came, but neither its ledger nor an index of those times.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use larch_store::{Batch, MemoryDisk};

use super::{Ager, Shape};
use crate::tables::{ARRIVAL_LEDGERS, TIMELINE};
use crate::{Environment, KeyRange, Limits, Replica, Result, Snapshot};

#[test]
fn every_date_reads_as_it_did_in_whole_and_in_part() {
    static CLOCK: AtomicU64 = AtomicU64::new(1 << 30);
    Limits { commits_in_a_tier: 32, ..Limits::REAL }.simulate();
    let (disk, clock) = (Arc::new(MemoryDisk::new()), Arc::new(|| CLOCK.load(Relaxed)));
    let environment = Environment { disk, clock, ..Environment::default() };
    let depot = Replica::init_in(environment, "/depot".as_ref(), "depot-1").unwrap();
    // A van comes back to its keys before it has seen its last writes merged, so there are conflicts too.
    let ager = Ager::new(&depot, Shape::new(4, 20, 4), 1);
    let [first, last] = [15, 45].map(|number| ager.shape.workload().key(number));
    let range = KeyRange::from(&first[..]..&last[..]);
    let read = |version: &Snapshot| {
        let conflicts = version.conflicts(range.clone()).collect::<Result<Vec<_>>>().unwrap();
        (version.range(range.clone()).collect::<Result<Vec<_>>>().unwrap(), conflicts, version.origin())
    };
    let mut seen = Vec::new();
    let mut note = || {
        let mainline = depot.status().unwrap().mainline;
        seen.push((CLOCK.fetch_add(60, Relaxed) + 30, mainline.stamp(), read(&mainline)));
    };
    ager.age(&depot, 60, &mut note);
    let (session, mut batch) = (depot.session().unwrap(), Batch::default());
    ARRIVAL_LEDGERS
        .keys(&session)
        .unwrap()
        .iter()
        .for_each(|key| ARRIVAL_LEDGERS.forged().remove(&mut batch, key));
    TIMELINE.forged().remove(&mut batch, &());
    session.commit(batch).unwrap();
    drop(session);
    ager.age(&depot, 120, &mut note);
    depot.gc().unwrap();

    assert!(seen.iter().any(|(_, _, (_, conflicts, _))| !conflicts.is_empty()));
    for (time, stamp, part) in seen {
        let revision = format!("main@{}", jiff::Timestamp::from_second(time as i64).unwrap());
        assert_eq!(depot.snapshot(&revision).unwrap().stamp(), stamp, "{revision}");
        assert_eq!(read(&depot.snapshot_of(&revision, range.clone()).unwrap()), part, "{revision}");
    }
}
