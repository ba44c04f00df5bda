//! A depot that has just been cloned, and one that was cloned from that, read history as their source does.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use itertools::Itertools;
use larchdb::bundle::Scope;
use larchdb::{Environment, Replica, Role, Settings};

use crate::support::members::bundle;
use crate::support::*;

const HOUR: u64 = 3600;

/// What `depot` says of each date, of the key's history, and of the version at each commit.
fn answers(depot: &Replica, times: &[u64]) -> Vec<String> {
    let main = main_of(depot);
    let spans = times.iter().flat_map(|&time| [0..time, time..u64::MAX]);
    let logs =
        spans.map(|span| main.log_within(span, None).unwrap().map(|it| it.unwrap().id.short()).join(" "));
    let writes = main.history("k").unwrap().writes.into_iter();
    let writes = writes.map(|it| format!("{:?}", (it.entry.id, it.merged, it.is_provisional)));
    let names = main.log().unwrap().map(|it| it.unwrap().id.short());
    let versions = names.map(|name| format!("{name}: {:?}", states(&depot.snapshot(&name).unwrap())));
    logs.chain(writes).chain(versions).collect()
}

#[test]
fn by_date_by_key_and_by_revision() {
    let (dir, began) = (tempfile::tempdir().unwrap(), (Environment::default().clock)() - 24 * HOUR);
    let now = Arc::new(AtomicU64::new(began));
    let clock = now.clone();
    let environment = Environment { clock: Arc::new(move || clock.load(SeqCst)), ..Environment::default() };
    let depot = Replica::init_in(environment.clone(), &dir.path().join("depot"), "depot-1").unwrap();
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir };
    let vans = ["a", "b", "c"].map(|name| fleet.van_in(name, environment.clone()));
    for van in &vans {
        home(van).put("k", van.name()).unwrap();
        home(van).commit("").unwrap();
    }
    for van in &vans {
        now.fetch_add(2 * HOUR, SeqCst);
        fleet.sync(van);
    }
    for value in ["settled", "again"] {
        now.fetch_add(2 * HOUR, SeqCst);
        home(&fleet.depot).resolving().put("k", value).unwrap();
        fleet.sync(&vans[0]);
    }
    let times = (0..6).map(|it| began + (2 * it + 1) * HOUR).collect_vec();
    let expected = answers(&fleet.depot, &times);

    let mut source = fleet;
    for name in ["depot-2", "depot-3"] {
        let clone = source.join(name, Role::Depot);
        source.sync(&clone);
        clone.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
        clone.gc().unwrap();
        assert_eq!(answers(&clone, &times), expected, "{name}");
        source = Fleet { served: serve(&clone, &[]), depot: clone, dir: source.dir };
    }
}

#[test]
fn with_a_bundle_that_has_only_what_a_van_lacks() {
    let fleet = Fleet::with_keys(20_000);
    let [early, late] = ["early", "late"].map(|name| fleet.van(name));
    for van in [&early, &late] {
        commit_edit(&home(van), larchdb::Edit::put(van.name().to_owned(), "surveyed"));
    }
    fleet.sync(&early);
    // No commit is ever made on this van's mainline.
    let van = fleet.van("van");
    fleet.sync(&late);
    let new = fleet.join("depot-2", Role::Depot);
    let request = new.apply_bundle(&bundle(&van, Scope::Commits)[..]).unwrap().bundle;
    let reply = bundle(&new, Scope::Reply(request.into()));
    van.apply_bundle(&reply[..]).unwrap();
    assert_eq!(main_of(&van).root(), main_of(&new).root());
    assert!(reply.len() < 5000, "{}", reply.len());
}
