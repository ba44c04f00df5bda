//! A depot's files are put back from a snapshot, and it stops trusting its invitations and its token.
#![allow(clippy::unwrap_used)]

use crate::support;

use std::sync::Arc;

use larchdb::http::Token;
use larchdb::sync::CloneOptions;
use larchdb::{Environment, Error, Refusal, Replica, Role};
use support::members::*;
use support::*;

/// `lose` does something after the snapshot, and gives the van that knows of it.
fn notices_after(lose: impl FnOnce(&Fleet, Replica) -> Replica) {
    let fleet = Fleet::with_keys(1);
    let (van, _other) = (fleet.van("v1"), fleet.van("v2"));
    let (leaked, token) =
        (fleet.depot.invite("leaked", Role::Van).unwrap(), Token::load(&fleet.depot).unwrap());
    let (Fleet { depot, served, dir }, path) = (fleet, van.dir().with_file_name("depot-1"));
    drop(served);
    copy_dir(&path, &dir.path().join("snapshot"));
    let record = std::fs::read(record_beside(&path)).unwrap();

    let fleet = Fleet { served: serve(&depot, &[]), depot, dir };
    fleet.depot.revoke("leaked").unwrap();
    let witness = lose(&fleet, van);
    let Fleet { depot, served, dir } = fleet;
    drop((served, depot));
    roll_back(&path, &dir.path().join("snapshot"));
    // The snapshot is of the whole disk, so that only a peer can tell.
    std::fs::write(record_beside(&path), record).unwrap();

    let depot = Replica::open(&path).unwrap();
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir };
    let is_warned = || fleet.depot.membership().unwrap().warnings.iter().any(|it| it.contains("restored"));
    assert!(!is_warned());
    fleet.sync(&witness);
    assert!(is_warned());
    let stranger = fleet.dir.path().join("stranger");
    let joined = Replica::clone_from(&fleet.served.address, stranger, &leaked, CloneOptions::default());
    assert!(matches!(joined, Err(Error::Refused(Refusal::InvitationLapsed))));
    assert_ne!(Token::load(&fleet.depot).unwrap().full(), token.full());
    fleet.van("invited-since");
}

#[test]
fn by_a_mainline_that_it_signed() {
    notices_after(|fleet, van| {
        home(&van).put("day", "work").unwrap();
        fleet.sync(&van);
        van
    });
}

#[test]
fn by_a_revocation_that_it_signed() {
    notices_after(|fleet, van| {
        fleet.depot.revoke("v2").unwrap();
        fleet.sync(&van);
        van
    });
}

#[test]
fn by_a_member_that_it_admitted() {
    notices_after(|fleet, _| fleet.van("v3"));
}

#[test]
fn so_it_does_long_after_a_restore_though_it_has_merged_as_much_again() {
    notices_days_after_a_restore(30);
}

#[test]
fn and_in_the_week_after_a_restore() {
    notices_days_after_a_restore(0);
    notices_days_after_a_restore(1);
}

#[test]
fn each_restore_voids_the_token_once_however_many_vans_show_what_it_lost() {
    let fleet = Fleet::with_keys(1);
    let vans = ["v1", "v2", "v3"].map(|name| fleet.van(name));
    let backup = fleet.depot.back_up(fleet.dir.path().join("backup")).unwrap().dir().to_owned();
    let now = (Environment::default().clock)();
    // The second restore is in the same second as the first.
    for (round, seconds) in [60, 60, 120].into_iter().enumerate() {
        let place = fleet.dir.path().join(format!("restored-{round}"));
        copy_dir(&backup, &place);
        let environment = Environment { clock: Arc::new(move || now + seconds), ..Environment::default() };
        let depot = Replica::open_in(environment, &place).unwrap();
        let (token, served) = (Token::load(&depot).unwrap().full(), serve(&depot, &[]));
        for van in vans.iter().chain(&vans) {
            home(van).put(van.name(), round.to_string()).unwrap();
            van.sync(&served.address).unwrap();
        }
        assert_eq!(Token::load(&depot).unwrap().full(), token);
    }
}

