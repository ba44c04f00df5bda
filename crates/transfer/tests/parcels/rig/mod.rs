//! Replicas with a shelf and a swarm, joined by shaped connections with real TLS, in paused time.
#![allow(dead_code, clippy::unwrap_used)]

pub mod night;
pub mod wire;

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use larch_net::{Caller, Link};
use larch_store::MemoryDisk;
use larch_transfer::{Parcel, Shelf, Swarm};
use larch_tree::Hash;
use larch_trust::SecretKey;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::{Way, connection};

pub const MB: usize = 1_000_000;

pub fn noise(len: usize, seed: u64) -> Bytes {
    let mut bytes = vec![0; len];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.into()
}

pub fn shelf_on(disk: &MemoryDisk) -> larch_transfer::Result<Shelf> {
    Shelf::open(Arc::new(disk.clone()), Path::new("/parcels"))
}

#[derive(Clone)]
pub struct Replica {
    pub name: String,
    pub disk: MemoryDisk,
    pub shelf: Shelf,
    pub swarm: Swarm,
}

impl Replica {
    /// A depot if the name says so.
    pub fn new(name: &str) -> Replica {
        Replica::on(name, MemoryDisk::new())
    }

    pub fn on(name: &str, disk: MemoryDisk) -> Replica {
        let shelf = shelf_on(&disk).unwrap();
        Replica { name: name.into(), disk, swarm: Swarm::new(shelf.clone(), seed_of(name)), shelf }
    }

    pub fn put(&self, len: usize, seed: u64) -> Parcel {
        self.shelf.put([Ok(noise(len, seed))].into_iter()).unwrap()
    }

    /// Reading checks every piece against the parcel's id.
    pub fn assert_holds(&self, parcel: Parcel) {
        let blocks = self.shelf.blocks(parcel).unwrap();
        assert_eq!(blocks.map(|block| block.unwrap().len() as u64 + 4).sum::<u64>(), parcel.bytes);
    }

    /// Makes the link's peer a source, and answers it.
    pub fn attach(&self, peer: &str, Link { caller, mut incoming, .. }: Link) -> Caller {
        self.swarm.add_peer(peer, peer.starts_with("depot"), caller.clone());
        let (swarm, from) = (self.swarm.clone(), caller.clone());
        tokio::spawn(async move {
            while let Some(request) = incoming.recv().await {
                swarm.answer(&from, request).await;
            }
        });
        caller
    }

    /// Dials `peer`, and returns this end of the link.
    pub async fn dial(&self, peer: &Replica, up: Way, down: Way) -> Caller {
        let (near, far) = links(up, down, seed_of(&format!("{}{}", self.name, peer.name)) / 4).await;
        peer.attach(&self.name, far);
        self.attach(&peer.name, near)
    }

    /// Dials over a link of its own, and returns the way down.
    pub async fn dial_at(&self, peer: &Replica, mbit: f64, round_trip_ms: u64) -> Way {
        let down = Way::new(mbit, round_trip_ms);
        self.dial(peer, Way::new(mbit, round_trip_ms), down.clone()).await;
        down
    }
}

pub async fn links(there: Way, back: Way, seed: u64) -> (Link, Link) {
    let (near, far) = connection(there, back, seed);
    let key = SecretKey::from_seed([1; 32]);
    tokio::try_join!(biased; Link::connect(near, &key), Link::accept(far, &key)).unwrap()
}

fn seed_of(name: &str) -> u64 {
    u64::from_le_bytes(Hash::of(name.as_bytes()).0[..8].try_into().unwrap())
}
