//! Undoing a split or join that is in a commit.
//!
//! No van can be sure that a commit has not left it, since an image of its disk may send that. So the lineage is not put
//! back. It notes the change as reverted, which conflicts with whatever another replica has built on it.

use bytes::Bytes;
use itertools::Itertools;
use larch_history::superseded::{Lineage, parent_of};
use larch_history::{Change, CommitId, Update};
use larch_tree::KeyRange;

use super::{Move, Place, refusal, undo_save};
use crate::Result;
use crate::replica::HeadEdit;
use crate::replica::superseding::{record_revert, withdrawn_by};

/// What the save does to keys of lineage, if anything.
pub(super) fn lineages_in(edit: &HeadEdit, save: Change) -> Result<Option<Change>> {
    let changed = save.before.contents.diff(&edit.session, save.after.contents, KeyRange::ALL);
    let keys = changed.filter_map_ok(|it| {
        (parent_of(&it.key).is_some() && story(&it.old) != story(&it.new)).then_some(it.key)
    });
    let keys: Vec<_> = keys.try_collect()?;
    (!keys.is_empty()).then(|| super::shared::part_of(&edit.session, save, &keys)).transpose()
}

/// The note that a later split leaves in a lineage is undone like any other value.
fn story(value: &Option<Bytes>) -> Lineage {
    Lineage::read(value.as_ref()).story()
}

pub(super) fn undo(
    edit: &mut HeadEdit,
    place: &Place,
    save: &Move,
    commit: CommitId,
    lineages: Change,
) -> Result<()> {
    let updates: Vec<_> = lineages.updates(&edit.session).try_collect()?;
    if !updates.iter().all(only_adds_changes) {
        return Err(refusal(
            place,
            "save",
            "resolves or alters an earlier split or join, and is in a commit",
            commit,
        ));
    }
    let undone = withdrawn_by(edit, &[lineages], lineages.after.contents)?;
    let after = save.change.after.apply(&edit.session, updates.into_iter().map(|it| Ok((it.key, it.old))))?;
    let records = Move { change: Change { after, ..save.change }, ..save.clone() };
    undo_save(edit, &place.0, &records, Some(commit))?;
    record_revert(edit, &undone)
}

fn only_adds_changes(update: &Update) -> bool {
    let [old, mut new] = [&update.old, &update.new].map(|state| Lineage::read(state.value()));
    let has_grown = new.changes.len() > old.changes.len();
    new.changes.truncate(old.changes.len());
    has_grown && new == old && !update.old.is_conflict() && !update.new.is_conflict()
}