#[test]
fn its_own_lost_commit_does_not_void_the_token_a_second_time() {
    let fleet = Fleet::with_keys(1);
    let (first, second) = (fleet.van("v1"), fleet.van("v2"));
    let old = Token::load(&fleet.depot).unwrap().full();
    let (path, snapshot) = (fleet.depot.dir().to_owned(), fleet.dir.path().join("snapshot"));
    let start = |dir| {
        let depot = Replica::open(&path).unwrap();
        Fleet { served: serve(&depot, &[]), depot, dir }
    };
    let Fleet { dir, .. } = { fleet };
    copy_dir(&path, &snapshot);

    let fleet = start(dir);
    home(&first).put("day", "work").unwrap();
    fleet.sync(&first);
    home(&fleet.depot).put("office", "work").unwrap();
    fleet.depot.integrate().unwrap();
    fleet.sync(&second);
    let Fleet { dir, .. } = { fleet };
    roll_back(&path, &snapshot);

    let fleet = start(dir);
    fleet.sync(&first);
    let new = Token::load(&fleet.depot).unwrap().full();
    assert_ne!(new, old);
    fleet.sync(&second);
    eventually("its commit is back", || home(&fleet.depot).snapshot().unwrap().contains("office").unwrap());
    assert_eq!(Token::load(&fleet.depot).unwrap().full(), new);
}

fn notices_days_after_a_restore(days: u64) {
    let Fleet { depot, dir, .. } = Fleet::with_keys(1);
    let (path, snapshot) = (dir.path().join("restored"), dir.path().join("snapshot"));
    Token::load(&depot.back_up(&path).unwrap()).unwrap();
    let later = |dir| {
        let clock = Arc::new(move || (Environment::default().clock)() + days * 24 * 3600);
        let depot = Replica::open_in(Environment { clock, ..Environment::default() }, &path).unwrap();
        Fleet { served: serve(&depot, &[]), depot, dir }
    };
    let fleet = later(dir);
    let (witness, busy, token) = (fleet.van("v1"), fleet.van("v2"), Token::load(&fleet.depot).unwrap());
    let Fleet { dir, .. } = { fleet };
    copy_dir(&path, &snapshot);

    let fleet = later(dir);
    home(&witness).put("lost", "work").unwrap();
    fleet.sync(&witness);
    let Fleet { dir, .. } = { fleet };
    roll_back(&path, &snapshot);

    let fleet = later(dir);
    home(&busy).put("other", "work").unwrap();
    fleet.sync(&busy);
    assert_eq!(Token::load(&fleet.depot).unwrap().full(), token.full());
    fleet.sync(&witness);
    let new = Token::load(&fleet.depot).unwrap().full();
    assert_ne!(new, token.full(), "it keeps its token");
    [&busy, &witness].into_iter().for_each(|van| _ = fleet.sync(van));
    assert_eq!(Token::load(&fleet.depot).unwrap().full(), new);
}

#[test]
fn a_van_that_was_long_away_shows_no_restore() {
    let fleet = Fleet::with_keys(1);
    let (away, busy) = (fleet.van("away"), fleet.van("busy"));
    for day in 0..3 {
        home(&busy).put("day", day.to_string()).unwrap();
        fleet.sync(&busy);
    }
    let token = Token::load(&fleet.depot).unwrap().full();
    fleet.sync(&away);
    assert_eq!(Token::load(&fleet.depot).unwrap().full(), token);
}

#[test]
fn a_copy_gets_one_new_token() {
    let fleet = Fleet::with_keys(1);
    let (van, copy) = (fleet.van("v1"), fleet.dir.path().join("copy"));
    let leaked = Token::load(&van).unwrap().full();
    copy_dir(van.dir(), &copy);
    let restored = Replica::open(&copy).unwrap();
    let new = Token::load(&restored).unwrap().full();
    home(&restored).put("day", "work").unwrap();
    fleet.sync(&restored);
    assert!(new != leaked && new == Token::load(&restored).unwrap().full());
}
