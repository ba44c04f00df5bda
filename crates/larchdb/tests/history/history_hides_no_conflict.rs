//! A write that opened a conflict is never shown as if it had stood.
#![allow(clippy::unwrap_used)]

use larchdb::bundle::Scope;
use larchdb::{Edit, KeyWrite, Replica, Role};

use crate::support::*;

/// The van's `work` meets the depot's write in one step, and the depot then settles the conflict.
fn contested(work: impl Fn(&Replica)) -> Fleet {
    let fleet = Fleet::with_keys(0);
    home(&fleet.depot).put("lot", "orchard").unwrap();
    let (van, mut bundle) = (fleet.van("van"), Vec::new());
    home(&fleet.depot).put("lot", "vineyard").unwrap();
    fleet.depot.integrate().unwrap();
    work(&van);
    van.write_bundle(&Scope::Commits, &mut bundle).unwrap();
    fleet.depot.apply_bundle(&bundle[..]).unwrap();
    home(&fleet.depot).resolving().put("lot", "wood").unwrap();
    fleet.depot.integrate().unwrap();
    fleet
}

fn marked(depot: &Replica) -> Vec<KeyWrite> {
    let writes = main_of(depot).history("lot").unwrap().writes;
    writes.into_iter().filter(|it| it.merged.is_some() || it.is_provisional).collect()
}

#[test]
fn behind_a_revert_that_changed_nothing() {
    let fleet = contested(|van| {
        home(van).put("road", "ocean").unwrap();
        let slip = commit_edit(&home(van), Edit::put("lot", "ocean"));
        home(van).put("lot", "meadow").unwrap();
        home(van).revert(&slip.to_string()).unwrap();
    });
    assert!(matches!(&marked(&fleet.depot)[..], [write] if write.merged.as_ref().unwrap().is_conflict()));
}

#[test]
fn on_a_depot_that_does_not_know_the_steps() {
    let fleet = contested(|van| drop(home(van).put("lot", "meadow").unwrap()));
    fleet.depot.set_settings(&larchdb::Settings { version_days: 0, change_days: 0 }).unwrap();
    fleet.depot.gc().unwrap();
    assert_eq!(marked(&fleet.join("depot-2", Role::Depot)).len(), 1);
}
