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
fn so_are_the_saves_that_a_reverted_wipe_had_replaced() {
    let fleet = crate::support::Fleet::with_keys(1);
    let van = fleet.van("van");
    let branch = crate::support::home(&van);
    branch.save([larchdb::Edit::put("p1", "surveyed"), larchdb::Edit::put("q1", "other")]).unwrap();
    branch.save([larchdb::Edit::delete("p1")]).unwrap();
    let wipe = branch.commit("").unwrap().unwrap();
    branch.revert(&wipe.to_string()).unwrap();
    fleet.sync(&van);

    let larch = Scratch::with_depot();
    let show = |what: &str| larch.json(&format!("-C {} show {wipe} {what}", fleet.depot.dir().display()));
    let (saves, writes) = (show("--saves"), show("--writes --prefix p"));
    let parts = |line: &serde_json::Value| json!([line["save"], line["key"], line["new"]]);
    assert_eq!(
        Vec::from_iter(writes[1..].iter().map(parts)),
        [json!([0, "p1", "surveyed"]), json!([1, "p1", null])]
    );

    let served = Served::of(fleet.depot.clone(), tempfile::tempdir().unwrap());
    assert_eq!(served.client.ok(&format!("GET /v1/show?saves=true&commit={wipe}")).lines(), saves);
    assert_eq!(served.client.ok(&format!("GET /v1/show?writes=true&prefix=p&commit={wipe}")).lines(), writes);
    served.client.send(&format!("GET /v1/show?writes=true&marks=true&commit={wipe}"), &[], "").is(400);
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
