//! A commit's change, to a parcel and back.
//!
//! The first section brings the base up to the values that the change started from; it is empty
//! unless the crew edited its own earlier edits. The second holds the edits, as patches. The next
//! six hold the trees of the few updates that touch a conflict, each against the same tree of the base.
//! Then come the commit's marks, the values that it copied, and its [saves]. With an empty base nothing need be shared.
//! Bulk changes, and those whose base has merged them or is no mainline, take [two legs](two_legs) instead.

mod base;
mod copies;
mod head_start;
pub mod replaced;
pub mod reversal;
pub mod saves;
mod two_legs;

use bytes::Bytes;
use itertools::Itertools;
use larch_core::replica::commits::Gate;
use larch_core::replica::retained;
use larch_delta::Effort;
use larch_history::{Change, Commit, CommitId, Counts, HeldCommit, Mainline, Saves, State, Update, Version};
use larch_records::streams::batches;
use larch_store::{Batch, Session};
use larch_transfer::Parcel;
use larch_tree::{Difference, Edit, KeyRange, Nodes, Tree};

pub use self::base::{Base, is_tiny, is_worth_decoding_for_others, restored_from};
pub use self::head_start::HeadStart;
use self::two_legs::Start;
use super::Exchange;
use super::parcels::Packed;
use super::sections::{self, Reader, Section};
use crate::tables::PACKED;
use crate::{Error, Result, tables};

/// The section of a commit's edits. A step has the edits to the contents under the same number.
const EDITS: u8 = 1;

impl Exchange {
    /// The commit's change as a parcel, which is encoded once however many ask. It is given up before it fills the disk.
    pub fn pack_commit(&self, session: &Session, held: &HeldCommit, base: Base) -> Result<Parcel> {
        if let Some(parcel) = self.packed(session, held.id, base)? {
            return Ok(parcel);
        }
        self.code(|| {
            // A link that was cut may have left a job running, which this one has waited for.
            if let Some(parcel) = self.packed(&self.replica.session()?, held.id, base)? {
                return Ok(parcel);
            }
            // However large a commit is, it may have a thin link to cross.
            let effort = if base == Base::Decoded { Effort::Fast } else { Effort::Strong };
            let change = sections::blocks_with(session, effort, self.sections(session, held, base)?);
            let parcel = self.put_within_room(change.chain(saves::blocks(session, held)?))?;
            let mut batch = Batch::default();
            let made = self.replica.now();
            note_packed(&mut batch, held.id, base, parcel, made);
            // The record under the commit's own id also tells a van what its upload cost, whatever the base.
            if base != Base::MadeOn && !PACKED.has(session, &held.id)? {
                Packed { is_patched: false, parcel, made }.store(&mut batch, held.id);
            }
            session.commit(batch)?;
            Ok(parcel)
        })
    }

    pub fn packed(&self, session: &Session, id: CommitId, base: Base) -> Result<Option<Parcel>> {
        let packed = PACKED.get(session, &base.record_of(id))?;
        Ok(packed.filter(|it| it.is_patched && self.shelf.has(it.parcel)).map(|it| it.parcel))
    }

    fn sections<'a>(&self, session: &'a Session, held: &HeldCommit, base: Base) -> Result<Vec<Section<'a>>> {
        let missing = || Error::NotRetained(format!("the base of commit {}", held.id.short()));
        let mut mainline = base.mainline(session, &held.commit)?.ok_or_else(missing)?;
        if let Base::Replaced(_) = base {
            mainline.version = replaced::replaced(session, held)?;
        }
        if let Some(start) = start_of_two_legs(session, base, mainline, &held.commit)? {
            return two_legs::sections(session, start, held);
        }
        // Only this replica's own word on what it edited is taken without reading the base.
        let is_ours = held.commit.certificate.key() == self.replica.key();
        let version = mainline.version;
        let mut sections =
            if base == Base::MadeOn && is_ours && held.commit.parents.is_empty() && held.change.is_plain() {
                sections_from(session, version, version.contents, held, Change::default())
            } else if base == Base::Decoded && held.change.is_plain() {
                sections_from(session, version, held.change.before.contents, held, Change::default())
            } else {
                sections_of(session, version, held)?
            };
        // A depot holds too many commits to search.
        let earlier = || {
            if self.replica.duties().keeps_history {
                Ok(Vec::new())
            } else {
                copies::written_by_held_commits(session)
            }
        };
        copies::set_apart(session, &mut sections, version.contents, held, earlier)?;
        Ok(sections)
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
        let is_uncontested = held.commit.mainline == from.id()
            && held.ledger == from.ledger
            && held.commit.rules.unknown().is_empty();
        let keeps_conflicts = Version { contents: to.version.contents, ..from.version } == to.version;
        // A parcel that is gone or damaged is no loss, since the step can be encoded.
        let change =
            || self.shelf.blocks(parcel).map(|all| all.filter_ok(|it| !it.starts_with(&[sections::SAVES])));
        let has_only_edits = || {
            change()
                .is_ok_and(|mut blocks| blocks.all(|block| block.is_ok_and(|it| it.starts_with(&[EDITS]))))
        };
        if !(is_uncontested && keeps_conflicts && has_only_edits()) {
            return Ok(None);
        }
        let ledger =
            sections::blocks_between(session, held.commit.summary.edits, [from.ledger.0], [to.ledger.0]);
        Ok(Some(self.put_within_room(ledger.chain(change()?))?))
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

