//! Scans, diffs and watches give every line in order, and a stream that cannot finish does not look finished.
#![cfg(feature = "http")]

use crate::http_support;

use std::io::{BufRead, BufReader, ErrorKind, Read};
use std::net::TcpStream;

use http_support::{Served, status_line};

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
    let [revert, pick] = ["revert", "cherry-pick"].map(|operation| format!("{operation}?commit={commit}"));
    for (line, value) in [(&*revert, "1"), (&pick, "2"), ("undo", "1")] {
        client.ok(&format!("POST /v1/{line}"));
        assert_eq!(client.ok("GET /v1/value?key=a").text(), value);
    }
    let commits = client.ok("GET /v1/log").column("commit");
    assert_eq!(client.ok(&format!("GET /v1/log?after={}", commits[0])).column("commit"), commits[1..]);
    let writes = |more: &str| {
        client.ok(&format!("GET /v1/history?key=a{more}")).json()["writes"].as_array().unwrap().clone()
    };
    let (all, first) = (writes(""), writes("&limit=1"));
    let rest = writes(&format!("&after={}", first[0]["commit"].as_str().unwrap()));
    assert_eq!((first.len(), [first, rest].concat()), (1, all));
    assert!(writes("&limit=0").is_empty());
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

/// The head's lines, and the body still to come, as a proxy that speaks HTTP/1.0 gets them.
fn as_proxy(served: &Served, path: &str) -> (Vec<String>, impl BufRead + use<>) {
    let mut answer = BufReader::new(served.client.raw_in("1.0", &format!("GET /v1/{path}"), "Accept: */*"));
    let head = answer.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    (head, answer)
}

#[test]
fn without_chunks_a_length_tells_a_whole_answer_from_a_cut_one() {
    let served = Served::new();
    served.replica.tag("empty", "main").unwrap();
    served.fill(30_000);
    let commit = served.replica.branch("main").unwrap().commit("").unwrap().unwrap();
    for path in [
        "scan",
        "scan?reverse=true",
        "scan?limit=2",
        "diff?old=empty",
        "history?key=k000001",
        &format!("show?commit={commit}"),
    ] {
        let (whole, (head, mut answer)) =
            (served.client.ok(&format!("GET /v1/{path}")).body, as_proxy(&served, path));
        assert!(head.contains(&format!("Content-Length: {}", whole.len())), "{path}: {head:?}");
        let mut body = Vec::new();
        answer.read_to_end(&mut body).unwrap();
        assert!(body == whole, "{path}");
    }
    let (head, watch) = as_proxy(&served, "watch");
    assert!(head.contains(&"X-Accel-Buffering: no".into()));
    assert!(watch.lines().next().unwrap().unwrap().contains("cursor"));
}

/// Python's `urllib` takes a mere close for the end of the lines.
#[test]
fn a_cut_stream_ends_in_a_reset_and_a_whole_one_does_not() {
    let served = Served::new();
    served.fill(300_000);
    served.replica.branch("main").unwrap().put("large", vec![7; 40 << 20]).unwrap();
    served.replica.create_branch("brief", "main").unwrap();
    let begin = |(version, path): (&str, &str)| {
        let socket = served.client.raw_in(version, &format!("GET /v1/{path}"), "Connection: close");
        assert!(status_line(&socket).contains("200"));
        socket
    };
    let end = |mut socket: TcpStream| socket.read_to_end(&mut Vec::new()).map(drop).map_err(|it| it.kind());
    assert_eq!(end(begin(("1.1", "scan?limit=50000"))), Ok(()));
    let watches = [("1.1", "watch?branch=brief"), ("1.0", "watch?branch=brief")].map(begin);
    served.replica.delete_branch("brief").unwrap();
    assert_eq!(watches.map(end), [Err(ErrorKind::ConnectionReset); 2]);
    let unread = [("1.1", "scan"), ("1.0", "scan?prefix=k"), ("1.1", "value?key=large")].map(begin);
    served.server.stop();
    assert_eq!(unread.map(end), [Err(ErrorKind::ConnectionReset); 3]);
}
