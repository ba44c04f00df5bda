//! The library refuses another user's replica, so every interface does.
#![allow(clippy::unwrap_used)]

use crate::support;

use larchdb::sync::CloneOptions;
use larchdb::{ErrorKind, Replica, Role};

#[test]
fn whichever_call_would_open_it() {
    let fleet = support::Fleet::with_keys(1);
    let dir = fleet.van("van-1").dir().to_owned();
    let head = dir.join("head");
    if rustix::process::geteuid().is_root() {
        std::os::unix::fs::chown(&head, Some(54321), None).unwrap();
    } else {
        // Only root can give a file away, but anyone can point at one of root's.
        std::fs::remove_file(&head).unwrap();
        std::os::unix::fs::symlink("/", &head).unwrap();
    }
    let invitation = fleet.depot.invite("van-2", Role::Van).unwrap();
    for refused in [
        Replica::open(&dir).map(drop),
        Replica::open_with_cache(&dir, 1 << 20).map(drop),
        Replica::salvage(&dir).map(drop),
        Replica::clone_from(&fleet.served.address, &dir, &invitation, CloneOptions::default()).map(drop),
    ] {
        let error = refused.unwrap_err();
        assert!(error.kind() == ErrorKind::Refused && error.to_string().contains("another user"), "{error}");
    }
}
