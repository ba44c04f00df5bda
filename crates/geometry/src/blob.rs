//! Geometries as GeoJSON text, and as a GeoPackage holds them: a short header, and well-known binary.

use std::fmt::Write;

use geo_traits::{
    CoordTrait, Dimensions, GeometryCollectionTrait, GeometryTrait, GeometryType, LineStringTrait,
    MultiLineStringTrait, MultiPointTrait, MultiPolygonTrait, PointTrait, PolygonTrait,
};
use larch_formats::feature::{check_geometry, items, text_of};
use larch_formats::json::Object;
use wkb::reader::Wkb;

use crate::Bounds;
use crate::outline::outline;

/// By their numbers in well-known binary. The first stands for any.
pub const TYPES: [&str; 8] = [
    "Geometry",
    "Point",
    "LineString",
    "Polygon",
    "MultiPoint",
    "MultiLineString",
    "MultiPolygon",
    "GeometryCollection",
];
const POINT: usize = 1;
const LINE: usize = 2;
const POLYGON: usize = 3;
const COLLECTION: usize = 7;
/// How far a "multi" type is from that of its parts.
const MULTI: usize = 3;

/// How deeply well-known text or binary may be nested.
pub(crate) const MAX_DEPTH: usize = 12;

/// The position in [`TYPES`] of a GeoJSON geometry's type.
pub fn type_of(json: &str) -> Option<usize> {
    number_of(&Object::parse(json.as_bytes()).ok()?)
}

fn number_of(geometry: &Object) -> Option<usize> {
    let name = text_of(geometry.get("type")?).ok()?;
    TYPES.iter().position(|known| *known == name)
}

/// A geometry that is ready for a file.
pub struct Blob {
    /// With the header.
    pub bytes: Vec<u8>,
    /// An empty geometry has none.
    pub bounds: Option<Bounds>,
    /// How many each position has.
    pub numbers: usize,
}

impl Blob {
    /// `None` for null, and for JSON that is no geometry. Rings are closed, since many programs read no others.
    pub fn of(json: &str, srs: i32) -> Option<Blob> {
        check_geometry(json).ok()?;
        let mut writer =
            Writer { out: Vec::with_capacity(json.len()), bounds: None, numbers: 2, most_numbers: 2 };
        writer.geometry(json)?;
        if writer.most_numbers > writer.numbers {
            writer = Writer { out: Vec::new(), numbers: writer.most_numbers, ..writer };
            writer.geometry(json)?;
        }
        let (little_endian, has_box, is_empty) = (1, 2, 16);
        let mut bytes = Vec::with_capacity(writer.out.len() + 40);
        bytes.extend([
            b'G',
            b'P',
            0,
            little_endian | if writer.bounds.is_some() { has_box } else { is_empty },
        ]);
        bytes.extend(srs.to_le_bytes());
        if let Some(Bounds { low, high }) = writer.bounds {
            bytes.extend([low[0], high[0], low[1], high[1]].map(f64::to_le_bytes).as_flattened());
        }
        bytes.extend(writer.out);
        Some(Blob { bytes, bounds: writer.bounds, numbers: writer.numbers })
    }

    /// Whether the geometry itself touches the box.
    pub fn touches(&self, area: Bounds) -> bool {
        let own = self.bounds.filter(|own| own.meets(area));
        own.is_some_and(|own| read_binary(&self.bytes).is_some_and(|it| own.touches(area, || outline(&it))))
    }
}

/// Goes from checked text straight to bytes, since coordinates are most of a checkout.
struct Writer {
    out: Vec<u8>,
    bounds: Option<Bounds>,
    /// How many each position is written with.
    numbers: usize,
    most_numbers: usize,
}

impl Writer {
    fn geometry(&mut self, json: &str) -> Option<()> {
        let geometry = Object::parse(json.as_bytes()).ok()?;
        match number_of(&geometry)? {
            COLLECTION => {
                let members = items(geometry.get("geometries")?)?;
                self.header(COLLECTION);
                self.out.extend((members.len() as u32).to_le_bytes());
                members.into_iter().try_for_each(|member| self.geometry(member))
            }
            kind => self.part(kind, &mut geometry.get("coordinates")?),
        }
    }

    fn header(&mut self, kind: usize) {
        self.out.push(1);
        self.out.extend((kind as u32 + [0, 1000, 3000][self.numbers - 2]).to_le_bytes());
    }

    fn part(&mut self, kind: usize, text: &mut &str) -> Option<()> {
        self.header(kind);
        match kind {
            POINT => self.position(text),
            LINE => self.list(text, Self::position),
            POLYGON => self.list(text, Self::ring),
            multi => self.list(text, |writer, text| writer.part(multi - MULTI, text)),
        }
    }

