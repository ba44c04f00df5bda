//! The status page and the metrics show work that is undelivered or waiting, and count a night by the depot's clock.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

mod cli_support;
mod http_support;
mod support;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use cli_support::Scratch;
use http_support::{Client, Served};
use itertools::Itertools;
use larchdb::sync::CloneOptions;
use larchdb::{Environment, Replica, Role};
use support::{Fleet, cut_after, eventually, home, noise, serve};

/// The page of a server that has only just started, and so knows only what is stored.
fn fresh(replica: &Replica) -> Served {
    Served::of(replica.clone(), tempfile::tempdir().unwrap())
}

fn words(client: &Client, path: &str) -> String {
    let page = client.ok(&format!("GET {path}")).text();
    let body = page.split_once("<body>").unwrap().1;
    body.split('<').flat_map(|part| part.split_once('>')).flat_map(|it| it.1.split_whitespace()).join(" ")
}

fn says(replica: &Replica, wanted: &[&str]) -> bool {
    let page = words(&fresh(replica).client, "/");
    println!("{page}");
    wanted.iter().all(|it| page.contains(it))
}

#[test]
fn a_van_whose_upload_was_cut_has_work_to_deliver_until_it_arrives_by_any_way() {
    let fleet = Fleet::with_keys(3);
    let (van, carrier) = (fleet.van("van-1"), fleet.van("van-2"));
    eventually("both are in", || says(&fleet.depot, &["Healthy", "2 of 2 vans", "None is held up"]));
    home(&van).put("scan", noise(1, 3 << 20)).unwrap();
    van.sync(&cut_after(&fleet.served.address, [1 << 20, u64::MAX])).unwrap_err();
    let cut = ["Work outstanding", "1 of 2 vans", "1 work to deliver", "1 offered and not delivered"];
    eventually("the cut is stored", || says(&fleet.depot, &cut));
    assert!(fresh(&fleet.depot).client.ok("GET /metrics").text().contains("larch_undelivered_commits 1\n"));
    assert!(says(&van, &["Work outstanding", "some work is only on this van"]));

    van.sync(&serve(&carrier, &[]).address).unwrap();
    fleet.sync(&carrier);
    eventually("it has come", || says(&fleet.depot, &["Healthy", "None is held up", "Vans merged 1"]));
}

#[test]
fn a_van_whose_commit_waits_for_a_barred_one_is_not_up_to_date() {
    let fleet = Fleet::with_keys(3);
    let (stolen, van) = (fleet.van("stolen"), fleet.van("van-1"));
    home(&stolen).put("a", "1").unwrap();
    stolen.sync(&serve(&van, &[]).address).unwrap();
    home(&van).merge("crew/stolen").unwrap();
    home(&van).put("b", "1").unwrap();
    fleet.depot.revoke("stolen").unwrap();
    _ = van.sync(&fleet.served.address);
    let waiting = ["0 of 1 van", "1 work not merged", "barred because stolen is revoked", "larch accept"];
    eventually("it waits", || says(&fleet.depot, &waiting));
    for (replica, untrue) in
        [&fleet.depot, &van].into_iter().cartesian_product(["Healthy", "None is held up", "lost for good"])
    {
        assert!(!says(replica, &[untrue]), "{untrue}");
    }
    assert!(words(&fresh(&fleet.depot).client, "/vans").contains("1 van, and 1 revoked"));
}

#[test]
fn an_offer_that_was_taken_back_marks_a_van_only_until_its_next_call() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van-1");
    let image = van.back_up_anywhere(fleet.dir.path().join("image")).unwrap();
    home(&van).put("scan", noise(1, 3 << 20)).unwrap();
    van.sync(&cut_after(&fleet.served.address, [1 << 20, u64::MAX])).unwrap_err();
    eventually("the cut is stored", || says(&fleet.depot, &["1 work to deliver"]));
    fleet.sync(&image);
    eventually("it is forgotten", || says(&fleet.depot, &["Healthy", "1 of 1 van", "None is held up"]));
}

