//! A pole's inspections as a Protocol Buffers message, with nested visits. Held out: tune nothing to it.

use super::words;
use crate::Random;

const STATUS: u8 = 1 << 3;

fn write_varint(mut number: u64, out: &mut Vec<u8>) {
    while number > 127 {
        out.push(number as u8 | 128);
        number >>= 7;
    }
    out.push(number as u8);
}

fn write_number(field: u64, number: u64, out: &mut Vec<u8>) {
    write_varint(field << 3, out);
    write_varint(number, out);
}

fn write_bytes(field: u64, bytes: &[u8], out: &mut Vec<u8>) {
    write_varint(field << 3 | 2, out);
    write_varint(bytes.len() as u64, out);
    out.extend(bytes);
}

fn write_visit(random: &mut Random, out: &mut Vec<u8>) {
    let mut visit = Vec::new();
    write_number(1, 1_500_000_000 + random.below(250_000_000), &mut visit);
    write_bytes(2, words::name(random, 200).as_bytes(), &mut visit);
    let readings = Vec::from_iter((0..2 + random.below(4)).map(|_| random.below(4_000) as f32 / 10.0));
    write_bytes(3, &Vec::from_iter(readings.into_iter().flat_map(f32::to_le_bytes)), &mut visit);
    if random.below(3) == 0 {
        write_bytes(4, words::sentence(random).as_bytes(), &mut visit);
    }
    write_bytes(6, &visit, out);
}

pub(crate) fn write_new(random: &mut Random, out: &mut Vec<u8>) {
    out.extend([STATUS, words::zipf(random, 6) as u8]);
    write_number(2, 510_000_000 + random.below(9_000_000), out);
    write_number(3, 40_000_000 + random.below(9_000_000), out);
    write_bytes(4, random.pick(&["timber", "timber", "steel", "concrete"]).as_bytes(), out);
    write_bytes(5, format!("{} Lane", words::name(random, 5_000)).as_bytes(), out);
    (0..1 + random.below(4)).for_each(|_| write_visit(random, out));
}

/// Sets the status, and mostly adds a visit.
pub(crate) fn write_edited(random: &mut Random, old: &[u8], out: &mut Vec<u8>) {
    out.extend([STATUS, words::zipf(random, 6) as u8]);
    out.extend(old.iter().skip(2));
    if random.below(4) != 0 {
        write_visit(random, out);
    }
}
