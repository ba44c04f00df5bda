//! A commit's change, to a parcel and back.
//!
//! The first section brings the base up to the values that the change started from; it is empty
//! unless the crew edited its own earlier edits. The second holds the edits, as patches. The next
//! six hold the trees of the few updates that touch a conflict, each against the same tree of the base.
//! The last holds the commit's marks. With an empty base nothing need be shared.

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_transfer::Parcel;
use larch_tree::{Difference, Edit, KeyRange, Tree};

use super::Exchange;
use super::parcels::{PACKED, Packed};
use super::sections::{self, Reader, Section};
use crate::Result;
use crate::history::{Change, Commit, Counts, HeldCommit, Mainline, State, Update, Version, tables};
use crate::replica::{HeadEdit, current, retained};
use crate::streams::batches;

/// The section of a commit's edits. A step has the edits to the contents under the same number.
const EDITS: u8 = 1;

impl Exchange {
    /// The commit's change as a parcel, which is encoded once however many ask.
    pub fn pack_commit(&self, session: &Session, held: &HeldCommit, may_patch: bool) -> Result<Packed> {
        let base = retained(session, held.commit.mainline)?.filter(|_| may_patch).map(|it| it.version);
        let is_usable = |packed: &Packed| {
            (if packed.is_patched { may_patch } else { base.is_none() }) && self.shelf.has(packed.parcel)
        };
        Ok(match PACKED.get(session, &held.id)?.filter(is_usable) {
            Some(packed) => packed,
            None => {
                // Only this replica's own word on what it edited is taken without reading the base.
                let is_ours = held.commit.certificate.key() == self.replica.key();
                let sections = match base {
                    Some(base) if is_ours && held.commit.parents.is_empty() && held.change.is_plain() => {
                        sections_from(session, base, base.contents, held, Change::default())
                    }
                    _ => self.code(|| sections_of(session, base.unwrap_or_default(), held))?,
                };
                let blocks = sections::blocks(session, held.commit.summary.edits, sections);
                let parcel = self.code(|| self.shelf.put(blocks))?;
                let (packed, mut batch) = (
                    Packed { is_patched: base.is_some(), parcel, made: self.replica.now() },
                    Batch::default(),
                );
                PACKED.set(&mut batch, &held.id, &packed);
                session.commit(batch)?;
                packed
            }
        })
    }

    /// The parcel of a step that adds one commit to the mainline that it was made on, if that commit's blocks are
    /// here. Nothing can contest its edits, so encoding the step would only make those blocks again.
    pub fn repack_as_step(&self, session: &Session, from: Mainline, to: Mainline) -> Result<Option<Parcel>> {
        let added = from.ledger.difference(session, to.ledger)?;
        let ([id], [], []) = (&added.gained[..], &added.lost[..], &added.written_off[..]) else {
            return Ok(None);
        };
        let (Some(held), Some(Packed { is_patched: true, parcel, .. })) =
            (tables::COMMITS.get(session, id)?, PACKED.get(session, id)?)
        else {
            return Ok(None);
        };
        let is_uncontested =
            held.commit.mainline == from.id() && held.ledger == from.ledger && held.commit.rules.is_empty();
        let keeps_conflicts = Version { contents: to.version.contents, ..from.version } == to.version;
        // A parcel that is gone or damaged is no loss, since the step can be encoded.
        let has_only_edits = || {
            let blocks = self.shelf.blocks(parcel);
            blocks.is_ok_and(|mut blocks| blocks.all(|block| block.is_ok_and(|it| it.starts_with(&[EDITS]))))
        };
        if !(is_uncontested && keeps_conflicts && has_only_edits()) {
            return Ok(None);
        }
        let ledger =
            sections::blocks_between(session, held.commit.summary.edits, [from.ledger.0], [to.ledger.0]);
        Ok(Some(self.shelf.put(ledger.chain(self.shelf.blocks(parcel)?))?))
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
        let in_base =
            base.get_many_unloaded(session, &edits.iter().map(|edit| edit.key.clone()).collect_vec())?;
        let corrections = edits.into_iter().zip(in_base).map(|(Difference { key, old, .. }, in_base)| {
            let in_base = in_base.map(|value| value.load(session)).transpose()?;
            Ok((old != in_base).then_some(Edit { key, value: old }))
        });
        start = start.apply(session, corrections.flatten_ok())?;
    }
    Ok(sections_from(session, version, start, held, conflicted))
}

