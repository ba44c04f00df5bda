//! A large step is applied while it downloads, shows nothing until it is whole, and resumes where it stopped.

use std::io::{Read, copy};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread::{JoinHandle, spawn};

use super::support::*;
use crate::tables::{APPLYING, STEPS};
use crate::{Edit, Hash, Replica, tables};

const STEP_BYTES: u64 = 3_200_000;

/// Carries one connection to `target`, and only `bytes` of the answers. The handle gives the caller's socket.
fn stalling_relay(target: &str, bytes: u64) -> (String, JoinHandle<TcpStream>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, far) = (listener.local_addr().unwrap(), TcpStream::connect(target).unwrap());
    let relay = spawn(move || {
        let (near, _) = listener.accept().unwrap();
        let (mut from, mut to) = (near.try_clone().unwrap(), far.try_clone().unwrap());
        spawn(move || copy(&mut from, &mut to));
        copy(&mut far.take(bytes), &mut &near).unwrap();
        near
    });
    (address.to_string(), relay)
}

/// A van that has been cut off two thirds of the way through a step of several blocks.
fn cut_off_van() -> (Fleet, Replica) {
    let fleet = Fleet::with_keys(400_000).without_review();
    let (writer, van) = (fleet.van("van-1"), fleet.van("van-2"));
    let random = |n| Edit::put(key(n * 4), Hash::of(key(n).as_bytes()).0.to_vec());
    home(&writer).save((0..STEP_BYTES as usize / 32).map(random)).unwrap();
    fleet.sync(&writer);

    let (address, relay) = stalling_relay(&fleet.served.address, STEP_BYTES / 3 * 2);
    let syncing = van.clone();
    let syncing = spawn(move || syncing.sync(&address));
    let socket = relay.join().unwrap();
    let has_contents = || {
        let applying = APPLYING.get(&van.session().unwrap(), &()).unwrap();
        applying.is_some_and(|it| it.position > STEP_BYTES / 4)
    };
    eventually("the blocks that arrived are applied", has_contents);
    socket.shutdown(Shutdown::Both).unwrap();
    assert!(syncing.join().unwrap().is_err());
    (fleet, van)
}

#[test]
fn a_partly_applied_step_is_invisible_survives_collection_and_resumes() {
    let (fleet, van) = cut_off_van();
    assert_eq!(text(&main_of(&van), &key(0)).unwrap(), "value 0");
    van.gc().unwrap();

    let van = Replica::open(van.dir()).unwrap();
    assert!(fleet.sync(&van).traffic.received < STEP_BYTES / 2);
    assert_eq!(main_of(&van).root(), main_of(&fleet.depot).root());
    assert!(!APPLYING.has(&van.session().unwrap(), &()).unwrap());
    assert!(van.verify().unwrap().damaged.is_empty());
}

#[test]
fn a_wrong_partial_tree_is_never_installed_and_the_next_sync_recovers() {
    let (fleet, van) = cut_off_van();
    let (session, mut batch, before) = (van.session().unwrap(), Default::default(), main_of(&van).root());
    let mut applying = APPLYING.get(&session, &()).unwrap().unwrap();
    applying.so_far.version.contents =
        applying.so_far.version.contents.apply(&session, [Ok(Edit::delete(key(1)))]).unwrap();
    APPLYING.forged().set(&mut batch, &(), &applying);
    session.commit(batch).unwrap();

    assert!(van.sync(&fleet.served.address).is_err());
    assert_eq!(main_of(&van).root(), before);
    fleet.sync(&van);
    assert_eq!(main_of(&van).root(), main_of(&fleet.depot).root());
}

#[test]
fn a_late_van_takes_a_run_of_small_steps_as_a_few() {
    let fleet = Fleet::with_keys(20_000);
    let (busy, late) = (fleet.van("van-1"), fleet.van("van-2"));
    for commit in 0..31 {
        home(&busy).save((0..100).map(|n| Edit::put(key(n * 200 + commit), "new"))).unwrap();
        fleet.sync(&busy);
    }
    // The base is commit 1, so the runs are 1 to 16 and 16 to 32.
    let is_joined = |commits| {
        let session = fleet.depot.session().unwrap();
        let mut steps = STEPS.all(&session).map(|item| item.unwrap().1.step.claim);
        steps.any(|claim| claim.commits == commits && claim.edits >= 1500)
    };
    eventually("both runs are joined", || is_joined(16) && is_joined(32));

    let before = tables::RETAINED.keys(&late.session().unwrap()).unwrap().len();
    assert_eq!(fleet.sync(&late).commits_gained, 31);
    assert_eq!(main_of(&late).root(), main_of(&fleet.depot).root());
    assert_eq!(tables::RETAINED.keys(&late.session().unwrap()).unwrap().len(), before + 2);
}
