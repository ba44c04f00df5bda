//! Each write to a key records the sides that it replaced, so the history of a key that a fleet disputes is huge.

use itertools::Itertools;
use larch_core::replica::commits::Commits;
use larch_core::replica::{current, held};
use larch_history::{Change, HeldCommit};
use larch_store::Batch;

use super::support::{Fleet, commit_edit, home, main_of};
use crate::{Edit, Replica, State, Update};

const CREWS: usize = 800;
const NIGHTS: usize = 5;

fn value(night: usize, crew: usize) -> String {
    format!("{night}-{crew:0>100}")
}

/// Every crew resolves the key its own way. The commits are made here, since 800 vans would take minutes.
fn dispute(depot: &Replica, like: &HeldCommit, night: usize) {
    let (session, mut batch) = (depot.session().unwrap(), Batch::default());
    let (ledger, old) = (current(&session).unwrap().mainline.ledger, main_of(depot).state("k").unwrap());
    for crew in 0..CREWS {
        let new = State::Settled(Some(value(night, crew).into()));
        let change =
            Change::default().with(&session, &[Update { key: "k".into(), old: old.clone(), new }]).unwrap();
        let mut commit = like.commit.clone();
        (commit.parents, commit.height) = (Vec::new(), ledger.next_height(&session, &[]).unwrap());
        (commit.ledger, commit.change) = (ledger.hash(), Change::digest(&change.roots()));
        commit.summary.author = format!("van-{crew}");
        let held = HeldCommit { id: commit.id(), commit, change, ledger, ..like.clone() };
        Commits::store(&mut batch, &held);
        Commits::share(&mut batch, held.id);
    }
    session.commit(batch).unwrap();
    depot.integrate().unwrap();
}

#[test]
fn from_a_peer_after_five_nights_of_800_sides() {
    let fleet = Fleet::with_keys(1);
    let (van, depot) = (fleet.van("reader"), &fleet.depot);
    let first = commit_edit(&home(depot), Edit::put("k", "first"));
    depot.integrate().unwrap();
    let like = held(&depot.session().unwrap(), first).unwrap();
    (0..NIGHTS).for_each(|night| dispute(depot, &like, night));

    let (mut bytes, mut values) = (0, Vec::new());
    for write in van.writes_from(&fleet.served.address, "k").unwrap().map(Result::unwrap) {
        bytes += write.weight();
        values.push(String::from_utf8(write.update.new.value().unwrap().to_vec()).unwrap());
    }
    assert!(bytes > 3 * larch_net::MAX_MESSAGE, "{bytes}");
    assert_eq!(values.pop().unwrap(), "first");
    assert!(values.iter().rev().is_sorted_by_key(|value| &value[..1]), "the newest night comes first");
    let written = (0..NIGHTS).cartesian_product(0..CREWS).map(|(night, crew)| value(night, crew));
    assert!(values.into_iter().sorted().eq(written));
}
