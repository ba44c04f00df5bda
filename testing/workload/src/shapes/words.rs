//! Words, names and dates that repeat as real ones do: a few very often, and most of them rarely.

use crate::Random;

const COMMONEST: [&str; 24] = [
    "the", "of", "and", "to", "a", "in", "is", "by", "with", "along", "on", "from", "north", "boundary",
    "south", "fence", "east", "west", "road", "was", "at", "corner", "marker", "found",
];
const ONSETS: [&str; 24] = [
    "b", "c", "d", "f", "g", "h", "l", "m", "n", "p", "r", "s", "t", "v", "w", "br", "ch", "cl", "gr", "pl",
    "sh", "st", "th", "tr",
];
const VOWELS: [&str; 10] = ["a", "e", "i", "o", "u", "e", "a", "ea", "ou", "ai"];
const ENDINGS: [&str; 12] = ["", "", "n", "r", "s", "t", "l", "d", "ng", "ck", "st", "m"];

/// A rank below `count`, drawn about in proportion to 1/(rank + 1).
pub(super) fn zipf(random: &mut Random, count: u64) -> u64 {
    (libm::pow(count as f64 + 1.0, random.fraction()) as u64).clamp(1, count) - 1
}

/// Entry `rank` of a vocabulary that is the same for every seed.
fn spell(vocabulary: u64, rank: u64) -> String {
    let mut random = Random::new(vocabulary).fork(rank);
    let syllables = 1 + u64::from(rank > 60) + random.below(2);
    let mut word: String =
        (0..syllables).flat_map(|_| [random.pick(&ONSETS), random.pick(&VOWELS)]).collect();
    word.push_str(random.pick(&ENDINGS));
    word
}

pub(super) fn word(random: &mut Random) -> String {
    let rank = zipf(random, 20_000);
    COMMONEST.get(rank as usize).map_or_else(|| spell(0, rank), |&word| word.to_owned())
}

/// One of `count` proper names.
pub(super) fn name(random: &mut Random, count: u64) -> String {
    let mut name = spell(count, zipf(random, count));
    name[..1].make_ascii_uppercase();
    name
}

pub(super) fn person(random: &mut Random) -> String {
    format!("{} {}", name(random, 2_000), name(random, 50_000))
}

pub(super) fn date(random: &mut Random) -> String {
    format!("{}-{:02}-{:02}", 2026 - zipf(random, 60), 1 + random.below(12), 1 + random.below(28))
}

pub(super) fn sentence(random: &mut Random) -> String {
    let piece = |random: &mut Random| match random.below(30) {
        0 => format!("{}.{} m", random.below(200), random.below(10)),
        1 => name(random, 50_000),
        2 => word(random) + ",",
        _ => word(random),
    };
    let mut sentence = Vec::from_iter((0..4 + random.below(12)).map(|_| piece(random))).join(" ");
    sentence[..1].make_ascii_uppercase();
    sentence + "."
}
