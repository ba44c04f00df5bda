//! Promise 10: its peers hold a limited member to its ranges, whatever it asks or sends.

use larch_core::replica::coverage::Wanted;
use larch_core::replica::current;
use larch_history::Mark;
use larch_store::Batch;
use larch_tree::Tree;

use super::rogue::{Rogue, forge};
use super::support::*;
use crate::sync::CloneOptions;
use crate::sync::commits::runs::{Bases, Order};
use crate::sync::link::message::{Request, ask};
use crate::{Access, Coverage, Edit, Error, ErrorKind, KeyRange, Refusal, Replica, Role, tables};

fn county() -> Coverage {
    KeyRange::from(key(10)..key(20)).into()
}

fn join(fleet: &Fleet, name: &str, access: &Access) -> Replica {
    let (invitation, dir) = (fleet.depot.invite_limited(name, access).unwrap(), fleet.dir.path().join(name));
    Replica::clone_from(&fleet.served.address, dir, &invitation, CloneOptions::default()).unwrap()
}

fn contractor(fleet: &Fleet, name: &str) -> Replica {
    join(fleet, name, &Access { only: Some(county()), is_read_only: false })
}

#[track_caller]
fn assert_outside<T>(outcome: crate::Result<T>) {
    let error = outcome.err();
    assert!(matches!(error, Some(Error::Refused(Refusal::OutsideRanges { .. }))), "{error:?}");
}

#[test]
fn it_is_given_no_other_key() {
    let fleet = Fleet::with_keys(20_000);
    let (van, acme) = (fleet.van("van"), contractor(&fleet, "acme"));
    assert_eq!(acme.scope().held().unwrap(), county());
    assert_outside(acme.scope().add(&KeyRange::from(key(19)..key(21)).into()));
    assert_eq!(acme.history_from(&fleet.served.address, key(19)).unwrap().writes.len(), 1);
    assert!(acme.history_from(&fleet.served.address, key(20)).is_err());

    // A van carries its work, but a proof would show it the neighbours of its range.
    home(&fleet.depot).put(key(11), "newer").unwrap();
    fleet.sync(&van);
    home(&acme).put(key(12), "surveyed").unwrap();
    let in_the_van = serve(&van, &[]);
    assert!(!acme.sync(&in_the_van.address).unwrap().is_same_mainline);
    fleet.sync(&van);
    assert_eq!(text(&main_of(&van), &key(12)).unwrap(), "surveyed");

    let (root, id) = (main_of(&van).root(), main_of(&van).log().unwrap().last().unwrap().unwrap().id);
    for address in [&fleet.served.address, &in_the_van.address] {
        let Rogue { link, runtime } = &Rogue::connect(&acme, address);
        let commit = Request::Commit { id, whole: true, again: false, as_trees: false, was_cut: false };
        let held = (main_of(&van).origin().mainline, 0);
        let run =
            Request::Run { order: Order { commits: vec![id], held, bases: Bases::Likely, was_cut: false } };
        for request in
            [commit, run, Request::Roots { is_for_ledger: false }, Request::Safekeep { id, around: None }]
        {
            let refusal = runtime.block_on(ask::<()>(&link.caller, &request)).unwrap_err();
            assert!(refusal.to_string().contains("no such request from a device"), "{refusal}");
        }
        let fetching =
            larch_transfer::fetch_tree(acme.store(), &link.caller, root, Tree::EMPTY, 0, &|_, _| ());
        assert!(runtime.block_on(fetching).is_err() && !link.caller.is_closed());
        let whole = current(&van.session().unwrap()).unwrap().mainline.version.contents;
        let damage = larch_store::Damage {
            link: whole.root().unwrap(),
            root: whole,
            path: Vec::new(),
            record: "mainline".into(),
        };
        assert_eq!(
            runtime.block_on(larch_transfer::repair(acme.store(), &link.caller, &[damage])).unwrap(),
            0
        );
    }

    let invitation = fleet.depot.invite_keeping_old_key("acme", Role::Van).unwrap();
    let acme = acme.rekey_from(&fleet.served.address, &invitation).unwrap();
    let mut batch = Batch::default();
    tables::SCOPE.forged().set(&mut batch, &(), &Wanted(Coverage::all()));
    acme.session().unwrap().commit(batch).unwrap();
    assert_outside(acme.sync(&fleet.served.address));
    assert_eq!(main_of(&acme).len(), 10);
}

#[test]
fn it_writes_no_other_key() {
    let fleet = Fleet::with_keys(100);
    let van = fleet.van("van");
    let (in_the_van, before) = (serve(&van, &[]), main_of(&van).origin());
    for (name, is_by_mark) in [("writer", false), ("withdrawer", true)] {
        let acme = contractor(&fleet, name);
        home(&acme).put(key(10) + "/new", "allowed").unwrap();
        forge(&acme, |session, held| {
            match is_by_mark {
                true => {
                    held.marks =
                        Mark::add(session, Tree::EMPTY, [(key(20).into(), Mark::Withdraw(Vec::new()))])?
                }
                false => {
                    held.change.after.contents =
                        Tree::EMPTY.apply(session, [Ok(Edit::put(key(20), "not"))])?
                }
            }
            Ok(())
        });
        assert_outside(acme.sync(&fleet.served.address));
        assert_outside(acme.sync(&in_the_van.address));
    }
    fleet.sync(&van);
    assert_eq!(main_of(&van).origin(), before);
}

#[test]
fn a_reader_follows_mainline_and_writes_nothing() {
    let fleet = Fleet::with_keys(100);
    let (reader, van) =
        (join(&fleet, "reader", &Access { only: None, is_read_only: true }), fleet.van("van"));
    assert_eq!(home(&reader).put(key(1), "new").unwrap_err().kind(), ErrorKind::Refused);
    home(&fleet.depot).put(key(2), "newer").unwrap();
    fleet.sync(&reader);
    assert_eq!(text(&main_of(&reader), &key(2)).unwrap(), "newer");

    // A van that is in league with it carries a commit in its name.
    home(&van).put(key(1), "new").unwrap();
    let identity = reader.identity(&reader.session().unwrap()).unwrap();
    let id = forge(&van, |_, held| {
        (held.commit.summary.author, held.commit.summary.branch) = ("reader".into(), "crew/reader".into());
        held.commit.certificate = identity.certificate.clone();
        Ok(())
    });
    let (session, mut batch) = (van.session().unwrap(), Batch::default());
    let mut held = larch_core::replica::held(&session, id).unwrap();
    held.signature = held.commit.sign(&identity);
    larch_core::replica::commits::Commits::store(&mut batch, &held);
    session.commit(batch).unwrap();
    let refusal = van.sync(&fleet.served.address).unwrap_err();
    assert!(matches!(refusal, Error::Refused(Refusal::ReadOnly { .. })), "{refusal}");
    assert_eq!(text(&main_of(&fleet.depot), &key(1)).unwrap(), "value 1");
}
