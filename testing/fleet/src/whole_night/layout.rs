//! Who takes part in the night, and the links between them.

use std::{
    fmt,
    net::{Ipv4Addr, SocketAddrV4},
    time::Duration,
};

use super::options::Fleet;

/// A van's link, in Mbit/s each way.
pub const VAN_RATE: f64 = 2.0;
pub const LINKS_OF_A_VAN: usize = 3;
/// A third of the crews are on each: the round trip in ms, and the share of packets lost.
const PATHS: [(u64, f64); 3] = [(50, 0.0), (200, 0.005), (600, 0.01)];
const DEPOT_RATE: f64 = 1_000.0;
const DEPOT_PATH: (u64, f64) = (20, 0.0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Replica {
    Depot(usize),
    Van(usize),
    /// A van that brings the commits of all recorded crews that have one depot and one path.
    Carrier(usize),
}

use Replica::{Carrier, Depot, Van};

impl Replica {
    /// Where it listens, inside the benchmark's own network namespaces.
    pub fn address(self) -> SocketAddrV4 {
        let (subnet, index) = match self {
            Depot(index) => (0, index),
            Van(index) => (1, index),
            Carrier(index) => (2, index),
        };
        SocketAddrV4::new(Ipv4Addr::from_bits(Ipv4Addr::new(10, subnet, 0, 1).to_bits() + index as u32), 7400)
    }
}

impl fmt::Display for Replica {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Depot(index) => write!(f, "depot-{}", index + 1),
            Van(index) => write!(f, "van-{}", index + 1),
            Carrier(index) => write!(f, "carrier-{}", index + 1),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Link {
    pub dialler: Replica,
    pub listener: Replica,
    /// Mbit/s each way.
    pub rate: f64,
    pub round_trip: Duration,
    pub loss: f64,
}

impl Fleet {
    pub fn replicas(&self) -> impl Iterator<Item = Replica> + use<> {
        (0..self.depots).map(Depot).chain((0..self.vans).map(Van)).chain((0..self.carriers()).map(Carrier))
    }

    pub fn carriers(&self) -> usize {
        (self.depots * PATHS.len()).min(self.crews - self.vans)
    }

    /// The replica that brings this crew's commits to a depot.
    pub fn sender_of(&self, crew: usize) -> Replica {
        crew.checked_sub(self.vans).map_or(Van(crew), |recorded| Carrier(recorded % self.carriers()))
    }

    pub fn links(&self) -> Vec<Link> {
        let mut links = Vec::new();
        let mut add = |dialler, listener, rate, (round_trip, loss)| {
            links.push(Link { dialler, listener, rate, round_trip: Duration::from_millis(round_trip), loss });
        };
        let path = |index: usize| PATHS[index % PATHS.len()];
        for depot in 0..self.depots {
            (0..depot).for_each(|earlier| add(Depot(depot), Depot(earlier), DEPOT_RATE, DEPOT_PATH));
        }
        for van in 0..self.vans {
            let next = (van + 1) % self.vans;
            add(Van(van), Depot(van % self.depots), VAN_RATE, path(van));
            add(Van(van), Van(next), VAN_RATE, std::cmp::max_by_key(path(van), path(next), |path| path.0));
        }
        for carrier in 0..self.carriers() {
            let crews = (0..self.crews).filter(|&crew| self.sender_of(crew) == Carrier(carrier)).count();
            add(Carrier(carrier), Depot(carrier / PATHS.len()), VAN_RATE * crews as f64, path(carrier));
        }
        links
    }
}
