//! Records in the formats that applications commonly store.

use larch_workload::Random;

use super::assorted::path_key;
use super::records::{Fields, Records, binary_key, ordered_key, random_bytes, word, words};

pub const SHAPES: [(&str, Records); 8] = [
    ("indented JSON", Records { key: uuid_key, value: indented }),
    ("reordered JSON", Records { key: ordered_key, value: reordered }),
    ("JSON events with UUIDs", Records { key: uuid_key, value: event }),
    ("MessagePack", Records { key: uuid_key, value: message_pack }),
    ("Protocol Buffers", Records { key: |random, _| random_bytes(random, 20), value: protobuf }),
    ("readings as CSV", Records { key: ordered_key, value: readings }),
    ("series of doubles", Records { key: binary_key, value: series }),
    ("base64 tokens", Records { key: path_key, value: token }),
];

pub fn uuid(random: &mut Random) -> String {
    let hex = hex::encode(random_bytes(random, 16));
    format!("{}-{}-4{}-a{}-{}", &hex[..8], &hex[8..12], &hex[13..16], &hex[17..20], &hex[20..])
}

pub fn uuid_key(random: &mut Random, _: u64) -> Vec<u8> {
    uuid(random).into()
}

pub fn timestamp(second: u64) -> String {
    let (day, hour, minute) = (second / 86_400, second / 3600 % 24, second / 60 % 60);
    format!("2026-{:02}-{:02}T{hour:02}:{minute:02}:{:02}Z", 1 + day / 28 % 12, 1 + day % 28, second % 60)
}

/// The members of an account, each as JSON.
fn account(fields: &mut Fields) -> Vec<(&'static str, String)> {
    let name = words(&mut fields.next(5), 2, 4000);
    let mut roles = fields.next(20);
    let roles: Vec<String> = (0..roles.below(4)).map(|_| word(&mut roles, 12)).collect();
    vec![
        ("email", format!("\"{}@{}.example\"", name.replace(' ', "."), word(&mut fields.next(5), 30))),
        ("displayName", format!("{name:?}")),
        ("balance", format!("{:.2}", fields.next(50).fraction() * 900.0)),
        ("verified", (fields.next(10).below(4) > 0).to_string()),
        ("roles", format!("{roles:?}")),
        ("last_login", format!("{:?}", timestamp(fields.counter(20_000_000, 200_000)))),
        ("login_count", fields.counter(400, 2).to_string()),
        ("plan", format!("{:?}", fields.next(10).pick(&["free", "free", "team", "enterprise"]))),
    ]
}

fn indented(fields: &mut Fields, key: &[u8], _: u64) -> Vec<u8> {
    let lines: Vec<_> =
        account(fields).iter().map(|(name, json)| format!("    \"{name}\": {json}")).collect();
    let id = String::from_utf8_lossy(key);
    format!("{{\n  \"id\": \"{id}\",\n  \"account\": {{\n{}\n  }}\n}}\n", lines.join(",\n")).into()
}

/// As a hash map writes it: in another order every time.
fn reordered(fields: &mut Fields, _: &[u8], _: u64) -> Vec<u8> {
    let mut members: Vec<_> =
        account(fields).iter().map(|(name, json)| format!("\"{name}\":{json}")).collect();
    fields.next(100).shuffle(&mut members);
    format!("{{{}}}", members.join(",")).into()
}

