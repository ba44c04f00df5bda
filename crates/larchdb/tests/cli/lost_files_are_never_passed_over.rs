//! An operator or a failing disk removes, replaces or zeroes a replica's files.
#![allow(clippy::unwrap_used)]

use crate::cli_support;
use crate::support::damage::log_of;

use std::io::{Read, Write};

use cli_support::Scratch;

#[test]
fn a_replica_without_its_head_is_not_overwritten_and_can_be_salvaged() {
    let scratch = Scratch::with_depot();
    scratch.ok("put k v");
    std::fs::remove_file(scratch.path("depot/head")).unwrap();
    for command in ["get k", "verify", "init depot"] {
        scratch.fails(8, command, "larch salvage");
    }
    assert_eq!(scratch.json("salvage")[0]["lost_saves"], false);
    assert_eq!(scratch.ok("get k"), "v");
    scratch.ok("verify");
}

#[test]
fn a_log_with_a_zeroed_end_is_damage_and_salvaging_says_what_it_cost() {
    let scratch = Scratch::with_depot();
    (0..15).for_each(|n| _ = scratch.ok(&format!("put k{n} v")));
    let log = log_of(&scratch.path("depot"));
    let mut bytes = std::fs::read(&log).unwrap();
    let used = bytes.iter().rposition(|byte| *byte != 0).unwrap();
    bytes[used - 2000..].fill(0);
    std::fs::write(&log, bytes).unwrap();
    scratch.fails(8, "verify", "acknowledged");
    assert_eq!(scratch.json("salvage")[0]["lost_saves"], true);
    assert_eq!(scratch.ok("get k0"), "v");
    scratch.ok("verify");
}

#[test]
fn a_server_whose_files_are_gone_is_not_healthy() {
    for script in ["mv depot aside; cp -a copy depot", "rm -r depot/run", "rm depot/segments/*"] {
        let scratch = Scratch::with_depot();
        scratch.ok("backup copy");
        let mut server = scratch.start("serve --listen 127.0.0.1:0 --http 127.0.0.1:0 --json");
        let url = server.until(|line| line["event"] == "http")["url"].as_str().unwrap().to_owned();
        let health = || {
            let address = url.split('/').nth(2).unwrap();
            let (mut socket, mut reply) = (std::net::TcpStream::connect(address).unwrap(), String::new());
            write!(socket, "GET /health HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n").unwrap();
            socket.read_to_string(&mut reply).unwrap();
            reply[9..12].to_owned()
        };
        assert_eq!(health(), "200");
        assert!(scratch.shell(script).status.success());
        assert_eq!(health(), "503", "{script}");
    }
}

#[test]
fn a_bus_error_is_called_a_full_disk() {
    let scratch = Scratch::with_depot();
    // Touching a mapped page past the end of its file raises the same signal.
    let output = scratch.shell(
        "larch -C depot watch 2>said & until grep -qs watching said; do sleep 0.05; done
        truncate -s 0 depot/run/store.lock; wait $!",
    );
    assert_eq!(output.status.code(), Some(9));
    assert!(std::fs::read_to_string(scratch.path("said")).unwrap().contains("the disk is full"));
}

#[test]
fn a_commit_that_is_dropped_as_torn_is_not_dropped_in_silence() {
    let scratch = Scratch::with_depot();
    scratch.ok("put k v");
    let log = log_of(&scratch.path("depot"));
    let mut bytes = std::fs::read(&log).unwrap();
    let used = bytes.iter().rposition(|byte| *byte != 0).unwrap();
    bytes[used - 100..].fill(0);
    std::fs::write(log, bytes).unwrap();
    std::fs::remove_file(scratch.path("depot/acknowledged")).unwrap();
    scratch.fails(3, "get k", "note: the last write before a crash is not whole");
}
