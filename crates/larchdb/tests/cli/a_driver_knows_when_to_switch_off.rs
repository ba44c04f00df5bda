//! `status`, `wait`, `pause`, `resume` and `--link-rate`, each in a process of its own beside a running `serve`.
#![allow(clippy::unwrap_used)]

use crate::cli_support;
use crate::http_support;

use std::time::{Duration, Instant};

use cli_support::{Running, Scratch};
use http_support::Client;
use rand::{RngCore, SeedableRng};
use serde_json::{Value, json};

/// A serving depot, its address, and `van-1`.
fn fleet() -> (Scratch, Running, String) {
    let scratch = Scratch::with_depot();
    let (depot, address) = scratch.serve("depot");
    scratch.add_van("van-1", &address);
    (scratch, depot, address)
}

fn linked(scratch: &Scratch, name: &str, address: &str) -> Running {
    let mut server = scratch.start(&format!("-C {name} serve --peer {address} --json"));
    server.until(|line| line["event"] == "connected");
    server
}

fn status(scratch: &Scratch) -> Value {
    scratch.json("-C van-1 status").remove(0)
}

#[track_caller]
fn status_once(scratch: &Scratch, is_wanted: impl Fn(&Value) -> bool) -> Value {
    let started = Instant::now();
    loop {
        let status = status(scratch);
        if is_wanted(&status) {
            return status;
        }
        assert!(started.elapsed() < Duration::from_secs(120), "{status}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Saves 3 MB that no codec can shrink.
fn save_noise(scratch: &Scratch, dir: &str) {
    let (mut random, mut value) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), vec![0; 30_000]);
    let edits = (0..100).map(|key| {
        random.fill_bytes(&mut value);
        larchdb::Edit::put(format!("noise/{key:03}"), value.clone())
    });
    let replica = larchdb::Replica::open(scratch.path(dir)).unwrap();
    replica.branch(replica.default_branch()).unwrap().save(edits).unwrap();
}

#[test]
fn work_is_followed_from_the_van_to_mainline() {
    let (scratch, _depot, address) = fleet();
    scratch.add_van("van-2", &address);
    assert_eq!(status(&scratch)["work"], "in_mainline");
    scratch.fails(11, "-C van-1 wait --delivered --timeout 0", "nothing serves this van");
    scratch.ok("-C van-1 put a 1");
    let alone = status(&scratch);
    assert_eq!([&alone["work"], &alone["peers"]], [&json!("only_here"), &Value::Null]);
    assert_eq!([&alone["sending"]["edits"], &alone["sending"]["bytes_left"]], [&json!(1), &Value::Null]);
    scratch.fails(11, "-C van-1 wait --delivered --timeout 0.2", "nothing serves this van");

    let (_neighbour, nearby) = scratch.serve("van-2");
    scratch.ok(&format!("-C van-1 sync {nearby}"));
    assert_eq!(status(&scratch)["work"], "with_van");
    scratch.fails(11, "-C van-1 wait --delivered --timeout 0", "with another van");

    let van = linked(&scratch, "van-1", &address);
    for round in 0..6 {
        scratch.ok(&format!("-C van-1 put b {round}"));
        scratch.ok("-C van-1 wait --delivered --timeout 120");
        assert!(matches!(status(&scratch)["work"].as_str(), Some("at_depot" | "in_mainline")));
    }
    // Whatever was delivered gets into mainline without the van.
    drop(van);
    assert_eq!(status(&scratch)["peers"], Value::Null);
    scratch.ok(&format!("-C van-1 sync {address}"));
    assert_eq!(scratch.ok("get b main"), "5");
    assert!(scratch.ok("-C van-1 status").contains("This crew's work: all in mainline"));
}

#[test]
fn current_means_what_the_depot_has_now_and_not_what_was_last_heard() {
    let (scratch, depot, address) = fleet();
    let _van = linked(&scratch, "van-1", &address);
    for round in 0..6 {
        scratch.ok(&format!("put office {round}"));
        scratch.ok(&format!("-C van-1 put field {round}"));
        assert_eq!(scratch.json("-C van-1 wait --current --timeout 120")[0]["work"], "in_mainline");
        for read in ["-C van-1 get office", "get field main"] {
            assert_eq!(scratch.ok(read), round.to_string());
        }
    }
    depot.signal("STOP");
    scratch.fails(11, "-C van-1 wait --current --timeout 2", "the time ran out");
    depot.signal("CONT");
    scratch.ok("-C van-1 wait --current --timeout 120");
}

#[test]
fn work_that_a_restored_depot_lost_is_delivered_again_before_a_wait_ends() {
    let (scratch, depot, address) = fleet();
    scratch.ok("backup old");
    save_noise(&scratch, "van-1");
    scratch.ok(&format!("-C van-1 sync {address}"));
    drop(depot);
    assert_eq!(status(&scratch)["work"], "in_mainline");
    scratch.fails(11, "-C van-1 wait --delivered --timeout 0.2", "no word from a depot");

    let (_restored, address) = scratch.serve("old");
    let van = linked(&scratch, "van-1", &address);
    scratch.ok("-C van-1 wait --delivered --timeout 120");
    drop(van);
    scratch.ok("-C old integrate");
    assert_eq!(scratch.ok("-C old count main"), "100");
}

#[test]
fn a_van_behind_a_neighbour_waits_for_the_depots_own_word() {
    let (scratch, depot, address) = fleet();
    scratch.add_van("van-2", &address);
    let mut neighbour =
        scratch.start(&format!("-C van-2 serve --listen 127.0.0.1:0 --peer {address} --json"));
    let nearby = neighbour.until(|line| line["event"] == "listening")["address"].clone();
    let _van = linked(&scratch, "van-1", nearby.as_str().unwrap());
    scratch.ok("-C van-1 put a 1");
    scratch.ok("-C van-1 wait --current --timeout 120");
    assert_eq!(scratch.ok("get a main"), "1");

    depot.signal("STOP");
    for goal in ["--current", "--delivered"] {
        scratch.fails(11, &format!("-C van-1 wait {goal} --timeout 2"), "the time ran out");
    }
    depot.signal("CONT");
    scratch.ok("put office 2");
    scratch.ok("-C van-1 wait --current --timeout 120");
    assert_eq!(scratch.ok("-C van-1 get office"), "2");
}

#[test]
fn a_limited_link_shows_what_is_left_each_way_and_a_pause_stops_it() {
    for (writer, way, goal) in [("van-1", "sending", "--delivered"), ("depot", "receiving", "--current")] {
        let (scratch, _depot, address) = fleet();
        let mut van = linked(&scratch, "van-1", &address);
        assert_eq!(scratch.json("-C van-1 settings --link-rate 128kbit")[0]["link_rate"], "128kbit");
        save_noise(&scratch, writer);
        let left = |status: &Value| status[way]["bytes_left"].as_u64().unwrap_or(0);
        let first = status_once(&scratch, |it| it[way]["seconds_left"].as_u64() > Some(0));
        assert!((1_000_000..3_200_000).contains(&left(&first)), "{first}");
        assert_eq!([&first["peers"], &first[way]["edits"]], [&json!(["depot-1"]), &json!(100)]);
        let later = status_once(&scratch, |it| (1..left(&first) - 50_000).contains(&left(it)));
        assert!(scratch.ok("-C van-1 status").contains(" left"));

        scratch.ok("-C van-1 pause");
        van.until(|line| line["event"] == "disconnected");
        scratch.ok("-C van-1 settings --link-rate unlimited");
        let paused = status_once(&scratch, |it| it["peers"] == json!([]));
        assert!(paused["paused"] == true && (1..=left(&later)).contains(&left(&paused)), "{paused}");
        scratch.fails(11, &format!("-C van-1 wait {goal} --timeout 1"), "larch resume");
        scratch.fails(6, &format!("-C van-1 sync {address}"), "larch resume");

        scratch.ok("-C van-1 resume");
        let done = scratch.json("-C van-1 wait --current --timeout 120").remove(0);
        assert!(left(&done) == 0 && done[way]["edits"] == 0, "{done}");
        assert_eq!(scratch.ok("-C van-1 count main"), "100");
        status_once(&scratch, |it| it[way]["bytes_left"] == 0 && it[way]["seconds_left"] == 0);
    }
}

#[test]
fn a_pause_outlasts_a_restart_and_is_told_to_callers() {
    let (scratch, depot, _) = fleet();
    scratch.ok("pause");
    drop(depot);
    let (_depot, address) = scratch.serve("depot");
    scratch.fails(7, &format!("-C van-1 sync {address}"), "paused");
    scratch.ok("put a 1");
    scratch.ok("resume");
    scratch.ok(&format!("-C van-1 sync {address}"));
    assert_eq!(scratch.ok("-C van-1 get a"), "1");
}

#[test]
fn bad_requests_change_nothing() {
    let (scratch, _depot, _) = fleet();
    for rate in ["1", "0mbit", "63kbit", "nanmbit", "infgbit", "1MB"] {
        scratch.fails(2, &format!("settings --link-rate {rate}"), "such as 500kbit");
    }
    scratch.fails(2, "-C van-1 wait", "--delivered");
    scratch.fails(2, "-C van-1 wait --current --timeout soon", "number of seconds");
    scratch.fails(4, "wait --delivered", "only a van");
    scratch.fails(4, "settings --link-rate 1mbit --public-address nowhere", "host:port");
    scratch.fails(6, "-C van-1 settings --public-address depot.example:7400", "depot");
    assert_eq!(scratch.json("settings")[0]["link_rate"], "unlimited");
    assert!(scratch.ok("settings --link-rate 1.5Mbit").contains("link-rate 1.5mbit"));
}

#[test]
fn the_same_is_done_over_http() {
    let (scratch, _depot, address) = fleet();
    let mut van = scratch.start(&format!("-C van-1 serve --peer {address} --http 127.0.0.1:0 --json"));
    let url = van.until(|line| line["url"].is_string())["url"].clone();
    let client = Client::new(url.as_str().unwrap(), &scratch.ok("-C van-1 token"));
    assert_eq!(client.ok("POST /v1/pause").json()["paused"], true);
    assert_eq!(client.ok("POST /v1/settings?link_rate=1mbit").json()["link_rate"], "1mbit");
    for bad in ["POST /v1/settings?link_rate=fast", "POST /v1/wait?until=dawn", "POST /v1/wait"] {
        client.call(bad).is(400);
    }
    assert_eq!(client.ok("GET /v1/settings").json()["link_rate"], "1mbit");
    status_once(&scratch, |it| it["peers"] == json!([]));
    scratch.ok("-C van-1 put a 1");
    let last = |line| client.ok(line).lines().pop().unwrap();
    assert_eq!(client.call("POST /v1/wait?until=delivered&timeout=1").is(504).json()["error"], "not_reached");
    assert_eq!(client.ok("GET /v1/status").json()["work"], "only_here");
    client.ok("POST /v1/resume");
    assert_eq!(last("POST /v1/wait?until=current&timeout=120")["reached"], true);
    assert_eq!(client.ok("GET /v1/status").json()["work"], "in_mainline");
}

#[test]
fn a_van_that_was_given_one_depot_fails_over_to_another_even_after_a_restart() {
    let (scratch, depot, address) = fleet();
    scratch.write("invitation", scratch.ok("invite depot-2 --role depot"));
    scratch.ok(&format!("clone {address} depot-2 --invite invitation"));
    let mut second = scratch.start(&format!("-C depot-2 serve --listen 127.0.0.1:0 --peer {address} --json"));
    second.until(|line| line["event"] == "connected");
    scratch.ok("-C depot-2 put office 1");
    // The van knows its own depot by another address than the one that depots give.
    let by_name = address.replace("127.0.0.1", "localhost");
    let mut van = linked(&scratch, "van-1", &by_name);
    status_once(&scratch, |it| it["mainline"]["keys"] == 1);

    drop(depot);
    van.until(|line| line["event"] == "connected" && line["peer"] == "depot-2");
    drop(van);
    let _van = linked(&scratch, "van-1", &by_name);
    scratch.ok("-C van-1 put field 2");
    scratch.ok("-C van-1 wait --current --timeout 120");
    assert_eq!(scratch.ok("-C depot-2 get field main"), "2");
}