/// `start` has the values that the plain edits replaced, and `conflicted` is the rest of the change.
fn sections_from<'a>(
    session: &'a Session,
    version: Version,
    start: Tree,
    held: &HeldCommit,
    mut conflicted: Change,
) -> Vec<Section<'a>> {
    let edits = held.change.updates(session).filter_map_ok(|update| plain(update).ok()).map(|edit| Ok(edit?));
    let patches = [
        Section::between(session, version.contents, start),
        Section { base: start, changes: Box::new(edits) },
    ];
    let bases = version.trees().into_iter().cycle();
    let selections = conflicted.trees_mut().zip(bases).map(|(tree, base)| selection(session, base, *tree));
    patches
        .into_iter()
        .chain(selections)
        .chain([Section::between(session, Tree::EMPTY, held.marks)])
        .collect()
}

/// The entries of `tree`. One that `base` has too travels as its deletion, which costs only its rank. So a crew
/// that overwrites a conflict does not send back its sides.
pub fn selection(session: &Session, base: Tree, tree: Tree) -> Section<'_> {
    let changes = tree.range(session, KeyRange::ALL).map(move |entry| {
        let (key, value) = entry?;
        let old = base.get(session, &key)?;
        Ok(Difference { new: (old.as_ref() != Some(&value)).then_some(value), key, old })
    });
    Section { base, changes: Box::new(changes) }
}

/// The tree whose [`selection`] from `base` is the next section.
pub fn read_selection(reader: &mut Reader, session: &Session, base: Tree) -> Result<Tree> {
    let entry = |Difference { key, old, new }| Edit { key, value: new.or(old) };
    Ok(Tree::EMPTY.apply(session, reader.changes(session, base).map(|change| Ok(entry(change?))))?)
}

/// The change and the marks that `reader` holds, checked against `commit`.
pub fn unpack(
    mut reader: Reader,
    session: &Session,
    base: Version,
    commit: &Commit,
) -> Result<(Change, Tree)> {
    let start = reader.apply(session, base.contents)?;
    let update =
        |Difference { key, old, new }| Update { key, old: State::Settled(old), new: State::Settled(new) };
    let (mut change, mut counts) = (Change::default(), Counts::default());
    let mut add = |updates: &mut dyn Iterator<Item = Result<Update>>| {
        batches(updates, Update::weight).try_for_each(|batch| {
            let batch = batch?;
            batch.iter().for_each(|update| counts.add(update));
            if counts.edits > commit.summary.edits {
                return Err(commit.mismatch("change"));
            }
            change = change.with(session, &batch)?;
            Ok(())
        })
    };
    add(&mut reader.changes(session, start).map_ok(update))?;
    let mut conflicted = Change::default();
    for (tree, base) in conflicted.trees_mut().zip(base.trees().into_iter().cycle()) {
        *tree = read_selection(&mut reader, session, base)?;
    }
    add(&mut conflicted.updates(session))?;
    commit.check_change(change, counts, reader.apply(session, Tree::EMPTY)?)
}

/// Stores a commit that has been admitted and checked, with the parcel that it came in.
pub fn keep_commit(session: &Session, held: &HeldCommit, packed: Option<Packed>) -> Result<()> {
    let mut batch = Batch::default();
    let is_merged = current(session)?.mainline.ledger.has_merged(session, held.id)?;
    HeadEdit::store_commit(&mut batch, held, !is_merged);
    if let Some(packed) = packed {
        PACKED.set(&mut batch, &held.id, &packed);
    }
    Ok(session.commit(batch)?)
}
