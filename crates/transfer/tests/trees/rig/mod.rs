//! Two replicas and a link between them.

mod pipe;

use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use larch_net::{Caller, Link};
use larch_store::{Batch, Disk, MemoryDisk, Record, Session, Store};
use larch_transfer::{Result, TREES, TreeServer, fetch_tree};
use larch_tree::{Edit, Hash, KeyRange, Tree};
use larch_workload::{Kind, Random, Workload};
pub use pipe::Shape;
use tokio::time::Instant;

pub const NOW: u64 = 1_800_000_000;
pub const ROUND_TRIP: Duration = Duration::from_millis(600);

/// A store whose record `head` holds the trees that it offers.
#[derive(Clone)]
pub struct Replica {
    pub disk: MemoryDisk,
    pub store: Store,
}

/// What one fetch took.
#[derive(Debug)]
pub struct Cost {
    pub bytes: u64,
    pub time: Duration,
}

impl Cost {
    pub fn round_trips(&self) -> u64 {
        self.time.div_duration_f64(ROUND_TRIP).round() as u64
    }
}

impl Replica {
    pub fn new() -> Replica {
        let disk = MemoryDisk::new();
        Replica { store: Store::create(shared(&disk), Path::new("/store")).unwrap(), disk }
    }

    pub fn with(edits: impl IntoIterator<Item = Edit>) -> Replica {
        let replica = Replica::new();
        replica.edit(edits);
        replica
    }

    pub fn open(disk: MemoryDisk) -> Replica {
        Replica { store: Store::open(shared(&disk), Path::new("/store")).unwrap(), disk }
    }

    pub fn copy(&self) -> Replica {
        Replica::open(self.disk.copy())
    }

    pub fn head(&self) -> Tree {
        head(&self.store.session().unwrap())
    }

    pub fn edit(&self, edits: impl IntoIterator<Item = Edit>) -> Tree {
        let session = self.store.session().unwrap();
        let tree = head(&session).apply(&session, edits.into_iter().map(Ok)).unwrap();
        set_head(&session, tree).unwrap();
        tree
    }

    /// Applies a crew's day, and returns its raw bytes.
    pub fn work_a_day(&self, workload: Workload, night: u64, edits: usize) -> u64 {
        let (session, tree) = (self.store.session().unwrap(), self.head());
        let day = workload.day(0, night, edits, |key| tree.get(&session, key).unwrap().map(Vec::from));
        let raw = larch_workload::raw_bytes(&day);
        self.edit(
            day.into_iter().map(|change| Edit { key: change.key.into(), value: change.new.map(Bytes::from) }),
        );
        raw
    }

    pub fn contents(&self) -> BTreeMap<Bytes, Bytes> {
        self.head().range(&self.store.session().unwrap(), KeyRange::ALL).map(|entry| entry.unwrap()).collect()
    }

    pub fn pins(&self) -> usize {
        self.store.session().unwrap().scan(b"pin/").count()
    }

    pub fn server(&self) -> TreeServer {
        let find = |session: &Session, hash| Some(head(session)).filter(|tree| tree.hash() == hash);
        TreeServer::new(self.store.clone(), Arc::new(find))
    }

    pub fn connect(&self, shape: Shape) -> Caller {
        serve(self.server(), shape)
    }

    /// Fetches `wanted` and makes it the head.
    pub async fn fetch(&self, peer: &Caller, wanted: Hash) -> Result<()> {
        let have = head(&self.store.session()?);
        let (session, tree) = fetch_tree(&self.store, peer, wanted, have, NOW, &|_, _| {}).await?;
        assert_eq!(tree.hash(), wanted);
        Ok(set_head(&session, tree)?)
    }

