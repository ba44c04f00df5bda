//! The geometries of a conflict's sides, drawn over one another.

use std::collections::HashSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::json::Object;
use maud::{Markup, html};
use serde_json::Value;

use super::words::number;

type Point = [f64; 2];

/// The drawing's own units.
const SIZE: Point = [400.0, 300.0];
const MARGIN: f64 = 24.0;
const LONGEST_DRAWN: usize = 2 << 20;
const MOST_RINGED: usize = 200;
/// Pairs of vertices to measure between.
const MOST_MEASURED: usize = 1_000_000;
/// A browser is slow to dash a line that is very long.
const MOST_ZOOM: f64 = 40.0;
const METRES_A_DEGREE: f64 = 111_195.0;

/// The rings, lines and single points of some geometries.
#[derive(Default, PartialEq)]
pub struct Shape(Vec<(Vec<Point>, bool)>);

impl Shape {
    /// Each value may be a GeoJSON feature or geometry. Any other adds nothing.
    pub fn of<'a>(values: impl IntoIterator<Item = &'a Bytes>) -> Shape {
        let mut shape = Shape::default();
        for value in values.into_iter().filter(|value| value.len() <= LONGEST_DRAWN) {
            let inner = Object::parse(value).ok().and_then(|record| record.get("geometry"));
            shape.add(&serde_json::from_slice(inner.map_or(value, str::as_bytes)).unwrap_or_default());
        }
        shape
    }

    fn add(&mut self, geometry: &Value) {
        let kind = geometry["type"].as_str().unwrap_or_default();
        geometry["geometries"].as_array().into_iter().flatten().for_each(|part| self.add(part));
        self.add_coordinates(&geometry["coordinates"], kind);
    }

    fn add_coordinates(&mut self, coordinates: &Value, kind: &str) {
        let point = |it: &Value| {
            Some([it[0].as_f64()?, it[1].as_f64()?]).filter(|it| it.iter().all(|n| n.abs() < 1e12))
        };
        let items = coordinates.as_array().map_or(&[][..], Vec::as_slice);
        match (point(coordinates), items.iter().map(point).collect::<Option<Vec<_>>>()) {
            (Some(point), _) => self.0.push((vec![point], false)),
            (_, Some(line)) if !line.is_empty() && kind != "MultiPoint" => {
                self.0.push((line, kind.ends_with("Polygon")))
            }
            _ => items.iter().for_each(|item| self.add_coordinates(item, kind)),
        }
    }

    fn vertices(&self) -> impl Iterator<Item = Point> {
        self.0.iter().flat_map(|(points, _)| points).copied()
    }
}

fn identity(point: &Point) -> [u64; 2] {
    point.map(f64::to_bits)
}

/// The part of the plane that a drawing shows.
struct Extent {
    middle: Point,
    per_unit: f64,
}

/// Shapes on one plane.
pub struct Drawing {
    sides: Vec<Shape>,
    base: Shape,
    origin: Point,
    /// GeoJSON need not name its system, so coordinates that could be degrees are taken for them.
    is_in_degrees: bool,
}

impl Drawing {
    /// `None` if there is nothing to draw.
    pub fn of(sides: Vec<Shape>, base: Shape) -> Option<Drawing> {
        let all = || sides.iter().chain([&base]).flat_map(Shape::vertices);
        let (origin, is_in_degrees) =
            (all().next()?, all().all(|[x, y]| x.abs() <= 180.0 && y.abs() <= 90.0));
        Some(Drawing { sides, base, origin, is_in_degrees })
    }

    /// In metres from the origin, if those are known.
    fn flat(&self, [x, y]: Point) -> Point {
        let [east, north] = [x - self.origin[0], y - self.origin[1]];
        if !self.is_in_degrees {
            return [east, north];
        }
        let east = east - 360.0 * (east / 360.0).round();
        [east * self.origin[1].to_radians().cos(), north].map(|degrees| degrees * METRES_A_DEGREE)
    }

    fn length(&self, length: f64) -> String {
        match length {
            _ if !self.is_in_degrees => format!("{} units", (length * 1000.0).round() / 1000.0),
            ..0.0095 => format!("{} mm", (length * 10_000.0).round() / 10.0),
            ..0.995 => format!("{:.0} cm", length * 100.0),
            ..9.95 => format!("{} m", (length * 10.0).round() / 10.0),
            ..999.5 => format!("{length:.0} m"),
            _ => format!("{} km", (length / 100.0).round() / 10.0),
        }
    }

    /// What a side is measured against: the earlier outline, or failing that another side's.
    fn reference(&self, side: usize) -> Option<&Shape> {
        let others = self.sides.iter().enumerate().filter(|(index, _)| *index != side).map(|it| it.1);
        std::iter::once(&self.base).chain(others).find(|shape| !shape.0.is_empty())
    }

    fn new_vertices(&self, side: usize) -> Vec<Point> {
        let Some(reference) = self.reference(side) else { return Vec::new() };
        let old: HashSet<_> = reference.vertices().map(|it| identity(&it)).collect();
        self.sides[side].vertices().filter(|it| !old.contains(&identity(it))).unique_by(identity).collect()
    }

