//! Land records with outlines, in the usual notations.

use std::slice::from_ref;

use anyhow::Result;
use larch_workload::Random;

use super::records::{Fields, Records, ordered_key, word, words};
use super::{Case, Entries};

pub type Ring = Vec<[f64; 2]>;

/// Writes a parcel's number and its outline.
pub type Notation = fn(u64, &Ring) -> Vec<u8>;

pub const NOTATIONS: [(&str, Notation); 7] = [
    ("GeoJSON", geojson),
    ("WKT", |lot, ring| {
        format!("{lot},\"POLYGON(({}))\"", listed(ring, ", ", |[x, y]| format!("{x:.6} {y:.6}"))).into()
    }),
    ("WKB", |_, ring| wkb(from_ref(ring), false)),
    ("big-endian WKB", |_, ring| wkb(from_ref(ring), true)),
    ("hexadecimal WKB", |_, ring| hex::encode_upper(wkb(from_ref(ring), false)).into()),
    ("GeoPackage", |_, ring| geopackage(ring)),
    ("doubles that are no decimals", |_, ring| {
        wkb(&[ring.iter().map(|point| point.map(|it| it / 3.0)).collect()], false)
    }),
];

pub const SHAPES: [(&str, Records); 4] = [
    ("assessments as JSON", Records { key: ordered_key, value: assessment }),
    ("holdings as GML", Records { key: ordered_key, value: holding }),
    ("WKB points", Records { key: ordered_key, value: marker }),
    ("deeds as CSV", Records { key: ordered_key, value: deed }),
];

fn listed(ring: &Ring, between: &str, write: impl Fn(&[f64; 2]) -> String) -> String {
    ring.iter().map(write).collect::<Vec<_>>().join(between)
}

fn area(ring: &Ring) -> f64 {
    let offsets: Ring = ring.iter().map(|[x, y]| [x - ring[0][0], y - ring[0][1]]).collect();
    offsets.array_windows().map(|[a, b]| a[0] * b[1] - b[0] * a[1]).sum::<f64>().abs() * 4.1e9
}

