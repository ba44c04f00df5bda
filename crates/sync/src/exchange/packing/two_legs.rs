//! A change as two deltas: from the base to the nearer end of the change, and from there to its other end.
//!
//! Each of a version's three trees has a section for either leg, and the commit's marks come last, as a selection. No more than a
//! window of edits is in memory, so this suits a change of any size.

use itertools::izip;
use larch_history::{Change, Commit, HeldCommit, Saves, Version};
use larch_store::Session;
use larch_tree::Tree;

use super::replaced::key_starts;
use super::{Rebuilt, read_selection, saves, selection};
use crate::Result;
use crate::exchange::sections::{Reader, Section};

/// How the receiver comes by the nearer end.
#[derive(Clone, Copy)]
pub enum Start {
    /// From a version that lacks the commit, to the old values.
    Earlier(Version),
    /// From a version that has merged it, to the new values.
    Later(Version),
    /// From [what the commit replaced](super::replaced), which it gets another way, to the old values.
    Replaced(Version),
    /// Each end comes from a version of its own.
    Both(Change),
}

pub fn sections<'a>(session: &'a Session, start: Start, held: &HeldCommit) -> Result<Vec<Section<'a>>> {
    let Change { before, after } = held.change;
    let (base, near, far) = match start {
        Start::Earlier(base) | Start::Replaced(base) | Start::Both(Change { before: base, .. }) => {
            (base, before, after)
        }
        Start::Later(base) => (base, after, before),
    };
    let pick = |base, end| {
        let is_selected = !held.commit.bulk && !matches!(start, Start::Replaced(_));
        if is_selected { selection(session, base, end) } else { Section::between(session, base, end) }
    };
    let legs = izip!(0.., base.trees(), near.trees(), far.trees()).flat_map(|(tree, base, near, far)| {
        let second = match start {
            Start::Both(bases) => pick(bases.after.trees()[tree], far),
            _ => Section::between(session, near, far),
        };
        [pick(base, near), second]
    });
    let has_keys = !held.commit.bulk && matches!(start, Start::Replaced(_));
    let keys = has_keys.then(|| key_starts(session, base.contents)).transpose()?;
    Ok(keys.into_iter().chain(legs).chain([selection(session, most_keys(held.change), held.marks)]).collect())
}

/// The tree in which most of a commit's marks can name their keys by rank.
fn most_keys(Change { before, after }: Change) -> Tree {
    std::cmp::max_by_key(before.contents, after.contents, Tree::len)
}

/// The change, the marks and the saves that `reader` holds, checked against `commit`.
pub fn unpack(
    mut reader: Reader,
    session: &Session,
    start: Start,
    commit: &Commit,
) -> Result<(Change, Tree, Saves)> {
    let (Start::Earlier(mut near)
    | Start::Later(mut near)
    | Start::Replaced(mut near)
    | Start::Both(Change { before: mut near, .. })) = start;
    let is_replaced = matches!(start, Start::Replaced(_));
    if is_replaced && !commit.bulk {
        reader.changes(session, Tree::EMPTY).try_for_each(|key| key.map(drop))?;
    }
    let pick = |reader: &mut Reader, base| match commit.bulk || is_replaced {
        true => reader.apply(session, base),
        false => read_selection(reader, session, base),
    };
    let mut far = Version::default();
    for (tree, near, far) in izip!(0.., near.trees_mut(), far.trees_mut()) {
        *near = pick(&mut reader, *near)?;
        *far = match start {
            Start::Both(bases) => pick(&mut reader, bases.after.trees()[tree])?,
            _ => reader.apply(session, *near)?,
        };
    }
    let (before, after) = if matches!(start, Start::Later(_)) { (far, near) } else { (near, far) };
    let change = Change { before, after };
    let marks = read_selection(&mut reader, session, most_keys(change))?;
    if commit.bulk {
        return saves::read(reader, session, commit, commit.check_bulk_change(session, change, marks)?);
    }
    // A false commit must be refused in every form, or one depot could merge what no other would take.
    let mut rebuilt = Rebuilt::default();
    rebuilt.add(session, commit, change.updates(session))?;
    saves::read(reader, session, commit, rebuilt.check(commit, marks)?)
}
