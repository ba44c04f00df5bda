//! What one row of a file does to its key.

use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::feature::KeyPattern;
use larch_formats::fit::{
    Edits, Overlay, Place, Receipt, Respelt, Shape, WholeValues, is_respellable_id, merge,
};
use larch_formats::{Capacity, ExportId, SidesDigest, Stamp};
use larch_history::Version;
use larch_history::exports::Shown;
use larch_history::superseded::{lineage_key, parent_of};
use larch_store::Session;
use larch_tree::KeyRange;

use super::origins::{Origin, Origins};
use super::overtaken::{Changes, FileEdit, Meeting, are_changes_disputed, changes_in};
use super::past::{Past, Writer};
use super::rows::Row;
use super::selection::digest_of_sides;
use super::strays::Strays;
use super::{IfStale, respelt_ids};
use crate::replica::{Effect, Guessed};
use crate::{Result, State};

const NEIGHBOURS_BYTES: usize = 1 << 20;

/// Why nothing proves that a row is meant to replace what is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// It has no stamp of its own.
    NoStamp,
    /// It is an exported row under another key, or the key that such a row has left.
    OtherKeys,
    /// It has no stamp, and would bring back a key that was deleted.
    WasDeleted,
    /// The file has no stamps, and the key may be one whose deletion this replica cannot see.
    MayBeDeleted,
    /// Its stamp is of a record that cannot be found here.
    UnknownRecord,
    /// The file lacks the key, and its export is not known here.
    UnknownExport,
    /// The same, for an export of a box. No option deletes such a key, which may have lain outside.
    UnknownBox,
    /// The cell has been imported before.
    ImportedBefore,
    /// It may have been, in a commit that this device was not told of.
    UnheardImports,
    /// It would settle a conflict whose sides the export did not show.
    UnseenSides,
}

#[derive(Default)]
pub struct Outcome {
    /// What to save, if anything. `Some(None)` deletes.
    pub write: Option<Option<Bytes>>,
    /// The write becomes one side of a conflict.
    pub joins: bool,
    /// What the row's export showed, if the write opens a conflict.
    pub made_from: Option<Option<Bytes>>,
    /// The key's splits and joins, if the write joins.
    pub changes: Option<Changes>,
    /// What a write that does not join does, if it replaces less than the whole value.
    pub effect: Option<Effect>,
    /// It is of the value that the branch shows, which is only a guess there. So it is saved, and changes nothing.
    pub restates: bool,
    /// Other work has made the row's edit too. So it is saved, and changes nothing.
    pub agrees: bool,
    /// The row deletes a lot that has left its key. The write sets that lot against its deletion.
    pub disputes_a_move: bool,
    pub was_present: bool,
    /// The stored record differs from the row by work that was kept.
    pub is_stale: bool,
    /// The file lacks the key because its export had no place for it.
    pub is_spared: bool,
    pub doubt: Option<Doubt>,
    /// A new receipt for the key.
    pub receipt: Option<(ExportId, Receipt)>,
    pub respelt: Vec<Respelt>,
    /// It is a stored record whose id a spreadsheet would respell.
    pub has_respellable_id: bool,
    /// The stored key of which this new one may be a respelling.
    pub respelt_from: Option<Bytes>,
    /// It was judged without the key's history, which could change it.
    pub needs_past: bool,
}

/// What a row was made from.
enum Base<'a> {
    /// The caller says that it replaces whatever is stored.
    Stored,
    /// What an export showed, which is nothing for a row that was added to it.
    Shown(ExportId, &'a Origin, Option<Bytes>),
    /// A key that the file lacks, and could not have had.
    Spared,
    Unproven(Doubt),
}

