//! A polygon as well-known binary: degrees to seven places, as little-endian doubles.

use super::outline::{self, Corner};
use crate::Random;

/// Little-endian, a polygon, one ring.
const HEADER: [u8; 9] = [1, 3, 0, 0, 0, 1, 0, 0, 0];
const UNITS_IN_A_DEGREE: f64 = 1e7;

pub(crate) fn write_new(random: &mut Random, out: &mut Vec<u8>) {
    write(&outline::new(random, [48_000_000, 520_000_000], 2_000_000, 3_000.0), out);
}

pub(crate) fn write_edited(random: &mut Random, old: &[u8], out: &mut Vec<u8>) {
    let units = |&bytes| libm::round(f64::from_le_bytes(bytes) * UNITS_IN_A_DEGREE) as i64;
    let numbers = Vec::from_iter(old[HEADER.len() + 4..].as_chunks().0.iter().map(units));
    let mut corners = numbers.as_chunks().0.to_vec();
    corners.pop();
    outline::resurvey(random, &mut corners, 10.0);
    write(&corners, out);
}

fn write(corners: &[Corner], out: &mut Vec<u8>) {
    out.extend(HEADER);
    out.extend((corners.len() as u32 + 1).to_le_bytes());
    out.extend(
        outline::closed(corners).flatten().flat_map(|units| (units as f64 / UNITS_IN_A_DEGREE).to_le_bytes()),
    );
}
