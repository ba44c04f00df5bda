//! Every body, header and parameter is heeded or refused.
#![cfg(feature = "http")]

use crate::http_support;

use std::io::Write;

use http_support::{Served, status_line};

#[test]
fn a_fragment_or_a_compressed_body_is_not_stored() {
    let Served { client, .. } = &Served::new();
    let row = r#"{"key":"k","value":"v"}"#;
    for line in ["PUT /v1/value?key=k", "POST /v1/save", "POST /v1/import"] {
        client.send(line, &[("Content-Range", "bytes 0-22/100")], row).is(400);
        let refusal = client.send(line, &[("Content-Encoding", "identity, gzip")], row).is(415);
        assert_eq!(refusal.header("accept-encoding"), "identity");
        assert!(status_line(&client.raw(line, "Transfer-Encoding: gzip, chunked")).contains("501"));
    }
    client.call("GET /v1/value?key=k").is(404);
    client.send("PUT /v1/value?key=k", &[("Content-Encoding", "Identity")], "v").is(200);
}

#[test]
fn every_read_heeds_its_conditions() {
    let served = Served::new();
    let client = &served.client;
    let stale = client.ok("GET /v1/root").header("etag").to_owned();
    served.fill(3000);
    served.collide("k", ["one", "two"]);
    let tag = client.ok("GET /v1/root").header("etag").to_owned();
    let (tagged, others) =
        (["scan", "root", "count", "proof?key=k", "conflicts"], ["diff", "log", "history?key=k"]);
    for path in tagged.iter().chain(&others) {
        let line = format!("GET /v1/{path}");
        for (given, status) in [(&*stale, 412), (&tag, 200), ("*", 200)] {
            client.send(&line, &[("If-Match", given)], "").is(status);
        }
        client.send(&line, &[("If-None-Match", &tag)], "").is(if tagged.contains(path) { 304 } else { 400 });
    }
    client.send("GET /v1/scan", &[("If-None-Match", &stale)], "").is(200);
    for line in ["GET /v1/watch", "GET /v1/status", "GET /v1/tags"] {
        client.send(line, &[("If-Match", &stale)], "").is(412);
    }
}

#[test]
fn a_chunked_body_is_refused_where_none_is_taken() {
    let Served { client, replica, .. } = &Served::new();
    client.send("PUT /v1/value?key=k", &[], "v").is(200);
    let headers =
        format!("If-Match: \"{}\"\r\nTransfer-Encoding: chunked", replica.snapshot("main").unwrap().stamp());
    for (chunks, status, afterwards) in
        [("e\r\n{\"branch\":\"t\"}\r\n0\r\n\r\n", "400", 200), ("0\r\n\r\n", "200", 404)]
    {
        let mut socket = client.raw("POST /v1/undo", &headers);
        socket.write_all(chunks.as_bytes()).unwrap();
        assert!(status_line(&socket).contains(status));
        client.call("GET /v1/value?key=k").is(afterwards);
    }
}

#[test]
fn pages_give_each_key_once_in_either_direction() {
    let served = Served::new();
    served.fill(12);
    for reverse in [false, true] {
        let scan = |more: &str| {
            served
                .client
                .ok(&format!("GET /v1/scan?from=k000001&to=k000011&reverse={reverse}{more}"))
                .column("key")
        };
        let mut keys = scan("&limit=3");
        for _ in 0..4 {
            keys.extend(scan(&format!("&limit=3&after={}", keys.last().unwrap())));
        }
        assert_eq!((keys.len(), keys), (10, scan("")));
    }
}

#[test]
fn parameters_that_say_too_little_or_disagree_are_refused() {
    let served = Served::new();
    served.collide("k", ["one", "two"]);
    for bound in ["prefix=", "from=", "after=", "prefix_base64="] {
        served.client.call(&format!("POST /v1/resolve?{bound}&provisional=true")).is(400);
    }
    for line in ["GET /v1/scan?branch=gone&at=main", "GET /v1/diff?branch=gone&new=main"] {
        served.client.call(line).is(400);
    }
    let read = served.client.ok("GET /v1/entry?key=k");
    served.client.send("PUT /v1/value?key=other", &[], "1").is(200);
    let resolved =
        served.client.send("POST /v1/resolve?key=k&side=1", &[("If-Match", read.header("etag"))], "");
    assert_eq!(resolved.is(200).json()["resolved"], 1);
}

#[test]
fn a_request_that_cannot_be_parsed_gets_an_error_in_json() {
    let Served { client, .. } = &Served::new();
    let (long_key, many_headers) = ("a".repeat(70_000), ["X: 1"; 101].join("\r\n"));
    let second_request = "X: 1\r\n\r\nGET /\"a\" b HTTP/1.1";
    for (key, headers, status) in [
        (&*long_key, "X: 1", "414"),
        ("a", &many_headers, "431"),
        (&long_key.repeat(8), "X: 1", "431"),
        ("\"a\"", "X: 1", "400"),
        ("a", "no colon", "400"),
        ("a", second_request, "400"),
    ] {
        let answers =
            std::io::read_to_string(client.raw(&format!("GET /v1/value?key={key}"), headers)).unwrap();
        let (head, body) = answers.rsplit("HTTP/1.1 ").next().unwrap().split_once("\r\n\r\n").unwrap();
        assert!(
            head.starts_with(status) && head.contains(&format!("Content-Length: {}", body.len())),
            "{head}"
        );
        assert_eq!(serde_json::from_str::<serde_json::Value>(body).unwrap()["error"], "invalid");
    }
}