fn geojson(lot: u64, ring: &Ring) -> Vec<u8> {
    let (area, ring) = (area(ring), listed(ring, ",", |[x, y]| format!("[{x},{y}]")));
    format!(r#"{{"properties":{{"lot":{lot},"area":{area:.1}}},"geometry":{{"coordinates":[[{ring}]]}}}}"#)
        .into()
}

pub fn wkb(rings: &[Ring], is_big_endian: bool) -> Vec<u8> {
    let mut bytes = vec![u8::from(!is_big_endian)];
    let mut put = |little: &[u8]| match is_big_endian {
        true => bytes.extend(little.iter().rev()),
        false => bytes.extend(little),
    };
    [3, rings.len() as u32].iter().for_each(|number| put(&number.to_le_bytes()));
    for ring in rings {
        put(&(ring.len() as u32).to_le_bytes());
        ring.as_flattened().iter().for_each(|number| put(&number.to_le_bytes()));
    }
    bytes
}

fn geopackage(ring: &Ring) -> Vec<u8> {
    let bound = |axis: usize, pick: fn(f64, f64) -> f64| {
        ring.iter().map(|point| point[axis]).fold(ring[0][axis], pick)
    };
    let envelope = [bound(0, f64::min), bound(0, f64::max), bound(1, f64::min), bound(1, f64::max)];
    [b"GP\0\x03\xe6\x10\0\0", envelope.map(f64::to_le_bytes).as_flattened(), &wkb(from_ref(ring), false)]
        .concat()
}

/// A town of lots that share their corners is surveyed again. Each corner moves a little, and each
/// ring is written the other way round, from another corner.
pub fn resurvey(lots: u64, notation: Notation) -> Result<Case> {
    let edition = |year: u64| -> Entries {
        let corner = |column: u64, row: u64| {
            let (mut place, mut error) =
                (Random::new(column << 20 | row), Random::new(year << 40 | column << 20 | row));
            [(8_500_000, column), (-47_300_000, row)].map(|(start, step)| {
                (start + (300 * step + place.below(140) + year * error.below(4)) as i64) as f64 / 1e6
            })
        };
        let lot = |lot: u64| {
            let mut ring = [(0, 0), (1, 0), (2, 0), (2, 1), (1, 1), (0, 1)]
                .map(|(x, y)| corner(lot % 40 * 2 + x, lot / 40 + y));
            if year > 0 {
                ring.reverse();
                ring.rotate_left(Random::new(lot).below(6) as usize);
            }
            (format!("lot/{lot:06}").into(), notation(lot, &[&ring[..], &ring[..1]].concat()))
        };
        (0..lots).map(lot).collect()
    };
    Case::between(edition(0), &edition(1))
}

/// Lots whose corners all lie on a coarse grid arrive in an empty base.
pub fn restored_on_a_grid(lots: u64) -> Result<Case> {
    let random = &mut Random::new(1);
    let lot = |lot: u64| {
        let ring: Ring =
            (0..6).map(|_| [0, 1].map(|_| (40_000_000 + 19 * random.below(150) / 2) as f64 / 1e6)).collect();
        (format!("lot/{lot:06}").into(), geojson(lot, &[&ring[..], &ring[..1]].concat()))
    };
    Case::between(Entries::new(), &(0..lots).map(lot).collect())
}

/// Of every ten pairs of lots, one is merged, and in another a lot is split in two.
pub fn splits_and_mergers(edits: u64) -> Result<Case> {
    let (mut before, mut after, random) = (Entries::new(), Entries::new(), &mut Random::new(1));
    for pair in 0..edits * 5 / 2 {
        let corners = [(0, 0), (1, 0), (2, 0), (4, 0), (4, 1), (2, 1), (1, 1), (0, 1)].map(|(x, y)| {
            [pair % 90 * 5 + x, pair / 90 + y]
                .map(|step| (40_000_000 + 400 * step + random.below(300)) as f64 / 1e6)
        });
        let lot = |suffix: &str, picks: &[usize]| {
            let ring = picks.iter().chain(&picks[..1]).map(|&pick| corners[pick]).collect();
            (format!("lot/{pair:06}{suffix}").into_bytes(), geojson(pair, &ring))
        };
        let (left, right) = (lot("a", &[0, 2, 5, 7]), lot("c", &[2, 3, 4, 5]));
        before.extend([left.clone(), right.clone()]);
        after.extend(match random.below(10) {
            0 => vec![lot("a", &[0, 2, 3, 4, 5, 7])],
            1 => vec![lot("a", &[0, 1, 6, 7]), lot("b", &[1, 2, 5, 6]), right],
            _ => vec![left, right],
        });
    }
    Case::between(before, &after)
}

/// In hundredths of a metre. An edit moves some corners by up to two metres.
fn plot(fields: &mut Fields, row: u64) -> Ring {
    let mut site = fields.next(0);
    let centre = [row % 900 * 4000 + 41_000_000, row / 900 * 4000 + 530_000_000]
        .map(|it| (it + site.below(3000)) as f64);
    let is_resurveyed = fields.next(30).bits();
    let compass = [[3., 0.], [2., 2.], [0., 3.], [-2., 2.], [-3., 0.], [-2., -2.], [0., -3.], [2., -2.]];
    let mut ring = Ring::new();
    for (index, heading) in compass.into_iter().enumerate() {
        let (reach, is_corner) = (300.0 + 500.0 * site.fraction(), index % 2 == 0 || site.below(2) == 0);
        let mut error = Random::new(if site.below(2) == 0 { is_resurveyed } else { 0 } ^ site.bits());
        let mut place =
            |axis: usize| ((centre[axis] + heading[axis] * reach).round() + error.below(200) as f64) / 100.0;
        ring.extend(is_corner.then(|| [place(0), place(1)]));
    }
    [&ring[..], &ring[..1]].concat()
}

fn person(random: &mut Random) -> String {
    let capital = |word: String| word[..1].to_uppercase() + &word[1..];
    format!("{} {}", capital(word(random, 300)), capital(word(random, 4000)))
}

fn date(random: &mut Random) -> String {
    format!("{}-{:02}-{:02}", 1990 + random.below(37), 1 + random.below(12), 1 + random.below(28))
}

fn assessment(fields: &mut Fields, key: &[u8], row: u64) -> Vec<u8> {
    let ring = plot(fields, row);
    let (land, building) = (100 * (400 + fields.counter(3000, 60)), 100 * fields.next(15).below(9000));
    format!(
        r#"{{"id":"{}","owner":"{}","address":"{} {} {}","zone":"{}","area":{:.1},"land":{land},"building":{building},"total":{},"sold":"{}","visited":"2027-01-{:02}","crew":"{}","outline":[{}]}}"#,
        String::from_utf8_lossy(key),
        person(&mut fields.next(35)),
        1 + fields.next(3).below(200),
        word(&mut Random::new(row / 60), 900),
        Random::new(row / 60).pick(&["Road", "Street", "Lane"]),
        fields.next(15).pick(&["R1", "R1", "R2", "C", "AG", "IND"]),
        area(&ring) / 4.1e9 / 2.0,
        land + building,
        date(&mut fields.next(35)),
        1 + fields.next(100).below(5),
        word(&mut fields.next(100), 40),
        listed(&ring, ",", |[x, y]| format!("[{x},{y}]")),
    )
    .into()
}

fn holding(fields: &mut Fields, _: &[u8], row: u64) -> Vec<u8> {
    let ring = plot(fields, row);
    let office = fields.next(40).below(30);
    let [town, clerk] = [0, 99].map(|seed| word(&mut Random::new(seed + office), 5000));
    let holders: String = (0..=fields.next(15).below(3))
        .map(|index| format!("<holder>{}</holder>", person(&mut Random::new(row * 4 + index))))
        .collect();
    format!(
        "<holding><number>{row}</number>{holders}<tenure>{}</tenure><office>{town}</office><clerk>{clerk}</clerk><entered>{}</entered>\
         <price>{}</price><edition>{}</edition><hectares>{:.4}</hectares><posList>{}</posList></holding>",
        fields.next(25).pick(&["freehold", "freehold", "leasehold", "common"]),
        date(&mut fields.next(60)),
        1000 * (50 + fields.next(40).below(900)),
        fields.counter(12, 1),
        area(&ring) / 8.2e13,
        listed(&ring, " ", |[x, y]| format!("{x:.2} {y:.2}")),
    )
    .into()
}

fn marker(fields: &mut Fields, _: &[u8], _: u64) -> Vec<u8> {
    let mut degrees = |start: f64| (start + fields.counter(400_000, 30) as f64) / 1e6;
    [&[1, 1, 0, 0, 0], &degrees(-2e5).to_le_bytes()[..], &degrees(51e6).to_le_bytes()].concat()
}

fn deed(fields: &mut Fields, _: &[u8], row: u64) -> Vec<u8> {
    let mut sale = fields.next(50);
    let (owner, sold, price) =
        (person(&mut sale).to_uppercase(), date(&mut sale), 500 * (100 + sale.below(1500)));
    let mut note = fields.next(25);
    let note = if note.below(2) == 0 { words(&mut note, 8, 600) } else { String::new() };
    let ring = listed(&plot(fields, row), ",", |[x, y]| format!("{x:.2} {y:.2}"));
    let (class, built) =
        (fields.next(10).pick(&[101, 101, 102, 104, 130, 325]), 1880 + fields.next(5).below(146));
    format!(
        "{row},{owner},{sold},{price},{:.2},{class},{built},{note},\"POLYGON(({ring}))\"",
        price as f64 * 0.0125
    )
    .into()
}
