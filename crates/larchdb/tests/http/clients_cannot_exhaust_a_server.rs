//! Clients that read nothing, say nothing or come in crowds cost a server bounded memory, and never its files.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;
use crate::http_support;
use crate::support;

use std::io::{Read, Write};
use std::net::TcpStream;

use cli_support::{Running, Scratch};
use http_support::{Client, status_line};
use larchdb::sync::CloneOptions;
use larchdb::{Replica, Role};
use support::{eventually, home, main_of};

/// A served depot that may have `files` open, with an HTTP client and the address for links.
fn serve(larch: &Scratch, files: u32) -> (Running, Client, String) {
    let token = larch.ok("token");
    let mut server = larch.start_with_files(files, "serve --listen 127.0.0.1:0 --http 127.0.0.1:0 --json");
    let mut event = |name: &str, member: &str| {
        server.until(|line| line["event"] == name)[member].as_str().unwrap().to_owned()
    };
    let (url, address) = (event("http", "url"), event("listening", "address"));
    (server, Client::new(&url, &token), address)
}

#[test]
fn unread_replies_hold_bounded_memory() {
    let larch = Scratch::with_depot();
    let value = Vec::from_iter((0..1_000_000).flat_map(|number| format!("{number:08}").into_bytes()));
    larch.write("value", &value);
    larch.ok("put k --file value");
    for (line, most_mib) in
        [("GET /v1/value?key=k", 300), ("GET /v1/scan", 900), ("GET /v1/entry?key=k", 900)]
    {
        let (server, client, _) = serve(&larch, 1024);
        let unread = Vec::from_iter((0..90).map(|_| client.raw(line, "Connection: close")));
        let statuses = Vec::from_iter(unread.iter().map(status_line));
        assert!(statuses.iter().all(|status| status.contains("200") || status.contains("503")));
        assert!(server.peak_mib() < most_mib, "{line} took {} MiB", server.peak_mib());
        client.ok("GET /v1/scan?prefix=none");
        assert!(client.ok("GET /v1/value?key=k").body == value);
        drop(unread);
        eventually("the room was freed", || client.call(line).status == 200);
    }
}

#[test]
fn silent_connections_and_watches_starve_neither_health_nor_the_store() {
    let larch = Scratch::with_depot();
    let (_server, client, address) = serve(&larch, 256);
    let half_sent = |address: &str, start: &[u8]| {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.write_all(start).map(|()| socket).unwrap()
    };
    let _links = Vec::from_iter((0..260).map(|_| half_sent(&address, &[22])));
    let http = client.url.strip_prefix("http://").unwrap();
    let mut requests = Vec::from_iter((0..260).map(|_| half_sent(http, b"GET /health HTTP/1.1\r\nHost:")));
    client.send("PUT /v1/value?key=k", &[], vec![7; 3 << 20]).is(200);
    client.ok("GET /health");
    // The newest still waits, so the others made way before any time ran out.
    requests[259].write_all(b" x\r\n\r\n").unwrap();
    assert!(status_line(&requests[259]).contains("200"));
    assert!(!matches!(requests[0].read(&mut [0]), Ok(1)));

    let mut watches = Vec::new();
    while watches.last().is_none_or(|(_, status): &(_, String)| status.contains("200")) {
        let socket = client.raw("GET /v1/watch", "Accept: */*");
        let status = status_line(&socket);
        watches.push((socket, status));
    }
    assert!(watches.len() > 8 && watches.last().unwrap().1.contains("503"));
    client.ok("GET /health");
}

#[test]
fn vans_that_outnumber_the_files_take_turns() {
    let larch = Scratch::with_depot();
    let (_server, _, address) = serve(&larch, 112);
    let depot = Replica::open(larch.path("depot")).unwrap();
    let join = |number| {
        let name = format!("van-{number}");
        let invitation = depot.invite(&name, Role::Van).unwrap();
        let van =
            Replica::clone_from(&address, larch.path(&name), &invitation, CloneOptions::default()).unwrap();
        home(&van).put(name, "done").map(|_| van).unwrap()
    };
    let vans = Vec::from_iter((0..6).map(join));
    let _linked = Vec::from_iter(vans.iter().map(|van| support::serve(van, &[&address])));
    eventually("every van had every crew's work", || vans.iter().all(|van| main_of(van).len() == 6));
}

