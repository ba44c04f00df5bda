//! No reader takes a key's earlier value for a save that damage took.

use larchdb::KeyRange;

use super::*;

const LOST: usize = 150;

/// A van that has written a bundle while its last save could not be read.
fn after_losing_a_save() -> (Disks, Replica) {
    let disks = Disks::new();
    let (van, start) = (open(&disks.van), frames(&disks.van).len());
    home(&van).put(key(LOST), "later").unwrap();
    let nodes = frames(&disks.van).split_off(start);
    let disks = disks.copy();
    let van = open(&disks.van);
    // The first commit after a kill reads the whole log.
    van.tag("any", "main").unwrap();
    let (path, leaf, _) = nodes.iter().find(|(.., is_node)| *is_node).unwrap();
    disks.van.spoil(path, *leaf).unwrap();
    van.write_bundle(&Scope::Commits, Vec::new()).unwrap();
    (disks, van)
}

fn is_refused<T>(read: larchdb::Result<T>) -> bool {
    matches!(read, Err(Error::EditsLost(named)) if is_named(&named, &key(LOST)))
}

#[test]
fn every_read_of_the_key_is_refused_until_the_loss_is_reported() {
    let ((_disks, van), lost) = (after_losing_a_save(), key(LOST));
    assert!(is_refused(van.name_lost_edits()));
    let crew = home(&van);
    for version in [crew.snapshot().unwrap(), crew.put("shed", "new").unwrap()] {
        assert!(is_refused(version.get(&lost)) && is_refused(version.get_into(&lost, &mut Vec::new())));
        assert!(is_refused(version.state(&lost)) && is_refused(version.contains(&lost)));
        assert!(is_refused(version.prove(&lost)) && version.at_once().get(&lost).is_err());
        assert_eq!(text(&version, &key(0)).unwrap(), "surveyed");
    }
    assert!(is_refused(crew.transaction(|it| it.get(&lost).map(drop))));
    assert_eq!(text(&main_of(&van), &lost), Some(noise(LOST, 64)));

    van.report_lost_edits().unwrap();
    assert_eq!(text(&crew.snapshot().unwrap(), &lost), Some(noise(LOST, 64)));
}

#[test]
fn scans_run_and_are_marked_and_a_key_that_is_entered_again_is_read() {
    let (_disks, van) = after_losing_a_save();
    let (crew, version) = (home(&van), home(&van).snapshot().unwrap());
    assert_eq!(states(&version), states(&main_of(&van)));
    assert_eq!(version.count(KeyRange::ALL).unwrap(), 301);
    assert!(version.may_lack_saves(&KeyRange::ALL) && version.is_provisional(key(LOST)).unwrap());
    assert!(!version.may_lack_saves(&KeyRange::prefix(key(0).as_bytes())));

    crew.put(key(LOST), "again").and_then(|_| crew.commit("")).unwrap();
    let version = crew.snapshot().unwrap();
    assert_eq!(text(&version, &key(LOST)).unwrap(), "again");
    assert!(!version.is_provisional(key(LOST)).unwrap() && is_refused(version.get(key(LOST - 1) + "b")));
}

#[test]
fn the_refusal_ends_when_the_save_is_back() {
    let (disks, _van) = after_losing_a_save();
    disks.van.heal();
    let version = home(&open(&disks.van)).snapshot().unwrap();
    assert_eq!(text(&version, &key(LOST)).unwrap(), "later");
    assert!(!version.may_lack_saves(&KeyRange::ALL));
}
