//! Any key and any value up to the limit go in and come out, and bad input saves nothing.
#![cfg(feature = "http")]

use crate::http_support;

use std::io::Write;
use std::net::Shutdown;

use http_support::{Served, status_line};
use larchdb::{MAX_VALUE, Proof};

#[test]
fn odd_keys_reach_the_replica_as_they_are() {
    let Served { replica, client, .. } = &Served::new();
    let keys: [(&str, &[u8]); 5] = [
        ("key=", b""),
        ("key=../tags", b"../tags"),
        ("key=a+b%2B%26", b"a b+&"),
        ("key=%FF%00", b"\xff\0"),
        ("key_base64=+/8=", b"\xfb\xff"),
    ];
    for (query, key) in keys {
        let saved = client.send(&format!("PUT /v1/value?{query}"), &[], key).is(200);
        let version = replica.snapshot("main").unwrap();
        assert_eq!(version.get(key).unwrap().unwrap(), key);
        let read = client.ok(&format!("GET /v1/value?{query}"));
        assert_eq!((&read.body[..], read.header("etag")), (key, saved.header("etag")));
        assert_eq!(read.header("larch-root"), version.root().to_string());

        let proof = client.ok(&format!("GET /v1/proof?{query}")).json();
        let proof =
            base64::Engine::decode(&base64::prelude::BASE64_STANDARD, proof["proof"].as_str().unwrap());
        assert_eq!(
            Proof::from_bytes(&proof.unwrap()).unwrap().check(version.root(), key).unwrap().unwrap(),
            key
        );

        let deleted = client.ok(&format!("DELETE /v1/value?{query}"));
        let absent = client.call(&format!("GET /v1/value?{query}")).is(404);
        assert_eq!(absent.header("larch-root"), deleted.json()["root"]);
    }
}

#[test]
fn the_largest_value_fits_and_a_larger_one_is_refused_unread() {
    let Served { client, .. } = &Served::new();
    let mut value = vec![7; MAX_VALUE];
    client.send("PUT /v1/value?key=big", &[], &value).is(200);
    assert!(client.ok("GET /v1/value?key=big").body == value);

    let unsent = client.raw("PUT /v1/value?key=big", &format!("Content-Length: {}", MAX_VALUE + 1));
    assert!(status_line(&unsent).contains("413"));
    value.push(7);
    let mut chunked = client.raw("PUT /v1/value?key=big", "Transfer-Encoding: chunked");
    chunked.write_all(&[format!("{:x}\r\n", value.len()).as_bytes(), &value].concat()).unwrap();
    assert!(status_line(&chunked).contains("413"));
    client.call(&format!("PUT /v1/value?key={}", "k".repeat(1025))).is(400);
    assert_eq!(client.ok("HEAD /v1/value?key=big").header("content-length"), MAX_VALUE.to_string());
}

#[test]
fn a_body_that_is_cut_or_malformed_saves_nothing() {
    let Served { replica, client, .. } = &Served::new();
    let row = "{\"key\":\"a\",\"value\":\"1\"}\n";
    for (line, length) in [("PUT /v1/value?key=a", 99), ("POST /v1/save", 99), ("POST /v1/import", 99 << 20)]
    {
        let mut socket = client.raw(line, &format!("Content-Length: {length}"));
        socket.write_all(row.as_bytes()).unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        std::io::copy(&mut socket, &mut std::io::sink()).unwrap();
    }
    assert!(client.send("POST /v1/save", &[], format!("{row}nonsense\n")).is(400).text().contains("line 2"));
    assert!(
        client
            .send("POST /v1/import?key=id&format=csv", &[], "id,n\n1,a\n1,b\n")
            .is(400)
            .text()
            .contains("repeated")
    );
    client.send("POST /v1/save?brnch=other", &[], row).is(400);
    client.send("POST /v1/commit", &[], "{\"branch\":\"other\"}").is(400);
    assert!(replica.snapshot("main").unwrap().is_empty());

    assert_eq!(client.send("POST /v1/save", &[], row).is(200).json()["imported"], 1);
    client.call("POST /v1/import?replace=true").is(400);
    client.send("POST /v1/import?replace=true", &[], row.replace("\"a\"", "\"1\"")).is(400);
    client.send("POST /v1/import?replace=true&overwrite=true", &[], row.replace("\"a\"", "\"1\"")).is(200);
    assert_eq!(client.ok("GET /v1/scan").column("key"), ["1"]);
}
