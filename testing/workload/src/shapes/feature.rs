//! A parcel as a GeoJSON feature, with properties that some parcels lack.

use super::{outline, rewrite, words};
use crate::Random;

type Property = (&'static str, fn(&mut Random) -> String);

const ZONES: [&str; 8] = ["R-1", "R-2", "AG", "R-3", "C-1", "MU-2", "I-1", "OS"];
const STREETS: [&str; 6] = ["St", "Rd", "Ave", "Ln", "Dr", "Ct"];
/// The first four are always there, and are what crews change.
const PROPERTIES: [Property; 8] = [
    ("owner_name", |r| format!("{:?}", words::person(r).to_uppercase())),
    ("assessed_value", |r| ((libm::exp(7.5 + r.normal()) as u64) * 100).to_string()),
    ("zoning", |r| format!("{:?}", ZONES[words::zipf(r, 8) as usize])),
    ("last_edited", |r| {
        format!("\"{}T{:02}:{:02}:{:02}Z\"", words::date(r), 7 + r.below(11), r.below(60), r.below(60))
    }),
    ("situs", |r| {
        format!("\"{} {} {}\"", 1 + words::zipf(r, 9_000), words::name(r, 3_000), r.pick(&STREETS))
    }),
    ("year_built", |r| (2025 - r.below(120)).to_string()),
    ("flood_zone", |r| r.pick(&["null", "null", "\"X\"", "\"AE\""]).to_owned()),
    ("acres", |r| format!("{:.3}", libm::exp(r.normal() - 1.0))),
];

fn ring(corners: &[outline::Corner]) -> String {
    outline::to_text(corners, 6, ", ", "], [")
}

pub(crate) fn write_new(random: &mut Random, out: &mut Vec<u8>) {
    let mut text = String::from(r#"{"type": "Feature", "properties": {"#);
    for (index, (name, value)) in PROPERTIES.into_iter().enumerate() {
        if index < 4 || random.below(3) != 0 {
            text += &format!("\"{name}\": {}, ", value(random));
        }
    }
    let ring = ring(&outline::new(random, [-93_600_000, 41_500_000], 300_000, 250.0));
    text +=
        &format!(r#""status": "active"}}, "geometry": {{"type": "Polygon", "coordinates": [[[{ring}]]]}}}}"#);
    out.extend(text.bytes());
}

/// Stamps the time, and changes the outline or one or two properties.
pub(crate) fn write_edited(random: &mut Random, old: &str, out: &mut Vec<u8>) {
    let set = |text: &str, (name, value): Property, random: &mut Random| {
        rewrite(text, &format!("\"{name}\": "), ", \"", |_| value(random))
    };
    let mut text = set(old, PROPERTIES[3], random);
    if random.below(4) == 0 {
        text = rewrite(&text, "[[[", "]]]", |old| {
            let mut corners = outline::from_text(old);
            outline::resurvey(random, &mut corners, 3.0);
            ring(&corners)
        });
    } else {
        for _ in 0..1 + random.below(2) {
            text = set(&text, random.pick(&PROPERTIES[..3]), random);
        }
    }
    out.extend(text.bytes());
}