#[test]
fn writes_behind_a_transaction_leave_places_for_reads() {
    let larch = Scratch::with_depot();
    let (_server, client, _) = serve(&larch, 256);
    let depot = Replica::open(larch.path("depot")).unwrap();
    let crowd = |_: &mut larchdb::Transaction| {
        let mut writes = Vec::new();
        // The server asks for a body only once the request has its place.
        while writes.last().is_none_or(|it| status_line(it).contains("100")) {
            if let Some(socket) = writes.last_mut() {
                socket.write_all(b"v").unwrap();
            }
            writes.push(client.raw("PUT /v1/value?key=k", "Content-Length: 1\r\nExpect: 100-continue"));
        }
        assert!(writes.len() > 8);
        client.ok("GET /v1/root");
        Ok::<_, larchdb::Error>(())
    };
    home(&depot).transaction(crowd).unwrap();
}

#[test]
fn checkouts_that_come_at_once_hold_bounded_memory() {
    let larch = Scratch::with_depot();
    let line = Vec::from_iter((0..60).map(|it| format!("[{it}.123456,{it}.654321]"))).join(",");
    let feature = |lot| {
        format!(
            r#"{{"type":"Feature","properties":{{"lot":{lot}}},"geometry":{{"type":"LineString","coordinates":[{line}]}}}}"#
        )
    };
    larch.write("lots.geojsonl", Vec::from_iter((0..5000).map(feature)).join("\n"));
    larch.ok("import lots.geojsonl --key lot");
    let (server, client, _) = serve(&larch, 1024);
    let unread = Vec::from_iter((0..60).map(|_| client.raw("GET /v1/checkout", "Connection: close")));
    assert!(unread.iter().all(|it| status_line(it).contains("200")));
    assert!(server.peak_mib() < 400, "they took {} MiB", server.peak_mib());
}

#[test]
fn a_search_whose_client_may_have_gone_gives_way() {
    let served = http_support::Served::new();
    served.fill(1_000_000);
    assert_gives_way(&served, "GET /v1/find?where=owner%3Dnobody", || ());
}

#[test]
fn a_filtered_list_whose_client_may_have_gone_gives_way() {
    let fleet = support::Fleet::with_keys(1);
    let van = fleet.van("van");
    std::fs::create_dir_all(van.dir()).unwrap();
    let served = http_support::Served::of(van.clone(), tempfile::tempdir().unwrap());
    let districts = std::cell::Cell::new(0);
    assert_gives_way(&served, "GET /v1/conflicts?field=owner", || {
        let district = format!("district-{}", districts.replace(districts.get() + 1));
        for (branch, value) in
            [(home(&van), "mine"), (van.create_branch(&district, "main").unwrap(), "other")]
        {
            branch
                .save((0..50_000).map(|lot| larchdb::Edit::put(format!("{district}/{lot}"), value)))
                .unwrap();
        }
        home(&van).merge(&district).unwrap();
    });
}

/// A server notices a client's going only during a long request, so each try may `lengthen` it.
fn assert_gives_way(served: &http_support::Served, request: &str, lengthen: impl Fn()) {
    let abandon = |_| {
        let socket = served.client.raw(request, "Accept: */*");
        socket.shutdown(std::net::Shutdown::Write).map(|()| socket).unwrap()
    };
    eventually("one was called off", || {
        lengthen();
        let statuses = Vec::from_iter(Vec::from_iter((0..64).map(abandon)).iter().map(status_line));
        statuses.iter().any(|it| it.contains("503"))
    });
    assert!(status_line(&abandon(0)).contains("200"));
}

#[test]
fn unread_checkouts_leave_room_on_the_disk() {
    let (fleet, disk) = (support::Fleet::with_keys(1), larch_store::MemoryDisk::new());
    let van = fleet.van_in(
        "van",
        larchdb::Environment { disk: std::sync::Arc::new(disk.clone()), ..Default::default() },
    );
    let feature =
        format!(r#"{{"geometry":null,"properties":{{"note":"{}"}},"type":"Feature"}}"#, "x".repeat(4000));
    home(&van).save((0..3000).map(|lot| larchdb::Edit::put(format!("lot/{lot}"), feature.clone()))).unwrap();
    std::fs::create_dir_all(van.dir()).unwrap();
    let served = http_support::Served::of(van, tempfile::tempdir().unwrap());
    let (client, line) = (&served.client, "GET /v1/checkout?prefix=lot/");
    let size = client.ok(line).body.len() as u64;
    disk.set_capacity(Some(disk.used_bytes() + size * 3 / 2));
    let unread = std::cell::RefCell::new(None);
    eventually("one has its room", || {
        status_line(unread.borrow_mut().insert(client.raw(line, "Connection: close"))).contains("200")
    });
    client.call(line).is(503);
    drop(unread);
    eventually("the room was freed", || client.call(line).status == 200);
    disk.set_capacity(Some(disk.used_bytes() + size / 2));
    eventually("it is too large alone", || client.call(line).status == 507);
}
