//! A depot that has just been cloned, and one that was cloned from that, read history as their source does.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use itertools::Itertools;
use larchdb::bundle::Scope;
use larchdb::{Environment, Replica, Role, Settings};

use crate::cli_support::Scratch;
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
fn in_every_command_that_reads() {
    let here = Scratch::with_depot();
    let (_server, address) = here.serve("depot");
    let lot =
        |owner: &str| format!(r#"{{"owner":"{owner}","geometry":{{"type":"Point","coordinates":[1,2]}}}}"#);
    here.write("photo", "a gate");
    here.ok("attach gate photo");
    let vans = ["a", "b"].map(|name| (here.add_van(name, &address), name).1);
    for van in vans {
        for key in [van, "both"] {
            here.write("lot", lot(van));
            here.ok(&format!("-C {van} put {key} --file lot"));
        }
    }
    vans.iter().for_each(|van| _ = here.ok(&format!("-C {van} sync {address}")));
    here.ok("delete a");
    here.ok("policy --hold-member b");
    here.ok("-C b put b held");
    here.exits(11, &format!("-C b sync {address}"));
    here.write("invitation", here.ok("invite new --role depot"));
    here.ok(&format!("clone {address} new --invite invitation"));
    here.ok(&format!("-C new sync {address}"));

    let commits =
        here.json("log").into_iter().map(|it| it["commit"].as_str().unwrap().to_owned()).collect_vec();
    assert!(commits.len() >= 4);
    let of_a_version = [
        "get both",
        "scan",
        "count",
        "root",
        "log",
        "history a",
        "history both",
        "conflicts",
        "diff main",
        "prove b",
        "find --bbox 0,0,3,3",
        "find --where owner=b",
        "attachment gate",
    ];
    let versions = commits.iter().map(String::as_str).chain(["main"]);
    let reads =
        versions.cartesian_product(of_a_version).map(|(version, command)| format!("{command} {version}"));
    let shows = commits.iter().map(|commit| format!("show {commit}"));
    for line in reads.chain(shows).chain(["held", "policy", "recovery"].map(String::from)) {
        let [old, new] = ["depot", "new"]
            .map(|depot| here.command(&format!("-C {depot} --json {line}")).output().unwrap());
        assert_ne!(old.status.code(), Some(2), "{line}");
        let said = |it: std::process::Output| (it.status.code(), String::from_utf8(it.stdout).unwrap());
        assert_eq!(said(new), said(old), "{line}");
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
