//! Nothing that grows with the fleet's history runs into a fixed limit.

use larch_records::work;
use larch_store::Batch;
use larch_transfer::Parcel;

use super::rogue::Rogue;
use super::support::*;
use crate::exchange::parcels::{Packed, drop_old_parcels};
use crate::sync::link::message::News;
use crate::tables::PACKED;
use crate::{CommitId, Hash, Role};

fn made_up(height: u32) -> CommitId {
    CommitId { height, hash: Hash::of(&height.to_be_bytes()) }
}

/// Serving a clone leaves a record for each commit. One batch cannot remove over 2.5 million.
#[test]
fn the_records_of_a_served_clone_are_collected_in_several_batches() {
    let depot = in_memory(&larch_store::MemoryDisk::new());
    let mut batch = Batch::default();
    let packed = Packed { is_patched: true, parcel: Parcel { id: Hash::of(b"gone"), bytes: 1 }, made: 0 };
    for height in 0..50_000 {
        PACKED.forged().set(&mut batch, &made_up(height), &packed);
        batch.take_if_long().into_iter().for_each(|part| depot.session().unwrap().commit(part).unwrap());
    }
    depot.session().unwrap().commit(batch).unwrap();

    let before = depot.store().sequence().unwrap();
    drop_old_parcels(&depot, 0..0, depot.room().space().unwrap()).unwrap();
    assert!(PACKED.keys(&depot.session().unwrap()).unwrap().is_empty());
    assert!(depot.store().sequence().unwrap() >= before + 5);
}

#[test]
fn a_link_to_a_depot_lasts_however_many_commits_are_wanted_from_it() {
    let fleet = Fleet::with_keys(1);
    let second = fleet.join("depot-2", Role::Depot);
    let ahead = Rogue::connect(&second, &fleet.served.address);
    ahead.say(News { offers: (1..1_100_000).map(made_up).collect(), ..News::default() });
    second.set_merges_fields(true).unwrap();
    let facts = second.roster(&second.session().unwrap()).unwrap().facts().cloned().collect();
    ahead.say(News { facts, ..News::default() });
    eventually("later news was heard", || fleet.depot.merges_fields().unwrap());
}

#[test]
fn a_revert_on_a_cloned_depot_does_not_search_every_commit() {
    let [few, many] = [20, 200].map(|commits| {
        let fleet = Fleet::with_keys(10);
        let edit = |number| commit_edit(&home(&fleet.depot), crate::Edit::put(key(number), "edited"));
        let ids = Vec::from_iter((0..commits).map(edit));
        fleet.depot.integrate().unwrap();
        let clone = fleet.join("depot-2", Role::Depot);
        let work = work::of(|| {
            home(&clone).revert(&ids[3].to_string()).unwrap();
            clone.integrate().unwrap();
        });
        assert_eq!(text(&main_of(&clone), &key(3)).as_deref(), Some("value 3"));
        fleet.sync(&clone);
        assert_eq!(main_of(&fleet.depot).stamp(), main_of(&clone).stamp());
        work
    });
    assert!(few > 0 && many < 2 * few, "{few} grew to {many}");
}
