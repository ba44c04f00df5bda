//! Counts what an import does, and refuses one that would do harm unasked.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::fit::Respelt;
use larch_formats::{ExportId, Sorter};
use larch_history::superseded::parent_of;
use larch_records::encoding::encode;
use larch_tree::Edit;

use super::outcome::{Doubt, Outcome};
use super::respelt_ids::RespeltIds;
use super::rows::{EXAMPLES, Keys, Row};
use super::{Counts, IfStale, ImportOptions};
use crate::replica::Effect;
use crate::{Error, Result};

type Write = (Edit, Effect);

pub struct Tally<'a> {
    spill_dir: &'a Path,
    options: &'a ImportOptions,
    pub rows: u64,
    pub counts: Counts,
    pub joined: Keys,
    pub doubted: Keys,
    pub respelt: Vec<Respelt>,
    pub notes: Vec<String>,
    pub receipts: BTreeMap<ExportId, Sorter>,
    first_key: Option<Bytes>,
    last_key: Vec<u8>,
    /// The keys that go only because the file lacks them.
    lacking: Keys,
    stale: Keys,
    /// The rows that are not saved, and whose keys stay absent.
    left_out: Keys,
    restated: Keys,
    spared: Keys,
    last_added: Option<Bytes>,
    /// The records that come back, though a split or join had removed them.
    unsplit: Keys,
    /// The records whose malformed geometry the file drops or closes.
    repaired: Keys,
    doubts: BTreeMap<Doubt, Keys>,
    ids: RespeltIds,
}