    /// Fetches the head of `from` over a new link, and says whether that finished and what it took.
    pub async fn try_pull(&self, from: &Replica, shape: Shape) -> (Result<()>, Cost) {
        let (peer, started) = (from.connect(shape), Instant::now());
        let result = self.fetch(&peer, from.head().hash()).await;
        let traffic = peer.traffic();
        peer.close();
        (result, Cost { bytes: traffic.sent + traffic.received, time: started.elapsed() })
    }

    pub async fn pull(&self, from: &Replica) -> Cost {
        let (result, cost) = self.try_pull(from, Shape::default()).await;
        result.unwrap();
        cost
    }

    pub fn assert_holds_the_same_as(&self, other: &Replica) {
        assert_eq!(self.store.verify().unwrap().damaged.len(), 0);
        assert!(self.contents() == other.contents());
    }
}

pub fn head(session: &Session) -> Tree {
    session.get(b"head").unwrap().map_or(Tree::EMPTY, |record| record.trees[0])
}

pub fn set_head(session: &Session, tree: Tree) -> larch_store::Result<()> {
    let mut batch = Batch::default();
    batch.set(b"head", Record { trees: vec![tree], data: Bytes::new() });
    session.commit(batch)
}

fn shared(disk: &MemoryDisk) -> Arc<dyn Disk> {
    Arc::new(disk.clone())
}

/// A link to `server`.
pub fn serve(server: TreeServer, shape: Shape) -> Caller {
    serve_to("van".into(), server, shape)
}

/// A link to `server`, which knows the near end by `name`.
pub fn serve_to(name: String, server: TreeServer, shape: Shape) -> Caller {
    let (caller, mut far) = link(shape);
    tokio::spawn(async move {
        while let Some(request) = far.incoming.recv().await {
            let (server, name) = (server.clone(), name.clone());
            tokio::spawn(async move { server.answer(&name, request, NOW).await });
        }
    });
    caller
}

/// A link to `peer` on which every request and its reply pass through `alter`.
pub fn through(peer: Caller, mut alter: impl FnMut(&Bytes, Bytes) -> Bytes + Send + 'static) -> Caller {
    let (caller, mut far) = link(Shape::default());
    tokio::spawn(async move {
        while let Some(request) = far.incoming.recv().await {
            let reply = peer.call(TREES, request.body.clone()).await.map_err(|error| error.to_string());
            request.reply.unwrap().send(reply.map(|reply| alter(&request.body, reply)));
        }
        peer.close();
    });
    caller
}

fn link(shape: Shape) -> (Caller, Link) {
    let key = larch_trust::SecretKey::from_seed([1; 32]).public();
    let (near, far) = shape.pipe();
    let Link { caller, mut incoming, .. } = Link::over(near, key);
    tokio::spawn(async move { while incoming.recv().await.is_some() {} });
    (caller, Link::over(far, key))
}

pub fn workload(kind: Kind, keys: u64) -> (Workload, Replica) {
    let workload = Workload::new(kind, keys, 1);
    (workload, Replica::with(workload.records(0..keys).map(|(key, value)| put(key, value))))
}

pub fn put(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Edit {
    Edit { key: key.into(), value: Some(value.into()) }
}

pub fn noise(random: &mut Random, length: u64) -> Vec<u8> {
    std::iter::repeat_with(|| random.bits().to_le_bytes()).flatten().take(length as usize).collect()
}

/// `bytes` with a few of them changed, dropped or added, most often near the start where the counts are.
pub fn mutate(random: &mut Random, bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    for _ in 0..=random.below(3) {
        let reach = random.pick(&[8, 48, 200, u64::MAX]).min(bytes.len() as u64);
        let at = random.below(reach.max(1)) as usize;
        match random.below(8) {
            _ if bytes.is_empty() => bytes.push(0),
            0 => bytes.truncate(at),
            1 => drop(bytes.splice(at..=at, [0xff; 9].into_iter().chain([1]))),
            2 => drop(bytes.remove(at)),
            3 => bytes[at] = 0,
            _ => bytes[at] ^= 1 << random.below(8),
        }
    }
    bytes.into()
}