    fn list(&mut self, text: &mut &str, item: impl Fn(&mut Self, &mut &str) -> Option<()>) -> Option<()> {
        let (start, mut count) = (self.out.len(), 0u32);
        self.out.extend([0; 4]);
        *text = text.strip_prefix('[')?;
        loop {
            *text = &text[text.find(['[', ']'])?..];
            if let Some(rest) = text.strip_prefix(']') {
                *text = rest;
                self.out[start..][..4].copy_from_slice(&count.to_le_bytes());
                return Some(());
            }
            item(self, text)?;
            count += 1;
        }
    }

    fn ring(&mut self, text: &mut &str) -> Option<()> {
        let (start, size) = (self.out.len() + 4, 8 * self.numbers);
        self.list(text, Self::position)?;
        let count = |out: &[u8]| ((out.len() - start) / size) as u32;
        while count(&self.out) > 0
            && (count(&self.out) < 4 || !self.out.ends_with(&self.out[start..][..size]))
        {
            self.out.extend_from_within(start..start + size);
            let count = count(&self.out);
            self.out[start - 4..start].copy_from_slice(&count.to_le_bytes());
        }
        Some(())
    }

    fn position(&mut self, text: &mut &str) -> Option<()> {
        let (inside, rest) = text.strip_prefix('[')?.split_once(']')?;
        *text = rest;
        // That is how an empty point is written.
        let mut position = [f64::NAN; 4];
        if !inside.trim_ascii().is_empty() {
            position = [0.0; 4];
            for (at, number) in inside.split(',').take(4).enumerate() {
                position[at] = number.trim_ascii().parse().ok()?;
                self.most_numbers = self.most_numbers.max(at + 1);
            }
            let point = Bounds { low: [position[0], position[1]], high: [position[0], position[1]] };
            self.bounds = Some(self.bounds.map_or(point, |bounds| bounds.union(point)));
        }
        self.out.extend(position.map(f64::to_le_bytes)[..self.numbers].as_flattened());
        Some(())
    }
}

/// Well-known binary, with or without a GeoPackage's header.
pub(crate) fn read_binary(mut bytes: &[u8]) -> Option<Wkb<'_>> {
    if let [b'G', b'P', 0, flags, ..] = bytes {
        bytes = bytes.get(8 + [0, 32, 48, 48, 64].get(usize::from(flags >> 1 & 7))?..)?;
    }
    skip(&mut &*bytes, MAX_DEPTH, None)?;
    Wkb::try_new(bytes).ok()
}

/// Passes over one geometry, if it is whole. The reader recurses without limit, and panics unless the parts of a "multi"
/// geometry have the byte order and type that are `due`.
fn skip(bytes: &mut &[u8], depth: usize, due: Option<(u8, u32)>) -> Option<()> {
    // PostGIS's flags.
    let (has_z, has_m, has_system) = (1 << 31, 1 << 30, 1 << 29);
    let order = *bytes.split_off_first().filter(|order| **order < 2)?;
    let number = |bytes: &mut &[u8]| {
        let four = bytes.split_off(..4)?.try_into().ok()?;
        Some(if order == 0 { u32::from_be_bytes(four) } else { u32::from_le_bytes(four) })
    };
    let code = number(bytes).filter(|code| due.is_none_or(|due| due == (order, *code)))?;
    if code & has_system != 0 {
        number(bytes)?;
    }
    let plain = (code & !(has_z | has_m | has_system)) as usize;
    let flagged = (code & (has_z | has_m)).count_ones() as usize;
    let size = 8 * ([2, 3, 3, 4].get(plain / 1000).filter(|it| **it == 2 || flagged == 0)? + flagged);
    let line = |bytes: &mut &[u8]| {
        let count = number(bytes)? as usize;
        bytes.split_off(..count.checked_mul(size)?).map(drop)
    };
    match plain % 1000 {
        POINT => bytes.split_off(..size).map(drop),
        LINE => line(bytes),
        POLYGON => (0..number(bytes)?).try_for_each(|_| line(bytes)),
        kind @ 4..=COLLECTION => {
            let due = (kind != COLLECTION).then(|| (order, (code & !has_system) - MULTI as u32));
            (0..number(bytes)?).try_for_each(|_| skip(bytes, depth.checked_sub(1)?, due))
        }
        _ => None,
    }
}

/// The GeoJSON for a file's geometry, or why there is none.
pub fn to_json(blob: &[u8]) -> Result<String, &'static str> {
    let mut json = String::with_capacity(2 * blob.len());
    let geometry = read_binary(blob).filter(|_| blob.starts_with(b"GP"));
    write_geometry(&mut json, &geometry.ok_or("it has curves, or is no geometry at all")?).map(|()| json)
}

type Written = Result<(), &'static str>;

