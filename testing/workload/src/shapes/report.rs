//! An inspection report of about 4 KB: dated entries, a line each.

use super::words;
use crate::Random;

const SIZE: usize = 4_000;

fn entry(random: &mut Random) -> String {
    let (date, who) = (words::date(random), words::person(random));
    format!(
        "{date} {who} [{:08x}]: {} {}\n",
        random.bits() as u32,
        words::sentence(random),
        words::sentence(random)
    )
}

pub(crate) fn write_new(random: &mut Random, out: &mut Vec<u8>) {
    let end = out.len() + SIZE;
    while out.len() < end {
        out.extend(entry(random).bytes());
    }
}

/// Rewrites one entry, or drops the oldest and adds a new one.
pub(crate) fn write_edited(random: &mut Random, old: &str, out: &mut Vec<u8>) {
    let new = entry(random);
    let mut entries = Vec::from_iter(old.split_inclusive('\n').chain([new.as_str()]));
    match random.below(2) {
        0 => entries.remove(0),
        _ => entries.swap_remove(random.below(entries.len() as u64 - 1) as usize),
    };
    out.extend(entries.concat().bytes());
}
