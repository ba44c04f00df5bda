//! Depots and vans as separate processes, over real sockets.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;
use crate::support::damage;

use cli_support::Scratch;
use serde_json::json;

/// The first session of the manual, with no pause for the server to start.
const SCRIPT: &str = r#"
larch init depot --name depot-1
larch -C depot import parcels.jsonl
larch -C depot serve --listen 127.0.0.1:7400 &
trap "kill $!" EXIT
larch -C depot invite van-1 > van-1.invite
larch clone 127.0.0.1:7400 van --invite van-1.invite
larch -C van import edits.jsonl
larch -C van sync 127.0.0.1:7400
larch -C depot integrate
larch -C van sync 127.0.0.1:7400
larch -C van root main > root
larch -C van export main > export
larch -C van conflicts main --json > conflicts
larch -C van gc
larch -C van verify
"#;

#[test]
fn the_documented_script_brings_a_crews_edits_to_mainline() {
    let larch = Scratch::new();
    larch.write("parcels.jsonl", "{\"key\":\"b\",\"value\":\"2\"}\n{\"key\":\"a\",\"value\":\"1\"}\n");
    larch.write("edits.jsonl", "{\"key\":\"a\",\"delete\":true}\n{\"key\":\"c\",\"value\":\"\"}\n");
    // It never listens, and keeps the system from giving the port to another test.
    let port = tokio::net::TcpSocket::new_v4().unwrap();
    port.set_reuseaddr(true).unwrap();
    port.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let output = larch.shell(&SCRIPT.replace("127.0.0.1:7400", &port.local_addr().unwrap().to_string()));
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let read = |name| std::fs::read_to_string(larch.path(name)).unwrap();
    let exported = read("export");
    let rows = exported.lines().map(|row| row.split_once(",\"larch_base\":").unwrap().0);
    assert!(rows.eq([r#"{"key":"b","value":"2""#, r#"{"key":"c","value":"""#]), "{exported}");
    assert_eq!(read("root"), larch.ok("root main") + "\n");
    assert_eq!(read("conflicts"), "");
}

#[test]
fn two_crews_conflict_and_one_resolves_it_for_all() {
    let larch = Scratch::with_depot();
    larch.ok("put lot base");
    let (_server, address) = larch.serve("depot");
    larch.add_van("van-1", &address);
    larch.add_van("van-2", &address);
    larch.ok("-C van-1 put lot orchard");
    larch.ok("-C van-2 delete lot");
    let night = || {
        for _ in 0..2 {
            larch.ok(&format!("-C van-1 sync {address}"));
            larch.ok(&format!("-C van-2 sync {address}"));
            larch.ok("integrate");
        }
    };
    night();
    let time = |van| larch.json(&format!("log --author {van}"))[0]["time"].as_u64().unwrap();
    let sides = json!([
        {"delete": true, "authors": ["van-2"], "time": time("van-2")},
        {"value": "orchard", "authors": ["van-1"], "time": time("van-1")},
    ]);
    assert_eq!(larch.json("-C van-2 conflicts main"), [json!({"key": "lot", "sides": sides})]);
    larch.ok("-C van-1 resolve --all --author van-2");
    night();
    for dir in ["depot", "van-1", "van-2"] {
        let root = &larch.json(&format!("-C {dir} root"))[0];
        assert_eq!([&root["keys"], &root["conflicts"]], [0, 0]);
    }
    assert_eq!(larch.json(&format!("-C van-1 history lot --from {address}")).len(), 4);
}

#[test]
fn a_fleet_can_merge_by_field() {
    let larch = Scratch::with_depot();
    larch.ok(r#"put lot {"a":0,"b":0}"#);
    assert_eq!(larch.json("settings --merge-fields true")[0]["merge_fields"], true);
    let (_server, address) = larch.serve("depot");
    larch.add_van("van-1", &address);
    larch.add_van("van-2", &address);
    larch.fails(6, "-C van-1 settings --merge-fields false", "depot");
    larch.ok(r#"-C van-1 put lot {"a":1,"b":0}"#);
    larch.ok(r#"-C van-2 put lot {"a":0,"b":2}"#);
    larch.ok(&format!("-C van-1 sync {address}"));
    assert_eq!(larch.json(&format!("-C van-2 sync {address}"))[0]["conflicts"], 0);
    assert_eq!(larch.ok("-C van-2 get lot"), r#"{"a":1,"b":2}"#);
}

#[test]
fn serving_replicas_converge_unasked_and_stop_cleanly() {
    let larch = Scratch::with_depot();
    let (mut depot, address) = larch.serve("depot");
    larch.add_van("van-1", &address);
    let root = larch.ok("-C van-1 put a 1");
    let mut van = larch.start(&format!("-C van-1 serve --listen 127.0.0.1:0 --peer {address} --json"));
    for server in [&mut depot, &mut van] {
        server.until(|line| line["event"] == "mainline" && line["root"] == root);
    }
    assert!(van.terminate().success() && depot.terminate().success());
    larch.fails(7, &format!("-C van-1 sync {address}"), &address);
}

#[test]
fn a_used_invitation_and_a_revoked_van_are_refused() {
    let larch = Scratch::with_depot();
    let (_server, address) = larch.serve("depot");
    larch.add_van("van-1", &address);
    larch.fails(6, &format!("clone {address} thief --invite invitation"), "invitation");
    larch.fails(6, "-C van-1 invite van-2", "depot");
    larch.ok("revoke van-1");
    let members = larch.json("members");
    assert!(members.iter().any(|member| member["name"] == "van-1" && member["revoked"] == true));
    larch.fails(6, &format!("-C van-1 sync {address}"), "revoked");
}

#[test]
fn damage_is_reported_and_mended_from_a_peer() {
    let larch = Scratch::with_depot();
    let row = |i: u64| format!("{i},{}\n", i.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    larch.write("rows.csv", format!("key,value\n{}", String::from_iter((0..300_000).map(row))));
    larch.ok("backup empty");
    larch.ok("import rows.csv");
    let (_server, address) = larch.serve("depot");
    larch.add_van("van-1", &address);
    larch.ok("-C van-1 gc");
    damage::damage_nodes(&larch.path("van-1"));
    larch.fails(8, "-C van-1 verify", "--repair-from");
    larch.fails(8, "-C van-1 export", "damaged");
    let (_empty, lacking) = larch.serve("empty");
    larch.fails(8, &format!("-C van-1 verify --repair-from {lacking}"), "that peer does not have it");
    larch.ok(&format!("-C van-1 verify --repair-from {address}"));
    assert!(larch.ok("-C van-1 export") == larch.ok("export"));
}
