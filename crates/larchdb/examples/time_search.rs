//! Times indexes and searches on generated parcels, and checks each answer against the generator.
//!
//! `time_search DIR streets|random KEYS [day EDITS]`
//!
//! It makes a depot in `DIR` if there is none. With `day` it only prints a crew's edits as JSON Lines.

use std::fs::File;
use std::path::Path;
use std::time::Instant;

use larch_workload::Random;
use larchdb::{Bounds, Edit, KeyRange, Query, Replica, Subject};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// A lot is about 25 m square, in ten-millionths of a degree.
const LOT: u64 = 2500;
/// A street has two rows of 10 to 80 lots, and a town's streets are numbered in no order.
const LOTS_ACROSS: u64 = 120;
const LOTS_IN_A_TOWN: u64 = LOTS_ACROSS * 128;
const QUERIES: u64 = 300;

#[derive(Clone, Copy)]
struct Parcels {
    count: u64,
    is_random: bool,
}

/// A shuffle of the numbers below `count`.
fn shuffled(mut number: u64, count: u64) -> u64 {
    let bits = count.next_power_of_two().ilog2().max(2);
    loop {
        for _ in 0..3 {
            number = number.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(7) % (1 << bits);
            number ^= number >> (bits / 2);
        }
        if number < count {
            return number;
        }
    }
}

impl Parcels {
    fn key(self, rank: u64) -> String {
        let step = u64::MAX / self.count;
        let mut random = Random::new(rank);
        match self.is_random {
            true => format!("{:016x}{:016x}", rank * step + random.below(step), random.bits()),
            false => format!("{:06}-{:05}", rank / LOTS_IN_A_TOWN, rank % LOTS_IN_A_TOWN),
        }
    }

    /// The south-west corner of the lot.
    fn corner(self, rank: u64) -> [u64; 2] {
        let lot = if self.is_random { shuffled(rank, self.count) } else { rank };
        let (town, lot) = (lot / LOTS_IN_A_TOWN, lot % LOTS_IN_A_TOWN);
        let (block, lot) = (lot / (LOTS_ACROSS * 2), lot % (LOTS_ACROSS * 2));
        // Each block of lots is two streets, which lie apart.
        let length = 10 + Random::new(town).below(71);
        let row = shuffled((block + u64::from(lot / 2 >= length) * 17) % 64, 64) * 2 + lot % 2;
        let side = self.count.div_ceil(LOTS_IN_A_TOWN).isqrt() + 1;
        let town = shuffled(town, side * side);
        [10_000_000 + (town % side * 200 + lot / 2) * LOT, 400_000_000 + (town / side * 200 + row) * LOT]
    }

    fn owner(self, rank: u64) -> String {
        format!("owner {}", Random::new(!rank).below(self.count / 2 + 1))
    }

    fn value(self, rank: u64, moved: u64, usage: &str) -> String {
        let ([x, y], mut random) = (self.corner(rank), Random::new(rank));
        let mut corners = [[0, 0], [2300, 0], [2300, 2300], [0, 2300]]
            .map(|[across, up]| [x + across, y + up].map(|it| it + random.below(100)));
        corners[2][0] += moved;
        let degrees = |it: u64| format!("{}.{:07}", it / 10_000_000, it % 10_000_000);
        let ring = [0, 1, 2, 3, 0].map(|at| format!("[{}]", corners[at].map(degrees).join(","))).join(",");
        format!(
            r#"{{"geometry":{{"coordinates":[[{ring}]],"type":"Polygon"}},"properties":{{"owner":"{}","use":"{usage}"}},"type":"Feature"}}"#,
            self.owner(rank)
        )
    }

    fn load(self, dir: &Path) -> Result<()> {
        let depot = Replica::init(dir, "depot-1")?;
        let edit = |rank| Ok(Edit::put(self.key(rank), self.value(rank, 0, "house")));
        let some = |first: u64| {
            (first..self.count.min(first + 200_000)).into_par_iter().map(edit).collect::<Vec<_>>()
        };
        depot.branch("main")?.import((0..self.count).step_by(200_000).flat_map(some))?;
        Ok(depot.integrate().map(drop)?)
    }