#[test]
fn work_that_is_only_on_a_local_branch_is_outstanding() {
    let fleet = Fleet::with_keys(3);
    for replica in [&fleet.van("van-1"), &fleet.depot] {
        replica.create_branch("survey", "main").unwrap().put("lot", "1").unwrap();
        assert!(says(replica, &["Work outstanding", "1 edit only on local branches or tags"]));
        replica.delete_branch("survey").unwrap();
        assert!(says(replica, &["Healthy", "None is held up"]));
    }
    drop(fleet.served);
    home(&fleet.depot).put("unmerged", "1").unwrap();
    assert!(says(&fleet.depot, &["Work outstanding", "1 saved edit"]));
}

/// A fleet whose depot's clock is set by hours and minutes since the time that is returned.
fn fleet_with_a_clock() -> (Fleet, impl Fn(u64, u64), u64) {
    let (dir, minutes) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(0)));
    let (start, later) = ((Environment::default().clock)(), minutes.clone());
    let clock = Arc::new(move || start + 60 * later.load(SeqCst));
    let environment = Environment { clock, ..Environment::default() };
    let depot = Replica::init_in(environment, &dir.path().join("depot"), "depot-1").unwrap();
    let at = move |hours: u64, more: u64| minutes.store(hours * 60 + more, SeqCst);
    (Fleet { served: serve(&depot, &[]), depot, dir }, at, start)
}

#[test]
fn a_delivery_in_the_morning_does_not_stand_for_the_evenings() {
    for has_a_night_before in [true, false] {
        let (fleet, at, _) = fleet_with_a_clock();
        let van = fleet.van("van-1");
        for number in (0..2).filter(|_| has_a_night_before) {
            home(&van).put("evening", number.to_string()).unwrap();
            fleet.sync(&van);
        }
        home(&van).put("a", "1").unwrap();
        at(15, 0);
        fleet.sync(&van);
        eventually("the call is stored", || says(&fleet.depot, &["1 of 1 van"]));
        drop(fleet.served);
        at(17, 0);
        assert!(says(&fleet.depot, &["1 of 1 van"]));
        at(if has_a_night_before { 19 } else { 25 }, 0);
        assert!(says(&fleet.depot, &["0 of 1 van", "1 not heard from tonight"]));
    }
}

#[test]
fn tonight_is_when_the_depot_took_the_work() {
    let (fleet, at, start) = fleet_with_a_clock();
    let van = fleet.van("van-1");
    home(&van).put("a", "1").unwrap();
    home(&van).commit("").unwrap();
    at(13, 0);
    fleet.sync(&van);
    at(22, 0);
    fleet.sync(&van);
    let seen = || fresh(&fleet.depot).client.ok("GET /v1/members").lines()[0]["seen"].as_u64();
    eventually("the morning's call is stored", || seen() == Some(start + 22 * 3600));
    drop(fleet.served);
    at(24, 59);
    let merged = "Vans merged 1 Commits 1 Edits 1";
    assert!(says(&fleet.depot, &[merged, "1 of 1 van"]));
    at(25, 1);
    assert!(says(&fleet.depot, &["Vans merged 0 Commits 0 Edits 0"]));
    // The morning's call does not stand for the evening's.
    at(33, 0);
    assert!(says(&fleet.depot, &["0 of 1 van", "1 not heard from tonight"]));
    at(14, 0);
    fleet.depot.revoke("van-1").unwrap();
    assert!(says(&fleet.depot, &[merged]));
}

