//! A withdrawal can leave every key reading as it did, and must still be there to see.
#![cfg(feature = "cli")]

use crate::cli_support;
use crate::http_support;

use cli_support::Scratch;
use http_support::Served;
use serde_json::json;

#[test]
fn on_the_command_line_and_over_http() {
    let larch = Scratch::with_depot();
    larch.ok("put k wrong");
    let wrong = larch.ok("commit");
    larch.ok("put k right");
    larch.ok(&format!("revert {wrong}"));
    assert!(larch.exits(0, "show").1.contains("--marks"));
    let lines = larch.json("show --marks");
    assert_eq!(lines[1..], [json!({"key": "k", "mark": "withdraw", "commits": [wrong]})]);

    let served =
        Served::of(larchdb::Replica::open(larch.path("depot")).unwrap(), tempfile::tempdir().unwrap());
    let line = format!("GET /v1/show?marks=true&commit={}", lines[0]["commit"].as_str().unwrap());
    assert_eq!(served.client.ok(&line).lines(), lines);
}

#[test]
fn a_conflict_names_the_commits_to_revert_and_the_value_before_them() {
    let served = Served::new();
    served.client.send("PUT /v1/value?key=k", &[], "base").is(200);
    served.collide("k", ["one", "two"]);
    let conflict = served.client.ok("GET /v1/conflicts?origins=true").json();
    assert_eq!(conflict["base"]["value"], "base");
    served
        .client
        .ok(&format!("POST /v1/revert?commit={}", conflict["sides"][1]["commits"][0].as_str().unwrap()));
    let read = served.client.ok("GET /v1/value?key=k");
    assert_eq!((&*read.text(), read.header("larch-conflict")), ("one", ""));
}
