//! A depot rebuilds a mainline from any number of commits, and makes one step of many for a van's disk.

use larch_core::replica::current;
use larch_history::{Mainline, rewind};
use larch_records::limits::Limits;
use larch_store::MemoryDisk;

use super::support::*;
use crate::exchange::Exchange;
use crate::exchange::direct::Base;
use crate::exchange::room::Room;
use crate::exchange::route::Holdings;
use crate::{Edit, Replica};

fn mainline(depot: &Replica) -> Mainline {
    current(&depot.session().unwrap()).unwrap().mainline
}

#[test]
fn a_mainline_is_rebuilt_a_few_commits_at_a_time() {
    let fleet = Fleet::with_keys(20).without_review();
    let vans = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
    let mut mainlines = Vec::new();
    for night in 0..4 {
        for (crew, van) in vans.iter().enumerate() {
            let written = [1 + crew, 4 + night].map(|n| Edit::put(key(n), format!("{crew} on {night}")));
            home(van).save(written.into_iter().chain([Edit::delete(key(10 + night + crew))])).unwrap();
        }
        for van in &vans {
            fleet.sync(van);
            mainlines.push(mainline(&fleet.depot));
        }
    }
    let (session, newest) = (fleet.depot.session().unwrap(), mainline(&fleet.depot));
    for (earlier, undone_at_once) in itertools::iproduct!(mainlines, [1, 2, 5, 100]) {
        Limits { undone_at_once, ..Limits::REAL }.simulate();
        let undone = earlier.ledger.difference(&session, newest.ledger).unwrap().gained;
        assert_eq!(rewind(&session, newest, earlier.ledger, &undone).unwrap().id(), earlier.id());
    }
}

#[test]
fn a_lone_van_with_room_gets_one_step_that_saves_it_few_bytes() {
    const NIGHTS: usize = 6;
    Limits { least_writes_saved: 1 << 20, ..Limits::REAL }.simulate();
    let depot = in_memory(&MemoryDisk::new());
    let exchange = Exchange::open(&depot).unwrap();
    let night = |edits: Vec<Edit>| {
        home(&depot).save(edits).unwrap();
        depot.integrate().unwrap();
        exchange.publish_all().unwrap();
    };
    night(Vec::from_iter((0..6000).map(|n| Edit::put(key(n), noise(n, 40)))));
    let start = mainline(&depot).id();
    for first in 0..NIGHTS {
        night(Vec::from_iter((first..6000).step_by(20).map(|n| Edit::put(key(n), noise(n + 6000, 40)))));
    }
    let steps_for = |neighbours, free| {
        let holdings =
            Holdings { neighbours, room: Some(Room { free, stored: 1 << 20 }), ..Holdings::at(start) };
        let stored = exchange.stored_route(&holdings).unwrap();
        exchange.add_direct_step(Base::Retained(start), None, stored.as_ref(), neighbours).unwrap().unwrap();
        exchange.stored_route(&holdings).unwrap().unwrap().steps.len()
    };
    assert_eq!(steps_for(2, 1 << 30), NIGHTS, "its neighbours can share the stored steps");
    assert_eq!(steps_for(0, 1 << 20), NIGHTS, "one step might not fit");
    assert_eq!(steps_for(0, 1 << 30), 1);
}
