//! A node of an R-tree as bytes. Boxes are rounded outwards to a grid over the page, and each column takes only the
//! bits that it needs. So a field's points, which have no size and no second axis, pay for neither.

use serde::{Deserialize, Serialize};

use crate::Rect;

/// A box, with the number of a span if it is in the lowest level, and otherwise of a page.
pub type Entry = (Rect, u64);

/// An entry's low corner and its sides, in cells of the grid, and its number.
type Row = [u64; 5];

#[derive(Serialize, Deserialize)]
pub struct Page {
    pub is_lowest: bool,
    count: usize,
    /// A cell's side on each axis, as a power of two.
    shifts: [u32; 2],
    least: Row,
    bits: [u32; 5],
    packed: Vec<u8>,
}

fn bits_in(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

impl Page {
    /// The grid has at most 2 to the power of `precision` cells each way. Also gives the box around the entries.
    pub fn of(entries: &[Entry], is_lowest: bool, precision: u32) -> Option<(Page, Rect)> {
        let around = entries.iter().map(|(rect, _)| *rect).reduce(Rect::union)?;
        let shifts = around.sides().map(|side| bits_in(side).saturating_sub(precision));
        let row = |(Rect { low, high }, number): &Entry| {
            let [[x, y], [right, top]] =
                [low, high].map(|corner| [0, 1].map(|axis| corner[axis] >> shifts[axis]));
            [x, y, right - x, top - y, *number]
        };
        let rows = Vec::from_iter(entries.iter().map(row));
        let least: Row = std::array::from_fn(|at| rows.iter().map(|row| row[at]).fold(u64::MAX, u64::min));
        let bits =
            std::array::from_fn(|at| bits_in(rows.iter().fold(0, |all, row| all | (row[at] - least[at]))));
        let (mut packed, mut waiting, mut filled) = (Vec::new(), 0u128, 0);
        for (row, at) in rows.iter().flat_map(|row| (0..row.len()).map(move |at| (row, at))) {
            waiting |= u128::from(row[at] - least[at]) << filled;
            filled += bits[at];
            while filled >= 8 {
                packed.push(waiting as u8);
                (waiting, filled) = (waiting >> 8, filled - 8);
            }
        }
        packed.push(waiting as u8);
        Some((Page { is_lowest, count: rows.len(), shifts, least, bits, packed }, around))
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let (mut bytes, mut waiting, mut filled) = (self.packed.iter(), 0u128, 0);
        (0..self.count).map(move |_| {
            let [x, y, width, height, number] = std::array::from_fn(|at| {
                while filled < self.bits[at] {
                    waiting |= u128::from(bytes.next().copied().unwrap_or(0)) << filled;
                    filled += 8;
                }
                let value = (waiting & ((1 << self.bits[at]) - 1)) as u64;
                (waiting, filled) = (waiting >> self.bits[at], filled - self.bits[at]);
                self.least[at] + value
            });
            let [across, up] = self.shifts;
            let high = [(x + width, across), (y + height, up)]
                .map(|(cell, shift)| (cell << shift) | ((1 << shift) - 1));
            (Rect { low: [x << across, y << up], high }, number)
        })
    }
}
