//! A depot that goes back to a disk image refuses the dates that it lost, and so does every depot that has its dates.
#![allow(clippy::unwrap_used)]

use std::path::PathBuf;

use larchdb::sync::clone_over;
use larchdb::{ErrorKind, Replica, Role};

use super::a_depot_reads_any_date::{at, last_at, write_on};
use crate::support::members::roll_back;
use crate::support::*;

/// Replicas that are opened for each act, with clocks that stand at its day of March.
struct March(tempfile::TempDir);

fn march(day: u32) -> String {
    format!("2025-03-{day:02}")
}

impl March {
    /// The depot `d` writes on the 1st and the 3rd, when the van `v` joins and an image is made.
    fn with_an_image() -> March {
        let fleet = March(tempfile::tempdir().unwrap());
        drop(Replica::init_in(at(&march(1)), &fleet.dir("d"), "d").unwrap());
        fleet.write(1, "d");
        fleet.write(3, "d");
        fleet.clone(3, "d", "v", Role::Van);
        fleet.make_image();
        fleet
    }

    /// The depot merges the van's write of the 5th, and then goes back to the image.
    fn with_a_loss() -> March {
        let fleet = March::with_an_image();
        fleet.lose_a_write(5);
        fleet
    }

    fn dir(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn open(&self, day: u32, name: &str) -> Replica {
        Replica::open_in(at(&march(day)), &self.dir(name)).unwrap()
    }

    fn make_image(&self) {
        std::fs::remove_dir_all(self.dir("image")).ok();
        copy_dir(&self.dir("d"), &self.dir("image"));
    }

    fn write(&self, day: u32, depot: &str) {
        write_on(&self.dir(depot), &march(day));
    }

    fn deliver_a_write(&self, day: u32) {
        home(&self.open(day, "v")).put("from the van", march(day)).unwrap();
        self.sync(day, "v", "d");
    }

    fn lose_a_write(&self, day: u32) {
        self.deliver_a_write(day);
        roll_back(&self.dir("d"), &self.dir("image"));
    }

    fn sync(&self, day: u32, caller: &str, server: &str) {
        self.open(day, caller).sync(&serve(&self.open(day, server), &[]).address).unwrap();
    }

    fn clone(&self, day: u32, source: &str, name: &str, role: Role) {
        let source = self.open(day, source);
        let (served, invitation) = (serve(&source, &[]), source.invite(name, role).unwrap());
        let (dir, connect) = (self.dir(name), async |key| Ok(larch_net::dial(&served.address, &key).await?));
        let cloning = clone_over(at(&march(day)), &dir, &invitation, Default::default(), connect);
        tokio::runtime::Runtime::new().unwrap().block_on(cloning).unwrap();
    }

    /// For the start of each day up to `last`: the day of the depot's last write, or `?` if it refuses.
    fn reads(&self, depot: &str, last: u32) -> String {
        let depot = self.open(28, depot);
        let read = |day| match last_at(&depot, &march(day)) {
            Ok(date) => date.trim_start_matches("2025-03-").trim_start_matches('0').to_owned(),
            Err(ErrorKind::NotFound) => "?".into(),
            Err(other) => panic!("{other:?}"),
        };
        Vec::from_iter((1..=last).map(read)).join(" ")
    }
}

#[test]
fn an_image_that_has_taken_more_steps_refuses_the_second_of_its_last_old_one() {
    let fleet = March::with_a_loss();
    fleet.write(7, "d");
    fleet.sync(9, "v", "d");
    assert_eq!(fleet.reads("d", 6), "1 1 ? ? ? ?");
    let depot = fleet.open(9, "d");
    assert_eq!(last_at(&depot, "2025-03-06T23:59:59.5Z"), Err(ErrorKind::NotFound));
}

#[test]
fn a_second_loss_within_the_week_is_found_too() {
    let fleet = March::with_a_loss();
    fleet.sync(6, "v", "d");
    fleet.write(8, "d");
    fleet.make_image();
    fleet.lose_a_write(9);
    fleet.sync(11, "v", "d");
    assert_eq!(fleet.reads("d", 11), "1 1 ? ? ? 3 3 ? ? ? 8");
}

#[test]
fn clones_hear_what_their_source_finds_later() {
    let fleet = March::with_a_loss();
    fleet.clone(7, "d", "heir", Role::Depot);
    fleet.clone(8, "heir", "grandchild", Role::Depot);
    fleet.sync(9, "v", "d");
    fleet.sync(10, "grandchild", "d");
    // It has not linked to its source.
    fleet.sync(11, "heir", "grandchild");
    for depot in ["heir", "grandchild"] {
        assert_eq!(fleet.reads(depot, 8), "1 1 ? ? ? ? 3 3", "{depot}");
    }
}

#[test]
fn a_clone_finds_the_loss_itself_once_its_source_has_gone() {
    for later_writes in [&[][..], &[7]] {
        let fleet = March::with_a_loss();
        later_writes.iter().for_each(|day| fleet.write(*day, "d"));
        fleet.clone(7, "d", "heir", Role::Depot);
        fleet.clone(8, "heir", "grandchild", Role::Depot);
        fleet.sync(9, "v", "grandchild");
        let last = later_writes.last().unwrap_or(&3);
        assert_eq!(fleet.reads("grandchild", 8), format!("1 1 ? ? ? ? {last} {last}"));
    }
}

#[test]
fn a_clone_keeps_the_dates_that_its_source_loses_afterwards() {
    for is_imaged_again in [false, true] {
        let fleet = March::with_an_image();
        fleet.clone(5, "d", "heir", Role::Depot);
        if is_imaged_again {
            fleet.make_image();
        }
        fleet.lose_a_write(7);
        fleet.sync(9, "v", "d");
        fleet.sync(10, "heir", "d");
        assert_eq!(fleet.reads("d", 8), "1 1 ? ? ? ? ? ?");
        assert_eq!(fleet.reads("heir", 8), "1 1 3 3 3 3 3 3");
    }
}

#[test]
fn a_step_that_the_source_took_after_the_clone_is_no_loss() {
    let fleet = March::with_an_image();
    let van = fleet.open(4, "v");
    home(&van).put("from the van", "early").unwrap();
    home(&van).commit("before the clone").unwrap();
    drop(van);
    fleet.clone(6, "d", "heir", Role::Depot);
    fleet.sync(7, "v", "d");
    fleet.sync(8, "v", "heir");
    assert_eq!(fleet.reads("heir", 8), "1 1 3 3 3 3 3 3");
}
