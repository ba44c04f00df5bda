//! No signature covers a peer's word that a commit has lost its ledger, so any commit can arrive without one.

use larch_core::replica::commits::Gate;
use larch_history::{HeldCommit, Ledger, held};
use larch_store::Batch;

use super::support::*;
use crate::bundle::Scope;
use crate::{Edit, Replica, Role};

/// A van edits on a mainline that only the first depot has had. The second gets that commit without its ledger.
fn fleet_with_a_stray() -> (Fleet, Replica) {
    let fleet = Fleet::with_keys(10);
    let other = fleet.join("depot-2", Role::Depot);
    commit_edit(&home(&other), Edit::put("elsewhere", "value"));
    other.integrate().unwrap();
    commit_edit(&home(&fleet.depot), Edit::put(key(1), "office"));
    fleet.depot.integrate().unwrap();
    let van = fleet.van("van-1");
    let made_on = main_of(&van).origin().mainline;
    let id = commit_edit(&home(&van), Edit::put(key(1), "crew"));
    let mut bundle = Vec::new();
    van.write_bundle(&Scope::Commits, &mut bundle).unwrap();
    fleet.sync(&van);

    other.apply_bundle(&bundle[..]).unwrap();
    let (session, mut batch) = (other.session().unwrap(), Batch::default());
    let whole = held(&session, id).unwrap();
    crate::tables::LEDGERS.drop_whole(&mut batch, &whole.commit.ledger);
    session.commit(batch).unwrap();
    let stray = HeldCommit { ledger: Ledger::default(), ..whole };
    Gate::keep(&other, &other.session().unwrap(), Batch::default(), &[stray]).unwrap();
    other.integrate().unwrap();
    let waiting = other.status().unwrap().waiting;
    assert_eq!(Vec::from_iter(waiting.iter().map(|it| (it.id, it.needs_mainline))), [(id, Some(made_on))]);
    (fleet, other)
}

/// With no footing, which would have made the crew's edit conflict with the value that it replaced.
fn has_merged_it(depot: &Replica) -> bool {
    let main = main_of(depot);
    text(&main, &key(1)).is_some_and(|it| it == "crew") && main.conflict_count() == 0
}

#[test]
fn over_a_link() {
    let (fleet, other) = fleet_with_a_stray();
    let _served = serve(&other, &[&fleet.served.address]);
    eventually("the second depot has merged the commit", || has_merged_it(&other));
}

#[test]
fn by_bundle() {
    let (fleet, other) = fleet_with_a_stray();
    let (request, mut reply) = (other.write_bundle(&Scope::Commits, std::io::sink()).unwrap(), Vec::new());
    fleet.depot.write_bundle(&Scope::Reply(Box::new(request)), &mut reply).unwrap();
    other.apply_bundle(&reply[..]).unwrap();
    other.integrate().unwrap();
    assert!(has_merged_it(&other));
}
