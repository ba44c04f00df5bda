//! An edit in a file meets what has been saved since the file showed its record. Imports and check-ins both come here.
//!
//! **The rule:** it ends as a commit would that was made on the version which the file showed, and merges by field. The
//! one exception is a corrected outline, which keeps another crew's edit of a field.

use bytes::Bytes;
use larch_formats::fit::{Merged, Place, merge};
use larch_history::Version;
use larch_history::superseded::{Lineage, is_same_land, lineage_key};
use larch_tree::Nodes;

use crate::replica::Effect;
use crate::{Result, Snapshot, State};

/// What a file has done to one key.
pub struct FileEdit<'a> {
    /// What the file showed.
    pub base: Option<&'a Bytes>,
    pub edited: Option<&'a Bytes>,
    /// It is of no record, or gives the key other land. Any other change of the key then clashes with it.
    pub is_whole: bool,
    /// The branch may have it from a copy of the same file.
    pub may_be_repeat: bool,
}

/// The [splits and joins](changes_in) that a key has been through.
pub struct Changes {
    /// When the file showed it, if that is known.
    pub shown: Option<Vec<String>>,
    pub now: Vec<String>,
    /// Whether its lineage is in conflict, so that `now` is only one side.
    pub are_disputed: bool,
}

impl Changes {
    /// For an edit that joins the key's values, and was `made_from` that record if it opens a conflict.
    pub fn joining(self, made_from: Option<Option<Bytes>>) -> Effect {
        match (self.differ() || self.are_disputed && made_from.is_some(), self.shown) {
            (true, Some(mut shown)) => Effect::JoinsLate(made_from, shown.pop()),
            _ => Effect::Joins(made_from),
        }
    }

    fn differ(&self) -> bool {
        self.shown.iter().flatten().next_back() != self.now.last()
    }
}

/// What comes of a [`FileEdit`].
pub struct Meeting {
    /// The record with both sets of edits. Where they clash, it has the file's. If the file deletes a lot that has left
    /// its key, it is that lot.
    pub value: Option<Bytes>,
    pub clashes: bool,
    /// For one that does not clash.
    pub effect: Effect,
}

/// The ids of the changes in the value of a key of lineage.
pub fn changes_in(lineage: Option<&Bytes>) -> Vec<String> {
    Lineage::read(lineage).ids().cloned().collect()
}

/// Those that `key` has been through in `version`.
pub fn changes_of(version: &Snapshot, key: &str) -> Result<Vec<String>> {
    let key = lineage_key(key);
    if version.coverage().is_some_and(|held| !held.contains(&key)) {
        return Ok(Vec::new());
    }
    Ok(changes_in(version.version().contents.get(version.nodes(), &key)?.as_ref()))
}

pub fn are_changes_disputed(nodes: &dyn Nodes, version: Version, key: &str) -> Result<bool> {
    Ok(version.conflicts.get_unloaded(nodes, &lineage_key(key))?.is_some())
}

impl FileEdit<'_> {
    /// `state` is the key's on the branch. Few edits need its `changes`.
    pub fn meet(&self, state: &State, changes: impl Fn() -> Result<Changes>) -> Result<Meeting> {
        let (base, edited, current) = (self.base, self.edited, state.value());
        let is_overtaken = edited != base && current != base;
        // Its deletion would pass for the side of the change that freed the key.
        if (is_overtaken || base.is_some() && !self.may_be_repeat)
            && edited.is_none()
            && state.is_conflict()
            && state.holds(&None)
            && changes().map(|it| it.differ() || it.are_disputed)?
        {
            return Err(crate::Error::Invalid(
                "the file deletes a lot that has been split, joined or renumbered since, and is in conflict; resolve \
                 that first, as `larch conflicts` lists it"
                    .into(),
            ));
        }
        let is_gone_already = is_overtaken && edited.is_none() && *state == State::Settled(None);
        if is_gone_already && !self.may_be_repeat && changes()?.differ() {
            // The lot lives on under other keys, so the two deletions only seem to agree.
            return Ok(Meeting { value: base.cloned(), clashes: true, effect: Effect::Replaces });
        }
        let by_field = !(self.is_whole || is_overtaken && self.is_of_other_land(state, changes)?);
        let Merged { value, clashes } = merge(base, edited, current, by_field);
        if !is_overtaken || clashes || state.is_conflict() {
            return Ok(Meeting { value, clashes, effect: Effect::Replaces });
        }
        let unedited = match self.may_be_repeat {
            true => current.cloned(),
            false => merge(edited, base, current, by_field).value,
        };
        let is_plain =
            unedited.as_ref() == current && (value.as_ref() == edited || value.as_ref() == current);
        let effect = if is_plain { Effect::Replaces } else { Effect::EditsFields { unedited } };
        Ok(Meeting { value, clashes, effect })
    }

    /// Whether the key's value may stand for other land than the file's row does.
    fn is_of_other_land(&self, state: &State, changes: impl Fn() -> Result<Changes>) -> Result<bool> {
        let (Some(base), Some(edited), Some(current)) = (self.base, self.edited, state.value()) else {
            return Ok(false);
        };
        if [base, edited].into_iter().any(|own| is_same_land(&Some(own.clone()), &Some(current.clone()))) {
            return Ok(false);
        }
        if Place::differ_in_outline(base, current) {
            return Ok(true);
        }
        // The sides of a conflict may be of any of the key's lots.
        changes().map(|it| it.differ() || it.are_disputed || state.is_conflict() && !it.now.is_empty())
    }
}
