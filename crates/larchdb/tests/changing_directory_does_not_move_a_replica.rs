//! Alone in its file, because the working directory belongs to the whole process.
#![allow(clippy::unwrap_used)]

use larchdb::{Edit, Replica};

#[test]
fn a_replica_opened_by_a_relative_path_stays_where_it_is() {
    let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    Replica::init(second.path().join("depot"), "other").unwrap();
    std::env::set_current_dir(first.path()).unwrap();
    let replica = Replica::init("depot", "depot-1").unwrap();
    std::env::set_current_dir(second.path()).unwrap();

    let value = |n: u32| blake3::hash(&n.to_le_bytes()).to_hex().to_string();
    replica.branch("main").unwrap().save((0..200_000).map(|n| Edit::put(n.to_string(), value(n)))).unwrap();
    drop(replica);
    let reopened = Replica::open(first.path().join("depot")).unwrap();
    assert!(reopened.verify().unwrap().damaged.is_empty());
    assert_eq!(reopened.snapshot("main").unwrap().len(), 200_000);
}
