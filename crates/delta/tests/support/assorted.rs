//! Text and binary values of many sorts.

use larch_workload::Random;

use super::formats::varint;
use super::records::{Fields, Records, binary_key, ordered_key, random_bytes, random_key, word, words};

pub const SHAPES: [(&str, Records); 9] = [
    ("log lines", Records { key: ordered_key, value: log_line }),
    ("XML", Records { key: path_key, value: xml }),
    ("articles", Records { key: path_key, value: article }),
    ("text without spaces", Records { key: ordered_key, value: unspaced }),
    ("JSON with hex blobs", Records { key: random_key, value: signed }),
    ("tagged varints", Records { key: binary_key, value: varints }),
    ("float vectors", Records { key: binary_key, value: vector }),
    (
        "bare counters",
        Records { key: path_key, value: |fields, _, _| fields.counter(5000, 9).to_le_bytes().into() },
    ),
    ("blobs from a pool", POOLED),
];

pub const POOLED: Records = Records { key: ordered_key, value: pooled };

pub fn path_key(random: &mut Random, row: u64) -> Vec<u8> {
    format!("https://{}.example/{}/{}-{row}", word(random, 50), word(random, 500), word(random, 5000)).into()
}

fn log_line(fields: &mut Fields, _: &[u8], row: u64) -> Vec<u8> {
    let mut random = fields.next(100);
    let [a, b, c, ..] = Random::new(random.below(800)).bits().to_le_bytes();
    let agent = words(&mut Random::new(random.below(30)), 12, 100);
    let (hour, minute, second) = (row / 3600 % 24, row / 60 % 60, row % 60);
    let request = format!(
        "{} /{}/{}",
        random.pick(&["GET", "GET", "POST"]),
        word(&mut random, 20),
        word(&mut random, 900)
    );
    let (status, size) = (random.pick(&[200, 200, 200, 304, 404]), random.below(90_000));
    format!(r#"10.{a}.{b}.{c} - - [04/Jan/2027:{hour:02}:{minute:02}:{second:02} +0000] "{request} HTTP/1.1" {status} {size} "{agent}""#).into()
}

fn xml(fields: &mut Fields, _: &[u8], row: u64) -> Vec<u8> {
    let mut text = format!("<order id='{row}' revision='{}'>\n", fields.counter(9, 1));
    for _ in 0..=fields.next(15).below(8) {
        let mut item = Random::new(row ^ (text.matches('\n').count() as u64 * 977));
        let (sku, name) = (item.below(100_000), words(&mut item, 3, 1000));
        text +=
            &format!("  <item sku='A-{sku:05}'><name>{name}</name><count>{}</count></item>\n", item.below(9));
    }
    (text + &format!("  <state>{}</state>\n</order>", word(&mut fields.next(60), 6))).into()
}

/// Some of the sentences are rewritten or dropped.
fn sentences(fields: &mut Fields, count: usize, sentence: fn(&mut Random) -> String) -> Vec<u8> {
    let mut next =
        || Some(fields.next(6)).map(|mut random| (random.below(4) > 0).then(|| sentence(&mut random)))?;
    (0..count).filter_map(|_| next()).collect::<String>().into()
}

fn article(fields: &mut Fields, _: &[u8], _: u64) -> Vec<u8> {
    sentences(fields, 30, |random| words(random, 20, 8000) + random.pick(&[". ", ". ", ", ", ".\n\n"]))
}

fn unspaced(fields: &mut Fields, _: &[u8], _: u64) -> Vec<u8> {
    sentences(fields, 12, |random| {
        let letters = words(random, 6, 3000).into_bytes();
        letters
            .chunks(2)
            .filter_map(|pair| char::from_u32(0x4e00 + pair.iter().fold(0, |n, &b| n * 31 + u32::from(b))))
            .collect()
    })
}

fn signed(fields: &mut Fields, _: &[u8], _: u64) -> Vec<u8> {
    let (key, signature) = (random_bytes(&mut fields.next(5), 32), random_bytes(&mut fields.next(100), 64));
    let (key, signature, version) = (hex::encode(key), hex::encode(signature), fields.counter(50, 1));
    format!(r#"{{"key":"{key}","version":{version},"signature":"{signature}"}}"#).into()
}

fn varints(fields: &mut Fields, _: &[u8], row: u64) -> Vec<u8> {
    let mut value = Vec::new();
    for tag in 1..10u8 {
        let mut random = fields.next(20);
        if tag % 3 == 0 {
            let text = words(&mut random, 3, 2000);
            value.extend([tag << 3 | 2, text.len() as u8].into_iter().chain(text.bytes()));
            continue;
        }
        let number = if tag == 1 { row } else { random.bits() >> (40 + random.below(24)) };
        value.push(tag << 3);
        value.extend(varint(number));
    }
    value
}

fn vector(fields: &mut Fields, _: &[u8], _: u64) -> Vec<u8> {
    let (mut centre, mut noise) = (fields.next(0), fields.next(100));
    (0..64)
        .flat_map(|_| ((centre.fraction() - 0.5 + noise.fraction() / 1000.0) as f32).to_le_bytes())
        .collect()
}

fn pooled(fields: &mut Fields, _: &[u8], _: u64) -> Vec<u8> {
    random_bytes(&mut Random::new(fields.next(100).below(1000)), 600)
}
