//! Splits, joins and renumberings. Each writes the [`Lineage`] of every key that it frees or fills, so two that share a
//! key conflict by the ordinary rules. The last change in a lineage tells one [`Use`] of the key from another.
//! Resolving is special: see [`Ruling`].

mod by_values;
mod family;
mod merging;
mod ruling;
mod seen;
mod survey;
mod uses;
mod words;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
pub use larch_formats::LINEAGE_SUFFIX;
use larch_formats::feature::{Record, is_same_geometry};
use larch_records::encoding::digest;
use larch_tree::{Coverage, Nodes, Tree};
pub use merging::{
    Risk, are_rival_creations, is_also_freed_by_a_rival, land_move, lot_role, unlisted_children,
};
pub use ruling::Ruling;
use serde::{Deserialize, Serialize};
pub use survey::Land;
pub use uses::Uses;

use crate::{Change, Error, Mark, Result, State, Update, Version};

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
    first == second
        || outline_of(first).zip(outline_of(second)).is_some_and(|(a, b)| is_same_geometry(&a, &b))
}

fn outline_of(value: &Option<Bytes>) -> Option<String> {
    Record::parse(value.as_ref()?)?.member("geometry").filter(|json| *json != "null").map(String::from)
}

/// `marks`, with a join for each child that `change` both makes and deletes. The commit would otherwise have no write of that
/// key, and would agree with a crew that made the same split and kept the child. `left` is the branch after the change.
pub(crate) fn mark_deleted_children(
    nodes: &dyn Nodes,
    change: Change,
    left: Version,
    marks: Tree,
) -> Result<Tree> {
    let mut children = BTreeSet::new();
    for update in change.updates(nodes) {
        let Update { key, old, new } = update?;
        let Some(name) = parent_of(&key) else { continue };
        let found = old.values().map(|side| Lineage::read(side.as_ref())).collect_vec();
        let fills = |side: &Option<Bytes>| {
            let made = Lineage::read(side.as_ref());
            made.last_filling(name).is_some_and(|id| !found.iter().flat_map(Lineage::ids).contains(id))
        };
        let child = Bytes::from(name.to_owned());
        if new.values().any(fills)
            && left.contents.get_unloaded(nodes, &child)?.is_none()
            && change.touches(nodes, std::slice::from_ref(&child))? == [false]
            && Mark::of(nodes, marks, &key)?.is_none_or(|it| it.targets().is_empty())
            && Mark::of(nodes, marks, &child)?.is_none()
        {
            children.insert(child);
        }
    }
    Mark::add(nodes, marks, children.into_iter().map(|key| (key, Mark::Join)))
}

/// Merges depend on this, so it never changes.
fn is_a_feature(value: &Bytes) -> bool {
    let members = crate::settle::members(value).unwrap_or_default();
    members.iter().any(|(name, text)| name == "type" && text.as_ref() == b"\"Feature\"")
}

fn name_of_side(side: &Option<Bytes>) -> String {
    hex::encode(&digest("larch late side", side).0[..8])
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

/// One use of a key: the id of the last change that freed or filled it, or `None` before any has.
pub type Use = Option<String>;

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
    /// Up to Larch 0.4, only the parents' lineages listed a change.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    marks_children: bool,
    #[serde(default, skip_serializing_if = "Folded::is_empty")]
    folded: Folded,
}

/// A file shows only how its rows ended, so its change may hold edits that were made before or after it. They must not
/// fall with the change unasked.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Folded {
    /// The children that differ from a parent in more than their names and outlines.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub edited: BTreeSet<String>,
    /// The parents that only lost their keys to children, and so may have been deleted first.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub deleted: BTreeSet<String>,
}

impl Folded {
    fn includes(&self, key: &str) -> bool {
        self.edited.contains(key) || self.deleted.contains(key)
    }

