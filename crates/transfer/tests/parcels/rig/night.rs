//! A night: every van fetches the same parcels from one depot, and from its neighbours.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use larch_net::Caller;
use larch_transfer::Parcel;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};

use super::wire::{Channel, Way};
use super::{MB, Replica};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Links {
    /// To the depot only.
    One,
    /// To the depot and two vans in a ring, each at the full rate.
    Three,
    /// To the same three, which share the rate.
    Radio,
    /// To the depot, and to every other van at 100 Mbit/s in all.
    Yard,
}

#[derive(Clone, Copy, Debug)]
pub struct Night {
    pub links: Links,
    pub vans: usize,
    pub bytes: usize,
    pub largest_parcel: usize,
    pub mbit: f64,
    pub round_trip_ms: u64,
    pub loss: f64,
    /// The first van hears nothing for this long, from 10 s into the night.
    pub outage: Duration,
    pub seed: u64,
}

/// Of the worst van, relative to the parcels' bytes and to the time that those need on one link.
#[derive(Debug)]
pub struct Outcome {
    pub time: f64,
    pub download: f64,
    pub upload: f64,
    /// When each van had everything.
    pub seconds: Vec<f64>,
    /// How full the links between vans were in the first 20 s, on average.
    pub early_use: f64,
}

/// Its ends are vans by number, or the depot.
struct Wire {
    van: usize,
    peer: Option<usize>,
    up: Way,
    down: Way,
}

impl Night {
    pub const USUAL: Night = Night {
        links: Links::Three,
        vans: 4,
        bytes: 40 * MB,
        largest_parcel: 8 * MB,
        mbit: 2.0,
        round_trip_ms: 50,
        loss: 0.0,
        outage: Duration::ZERO,
        seed: 7,
    };

    pub async fn run(self) -> Outcome {
        let depot = Replica::new("depot");
        let parcels = self.publish(&depot);
        let names =
            (0..self.vans).map(|i| format!("van-{}", i as u64 + 100 * (self.seed ^ Self::USUAL.seed)));
        let vans = names.map(|name| Replica::new(&name)).collect_vec();
        let wires = self.wires();
        let dial = async |wire: &Wire| {
            vans[wire.van]
                .dial(wire.peer.map_or(&depot, |i| &vans[i]), wire.up.clone(), wire.down.clone())
                .await
        };
        let callers = join_all(wires.iter().map(dial)).await;

        let start = Instant::now();
        let fetching = join_all(vans.iter().map(async |van| {
            try_join_all(parcels.iter().map(|&parcel| van.swarm.fetch(parcel, "depot"))).await.unwrap();
            start.elapsed().as_secs_f64()
        }));
        let early_use = async {
            sleep(Duration::from_secs(20)).await;
            let between = wires.iter().filter(|wire| wire.peer.is_some()).collect_vec();
            let carried: u64 = between.iter().map(|wire| wire.up.carried() + wire.down.carried()).sum();
            carried as f64 * 8e-6 / self.mbit / 40.0 / between.len().max(1) as f64
        };
        let (seconds, early_use, ()) =
            tokio::join!(biased; fetching, early_use, self.cut(&wires, &callers, dial));
        vans.iter().for_each(|van| parcels.iter().for_each(|&parcel| van.assert_holds(parcel)));
        let worst = |sending: bool| {
            let carried = |van| {
                let ways = wires.iter().flat_map(|wire| {
                    let (near, far) = if sending { (&wire.up, &wire.down) } else { (&wire.down, &wire.up) };
                    [(Some(wire.van), near), (wire.peer, far)]
                });
                ways.filter(|(end, _)| *end == Some(van)).map(|(_, way)| way.carried()).sum::<u64>()
            };
            (0..self.vans).map(carried).max().unwrap() as f64 / self.bytes as f64
        };
        let time = seconds.iter().copied().fold(0.0, f64::max) / (self.bytes as f64 * 8e-6 / self.mbit);
        Outcome { time, download: worst(false), upload: worst(true), seconds, early_use }
    }

    fn publish(&self, depot: &Replica) -> Vec<Parcel> {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        let (mut parcels, mut left) = (Vec::new(), self.bytes);
        while left > 0 {
            let len = left.min(random.random_range(7.0..(self.largest_parcel as f64).ln()).exp() as usize);
            parcels.push(depot.put(len, left as u64));
            left -= len;
        }
        parcels
    }

    fn wires(&self) -> Vec<Wire> {
        let shared = if self.links == Links::Yard { 100.0 } else { self.mbit };
        let radios = (0..self.vans).map(|_| (Channel::new(shared), Channel::new(shared))).collect_vec();
        let way = |from: Option<usize>, to: Option<usize>| {
            let own = Way { loss: self.loss, ..Way::new(self.mbit, self.round_trip_ms) };
            let (up, down) = (from.map(|i| radios[i].0.clone()), to.map(|i| radios[i].1.clone()));
            let channels = up.into_iter().chain(down).collect();
            match self.links {
                Links::Radio => Way { channels, ..own },
                Links::Yard if from.and(to).is_some() => Way { channels, ..Way::new(shared, 1) },
                _ => own,
            }
        };
        let neighbours = match self.links {
            Links::One => Vec::new(),
            Links::Three | Links::Radio => (0..self.vans).circular_tuple_windows().collect(),
            Links::Yard => (0..self.vans).cartesian_product(0..self.vans).filter(|(a, b)| a < b).collect(),
        };
        let pairs =
            (0..self.vans).map(|van| (van, None)).chain(neighbours.into_iter().map(|(a, b)| (a, Some(b))));
        pairs
            .map(|(van, peer)| Wire { van, peer, up: way(Some(van), peer), down: way(peer, Some(van)) })
            .collect()
    }

    /// Neither end is told of the outage. Afterwards, links that have given up are dialled again.
    async fn cut(&self, wires: &[Wire], callers: &[Caller], dial: impl AsyncFn(&Wire) -> Caller) {
        let cut = wires.iter().zip(callers).filter(|(wire, _)| wire.van == 0 || wire.peer == Some(0));
        sleep(Duration::from_secs(10)).await;
        for way in cut.clone().flat_map(|(wire, _)| [&wire.up, &wire.down]) {
            way.channels[0].block(self.outage);
        }
        sleep(self.outage).await;
        join_all(cut.filter(|(_, caller)| caller.is_closed()).map(|(wire, _)| dial(wire))).await;
    }
}