fn event(fields: &mut Fields, _: &[u8], _: u64) -> Vec<u8> {
    let tenant = uuid(&mut Random::new(fields.next(0).below(40)));
    let actor = uuid(&mut Random::new(100 + fields.next(70).below(1500)));
    let (trace, at) = (uuid(&mut fields.next(100)), timestamp(fields.counter(9_000_000, 4000)));
    let state = fields.next(80).pick(&["queued", "running", "done", "done", "failed"]);
    format!(r#"{{"tenant":"{tenant}","actor":"{actor}","trace":"{trace}","state":"{state}","at":"{at}"}}"#)
        .into()
}

fn message_pack(fields: &mut Fields, _: &[u8], _: u64) -> Vec<u8> {
    let text = |text: &str| [&[0xd9, text.len() as u8][..], text.as_bytes()].concat();
    let mut value = vec![0x88];
    for (name, json) in account(fields) {
        value.push(0xa0 | name.len() as u8);
        value.extend(name.bytes());
        value.extend(match (json.parse::<u16>(), json.parse::<f64>(), json.parse::<bool>()) {
            (Ok(small @ ..128), ..) => vec![small as u8],
            (Ok(number), ..) => [&[0xcd][..], &number.to_be_bytes()].concat(),
            (_, Ok(number), _) => [&[0xcb][..], &number.to_be_bytes()].concat(),
            (.., Ok(flag)) => vec![0xc2 + u8::from(flag)],
            _ => text(&json.replace(['"', '[', ']'], "")),
        });
    }
    value
}

pub fn varint(mut number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
    bytes
}

fn protobuf(fields: &mut Fields, _: &[u8], row: u64) -> Vec<u8> {
    let number = |tag: u8, number| [vec![tag << 3], varint(number)].concat();
    let nested = |tag: u8, bytes: &[u8]| [&[tag << 3 | 2][..], &varint(bytes.len() as u64), bytes].concat();
    let mut value = [number(1, row), nested(2, words(&mut fields.next(10), 3, 3000).as_bytes())].concat();
    for _ in 0..6 {
        let mut item = fields.next(12);
        let product = item.below(600);
        let name = words(&mut Random::new(product), 3, 900);
        let line = [number(1, 70_000 + product), nested(2, name.as_bytes()), number(3, 1 + item.below(5))];
        value.extend(if item.below(2) == 0 { nested(3, &line.concat()) } else { Vec::new() });
    }
    value.extend(number(4, 1_790_000_000 + fields.counter(9_000_000, 50_000)));
    value.extend(number(5, fields.next(60).below(5)));
    value
}

fn readings(fields: &mut Fields, _: &[u8], row: u64) -> Vec<u8> {
    let mut text = format!("{},station-{}", timestamp(row * 60 + fields.counter(1, 900)), row % 70);
    for spread in [40.0, 1000.0, 1.0, 360.0] {
        let reading = (fields.next(0).fraction() + fields.next(70).fraction() / 100.0) * spread;
        text += &format!(",{}", reading as f32);
    }
    text.into()
}

/// Each edit appends a few samples to a random walk.
fn series(fields: &mut Fields, _: &[u8], _: u64) -> Vec<u8> {
    let (mut walk, mut value) = (fields.next(0), Vec::new());
    let (mut time, mut cents) = (1_790_000_000 + walk.below(1 << 20) as u32, 5000 + walk.below(9000));
    for _ in 0..=fields.counter(20, 3) {
        (time, cents) = (time + 60, cents + walk.below(21) - 10);
        value.extend(time.to_le_bytes());
        value.extend((cents as f64 / 100.0).to_le_bytes());
    }
    value
}

fn token(fields: &mut Fields, _: &[u8], _: u64) -> Vec<u8> {
    const DIGITS: &[u8] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    let base64 = |bytes: &[u8]| -> Vec<u8> {
        let triples = bytes.as_chunks().0.iter().map(|&[a, b, c]| u32::from_be_bytes([0, a, b, c]));
        triples.flat_map(|bits| [18, 12, 6, 0].map(|shift| DIGITS[(bits >> shift) as usize % 64])).collect()
    };
    let (user, expires) = (word(&mut fields.next(0), 5000), 1_790_000_000 + fields.counter(1 << 22, 90_000));
    let claims = format!(r#"{{"iss":"https://login.example","sub":"{user}","exp":{expires}}}  "#);
    let signature = random_bytes(&mut fields.next(100), 33);
    [&br#"{"alg":"HS256","typ":"JWT"}"#[..], claims.as_bytes(), &signature].map(base64).join(&b'.')
}