impl<'a> Tally<'a> {
    pub fn new(spill_dir: &'a Path, options: &'a ImportOptions, notes: Vec<String>) -> Tally<'a> {
        Tally {
            spill_dir,
            options,
            rows: 0,
            counts: Counts::default(),
            joined: Keys::default(),
            doubted: Keys::default(),
            respelt: Vec::new(),
            notes,
            receipts: BTreeMap::new(),
            first_key: None,
            last_key: Vec::new(),
            lacking: Keys::default(),
            stale: Keys::default(),
            left_out: Keys::default(),
            restated: Keys::default(),
            spared: Keys::default(),
            last_added: None,
            unsplit: Keys::default(),
            repaired: Keys::default(),
            doubts: BTreeMap::new(),
            ids: RespeltIds::default(),
        }
    }

    fn note_row(&mut self, key: &[u8]) {
        self.rows += 1;
        self.first_key.get_or_insert_with(|| Bytes::copy_from_slice(key));
        key.clone_into(&mut self.last_key);
    }

    /// The file's lowest and highest keys.
    pub fn span(&self) -> Option<(Bytes, Bytes)> {
        Some((self.first_key.clone()?, self.last_key.clone().into()))
    }

    /// A row for an empty branch, where nothing needs looking up.
    pub fn add_first(&mut self, edit: Edit) -> Option<Write> {
        self.note_row(&edit.key);
        *if edit.value.is_some() { &mut self.counts.added } else { &mut self.counts.unchanged } += 1;
        edit.value.is_some().then_some((edit, Effect::Replaces))
    }

    pub fn add(
        &mut self,
        Row { edit: Edit { key, .. }, is_in_file, .. }: Row,
        outcome: Outcome,
    ) -> Result<Option<Write>> {
        if is_in_file {
            self.note_row(&key);
        }
        // A key of lineage comes just after its parent.
        if let Some(parent) =
            parent_of(&key).filter(|it| !is_in_file && self.last_added.as_deref() == Some(it.as_bytes()))
        {
            self.unsplit.add(parent.as_bytes());
        }
        if is_in_file && outcome.has_respellable_id {
            self.ids.note_in_file(&key);
        }
        if let Some(source) = outcome.respelt_from {
            self.ids.suspect(&key, source)?;
        }
        let is_left_out = is_in_file
            && outcome.doubt.is_some()
            && outcome.write.is_none()
            && !outcome.was_present
            && outcome.is_stale;
        let lists = [
            (outcome.is_stale && !is_left_out, &mut self.stale),
            (is_left_out, &mut self.left_out),
            (outcome.restates && outcome.write.is_some(), &mut self.restated),
            (outcome.is_spared, &mut self.spared),
            (outcome.respelt.iter().any(|cell| cell.is_repair), &mut self.repaired),
            (outcome.joins && outcome.write.is_some() && !outcome.restates, &mut self.joined),
        ];
        lists.into_iter().filter(|(applies, _)| *applies).for_each(|(_, keys)| keys.add(&key));
        if let Some(doubt) = outcome.doubt.filter(|_| self.options.if_stale != IfStale::Overwrite) {
            self.doubted.add(&key);
            self.doubts.entry(doubt).or_default().add(&key);
        }
        self.counts.respelt += outcome.respelt.len() as u64;
        let room = if self.options.list_respelt { usize::MAX } else { EXAMPLES - self.respelt.len() };
        self.respelt.extend(outcome.respelt.into_iter().take(room));
        if let Some((export, receipt)) = outcome.receipt {
            let sorter = self.receipts.entry(export).or_insert_with(|| Sorter::new(self.spill_dir));
            sorter.push(Edit::put(key.clone(), encode(&receipt)))?;
        }
        let effect = if outcome.joins {
            match outcome.changes {
                Some(changes) => changes.joining(outcome.made_from),
                None if outcome.restates => Effect::Joins(None),
                // Nothing shows that the row is an edit, so it does not second a side that it only respells.
                None => Effect::JoinsWith(Vec::new()),
            }
        } else {
            outcome.effect.unwrap_or(Effect::Replaces)
        };
        let Some(value) = outcome.write.clone().filter(|_| !outcome.restates && !outcome.agrees) else {
            self.counts.unchanged += u64::from((is_in_file || outcome.was_present) && !is_left_out);
            return Ok(outcome.write.map(|value| (Edit { key, value }, effect)));
        };
        *match (outcome.was_present, &value) {
            _ if outcome.disputes_a_move => &mut self.counts.deleted,
            (_, None) => &mut self.counts.deleted,
            (false, _) => &mut self.counts.added,
            (true, _) => &mut self.counts.changed,
        } += 1;
        if !outcome.was_present && value.is_some() && !outcome.disputes_a_move {
            self.last_added = Some(key.clone());
        }
        if !is_in_file && !outcome.disputes_a_move {
            self.lacking.add(&key);
        }
        Ok(Some((Edit { key, value }, effect)))
    }

    /// `covered` is how many keys the range that is replaced had, and `absent` the fields that the file lacks.
    pub fn conclude(&mut self, covered: Option<u64>, absent: &[&str], has_stamps: bool) -> Result<()> {
        self.ids.check()?;
        (self.counts.stale, self.counts.joined, self.counts.doubted) =
            (self.stale.count + self.left_out.count, self.joined.count, self.doubted.count);
        self.counts.restated = self.restated.count;
        let absent = (!absent.is_empty())
            .then(|| absent.iter().take(2 * EXAMPLES).map(|name| format!("{name:?}")).join(", "));
        if self.options.if_stale == IfStale::MergeIfSure && self.doubted.count > 0 {
            self.refuse(self.doubts_explained(absent.as_deref(), has_stamps))?;
        }
        let covered = covered.map(|covered| covered - self.spared.count);
        if let Some(covered) =
            covered.filter(|covered| self.lacking.count > (covered / 2).max(1) && !self.options.force)
        {
            self.refuse(format!(
                "replacing would delete {} of {covered} keys: {}. If the file is only a part of the data, name its \
                 range with --prefix, --from or --to. If they should go, add --force",
                self.lacking.count,
                self.lacking.named().unwrap_or_default()
            ))?;
        }
        if let Some(keys) = self.unsplit.named().filter(|_| !self.options.force) {
            self.refuse(format!(
                "the file would bring back {keys}, which a split or join has replaced. Give it that change. To undo the \
                 change, add --force"
            ))?;
        }
        let fate =
            if self.options.is_edition(has_stamps) { "dropped from its records" } else { "left as stored" };
        let notes = [
            self.stale.named().map(|keys| format!("the file has other values for {keys}, and the stored work is kept")),
            self.left_out.named().map(|keys| format!("the rows for {keys} are not saved, since those keys were or may have been deleted; --keep-mine adds them")),
            self.joined.named().map(|keys| format!("the file's edit is one side of a conflict on {keys}")),
            self.restated.named().map(|keys| {
                format!(
                    "the file repeats a provisional value of {keys}. That counts as your own write, so it stays even \
                     if its first writer takes it back"
                )
            }),
            self.spared.named().map(|keys| format!("the file had no place for {keys}, so nothing is deleted there")),
            self.respelt_explained(),
            self.repaired.named().map(|keys| {
                format!(
                    "the malformed geometry of {keys} stays as it is, since programs drop or close such outlines \
                     unasked. If that was an edit, import those records alone with --exact"
                )
            }),
            absent.map(|names| format!("fields that the file has no column for are {fate}: {names}")),
        ];
        self.notes.extend(notes.into_iter().flatten());
        Ok(())
    }

    /// Each option that it advises changes just what it names.
    fn doubts_explained(&self, absent: Option<&str>, has_stamps: bool) -> String {
        let file = self.options.name.as_deref().unwrap_or("the file");
        let mut problem = format!(
            "nothing proves that {file} is meant to change {} of the stored keys",
            self.doubted.count
        );
        for (doubt, keys) in &self.doubts {
            let cause = match doubt {
                Doubt::NoStamp => "there is no larch_base stamp to show what was exported for",
                Doubt::OtherKeys => {
                    "a row was exported under another key, so --key may be wrong or a program may have changed its \
                     id, for"
                }
                Doubt::WasDeleted => {
                    "there is no larch_base stamp to show that the file is newer than the deletion of"
                }
                Doubt::MayBeDeleted => {
                    "the file has no larch_base stamps, and this replica lacks the history to tell a new record from a \
                     deleted one (sync with a depot, or import it there), for"
                }
                Doubt::UnknownRecord => {
                    "this replica cannot find the record that was exported, though the exporting one may, for"
                }
                Doubt::UnknownExport => {
                    "this replica cannot tell what the export showed, though the exporting one may, for"
                }
                Doubt::UnknownBox => {
                    "the export was of a box or of a device, and only the exporting replica knows what lay in it, so no option here \
                     deletes"
                }
                Doubt::ImportedBefore => {
                    "an edit from this export was saved before, and Larch cannot tell whether this file corrects it \
                     or is another copy, for"
                }
                Doubt::UnheardImports => {
                    "this device has not heard of the fleet's oldest imports, so it cannot tell whether an edit from this \
                     export was saved before (import it on a van), for"
                }
                Doubt::UnseenSides => "the export did not show the sides of the conflict on",
            };
            problem += &format!("\n  {cause} {}", keys.named().unwrap_or_default());
        }
        problem += "\n--keep-newer leaves those as they are stored and saves the rest. --keep-mine saves the file's side of them too";
        match absent.filter(|_| self.options.replace.is_some()) {
            _ if has_stamps => problem,
            None if self.options.replace.is_none() => problem + ", as does --overwrite",
            None => {
                problem
                    + ". For a new edition, or a program's own rows, add --overwrite, which replaces the crews' edits"
            }
            Some(names) => format!(
                "{problem}. For a new edition, add --overwrite, which also drops {names} from every record. It replaces the crews' edits"
            ),
        }
    }

    fn respelt_explained(&self) -> Option<String> {
        let example = |cell| format!("\n  {cell}");
        let rest = match self.counts.respelt > self.respelt.len() as u64 {
            true => "\n--list-respelt lists them all",
            false => "",
        };
        let cells = if self.counts.respelt == 1 { "cell was" } else { "cells were" };
        (self.counts.respelt > 0).then(|| {
            let examples = String::from_iter(self.respelt.iter().take(EXAMPLES).map(example));
            format!(
                "{} {cells} taken for another program's spelling of what is stored:{examples}{rest}",
                self.counts.respelt
            )
        })
    }

    /// A dry run goes on, to show what the import would do.
    fn refuse(&mut self, problem: String) -> Result<()> {
        if !self.options.dry_run {
            return Err(Error::Invalid(problem));
        }
        self.notes.push(format!("this import will be refused: {problem}"));
        Ok(())
    }
}
