//! Boxes in whole numbers, so that rounding is exact and only ever widens them.

use larch_geometry::Bounds;
use serde::{Deserialize, Serialize};

/// That is a tenth of a millimetre in degrees, and leaves room for any coordinate in metres or feet.
const UNITS: f64 = (1u64 << 30) as f64;
/// A box is widened to a grid of at least so many cells along its longer side.
const CELLS_LOG: u32 = 3;

/// A box whose edges belong to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rect {
    pub(crate) low: [u64; 2],
    pub(crate) high: [u64; 2],
}

impl From<Bounds> for Rect {
    /// It keeps the order of coordinates, so boxes that touch still do.
    fn from(Bounds { low, high }: Bounds) -> Rect {
        let whole = |number: f64| ((number * UNITS) as i64).cast_unsigned() ^ 1 << 63;
        Rect { low: low.map(whole), high: high.map(whole) }
    }
}

impl Rect {
    pub(crate) fn of_text(text: &str) -> Rect {
        let point = [xxhash_rust::xxh3::xxh3_64(text.as_bytes()) >> 24, 0];
        Rect { low: point, high: point }
    }

    /// With some room, so that most small moves of a vertex stay inside.
    pub(crate) fn widened(self) -> Rect {
        let longer = self.sides().into_iter().fold(1, u64::max);
        let cell = (1 << longer.ilog2().saturating_sub(CELLS_LOG)) - 1;
        Rect { low: self.low.map(|it| it & !cell), high: self.high.map(|it| it | cell) }
    }

    pub(crate) fn sides(self) -> [u64; 2] {
        [0, 1].map(|axis| self.high[axis] - self.low[axis])
    }

    pub(crate) fn centre(self) -> [u64; 2] {
        [0, 1].map(|axis| self.low[axis].midpoint(self.high[axis]))
    }

    pub(crate) fn union(self, other: Rect) -> Rect {
        Rect {
            low: [0, 1].map(|axis| self.low[axis].min(other.low[axis])),
            high: [0, 1].map(|axis| self.high[axis].max(other.high[axis])),
        }
    }

    pub(crate) fn meets(self, other: Rect) -> bool {
        (0..2).all(|axis| self.low[axis] <= other.high[axis] && other.low[axis] <= self.high[axis])
    }

    /// How far along a Hilbert curve its centre lies. Boxes that are close in this order are close in the plane.
    pub(crate) fn order(self) -> u128 {
        let ([mut x, mut y], mut distance) = (self.centre(), 0);
        for bit in (0..64).rev() {
            let (right, up) = (x >> bit & 1, y >> bit & 1);
            distance = distance << 2 | u128::from((3 * right) ^ up);
            let (turns, flips) = (up.wrapping_sub(1), (right & !up).wrapping_neg());
            let swap = (x ^ y) & turns;
            (x, y) = (x ^ swap ^ flips, y ^ swap ^ flips);
        }
        distance
    }
}
