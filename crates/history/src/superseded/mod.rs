//! Splits and joins. Each leaves a record under a key of its own for every parent, so two that share a parent conflict
//! by the ordinary rules. Only resolving that conflict is special: see [`Ruling`].

mod family;
mod merging;
mod ruling;
mod words;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
pub use larch_formats::LINEAGE_SUFFIX;
use larch_formats::feature::{Record, is_same_geometry};
use larch_geometry::Place;
use larch_records::encoding::digest;
use larch_tree::Coverage;
pub use merging::{Risk, land_move, was_also_deleted};
pub use ruling::Ruling;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// Every parent's record holds the whole change.
pub const MOST_BYTES: usize = 32 << 20;

pub fn lineage_key(parent: &str) -> Bytes {
    [parent, LINEAGE_SUFFIX].concat().into()
}

pub fn parent_of(key: &[u8]) -> Option<&str> {
    str::from_utf8(key.strip_suffix(LINEAGE_SUFFIX.as_bytes())?).ok()
}

/// Whether two values surely stand for the same land: they are equal, or are features with one geometry.
pub fn is_same_land(first: &Option<Bytes>, second: &Option<Bytes>) -> bool {
    let outline = |value: &Option<Bytes>| {
        let feature = Record::parse(value.as_ref()?)?;
        feature.member("geometry").filter(|json| *json != "null").map(String::from)
    };
    first == second || outline(first).zip(outline(second)).is_some_and(|(a, b)| is_same_geometry(&a, &b))
}

/// Whether `value` is `wrong` land under a key that should have `due`: its outline is more like the first. One key can
/// stand for a piece or for the whole, and an edit may have moved the corners of either.
pub fn is_rather(value: &Option<Bytes>, wrong: &Option<Bytes>, due: &Option<Bytes>) -> bool {
    let [value, wrong, other] = [value, wrong, due].map(|it| Place::of(it.as_ref()?)?.ground());
    value.zip(wrong).is_some_and(|(value, wrong)| {
        due.is_none() || other.is_some_and(|due| value.unlikeness(&wrong) < value.unlikeness(&due))
    })
}

pub fn too_large() -> Error {
    Error::Invalid(format!(
        "a split or join may have {} MiB of records, counted once for each old key; make it in several steps",
        MOST_BYTES >> 20
    ))
}

/// A name whose lineage is not in `only`. It tells nothing of which keys exist.
fn any_parent_outside(only: &Coverage) -> Option<String> {
    let others = Coverage::all().without(only);
    let starts = others.ranges().filter_map(|gap| match gap.start {
        Bound::Included(key) | Bound::Excluded(key) => String::from_utf8(key.into()).ok(),
        Bound::Unbounded => Some(String::new()),
    });
    starts.chain([char::MAX.to_string()]).find(|name| !only.contains(&lineage_key(name)))
}

fn reaches_further() -> Error {
    Error::NotHeld("every key of an earlier split or join of that record".into())
}

/// Keys with their values.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "BTreeMap<String, Written>", into = "BTreeMap<String, Written>")]
pub struct Entries(pub BTreeMap<String, Bytes>);

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Written {
    Text(String),
    Bytes(Vec<u8>),
}

impl From<Entries> for BTreeMap<String, Written> {
    fn from(entries: Entries) -> Self {
        let written = |value: Bytes| {
            String::from_utf8(value.into())
                .map_or_else(|error| Written::Bytes(error.into_bytes()), Written::Text)
        };
        entries.0.into_iter().map(|(key, value)| (key, written(value))).collect()
    }
}

impl From<BTreeMap<String, Written>> for Entries {
    fn from(entries: BTreeMap<String, Written>) -> Entries {
        let read = |value| match value {
            Written::Text(text) => Bytes::from(text),
            Written::Bytes(bytes) => bytes.into(),
        };
        Entries(entries.into_iter().map(|(key, value)| (key, read(value))).collect())
    }
}

/// One split or join. It has the values, so that any replica can take it back or make it again.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Succession {
    pub id: String,
    pub into: Entries,
    pub from: Entries,
    /// For each of its keys that had a lineage, the last change in that.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    follows: BTreeMap<String, String>,
}

impl Succession {
    /// Crews that make the very same change give it the same id, and so agree.
    pub fn new(
        from: Entries,
        into: Entries,
        lineage_of: impl Fn(&str) -> Result<Lineage>,
    ) -> Result<Succession> {
        let bytes: usize = from.0.iter().chain(&into.0).map(|(key, value)| key.len() + value.len()).sum();
        if bytes.saturating_mul(from.0.len()) > MOST_BYTES {
            return Err(too_large());
        }
        // A change that is made again must not pass for the one that was overruled.
        let (mut follows, mut overruled) = (BTreeMap::new(), 0);
        for key in from.0.keys().chain(into.0.keys()) {
            let lineage =
                Some(lineage_of(key)?).filter(|it| !it.is_withheld()).ok_or_else(reaches_further)?;
            follows.extend(lineage.last_id().map(|id| (key.clone(), id.clone())));
            overruled += lineage.overruled.len();
        }
        let id = hex::encode(&digest("larch succession", &(&from.0, &into.0, &follows, overruled)).0[..8]);
        Ok(Succession { id, into, from, follows })
    }

    pub fn parents(&self) -> impl Iterator<Item = &String> {
        self.from.0.keys()
    }

    /// The children that are no parents, each with what tells this use of its key from earlier and later ones.
    pub fn new_keys(&self) -> impl Iterator<Item = (String, Option<String>)> {
        let new = self.into.0.keys().filter(|key| !self.from.0.contains_key(*key));
        new.map(|key| (key.clone(), self.follows(key).cloned()))
    }

