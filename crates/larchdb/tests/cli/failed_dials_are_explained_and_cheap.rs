//! A server says why it has no link, and does not keep dialling a peer that is paused.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;

use crate::cli_support::Scratch;
use crate::support::eventually;

/// Gives its address, and word of each call that it has answered.
fn stand_in(answer: impl Fn(TcpStream) + Send + 'static) -> (String, mpsc::Receiver<()>) {
    let (listener, (called, calls)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || listener.incoming().flatten().map(answer).try_for_each(|()| called.send(())));
    (address, calls)
}

fn portal() -> (String, mpsc::Receiver<()>) {
    stand_in(|mut caller| {
        _ = caller.read(&mut [0; 4096]);
        _ = caller.write_all(b"HTTP/1.1 200 OK\r\n\r\n<p>Sign in");
    })
}

fn relay_to(address: String) -> (String, mpsc::Receiver<()>) {
    stand_in(move |caller| {
        let called = TcpStream::connect(&address).unwrap();
        for ends in [[&caller, &called], [&called, &caller]] {
            let [mut from, mut to] = ends.map(|end| end.try_clone().unwrap());
            thread::spawn(move || (std::io::copy(&mut from, &mut to), to.shutdown(Shutdown::Write)));
        }
    })
}

#[test]
fn the_log_status_and_wait_all_name_a_portal() {
    let (larch, (portal, _calls)) = (Scratch::with_depot(), portal());
    let (_depot, address) = larch.serve("depot");
    larch.add_van("van", &address);
    larch.ok("-C van put k 1");
    let mut van = larch.start(&format!("-C van serve --json --peer {portal}"));
    let logged = van.until(|line| line["event"] == "unreached");
    let reason = logged["reason"].as_str().unwrap();
    assert!(reason.contains(&portal) && reason.contains("sign-in page"), "{reason}");
    eventually("status gave the reason", || larch.ok("-C van status").contains(reason));
    larch.fails(11, "-C van wait --delivered --timeout 0", reason);
}

#[test]
fn a_paused_peer_is_dialled_once_and_linked_when_it_resumes() {
    let larch = Scratch::with_depot();
    let (depot, address) = larch.serve("depot");
    larch.add_van("van", &address);
    drop(depot);
    larch.ok("pause");
    let (_depot, address) = larch.serve("depot");
    // The portal's calls stand in for a clock: 0.2 dialled a paused peer just as often.
    let ((relay, calls), (portal, ticks)) = (relay_to(address), portal());
    let mut van = larch.start(&format!("-C van serve --json --peer {relay},{portal}"));
    assert_eq!(ticks.iter().take(5).count(), 5);
    assert_eq!(calls.try_iter().count(), 1);
    eventually("status said so", || larch.ok("-C van status").contains("paused"));
    larch.ok("resume");
    van.until(|line| line["event"] == "connected");
    eventually("the reasons went", || !larch.ok("-C van status").contains(&portal));
}
