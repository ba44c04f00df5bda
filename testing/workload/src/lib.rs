//! The reference workloads: a base of synthetic parcels, and what a crew edits in a day.
//!
//! Everything is a function of the seed, and is the same on every machine. Any record of the base
//! can be made on its own, so a base of any size streams, and splits among threads.
//!
//! ```
//! use larch_workload::{Kind, Workload};
//!
//! let workload = Workload::new(Kind::Scattered, 1_000_000, 1);
//! let (key, value) = workload.record(123_456);
//! assert_eq!(workload.base_value(&key), Some(value));
//!
//! let day = workload.day(0, 0, 1_000, |key| workload.base_value(key));
//! assert_eq!(day.len(), 1_000);
//! ```

mod area;
mod day;
mod kind;
mod numbering;
mod random;
mod shapes;

use std::ops::Range;

pub use day::{Change, raw_bytes};
pub use kind::Kind;
pub use random::Random;

/// A base of `keys` records, and the days that crews work on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Workload {
    /// What the values look like, and where edits fall.
    pub kind: Kind,
    /// How many records the base holds: at most 80 billion.
    pub keys: u64,
    /// Decides everything else.
    pub seed: u64,
}

/// Keeps apart the random streams that one seed gives.
#[derive(Clone, Copy)]
enum Stream {
    Vacancies,
    Base,
    Route,
    Edit,
    Popular,
    Key,
    Area,
}

impl Workload {
    /// A base of `keys` records.
    pub fn new(kind: Kind, keys: u64, seed: u64) -> Workload {
        Workload { kind, keys, seed }
    }

    /// The key of record `index` of the base. Keys ascend with `index`.
    pub fn key(&self, index: u64) -> Vec<u8> {
        self.key_of(self.number_of(index))
    }

    /// The key and value of record `index` of the base.
    pub fn record(&self, index: u64) -> (Vec<u8>, Vec<u8>) {
        let (mut key, mut value) = (Vec::new(), Vec::new());
        self.write_record(index, &mut key, &mut value);
        (key, value)
    }

    /// As [`Workload::record`], but overwrites the caller's buffers.
    pub fn write_record(&self, index: u64, key: &mut Vec<u8>, value: &mut Vec<u8>) {
        let number = self.number_of(index);
        key.clear();
        self.write_key(number, key);
        value.clear();
        match self.kind {
            Kind::Lean => value.extend_from_slice(shapes::parcel::LEAN.as_bytes()),
            kind => kind.write_value(&mut self.random(Stream::Base, &[number]), value),
        }
    }

    /// The records with these indexes, in key order. The whole base is `0..self.keys`.
    pub fn records(&self, indexes: Range<u64>) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> + use<> {
        let workload = *self;
        indexes.map(move |index| workload.record(index))
    }

    /// The value that the base holds for any key.
    pub fn base_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        let index = self.index_of(self.number_in(key)?)?;
        Some(self.record(index).1)
    }

    fn random(&self, stream: Stream, path: &[u64]) -> Random {
        path.iter().fold(Random::new(self.seed).fork(stream as u64), |random, &step| random.fork(step))
    }
}
