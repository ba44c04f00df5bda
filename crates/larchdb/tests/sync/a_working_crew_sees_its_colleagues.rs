//! A served branch shows the newest mainline beneath saves that it has not sealed.
#![allow(clippy::unwrap_used)]

use itertools::Itertools;
use larchdb::bundle::Scope;
use larchdb::{Edit, Replica};

use crate::support::members::bundle;
use crate::support::*;

/// The depot merges the edit, and the van takes that mainline as it would between two seals.
fn arrives(depot: &Replica, van: &Replica, edit: Edit) {
    commit_edit(&home(depot), edit);
    depot.integrate().unwrap();
    van.apply_bundle_sealing(&bundle(depot, Scope::Whole)[..], false).unwrap();
}

fn shown(van: &Replica, key: &str) -> Option<String> {
    text(&home(van).snapshot().unwrap(), key)
}

#[test]
fn the_saves_are_committed_on_the_mainline_that_they_began_on() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van");
    let began_on = home(&van).put("own", "1").unwrap().origin().mainline;
    arrives(&fleet.depot, &van, Edit::put("theirs", "1"));
    arrives(&fleet.depot, &van, Edit::put("theirs", "2"));
    home(&van).put("own", "2").unwrap();
    let origin = home(&van).snapshot().unwrap().origin();
    assert_eq!((origin.mainline, origin.has_saves), (main_of(&van).origin().mainline, true));
    assert_eq!([shown(&van, "own"), shown(&van, "theirs")], [Some("2".into()), Some("2".into())]);

    van.gc().unwrap();
    let commit = van.show(&home(&van).commit("").unwrap().unwrap().to_string()).unwrap();
    assert_eq!((commit.base().unwrap().0, commit.entry.summary.edits), (began_on, 1));
    assert_eq!(shown(&van, "theirs"), Some("2".into()));
}

#[test]
fn threads_that_save_moved_keys_together_replace_what_they_were_shown() {
    let fleet = Fleet::with_keys(8);
    let van = fleet.van("van");
    let first = states(&main_of(&van));
    home(&van).put("own", "1").unwrap();
    (0..8).for_each(|number| arrives(&fleet.depot, &van, Edit::put(key(number), "theirs")));
    std::thread::scope(|scope| {
        for (key, values) in &first {
            scope.spawn(|| home(&van).put(&key[..], values[0].clone().unwrap()).unwrap());
        }
    });
    fleet.sync(&van);
    let mut merged = states(&main_of(&fleet.depot));
    assert!(merged.remove(&b"own"[..]).is_some());
    assert_eq!(merged, first);
}

#[test]
fn many_saves_wait_for_their_seal() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van");
    home(&van).put("own", "1").unwrap();
    arrives(&fleet.depot, &van, Edit::put("theirs", "1"));
    let saved = home(&van).save((0..1000).map(|number| Edit::put(key(number), "own"))).unwrap();
    assert_eq!(saved.origin().commits.len(), 1);
    arrives(&fleet.depot, &van, Edit::put("theirs", "2"));
    assert_eq!(shown(&van, "theirs"), Some("1".into()));
    fleet.sync(&van);
    assert_eq!(shown(&van, "theirs"), Some("2".into()));
}

#[test]
fn a_save_replaces_a_value_that_changed_back_in_its_sight() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van");
    arrives(&fleet.depot, &van, Edit::put("gate", "open"));
    home(&van).put("own", "1").unwrap();
    ["shut", "open"].into_iter().for_each(|value| arrives(&fleet.depot, &van, Edit::put("gate", value)));
    if shown(&van, "gate").unwrap() == "shut" {
        fleet.sync(&van);
    }
    home(&van).put("gate", "gone").unwrap();
    fleet.sync(&van);
    assert_eq!(states(&main_of(&fleet.depot))[&b"gate"[..]], [Some("gone".into())]);
}

#[test]
fn damage_to_the_first_mainline_lets_no_save_replace_a_later_write() {
    let (fleet, marker) = (Fleet::with_keys(0), "only-in-the-first-mainline");
    let van = fleet.van("van");
    home(&fleet.depot).put("neighbour", marker).unwrap();
    arrives(&fleet.depot, &van, Edit::put("gate", "open"));
    van.gc().unwrap();
    let segments = std::fs::read_dir(van.dir().join("segments")).unwrap().map(|it| it.unwrap().path());
    let sealed = segments.sorted().rev().skip(1);
    home(&van).put("gate", "closed").unwrap();
    home(&fleet.depot).put("neighbour", "changed").unwrap();
    commit_edit(&home(&fleet.depot), Edit::put("gate", "flooded"));
    fleet.depot.integrate().unwrap();
    arrives(&fleet.depot, &van, Edit::put("gate", "open"));
    assert_eq!(shown(&van, "neighbour").unwrap(), "changed");

    let dir = van.dir().to_owned();
    drop(van);
    for path in sealed {
        let mut bytes = std::fs::read(&path).unwrap();
        while let Some(at) = bytes.windows(marker.len()).position(|it| it == marker.as_bytes()) {
            bytes[at..at + marker.len()].fill(0);
        }
        std::fs::write(path, bytes).unwrap();
    }
    fleet.sync(&Replica::open(dir).unwrap());
    assert_eq!(states(&main_of(&fleet.depot))[&b"gate"[..]], [Some("closed".into()), Some("open".into())]);
}
