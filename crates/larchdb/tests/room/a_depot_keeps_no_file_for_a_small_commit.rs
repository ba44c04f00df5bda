//! A depot takes small commits, and gives them to a new depot, with no parcel on either disk.
#![allow(clippy::unwrap_used)]

use larchdb::{Edit, Replica, Role};

use crate::support::*;

const COMMITS: usize = 200;

fn parcel_files(replica: &Replica) -> usize {
    std::fs::read_dir(replica.dir().join("parcels")).unwrap().count()
}

#[test]
fn from_a_van_or_for_a_clone() {
    let fleet = Fleet::with_keys(COMMITS);
    let van = fleet.van("van-1");
    (0..COMMITS).for_each(|number| _ = commit_edit(&home(&van), Edit::put(key(number), "surveyed")));
    fleet.sync(&van);
    let second = fleet.join("depot-2", Role::Depot);
    assert_eq!(main_of(&second).history(key(0)).unwrap().writes.len(), 2);

    let main = fleet.depot.status().unwrap().mainline;
    let steps = std::collections::BTreeSet::from_iter(
        main.log().unwrap().map(|it| it.unwrap().taken.unwrap().mainline),
    );
    // Each step has files, and so has each that joins several.
    let of_steps = 4 * steps.len() + 4;
    assert!(parcel_files(&fleet.depot) <= of_steps && parcel_files(&second) <= of_steps);
}
