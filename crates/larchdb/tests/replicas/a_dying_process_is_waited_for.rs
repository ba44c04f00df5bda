//! A killed process keeps its locks for a moment, and what is started straight afterwards waits for them.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;
use crate::support;

use std::path::Path;
use std::time::Duration;

use cli_support::Scratch;
use larchdb::sync::{CloneOptions, ServeOptions};
use larchdb::{Environment, Replica, Role};

/// Runs `work` while another handle has the lock, and lets go of it soon.
fn beside_a_dying_holder<T>(dir: &Path, lock: &str, work: impl FnOnce() -> larchdb::Result<T>) {
    let store = larch_store::Store::open(Environment::default().disk, dir).unwrap();
    let held = store.lock(lock).unwrap();
    let outcome = std::thread::scope(|scope| {
        let (done, ended) = std::sync::mpsc::channel::<()>();
        scope.spawn(move || {
            _ = ended.recv_timeout(Duration::from_millis(200));
            drop(held);
        });
        (work(), done).0
    });
    outcome.unwrap();
}

#[test]
fn by_serve_rekey_and_clone() {
    let fleet = support::Fleet::with_keys(1);
    let (dir, invitation) =
        (fleet.dir.path().join("second"), fleet.depot.invite("depot-2", Role::Depot).unwrap());
    let clone = || Replica::clone_from(&fleet.served.address, &dir, &invitation, CloneOptions::default());
    let second = clone().unwrap();
    beside_a_dying_holder(&dir, "clone", clone);
    let options = ServeOptions { listen: Some("127.0.0.1:0".into()), ..ServeOptions::default() };
    beside_a_dying_holder(&dir, "serve", || second.serve(options));
    beside_a_dying_holder(&dir, "serve", || second.rekey());
}

#[test]
fn a_second_server_is_refused_before_it_opens_any_port() {
    let scratch = Scratch::with_depot();
    let _first = scratch.serve("depot");
    let (events, message) = scratch.exits(4, "serve --http 127.0.0.1:0 --listen 127.0.0.1:0 --json");
    assert!(events.is_empty() && message.contains("being served already"), "{events}{message}");
}
