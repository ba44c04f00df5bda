//! One more join to a conflict costs in step with its sides, and not their square.

use larch_records::work;
use larch_store::MemoryDisk;

use super::support::*;
use crate::Replica;
use crate::tables::SLIM_JOINS;

/// Adds a side to the key `totals`, as a clashing import or pick does.
fn join(depot: &Replica, value: String) {
    let other = depot.branch("other").unwrap();
    other.put("totals", value).unwrap();
    home(depot).cherry_pick(&other.commit("").unwrap().unwrap().to_string()).unwrap();
    home(depot).commit("").unwrap();
}

fn depot_with_totals() -> Replica {
    let depot = in_memory(&MemoryDisk::new());
    depot.create_branch("other", "main").unwrap();
    home(&depot).put("totals", "the office's").unwrap();
    depot
}

#[test]
fn one_more_join_reads_no_earlier_one_whole() {
    let [few, many] = [40, 400].map(|joins| {
        let depot = depot_with_totals();
        (0..joins).for_each(|number| join(&depot, number.to_string()));
        depot.integrate().unwrap();
        join(&depot, "the last".into());
        let merging = work::of(|| drop(depot.integrate().unwrap()));
        assert_eq!(states(&main_of(&depot))["totals".as_bytes()].len(), joins + 2);
        merging
    });
    assert!(many < 12 * few, "{few} grew to {many}");
}

/// Some sides are long enough to have stand-ins.
#[test]
fn a_depot_that_remembers_joins_merges_as_one_that_does_not() {
    let fleet = Fleet::with_keys(0);
    let (van, forgetful) = (fleet.van("van-1"), fleet.join("depot-2", crate::Role::Depot));
    van.create_branch("other", "main").unwrap();
    home(&van).put("totals", "the office's").unwrap();
    for number in 0..24 {
        join(&van, format!("{} ", 99 - number).repeat(if number % 4 == 1 { 30_000 } else { 1 }));
        fleet.sync(&van);
    }
    assert!(SLIM_JOINS.has(&fleet.depot.session().unwrap(), &()).unwrap());
    fleet.sync(&forgetful);
    forgetful.integrate().unwrap();
    assert_eq!(main_of(&forgetful).version().roots(), main_of(&fleet.depot).version().roots());
    assert_eq!(states(&main_of(&van))["totals".as_bytes()].len(), 25);
}
