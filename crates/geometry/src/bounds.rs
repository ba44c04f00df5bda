//! Boxes.

use std::str::FromStr;

use geo::Intersects;
use serde::{Deserialize, Serialize};

const NO_BOX: &str = "a box is four numbers, in the order west,south,east,north";
const NO_POINT: &str = "a point is two numbers, in the order x,y or longitude,latitude";

/// A box, in the coordinates of the data.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bounds {
    /// West and south.
    pub low: [f64; 2],
    /// East and north.
    pub high: [f64; 2],
}

impl Bounds {
    /// The box with these edges, unless they are out of order or not finite.
    pub fn new([west, south, east, north]: [f64; 4]) -> Result<Bounds, String> {
        let is_sound = west <= east && south <= north && (east - west + north - south).is_finite();
        let bounds = Bounds { low: [west, south], high: [east, north] };
        is_sound.then_some(bounds).ok_or_else(|| NO_BOX.into())
    }

    /// The box that is just one point, if that is finite.
    pub fn point([x, y]: [f64; 2]) -> Result<Bounds, String> {
        Bounds::new([x, y, x, y]).map_err(|_| NO_POINT.into())
    }

    /// The same for text such as `-71.1,42.4`.
    pub fn parse_point(text: &str) -> Result<Bounds, String> {
        Bounds::point(numbers(text).ok_or(NO_POINT)?)
    }

    /// The least box that holds both.
    pub fn union(self, other: Bounds) -> Bounds {
        Bounds {
            low: [0, 1].map(|axis| self.low[axis].min(other.low[axis])),
            high: [0, 1].map(|axis| self.high[axis].max(other.high[axis])),
        }
    }

    pub(crate) fn meets(self, other: Bounds) -> bool {
        (0..2).all(|axis| self.low[axis] <= other.high[axis] && other.low[axis] <= self.high[axis])
    }

    /// Whether a geometry that has these bounds touches `area`. It is made only if the boxes do not tell.
    pub(crate) fn touches(self, area: Bounds, geometry: impl FnOnce() -> geo::Geometry) -> bool {
        let exactly = |geometry: geo::Geometry| match area.low == area.high {
            true => geometry.intersects(&geo::Coord::from(area.low)),
            false => geometry.intersects(&geo::Rect::new(area.low, area.high)),
        };
        self.meets(area) && (area.union(self) == area || exactly(geometry()))
    }
}

fn numbers<const N: usize>(text: &str) -> Option<[f64; N]> {
    let numbers: Option<Vec<f64>> = text.split(',').map(|number| number.trim().parse().ok()).collect();
    numbers?.try_into().ok()
}

impl FromStr for Bounds {
    type Err = String;

    fn from_str(text: &str) -> Result<Bounds, String> {
        Bounds::new(numbers(text).ok_or(NO_BOX)?)
    }
}