    /// One edit in five moves a corner, by up to 2 m.
    fn print_day(self, edits: u64) {
        let mut random = Random::new(edits);
        for edit in 0..edits {
            let rank = random.below(self.count);
            let value = if edit % 5 == 0 {
                self.value(rank, random.below(200), "house")
            } else {
                self.value(rank, 0, "shop")
            };
            println!("{}", serde_json::json!({"key": self.key(rank), "value": value}));
        }
    }

    fn query(self, kind: &str, rank: u64) -> Result<Query> {
        let [x, y] = self.corner(rank).map(|it| (it + LOT / 2) as f64 / 1e7);
        let half = if kind == "box" { 0.0025 } else { 0.0 };
        Ok(match kind {
            "field" => Query { area: None, fields: vec![("owner".into(), self.owner(rank))] },
            _ => Query {
                area: Some(Bounds::new([x - half, y - half, x + half, y + half])?),
                fields: Vec::new(),
            },
        })
    }

    /// A `cold` search has nothing in the page cache, and a `fresh` one has also just opened its replica.
    fn time(self, dir: &Path, kind: &str, state: &str) -> Result<()> {
        let (mut times, mut matches, mut replica) = (Vec::new(), 0, Replica::open(dir)?);
        for round in 0..QUERIES * if state == "warm" { 2 } else { 1 } {
            let rank = Random::new(round % QUERIES + kind.len() as u64 * QUERIES).below(self.count);
            if state == "fresh" {
                drop(replica);
                replica = Replica::open(dir)?;
            }
            if state != "warm" {
                for file in dir.join("segments").read_dir()? {
                    rustix::fs::fadvise(File::open(file?.path())?, 0, None, rustix::fs::Advice::DontNeed)?;
                }
            }
            let (query, version) = (self.query(kind, rank)?, replica.snapshot("main")?);
            let started = Instant::now();
            let found = replica.find(&version, query, KeyRange::ALL)?;
            let keys = found.matches().map(|it| Ok(it?.key)).collect::<Result<Vec<_>>>()?;
            times.push(started.elapsed().as_secs_f64() * 1e3);
            assert!(found.unindexed().is_none() && keys.contains(&self.key(rank).into()));
            assert!(kind != "point" || keys.len() == 1);
            matches += keys.len();
        }
        let (matches, mut times) = (matches / times.len(), times.split_off(times.len() - QUERIES as usize));
        times.sort_by(f64::total_cmp);
        let [median, slow] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        println!("{kind}, {state}: median {median:.2} ms, 99th percentile {slow:.2} ms, {matches} found");
        Ok(())
    }
}

/// Since the last call.
fn peak_mb() -> Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    _ = std::fs::write("/proc/self/clear_refs", "5");
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).ok_or("no peak is known")?;
    Ok(line.trim().trim_end_matches(" kB").parse::<u64>()? * 1024 / 1_000_000)
}

fn main() -> Result<()> {
    let [_, dir, shape, keys, rest @ ..] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: time_search DIR streets|random KEYS [day EDITS]".into());
    };
    let (dir, parcels) = (Path::new(dir), Parcels { count: keys.parse()?, is_random: shape == "random" });
    if let [_, edits] = rest {
        parcels.print_day(edits.parse()?);
        return Ok(());
    } else if !dir.exists() {
        // The next run then measures only the indexes' memory.
        parcels.load(dir)?;
        println!("loaded; run it again to time the indexes");
        return Ok(());
    }
    for subject in [Subject::Place, Subject::Field("owner".into())] {
        let (replica, started) = (Replica::open(dir)?, Instant::now());
        let bytes = replica.indexes().add(subject.clone(), KeyRange::ALL, |_| Ok(()))?.bytes;
        let (seconds, each) = (started.elapsed().as_secs_f64(), bytes as f64 / parcels.count as f64);
        println!("{subject}: {seconds:.1} s, {each:.2} bytes a key, {} MB of memory", peak_mb()?);
    }
    for kind in ["point", "box", "field"] {
        ["fresh", "cold", "warm"].into_iter().try_for_each(|state| parcels.time(dir, kind, state))?;
    }
    Ok(())
}
