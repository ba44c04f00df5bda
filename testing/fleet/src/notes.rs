//! The keys that crews save during the night.
//!
//! Whether such a save has seen another depends on timing, so the model could not predict its
//! conflicts. Each therefore goes to a key of its own, with a value that follows from the key.
//!
//! These saves also spoil the count of commits as a sign that a mainline is whole. So when they are on,
//! each van puts a marker in its day and another after its last save, and the runner counts markers.

use larch_workload::Random;

use crate::{model::Source, topology::Member};

const MARK: &str = "~note/";

pub fn day_prefix(night: usize) -> String {
    format!("{MARK}day/{night}/")
}

pub fn last_save_prefix(night: usize) -> String {
    format!("{MARK}last/{night}/")
}

/// A key next to a random parcel.
pub fn save_key(source: &Source, van: Member, night: usize, number: u64) -> String {
    let index = van.fork(Random::new(night as u64)).fork(number).below(source.base_len());
    let parcel = source.base(index..index + 1).flat_map(|(key, _)| key).map(char::from);
    format!("{}{MARK}{van}/{night}/{number}", String::from_iter(parcel))
}

pub fn value(key: &str) -> String {
    let check = key.bytes().fold(Random::new(0), |random, byte| random.fork(byte.into())).bits();
    format!("seen {check}")
}

/// The key, if this entry is a note with the value that it should have.
pub fn recognise<'a>(key: &'a [u8], held: &[u8]) -> Option<&'a str> {
    str::from_utf8(key).ok().filter(|key| key.contains(MARK) && value(key).as_bytes() == held)
}
