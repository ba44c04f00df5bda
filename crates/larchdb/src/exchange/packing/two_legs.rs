//! A change as two deltas: from the base to the nearer end of the change, and from there to its other end.
//!
//! Each of a version's three trees has a section for either leg, and the commit's marks come last. No more than a
//! window of edits is in memory, so this suits a change of any size.

use itertools::{Itertools, izip};
use larch_store::Session;
use larch_tree::{Difference, Edit, KeyRange, Tree};

use super::{Rebuilt, read_selection, selection};
use crate::exchange::sections::{Reader, Section};
use crate::history::{Change, Commit, HeldCommit, Update, Version};
use crate::streams::batches;
use crate::{Bytes, Result};

/// How the receiver comes by the nearer end.
#[derive(Clone, Copy)]
pub enum Start {
    /// From a version that lacks the commit, to the old values.
    Earlier(Version),
    /// From a version that has merged it, to the new values.
    Later(Version),
    /// It has the old values, or gets them another way.
    Replaced(Version),
}

pub fn sections<'a>(session: &'a Session, start: Start, held: &HeldCommit) -> Vec<Section<'a>> {
    let Change { before, after } = held.change;
    let (base, near, far) = match start {
        Start::Earlier(base) | Start::Replaced(base) => (base, before, after),
        Start::Later(base) => (base, after, before),
    };
    let legs = izip!(base.trees(), near.trees(), far.trees()).flat_map(|(base, near, far)| {
        let is_selected = !held.commit.bulk && !matches!(start, Start::Replaced(_));
        let first =
            if is_selected { selection(session, base, near) } else { Section::between(session, base, near) };
        [first, Section::between(session, near, far)]
    });
    let mut sections = legs.chain([Section::between(session, Tree::EMPTY, held.marks)]).collect_vec();
    if !held.commit.bulk && matches!(start, Start::Replaced(_)) {
        sections[0] = keys_of(session, before.contents);
    }
    sections
}

fn keys_of(session: &Session, tree: Tree) -> Section<'_> {
    let key_alone = |(key, _)| Difference { key, old: None, new: Some(Bytes::new()) };
    Section { base: Tree::EMPTY, changes: Box::new(tree.range(session, KeyRange::ALL).map_ok(key_alone)) }
}

/// What `own` has for the keys whose values the change replaced. It is nearly what the change starts from.
pub fn guess_replaced(
    mut reader: Reader,
    session: &Session,
    own: Version,
    commit: &Commit,
) -> Result<Version> {
    if commit.bulk {
        return Ok(own);
    }
    let mut guess = Tree::EMPTY;
    let keys = reader.changes(session, Tree::EMPTY).map_ok(|it| it.key);
    for keys in batches(keys.take(commit.summary.edits as usize), |key| key.len() + size_of::<Update>()) {
        let keys = keys?;
        let values = own.contents.get_many_unloaded(session, &keys)?;
        let found = izip!(keys, values).filter_map(|(key, value)| Some((key, value?)));
        guess =
            guess.apply(session, found.map(|(key, it)| Ok(Edit { key, value: Some(it.load(session)?) })))?;
    }
    Ok(Version { contents: guess, ..Version::default() })
}

/// The change and the marks that `reader` holds, checked against `commit`.
pub fn unpack(
    mut reader: Reader,
    session: &Session,
    start: Start,
    commit: &Commit,
) -> Result<(Change, Tree)> {
    let (Start::Earlier(mut near) | Start::Later(mut near) | Start::Replaced(mut near)) = start;
    let mut far = Version::default();
    for (near, far) in izip!(near.trees_mut(), far.trees_mut()) {
        match start {
            Start::Replaced(_) => reader.changes(session, Tree::EMPTY).try_for_each(|key| key.map(drop))?,
            _ if commit.bulk => *near = reader.apply(session, *near)?,
            _ => *near = read_selection(&mut reader, session, *near)?,
        }
        *far = reader.apply(session, *near)?;
    }
    let (before, after) = if matches!(start, Start::Later(_)) { (far, near) } else { (near, far) };
    let (change, marks) = (Change { before, after }, reader.apply(session, Tree::EMPTY)?);
    if commit.bulk {
        return commit.check_bulk_change(session, change, marks);
    }
    // A false commit must be refused in every form, or one depot could merge what no other would take.
    let mut rebuilt = Rebuilt::default();
    rebuilt.add(session, commit, change.updates(session))?;
    rebuilt.check(commit, marks)
}