    fn is_empty(&self) -> bool {
        *self == Folded::default()
    }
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
        Ok(Succession { id, into, from, follows, marks_children: true, folded: Folded::default() })
    }

    /// The same change, as a file made it.
    pub fn with_folded(self, folded: Folded) -> Succession {
        let id = hex::encode(
            &digest("larch folded succession", &(&self.id, &folded.edited, &folded.deleted)).0[..8],
        );
        if folded.is_empty() { self } else { Succession { id, folded, ..self } }
    }

    pub fn parents(&self) -> impl Iterator<Item = &String> + Clone {
        self.from.0.keys()
    }

    pub fn keys(&self) -> impl Iterator<Item = &String> + Clone {
        self.parents().merge(self.into.0.keys()).dedup()
    }

    pub fn before(&self, key: &str) -> Option<Bytes> {
        self.from.0.get(key).cloned()
    }

    pub fn after(&self, key: &str) -> Option<Bytes> {
        self.into.0.get(key).cloned()
    }

    pub fn marks_children(&self) -> bool {
        self.marks_children
    }

    /// Whether the key's lineage lists this change, as long as it stands.
    pub fn is_listed_at(&self, key: &str) -> bool {
        self.marks_children || self.from.0.contains_key(key)
    }
}

/// A change that gave a free key to one of its children.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Origin {
    id: String,
    /// A key whose lineage has the whole change.
    parent: String,
    /// How many of the key's own changes came before it.
    after: usize,
    /// Whether `parent` only stands for a key outside the ranges of a limited member, which has since written this lineage.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_unnamed: bool,
}

