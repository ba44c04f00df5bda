//! Small random changes, made of the pieces that tokens, numbers and patches could trip over.

use anyhow::Result;
use larch_workload::Random;

use super::records::random_bytes;
use super::{Case, Entries};

const WORDS: [&str; 24] = [
    "",
    "0",
    "-0",
    "00",
    "007",
    "-0.0",
    "0.50",
    "1.",
    ".5",
    "-",
    "1e9",
    "1.2.3",
    "-00.10",
    "100",
    "99.999",
    "999999999999999999",
    "-999999999999999999",
    "0.0000000000000001",
    "9223372036854775807",
    "name",
    "Name",
    "ünï",
    "2026-01-31",
    "a1b2c3",
];
const SEPARATORS: [&str; 10] = [",", ",", " ", "\":\"", "\",\"", "=", "],[", "\n", ",,,", ""];

fn piece(random: &mut Random, style: u64) -> Vec<u8> {
    let word = match (style, random.below(8)) {
        (0, length) | (1, length @ 0) => return random_bytes(random, length as usize * 5),
        (2, length) => return vec![random.below(3) as u8; length as usize],
        (_, 1..4) => random.pick(&WORDS).into(),
        (_, 4) => format!("{:.*}", random.below(4) as usize, 42.0 + random.fraction()),
        (_, 5) => format!("{:05}", 990 + random.below(20)),
        (_, 6) => hex::encode(random_bytes(random, 20)),
        _ => (random.below(2000) as i64 - 1000).to_string(),
    };
    (word + random.pick(&SEPARATORS)).into()
}

fn value(random: &mut Random, style: u64) -> Vec<u8> {
    let most = random.pick(&[1, 4, 20, 20, 20, 20, 20, 300]);
    (0..random.below(most)).flat_map(|_| piece(random, style)).collect()
}

fn edited(random: &mut Random, style: u64, old: &[u8]) -> Vec<u8> {
    let mut new = old.to_vec();
    for _ in 0..=random.below(3) {
        let start = random.below(new.len() as u64 + 1) as usize;
        let most = random.pick(&[2, 10, 2000]);
        let end = new.len().min(start + random.below(most) as usize);
        match random.below(3) {
            0 => new.rotate_left(start),
            1 => drop(new.splice(start..end, piece(random, style))),
            _ => new[start..end]
                .iter_mut()
                .filter(|byte| (b'0'..=b'8').contains(byte))
                .for_each(|byte| *byte += 1),
        }
    }
    new
}

fn key(random: &mut Random, style: u64) -> Vec<u8> {
    let length = random.below(6) as usize;
    match style {
        0 => (0..length).map(|_| random.pick(&[0, 1, 254, 255])).collect(),
        1 => format!("row/{}", random.below(1200)).into(),
        2 => random_bytes(random, length * length * 8),
        _ => [&[b'k'; 1000][..], &random_bytes(random, length)].concat(),
    }
}

pub fn case(seed: u64) -> Result<Case> {
    let random = &mut Random::new(seed);
    let (keys, values) = (random.below(4), random.below(6));
    let mut before = Entries::new();
    for _ in 0..random.pick(&[0, 1, 10, 60]) {
        before.insert(key(random, keys), value(random, values));
    }
    let mut after = Entries::new();
    for (key, old) in &before {
        after.extend(match random.below(8) {
            0 => None,
            1 if key.len() < 1000 => Some(([b"moved", &key[..]].concat(), old.clone())),
            2 => before.values().nth(random.below(8) as usize).map(|other| (key.clone(), other.clone())),
            3..7 => Some((key.clone(), edited(random, values, old))),
            _ => Some((key.clone(), old.clone())),
        });
    }
    for _ in 0..random.pick(&[0, 1, 5, 30]) {
        after.insert(key(random, keys), value(random, values));
    }
    Case::between(before, &after)
}
