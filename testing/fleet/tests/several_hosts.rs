//! A plan runs phase by phase on separate hosts, survives the loss of one in mid-night, and is judged
//! from the hosts' reports. Here the hosts are folders, and their addresses are on loopback.

mod common;

use std::{
    fs,
    net::TcpStream,
    process::{Child, Command},
    time::SystemTime,
};

use common::{fleet, larch, succeed, wait_until};
use serde_json::Value;
use tokio::net::TcpSocket;

const HOSTS: [&str; 4] = ["yard", "east", "west", "north"];

/// A phase in the background, which a failing test must not leave behind.
struct Running(Child);

impl Running {
    fn start(mut command: Command) -> Running {
        Running(command.spawn().expect("it starts"))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// The sockets never listen. They keep the system from giving the plan's ports to another test.
fn plan(dir: &std::path::Path) -> (Value, Vec<TcpSocket>) {
    let scenario = "--vans 4 --van-links 2 --keys 5000 --edits 200 --workload opaque --night-limit 120";
    let hosts = "--depot-hosts yard --van-hosts east,west --device-hosts north,west";
    let mut command = fleet(dir, &format!("plan {hosts} --dir . {scenario} --devices 2 --device-keys 500"));
    let mut plan: Value = serde_json::from_str(&succeed(command.arg("--larch").arg(larch()))).expect("JSON");
    let mut held = Vec::new();
    for name in HOSTS {
        plan["hosts"][name]["dir"] = name.into();
        for address in plan["hosts"][name]["replicas"].as_object_mut().expect("replicas").values_mut() {
            let port = TcpSocket::new_v4().expect("a socket");
            port.set_reuseaddr(true).expect("a socket");
            port.bind(([127, 0, 0, 1], 0).into()).expect("a free port");
            *address = port.local_addr().expect("an address").to_string().into();
            held.push(port);
        }
    }
    (plan, held)
}

#[test]
fn a_host_that_dies_in_mid_night_carries_on_and_a_stray_write_is_caught() {
    let scratch = tempfile::tempdir().expect("a folder");
    let dir = scratch.path();
    let (plan, _ports) = plan(dir);
    fs::write(dir.join("plan.json"), plan.to_string()).expect("room");
    let phase = |phase: &str, host: &str| fleet(dir, &format!("{phase} plan.json --host {host}"));

    succeed(&mut phase("found", "yard"));
    let founder = Running::start(phase("prepare", "yard"));
    for host in &HOSTS[1..] {
        succeed(&mut phase("prepare", host));
        succeed(&mut phase("day", host));
    }
    drop(founder);

    let at = SystemTime::UNIX_EPOCH.elapsed().expect("a clock").as_secs() + 3;
    let night = |host| Running::start(phase(&format!("night --at {at} --linger 4"), host));
    let mut running = HOSTS.map(night);
    let log = dir.join("west/logs/night-1.jsonl");
    wait_until("bytes flow", || fs::read_to_string(&log).is_ok_and(|log| log.contains("traffic")));
    running[2].0.kill().and_then(|()| running[2].0.wait()).expect("it dies");
    running[2] = night("west");
    assert!(running.iter_mut().all(|night| night.0.wait().expect("it ends").success()));

    let check = || {
        for host in HOSTS {
            fs::write(dir.join(format!("{host}.json")), succeed(&mut phase("report", host))).expect("room");
        }
        fleet(dir, "check plan.json yard.json east.json west.json north.json")
    };
    assert!(succeed(&mut check()).contains("passed"));

    succeed(Command::new(larch()).current_dir(dir).args(["-C", "yard/depot-1", "put", "stray", "value"]));
    let device = |arguments: &[&str]| {
        succeed(Command::new(larch()).current_dir(dir).args(["-C", "north/device-1"]).args(arguments))
    };
    device(&["scope", "add", "parcel/"]);
    let depot = Running::start(phase("prepare", "yard"));
    let address = plan["hosts"]["yard"]["replicas"]["depot-1"].as_str().expect("an address");
    wait_until("the depot listens", || TcpStream::connect(address).is_ok());
    device(&["sync", address]);
    drop(depot);
    let verdict = check().output().expect("it starts");
    assert!(String::from_utf8_lossy(&verdict.stdout).contains("device-1: parcel/"));
    assert_eq!(verdict.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&verdict.stdout).contains("depot-1: stray holds [value], not [absent]"));
}
