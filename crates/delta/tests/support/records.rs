//! Tables of records with several fields, of which an edit changes a few.

use anyhow::Result;
use larch_workload::Random;

use super::{Case, Entries};

/// A kind of record.
#[derive(Clone, Copy)]
pub struct Records {
    pub key: fn(&mut Random, u64) -> Vec<u8>,
    /// Writes the value for a key and a row number, drawing its fields from the `Fields`.
    pub value: fn(&mut Fields, &[u8], u64) -> Vec<u8>,
}

/// The fields of one record, before or after its edit.
pub struct Fields {
    old: Random,
    edit: Option<Random>,
}

impl Fields {
    /// The source of the next field. An edit draws it afresh `percent` times in 100.
    pub fn next(&mut self, percent: u64) -> Random {
        let old = self.old.bits();
        let new = self.edit.as_mut().and_then(|edit| (edit.below(100) < percent).then(|| edit.bits()));
        Random::new(new.unwrap_or(old))
    }

    /// A number below `bound`, to which every edit adds from 1 to `step`.
    pub fn counter(&mut self, bound: u64, step: u64) -> u64 {
        self.old.below(bound) + self.edit.as_mut().map_or(0, |edit| 1 + edit.below(step))
    }
}

impl Records {
    /// Inserts rows into an empty base.
    pub fn import(self, rows: u64) -> Result<Case> {
        let mut random = Random::new(7);
        let entry = |row| {
            let key = (self.key)(&mut random, row);
            let value = (self.value)(&mut Fields { old: Random::new(random.bits()), edit: None }, &key, row);
            (key, value)
        };
        Case::between(Entries::new(), &(0..rows).map(entry).collect())
    }

    /// Edits one row in ten: 75% updates, 15% inserts and 10% deletes.
    pub fn case(self, edits: usize) -> Result<Case> {
        let mut random = Random::new(7);
        let (mut before, mut after) = (Entries::new(), Entries::new());
        for row in 0..10 * edits as u64 {
            let (key, seed, fate) = ((self.key)(&mut random, row), random.bits(), random.below(1000));
            let value = |edit| (self.value)(&mut Fields { old: Random::new(seed), edit }, &key, row);
            if !(75..90).contains(&fate) {
                before.insert(key.clone(), value(None));
            }
            if !(90..100).contains(&fate) {
                after.insert(key.clone(), value((fate < 75).then(|| Random::new(random.bits()))));
            }
        }
        Case::between(before, &after)
    }
}

pub fn random_bytes(random: &mut Random, length: usize) -> Vec<u8> {
    std::iter::repeat_with(|| random.bits().to_le_bytes()).flatten().take(length).collect()
}

/// One of `choices` made-up words, the first ones far more often.
pub fn word(random: &mut Random, choices: u64) -> String {
    let ceiling = 1 + random.below(choices);
    let mut letters = Random::new(random.below(ceiling) + choices);
    let syllables =
        ["an", "ber", "co", "dal", "e", "fi", "gor", "ha", "is", "jo", "lin", "mar", "ne", "o", "son"];
    (0..2 + letters.below(3)).map(|_| letters.pick(&syllables)).collect()
}

pub fn words(random: &mut Random, most: u64, choices: u64) -> String {
    (0..=random.below(most)).map(|_| word(random, choices)).collect::<Vec<_>>().join(" ")
}

pub fn ordered_key(_: &mut Random, row: u64) -> Vec<u8> {
    format!("row/{row:08}").into()
}

pub fn random_key(random: &mut Random, _: u64) -> Vec<u8> {
    format!("user:{}", hex::encode(random_bytes(random, 16))).into()
}

pub fn binary_key(_: &mut Random, row: u64) -> Vec<u8> {
    row.to_be_bytes().into()
}

/// 1 KiB, with a long shared head and a random tail.
pub fn long_key(random: &mut Random, row: u64) -> Vec<u8> {
    [&b"folder/".repeat(128)[..], &(row / 500).to_be_bytes(), &b"/item".repeat(20), &random_bytes(random, 20)]
        .concat()
}

pub const JSON: Records = Records { key: ordered_key, value: json };
pub const JSON_RANDOM_KEYS: Records = Records { key: random_key, value: json };
pub const CSV: Records = Records { key: ordered_key, value: csv };
pub const CSV_LONG_KEYS: Records = Records { key: long_key, value: csv };
pub const PACKED: Records = Records { key: binary_key, value: packed };
/// Binary values that repeat their random keys.
pub const KEYS_IN_VALUES: Records = Records {
    key: |random, _| random_bytes(random, 40),
    value: |fields, key, _| [key, &[fields.counter(200, 1) as u8]].concat(),
};
pub const RANDOM: Records = Records {
    key: |random, _| random_bytes(random, 16),
    value: |fields, _, _| {
        let mut random = fields.next(100);
        let length = 20 + random.below(300) as usize;
        random_bytes(&mut random, length)
    },
};

fn json(fields: &mut Fields, key: &[u8], _: u64) -> Vec<u8> {
    let mut tags = fields.next(20);
    let tags: Vec<String> = (0..tags.below(5)).map(|_| word(&mut tags, 40)).collect();
    let mut note = fields.next(15);
    let note =
        if note.below(3) == 0 { format!(r#""note": "{}", "#, words(&mut note, 12, 3000)) } else { "".into() };
    let text = format!(
        r#"{{"id": "{}", "name": "{}", {note}"address": {{"city": "{}", "zip": "{:05}"}}, "tags": {tags:?}, "active": {}, "visits": {}, "seen": {}}}"#,
        String::from_utf8_lossy(key),
        words(&mut fields.next(5), 3, 5000),
        word(&mut fields.next(10), 200),
        fields.next(10).below(100_000),
        fields.next(20).below(5) > 0,
        fields.counter(900, 3),
        1_700_000_000 + fields.counter(30_000_000, 86_400),
    );
    text.into()
}

fn csv(fields: &mut Fields, _: &[u8], row: u64) -> Vec<u8> {
    let (price, mut date) = (fields.next(30).below(50_000), fields.next(40));
    let text = format!(
        "{row},{},{},{}.{:02},2026-{:02}-{:02},{},{}",
        words(&mut fields.next(5), 4, 2000),
        fields.next(50).pick(&["open", "open", "paid", "shipped", "returned", ""]),
        price / 100,
        price % 100,
        1 + date.below(12),
        1 + date.below(28),
        fields.next(10).pick(&["DE", "FR", "US", "US", "JP"]),
        fields.counter(20, 1),
    );
    text.into()
}

fn packed(fields: &mut Fields, _: &[u8], row: u64) -> Vec<u8> {
    let mut label = word(&mut fields.next(10), 300).into_bytes();
    label.resize(16, 0);
    [
        &(row as u32).to_le_bytes()[..],
        &(1_700_000_000_000 + fields.counter(1 << 30, 60_000)).to_le_bytes(),
        &(fields.next(40).below(4000) as f32 / 16.0).to_le_bytes(),
        &(fields.next(20).below(1 << 24) as f64).to_le_bytes(),
        &[fields.next(30).below(6) as u8, 1 << fields.next(10).below(8), 0, 0],
        &(fields.counter(70_000, 1) as u32).to_be_bytes(),
        &label,
        &fields.next(5).bits().to_le_bytes(),
    ]
    .concat()
}