pub struct Judge<'a> {
    pub session: &'a Session,
    pub version: Version,
    pub guessed: Guessed,
    pub overlay: Option<&'a Overlay>,
    pub whole_values: Option<WholeValues>,
    pub capacity: &'a Capacity,
    pub key: Option<&'a KeyPattern>,
    pub origins: &'a Origins,
    /// The [`ExportId::fleet`] of this replica's exports.
    pub fleet: [u8; 2],
    /// The file is of JSON Lines rows, has no stamps and replaces no range, so its rows need proof only to bring
    /// back a deleted key.
    pub is_plain: bool,
    /// For any other file with no stamps. A key that one of them showed has been there.
    pub earlier_exports: &'a [Shown],
    pub strays: &'a Strays,
    pub if_stale: IfStale,
    pub resolves: bool,
    /// The file marks provisional values, so a row that repeats one does not choose it.
    pub has_marks: bool,
    pub is_edition: bool,
    pub shape: Shape,
}

/// A key's history, with what in it wrote the key.
pub type History<'a> = Option<(&'a Past, &'a [Writer])>;

fn may_be_deleted(history: History) -> bool {
    history.is_some_and(|(_, writers)| writers.contains(&Writer::Unseen))
}

impl Judge<'_> {
    pub fn outcome(&self, row: &Row, state: &State, history: History) -> Result<Outcome> {
        let (key, current) = (&row.edit.key, state.value());
        let mut outcome = Outcome { was_present: current.is_some(), ..Outcome::default() };
        match self.base(row, current, history)? {
            Base::Spared => {
                (outcome.is_spared, outcome.was_present) =
                    (current.is_some() && parent_of(key).is_none(), false)
            }
            Base::Stored => {
                self.overwrite(row, state, &mut outcome)?;
                self.restate(key, state, &mut outcome)?;
                outcome.receipt = self.receipt_of_unknown_edits(row).filter(|_| row.is_in_file);
                outcome.needs_past = current.is_none()
                    && row.edit.value.is_some()
                    && self.origins.is_empty()
                    && self.if_stale != IfStale::Overwrite;
            }
            Base::Unproven(doubt) => {
                self.overwrite(row, state, &mut outcome)?;
                // A row that only repeats a guess may yet change its key, so it needs the same proof as any that does.
                if self.if_stale == IfStale::Overwrite || row.is_in_file {
                    self.restate(key, state, &mut outcome)?;
                }
                outcome.write.take_if(|side| outcome.joins && !outcome.restates && state.holds(side));
                outcome.doubt = outcome.write.as_ref().map(|_| doubt);
                if doubt == Doubt::UnknownRecord
                    && outcome.write.is_none()
                    && self.may_correct_unseen_work(row, state)?
                {
                    // The unseen work may be in a column that the file lacks. Writing just the others is right either way.
                    let unedited = self.overlay.zip(current).and_then(|(it, stored)| it.unshown_part(stored));
                    outcome.doubt = unedited.is_none().then_some(doubt);
                    (outcome.write, outcome.effect, outcome.agrees) =
                        (Some(current.cloned()), Some(Effect::EditsFields { unedited }), true);
                }
                outcome.needs_past = doubt == Doubt::UnknownRecord;
                if self.if_stale == IfStale::Merge && outcome.doubt.is_some() {
                    outcome.write = None;
                    outcome.is_stale = true;
                } else {
                    outcome.receipt = self.receipt_of_unknown_edits(row);
                }
            }
            Base::Shown(id, origin, base) => {
                self.merge(row, state, (id, origin, base), history, &mut outcome)?
            }
        }
        outcome.write.take_if(|side| outcome.joins && !outcome.restates && state.holds(side));
        if let Some(overlay) = self.overlay.filter(|_| row.is_in_file) {
            outcome.has_respellable_id = current.is_some() && is_respellable_id(key);
            let is_added = current.is_none() && outcome.write.is_some() && self.stamp_of(row).is_none();
            if is_added && !self.version.contents.is_empty() {
                outcome.respelt_from =
                    respelt_ids::source_of(self.session, self.version.contents, key, overlay)?;
            }
        }
        Ok(outcome)
    }

    /// For a row that equals the stored record, though its stamp is of another. Unless its edit has been imported, it puts
    /// back what some work that has yet to come here replaced.
    fn may_correct_unseen_work(&self, row: &Row, state: &State) -> Result<bool> {
        let (key, Some((_, origin))) = (&row.edit.key, self.origin_of(row)) else { return Ok(false) };
        Ok(origin.is_of_this_fleet
            && !state.is_conflict()
            && !origin.notices.iter().any(|notice| notice.covers(key))
            && origin.receipts.get(self.session, key)?.is_empty())
    }

    pub fn needs_proof(&self) -> bool {
        !self.is_plain || self.if_stale != IfStale::Overwrite
    }

    fn stamp_of(&self, row: &Row) -> Option<Stamp> {
        row.marks.stamp.filter(|stamp| stamp.is_for(&row.edit.key))
    }

    pub fn origin_of(&self, row: &Row) -> Option<(ExportId, &Origin)> {
        let export = self.stamp_of(row)?.export;
        Some((export, self.origins.get(&export)?))
    }

    fn receipt_of_unknown_edits(&self, row: &Row) -> Option<(ExportId, Receipt)> {
        let (id, origin) = self.origin_of(row).or(self.first_origin())?;
        origin.is_of_this_fleet.then(|| (id, Receipt::of_unknown_edits()))
    }

    /// It stands for the file in rows that have no stamp.
    fn first_origin(&self) -> Option<(ExportId, &Origin)> {
        self.origins.first_key_value().map(|(id, origin)| (*id, origin))
    }

    fn base(&self, row: &Row, current: Option<&Bytes>, history: History) -> Result<Base<'_>> {
        let key = &row.edit.key;
        if self.is_plain {
            let may_revive = self.needs_proof() && current.is_none() && row.edit.value.is_some();
            return Ok(match may_revive {
                true if self.was_deleted(key, history)? => Base::Unproven(Doubt::WasDeleted),
                true if may_be_deleted(history) => Base::Unproven(Doubt::MayBeDeleted),
                _ => Base::Stored,
            });
        }
        if !row.is_in_file {
            return Ok(match self.base_of_lacking(key, current)? {
                Base::Shown(.., Some(value)) if self.strays.may_have_moved(key, &value) => {
                    Base::Unproven(Doubt::OtherKeys)
                }
                base => base,
            });
        }
        let Some((stamp, (id, origin))) = self.stamp_of(row).zip(self.origin_of(row)) else {
            return self.base_of_unstamped(row, current, history);
        };
        let is_base = |value: &Bytes| stamp.is_of(value);
        if current.is_some_and(is_base) {
            return Ok(Base::Shown(id, origin, current.cloned()));
        }
        if current.is_none() && !origin.is_of_this_fleet {
            return Ok(Base::Stored);
        }
        let shown = origin.shown.as_ref().map(|shown| shown.get(self.session, key)).transpose()?;
        let mut base = shown.flatten().filter(is_base);
        for write in history.iter().flat_map(|(past, writers)| past.writes(self.session, key, writers)) {
            if base.is_some() {
                break;
            }
            base = write?.iter().flat_map(State::values).flatten().find(|value| is_base(value)).cloned();
        }
        Ok(base.map_or(Base::Unproven(Doubt::UnknownRecord), |base| Base::Shown(id, origin, Some(base))))
    }

    fn base_of_unstamped(&self, row: &Row, current: Option<&Bytes>, history: History) -> Result<Base<'_>> {
        let (key, stray) = (&row.edit.key, row.marks.stamp);
        let is_moved =
            stray.is_some_and(|it| it.export.fleet == self.fleet && self.strays.is_moved(it.entry()));
        let is_own_row = stray.is_none() && *self.capacity == Capacity::Anything;
        Ok(match self.first_origin() {
            _ if current.is_none() && is_moved => Base::Unproven(Doubt::OtherKeys),
            _ if current.is_none() && self.was_deleted(key, history)? => Base::Unproven(Doubt::WasDeleted),
            Some((id, origin)) if current.is_none() => Base::Shown(id, origin, None),
            None if current.is_none() && may_be_deleted(history) => Base::Unproven(Doubt::MayBeDeleted),
            None if current.is_none() => Base::Stored,
            _ if is_own_row && self.is_as_exported(key, current)? => Base::Stored,
            _ => Base::Unproven(Doubt::NoStamp),
        })
    }

    /// Whether an absent key was there in the file's export or an earlier one, or history shows its deletion.
    /// Undoing the import that added it is none.
    fn was_deleted(&self, key: &Bytes, history: History) -> Result<bool> {
        if let Some((_, origin)) = self.first_origin()
            && origin.receipts.was_undone(self.session, key)?
        {
            return Ok(false);
        }
        // Outside its range an export has the keys of its version, or of the last collection. Either has been there.
        let own = self.origins.values().filter_map(|it| it.shown.as_ref());
        for shown in own.chain(self.earlier_exports.iter().filter(|it| it.covers_key(key))) {
            if shown.get(self.session, key)?.is_some() {
                return Ok(true);
            }
        }
        let is_in_history = |(past, writers): (&Past, _)| past.has_deleted(self.session, key, writers);
        history.map_or(Ok(false), is_in_history)
    }

    /// Whether the file's exports are known here, and those that cover the key showed it as it is. At least one must.
    fn is_as_exported(&self, key: &[u8], current: Option<&Bytes>) -> Result<bool> {
        let mut is_covered = false;
        for origin in self.origins.values() {
            let Some(shown) = &origin.shown else { return Ok(false) };
            if shown.covers_key(key) && shown.get(self.session, key)?.as_ref() != current {
                return Ok(false);
            }
            is_covered |= shown.covers_key(key);
        }
        Ok(is_covered)
    }

    /// A file may delete a key only if each of its exports that covers the key showed the same for it.
    fn base_of_lacking(&self, key: &[u8], current: Option<&Bytes>) -> Result<Base<'_>> {
        let is_of_the_table = self.key.is_none_or(|pattern| {
            current.map_or_else(|| pattern.can_make(key), |value| pattern.could_have_had(key, value))
        });
        if parent_of(key).is_some() || !is_of_the_table {
            return Ok(Base::Spared);
        }
        let fits = |capacity: &Capacity| current.is_none_or(|value| capacity.holds(key, value));
        if self.origins.is_empty() {
            return Ok(if fits(self.capacity) { Base::Unproven(Doubt::NoStamp) } else { Base::Spared });
        }
        let mut base = Base::Spared;
        for (&id, origin) in self.origins {
            let may_delete = fits(&origin.capacity);
            if !may_delete && (origin.shown.is_none() || self.if_stale == IfStale::Overwrite) {
                continue;
            }
            let shown = match (&origin.shown, self.if_stale) {
                (Some(shown), _) => shown,
                (None, _) if !id.is_of_a_box() => return Ok(Base::Unproven(Doubt::UnknownExport)),
                (None, IfStale::MergeIfSure) => return Ok(Base::Unproven(Doubt::UnknownBox)),
                (None, _) => continue,
            };
            if id.is_of_a_box()
                && !(shown.covers_key(key) && shown.get(self.session, key)?.is_some())
                && origin.receipts.get(self.session, key)?.is_empty()
            {
                continue;
            }
            if !shown.range().contains(key) && self.if_stale == IfStale::Overwrite {
                return Ok(Base::Stored);
            }
            // A row may have been added outside the range, and then taken out again.
            let is_covered = shown.range().contains(key);
            if !is_covered && origin.receipts.get(self.session, key)?.is_empty() {
                continue;
            }
            let value =
                shown.get(self.session, key)?.filter(|value| is_covered && origin.capacity.holds(key, value));
            // A record that was shown or imported, and has since become something else, is a clash like any other.
            if !may_delete && value.is_none() && origin.receipts.get(self.session, key)?.is_empty() {
                continue;
            }
            match &base {
                Base::Shown(.., other) if *other != value => return Ok(Base::Unproven(Doubt::UnknownExport)),
                Base::Shown(..) => {}
                _ => base = Base::Shown(id, origin, value),
            }
        }
        Ok(base)
    }

    fn lay(&self, row: &Row, over: Option<&Bytes>, outcome: &mut Outcome) -> Result<Option<Bytes>> {
        if let Some((rule, value)) = self.whole_values.zip(row.edit.value.as_ref()) {
            let laid = rule.lay(&row.edit.key, (value, &row.marks), over)?;
            outcome.respelt = laid.respelt;
            return Ok(Some(laid.value));
        }
        let Some((overlay, record)) = self.overlay.zip(row.edit.value.as_ref()) else {
            return Ok(row.edit.value.clone());
        };
        let mut adjacent = Shape::default();
        if over.is_none() && self.shape.has_systems() {
            self.learn_around(&row.edit.key, 1, overlay, &mut adjacent)?;
        }
        let laid = overlay.lay(
            &row.edit.key,
            (record, &row.marks),
            over,
            [&self.shape, &adjacent],
            self.is_edition,
        )?;
        outcome.respelt = laid.respelt;
        Ok(Some(laid.value))
    }

    /// Learns from `count` records on each side of `key`.
    pub fn learn_around(
        &self,
        key: &Bytes,
        count: usize,
        overlay: &Overlay,
        shape: &mut Shape,
    ) -> Result<()> {
        let (contents, at) = (self.version.contents, || Bound::Excluded(key.clone()));
        let after = contents.range(self.session, KeyRange { start: at(), end: Bound::Unbounded });
        let before = contents.range(self.session, KeyRange { start: Bound::Unbounded, end: at() });
        let mut bytes = 0;
        for (seen, entry) in before.rev().take(count).interleave(after.take(count)).enumerate() {
            let (key, value) = entry?;
            shape.add_neighbour(&key, &value, overlay);
            bytes += value.len();
            if bytes > NEIGHBOURS_BYTES && seen > 0 {
                break;
            }
        }
        Ok(())
    }

    /// Takes all that differs from the stored record for an edit.
    fn overwrite(&self, row: &Row, state: &State, outcome: &mut Outcome) -> Result<()> {
        let value = self.lay(row, state.value(), outcome)?;
        self.overwrite_with(value, row, state, outcome);
        Ok(())
    }

    fn overwrite_with(&self, value: Option<Bytes>, row: &Row, state: &State, outcome: &mut Outcome) {
        let chooses_provisional = state.is_conflict() && self.resolves && row.is_in_file && !self.has_marks;
        outcome.write = (value.as_ref() != state.value() || chooses_provisional).then_some(value);
        outcome.joins = state.is_conflict() && !self.resolves;
    }

    /// Saves only what the row changes of its base.
    fn merge(
        &self,
        row: &Row,
        state: &State,
        (id, origin, base): (ExportId, &Origin, Option<Bytes>),
        history: History,
        outcome: &mut Outcome,
    ) -> Result<()> {
        let (key, current) = (&row.edit.key, state.value());
        let edited = self.lay(row, base.as_ref(), outcome)?;
        let edits = Edits { base: base.as_ref(), edited: edited.as_ref(), overlay: self.overlay };
        let received = origin.receipts.get(self.session, key)?;
        let mut earlier = received.clone();
        let is_new_edit = edited != base && edited.as_ref() != current;
        let was_imported_elsewhere = current != base.as_ref() || edited != base;
        let was_imported_elsewhere =
            was_imported_elsewhere && origin.notices.iter().any(|notice| notice.covers(key));
        if was_imported_elsewhere && received.is_empty() {
            // Any cell that has changed since may have come from this export, and the row may take that back.
            let merged = merge(base.as_ref(), edited.as_ref(), current, self.overlay.is_some()).value;
            if merged != edited {
                earlier.add_edit(edited.as_ref(), merged.as_ref());
            }
        }
        if is_new_edit && was_imported_elsewhere {
            // Any cell that is as it was exported may have been edited there, and changed back.
            edits.suspect(
                [&state.values().cloned().collect_vec(), std::slice::from_ref(&edited)],
                true,
                &mut earlier,
            );
        }
        let seconds_a_side = state.holds(&edited) && !was_imported_elsewhere;
        if is_new_edit && !seconds_a_side && !origin.receipts.was_undone(self.session, key)? {
            outcome.needs_past = self.if_stale != IfStale::Overwrite;
            if let Some((past, writers)) = history {
                for write in past.writes(self.session, key, writers) {
                    let [old, new] = write?.map(|state| state.values().cloned().collect_vec());
                    edits.suspect([&old, &new], past.may_be_older, &mut earlier);
                }
            }
        }
        let leaves_doubts = self.if_stale == IfStale::Merge;
        let sifted = edits.sift(current, &earlier, !leaves_doubts, state.is_conflict());
        outcome.receipt = (sifted.receipt != received).then(|| (id, sifted.receipt.clone()));
        if self.if_stale == IfStale::Overwrite {
            // Only the exported record can show what a program has respelt, so the row is not judged again.
            let value = match (self.overlay, &edited, current) {
                (Some(overlay), Some(edited), Some(current)) if base.as_ref() != Some(current) => {
                    Some(overlay.restore(edited, current))
                }
                _ => edited.clone(),
            };
            self.overwrite_with(value, row, state, outcome);
            let repeats_provisional =
                state.is_conflict() && self.has_marks && edited == base && edited.as_ref() == current;
            return if repeats_provisional { Ok(()) } else { self.restate(key, state, outcome) };
        }
        let is_unheard = was_imported_elsewhere
            && received.is_empty()
            && origin.notices.iter().all(|notice| notice.is_of_any_file() || !notice.covers(key));
        outcome.doubt = sifted.is_doubtful.then_some(if is_unheard {
            Doubt::UnheardImports
        } else {
            Doubt::ImportedBefore
        });
        // A write that only looks like this edit is no reason to leave it out, since that write may yet be reverted.
        // Nor is another replica's import, if that may be of its own export of the same data.
        let may_repeat_another = was_imported_elsewhere && !(origin.is_own && id.may_be_shared());
        let may_be_repeat = !received.is_empty() || may_repeat_another;
        let meet = |base: &Option<Bytes>, edited: &Option<Bytes>| {
            let (base, edited, is_whole) = (base.as_ref(), edited.as_ref(), self.overlay.is_none());
            FileEdit { base, edited, is_whole, may_be_repeat }.meet(state, || self.changes_of(key, origin))
        };
        let Meeting { mut value, clashes, effect } = meet(&sifted.base, &sifted.edited)?;
        outcome.effect = Some(effect).filter(|it| !matches!(it, Effect::Replaces));
        // An earlier import of the row did not bring the values that the crew has typed since.
        if may_be_repeat && !(may_repeat_another || clashes || state.is_conflict()) {
            let former = self.former_values(key, history)?;
            if let Some(unedited) = edits.without_agreed(current, &received, &former) {
                (outcome.effect, outcome.needs_past) = (Some(Effect::EditsFields { unedited }), true);
            }
        }
        outcome.disputes_a_move = clashes && sifted.edited.is_none() && value.is_some();
        let mut writes = value.as_ref() != current;
        outcome.joins = clashes || state.is_conflict();
        if state.is_conflict() && self.resolves {
            let has_seen = self
                .stamp_of(row)
                .and_then(|stamp| stamp.sides)
                .is_some_and(|shown| is_shown(shown, state, &edited));
            if has_seen && (edited != base || !self.has_marks) {
                (value, writes, outcome.joins, outcome.doubt) = (edited.clone(), true, false, None);
            } else if edited != base {
                value = meet(&base, &edited)?.value;
                (writes, outcome.joins, outcome.doubt) = (!leaves_doubts, false, Some(Doubt::UnseenSides));
            }
        }
        let saved = if writes { value.as_ref() } else { current };
        outcome.is_stale = !outcome.disputes_a_move && !Place::all_agree(saved, edited.as_ref());
        let own_side = (state.is_conflict() && outcome.joins && state.holds(&value)).then(|| value.clone());
        outcome.write = writes.then_some(value);
        outcome.changes = (writes && outcome.joins).then(|| self.changes_of(key, origin)).transpose()?;
        outcome.made_from = (writes && !state.is_conflict() && clashes).then(|| base.clone());
        // A row that is edited back to what the export showed is meant too.
        if sifted.receipt != received && !sifted.is_doubtful {
            self.restate(key, state, outcome)?;
            // It may be the unedited row of another export, and would keep a side that others have resolved away.
            if outcome.restates && outcome.joins && edited == base && self.has_marks && !self.resolves {
                outcome.doubt = Some(Doubt::ImportedBefore);
                if leaves_doubts {
                    (outcome.write, outcome.restates) = (None, false);
                }
            }
        }
        // The side that an edit equals may yet be taken back.
        let is_own_edit = match sifted.is_doubtful {
            true => self.if_stale == IfStale::KeepMine,
            false => edited != base && sifted.receipt != received && !may_repeat_another,
        };
        if own_side.is_some() && is_own_edit && !outcome.restates {
            (outcome.write, outcome.restates) = (own_side, true);
        }
        if outcome.write.is_none() && outcome.effect.is_some() {
            outcome.write = Some(current.cloned());
            outcome.agrees = true;
        }
        Ok(())
    }

    fn former_values(&self, key: &Bytes, history: History) -> Result<Vec<Bytes>> {
        let writes = history.iter().flat_map(|(past, writers)| past.writes(self.session, key, writers));
        writes
            .flatten_ok()
            .map_ok(|state| state.values().flatten().cloned().collect_vec())
            .flatten_ok()
            .collect()
    }

    fn changes_of(&self, key: &[u8], origin: &Origin) -> Result<Changes> {
        let lot = String::from_utf8_lossy(key);
        let key = lineage_key(&lot);
        let shown = origin.shown.as_ref().filter(|shown| shown.covers_key(&key));
        Ok(Changes {
            shown: shown.map(|it| it.get(self.session, &key)).transpose()?.map(|it| changes_in(it.as_ref())),
            now: changes_in(self.version.contents.get(self.session, &key)?.as_ref()),
            are_disputed: are_changes_disputed(self.session, self.version, &lot)?,
        })
    }

    /// For a row that is meant, even if the branch shows its value already.
    fn restate(&self, key: &[u8], state: &State, outcome: &mut Outcome) -> Result<()> {
        let value = outcome.write.clone().unwrap_or_else(|| state.value().cloned());
        let is_idle = outcome.write.is_none() || (outcome.joins && state.holds(&value));
        if is_idle && self.guessed.includes(key, &value)? {
            (outcome.write, outcome.restates, outcome.joins) = (Some(value), true, state.is_conflict());
        }
        Ok(())
    }
}

/// Whether a conflict has just the sides that an export showed, apart from the row's `own`.
fn is_shown(shown: SidesDigest, state: &State, own: &Option<Bytes>) -> bool {
    shown == digest_of_sides(state.values())
        || shown == digest_of_sides(state.values().filter(|side| *side != own))
}
