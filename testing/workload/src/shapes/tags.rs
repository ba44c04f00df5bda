//! A building as lines of `name=value`, with optional tags as in OpenStreetMap. Held out: tune nothing to it.

use std::collections::BTreeMap;

use super::words;
use crate::Random;

type Tags = BTreeMap<String, String>;

fn set_any(random: &mut Random, tags: &mut Tags) {
    let (name, value) = match words::zipf(random, 10) {
        0 => ("addr:street", format!("{} Street", words::name(random, 5_000))),
        1 => ("addr:housenumber", (1 + words::zipf(random, 400)).to_string()),
        2 => ("building:levels", (1 + words::zipf(random, 9)).to_string()),
        3 => ("addr:postcode", format!("{:05}", 10_000 + random.below(4_000))),
        4 => ("roof:shape", random.pick(&["gabled", "gabled", "flat", "hipped"]).to_owned()),
        5 => ("name", words::person(random)),
        6 => ("height", format!("{}.{}", 3 + random.below(20), random.below(10))),
        7 => ("website", format!("https://{}.example/{}", words::word(random), words::word(random))),
        8 => ("image", format!("{:016x}.jpg", random.bits())),
        _ => ("note", words::sentence(random)),
    };
    tags.insert(name.to_owned(), value);
}

fn write_signed(random: &mut Random, mut tags: Tags, out: &mut Vec<u8>) {
    tags.insert("check_date".to_owned(), words::date(random));
    tags.insert("surveyor".to_owned(), words::name(random, 800));
    out.extend(tags.iter().flat_map(|(name, value)| format!("{name}={value}\n").into_bytes()));
}

pub(crate) fn write_new(random: &mut Random, out: &mut Vec<u8>) {
    let kind = random.pick(&["yes", "yes", "house", "house", "garage", "apartments", "barn"]);
    let mut tags = Tags::from([("building".to_owned(), kind.to_owned())]);
    (0..3 + random.below(10)).for_each(|_| set_any(random, &mut tags));
    write_signed(random, tags, out);
}

/// Sets up to three tags, with a new date and surveyor.
pub(crate) fn write_edited(random: &mut Random, old: &str, out: &mut Vec<u8>) {
    let pairs = old.lines().filter_map(|line| line.split_once('='));
    let mut tags = Tags::from_iter(pairs.map(|(name, value)| (name.to_owned(), value.to_owned())));
    (0..1 + random.below(3)).for_each(|_| set_any(random, &mut tags));
    write_signed(random, tags, out);
}
