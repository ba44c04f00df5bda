//! On the command line and over HTTP, a key that is not held has its own error, and a whole branch is marked as partial.

use larchdb::Replica;
use serde_json::json;

use crate::cli_support::Scratch;
use crate::http_support::Served;

#[test]
fn not_held_is_never_absent() {
    let scratch = Scratch::with_depot();
    for key in ["106-1", "107-1", "250"] {
        scratch.ok(&format!("put {key} old"));
    }
    for line in ["put 106-9 old", "commit", "delete 106-9"] {
        scratch.ok(line);
    }
    let (_server, address) = scratch.serve("depot");
    scratch.write("invitation", scratch.ok("invite tablet"));
    let clone = format!("clone {address} tablet --invite invitation");
    scratch.fails(4, &format!("{clone} --only-range 300 200"), "lower one first");
    scratch.ok(&format!("{clone} --only 106- --only-range 200 300"));

    scratch.write("rows", "{\"key\":\"106-1\",\"value\":\"new\"}\n{\"key\":\"107-1\",\"delete\":true}\n");
    scratch.write("row", "{\"key\":\"106-1\",\"value\":\"new\"}\n");
    let outside = ["get 107-1", "put 107-2 v", "delete 107-1", "history 107-1", "prove 107-1", "import rows"];
    let across = ["scan", "count", "export", "conflicts", "diff", "import row --replace"]
        .map(|it| format!("{it} --prefix 10"));
    for line in outside.into_iter().chain(across.iter().map(String::as_str)).chain(["import row --replace"]) {
        scratch.fails(13, &format!("-C tablet {line}"), "holds only some ranges");
    }
    scratch.fails(3, "-C tablet get 106-2", "has no key");
    for line in ["scan", "count", "export", "conflicts", "diff", "root", "log"] {
        scratch.fails(0, &format!("-C tablet {line}"), "is partial");
    }
    let count = &scratch.json("-C tablet count")[0];
    assert_eq!((&count["count"], &count["partial"]), (&json!(2), &json!(true)));
    scratch.write("stale.csv", "id,use\n106-9,orchard\n");
    scratch.fails(4, "-C tablet import stale.csv --key id", "newer than the deletion of");
    scratch.ok("-C tablet import stale.csv --key id --keep-mine --dry-run");
    scratch.fails(4, "-C tablet prove 106-1", "gives no proofs");
    scratch.fails(4, "scope drop 106-", "a full replica");

    scratch.write("edited", scratch.ok("-C tablet export --format csv").replace("old", "edited"));
    scratch.ok("-C tablet import edited");
    let served = Served::of(Replica::open(scratch.path("tablet")).unwrap(), tempfile::tempdir().unwrap());
    for line in [
        "GET /v1/value?key=107-1",
        "GET /v1/entry?key=107-1",
        "PUT /v1/value?key=107-1",
        "GET /v1/scan?prefix=1",
    ] {
        assert_eq!(served.client.call(line).is(421).json()["error"], "not_held");
    }
    let page = served.client.ok("GET /v1/scan?after=106-1");
    assert_eq!((page.header("larch-partial"), &page.json()["key"]), ("true", &json!("250")));
    served.client.ok("POST /v1/scope?prefix=107-");
    scratch.ok("-C tablet scope drop 106- --only-range 200 300");
    scratch.ok(&format!("-C tablet sync {address}"));
    assert_eq!(served.client.ok("GET /v1/scope").json()["held"], json!([{"from": "107-", "to": "107."}]));
    assert_eq!([scratch.ok("-C tablet scan"), scratch.ok("get 250")], ["107-1\told", "edited"]);
}

#[test]
fn an_invitation_limits_a_member() {
    let scratch = Scratch::with_depot();
    scratch.ok("put 106-1 ours");
    scratch.ok("put 107-1 secret");
    let (_server, address) = scratch.serve("depot");
    scratch.fails(4, "invite depot-2 --role depot --read-only", "cannot be limited");
    scratch.write("invitation", scratch.ok("invite acme --only 106- --read-only"));
    let clone = format!("clone {address} acme --invite invitation");
    scratch.fails(6, &format!("{clone} --only 10"), "only some ranges");
    scratch.ok(&clone);
    assert_eq!(scratch.ok("-C acme scan"), "106-1\tours");
    scratch.fails(6, "-C acme scope add 107-", "only some ranges");
    scratch.fails(6, "-C acme put 106-1 new", "only to read");
}

#[test]
fn a_diff_names_only_the_ranges_that_both_versions_hold() {
    let scratch = Scratch::with_depot();
    scratch.ok("put 107-1 old");
    let (_server, address) = scratch.serve("depot");
    scratch.write("invitation", scratch.ok("invite tablet"));
    scratch.ok(&format!("clone {address} tablet --invite invitation --only 106-"));
    for line in ["tag monday main", "scope add 107-", &format!("sync {address}")] {
        scratch.ok(&format!("-C tablet {line}"));
    }
    let note = scratch.exits(0, "-C tablet diff monday main").1;
    assert!(note.contains("partial") && note.contains("106-") && !note.contains("107-"), "{note}");
}
