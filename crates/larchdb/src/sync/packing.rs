//! A commit's change, to a parcel and back.
//!
//! The first section brings the base up to the values that the change started from; it is empty
//! unless the crew edited its own earlier edits. The second holds the edits, as patches. The last
//! six hold the trees of the few updates that touch a conflict, each against the same tree of the base.
//! With an empty base nothing need be shared.

use itertools::Itertools;
use larch_store::{Batch, Session};

use larch_tree::{Difference, Edit, KeyRange, Tree};

use super::Node;
use super::message::{Cargo, Package};
use super::parcels::{PACKED, Packed};
use super::peer::Peer;
use super::sections::{self, Reader, Section};
use crate::Result;
use crate::history::{Change, Commit, CommitId, HeldCommit, State, Update, Version, tables};
use crate::replica::retained;
use crate::streams::batches;

/// A parcel up to this size comes with its commit, which saves two round trips. A cut resends it whole.
const LARGEST_INLINE: u64 = 32 << 10;

impl Node {
    pub(super) async fn package(&self, peer: &Peer, id: CommitId, whole: bool) -> Result<Option<Package>> {
        // What a depot asks for is nearly always encoded already, and its vans may be waiting for it.
        let _turn = self.coders.turn(0, || peer.is_depot()).await;
        // Depots keep the mainlines that they have passed. A van is likely to have only the one that it reported.
        let their_mainline = peer.state().mainline();
        let passed = if peer.is_depot() { peer.state().commits() } else { 0 };
        self.work(move |node| {
            let session = node.replica.session()?;
            let Some(held) = tables::COMMITS.get(&session, &id)? else { return Ok(None) };
            let may_patch = !whole && (passed > held.ledger.len() || their_mainline == held.commit.mainline);
            let cargo = if held.commit.bulk {
                Cargo::Trees(held.change.roots())
            } else {
                node.cargo(&session, &held, may_patch)?
            };
            Ok(Some(Package { commit: held.commit, signature: held.signature, cargo }))
        })
        .await
    }

    fn cargo(&self, session: &Session, held: &HeldCommit, may_patch: bool) -> Result<Cargo> {
        let base = retained(session, held.commit.mainline)?.filter(|_| may_patch).map(|it| it.version);
        let is_usable = |packed: &Packed| {
            (if packed.is_patched { may_patch } else { base.is_none() }) && self.shelf.has(packed.parcel)
        };
        let Packed { is_patched, parcel, .. } = match PACKED.get(session, &held.id)?.filter(is_usable) {
            Some(packed) => packed,
            None => {
                let sections = sections_of(session, base.unwrap_or_default(), held)?;
                let parcel =
                    self.shelf.put(sections::blocks(session, held.commit.summary.edits, sections))?;
                let (packed, mut batch) = (
                    Packed { is_patched: base.is_some(), parcel, made: self.replica.now() },
                    Batch::default(),
                );
                PACKED.set(&mut batch, &held.id, &packed);
                session.commit(batch)?;
                packed
            }
        };
        if parcel.bytes > LARGEST_INLINE {
            return Ok(Cargo::Parcel { is_patched, parcel });
        }
        Ok(Cargo::Blocks { is_patched, blocks: self.shelf.blocks(parcel)?.try_collect()? })
    }
}

fn plain(update: Update) -> Result<Difference, Update> {
    match update {
        Update { key, old: State::Settled(old), new: State::Settled(new) } => {
            Ok(Difference { key, old, new })
        }
        conflicted => Err(conflicted),
    }
}

pub fn sections_of<'a>(
    session: &'a Session,
    version: Version,
    held: &HeldCommit,
) -> Result<Vec<Section<'a>>> {
    let base = version.contents;
    let (mut start, mut conflicted) = (base, Change::default());
    for batch in batches(held.change.updates(session), Update::weight) {
        let (edits, others): (Vec<_>, Vec<_>) = batch?.into_iter().map(plain).partition_result();
        conflicted = conflicted.with(session, &others)?;
        let in_base = base.get_many(session, &edits.iter().map(|edit| edit.key.clone()).collect_vec())?;
        let corrections = edits.into_iter().zip(in_base).filter(|(edit, in_base)| edit.old != *in_base);
        start =
            start.apply(session, corrections.map(|(edit, _)| Ok(Edit { key: edit.key, value: edit.old })))?;
    }
    let edits = held.change.updates(session).filter_map_ok(|update| plain(update).ok()).map(|edit| Ok(edit?));
    let patches = [Section::between(session, base, start), Section { base: start, changes: Box::new(edits) }];
    let bases = version.trees().into_iter().cycle();
    let selections = conflicted.trees_mut().zip(bases).map(|(tree, base)| selection(session, base, *tree));
    Ok(patches.into_iter().chain(selections).collect())
}

/// The entries of `tree`. One that `base` has too travels as its deletion, which costs only its rank. So a crew
/// that overwrites a conflict does not send back its sides.
fn selection(session: &Session, base: Tree, tree: Tree) -> Section<'_> {
    let changes = tree.range(session, KeyRange::ALL).map(move |entry| {
        let (key, value) = entry?;
        let old = base.get(session, &key)?;
        Ok(Difference { new: (old.as_ref() != Some(&value)).then_some(value), key, old })
    });
    Section { base, changes: Box::new(changes) }
}

/// The change that `reader` holds, checked against `commit`.
pub fn unpack(mut reader: Reader, session: &Session, base: Version, commit: &Commit) -> Result<Change> {
    let start = reader.apply(session, base.contents)?;
    let update =
        |Difference { key, old, new }| Update { key, old: State::Settled(old), new: State::Settled(new) };
    let (mut change, mut edits) = (Change::default(), 0);
    let mut add = |updates: &mut dyn Iterator<Item = Result<Update>>| {
        batches(updates, Update::weight).try_for_each(|batch| {
            let batch = batch?;
            edits += batch.len() as u64;
            if edits > commit.summary.edits {
                return Err(commit.mismatch("change"));
            }
            change = change.with(session, &batch)?;
            Ok(())
        })
    };
    add(&mut reader.changes(session, start).map_ok(update))?;
    let mut conflicted = Change::default();
    for (tree, base) in conflicted.trees_mut().zip(base.trees().into_iter().cycle()) {
        let entry = |Difference { key, old, new }| Edit { key, value: new.or(old) };
        *tree = Tree::EMPTY.apply(session, reader.changes(session, base).map(|change| Ok(entry(change?))))?;
    }
    add(&mut conflicted.updates(session))?;
    commit.check_change(change, edits)
}
