//! An encoder's slip costs bytes, and stops nothing.

use larch_store::{Batch, MemoryDisk};
use larch_transfer::Parcel;

use super::support::*;
use crate::exchange::Exchange;
use crate::exchange::packing::Base;
use crate::exchange::parcels::Packed;
use crate::exchange::step::{Claim, Step, keep_step};
use crate::tables::{HEAD, PACKED};
use crate::{Edit, Replica};

fn nonsense(replica: &Replica) -> Parcel {
    Exchange::open(replica).unwrap().shelf.put([Ok(vec![1; 100].into())].into_iter()).unwrap()
}

#[test]
fn a_step_that_cannot_be_applied_is_not_given_again() {
    let fleet = Fleet::with_keys(2000);
    let (writer, van) = (fleet.van("van-1"), fleet.van("van-2"));
    home(&writer).put(key(1), "new").unwrap();
    fleet.sync(&writer);
    let (session, mut batch) = (fleet.depot.session().unwrap(), Batch::default());
    let claim =
        Claim { parcel: Some(nonsense(&fleet.depot)), ..HEAD.get(&session, &()).unwrap().unwrap().claim };
    let step = Step::sign(claim, &fleet.depot.identity(&session).unwrap());
    keep_step(&mut batch, step, fleet.depot.now());
    HEAD.forged().set(&mut batch, &(), &step);
    session.commit(batch).unwrap();
    drop(fleet.served);
    let served = serve(&fleet.depot, &[]);

    van.sync(&served.address).unwrap_err();
    van.sync(&served.address).unwrap();
    assert_eq!(main_of(&van).root(), main_of(&writer).root());
}

#[test]
fn a_commit_that_cannot_be_decoded_comes_as_trees() {
    let fleet = Fleet::with_keys(2000);
    let van = fleet.van("van-1");
    home(&van).save((0..50).map(|n| Edit::put(key(n), noise(n, 100)))).unwrap();
    let id = home(&van).commit("").unwrap().unwrap();
    let (packed, mut batch) =
        (Packed { is_patched: true, parcel: nonsense(&van), made: van.now() }, Batch::default());
    [Base::MadeOn, Base::Nothing]
        .iter()
        .for_each(|base| PACKED.forged().set(&mut batch, &base.record_of(id), &packed));
    van.session().unwrap().commit(batch).unwrap();
    fleet.sync(&van);
    assert_eq!(main_of(&fleet.depot).get(key(7)).unwrap().unwrap(), noise(7, 100));
}

#[test]
fn a_step_that_cannot_be_encoded_is_published_without_its_delta() {
    let disk = MemoryDisk::new();
    let depot = in_memory(&disk);
    home(&depot).put("first", "value").unwrap();
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() };
    let van = fleet.van("van-1");
    drop(fleet.served);
    home(&fleet.depot).save((0..8).map(|n| Edit::put(key(n), noise(n, 1 << 20)))).unwrap();
    fleet.depot.integrate().unwrap();
    disk.set_capacity(Some(disk.used_bytes() + (4 << 20)));
    van.sync(&serve(&fleet.depot, &[]).address).unwrap();
    assert_eq!(main_of(&van).root(), main_of(&fleet.depot).root());
}
