//! ETags give compare-and-swap, on one key or on a whole branch.
#![cfg(feature = "http")]

use crate::http_support;

use http_support::Served;

#[test]
fn racing_increments_all_count() {
    let Served { client, .. } = &Served::new();
    client.send("PUT /v1/value?key=n", &[("If-None-Match", "*")], "0").is(200);
    client.send("PUT /v1/value?key=n", &[("If-None-Match", "*")], "9").is(412);
    let increment = |by_root: bool| {
        let read = client.ok("GET /v1/value?key=n");
        let next = read.text().parse::<u32>().unwrap() + 1;
        let written = if by_root {
            let root = format!("\"{}\"", read.header("larch-root"));
            client.send("POST /v1/save", &[("If-Match", &root)], format!(r#"{{"key":"n","value":"{next}"}}"#))
        } else {
            client.send("PUT /v1/value?key=n", &[("If-Match", read.header("etag"))], next.to_string())
        };
        written.status != 412 && written.is(200).status == 200
    };
    std::thread::scope(|scope| {
        for thread in 0..6 {
            scope.spawn(move || (0..20).for_each(|_| while !increment(thread % 2 == 0) {}));
        }
    });
    assert_eq!(client.ok("GET /v1/value?key=n").text(), "120");
}

#[test]
fn a_keys_tag_ignores_other_keys_and_a_root_does_not() {
    let Served { client, .. } = &Served::new();
    let first = client.send("PUT /v1/value?key=a", &[], "1");
    let (tag, root) = (first.header("etag"), format!("\"{}\"", first.header("larch-root")));
    client.send("PUT /v1/value?key=b", &[("If-Match", &root)], "2").is(200);
    client.send("PUT /v1/value?key=a", &[("If-Match", &root)], "3").is(412);
    client.send("GET /v1/value?key=a", &[("If-None-Match", tag)], "").is(304);
    for (tag, status) in
        [(tag.trim_matches('"'), 400), (&format!("W/{tag}"), 412), ("\"x\"", 412), (tag, 200), ("*", 412)]
    {
        client.send("DELETE /v1/value?key=a", &[("If-Match", tag)], "").is(status);
    }
    client.send("POST /v1/tags?name=t", &[("If-Match", &root)], "").is(400);
}

#[test]
fn a_conflict_shows_in_every_read_and_changes_the_tag() {
    let served = Served::new();
    let client = &served.client;
    served.collide("k", ["one", "two"]);
    let read = client.ok("GET /v1/value?key=k");
    assert_eq!((&*read.text(), read.header("larch-conflict")), ("two", "true"));
    for line in ["entry?key=k", "proof?key=k", "scan", "scan?reverse=true"] {
        assert_eq!(client.ok(&format!("GET /v1/{line}")).json()["conflict"], true);
    }
    assert_eq!(client.ok("GET /v1/conflicts").json()["sides"][0]["value"], "one");

    for vague in [
        "provisional=true",
        "key=k",
        "all=true&side=1",
        "key=k&side=0",
        "key=k&side=3",
        "prefx=z&provisional=true",
    ] {
        client.call(&format!("POST /v1/resolve?{vague}")).is(400);
    }
    // The root is the same with the conflict as without it, so it must not admit a write that would drop a side.
    let root = format!("\"{}\"", read.header("larch-root"));
    client.send("PUT /v1/value?key=k", &[("If-Match", &root)], "three").is(412);
    client.send("POST /v1/save", &[("If-Match", &root)], r#"{"key":"k","value":"three"}"#).is(412);
    let listed = client.ok("GET /v1/conflicts");
    let resolved =
        client.send("POST /v1/resolve?key=k&side=2", &[("If-Match", listed.header("etag"))], "").is(200);
    assert_eq!(resolved.header("etag"), root);
    assert_eq!(client.ok("GET /v1/value?key=k").header("larch-conflict"), "");
    client.send("PUT /v1/value?key=k", &[("If-Match", read.header("etag"))], "three").is(412);
}

#[test]
fn patches_of_different_fields_all_stay() {
    let Served { client, .. } = &Served::new();
    let patch = |headers: &[(&str, &str)], body: &str| client.send("PATCH /v1/value?key=7", headers, body);
    patch(&[], "{}").is(404);
    let first = client.send("PUT /v1/value?key=7", &[], r#"{"area":1.50,"old":1}"#).is(200);
    std::thread::scope(|scope| {
        for field in ["x", "y", "z"] {
            scope.spawn(move || patch(&[], &format!(r#"{{"old":null,"new":{{"{field}":0}}}}"#)).is(200));
        }
    });
    patch(&[("If-Match", first.header("etag"))], r#"{"area":2}"#).is(412);
    for bad in ["", "[]", r#"{"a":1,"a":2}"#, &format!("{}1{}", r#"{"a":"#.repeat(999), "}".repeat(999))] {
        patch(&[], bad).is(400);
    }
    assert_eq!(client.ok("GET /v1/value?key=7").text(), r#"{"area":1.50,"new":{"x":0,"y":0,"z":0}}"#);
}

#[test]
fn a_batch_is_saved_only_if_each_rows_condition_holds() {
    let Served { client, .. } = &Served::new();
    let tag = client.send("PUT /v1/value?key=a", &[], "1").is(200).header("etag").to_owned();
    client.send("PUT /v1/value?key=other", &[], "1").is(200);
    let save = |second: &str| {
        let first = serde_json::json!({"key": "a", "value": "2", "if_match": tag});
        client.send("POST /v1/save", &[], format!("{first}\r\n{{{second},\"value\":\"2\"}}"))
    };
    save(r#""key":"other","if_none_match":"*""#).is(412);
    save(r#""key":"b","if_match":"*""#).is(412);
    for malformed in
        [r#""key":"b","if_match":null"#, r#""key":"b","if_match":"bare""#, r#""key":"b","if_mach":"*""#]
    {
        save(malformed).is(400);
    }
    save(r#""key_base64":"Yg==","if_none_match":"*""#).is(200);
    save(r#""key":"c""#).is(412);
    assert_eq!(client.ok("GET /v1/scan").column("value"), ["2", "2", "1"]);
}

#[test]
fn an_import_takes_a_guard() {
    let served = Served::new();
    let before = served.client.ok("GET /v1/root");
    let import = |row| served.client.send("POST /v1/import", &[("If-Match", before.header("etag"))], row);
    import(r#"{"key":"a","value":"1"}"#).is(200);
    import(r#"{"key":"b","value":"1"}"#).is(412);
}