/// The blocks of a commit that is not bulk, for a receiver that has `version`.
pub fn blocks_of<'a>(
    session: &'a Session,
    version: Version,
    held: &HeldCommit,
) -> Result<impl Iterator<Item = larch_transfer::Result<Bytes>> + use<'a>> {
    let change = sections::blocks(session, held.commit.summary.edits, sections_of(session, version, held)?);
    Ok(change.chain(saves::blocks(session, held)?))
}

fn sections_of<'a>(session: &'a Session, version: Version, held: &HeldCommit) -> Result<Vec<Section<'a>>> {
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
    patches.into_iter().chain(selections).chain([selection(session, start, held.marks)]).collect()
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

/// The change, the marks and the saves that `reader` holds, checked against `commit`.
pub fn unpack(
    reader: Reader,
    session: &Session,
    base: Version,
    commit: &Commit,
) -> Result<(Change, Tree, Saves)> {
    unpack_rest(HeadStart::on(base), reader, session, commit)
}

/// The same, where `reader` has only the blocks that follow `so_far`.
pub fn unpack_rest(
    mut so_far: HeadStart,
    mut reader: Reader,
    session: &Session,
    commit: &Commit,
) -> Result<(Change, Tree, Saves)> {
    so_far.read(&mut reader, session, commit)?;
    let HeadStart { base, start, mut rebuilt, .. } = so_far;
    let mut conflicted = Change::default();
    for (tree, base) in conflicted.trees_mut().zip(base.trees().into_iter().cycle()) {
        *tree = read_selection(&mut reader, session, base)?;
    }
    rebuilt.add(session, commit, conflicted.updates(session))?;
    let marks = read_selection(&mut reader, session, start)?;
    let sources = [base.contents, start, rebuilt.change.after.contents];
    rebuilt.add(session, commit, copies::read(&mut reader, session, sources))?;
    saves::read(reader, session, commit, rebuilt.check(commit, marks)?)
}

/// The same for a parcel of any form. `mainline` is what `base` stands for here.
pub fn unpack_from(
    reader: Reader,
    session: &Session,
    base: Base,
    mainline: Mainline,
    commit: &Commit,
) -> Result<(Change, Tree, Saves)> {
    match start_of_two_legs(session, base, mainline, commit)? {
        Some(start) => two_legs::unpack(reader, session, start, commit),
        None => unpack(reader, session, mainline.version, commit),
    }
}

/// `None` for the usual case: a change of a few keys, against a version that lacks it.
fn start_of_two_legs(
    session: &Session,
    base: Base,
    mainline: Mainline,
    commit: &Commit,
) -> Result<Option<Start>> {
    Ok(match base {
        Base::Replaced(_) => Some(Start::Replaced(mainline.version)),
        Base::Restoring { old, .. } => {
            Some(match old.map(|id| retained(session, id)).transpose()?.flatten() {
                Some(old) => Start::Both(Change { before: old.version, after: mainline.version }),
                None => Start::Later(mainline.version),
            })
        }
        Base::Other(_) if mainline.ledger.has_merged(session, commit.id())? => {
            Some(Start::Later(mainline.version))
        }
        _ => commit.bulk.then_some(Start::Earlier(mainline.version)),
    })
}

/// A sparse change, made afresh from its updates.
#[derive(Default)]
pub struct Rebuilt {
    change: Change,
    counts: Counts,
}

impl Rebuilt {
    pub fn add(
        &mut self,
        nodes: &dyn Nodes,
        commit: &Commit,
        updates: impl Iterator<Item = Result<Update>>,
    ) -> Result<()> {
        batches(updates, Update::weight).try_for_each(|batch| {
            let batch = batch?;
            batch.iter().for_each(|update| self.counts.add(update));
            if self.counts.edits > commit.summary.edits {
                return Err(commit.mismatch("change"));
            }
            self.change = self.change.with(nodes, &batch)?;
            Ok(())
        })
    }

    pub fn check(self, commit: &Commit, marks: Tree) -> Result<(Change, Tree)> {
        commit.check_change(self.change, self.counts, marks)
    }
}

impl Exchange {
    /// Stores a commit that has been admitted and checked, with the parcel that it came in.
    pub fn keep_commit(
        &self,
        session: &Session,
        held: HeldCommit,
        came_in: Option<(Base, Parcel)>,
    ) -> Result<()> {
        let mut batch = Batch::default();
        // The delta only saves packing the commit again, so one that could not be made here is not kept either. Nor
        // is a decoded one, which every other depot has from the same source.
        let room = self.replica.room().for_a_parcel()?;
        let unwanted = came_in.filter(|(base, parcel)| parcel.bytes > room || *base == Base::Decoded);
        if let (Some((base, parcel)), None) = (came_in, unwanted) {
            note_packed(&mut batch, held.id, base, parcel, held.arrived);
        }
        Gate::keep(&self.replica, session, batch, &[held])?;
        Ok(unwanted.map_or(Ok(()), |(_, parcel)| self.shelf.remove(parcel.id))?)
    }
}

fn note_packed(batch: &mut Batch, id: CommitId, base: Base, parcel: Parcel, made: u64) {
    Packed { is_patched: true, parcel, made }.store(batch, base.record_of(id));
}
