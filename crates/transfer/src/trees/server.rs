//! Answers peers' requests for trees, in turn.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use larch_net::{Caller, Incoming, work};
use larch_store::{Session, Store};
use larch_tree::{Hash, Tree};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{
    TINY, TREES, answer, cores, pins, repair,
    wire::{self, Ask, Request},
};
use crate::{Error, Result};

/// How many of one link's requests may be worked on or be waiting for a core.
const TURNS_OF_A_LINK: usize = 16;

/// Looks up a tree that peers may fetch by its root hash.
pub type FindTree = Arc<dyn Fn(&Session, Hash) -> Option<Tree> + Send + Sync>;

/// The serving end of [`fetch_tree`](super::fetch_tree) and [`repair`](super::repair()).
#[derive(Clone)]
pub struct TreeServer(Arc<Shared>);

struct Shared {
    store: Store,
    find: FindTree,
    cores: Semaphore,
    /// The links that have requests open.
    turns: Mutex<Vec<(Caller, Weak<Semaphore>)>>,
}

impl TreeServer {
    /// Serves the trees that `find` offers, and goes on serving those whose transfer has begun.
    pub fn new(store: Store, find: FindTree) -> TreeServer {
        TreeServer(Arc::new(Shared { store, find, cores: cores(), turns: Mutex::default() }))
    }

    /// Answers one request from the [`TREES`] channel; `now` is in Unix seconds. Spawn a task for each: it waits
    /// for its link's turn and for the peer to take earlier answers, so a slow or greedy peer holds up no other.
    pub async fn answer(&self, request: Incoming, now: u64) {
        let Some(reply) = request.reply else { return };
        let turns = self.turns_of(reply.caller());
        let _turn = turns.acquire().await;
        reply.caller().room_for_answers(TREES).await;
        let _core = self.0.cores.acquire().await;
        if !reply.is_cancelled() {
            let shared = self.0.clone();
            reply.send(
                work(move || shared.respond(&request.body, now)).await.map_err(|error| error.to_string()),
            );
        }
    }

    fn turns_of(&self, link: &Caller) -> Arc<Semaphore> {
        let mut all = self.0.turns.lock();
        all.retain(|(_, turns)| turns.strong_count() > 0);
        all.iter().filter(|(other, _)| other == link).find_map(|(_, turns)| turns.upgrade()).unwrap_or_else(
            || {
                let turns = Arc::new(Semaphore::new(TURNS_OF_A_LINK));
                all.push((link.clone(), Arc::downgrade(&turns)));
                turns
            },
        )
    }
}

impl Shared {
    fn respond(&self, request: &[u8], now: u64) -> Result<Bytes> {
        let Request { root, keep, ask } = wire::decode(request)?;
        let session = self.store.session()?;
        let tree = pins::served(&session, root)?.or_else(|| (self.find)(&session, root));
        let pinned = || {
            let tree = tree.ok_or(Error::NoSuchTree(root))?;
            // A full disk must not stop a replica from handing its data on.
            if (keep || tree.len() > TINY)
                && let Err(error) = pins::keep_serving(&session, tree, now)
            {
                tracing::warn!(%root, %error, "serving a tree without a pin");
            }
            Ok::<_, Error>(tree)
        };
        match ask {
            Ask::Compare(ask) => wire::encode(&answer::compare(&session, pinned()?, ask)?),
            Ask::Part { rank, bytes } => wire::encode(&answer::part(&session, pinned()?, rank, bytes)?),
            Ask::Nodes(paths) => wire::encode(&repair::look_up(&session, tree, &paths)?),
            Ask::Search { paths, from } => wire::encode(&repair::search(&session, &from, &paths)?),
        }
    }
}
