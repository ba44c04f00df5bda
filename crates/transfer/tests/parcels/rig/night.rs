//! A night: every van fetches the same parcels from one depot, and from its neighbours in a ring.

use futures::future::{join_all, try_join_all};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use super::Replica;
use super::wire::{Channel, Way};

const MBIT: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Links {
    /// To the depot only.
    One,
    /// To the depot and two vans, each at the full rate.
    Three,
    /// To the same three, which share the rate.
    Radio,
}

#[derive(Clone, Copy, Debug)]
pub struct Night {
    pub links: Links,
    pub vans: usize,
    pub bytes: usize,
    pub largest_parcel: usize,
    pub round_trip_ms: u64,
    pub loss: f64,
}

/// Of the worst van, relative to the parcels' bytes and to the time that those need on one link.
#[derive(Debug)]
pub struct Outcome {
    pub time: f64,
    pub download: f64,
    pub upload: f64,
}

impl Night {
    pub async fn run(self) -> Outcome {
        let depot = Replica::new("depot");
        let mut random = ChaCha8Rng::seed_from_u64(7);
        let (mut parcels, mut left) = (Vec::new(), self.bytes);
        while left > 0 {
            let len = left.min(random.random_range(7.0..(self.largest_parcel as f64).ln()).exp() as usize);
            parcels.push(depot.put(len, left as u64));
            left -= len;
        }
        let vans: Vec<_> = (0..self.vans).map(|i| Replica::new(&format!("van-{i}"))).collect();
        let radios: Vec<_> = vans.iter().map(|_| (Channel::new(MBIT), Channel::new(MBIT))).collect();
        let way = |from: Option<usize>, to: Option<usize>| {
            let mut way = Way { loss: self.loss, ..Way::new(MBIT, self.round_trip_ms) };
            if self.links == Links::Radio {
                let (up, down) = (from.map(|i| radios[i].0.clone()), to.map(|i| radios[i].1.clone()));
                way.channels = up.into_iter().chain(down).collect();
            }
            (from, to, way)
        };
        let ring =
            (0..self.vans).filter(|_| self.links != Links::One).map(|i| (i, Some((i + 1) % self.vans)));
        let pairs = (0..self.vans).map(|i| (i, None)).chain(ring);
        let ways: Vec<_> = pairs.map(|(van, peer)| [way(Some(van), peer), way(peer, Some(van))]).collect();
        let replica = |i: &Option<usize>| i.map_or(&depot, |i| &vans[i]);
        let dials = ways.iter().map(|[(van, peer, up), (_, _, down)]| {
            replica(van).dial(replica(peer), up.clone(), down.clone())
        });
        join_all(dials).await;

        let start = Instant::now();
        let fetches =
            vans.iter().flat_map(|van| parcels.iter().map(|&parcel| van.swarm.fetch(parcel, "depot")));
        try_join_all(fetches).await.unwrap();
        vans.iter().for_each(|van| parcels.iter().for_each(|&parcel| van.assert_holds(parcel)));
        let worst = |sending: bool| {
            let of = |van| {
                ways.iter()
                    .flatten()
                    .filter(move |(from, to, _)| *if sending { from } else { to } == Some(van))
            };
            let most = (0..self.vans).map(|van| of(van).map(|(_, _, way)| way.carried()).sum::<u64>()).max();
            most.unwrap() as f64 / self.bytes as f64
        };
        let time = start.elapsed().as_secs_f64() / (self.bytes as f64 * 8e-6 / MBIT);
        Outcome { time, download: worst(false), upload: worst(true) }
    }
}
