//! Comparing geometries by the ground that they cover.

use geo::{
    Area, BooleanOps, BoundingRect, CoordsIter, Distance, Euclidean, Geometry, Intersects, MultiPolygon,
    Point, Polygon, Rect,
};

/// Beyond this, areas overflow.
const FARTHEST: f64 = 1e15;
/// Neighbours that were drawn by hand overlap a little.
const LARGEST_SLIVER: f64 = 0.1;
/// How far a cut may lie off its line through rounding, as a share of the line's extent.
const ROUNDING: f64 = 1e-3;
/// The same, for a cut that somebody has moved.
const NUDGE: f64 = 0.05;

/// A geometry that has some point.
pub struct Ground {
    geometry: Geometry,
    areas: MultiPolygon,
    extent: Rect,
}

fn polygons(geometry: &Geometry) -> Vec<Polygon> {
    match geometry {
        Geometry::Polygon(one) => vec![one.clone()],
        Geometry::MultiPolygon(all) => all.0.clone(),
        Geometry::GeometryCollection(parts) => parts.iter().flat_map(polygons).collect(),
        _ => Vec::new(),
    }
}

impl Ground {
    pub(crate) fn new(geometry: Geometry) -> Option<Ground> {
        let is_sound = geometry.coords_iter().all(|it| it.x.abs() < FARTHEST && it.y.abs() < FARTHEST);
        let extent = geometry.bounding_rect().filter(|_| is_sound && !has_empty_part(&geometry))?;
        let areas = polygons(&geometry).into_iter().filter(|it| it.unsigned_area() > 0.0).collect();
        Some(Ground { geometry, areas, extent })
    }

    /// The area that only one of the two covers. For lines and points, it is how far their corners lie from each other.
    /// It serves only to find which of several is likest to this one: an edit elsewhere adds the same to each.
    pub fn unlikeness(&self, other: &Ground) -> f64 {
        match self.areas.0.is_empty() {
            true => self.gaps_to(other).chain(other.gaps_to(self)).sum(),
            false => self.areas.xor(&other.areas).unsigned_area(),
        }
    }

    /// Whether this may have been cut from `whole`. Some of its corners may have been moved since.
    pub fn is_piece_of(&self, whole: &Ground) -> bool {
        let smaller = self.areas.unsigned_area().min(whole.areas.unsigned_area());
        if smaller > 0.0 {
            return self.areas.intersection(&whole.areas).unsigned_area() > smaller * LARGEST_SLIVER;
        }
        let slack = (whole.extent.width() + whole.extent.height()) * ROUNDING;
        whole.extent.intersects(&self.extent.center()) && self.gaps_to(whole).any(|gap| gap <= slack)
    }

    /// Whether this line may be a piece of `whole` whose corners have all been moved a little.
    pub fn runs_along(&self, whole: &Ground) -> bool {
        let slack = (whole.extent.width() + whole.extent.height()) * NUDGE;
        self.areas.0.is_empty() && whole.areas.0.is_empty() && self.gaps_to(whole).all(|gap| gap <= slack)
    }

    /// Whether the two have a corner in common.
    pub fn meets(&self, other: &Ground) -> bool {
        self.geometry.coords_iter().any(|corner| other.geometry.coords_iter().any(|it| it == corner))
    }

    fn gaps_to(&self, other: &Ground) -> impl Iterator<Item = f64> {
        self.geometry.coords_iter().map(|corner| Euclidean.distance(&Point(corner), &other.geometry))
    }
}

/// No distance to one is defined.
fn has_empty_part(geometry: &Geometry) -> bool {
    let is_short = |line: &geo::LineString| line.0.len() < 2;
    match geometry {
        Geometry::LineString(line) => is_short(line),
        Geometry::MultiLineString(lines) => lines.iter().any(is_short),
        Geometry::GeometryCollection(parts) => parts.iter().any(has_empty_part),
        _ => {
            polygons(geometry).iter().any(|it| is_short(it.exterior()) || it.interiors().iter().any(is_short))
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::Place;

    fn ground(text: &str) -> super::Ground {
        Place::of(text.as_bytes()).unwrap().ground().unwrap()
    }

    #[test]
    fn a_large_edit_elsewhere_does_not_hide_a_small_cut() {
        for (whole, cut) in [
            (
                "POLYGON ((0 0, X 0, 100 100, 0 100, 0 0))",
                "POLYGON ((0 0, X 0, 100 90, 90 90, 90 100, 0 100, 0 0))",
            ),
            ("LINESTRING (X 0, 0 0, 0 50, 50 50, 50 40)", "LINESTRING (X 0, 0 0, 0 50, 50 50, 50 42)"),
        ] {
            for (x, [own, other]) in
                ["90", "110"].into_iter().flat_map(|x| [(x, [whole, cut]), (x, [cut, whole])])
            {
                let gap =
                    |to: &str| ground(&own.replace('X', x)).unlikeness(&ground(&to.replace('X', "100")));
                assert!(gap(own) < gap(other), "{own} {x}");
            }
        }
    }

    #[test]
    fn a_slanting_neighbour_is_no_piece() {
        for (whole, piece, neighbour) in [
            (
                "POLYGON ((0 0, 1 0, 5 4, 4 4, 0 0))",
                "POLYGON ((0 0, 1.5 0, 3 2, 2 2, 0 0))",
                "POLYGON ((0.99 0, 2 0, 6 4, 5 4, 0.99 0))",
            ),
            ("LINESTRING (0 0, 4 4)", "LINESTRING (2 2, 5 4)", "LINESTRING (1 0, 5 4)"),
        ] {
            assert_eq!([piece, neighbour].map(|it| ground(it).is_piece_of(&ground(whole))), [true, false]);
        }
    }
}
