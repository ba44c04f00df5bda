//! Scans, diffs and watches give every line in order, and a stream that cannot finish does not look finished.
#![cfg(feature = "http")]

mod http_support;

use http_support::Served;

#[test]
fn scans_agree_whichever_way_they_are_read() {
    let served = Served::new();
    served.fill(30_000);
    let keys = |query: &str| served.client.ok(&format!("GET /v1/scan?{query}")).column("key");
    let mut all: Vec<_> = (0..30_000).map(|number| format!("k{number:06}")).collect();
    assert_eq!(keys(""), all);
    assert_eq!(keys("after=k000009&limit=25000"), all[10..25_010]);
    assert_eq!(keys("prefix=k0001&from=k000150&to=k000160&keys=true"), all[150..160]);
    assert!(keys("from=z&to=a").is_empty());
    assert_eq!(served.client.ok("GET /v1/count?prefix=k001").json()["count"], 1000);
    all.reverse();
    assert_eq!(keys("reverse=true"), all);
}

#[test]
fn history_is_made_and_read() {
    let Served { client, .. } = &Served::new();
    client.send("PUT /v1/value?key=a", &[], "1").is(200);
    client.ok("POST /v1/tags?name=before");
    client.ok("POST /v1/branches?name=survey");
    client.call("POST /v1/branches?name=survey").is(409);
    client.send("PUT /v1/value?key=a&branch=survey", &[], "2").is(200);
    let commit = client.ok("POST /v1/commit?branch=survey&message=a+survey").column("commit").remove(0);
    assert_eq!(client.ok("GET /v1/diff?old=main&new=survey").column("new"), ["2"]);
    client.ok("POST /v1/merge?revision=survey");
    assert_eq!(client.ok("GET /v1/log?limit=1").column("message"), ["a survey"]);
    assert_eq!(client.ok(&format!("GET /v1/show?commit={commit}")).lines()[1]["old"], "1");
    assert_eq!(client.ok("GET /v1/history?key=a").json()["writes"][0]["commit"], commit);
    assert_eq!(client.ok("GET /v1/value?key=a&at=before").text(), "1");
    for (line, value) in [(format!("revert?commit={commit}"), "1"), ("undo".into(), "2")] {
        client.ok(&format!("POST /v1/{line}"));
        assert_eq!(client.ok("GET /v1/value?key=a").text(), value);
    }
    client.ok("DELETE /v1/branches?name=survey");
    client.ok("DELETE /v1/tags?name=before");
    assert_eq!(client.ok("GET /v1/branches").column("branch"), ["main"]);
    client.call("GET /v1/scan?at=before").is(404);
    client.call("PUT /v1/value?key=a&branch=crew/van-1").is(403);
}

#[test]
fn a_watch_catches_up_follows_and_ends_cleanly_at_shutdown() {
    let Served { replica, client, server, dir: _dir } = Served::new();
    let main = replica.branch("main").unwrap();
    replica.tag("start", "main").unwrap();
    let mut version = main.put("p/0", "x").unwrap();
    let mut lines = client.stream("GET /v1/watch?prefix=p/&since=start").map(Result::unwrap);
    for number in 0..3 {
        assert_eq!(lines.next().unwrap()["key"], format!("p/{number}"));
        assert_eq!(lines.next().unwrap()["root"], version.root().to_string());
        let edits =
            [format!("p/{}", number + 1), format!("q/{number}")].map(|key| larchdb::Edit::put(key, "x"));
        version = main.save(edits).unwrap();
    }
    server.stop();
    assert!(lines.all(|line| line["error"].is_null()));
}

#[test]
fn an_unread_scan_neither_holds_up_shutdown_nor_passes_for_whole() {
    let served = Served::new();
    served.fill(300_000);
    let mut lines = served.client.stream("GET /v1/scan");
    served.server.stop();
    assert!(lines.any(|line| line.is_err()));
}

#[test]
fn a_watch_whose_branch_is_deleted_says_so() {
    let Served { replica, client, .. } = &Served::new();
    replica.create_branch("brief", "main").unwrap();
    let mut lines = client.stream("GET /v1/watch?branch=brief");
    lines.next().unwrap().unwrap();
    replica.delete_branch("brief").unwrap();
    assert_eq!(lines.next().unwrap().unwrap()["error"], "not_found");
    assert!(lines.next().unwrap().is_err());
}
