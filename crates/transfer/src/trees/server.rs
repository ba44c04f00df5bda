//! Answers peers' requests for trees, in turn.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use larch_net::{Caller, Incoming, work};
use larch_store::{Session, Store};
use larch_tree::{Hash, Tree};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::Instant};

use super::{
    TINY, TREES, answer, cores,
    effort::SpareCores,
    pins, repair,
    shared::SharedBlocks,
    wire::{self, Ask, Request},
};
use crate::{Error, Result};

/// How many of one link's requests may be worked on, or be waiting for a core or for the link.
const TURNS_OF_A_LINK: usize = 16;

/// Looks up a tree that peers may fetch by its root hash.
pub type FindTree = Arc<dyn Fn(&Session, Hash) -> Option<Tree> + Send + Sync>;

/// The serving end of [`fetch_tree`](super::fetch_tree) and [`repair`](super::repair()).
#[derive(Clone)]
pub struct TreeServer(Arc<Shared>);

struct Shared {
    store: Store,
    find: FindTree,
    /// Whether it also serves trees that any peer has begun to fetch.
    serves_pinned: bool,
    /// Whether it searches the whole store for the nodes that a repair needs.
    searches: bool,
    cores: Arc<Semaphore>,
    spare_cores: SpareCores,
    blocks: Arc<SharedBlocks>,
    /// The links that have requests open.
    askers: Mutex<Vec<(Caller, Weak<Asker>)>>,
}

/// What the open requests of one link share.
struct Asker {
    turns: Semaphore,
    /// Keeps finished replies in order while they wait for the link.
    queue: tokio::sync::Mutex<()>,
    /// How long its last reply waited for the link.
    last_wait: Mutex<Duration>,
}

impl TreeServer {
    /// Serves the trees that `find` offers, and goes on serving those whose transfer has begun.
    pub fn new(store: Store, find: FindTree) -> TreeServer {
        TreeServer(Arc::new(Shared {
            blocks: SharedBlocks::within(store.options().cache_bytes).into(),
            store,
            find,
            serves_pinned: true,
            searches: true,
            cores: cores().into(),
            spare_cores: SpareCores::among(larch_net::cores()),
            askers: Mutex::default(),
        }))
    }

    /// A server on the same cores, for just the trees that `find` offers. Unless it `searches` for the nodes that a
    /// repair needs, it gives nothing of any other.
    pub fn only(&self, find: FindTree, searches: bool) -> TreeServer {
        let (store, cores) = (self.0.store.clone(), self.0.cores.clone());
        TreeServer(Arc::new(Shared {
            store,
            find,
            serves_pinned: false,
            searches,
            cores,
            spare_cores: self.0.spare_cores.clone(),
            blocks: self.0.blocks.clone(),
            askers: Mutex::default(),
        }))
    }

    /// Answers one request of `peer` on the [`TREES`] channel; `now` is in Unix seconds. Spawn a task for each: it waits
    /// for its link's turn and for the peer to take earlier answers, so a slow or greedy peer holds up no other.
    pub async fn answer(&self, peer: &str, request: Incoming, now: u64) {
        let Some(reply) = request.reply else { return };
        let asker = self.asker_on(reply.caller());
        let _turn = asker.turns.acquire().await;
        let core = self.0.cores.acquire().await;
        if reply.is_cancelled() {
            return;
        }
        let (shared, peer, last_wait) = (self.0.clone(), peer.to_owned(), *asker.last_wait.lock());
        let answer = work(move || shared.respond(&peer, &request.body, last_wait, now)).await;
        drop(core);
        // Each reply that leaves frees one turn, so the link has others in hand while the next is encoded.
        let ready = Instant::now();
        let _first = asker.queue.lock().await;
        reply.caller().room_for_answers(TREES).await;
        *asker.last_wait.lock() = ready.elapsed();
        reply.send(answer.map_err(|error| error.to_string()));
    }

    /// Pins the large ones among trees that `peer` will fetch one after another, however long the first take.
    pub fn keep_for(&self, peer: &str, roots: &[Hash], now: u64) -> Result<()> {
        let session = self.0.store.session()?;
        let trees = roots.iter().filter_map(|&root| (self.0.find)(&session, root));
        trees.filter(|tree| tree.len() > TINY).for_each(|tree| pin(&session, peer, tree, now));
        Ok(())
    }

    fn asker_on(&self, link: &Caller) -> Arc<Asker> {
        let mut all = self.0.askers.lock();
        all.retain(|(_, asker)| asker.strong_count() > 0);
        all.iter().filter(|(other, _)| other == link).find_map(|(_, asker)| asker.upgrade()).unwrap_or_else(
            || {
                let asker = Arc::new(Asker {
                    turns: Semaphore::new(TURNS_OF_A_LINK),
                    queue: Default::default(),
                    last_wait: Mutex::default(),
                });
                all.push((link.clone(), Arc::downgrade(&asker)));
                asker
            },
        )
    }
}

impl Shared {
    fn respond(&self, peer: &str, request: &[u8], last_wait: Duration, now: u64) -> Result<Bytes> {
        let Request { root, keep, ask } = wire::decode(request)?;
        let session = self.store.session()?;
        let tree = pins::served(&session, root)?
            .filter(|_| self.serves_pinned)
            .or_else(|| (self.find)(&session, root));
        let pinned = || {
            let tree = tree.ok_or(Error::NoSuchTree(root))?;
            if self.serves_pinned && (keep || tree.len() > TINY) {
                pin(&session, peer, tree, now);
            }
            Ok::<_, Error>(tree)
        };
        match ask {
            Ask::Compare(ask) => {
                let (effort, _core) = self.spare_cores.grant(ask.wish, last_wait);
                wire::encode(&answer::compare(&session, pinned()?, ask, effort, &self.blocks)?)
            }
            Ask::Part { rank, bytes } => wire::encode(&answer::part(&session, pinned()?, rank, bytes)?),
            Ask::Nodes(paths) if !self.searches => wire::encode(&repair::look_in(&session, tree, &paths)?),
            Ask::Search { paths, .. } if !self.searches => {
                wire::encode(&(repair::look_in(&session, tree, &paths)?, None::<Bytes>))
            }
            Ask::Nodes(paths) => wire::encode(&repair::look_up(&session, tree, &paths)?),
            Ask::Search { paths, from } => wire::encode(&repair::search(&session, &from, &paths)?),
        }
    }
}

/// A full disk must not stop a replica from handing its data on.
fn pin(session: &Session, peer: &str, tree: Tree, now: u64) {
    if let Err(error) = pins::keep_serving(session, peer, tree, now) {
        tracing::debug!(root = %tree.hash(), %error, "serving a tree without a pin");
    }
}
