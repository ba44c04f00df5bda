//! `serve` goes on whatever becomes of its output, and through a hang-up.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use std::fs::File;
use std::io::{Write, pipe};
use std::process::Stdio;

use cli_support::Scratch;

fn serves_with_log(log: impl Into<Stdio>) {
    let scratch = Scratch::with_depot();
    let mut command = scratch.command("serve --listen 127.0.0.1:0 --json --log trace");
    command.stderr(log);
    let mut server = cli_support::Running::of(command);
    let address = server.until(|line| line["event"] == "listening")["address"].as_str().unwrap().to_owned();
    scratch.add_van("van", &address);
    server.signal("HUP");
    for value in ["1", "2", "3"] {
        scratch.ok(&format!("-C van put key {value}"));
        scratch.ok(&format!("-C van sync {address}"));
    }
    assert_eq!(scratch.ok("get key"), "3");
    assert!(server.terminate().success());
}

#[test]
fn on_a_full_disk() {
    serves_with_log(File::create("/dev/full").unwrap());
}

#[test]
fn into_a_closed_pipe() {
    serves_with_log(pipe().unwrap().1);
}

#[test]
fn into_a_pipe_that_nobody_reads() {
    let (_reader, mut writer) = pipe().unwrap();
    let room = rustix::pipe::fcntl_getpipe_size(&writer).unwrap();
    writer.write_all(&vec![b'\n'; room]).unwrap();
    serves_with_log(writer);
}
