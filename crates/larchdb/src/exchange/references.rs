//! A depot's commit as references into the mainlines before and after its step, for a van to keep safe.

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::Tree;

use super::packing::{read_selection, selection};
use super::sections::{self, Reader, Section};
use crate::Result;
use crate::history::{Change, Commit, CommitId, HeldCommit, Ledger, Mainline, Summary};
use crate::replica::KEYS_PER_KEPT_EDIT;

/// A small van takes this many edits at a time, and a larger one as many as it has room to keep.
const LEAST_ROOM: u64 = 100_000;
const MOST_COMMITS: usize = 1024;
/// With no mainlines to refer to, a commit costs its values over again. That is worth it up to this many edits.
pub const LARGEST_UNREFERRED: u64 = 1000;

/// The versions that a commit's old and new states are picked from. When the commit is much of the step they hold
/// only the step's keys, among which a rank costs next to nothing.
fn bases(session: &Session, (from, to): (Mainline, Mainline), commit: &Commit) -> Result<Change> {
    let is_much = from.ledger.edits_until(session, to.ledger)? / 4 <= commit.summary.edits;
    let whole = Change { before: from.version, after: to.version };
    Ok(if is_much { Change::between(session, whole.before, whole.after)?.change } else { whole })
}

/// The blocks of a commit's change, for a replica that has the mainlines at both `ends` of its step.
pub fn references<'a>(
    session: &'a Session,
    ends: (Mainline, Mainline),
    held: &HeldCommit,
) -> Result<impl Iterator<Item = larch_transfer::Result<Bytes>> + use<'a>> {
    let (mut bases, mut change) = (bases(session, ends, &held.commit)?, held.change);
    let selections =
        bases.trees_mut().zip(change.trees_mut()).map(|(base, tree)| selection(session, *base, *tree));
    let all = selections.chain([Section::between(session, Tree::EMPTY, held.marks)]).collect_vec();
    Ok(sections::blocks(session, held.commit.summary.edits, all))
}

/// The change and the marks that those blocks make, checked against `commit`.
pub fn resolve_references(
    mut reader: Reader,
    session: &Session,
    ends: (Mainline, Mainline),
    commit: &Commit,
) -> Result<(Change, Tree)> {
    let mut change = bases(session, ends, commit)?;
    for tree in change.trees_mut() {
        *tree = read_selection(&mut reader, session, *tree)?;
    }
    commit.check_bulk_change(session, change, reader.apply(session, Tree::EMPTY)?)
}

/// How many edits a van with that mainline takes at a time.
pub fn room_for(mainline: Mainline) -> u64 {
    LEAST_ROOM.max(mainline.version.contents.len() / KEYS_PER_KEPT_EDIT)
}

/// The newest of the wanted commits that `to` has gained, with their authors, up to `room` edits.
pub fn worth_keeping(
    session: &Session,
    from: Ledger,
    to: Ledger,
    mut room: u64,
    is_wanted: impl Fn(CommitId, &Summary) -> Result<bool>,
) -> Result<Vec<(CommitId, String)>> {
    let mut chosen = Vec::new();
    for id in from.difference(session, to)?.gained.into_iter().rev() {
        let Some(summary) = to.summary(session, id)? else { continue };
        if summary.edits <= room && chosen.len() < MOST_COMMITS && is_wanted(id, &summary)? {
            room -= summary.edits;
            chosen.push((id, summary.author));
        }
    }
    Ok(chosen)
}
