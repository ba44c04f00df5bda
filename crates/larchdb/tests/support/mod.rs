//! A small fleet in one process, on real disks and sockets.
#![allow(dead_code, clippy::unwrap_used)]

pub mod damage;
pub mod frozen;
pub mod members;
pub mod photos;
pub mod read_only;
pub mod unmoved;

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use larchdb::sync::{CloneOptions, Event, Node, ServeOptions, clone_over};
use larchdb::{Bytes, Edit, KeyRange, Replica, Role, Snapshot};

/// A replica that is being served, until this is dropped.
pub struct Served {
    pub address: String,
    pub events: mpsc::Receiver<Event>,
    _runtime: tokio::runtime::Runtime,
}

pub fn serve(replica: &Replica, peers: &[&str]) -> Served {
    let (send, events) = mpsc::channel();
    let name = replica.name().to_owned();
    let observe = move |event| {
        println!("{name}: {event:?}");
        send.send(event).ok();
    };
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let options = ServeOptions {
        listen: Some("127.0.0.1:0".into()),
        peers: peers.iter().map(|it| it.to_string()).collect(),
        discover: None,
    };
    let replica = replica.clone();
    runtime
        .spawn(async move { Node::new(&replica, Arc::new(observe)).unwrap().serve(&options).await.unwrap() });
    let Event::Listening { address } = events.recv().unwrap() else { panic!("it did not listen") };
    Served { address: address.to_string(), events, _runtime: runtime }
}

pub struct Fleet {
    pub depot: Replica,
    pub served: Served,
    pub dir: tempfile::TempDir,
}

impl Fleet {
    pub fn with_keys(count: usize) -> Fleet {
        let dir = tempfile::tempdir().unwrap();
        let depot = Replica::init(dir.path().join("depot-1"), "depot-1").unwrap();
        depot
            .branch("main")
            .unwrap()
            .save((0..count).map(|n| Edit::put(key(n), format!("value {n}"))))
            .unwrap();
        Fleet { served: serve(&depot, &[]), depot, dir }
    }

    /// For tests in which a van makes a bulk change.
    pub fn without_review(self) -> Fleet {
        self.depot.review().set_policy(larchdb::ReviewPolicy::OFF).unwrap();
        self
    }

    pub fn join(&self, name: &str, role: Role) -> Replica {
        let invitation = self.depot.invite(name, role).unwrap();
        Replica::clone_from(
            &self.served.address,
            self.dir.path().join(name),
            &invitation,
            CloneOptions::default(),
        )
        .unwrap()
    }

    pub fn van(&self, name: &str) -> Replica {
        self.join(name, Role::Van)
    }

    /// A van on a disk in memory.
    pub fn van_on(&self, name: &str, disk: &larch_store::MemoryDisk) -> Replica {
        let environment = larchdb::Environment { disk: Arc::new(disk.clone()), ..Default::default() };
        self.van_at(name, environment, "/van".as_ref())
    }

    /// A van with a clock or other surroundings of its own.
    pub fn van_in(&self, name: &str, environment: larchdb::Environment) -> Replica {
        self.van_at(name, environment, &self.dir.path().join(name))
    }

    pub fn van_at(&self, name: &str, environment: larchdb::Environment, dir: &std::path::Path) -> Replica {
        let invitation = self.depot.invite(name, Role::Van).unwrap();
        let connect = async |key| Ok(larch_net::dial(&self.served.address, &key).await?);
        let cloning = clone_over(environment, dir, &invitation, CloneOptions::default(), connect);
        tokio::runtime::Runtime::new().unwrap().block_on(cloning).unwrap()
    }

    pub fn sync(&self, replica: &Replica) -> larchdb::sync::Synced {
        replica.sync(&self.served.address).unwrap()
    }
}

pub fn key(number: usize) -> String {
    format!("parcel/{number:07}")
}

pub fn home(replica: &Replica) -> larchdb::Branch {
    replica.branch(replica.default_branch()).unwrap()
}

/// Saves an edit that must change something, and gives its commit. A serving replica may be the one that seals it.
pub fn commit_edit(branch: &larchdb::Branch, edit: Edit) -> larchdb::CommitId {
    let newest = || branch.snapshot().unwrap().log().unwrap().next().map(|entry| entry.unwrap().id);
    let before = newest();
    branch.save([edit]).unwrap();
    let commit = branch.commit("").unwrap();
    commit.or_else(|| newest().filter(|&id| Some(id) != before)).expect("the edit made a commit")
}

pub fn main_of(replica: &Replica) -> Snapshot {
    replica.snapshot("main").unwrap()
}

pub fn text(snapshot: &Snapshot, key: &str) -> Option<String> {
    snapshot.get(key).unwrap().map(|value| String::from_utf8(value.to_vec()).unwrap())
}

/// Every key that is present or in conflict, with the values of its sides.
pub fn states(snapshot: &Snapshot) -> BTreeMap<Bytes, Vec<Option<Bytes>>> {
    let mut all: BTreeMap<_, _> = snapshot
        .range(KeyRange::ALL)
        .map(Result::unwrap)
        .map(|(key, value)| (key, vec![Some(value)]))
        .collect();
    for conflict in snapshot.conflicts(KeyRange::ALL).map(Result::unwrap) {
        all.insert(conflict.key, conflict.sides.into_iter().map(|side| side.value).collect());
    }
    all
}

/// Waits for something that must happen. The deadline only turns a hang into a failure.
pub fn eventually(what: &str, holds: impl Fn() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < Duration::from_secs(90), "it never happened that {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn copy_dir(from: &std::path::Path, to: &std::path::Path) {
    assert!(std::process::Command::new("cp").arg("-a").arg(from).arg(to).status().unwrap().success());
}

/// A lone depot on a disk in memory, with a clock that stands still.
pub fn in_memory(disk: &larch_store::MemoryDisk) -> Replica {
    let environment = larchdb::Environment {
        disk: Arc::new(disk.clone()),
        clock: Arc::new(|| 1 << 30),
        uptime: Arc::new(|| 0),
        random: Arc::new(|| [7; 32]),
    };
    let dir = std::path::Path::new("/depot");
    Replica::open_in(environment.clone(), dir)
        .or_else(|_| Replica::init_in(environment, dir, "depot-1"))
        .unwrap()
}

/// Bytes that do not compress.
pub fn noise(seed: usize, length: usize) -> Vec<u8> {
    let mut random = larch_workload::Random::new(seed as u64);
    std::iter::repeat_with(|| random.bits().to_le_bytes()).flatten().take(length).collect()
}

/// An address that leads to `target` once, and is cut when so many bytes have gone up or come down.
pub fn cut_after(target: &str, [up, down]: [u64; 2]) -> String {
    use std::net::{Shutdown, TcpListener, TcpStream};
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, far) = (listener.local_addr().unwrap(), TcpStream::connect(target).unwrap());
    let carry = |from: TcpStream, to: TcpStream, bytes| {
        std::io::copy(&mut std::io::Read::take(&from, bytes), &mut &to).ok();
        // What has been passed on still arrives, as it would not after a reset.
        to.shutdown(Shutdown::Write).ok();
        std::io::copy(&mut &from, &mut std::io::sink()).ok();
    };
    std::thread::spawn(move || {
        let (near, _) = listener.accept().unwrap();
        let (from, to) = (near.try_clone().unwrap(), far.try_clone().unwrap());
        std::thread::spawn(move || carry(from, to, up));
        carry(far, near, down);
    });
    address.to_string()
}
