//! One conflict's entry as an outline, which names the sides that the receiver has, and back.

use std::collections::HashMap;

use bytes::Bytes;
use larch_history::conflict_entry::{BASE, Entry, SideValue, sides_in};
use larch_records::encoding::encode;
use larch_tree::{Hash, MAX_VALUE};
use serde::{Deserialize, Serialize};

use super::copies::Original;

#[derive(Serialize, Deserialize)]
pub enum Item {
    /// Skips so many sides of the old entry, and then keeps so many.
    #[serde(rename = "k")]
    Kept(usize, usize),
    #[serde(rename = "s")]
    Side(Source, Vec<String>),
    /// A side with its commits' [places](super::writers::Writers), which stand for all its labels.
    #[serde(rename = "c")]
    Written(Source, Vec<u64>),
    /// An entry that is not a list of sides.
    #[serde(rename = "w")]
    Whole(Bytes),
    /// An entry whose outline would be too long to send. It is a patch against nothing.
    #[serde(rename = "x")]
    Apart,
}

impl Item {
    /// What the item's value is patched against, if it is sent.
    pub fn reference(&self, known: &Known) -> Option<Bytes> {
        match self {
            Item::Side(source, _) => known.reference(source),
            Item::Apart => Some(Bytes::new()),
            _ => None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Source {
    #[serde(rename = "d")]
    Absent,
    #[serde(rename = "b")]
    Before,
    #[serde(rename = "a")]
    After,
    /// The value of the side at this place in the old entry, which had other labels.
    #[serde(rename = "e")]
    Earlier(usize),
    /// Sent as a patch against the key's value.
    #[serde(rename = "p")]
    Patch,
    /// Sent as a patch against nothing.
    #[serde(rename = "f")]
    Fresh,
    /// Sent as a patch against the conflict's base.
    #[serde(rename = "r")]
    OnBase,
    #[serde(rename = "l")]
    Long(Hash),
    /// A long value that the receiver has.
    #[serde(rename = "o")]
    Copy(Original),
}

/// The values that must be sent, each after its reference.
#[derive(Default)]
pub struct Sent {
    pub patches: Vec<(Bytes, Bytes)>,
    /// These are read last, since a base may be among the others.
    pub on_bases: Vec<(Bytes, Bytes)>,
}

/// An entry that lacks only the sides that are patched against its base.
pub enum Draft {
    /// `None` if the conflict has ended.
    Whole(Option<Bytes>),
    /// With the positions of those sides.
    Sides(Entry, Vec<usize>),
}

fn base_in(sides: &Entry) -> Option<Bytes> {
    match sides.last()? {
        (labels, SideValue::Inline(base)) if *labels == [BASE] => Some(base.clone()),
        _ => None,
    }
}

impl Draft {
    pub fn references(&self) -> Vec<Bytes> {
        match self {
            Draft::Whole(_) => Vec::new(),
            Draft::Sides(sides, lacking) => vec![base_in(sides).unwrap_or_default(); lacking.len()],
        }
    }

    /// The key's entry, if it has one. `None` if that makes no sense.
    pub fn finish(self, patched: &mut impl Iterator<Item = Bytes>) -> Option<Option<Bytes>> {
        let (mut sides, lacking) = match self {
            Draft::Whole(entry) => return Some(entry),
            Draft::Sides(sides, lacking) => (sides, lacking),
        };
        for position in lacking {
            sides[position].1 = SideValue::Inline(patched.next()?);
        }
        let length = |(_, value): &(_, _)| if let SideValue::Inline(value) = value { value.len() } else { 0 };
        (sides.iter().map(length).sum::<usize>() <= MAX_VALUE).then(|| Some(encode(&sides)))
    }
}

/// What both ends know of a key. A value is left out if it is too long to be a side in an entry.
pub struct Known {
    pub before: Option<Bytes>,
    pub after: Option<Bytes>,
    pub sides: Entry,
}

impl Known {
    /// What a side from `source` is patched against, if it is sent.
    fn reference(&self, source: &Source) -> Option<Bytes> {
        match source {
            Source::Patch => Some(self.before.as_ref().or(self.after.as_ref()).cloned().unwrap_or_default()),
            Source::Fresh => Some(Bytes::new()),
            _ => None,
        }
    }

    /// The items for `entry`.
    pub fn outline(&self, entry: Bytes, copies: &HashMap<Hash, Original>, sent: &mut Sent) -> Vec<Item> {
        let Some(sides) = sides_in(&entry) else { return vec![Item::Whole(entry)] };
        let old_places: HashMap<_, _> = self.sides.iter().zip(0..).collect();
        let old_values: HashMap<_, _> = self.sides.iter().map(|(_, value)| value).zip(0..).collect();
        let (mut items, mut passed) = (Vec::new(), 0);
        // A side is one edit away from the base, and two from another side.
        let base = base_in(&sides).filter(|base| self.reference(&Source::Patch).as_ref() != Some(base));
        for side in sides {
            if let Some(&place) = old_places.get(&side).filter(|&&place| place >= passed) {
                match items.last_mut() {
                    Some(Item::Kept(_, count)) if place == passed => *count += 1,
                    _ => items.push(Item::Kept(place - passed, 1)),
                }
                passed = place + 1;
                continue;
            }
            let source = match side.1 {
                SideValue::Absent => Source::Absent,
                SideValue::Long(name) => copies.get(&name).map_or(Source::Long(name), |it| Source::Copy(*it)),
                SideValue::Inline(value) if self.after.as_ref() == Some(&value) => Source::After,
                SideValue::Inline(value) if self.before.as_ref() == Some(&value) => Source::Before,
                SideValue::Inline(_) if old_values.contains_key(&side.1) => {
                    Source::Earlier(old_values[&side.1])
                }
                SideValue::Inline(value) => {
                    // References must not far outweigh the entries, which is what bounds a block.
                    let is_alike = |reference: &Bytes| reference.len() <= 4 * value.len();
                    if let Some(base) = base.clone().filter(|base| is_alike(base) && *base != value) {
                        sent.on_bases.push((base, value));
                        Source::OnBase
                    } else {
                        let is_alike = self.reference(&Source::Patch).is_some_and(|it| is_alike(&it));
                        let source = if is_alike { Source::Patch } else { Source::Fresh };
                        sent.patches.extend(self.reference(&source).map(|reference| (reference, value)));
                        source
                    }
                }
            };
            items.push(Item::Side(source, side.0));
        }
        items
    }

    /// The entry that `items` outline, unless they make no sense.
    pub fn draft(&self, items: Vec<Item>, patched: &mut impl Iterator<Item = Bytes>) -> Option<Draft> {
        if items.is_empty() {
            return Some(Draft::Whole(None));
        }
        let (mut sides, mut old, mut lacking) = (Entry::new(), &self.sides[..], Vec::new());
        for item in items {
            match item {
                Item::Whole(entry) => return Some(Draft::Whole(Some(entry))),
                Item::Apart => return Some(Draft::Whole(Some(patched.next()?))),
                Item::Written(..) | Item::Side(Source::Copy(_), _) => return None,
                Item::Side(Source::OnBase, labels) => {
                    lacking.push(sides.len());
                    sides.push((labels, SideValue::Absent));
                }
                Item::Kept(skipped, count) => {
                    sides.extend_from_slice(old.split_off(..skipped.checked_add(count)?)?.get(skipped..)?);
                }
                Item::Side(Source::Earlier(place), labels) => {
                    sides.push((labels, self.sides.get(place)?.1.clone()))
                }
                Item::Side(Source::Absent, authors) => sides.push((authors, SideValue::Absent)),
                Item::Side(Source::Long(name), authors) => sides.push((authors, SideValue::Long(name))),
                Item::Side(source, authors) => {
                    let value = match source {
                        Source::Before => self.before.clone(),
                        Source::After => self.after.clone(),
                        _ => patched.next(),
                    };
                    sides.push((authors, SideValue::Inline(value?)));
                }
            }
        }
        Some(Draft::Sides(sides, lacking))
    }
}