    /// How a side's vertices have moved, since a small move does not show in a drawing.
    pub fn moves(&self, side: usize) -> Option<String> {
        let (new, old) = (self.new_vertices(side), self.reference(side)?.vertices().collect_vec());
        let how_many = match new.len() {
            0 => return None,
            1 => "1 new or moved vertex".into(),
            all => format!("{} new or moved vertices", number(all as u64)),
        };
        if new.len().saturating_mul(old.len()) > MOST_MEASURED {
            return Some(how_many);
        }
        let old = old.into_iter().map(|it| self.flat(it)).collect_vec();
        let nearest =
            |[x, y]: Point| old.iter().map(|it| (it[0] - x).hypot(it[1] - y)).fold(f64::MAX, f64::min);
        let furthest = new.iter().map(|it| nearest(self.flat(*it))).fold(0.0, f64::max);
        let from = if self.base.0.is_empty() { "another side's" } else { "earlier one" };
        let up_to = if new.len() > 1 { "up to " } else { "" };
        Some(format!("{how_many}, {up_to}{} from the nearest {from}", self.length(furthest)))
    }

    pub fn sides_differ(&self) -> bool {
        !self.sides.iter().all_equal()
    }

    fn extent(&self, points: impl Iterator<Item = Point>) -> Extent {
        let all = points.map(|it| self.flat(it)).collect_vec();
        let [(west, east), (south, north)] =
            [0, 1].map(|axis| all.iter().map(|it| it[axis]).minmax().into_option().unwrap_or_default());
        let per_unit =
            ((east - west) / (SIZE[0] - 2.0 * MARGIN)).max((north - south) / (SIZE[1] - 3.0 * MARGIN));
        Extent { middle: [west.midpoint(east), south.midpoint(north)], per_unit }
    }

    fn extent_of_all(&self) -> Extent {
        self.extent(self.sides.iter().chain([&self.base]).flat_map(Shape::vertices))
    }

    pub fn whole(&self) -> Markup {
        self.svg(self.extent_of_all(), "The outlines, drawn over one another")
    }

    /// The vertices that not every outline has, if they are close enough together to be drawn larger.
    pub fn close_up(&self) -> Option<Markup> {
        let shapes = self.sides.iter().chain([&self.base]).filter(|shape| !shape.0.is_empty());
        let uses =
            shapes.clone().flat_map(|shape| shape.vertices().map(|it| identity(&it)).unique()).counts();
        let (everywhere, widest) = (shapes.clone().count(), self.extent_of_all().per_unit);
        let disputed =
            shapes.flat_map(Shape::vertices).filter(|it| uses[&identity(it)] < everywhere).collect_vec();
        let near = self.extent(disputed.iter().copied());
        let per_unit = (near.per_unit * 2.0).max(widest / MOST_ZOOM);
        (!disputed.is_empty() && per_unit < widest / 2.0)
            .then(|| self.svg(Extent { per_unit, ..near }, "A close-up of where they differ"))
    }

    /// North is up. Each side has the colour and the dashes of its class, and rings around its new vertices.
    fn svg(&self, Extent { middle, per_unit }: Extent, label: &str) -> Markup {
        let (has_size, per_unit) = (per_unit > 0.0, per_unit.max(1e-6));
        let place = |point: Point| {
            let [x, y] = self.flat(point);
            let [x, y] = [x - middle[0], middle[1] - y].map(|it| it / per_unit);
            [x + SIZE[0] / 2.0, y + (SIZE[1] - MARGIN) / 2.0].map(|it| (it * 10.0).round() / 10.0)
        };
        let ring = |point: Point, radius: u8| {
            let [x, y] = place(point);
            html! { circle cx=(x) cy=(y) r=(radius) {} }
        };
        let outline = |shape: &Shape| {
            let path = |wanted: bool| {
                let lines = shape.0.iter().filter(|(points, is_ring)| points.len() > 1 && *is_ring == wanted);
                let line = |points: &[Point]| {
                    points.iter().map(|it| place(*it)).dedup().map(|[x, y]| format!("{x} {y}")).join("L")
                };
                lines
                    .map(|(points, _)| format!("M{}{}", line(points), if wanted { "Z" } else { "" }))
                    .join("")
            };
            html! {
                path.area d=(path(true)) {} path d=(path(false)) {}
                @for (points, _) in shape.0.iter().filter(|it| it.0.len() == 1).take(MOST_RINGED) { (ring(points[0], 3)) }
            }
        };
        let widest = per_unit * SIZE[0] / 4.0;
        let power = 10f64.powf(widest.log10().floor());
        let bar = [5.0, 2.0].into_iter().map(|it| it * power).find(|it| *it <= widest).unwrap_or(power);
        html! {
            svg.outlines viewBox={ "0 0 " (SIZE[0]) " " (SIZE[1]) } role="img" aria-label=(label) {
                g.before { (outline(&self.base)) }
                @for (index, shape) in self.sides.iter().enumerate() {
                    g class={ "s" (index) } {
                        (outline(shape))
                        @for point in self.new_vertices(index).into_iter().take(MOST_RINGED) { (ring(point, 7 + 2 * index as u8)) }
                    }
                }
                @if has_size {
                    g.scale {
                        path d=(format!("M12 {}v5h{:.1}v-5", SIZE[1] - 17.0, bar / per_unit)) {}
                        text x=(format!("{:.1}", 20.0 + bar / per_unit)) y=(SIZE[1] - 11.0) { (self.length(bar)) }
                    }
                }
            }
        }
    }
}
