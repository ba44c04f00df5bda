//! What release 0.4 added to the stored data: volumes of steps, abridged ledgers, groups of segments, the marks that a
//! collection remembers, and a depot whose history has yet to come.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use itertools::Itertools;

use super::old_commits_are_packed::serving;
use crate::bundle::Scope;
use crate::sync::Node;
use crate::tables::VOLUMES;
use crate::tests::support::{copy_dir, main_of};
use crate::{Environment, KeyRange, Replica};

pub const NAMES: [&str; 3] = ["depot-1", "depot-2", "away"];
/// A step was made in each of so many minutes from then.
pub const FOUNDED: u64 = 1_800_000_000;
pub const MINUTES: u64 = 40;

pub fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/release-0.4").join(name)
}

/// Each mainline in whole, and one key of it by itself.
pub fn by_date(depot: &Replica) -> String {
    let (mut text, keys) = (String::new(), keys_of(depot));
    for minute in 0..MINUTES {
        let date = jiff::Timestamp::from_second((FOUNDED + 60 * minute + 30) as i64).unwrap();
        let (revision, key) = (format!("main@{date}"), &keys[minute as usize % keys.len()][..]);
        let (whole, part) =
            (depot.snapshot(&revision).unwrap(), depot.snapshot_of(&revision, (key..=key).into()).unwrap());
        let value = part.get(key).unwrap().unwrap();
        writeln!(text, "{date} {} {key} {}", whole.stamp(), str::from_utf8(&value).unwrap()).unwrap();
    }
    text
}

pub fn writers(depot: &Replica) -> String {
    let line = |key: String| {
        let writes = main_of(depot).history(&key).unwrap().writes;
        format!("{key} {}\n", writes.iter().map(|write| write.entry.id.short()).sorted().join(" "))
    };
    keys_of(depot).into_iter().map(line).collect()
}

fn keys_of(depot: &Replica) -> Vec<String> {
    main_of(depot).range(KeyRange::ALL).map(|it| String::from_utf8(it.unwrap().0.into()).unwrap()).collect()
}

fn thaw() -> (tempfile::TempDir, [Replica; 3]) {
    let dir = tempfile::tempdir().unwrap();
    let environment = Environment { clock: Arc::new(|| FOUNDED + 3600), ..Environment::default() };
    let replicas = NAMES.map(|name| {
        copy_dir(&fixture(name), &dir.path().join(name));
        Replica::open_in(environment.clone(), &dir.path().join(name)).unwrap()
    });
    // They are copies, in a new place.
    replicas[..2].iter().for_each(|depot| depot.confirm_members().unwrap());
    (dir, replicas)
}

fn stored(name: &str) -> String {
    std::fs::read_to_string(fixture(name)).unwrap()
}

#[test]
fn the_old_depot_opens_whole_and_reads_the_same_at_every_date() {
    let (_dir, [depot, _, van]) = thaw();
    let session = depot.session().unwrap();
    assert!(VOLUMES.keys(&session).unwrap().len() > 1 && session.scan(b"abridged/").count() > 10);
    assert!(
        session.get(b"aside/collected").unwrap().is_some()
            && depot.dir().join("segments/0000000000-group").exists()
    );
    drop(session);
    for _ in 0..2 {
        let verified = depot.verify().unwrap();
        assert!(verified.damaged.is_empty() && verified.damaged_deltas.is_empty());
        assert_eq!(by_date(&depot), stored("dates.txt"));
        assert_eq!(writers(&depot), stored("writers.txt"));
        depot.gc().unwrap();
    }
    let mut bundle = Vec::new();
    let start = crate::replica::current(&van.session().unwrap()).unwrap().mainline.id();
    depot.write_bundle(&Scope::Since(start), &mut bundle).unwrap();
    van.apply_bundle(&bundle[..]).unwrap();
    assert_eq!(main_of(&van).stamp(), main_of(&depot).stamp());
}

#[test]
fn the_new_depot_goes_on_to_take_its_history() {
    let (_dir, [old, new, _]) = thaw();
    assert!(new.history_to_come().unwrap().is_some() && new.verify().unwrap().damaged.is_empty());
    assert_eq!(main_of(&new).stamp(), main_of(&old).stamp());
    serving(&old, async |dial| Node::brief(&new, Arc::new(drop))?.exchange(dial(new.key())).await).unwrap();
    assert!(new.history_to_come().unwrap().is_none());
    assert_eq!(writers(&new), stored("writers.txt"));
}
