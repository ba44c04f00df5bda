//! The status page, the metrics and the health check show what is so, and stored text stays text.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;
use crate::http_support;
use crate::support;

use std::os::unix::fs::FileExt;
use std::sync::Arc;

use cli_support::{Running, Scratch};
use http_support::{Client, Served};
use larch_store::MemoryDisk;
use larchdb::files::{ReadOptions, read};
use larchdb::sync::Node;
use larchdb::{Edit, Environment, Replica};
use serde_json::json;

fn serve(scratch: &Scratch) -> (Running, String, Client) {
    let mut server = scratch.start("serve --listen 127.0.0.1:0 --http 127.0.0.1:0 --json");
    let url = server.until(|line| line["event"] == "http")["url"].as_str().unwrap().to_owned();
    let address = server.until(|line| line["event"] == "listening")["address"].as_str().unwrap().into();
    (server, address, Client::new(&url, &scratch.ok("token --read-only")))
}

#[test]
fn a_van_that_is_away_is_still_known_to_be_behind_after_a_restart() {
    let scratch = Scratch::with_depot();
    scratch.ok("put before cloning");
    let (server, address, client) = serve(&scratch);
    for van in ["away", "busy"] {
        scratch.add_van(van, &address);
    }
    for value in ["1", "2"] {
        scratch.ok(&format!("-C busy put key {value}"));
        scratch.ok(&format!("-C busy sync {address}"));
    }
    let standings = |client: &Client| {
        let members = client.ok("GET /v1/members").lines();
        json!(Vec::from_iter(members.iter().map(|it| {
            ["name", "standing", "commits_behind", "recent_edits", "connected"].map(|name| &it[name])
        })))
    };
    let expected = json!([["away", "behind", 2, 0, false], ["busy", "current", 0, 2, false]]);
    support::eventually("both links have closed", || !client.ok("GET /v1/members").text().contains("true"));
    assert_eq!(standings(&client), expected);
    assert!(server.terminate().success());

    let (_server, _, client) = serve(&scratch);
    assert_eq!(standings(&client), expected);
    assert!(client.ok("GET /v1/members").lines()[0]["recent_sent"].as_u64().unwrap() > 0);
    assert!(client.ok("GET /").text().contains("<b>1 of 2 vans</b> up to date"));
    assert!(
        client
            .ok("GET /metrics")
            .text()
            .contains("larch_member_behind_commits{member=\"away\",role=\"van\"} 2\n")
    );
}

#[test]
fn markup_in_keys_values_and_filters_is_shown_and_not_run() {
    let served = Served::new();
    served.collide("<script>k</script>", ["<script>a</script>", "\u{202e}b"]);
    served.collide("fields", [r#"{"<script>":1}"#, r#"{"<script>":"<script>"}"#]);
    for path in ["/", "/conflicts", "/conflicts?prefix=%22%3E%3Cscript%3E", "/vans?name=%22%3E%3Cscript%3E"] {
        let page = served.client.ok(&format!("GET {path}"));
        assert!(page.text().contains("&lt;script&gt;") && !page.text().contains("<script"), "{path}");
        assert!(!page.text().contains('\u{202e}'));
        assert!(page.header("content-security-policy").starts_with("default-src 'none'"));
    }
}

#[test]
fn damage_that_a_request_meets_fails_the_health_check() {
    let scratch = Scratch::with_depot();
    let rows = (0..100_000u64)
        .map(|n| json!({ "key": n.to_string(), "value": n.pow(3).to_string() }).to_string() + "\n");
    scratch.write("rows.jsonl", String::from_iter(rows));
    scratch.ok("import rows.jsonl");
    scratch.ok("integrate");
    scratch.ok("gc");
    let segments =
        std::fs::read_dir(scratch.path("depot/segments")).unwrap().map(|entry| entry.unwrap().path());
    let largest = segments.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    std::fs::File::options().write(true).open(largest).unwrap().write_all_at(&[0x55; 3000], 100_000).unwrap();

    let (_server, _, client) = serve(&scratch);
    assert!(client.stream("GET /v1/scan").any(|line| line.map_or(true, |line| line["error"] == "damaged")));
    support::eventually("the damage is found", || client.call("GET /health").text().contains("damaged"));
    client.call("GET /health").is(503);
    assert!(client.ok("GET /").text().contains("Needs attention"));
    scratch.fails(8, "backup copy", "");
}

#[test]
fn a_full_disk_refuses_writes_fails_the_health_check_and_still_reads() {
    let (disk, dir) = (larch_store::MemoryDisk::default(), tempfile::tempdir().unwrap());
    let environment = Environment { disk: std::sync::Arc::new(disk.clone()), ..Environment::default() };
    let replica = Replica::init_in(environment, dir.path(), "depot-1").unwrap();
    let Served { client, .. } = &Served::of(replica, dir);
    client.send("PUT /v1/value?key=a", &[], "kept").is(200);
    client.ok("GET /health");
    disk.set_capacity(Some(0));
    let noise = Vec::from_iter((0..4 << 20).map(|_| rand::random::<u8>()));
    assert_eq!(client.send("PUT /v1/value?key=a", &[], noise).is(507).json()["error"], "disk");
    assert!(client.call("GET /health").is(503).text().contains("disk_full"));
    assert_eq!(client.ok("GET /v1/value?key=a").text(), "kept");
}

#[test]
fn a_failure_that_no_caller_hears_of_shows_unless_the_disk_is_only_full() {
    let import_after = |fault: &dyn Fn(&MemoryDisk)| {
        let (disk, dir) = (MemoryDisk::new(), tempfile::tempdir().unwrap());
        let depot = support::in_memory(&disk);
        for edit in [Edit::put("a", "1"), Edit::put("b", "1"), Edit::delete("a")] {
            support::commit_edit(&support::home(&depot), edit);
            depot.integrate().unwrap();
        }
        let node = Node::new(&depot, Arc::new(drop)).unwrap();
        let file = read(&br#"{"key":"c","value":"1"}"#[..], &ReadOptions::default(), dir.path());
        fault(&disk);
        // It first brings the record of deleted keys up to date, and is right without that.
        _ = support::home(&depot).import_file(file.unwrap(), false, || Ok(()));
        disk.set_capacity(None);
        let health = node.health().unwrap();
        [
            health.problems().contains(&"failing"),
            health.failures.iter().any(|it| it.task == "recording deleted keys"),
        ]
    };
    assert_eq!(import_after(&|disk| disk.fail_after(0)), [true; 2]);
    assert_eq!(import_after(&|disk| disk.set_capacity(Some(disk.used_bytes()))), [false; 2]);
}

#[test]
fn so_does_a_panic_in_any_thread() {
    let served = Served::new();
    Node::new(&served.replica, Arc::new(drop)).unwrap().count_panics();
    assert!(std::thread::spawn(|| panic!("a bug")).join().is_err());
    assert!(served.client.call("GET /health").is(503).text().contains("failing"));
    assert!(
        served.client.ok("GET /metrics").text().contains("failures_total{task=\"a task that panicked\"}")
    );
}
