//! The status page and the metrics show work that is undelivered or waiting, and count a night by the depot's clock.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;
use crate::devices::a_device_holds_only_its_ranges::device;
use crate::http_support;
use crate::support;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use cli_support::{Running, Scratch};
use http_support::{Client, Served, words_of};
use itertools::Itertools;
use larchdb::bundle::{Bundle, Scope};
use larchdb::sync::CloneOptions;
use larchdb::{Environment, KeyRange, Replica, Role};
use support::members::bundle;
use support::{Fleet, cut_after, eventually, home, noise, serve};

/// The page of a server that has only just started, and so knows only what is stored.
fn fresh(replica: &Replica) -> Served {
    Served::of(replica.clone(), tempfile::tempdir().unwrap())
}

/// Its operator has taken the recovery key away, as `status` asks.
fn fleet_with_no_warning() -> Fleet {
    let fleet = Fleet::with_keys(3);
    std::fs::remove_file(fleet.depot.membership().unwrap().recovery_key_file.unwrap()).unwrap();
    fleet
}

fn words(client: &Client, path: &str) -> String {
    words_of(&client.ok(&format!("GET {path}")).text())
}

fn says(replica: &Replica, wanted: &[&str]) -> bool {
    let page = words(&fresh(replica).client, "/");
    println!("{page}");
    wanted.iter().all(|it| page.contains(it))
}

