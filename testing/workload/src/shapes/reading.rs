//! A survey mark's last reading in 20 bytes: five little-endian numbers of four bytes each.

use crate::Random;

pub(crate) fn write_new(random: &mut Random, out: &mut Vec<u8>) {
    let time = 1_600_000_000 + random.below(150_000_000);
    let [east, north] = [400_000_000, 200_000_000].map(|least| least + random.below(50_000_000));
    let fields = [time, east, north, random.below(900_000), random.below(800)];
    out.extend(fields.iter().flat_map(|&field| (field as u32).to_le_bytes()));
}

/// A later time, a position within a few centimetres of the old one, and another instrument.
pub(crate) fn write_edited(random: &mut Random, old: &[u8], out: &mut Vec<u8>) {
    for (index, &field) in old.as_chunks().0.iter().enumerate() {
        let field = match index {
            0 => u32::from_le_bytes(field).wrapping_add(random.below(30_000_000) as u32),
            4 => random.below(800) as u32,
            _ => u32::from_le_bytes(field).wrapping_add_signed((15.0 * random.normal()) as i32),
        };
        out.extend(field.to_le_bytes());
    }
}
