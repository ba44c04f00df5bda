//! A depot's sync or round with another gives it all that the first holds, or says what is left.
#![allow(clippy::unwrap_used)]

use larch_store::MemoryDisk;
use larchdb::bundle::Scope;
use larchdb::{PolicyChange, Replica, Role};

use crate::cli_support::Scratch;
use crate::support::members::bundle;
use crate::support::photos::{attach, file_of, flip, has, lose_volume, read, round, status};
use crate::support::{Fleet, eventually, home, in_memory, noise, serve};

fn fleet_on(disk: &MemoryDisk) -> Fleet {
    let depot = in_memory(disk);
    Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() }
}

#[test]
fn what_a_third_depot_shares_is_handed_over_too() {
    let fleet = Fleet::with_keys(1);
    let [leaver, by_link, by_file] = ["old", "new-1", "new-2"].map(|name| fleet.join(name, Role::Depot));
    let photo = attach(&leaver, "photo", 1);
    fleet.sync(&leaver);
    assert!(leaver.sync(&serve(&by_link, &[]).address).unwrap().unconfirmed.is_empty());
    assert!(has(&by_link, &photo));
    assert_eq!(round(&leaver, &by_file).unconfirmed.attachments.count, 1);
    assert!(round(&leaver, &by_file).unconfirmed.is_empty() && has(&by_file, &photo));
}

#[test]
fn attachments_that_are_refused_or_cannot_be_read_are_unconfirmed() {
    let disk = MemoryDisk::new();
    let fleet = fleet_on(&disk);
    let leaver = fleet.join("old", Role::Depot);
    attach(&leaver, "photo", 1);
    disk.set_capacity(Some(disk.used_bytes() + (64 << 20)));
    assert_eq!(fleet.sync(&leaver).unconfirmed.attachments.count, 1);
    assert_eq!(round(&leaver, &fleet.depot).unconfirmed.attachments.count, 1);
    disk.set_capacity(None);
    lose_volume(&leaver);
    assert_eq!(fleet.sync(&leaver).unconfirmed.attachments.count, 1);
}

#[test]
fn a_barred_day_that_the_peer_has_no_room_for_is_unconfirmed() {
    let disk = MemoryDisk::new();
    let fleet = fleet_on(&disk);
    home(&fleet.depot).put("large", noise(1, 30 << 20)).unwrap();
    let (crew, leaver) = (fleet.van("van-1"), fleet.join("old", Role::Depot));
    home(&crew).put("key", "the last day").unwrap();
    leaver.revoke("van-1").unwrap();
    leaver.apply_bundle(&bundle(&crew, Scope::Commits)[..]).unwrap_err();
    fleet.depot.gc().unwrap();
    disk.set_capacity(Some(disk.used_bytes() + (2 << 20)));
    assert_eq!(fleet.sync(&leaver).unconfirmed.commits, 1);
    assert_eq!(round(&leaver, &fleet.depot).unconfirmed.commits, 1);
    disk.set_capacity(None);
    assert!(fleet.sync(&leaver).unconfirmed.is_empty());
    assert!(round(&leaver, &fleet.depot).unconfirmed.is_empty());
}

#[test]
fn a_depot_that_has_lost_its_copies_regains_them_by_its_own_sync() {
    let fleet = Fleet::with_keys(1);
    let second = fleet.join("depot-2", Role::Depot);
    let photo = attach(&fleet.depot, "photo", 1);
    fleet.sync(&second);
    lose_volume(&second);
    fleet.sync(&second);
    assert!(has(&second, &photo) && status(&second).damaged == 0);
}

#[test]
fn a_replaced_depots_old_key_counts_as_no_copy() {
    let fleet = Fleet::with_keys(1);
    let photo = attach(&fleet.depot, "photo", 1);
    fleet.sync(&fleet.join("depot-2", Role::Depot));
    let invitation = fleet.depot.invite_keeping_old_key("depot-2", Role::Depot).unwrap();
    let dir = fleet.dir.path().join("new disk");
    let heir = Replica::clone_from(&fleet.served.address, dir, &invitation, Default::default()).unwrap();
    let _serving = serve(&heir, &[&fleet.served.address]);
    eventually("the copy was made again", || has(&heir, &photo));
}

#[test]
fn a_depot_that_is_still_served_cannot_retire() {
    let here = Scratch::with_depot();
    let (_heir, address) = here.serve("depot");
    here.write("invitation", here.ok("invite old --role depot"));
    here.ok(&format!("clone {address} old --invite invitation"));
    let ((server, _), retire) = (here.serve("old"), format!("-C old sync {address}"));
    here.fails(11, &retire, "still served");
    here.ok(&format!("{retire} --except-local"));

    here.write("gate", "a gate");
    here.ok("-C old attach photo gate");
    here.ok("pause");
    assert_eq!(server.terminate().code(), Some(0), "stopping needs no peer");
    here.exits(7, &retire);
    here.ok("resume");
    here.ok(&retire);
    assert_eq!(here.ok("attachment photo"), "a gate");

    here.ok("-C old branch trial");
    here.ok("-C old --branch trial put parcel orchard");
    here.fails(11, &retire, "trial");
}