#[test]
fn a_van_whose_upload_was_cut_has_work_to_deliver_until_it_arrives_by_any_way() {
    let fleet = fleet_with_no_warning();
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
fn a_van_under_a_link_rate_is_up_to_date_after_its_sync() {
    let scratch = Scratch::with_depot();
    let (_server, address) = scratch.serve("depot");
    scratch.add_van("van", &address);
    scratch.write("day", noise(1, 20_000));
    for line in ["settings --link-rate 64kbit", "put day --file day", &format!("sync {address}")] {
        scratch.ok(&format!("-C van {line}"));
    }
    let depot = Replica::open(scratch.path("depot")).unwrap();
    eventually("its last news is stored", || says(&depot, &["1 of 1 van", "Vans merged 1"]));
}

#[test]
fn a_van_whose_commit_waits_for_a_barred_one_is_not_up_to_date() {
    let fleet = fleet_with_no_warning();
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
fn every_warning_of_status_needs_attention() {
    let fleet = fleet_with_no_warning();
    let (stolen, carrier) = (fleet.van("stolen"), fleet.van("van-1"));
    home(&stolen).put("a", "1").unwrap();
    stolen.sync(&serve(&carrier, &[]).address).unwrap();
    fleet.depot.revoke("stolen").unwrap();
    fleet.sync(&carrier);
    eventually("it is barred", || fleet.depot.membership().unwrap().barred.len() == 1);
    let restored = fleet.depot.back_up_anywhere(fleet.dir.path().join("restored")).unwrap();
    for replica in [&fleet.depot, &carrier] {
        assert!(says(replica, &["1 commit barred"]) && !says(replica, &["None is held up"]));
    }
    for replica in [&fleet.depot, &carrier, &restored] {
        let (warnings, served) = (replica.membership().unwrap().warnings, fresh(replica));
        for page in ["/", "/vans", "/conflicts"].map(|path| words(&served.client, path)) {
            let has =
                |warning: &String| page.replace(' ', "").contains(&warning.replace([' ', '`'], "")[1..]);
            assert!(
                page.contains("Needs attention") && warnings.iter().all(has) && !page.contains('`'),
                "{page}"
            );
        }
        let metric = format!("larch_warnings {}\n", warnings.len());
        assert!(!warnings.is_empty() && served.client.ok("GET /metrics").text().contains(&metric));
    }
}

#[test]
fn a_member_that_is_ahead_has_work_that_this_mainline_lacks() {
    let fleet = fleet_with_no_warning();
    let behind = fleet.join("depot-2", Role::Depot);
    home(&fleet.depot).put("news", "1").unwrap();
    // A clone brings the value, but not the commit.
    let van = fleet.van("van-1");
    let served = serve(&behind, &[]);
    van.sync(&served.address).ok();
    eventually("it is ahead", || says(&behind, &["Work outstanding", "1 member ahead of this mainline"]));
    drop(served);
    behind.sync(&fleet.served.address).unwrap();
    behind.integrate().unwrap();
    assert!(says(&behind, &["1 depot out of touch", "None is held up"]));
    assert!(!says(&behind, &["Work outstanding"]) && !says(&behind, &["Healthy"]));
}

#[test]
fn an_offer_that_was_taken_back_marks_a_van_only_until_its_next_call() {
    let fleet = fleet_with_no_warning();
    let van = fleet.van("van-1");
    let image = van.back_up_anywhere(fleet.dir.path().join("image")).unwrap();
    home(&van).put("scan", noise(1, 3 << 20)).unwrap();
    van.sync(&cut_after(&fleet.served.address, [1 << 20, u64::MAX])).unwrap_err();
    eventually("the cut is stored", || says(&fleet.depot, &["1 work to deliver"]));
    fleet.sync(&image);
    eventually("it is forgotten", || says(&fleet.depot, &["Healthy", "1 of 1 van", "None is held up"]));
}

#[test]
fn or_until_a_bundle_that_is_known_to_be_later() {
    let fleet = fleet_with_no_warning();
    let van = fleet.van("van-1");
    let Fleet { depot, served: linking, dir } = fleet;
    let image = van.back_up_anywhere(dir.path().join("image")).unwrap();
    let earlier = bundle(&van, Scope::Commits);
    home(&van).put("scan", noise(1, 3 << 20)).unwrap();
    van.sync(&cut_after(&linking.address, [1 << 20, u64::MAX])).unwrap_err();
    let is_sending = |page: &Served| words(&page.client, "/").contains("1 work to deliver");
    eventually("the cut is stored", || is_sending(&fresh(&depot)));
    drop(linking);

    let page = fresh(&depot);
    depot.apply_bundle(&earlier[..]).unwrap();
    for day in ["1", "2"] {
        assert!(is_sending(&page));
        home(&image).put("day", day).unwrap();
        let up = bundle(&image, Scope::Commits);
        depot.apply_bundle(&up[..]).unwrap();
        let down = bundle(&depot, Scope::Reply(Box::new(Bundle::read(&up[..]).unwrap())));
        image.apply_bundle(&down[..]).unwrap();
    }
    assert!(!is_sending(&page) && !is_sending(&fresh(&depot)));
}

#[test]
fn work_that_is_only_on_a_local_branch_is_outstanding() {
    let fleet = fleet_with_no_warning();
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

#[test]
fn an_attachment_is_outstanding_until_two_depots_have_it() {
    let fleet = fleet_with_no_warning();
    let (van, _second) = (fleet.van("van-1"), fleet.join("depot-2", Role::Depot));
    for replica in [&van, &fleet.depot] {
        home(replica).attach("photo", &noise(1, 5000)[..]).unwrap();
    }
    fleet.depot.integrate().unwrap();
    assert!(says(&van, &["On no depot yet, so do not switch off 1 5.0 kB"]));
    assert!(says(&fleet.depot, &["Work outstanding", "None is held up", "waiting for a second 1 5.0 kB"]));
    let metrics = fresh(&fleet.depot).client.ok("GET /metrics").text();
    assert!(metrics.contains("larch_attachment_bytes{place=\"on_one_depot\"} 5000\n"), "{metrics}");
}

/// A fleet whose depot's clock is set by hours and minutes since `hours_ago`, which is the time that is returned.
fn fleet_with_a_clock(hours_ago: u64) -> (Fleet, impl Fn(u64, u64), u64) {
    let (dir, minutes) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(0)));
    let (start, later) = ((Environment::default().clock)() - hours_ago * 3600, minutes.clone());
    let clock = Arc::new(move || start + 60 * later.load(SeqCst));
    let environment = Environment { clock, ..Environment::default() };
    let depot = Replica::init_in(environment, &dir.path().join("depot"), "depot-1").unwrap();
    let at = move |hours: u64, more: u64| minutes.store(hours * 60 + more, SeqCst);
    (Fleet { served: serve(&depot, &[]), depot, dir }, at, start)
}

/// The first page of `replica`, from a program in the time zone `zone`.
fn page_in(zone: &str, replica: &Replica) -> String {
    let scratch = Scratch::new();
    let mut command = scratch.command("serve --listen 127.0.0.1:0 --http 127.0.0.1:0 --json");
    command.env("LARCH_DIR", replica.dir()).env("TZ", zone);
    let mut server = Running::of(command);
    let url = server.until(|line| line["url"].is_string())["url"].as_str().unwrap().to_owned();
    let token = scratch.ok(&format!("-C {} token", replica.dir().display()));
    words(&Client::new(&url, &token), "/")
}

/// A time zone in which `time` is at that hour, on the hour.
fn zone_with(time: u64, hour: i64) -> String {
    let west = (time as i64 - hour * 3600).rem_euclid(24 * 3600);
    format!("VAN{}:{:02}:{:02}", west / 3600, west / 60 % 60, west % 60)
}

#[test]
fn only_the_time_of_day_says_whether_a_call_was_tonights() {
    // A call is followed by hours in which nothing happens, and may come 12 hours after a save in the office.
    for (hours_ago, is_office_first) in [7, 11, 14].into_iter().cartesian_product([false, true]) {
        let (fleet, at, start) = fleet_with_a_clock(hours_ago + 48);
        let van = fleet.van("van-1");
        for hour in [0, 36].into_iter().filter(|&hour| hour == 0 || is_office_first) {
            at(hour, 0);
            home(&fleet.depot).put("office", hour.to_string()).unwrap();
            fleet.depot.integrate().unwrap();
        }
        at(48, 0);
        home(&van).put("a", "1").unwrap();
        fleet.sync(&van);
        eventually("the call is stored", || says(&fleet.depot, &["1 of 1 van"]));
        drop(fleet.served);
        let called = start + 48 * 3600;
        for (zone, is_tonights) in
            [(zone_with(called, 8), false), (zone_with(called, 20), true), ("UTC0".into(), hours_ago < 12)]
        {
            let page = page_in(&zone, &fleet.depot);
            let wanted = match is_tonights {
                true => ["1 of 1 van", "Vans merged 1"],
                false => ["1 not heard from tonight", "Vans merged 0"],
            };
            assert!(wanted.iter().all(|it| page.contains(it)), "{hours_ago} h ago in {zone}: {page}");
        }
    }
}

#[test]
fn tonight_is_when_the_depot_took_the_work() {
    let (fleet, at, start) = fleet_with_a_clock(20);
    let van = fleet.van("van-1");
    // By the van's own clock this is made now, which is tonight in every zone.
    home(&van).put("a", "1").unwrap();
    fleet.sync(&van);
    at(19, 0);
    fleet.sync(&van);
    let seen = || fresh(&fleet.depot).client.ok("GET /v1/members").lines()[0]["seen"].as_u64();
    eventually("the later call is stored", || seen() == Some(start + 19 * 3600));
    drop(fleet.served);
    let merged = "Vans merged 1 Commits 1 Edits 1";
    let [taken_at_noon, taken_before] = [start, start + 1].map(|noon| zone_with(noon, 12));
    for (zone, wanted) in [(&taken_at_noon, merged), (&taken_before, "Vans merged 0 Commits 0 Edits 0")] {
        let page = page_in(zone, &fleet.depot);
        assert!([wanted, "1 of 1 van", "since 12:00 VAN"].iter().all(|it| page.contains(it)), "{page}");
    }
    fleet.depot.revoke("van-1").unwrap();
    assert!(page_in(&taken_at_noon, &fleet.depot).contains(merged));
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
    assert!(page_in("UTC0", &second.unwrap()).contains("Commits 0 Edits 0"));
}

#[test]
fn a_vans_page_knows_of_a_sync_beside_it_and_of_its_own_held_work() {
    let fleet = fleet_with_no_warning();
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
    assert!(says(&Replica::open(scratch.path("depot")).unwrap(), &["1 syncing by bundle"]));
}

/// The clock stands still, so the device's work merges in the very second of its link.
#[test]
fn a_device_that_delivered_here_is_behind_and_not_elsewhere() {
    let (fleet, ..) = fleet_with_a_clock(0);
    let device = device(&fleet, "tablet", &KeyRange::prefix(b"a").into());
    home(&device).put("a", "1").unwrap();
    fleet.sync(&device);
    home(&fleet.depot).put("z", "1").unwrap();
    fleet.depot.integrate().unwrap();
    eventually("the device reads as behind", || says(&fleet.depot, &["1 behind"]));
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
        (vec![outline(7), outline(8)], "1.5, 8 ]"),
        (vec![br#"{"a":0,"b":0,"c":0,"d":0,"e":0,"f":0}"#.to_vec(), fields(2), fields(3)], "g 3"),
        (texts(&[r#"{"a":{"b":1}}"#, r#"{"a":{"b":2}}"#, r#"{"z":7}"#]), "z 7"),
        (texts(&["a", "a ", "a\u{feff}", "a\u{200f}", "a\n", "a\\n", "a⟨U+000A⟩"]), "a ⟨U+0020⟩"),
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
        let sides = page.split(r#"<div class="says">"#).skip(1).map(|it| it.split_once("</div>").unwrap().0);
        // Marks and other tags do not count.
        let letters =
            |side: &str| String::from_iter(side.split('<').flat_map(|it| Some(it.split_once('>')?.1)));
        assert_eq!(sides.map(letters).unique().count(), values.len(), "{page}");
        assert!(words_of(&page).contains(telling), "{telling}: {page}");
        assert!(!page.contains(['\u{feff}', '\u{200f}', '\u{fffd}']), "{page}");
    }
}