fn write_geometry(out: &mut String, geometry: &impl GeometryTrait<T = f64>) -> Written {
    let is_collection = matches!(geometry.as_type(), GeometryType::GeometryCollection(_));
    out.push_str(if is_collection { r#"{"geometries":"# } else { r#"{"coordinates":"# });
    let (kind, written) = match geometry.as_type() {
        GeometryType::Point(it) => (POINT, write_point(out, it)),
        GeometryType::LineString(it) => (LINE, write_line(out, it)),
        GeometryType::Polygon(it) => (POLYGON, write_polygon(out, it)),
        GeometryType::MultiPoint(it) => (POINT + MULTI, write_list(out, it.points(), write_point)),
        GeometryType::MultiLineString(it) => (LINE + MULTI, write_list(out, it.line_strings(), write_line)),
        GeometryType::MultiPolygon(it) => (POLYGON + MULTI, write_list(out, it.polygons(), write_polygon)),
        GeometryType::GeometryCollection(it) => {
            (COLLECTION, write_list(out, it.geometries(), write_geometry))
        }
        _ => return Err("GeoJSON has no such type"),
    };
    out.extend([r#","type":""#, TYPES[kind], "\"}"]);
    written
}

fn write_polygon(out: &mut String, polygon: &impl PolygonTrait<T = f64>) -> Written {
    write_list(out, polygon.exterior().into_iter().chain(polygon.interiors()), write_line)
}

fn write_line(out: &mut String, line: &impl LineStringTrait<T = f64>) -> Written {
    write_list(out, line.coords(), write_position)
}

fn write_point(out: &mut String, point: &impl PointTrait<T = f64>) -> Written {
    let Some(position) = point.coord() else {
        out.push_str("[]");
        return Ok(());
    };
    write_position(out, &position)
}

fn write_position(out: &mut String, position: &impl CoordTrait<T = f64>) -> Written {
    // Field apps write NaN for a height or a measure that they lack.
    let is_known = |at: usize| position.nth(at).is_some_and(|number| !number.is_nan());
    let count = (2..position.dim().size()).rfind(|&at| is_known(at)).map_or(2, |last| last + 1);
    if count > 2 && (position.dim() == Dimensions::Xym || !is_known(2)) {
        return Err("it has measures and no heights, which GeoJSON cannot hold");
    }
    write_list(out, (0..count).filter_map(|at| position.nth(at)), |out, number| {
        write!(out, "{number}")
            .ok()
            .filter(|()| number.is_finite())
            .ok_or("a coordinate is not a finite number")
    })
}

fn write_list<T>(
    out: &mut String,
    items: impl Iterator<Item = T>,
    write: impl Fn(&mut String, &T) -> Written,
) -> Written {
    out.push('[');
    for (index, item) in items.enumerate() {
        out.extend((index > 0).then_some(','));
        write(out, &item)?;
    }
    out.push(']');
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blob(json: &str) -> Blob {
        Blob::of(json, 4326).expect("it is a geometry")
    }

    #[test]
    fn every_type_comes_back_and_no_cut_or_flipped_byte_panics() {
        for json in [
            r#"{"coordinates":[1.5,-2],"type":"Point"}"#,
            r#"{"coordinates":[],"type":"Point"}"#,
            r#"{"coordinates":[],"type":"Polygon"}"#,
            r#"{"coordinates":[[1,2,3],[4,5,6]],"type":"MultiPoint"}"#,
            r#"{"coordinates":[[1,2,3,4],[4,5,6,7]],"type":"LineString"}"#,
            r#"{"coordinates":[[[1,2],[3,4]],[]],"type":"MultiLineString"}"#,
            r#"{"coordinates":[[[[0,0],[9,0],[9,9],[0,0]],[[2,1],[3,1],[3,2],[2,1]]]],"type":"MultiPolygon"}"#,
            r#"{"geometries":[{"coordinates":[-71.10447,42.363513],"type":"Point"}],"type":"GeometryCollection"}"#,
        ] {
            let bytes = blob(&json.replace(',', " ,\n").replace('[', "[ ")).bytes;
            assert_eq!(to_json(&bytes).as_deref(), Ok(json));
            for at in 0..bytes.len() {
                assert!(to_json(&bytes[..at]).is_err());
                let mut flipped = bytes.clone();
                flipped[at] ^= 0xff;
                assert!(to_json(&flipped).map_or(true, |json| check_geometry(&json).is_ok()));
            }
        }
    }

    #[test]
    fn a_box_must_touch_the_outline_itself() {
        let triangle = blob(r#"{"coordinates":[[[0,0],[9,0],[9,9]]],"type":"Polygon"}"#);
        for (area, expected) in
            [("0,7,1,8", false), ("7,1,8,2", true), ("9,9,10,10", true), ("-1,-1,10,10", true)]
        {
            assert_eq!(triangle.touches(area.parse().expect("it is a box")), expected, "{area}");
        }
    }
}
