//! After a lost part of the log, a replica still has the ranges, attachments and purges that came after it.
#![allow(clippy::unwrap_used)]

use larchdb::Replica;

use crate::devices::a_device_holds_only_its_ranges::{assert_is_a_slice, device, keys};
use crate::support::damage::{is_named, ruin_every_copy};
use crate::support::*;

const LOST: &str = "a-name-in-the-lost-part";

fn salvaged(replica: Replica, lost: &[&[u8]]) -> Replica {
    let dir = replica.dir().to_owned();
    drop(replica);
    assert!(lost.iter().all(|bytes| ruin_every_copy(&dir, bytes) > 0));
    assert!(Replica::salvage(&dir).unwrap().lost_commits);
    Replica::open(&dir).unwrap()
}

#[test]
fn a_device_delivers_its_saves_in_a_range_that_it_added() {
    for is_slice_lost in [false, true] {
        let fleet = Fleet::with_keys(200);
        let (tablet, note) = (device(&fleet, "tablet", &keys(0..100)), noise(1, 300));
        tablet.tag(LOST, "main").unwrap();
        home(&tablet).put(key(5), note.clone()).unwrap();
        fleet.sync(&tablet);
        tablet.scope().add(&keys(100..200)).unwrap();
        fleet.sync(&tablet);
        home(&tablet).put(key(5), "unsent").unwrap();
        home(&tablet).put(key(150), "unsent").unwrap();

        let lost = [LOST.as_bytes(), &note[100..130]];
        let tablet = salvaged(tablet, &lost[..1 + usize::from(is_slice_lost)]);
        assert_eq!(tablet.scope().wanted().unwrap(), keys(0..200));
        match tablet.sync(&fleet.served.address) {
            // Without a part of that slice, it cannot tell whether it had other saves there.
            Err(larchdb::Error::EditsLost(keys)) if is_slice_lost => {
                assert!(is_named(&keys, &key(5)) && !is_named(&keys, &key(150)), "{keys}");
                fleet.sync(&tablet);
            }
            synced => drop(synced.unwrap()),
        }
        let merged = states(&main_of(&fleet.depot));
        for number in [5, 150] {
            assert!(merged[key(number).as_bytes()].contains(&Some("unsent".into())), "{is_slice_lost}");
        }
        assert_is_a_slice(&tablet, &fleet.depot);
    }
}

#[test]
fn a_van_sends_its_later_attachment_and_remembers_a_later_purge() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    van.tag(LOST, "main").unwrap();
    let purged = home(&van).attach("private", &noise(1, 5000)[..]).unwrap().0;
    fleet.sync(&van);
    fleet.depot.attachments().purge(&purged).unwrap();
    fleet.sync(&van);
    let photo = home(&van).attach("photo", &noise(2, 5000)[..]).unwrap().0;

    let van = salvaged(van, &[LOST.as_bytes()]);
    assert!(matches!(van.attachments().open_if_here(&purged), Err(larchdb::Error::Purged { .. })));
    fleet.sync(&van);
    assert!(fleet.depot.attachments().is_here(&photo).unwrap());
}

/// The van's first save is committed before the lost part if `is_committed`, and has merged by the end of the log.
fn correct_a_merged_save_after_a_salvage(is_committed: bool) {
    let fleet = Fleet::with_keys(3000);
    let (van, note) = (fleet.van("van-1"), noise(1, 300));
    home(&van).put(key(1), "merged").unwrap();
    if is_committed {
        home(&van).commit("").unwrap();
    }
    van.tag(LOST, "main").unwrap();
    home(&fleet.depot).put(key(2500), note.clone()).unwrap();
    fleet.sync(&van);
    home(&van).put(key(3), "unsent").unwrap();

    let van = salvaged(van, &[LOST.as_bytes(), &note[100..130]]);
    home(&fleet.depot).put(key(1), "corrected").unwrap();
    (0..2).for_each(|_| drop(van.sync(&fleet.served.address)));
    let merged = states(&main_of(&fleet.depot));
    assert!(merged[key(3).as_bytes()].contains(&Some("unsent".into())));
    assert_eq!(merged[key(1).as_bytes()], [Some("corrected".into())], "a side has come back");
}

#[test]
fn a_commit_that_had_merged_is_not_sent_again() {
    correct_a_merged_save_after_a_salvage(true);
}

#[test]
#[should_panic(expected = "a side has come back")]
fn nor_is_a_save_that_was_committed_only_after_the_lost_part() {
    correct_a_merged_save_after_a_salvage(false);
}