/// What has become of one key.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// Those in which it was a parent, oldest first.
    pub changes: Vec<Succession>,
    /// Those in which it was only a child, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    origins: Vec<Origin>,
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
    /// While the record or its lineage is in conflict: the values that are for another use of the key, by their digests.
    /// No commit shows what a late file had seen, and no value shows a van which lot was deleted.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    late_sides: BTreeMap<String, Use>,
    /// Counts the rulings that changed the record or revived an earlier change, and left nothing else here to show it. They
    /// too must conflict with what they had not heard of, and stop a revert of the last change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retold: Option<u64>,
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
        changes
            .flat_map(Succession::keys)
            .chain(&self.related)
            .chain(self.origins.iter().map(|it| &it.parent))
    }

    pub fn is_withheld(&self) -> bool {
        self.withheld.is_some()
    }

    /// The `state` of a lineage, as a member that may have `only` those keys gets it.
    pub fn shown_within(only: &Coverage, state: State) -> State {
        let shown = |value: Bytes, may_unname: bool| {
            let lineage = Lineage::read(Some(&value));
            if lineage.keys().all(|key| only.contains(key.as_bytes())) {
                return value;
            }
            let unnamed = may_unname.then(|| lineage.with_parents_unnamed(only)).flatten();
            unnamed.map_or_else(|| Lineage::placeholder(only, &value), |it| it.to_bytes())
        };
        // Distinct values must stay distinct.
        let may_unname = state.values().flatten().map(|value| shown(value.clone(), true)).all_unique();
        state.with_values(|value| shown(value, may_unname))
    }

    /// Without the names of parents outside `only`. `None` if one of the key's own changes reaches that far.
    fn with_parents_unnamed(mut self, only: &Coverage) -> Option<Lineage> {
        let is_outside = |key: &String| !only.contains(key.as_bytes());
        let reaches_outside =
            self.changes.iter().chain(&self.overruled).flat_map(Succession::keys).any(is_outside);
        // One with no origins may be from an earlier release, whose devices hold it as a placeholder.
        if reaches_outside || self.origins.is_empty() {
            return None;
        }
        let elsewhere = any_parent_outside(only)?;
        for origin in self.origins.iter_mut().filter(|it| is_outside(&it.parent)) {
            (origin.parent, origin.is_unnamed) = (elsewhere.clone(), true);
        }
        let related =
            self.related.into_iter().map(|key| if is_outside(&key) { elsewhere.clone() } else { key });
        Some(Lineage { related: related.collect(), ..self })
    }

    /// Whether a limited member may have been given that `value` as `shown`.
    pub(crate) fn may_be_shown_as(value: &Option<Bytes>, shown: &Option<Bytes>) -> bool {
        let nameless = |value: &Option<Bytes>| {
            let mut lineage = Lineage { related: BTreeSet::new(), ..Lineage::read(value.as_ref()) };
            lineage.origins.iter_mut().for_each(|it| (it.parent, it.is_unnamed) = (String::new(), false));
            Some(lineage).filter(|it| !it.origins.is_empty())
        };
        nameless(value).is_some_and(|it| Some(it) == nameless(shown))
    }

    fn placeholder(only: &Coverage, value: &Bytes) -> Bytes {
        let withheld = Some(hex::encode(&digest("larch withheld lineage", value).0[..8]));
        // Larch 0.3 knows no placeholders, but refuses to resolve a lineage that is related to a key which it lacks.
        Lineage { withheld, related: any_parent_outside(only).into_iter().collect(), ..Lineage::default() }
            .to_bytes()
    }

    fn to_bytes(&self) -> Bytes {
        serde_json::to_vec(&[self]).expect("its keys are text").into()
    }

    /// It is inside a list, so that merging by field never mixes two.
    pub fn value(&self) -> Option<Bytes> {
        let is_empty = self.last_id().is_none()
            && self.overruled.is_empty()
            && self.related.is_empty()
            && self.late_sides.is_empty();
        (!is_empty).then(|| self.to_bytes())
    }

    /// Notes that `side` was written for that use of the key.
    pub fn with_late_side(mut self, side: &Option<Bytes>, used: Use) -> Lineage {
        self.late_sides.insert(name_of_side(side), used);
        self
    }

    fn late_use(&self, side: &Option<Bytes>) -> Option<Use> {
        (!self.late_sides.is_empty()).then(|| self.late_sides.get(&name_of_side(side)).cloned())?
    }

    /// The lineage of `key`, once `change` has been made.
    pub fn then(mut self, key: &str, change: &Succession) -> Lineage {
        self.late_sides.clear();
        match change.parents().next() {
            Some(parent) if change.before(key).is_none() => {
                let (id, parent, after) = (change.id.clone(), parent.clone(), self.changes.len());
                self.origins.push(Origin { id, parent, after, is_unnamed: false });
            }
            _ => self.changes.push(change.clone()),
        }
        self
    }

    /// The ids of all the changes that have freed or filled the key, oldest first.
    pub fn ids(&self) -> impl Iterator<Item = &String> {
        let changes = self.changes.iter().enumerate().map(|(at, it)| ((at, true), &it.id));
        let origins = self.origins.iter().map(|it| ((it.after, false), &it.id));
        changes.merge_by(origins, |left, right| left.0 < right.0).map(|(_, id)| id)
    }

    /// The key's present [`Use`].
    pub fn last_id(&self) -> Option<&String> {
        self.ids().last()
    }

    /// The same, unless that change freed `key`.
    fn last_filling(&self, key: &str) -> Option<&String> {
        self.last_id().filter(|id| !self.changes.iter().any(|it| it.id == **id && it.after(key).is_none()))
    }

    /// As it was when it had only its first `count` [ids](Lineage::ids).
    pub fn cut_to(mut self, count: usize) -> Lineage {
        let kept = BTreeSet::from_iter(self.ids().take(count).cloned());
        self.changes.retain(|it| kept.contains(&it.id));
        self.origins.retain(|it| kept.contains(&it.id));
        self
    }

    /// The lineage of `key`, once `change` has been reverted.
    pub fn without(self, key: &str, change: &Succession) -> Lineage {
        let count = self.ids().take_while(|id| **id != change.id).count();
        let mut lineage = self.cut_to(count);
        lineage.note_overruled(key, change);
        lineage.reverted.extend(change.before(key).map(|_| change.id.clone()));
        lineage
    }

    fn note_overruled(&mut self, key: &str, change: &Succession) {
        if change.before(key).is_none() {
            self.related.extend(change.parents().cloned());
        } else if let Err(at) = self.overruled.binary_search_by_key(&&change.id, |it| &it.id) {
            self.overruled.insert(at, change.clone());
        }
    }

    /// This lineage, with the changes that stand in `other`. A change that is made again is no longer overruled.
    pub fn with_changes_of(mut self, key: &str, other: Lineage) -> Lineage {
        other.overruled.iter().for_each(|change| self.note_overruled(key, change));
        self.related.extend(other.related.iter().cloned());
        self.overruled.retain(|it| !other.ids().contains(&it.id));
        self.reverted.retain(|id| !other.ids().contains(id));
        Lineage { changes: other.changes, origins: other.origins, ..self }
    }
}
