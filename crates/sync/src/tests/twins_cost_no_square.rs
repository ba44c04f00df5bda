//! Comparing the commits of one stint does not cost the square of their number.

use larch_records::work;
use larch_store::MemoryDisk;

use super::support::*;
use crate::bundle::Scope;
use crate::tables::TWINS;
use crate::{Edit, Environment, Replica};

#[test]
fn a_constant_source_of_randomness_makes_no_twins() {
    let depot = in_memory(&MemoryDisk::new());
    for name in ["one", "other"] {
        let branch = depot.create_branch(name, "main").unwrap();
        (0..20).for_each(|n| _ = commit_edit(&branch, Edit::put(key(n), name)));
    }
    for name in ["one", "other"] {
        home(&depot).merge(name).unwrap();
    }
    depot.integrate().unwrap();
    assert_eq!(TWINS.keys(&depot.session().unwrap()).unwrap(), []);
}

/// The image was taken in the middle of a stint, and the van starts every day from it.
#[test]
fn one_more_restore_of_an_image_costs_in_step_with_the_earlier_ones() {
    for takes_back in [false, true] {
        let (fleet, disk) = (Fleet::with_keys(1), MemoryDisk::new());
        let van = fleet.van_on("van-1", &disk);
        home(&van).put("before the image", "saved").unwrap();
        let Fleet { depot, served, dir: _dir } = fleet;
        drop(served);
        let costs = Vec::from_iter((1..=48).map(|day| {
            let environment =
                Environment { disk: std::sync::Arc::new(disk.copy()), ..Environment::default() };
            let (image, mut bundle) = (Replica::open_in(environment, van.dir()).unwrap(), Vec::new());
            home(&image).put(key(day), "surveyed").unwrap();
            if takes_back {
                home(&image).put("typo", "x").unwrap();
                home(&image).undo().unwrap();
            }
            image.write_bundle(&Scope::Commits, &mut bundle).unwrap();
            work::of(|| drop(depot.apply_bundle(&bundle[..]).unwrap()))
        }));
        assert_eq!(main_of(&depot).conflicts(crate::KeyRange::ALL).count(), 0);
        let (few, many) = (costs[11], costs[47]);
        assert!(many < 6 * few, "{few} grew to {many}");
    }
}
