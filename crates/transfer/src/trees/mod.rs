//! Fetching a tree from a peer when no delta leads to it.
//!
//! The receiver keeps a list of *gaps*: ranges in which its own tree may differ from the wanted one. It asks
//! about many gaps at once, and each answer replaces a gap with smaller ones a level further down, until what
//! is left is entries. Those go through the tree's one writer, so the result is canonical whatever the peer
//! sent, and its root hash proves it. A clone is the case of one gap with nothing on the receiver's side.

mod answer;
mod effort;
mod exchange;
mod fetch;
mod fingerprint;
#[cfg(test)]
mod frozen;
mod gap;
mod large;
mod pace;
mod pins;
mod plan;
mod progress;
mod repair;
mod server;
mod shared;
mod shipment;
mod sketch;
mod walk;
mod wire;

pub use fetch::fetch_tree;
pub use pins::{expire_pins, forget_fetches, forget_served};
pub use repair::repair;
pub use server::{FindTree, TreeServer};

/// The channel on which trees are asked for.
pub const TREES: u8 = 2;

/// A tree of up to this many keys is cheaper to fetch again than to pin.
const TINY: u64 = 4096;

fn length(range: &std::ops::Range<u64>) -> u64 {
    range.end - range.start
}

/// Lets one task run for each core, in the order of asking.
fn cores() -> tokio::sync::Semaphore {
    tokio::sync::Semaphore::new(larch_net::cores())
}
