//! Weighing a van's night against one direct delta. The van is the real program, and its bytes are counted at a relay.
#![allow(dead_code, clippy::unwrap_used)]

pub mod commits;
mod meter;
pub mod steps;

use std::io::{Read, copy};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::thread::spawn;

use larch_tree::{MemoryNodes, Tree};
use larch_workload::Workload;
use larchdb::{Edit, Environment, KeyRange, Replica, Settings, Snapshot};

use crate::cli_support::finish_with_peak_mib;
use crate::support::{Fleet, Served, home, main_of, serve};

/// What a night cost a van.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weight {
    /// With TLS and greetings.
    pub bytes: u64,
    /// Of those, what a sync with nothing to do takes.
    pub handshake: u64,
    pub direct: u64,
    pub peak_mib: u64,
}

impl Weight {
    pub fn ratio(self) -> f64 {
        self.bytes.saturating_sub(self.handshake) as f64 / self.direct as f64
    }
}

pub fn fleet_of(workload: Workload) -> Fleet {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot-1"), "depot-1").unwrap();
    home(&depot).save(records(workload)).unwrap();
    depot.integrate().unwrap();
    Fleet { served: serve(&depot, &[]), depot, dir }
}

pub fn records(workload: Workload) -> impl Iterator<Item = Edit> {
    workload.records(0..workload.keys).map(|(key, value)| Edit::put(key, value))
}

pub fn work_a_day(crew: &Replica, workload: Workload, day: u64, edits: u64) {
    let seen = home(crew).snapshot().unwrap();
    let changes = workload.day(0, day, edits as usize, |key| seen.get(key).unwrap().map(Vec::from));
    let edit = |it: larch_workload::Change| Edit { key: it.key.into(), value: it.new.map(Into::into) };
    home(crew).resolving().save(changes.into_iter().map(edit)).unwrap();
}

/// Drops every old version that the replica is free to drop, as it must at full size.
pub fn collect(replica: &Replica) {
    replica.set_settings(&Settings { version_days: 0, ..replica.settings().unwrap() }).unwrap();
    replica.gc().unwrap();
}

pub fn collect_days_later(replica: &Replica, days: u64) {
    let usual = Environment::default();
    let later = (usual.clock)() + days * 24 * 3600;
    let environment = Environment { clock: Arc::new(move || later), ..usual };
    collect(&Replica::open_in(environment, replica.dir()).unwrap());
}

/// A version's contents, apart from any replica, which is then free to drop them.
pub struct Yardstick(MemoryNodes, Tree);

impl Yardstick {
    pub fn at(snapshot: &Snapshot) -> Yardstick {
        let nodes = MemoryNodes::default();
        let tree = copy_of(&nodes, snapshot);
        Yardstick(nodes, tree)
    }

    pub fn direct_bytes(&self, new: &Snapshot) -> u64 {
        let Yardstick(nodes, old) = self;
        delta_bytes(nodes, *old, copy_of(nodes, new))
    }
}

fn delta_bytes(nodes: &MemoryNodes, old: Tree, new: Tree) -> u64 {
    let blocks =
        larch_delta::encode(nodes, old, old.diff(nodes, new, KeyRange::ALL), larch_delta::Effort::Strong);
    blocks.map(|it| it.unwrap().len() as u64).sum()
}

fn copy_of(nodes: &MemoryNodes, snapshot: &Snapshot) -> Tree {
    let entries = snapshot.range(KeyRange::ALL).map(Result::unwrap);
    Tree::EMPTY.apply(nodes, entries.map(|(key, value)| Ok(Edit { key, value: Some(value) }))).unwrap()
}

/// Runs `larch sync` through a relay that hangs up after `most` bytes have come down, and adds to `weight`.
/// True if the sync finished first.
pub fn sync_for(van: &Replica, peer: &Served, most: u64, weight: &mut Weight) -> bool {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, far) = (listener.local_addr().unwrap(), TcpStream::connect(&peer.address).unwrap());
    let relay = spawn(move || {
        let (near, _) = listener.accept().unwrap();
        [&near, &far].iter().for_each(|end| end.set_nodelay(true).unwrap());
        let (mut from, mut to) = (near.try_clone().unwrap(), far.try_clone().unwrap());
        let up = spawn(move || (copy(&mut from, &mut to), to.shutdown(Shutdown::Write)));
        let mut limited = far.take(most);
        copy(&mut limited, &mut &near).ok();
        near.shutdown(Shutdown::Write).ok();
        drop(up.join());
        most - limited.limit()
    });
    let mut sync = Command::new(env!("CARGO_BIN_EXE_larch"));
    sync.arg("-C").arg(van.dir()).args(["sync", &address.to_string()]).stderr(Stdio::null());
    let (status, peak_mib) = finish_with_peak_mib(sync);
    (weight.bytes, weight.peak_mib) = (weight.bytes + relay.join().unwrap(), weight.peak_mib.max(peak_mib));
    status.success()
}

/// Weighs the download of one sync, which must bring the van to the peer's mainline by deltas.
pub fn catch_up(van: &Replica, peer: &Served) -> Weight {
    let (before, [mut night, mut idle]) =
        (Yardstick::at(&home(van).snapshot().unwrap()), [Weight::default(); 2]);
    assert!(sync_for(van, peer, u64::MAX, &mut night));
    let reached = main_of(van);
    assert!(sync_for(van, peer, u64::MAX, &mut idle));
    assert!(van.sync(&peer.address).unwrap().is_same_mainline && reached.root() == main_of(van).root());
    assert_eq!(van.status().unwrap().tree_comparisons, None);
    Weight { handshake: idle.bytes, direct: before.direct_bytes(&reached), ..night }
}
