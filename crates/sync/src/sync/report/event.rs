//! What a running node reports.

use std::net::SocketAddr;
use std::sync::Arc;

use larch_tree::Hash;

use crate::MainlineId;

/// Is told of each [`Event`]. It must return quickly.
pub type Observer = Arc<dyn Fn(Event) + Send + Sync>;

/// Something that happened while serving, syncing or cloning.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the fields are named in full")]
pub enum Event {
    /// The node takes connections at this address.
    Listening { address: SocketAddr },
    /// The HTTP API and the status page are served at this URL.
    Http { url: String },
    /// A peer was admitted.
    Connected { peer: String },
    /// Its link closed, after this many bytes each way.
    Disconnected { peer: String, reason: String, sent: u64, received: u64 },
    /// No link could be opened to this address. It is dialled again, and reported again if the reason changes.
    Unreached { address: String, reason: String },
    /// This replica refused a peer or something that it sent, or was refused.
    Refused { reason: String },
    /// This mainline is durable here. It is also reported once at the start.
    Mainline { id: MainlineId, root: Hash, commits: u64 },
    /// The default branch now rests on this mainline.
    Crew { mainline: MainlineId, root: Hash },
    /// Bytes of deltas fetched so far.
    Downloading { done: u64, total: u64 },
    /// Keys of a whole tree fetched so far.
    Copying { done: u64, total: u64 },
    /// Some work failed. A serving node tries it again.
    Failed { task: &'static str, reason: String },
}
