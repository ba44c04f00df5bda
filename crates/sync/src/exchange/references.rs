//! A depot's commit as references into the mainlines before and after its step, for a van to keep safe.

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{Change, Commit, HeldCommit, Mainline, Saves};
use larch_store::Session;
use larch_tree::{Difference, Edit, KeyRange, Tree};

use super::packing::{read_selection, saves, selection};
use super::sections::{self, Reader, Section};
use crate::Result;

/// How the references travel.
#[derive(Clone, Copy, PartialEq)]
pub enum Sent {
    ByLink,
    /// Every release reads bundles, so the choice of their bases is fixed.
    InBundle,
}

/// The versions that a commit's old and new states are picked from. When the commit is much of the step they hold
/// only the step's keys, among which a rank costs next to nothing. But a step that cancels out, as a wipe and its
/// revert do, lacks the commit's keys.
fn bases(session: &Session, (from, to): (Mainline, Mainline), commit: &Commit, sent: Sent) -> Result<Change> {
    let (whole, edits) =
        (Change { before: from.version, after: to.version }, from.ledger.edits_until(session, to.ledger)?);
    if commit.bulk || edits / 4 > commit.summary.edits {
        return Ok(whole);
    }
    let step = Change::between(session, whole.before, whole.after)?;
    Ok(if sent == Sent::ByLink && step.counts.edits <= edits / 2 { whole } else { step.change })
}

/// The blocks of a commit's change, for a replica that has the mainlines at both `ends` of its step.
pub fn references<'a>(
    session: &'a Session,
    ends: (Mainline, Mainline),
    held: &HeldCommit,
    sent: Sent,
) -> Result<impl Iterator<Item = larch_transfer::Result<Bytes>> + use<'a>> {
    let (bases, mut change, mut all) = (bases(session, ends, &held.commit, sent)?, held.change, Vec::new());
    for ((base, other), tree) in pairs(bases).zip(change.trees_mut()) {
        if held.commit.bulk {
            all.extend(whole_tree(session, base, other, *tree)?);
        } else {
            all.push(selection(session, base, *tree));
        }
    }
    all.push(Section::between(session, Tree::EMPTY, held.marks));
    Ok(sections::blocks(session, held.commit.summary.edits, all).chain(saves::blocks(session, held)?))
}

/// The change, the marks and the saves that those blocks make, checked against `commit`.
pub fn resolve_references(
    mut reader: Reader,
    session: &Session,
    ends: (Mainline, Mainline),
    commit: &Commit,
    sent: Sent,
) -> Result<(Change, Tree, Saves)> {
    let mut change = Change::default();
    for ((base, other), tree) in pairs(bases(session, ends, commit, sent)?).zip(change.trees_mut()) {
        *tree = if commit.bulk {
            let nearer = with_picks(session, base, reader.changes(session, other).map(|it| Ok(it?)))?;
            reader.apply(session, nearer)?
        } else {
            read_selection(&mut reader, session, base)?
        };
    }
    let checked = commit.check_bulk_change(session, change, reader.apply(session, Tree::EMPTY)?)?;
    saves::read(reader, session, commit, checked)
}

/// Each tree of `bases`, with the same tree at the other end.
fn pairs(Change { before, after }: Change) -> impl Iterator<Item = (Tree, Tree)> {
    let (before, after) = (before.trees(), after.trees());
    before.into_iter().zip(after).chain(after.into_iter().zip(before))
}

/// A bulk commit holds whole versions. Each differs from `base` by the other work of its step, whose values are mostly
/// in `other`. So those are named by rank, and only the rest travel.
fn whole_tree(session: &Session, base: Tree, other: Tree, tree: Tree) -> Result<[Section<'_>; 2]> {
    let picks = move || {
        let pick = move |Difference { key, new, .. }| {
            let is_there = new.is_some() && other.get(session, &key)? == new;
            Ok(is_there.then_some(Difference { key, old: new, new: None }))
        };
        base.diff(session, tree, KeyRange::ALL).map(move |it| pick(it?)).filter_map(Result::transpose)
    };
    let nearer = with_picks(session, base, picks())?;
    Ok([Section { base: other, changes: Box::new(picks()) }, Section::between(session, nearer, tree)])
}

fn with_picks(
    session: &Session,
    base: Tree,
    picks: impl Iterator<Item = larch_tree::Result<Difference>>,
) -> Result<Tree> {
    Ok(base.apply(session, picks.map_ok(|pick| Edit { key: pick.key, value: pick.old }))?)
}
