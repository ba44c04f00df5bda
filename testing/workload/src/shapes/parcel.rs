//! A parcel as compact JSON, and the ways in which a crew changes one.

use crate::Random;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Field {
    Owner,
    Use,
    Area,
    Surveyed,
    Ring,
}

use Field::*;

/// Each field, after the text that leads up to it.
const LAYOUT: [(&str, Field); 5] = [
    (r#"{"owner":"#, Owner),
    (r#","use":"#, Use),
    (r#","area":"#, Area),
    (r#","surveyed":"#, Surveyed),
    (r#","ring":"#, Ring),
];

/// A parcel of the usual length that compresses well.
pub(crate) const LEAN: &str = concat!(
    r#"{"owner":"Nanana Nanana","use":"RES1","area":1111.1,"surveyed":"2011-11-11","ring":"#,
    "[11111111,11111111,1111,-1111,1111,-1111,1111,-1111,1111,-1111,1111,-1111,1111,-1111]}"
);

pub(crate) fn write_new(random: &mut Random, out: &mut Vec<u8>) {
    write(random, [None; 5], out);
}

/// One time in four a new outline and area, and otherwise two or three new attributes.
pub(crate) fn write_edited(random: &mut Random, old: &[u8], out: &mut Vec<u8>) {
    let mut attributes = [Owner, Use, Area, Surveyed];
    random.shuffle(&mut attributes);
    let changed = match random.below(4) {
        0 => &[Ring, Area][..],
        _ => &attributes[..2 + random.below(2) as usize],
    };
    let mut kept = split(old).unwrap_or_default();
    for &field in changed {
        kept[field as usize] = None;
    }
    write(random, kept, out);
}

fn write(random: &mut Random, kept: [Option<&str>; 5], out: &mut Vec<u8>) {
    out.reserve(200);
    for ((lead, field), kept) in LAYOUT.into_iter().zip(kept) {
        out.extend_from_slice(lead.as_bytes());
        match kept {
            Some(text) => out.extend_from_slice(text.as_bytes()),
            None => write_field(random, field, out),
        }
    }
    out.push(b'}');
}

fn split(record: &[u8]) -> Option<[Option<&str>; 5]> {
    let mut rest = str::from_utf8(record).ok()?.strip_suffix('}')?;
    let mut fields = [None; 5];
    for (lead, field) in LAYOUT.into_iter().rev() {
        let (before, text) = rest.rsplit_once(lead)?;
        (rest, fields[field as usize]) = (before, Some(text));
    }
    Some(fields)
}

fn write_field(random: &mut Random, field: Field, out: &mut Vec<u8>) {
    match field {
        Owner => {
            out.push(b'"');
            write_name(random, out);
            out.push(b' ');
            write_name(random, out);
            out.push(b'"');
        }
        Use => {
            out.push(b'"');
            write_land_use(random, out);
            out.push(b'"');
        }
        Area => {
            let tenths = libm::round(libm::exp(7.0 + random.normal()) * 10.0) as i64;
            write_integer(tenths / 10, out);
            out.extend([b'.', b'0' + (tenths % 10) as u8]);
        }
        Surveyed => {
            out.extend_from_slice(b"\"20");
            for (first, count, after) in [(0, 27, b'-'), (1, 12, b'-'), (1, 28, b'"')] {
                let part = first + random.below(count) as u8;
                out.extend([b'0' + part / 10, b'0' + part % 10, after]);
            }
        }
        Ring => {
            for index in 0..14 {
                out.push(if index == 0 { b'[' } else { b',' });
                let (least, count) = if index < 2 { (10_000_000, 90_000_000) } else { (-9_999, 19_999) };
                write_integer(least + random.below(count) as i64, out);
            }
            out.push(b']');
        }
    }
}

pub(crate) fn write_land_use(random: &mut Random, out: &mut Vec<u8>) {
    out.extend_from_slice(random.pick(&[b"RES", b"AGR", b"COM", b"IND", b"FOR", b"PUB"]));
    out.push(b'0' + random.below(10) as u8);
}

fn write_name(random: &mut Random, out: &mut Vec<u8>) {
    let start = out.len();
    for _ in 0..2 + random.below(2) {
        out.extend([random.pick(b"bdfghklmnprstvw"), random.pick(b"aeiou")]);
        out.extend(random.pick(&[None, Some(b'n'), Some(b'r'), Some(b'l')]));
    }
    out[start].make_ascii_uppercase();
}

fn write_integer(integer: i64, out: &mut Vec<u8>) {
    out.extend_from_slice(itoa::Buffer::new().format(integer).as_bytes());
}