#[test]
fn a_depot_that_a_program_serves_is_confirmed_by_neither_a_sync_nor_a_round_of_bundles() {
    let fleet = Fleet::with_keys(1);
    let leaver = fleet.join("old", Role::Depot);
    let handovers = || [fleet.sync(&leaver).unconfirmed, round(&leaver, &fleet.depot).unconfirmed];
    let served = serve(&leaver, &[]);
    for left in handovers() {
        assert!(left.is_served && left.clone().require_none().is_err() && left.except_local().is_empty());
    }
    drop(served);
    assert!(handovers().iter().all(|left| left.is_empty()));
}

#[test]
fn decisions_that_are_made_while_a_bundle_is_on_the_road_are_unconfirmed() {
    let fleet = Fleet::with_keys(1);
    let (_van, leaver) = (fleet.van("stolen"), fleet.join("old", Role::Depot));
    let decisions: [fn(&Replica); 3] = [
        |it| it.revoke("stolen").unwrap(),
        |it| it.set_merges_fields(true).unwrap(),
        |it| _ = it.review().set_policy(PolicyChange { edits: Some(5), ..PolicyChange::default() }).unwrap(),
    ];
    for decide in decisions {
        let mut out = Vec::new();
        let request = leaver.write_bundle(&Scope::Commits, &mut out).unwrap();
        fleet.depot.apply_bundle(&out[..]).unwrap();
        let reply = bundle(&fleet.depot, Scope::Reply(request.into()));
        decide(&leaver);
        let left = leaver.apply_bundle(&reply[..]).unwrap().unconfirmed;
        assert_eq!(left.parts(), ["1 decision on members, policy or held work"]);
        assert!(left.except_local().is_empty() && round(&leaver, &fleet.depot).unconfirmed.is_empty());
    }
}

#[test]
fn a_depot_keeps_what_it_has_read_once_another_is_lost() {
    let fleet = Fleet::with_keys(1);
    let [reader, heir] = ["reader", "heir"].map(|name| fleet.join(name, Role::Depot));
    let photo = attach(&fleet.depot, "photo", 1);
    read(&reader, &photo, Some(&fleet.served.address)).unwrap();
    let heirs = serve(&heir, &[]);
    reader.sync(&heirs.address).unwrap();
    reader.revoke("depot-1").unwrap();
    assert!(reader.sync(&heirs.address).unwrap().unconfirmed.is_empty() && has(&heir, &photo));
}

#[test]
fn a_depot_hands_over_what_it_has_only_read() {
    for is_by_link in [true, false] {
        let fleet = Fleet::with_keys(1);
        let [reader, heir] = ["reader", "heir"].map(|name| fleet.join(name, Role::Depot));
        let photo = attach(&fleet.depot, "photo", 1);
        read(&reader, &photo, Some(&fleet.served.address)).unwrap();
        drop(fleet.served);
        let left = if is_by_link {
            reader.sync(&serve(&heir, &[]).address).unwrap().unconfirmed
        } else {
            round(&reader, &heir);
            round(&reader, &heir).unconfirmed
        };
        assert!(left.is_empty() && has(&heir, &photo));
    }
}

#[test]
fn a_reply_does_not_confirm_a_file_that_it_finds_damaged() {
    for room in [0, u64::MAX] {
        let fleet = Fleet::with_keys(1);
        let ([leaver, heir], van) =
            (["old", "heir"].map(|name| fleet.join(name, Role::Depot)), fleet.van("van-1"));
        let (photo, mut out) = (attach(&van, "photo", 1), Vec::new());
        round(&van, &leaver);
        van.sync(&serve(&heir, &[]).address).unwrap();
        flip(&file_of(&heir, &photo), 100_000);
        let request = leaver.write_bundle_within(&Scope::Commits, room, &mut out).unwrap();
        heir.apply_bundle(&out[..]).unwrap();
        let left = leaver.apply_bundle(&bundle(&heir, Scope::Reply(request.into()))[..]).unwrap().unconfirmed;
        assert_eq!([left.is_empty(), read(&heir, &photo, None).is_ok()], [room > 0; 2]);
        assert!(round(&leaver, &heir).unconfirmed.is_empty() && read(&heir, &photo, None).is_ok());
    }
}

#[test]
fn work_that_comes_while_a_bundle_is_on_the_road_is_unconfirmed() {
    let fleet = Fleet::with_keys(1);
    let (leaver, mut out) = (fleet.join("old", Role::Depot), Vec::new());
    let request = leaver.write_bundle(&Scope::Commits, &mut out).unwrap();
    home(&leaver).put("parcel", "orchard").unwrap();
    fleet.depot.apply_bundle(&out[..]).unwrap();
    let left =
        leaver.apply_bundle(&bundle(&fleet.depot, Scope::Reply(request.into()))[..]).unwrap().unconfirmed;
    assert_eq!(left.parts(), ["1 commit"]);
    assert!(left.except_local().is_empty() && round(&leaver, &fleet.depot).unconfirmed.is_empty());
}

#[test]
fn a_reply_does_not_confirm_a_file_that_its_maker_has_lost() {
    let fleet = Fleet::with_keys(1);
    let [leaver, heir] = ["old", "heir"].map(|name| fleet.join(name, Role::Depot));
    let crew = fleet.van("van-1");
    attach(&crew, "photo", 1);
    _ = [&leaver, &heir].map(|depot| crew.sync(&serve(depot, &[]).address).unwrap());
    lose_volume(&heir);
    let request = leaver.write_bundle_within(&Scope::Commits, 0, Vec::new()).unwrap();
    let applied = leaver.apply_bundle(&bundle(&heir, Scope::Reply(request.into()))[..]).unwrap();
    assert_eq!(applied.unconfirmed.attachments.count, 1);
}