#[test]
fn a_new_depots_first_copy_is_not_a_nights_work() {
    let (dir, real) = (tempfile::tempdir().unwrap(), Environment::default().clock);
    let environment = Environment { clock: Arc::new(move || real() - 20 * 3600), ..Environment::default() };
    let depot = Replica::init_in(environment, &dir.path().join("depot"), "depot-1").unwrap();
    home(&depot).put("a", "1").unwrap();
    depot.integrate().unwrap();
    let (served, invitation) = (serve(&depot, &[]), depot.invite("depot-2", Role::Depot).unwrap());
    let second =
        Replica::clone_from(&served.address, dir.path().join("2"), &invitation, CloneOptions::default());
    assert!(says(&second.unwrap(), &["Commits 0 Edits 0"]));
}

#[test]
fn a_vans_page_knows_of_a_sync_beside_it_and_of_its_own_held_work() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van-1");
    assert!(says(&van, &["Healthy", "depot-1 Up to date"]));
    let page = fresh(&van);
    home(&van).put("a", "1").unwrap();
    fleet.sync(&van);
    assert!(words(&page.client, "/").contains("depot-1 Up to date"));
    home(&van).put("b", "1").unwrap();
    home(&van).commit("").unwrap();
    van.pause().unwrap();
    assert!(says(&van, &["Work outstanding", "some work is only on this van; links are paused"]));
    assert!(words(&page.client, "/vans").contains("only those that this van has heard of"));
}

#[test]
fn a_van_that_went_on_by_bundles_is_not_called_behind() {
    let scratch = Scratch::with_depot();
    let (server, address) = scratch.serve("depot");
    scratch.add_van("van", &address);
    assert!(server.terminate().success());
    for line in ["-C van put a 1", "-C van bundle create day", "bundle apply day"] {
        scratch.ok(line);
    }
    assert!(says(&Replica::open(scratch.path("depot")).unwrap(), &["1 syncing elsewhere"]));
}

#[test]
fn sides_that_differ_never_look_the_same() {
    let long = |end: &[u8]| ["é".repeat(200).as_bytes(), end].concat();
    let fields = |last: u8| format!(r#"{{"a":1,"b":1,"c":1,"d":1,"e":1,"f":1,"g":{last}}}"#).into_bytes();
    let outline = |x: u8| format!(r#"{{"ring":[{}{x}]}}"#, "1.5,".repeat(200)).into_bytes();
    let texts = |all: &[&str]| all.iter().map(|it| it.as_bytes().to_vec()).collect_vec();
    let cases = [
        (vec![long(b"orchard"), long(b"meadow"), long(b"meadows")], "meadows"),
        (vec![long(b"\xff\x01"), long(b"\xff\x02")], "at byte 401: 02"),
        (vec![outline(7), outline(8)], "1.5,8]"),
        (vec![br#"{"a":0,"b":0,"c":0,"d":0,"e":0,"f":0}"#.to_vec(), fields(2), fields(3)], "g&quot;:3"),
        (texts(&[r#"{"a":{"b":1}}"#, r#"{"a":{"b":2}}"#, r#"{"z":7}"#]), "z&quot;:7"),
        (texts(&["a", "a ", "a\u{feff}", "a\u{200f}", "a\n", "a\\n", "a⟨U+000A⟩"]), "a⟨U+0020⟩"),
        (texts(&["caf\u{e9}", "cafe\u{301}", "cafe", "c\u{430}fe"]), "⟨U+0430⟩"),
    ];
    for (values, telling) in cases {
        let served = Served::new();
        for (number, value) in values.iter().enumerate() {
            served.replica.create_branch(&format!("side{number}"), "main").unwrap().put("k", value).unwrap();
        }
        for number in 0..values.len() {
            home(&served.replica).merge(&format!("side{number}")).unwrap();
        }
        served.replica.integrate().unwrap();
        let page = served.client.ok("GET /conflicts").text();
        let sides = page.split(r#"<span class="text">"#).skip(1).map(|it| it.split_once("</div>").unwrap().0);
        assert_eq!(sides.unique().count(), values.len(), "{page}");
        assert!(page.contains(telling) && !page.contains(['\u{feff}', '\u{200f}', '\u{fffd}']), "{page}");
    }
}
