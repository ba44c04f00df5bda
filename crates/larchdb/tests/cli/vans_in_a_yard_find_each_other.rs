//! Discovery, only ever on interfaces inside network namespaces that the test makes.
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use std::process::Command;

use cli_support::{Running, Scratch};

/// Two namespaces, joined by a cable whose ends are both called `yard0`.
struct Yard([String; 2]);

fn ip(line: &str) -> bool {
    Command::new("ip").args(line.split(' ')).output().is_ok_and(|output| output.status.success())
}

impl Yard {
    fn new(test: &str) -> Option<Yard> {
        let yard = Yard([1, 2].map(|side| format!("ls{}-{test}-{side}", std::process::id())));
        if !yard.0.iter().all(|name| ip(&format!("netns add {name}"))) {
            eprintln!("skipped: network namespaces cannot be made here");
            return None;
        }
        assert!(ip(&format!(
            "-n {} link add yard0 type veth peer name yard0 netns {}",
            yard.0[0], yard.0[1]
        )));
        for (name, host) in yard.0.iter().zip(1..) {
            let lines =
                [&format!("address add 192.0.2.{host}/24 dev yard0"), "link set yard0 up", "link set lo up"];
            assert!(lines.iter().all(|line| ip(&format!("-n {name} {line}"))));
        }
        Some(yard)
    }

    /// A server that never gets what the test waits for ends by itself, which fails the test.
    fn serve(&self, side: usize, scratch: &Scratch, dir: &str, arguments: &str) -> Command {
        let mut command = Command::new("ip");
        command.args(["netns", "exec", &self.0[side], "timeout", "120"]);
        command.args(["setpriv", "--pdeathsig", "KILL", env!("CARGO_BIN_EXE_larch"), "-C"]);
        command.arg(scratch.path(dir)).args(["serve", "--json"]).args(arguments.split(' '));
        command
    }

    fn discovering(&self, side: usize, scratch: &Scratch, dir: &str) -> Running {
        Running::of(self.serve(side, scratch, dir, "--listen 0.0.0.0:0 --discover yard0"))
    }
}

impl Drop for Yard {
    fn drop(&mut self) {
        self.0.iter().for_each(|name| _ = ip(&format!("netns delete {name}")));
    }
}

#[test]
fn a_van_gets_mainline_from_a_neighbour_that_it_found_and_a_stranger_is_refused() {
    let Some(yard) = Yard::new("found") else { return };
    let scratch = Scratch::with_depot();
    let (depot, address) = scratch.serve("depot");
    ["van-1", "van-2"].iter().for_each(|van| scratch.add_van(van, &address));
    scratch.ok("-C van-1 put parcel/1 orchard");
    scratch.ok(&format!("-C van-1 sync {address}"));
    drop(depot);
    scratch.ok("init stranger --name depot-9");

    let mut first = yard.discovering(0, &scratch, "van-1");
    let stranger = yard.discovering(1, &scratch, "stranger");
    let event = first.until(|line| line["event"] == "refused" || line["event"] == "connected");
    assert_eq!(event["event"], "refused", "{event}");

    let mut second = yard.discovering(1, &scratch, "van-2");
    assert_eq!(second.until(|line| line["event"] == "connected")["peer"], "van-1");
    second.until(|line| line["event"] == "mainline");
    assert!([first, second, stranger].map(Running::terminate).iter().all(|status| status.success()));
    assert_eq!(scratch.ok("-C van-2 get parcel/1 main"), "orchard");
    scratch.fails(3, "-C stranger get parcel/1 main", "has no key");
}

#[test]
fn an_interface_is_found_by_its_other_name_and_with_a_labelled_address() {
    let Some(yard) = Yard::new("names") else { return };
    let scratch = Scratch::with_depot();
    let (depot, address) = scratch.serve("depot");
    scratch.add_van("van-1", &address);
    drop(depot);
    assert!(ip(&format!("-n {} link property add dev yard0 altname radio", yard.0[0])));
    assert!(ip(&format!("-n {} address flush dev yard0", yard.0[1])));
    assert!(ip(&format!("-n {} address add 192.0.2.2/24 dev yard0 label yard0:1", yard.0[1])));
    let _depot = Running::of(yard.serve(0, &scratch, "depot", "--listen 0.0.0.0:0 --discover radio"));
    yard.discovering(1, &scratch, "van-1").until(|line| line["event"] == "connected");
}

#[test]
fn discovery_that_could_not_work_is_refused() {
    let Some(yard) = Yard::new("refused") else { return };
    let scratch = Scratch::with_depot();
    for (arguments, words) in [
        ("--listen 0.0.0.0:0 --discover yard7", "no network interface"),
        ("--listen 127.0.0.1:0 --discover yard0", "listen on 0.0.0.0"),
        ("--discover yard0", "--listen"),
    ] {
        let output = yard.serve(0, &scratch, "depot", arguments).output().unwrap();
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        assert!(!output.status.success() && said.contains(words), "{arguments}: {said}");
    }
}