    /// The children, each with the last change in its lineage once this one is made.
    pub fn outcomes(&self) -> impl Iterator<Item = (String, Option<String>)> {
        self.into.0.keys().map(|key| (key.clone(), self.last_afterwards(key).cloned()))
    }

    /// Whether this is the next change to a `child` that `earlier` made.
    pub fn replaces_child_of(&self, earlier: &Succession, child: &str) -> bool {
        self.from.0.contains_key(child) && self.follows(child) == earlier.last_afterwards(child)
    }

    pub fn keys(&self) -> impl Iterator<Item = &String> {
        self.parents().merge(self.into.0.keys()).dedup()
    }

    pub fn before(&self, key: &str) -> Option<Bytes> {
        self.from.0.get(key).cloned()
    }

    pub fn after(&self, key: &str) -> Option<Bytes> {
        self.into.0.get(key).cloned()
    }

    pub fn follows(&self, key: &str) -> Option<&String> {
        self.follows.get(key)
    }

    /// The last change in the key's lineage, once this one is made.
    fn last_afterwards(&self, key: &str) -> Option<&String> {
        if self.from.0.contains_key(key) { Some(&self.id) } else { self.follows(key) }
    }
}

/// What has become of one key.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// Oldest first. There are several if a child kept the key, and was superseded in its turn.
    pub changes: Vec<Succession>,
    /// The changes that resolving or reverting has taken back.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub overruled: Vec<Succession>,
    /// The ids of those among them that were reverted.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub reverted: BTreeSet<String>,
    /// The parents of overruled changes that had made this key. With these a key has a lineage even if it was never
    /// split, and so conflicts with a split by somebody who has not heard.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    related: BTreeSet<String>,
    /// The children that were split or joined again before any commit had them. The commit has no write of those, so
    /// only this tells it from that of a crew which made the same change and kept them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    continued: BTreeSet<String>,
    /// Counts the saves and reverts that changed some record, and nothing else here. They too must conflict with what
    /// they had not heard of.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    retold: Option<u64>,
    /// On a limited member, this alone stands for a lineage that names keys outside its ranges.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    withheld: Option<String>,
}

impl Lineage {
    /// Any other value counts as an empty one.
    pub fn read(value: Option<&Bytes>) -> Lineage {
        value
            .and_then(|value| serde_json::from_slice(value).ok())
            .map(
                |[only]: [Lineage; 1]| {
                    if only.is_withheld() { Lineage { related: BTreeSet::new(), ..only } } else { only }
                },
            )
            .unwrap_or_default()
    }

    /// Whether Larch did not write this value, though it lies under a key of lineage.
    pub fn is_foreign(value: &Bytes) -> bool {
        Lineage::read(Some(value)) == Lineage::default()
    }

    /// [`read`](Lineage::read), for a caller that will write what follows from it.
    pub fn read_whole(value: Option<&Bytes>) -> Result<Lineage> {
        Some(Lineage::read(value)).filter(|it| !it.is_withheld()).ok_or_else(reaches_further)
    }

    /// Every key that it names.
    fn keys(&self) -> impl Iterator<Item = &String> {
        let changes = self.changes.iter().chain(&self.overruled);
        changes.flat_map(Succession::keys).chain(self.related.union(&self.continued))
    }

    pub fn is_withheld(&self) -> bool {
        self.withheld.is_some()
    }

    /// The lineage `value`, as a member that may have `only` those keys gets it. Distinct values stay distinct.
    pub fn shown_within(only: &Coverage, value: Bytes) -> Bytes {
        if Lineage::read(Some(&value)).keys().all(|key| only.contains(key.as_bytes())) {
            return value;
        }
        let withheld = Some(hex::encode(&digest("larch withheld lineage", &value).0[..8]));
        // Larch 0.3 knows no placeholders, but refuses to resolve a lineage that is related to a key which it lacks.
        Lineage { withheld, related: any_parent_outside(only).into_iter().collect(), ..Lineage::default() }
            .to_bytes()
    }

    fn to_bytes(&self) -> Bytes {
        serde_json::to_vec(&[self]).expect("its keys are text").into()
    }

    /// It is inside a list, so that merging by field never mixes two.
    pub fn value(&self) -> Option<Bytes> {
        let is_empty = self.changes.is_empty() && self.overruled.is_empty() && self.related.is_empty();
        (!is_empty).then(|| self.to_bytes())
    }

    pub fn then(mut self, change: &Succession) -> Lineage {
        self.changes.push(change.clone());
        self
    }

    /// The lineage of `key`, which is a parent or a child of `change`, once that has been reverted.
    pub fn revert(&mut self, key: &str, change: &Succession) {
        if !change.from.0.contains_key(key) {
            if change.parents().all(|parent| self.related.contains(parent)) {
                self.retell();
            }
            return self.related.extend(change.parents().cloned());
        }
        self.changes.retain(|it| it.id != change.id);
        if let Err(at) = self.overruled.binary_search_by_key(&&change.id, |it| &it.id) {
            self.overruled.insert(at, change.clone());
        }
        self.reverted.insert(change.id.clone());
    }

    /// Notes that `children` were split or joined again. Their keys may have been so before.
    pub fn note_continued(&mut self, children: Vec<String>) {
        if children.iter().any(|child| self.continued.contains(child)) {
            self.retell();
        }
        self.continued.extend(children);
    }

    /// Without what it has only in order to conflict.
    pub fn story(self) -> Lineage {
        Lineage { continued: BTreeSet::new(), retold: None, ..self }
    }

    fn retell(&mut self) {
        self.retold = Some(self.retold.unwrap_or(0).wrapping_add(1));
    }

    pub fn last_id(&self) -> Option<&String> {
        self.changes.last().map(|change| &change.id)
    }
}
