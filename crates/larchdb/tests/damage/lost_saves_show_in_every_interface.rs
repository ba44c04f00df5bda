//! The only copies of an unsent save are ruined, and a bundle goes without it.
#![allow(clippy::unwrap_used)]

use larchdb::Replica;

use crate::cli_support::Scratch;
use crate::http_support::Served;
use crate::support::damage::ruin_every_copy;

fn after_losing_a_save() -> Scratch {
    let scratch = Scratch::with_depot();
    scratch.ok("-C depot put lot earlier");
    let (_server, address) = scratch.serve("depot");
    scratch.add_van("van", &address);
    scratch.ok("-C van put lot q7Zp3kW9xL2mV8rT");
    assert!(ruin_every_copy(&scratch.path("van"), b"q7Zp3kW9xL2mV8rT") > 0);
    scratch.fails(8, "-C van bundle create day.bundle", "enter those again");
    scratch
}

#[test]
fn get_is_refused_and_the_rest_are_marked_until_verify() {
    let scratch = after_losing_a_save();
    scratch.fails(8, "-C van get lot", "larch verify");
    assert_eq!(scratch.exits(0, "-C van scan").0, "lot\tearlier\t(provisional)\n");
    for command in ["scan", "count"] {
        assert_eq!(scratch.json(&format!("-C van {command}"))[0]["provisional"], true);
    }
    assert!(scratch.exits(0, "-C van export").1.contains("provisional"));
    scratch.ok("-C van verify");
    assert_eq!(scratch.ok("-C van get lot"), "earlier");
}

#[test]
fn http_refuses_the_key_and_marks_its_range() {
    let scratch = after_losing_a_save();
    let served = Served::of(Replica::open(scratch.path("van")).unwrap(), tempfile::tempdir().unwrap());
    let client = &served.client;
    for route in ["value", "entry"] {
        client.call(&format!("GET /v1/{route}?key=lot")).is(500);
    }
    assert_eq!(client.ok("GET /v1/scan").headers["larch-provisional"], "true");
    for route in ["GET /v1/scan", "GET /v1/count"] {
        assert_eq!(client.ok(route).json()["provisional"], true);
    }
    client.send("PUT /v1/value?key=lot", &[], "again").is(200);
    assert_eq!(client.ok("GET /v1/value?key=lot").body, b"again");
}
