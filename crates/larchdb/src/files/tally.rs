//! Counts what an import does, and refuses one that would do harm unasked.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::Sorter;
use larch_tree::Edit;

use super::baseline::Baseline;
use super::outcome::Outcome;
use super::recognise::MOST_RETYPED;
use super::respelt_ids::RespeltIds;
use super::rows::{EXAMPLES, Row, some_of};
use super::{Counts, IfStale, ImportOptions, NAMED_KEYS};
use crate::{Error, Result};

/// An edit, and whether it joins what its key holds or replaces it.
type Write = (Edit, bool);

pub struct Tally<'a> {
    spill_dir: &'a Path,
    pub resolves: bool,
    /// The file marks provisional values, so a row that repeats one does not choose it.
    pub has_marks: bool,
    pub rows: u64,
    pub counts: Counts,
    pub joined: Vec<Bytes>,
    pub notes: Vec<String>,
    /// The file's edits, by the baseline that they were made on.
    pub own_edits: BTreeMap<usize, Sorter>,
    first_key: Option<Bytes>,
    last_key: Vec<u8>,
    /// How many keys go only because the file lacks them.
    lacking: u64,
    stale: Vec<Bytes>,
    doubtful: Vec<Bytes>,
    /// How many rows go back to an earlier value, and the first few.
    going_back: (u64, Vec<Bytes>),
    /// The same for rows that may do so.
    unchecked: (u64, Vec<Bytes>),
    ids: RespeltIds,
}

fn remember(keys: &mut Vec<Bytes>, key: &[u8], most: usize) {
    if keys.len() < most {
        keys.push(Bytes::copy_from_slice(key));
    }
}

impl<'a> Tally<'a> {
    pub fn new(spill_dir: &'a Path, notes: Vec<String>) -> Tally<'a> {
        Tally {
            spill_dir,
            resolves: false,
            has_marks: false,
            rows: 0,
            counts: Counts::default(),
            joined: Vec::new(),
            notes,
            own_edits: BTreeMap::new(),
            first_key: None,
            last_key: Vec::new(),
            lacking: 0,
            stale: Vec::new(),
            doubtful: Vec::new(),
            going_back: Default::default(),
            unchecked: Default::default(),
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
        edit.value.is_some().then_some((edit, false))
    }

    pub fn add(
        &mut self,
        Row { edit: Edit { key, .. }, is_in_file }: Row,
        outcome: Outcome,
    ) -> Result<Option<Write>> {
        if is_in_file {
            self.note_row(&key);
        }
        if is_in_file && outcome.has_respellable_id {
            self.ids.note_in_file(&key);
        }
        if let Some(source) = outcome.respelt_from {
            self.ids.suspect(&key, source)?;
        }
        if outcome.is_stale {
            self.counts.stale += 1;
            remember(&mut self.stale, &key, EXAMPLES);
        }
        if outcome.is_doubtful {
            remember(&mut self.doubtful, &key, MOST_RETYPED as usize + 1);
        }
        for (applies, (count, keys)) in
            [(outcome.goes_back, &mut self.going_back), (outcome.is_unchecked, &mut self.unchecked)]
        {
            if applies {
                *count += 1;
                remember(keys, &key, EXAMPLES);
            }
        }
        if let Some((at, value)) = outcome.own_edit {
            let sorter = self.own_edits.entry(at).or_insert_with(|| Sorter::new(self.spill_dir));
            sorter.push(Edit { key: key.clone(), value })?;
        }
        let settles = outcome.is_in_conflict && self.resolves;
        let chooses_provisional = settles && is_in_file && !self.has_marks && !outcome.is_stale;
        if !outcome.is_changed && !chooses_provisional {
            self.counts.unchanged += u64::from(is_in_file || outcome.was_present);
            return Ok(None);
        }
        *match (outcome.was_present, &outcome.value) {
            (_, None) => &mut self.counts.deleted,
            (false, _) => &mut self.counts.added,
            (true, _) => &mut self.counts.changed,
        } += 1;
        self.lacking += u64::from(!is_in_file);
        let joins = !settles && (outcome.is_in_conflict || outcome.clashes);
        if joins {
            self.counts.joined += 1;
            remember(&mut self.joined, &key, NAMED_KEYS);
        }
        Ok(Some((Edit { key, value: outcome.value }, joins)))
    }

    /// The file cannot be compared with an export whose old values have been let go. `baselines` are newest first.
    pub fn note_lost(&mut self, baselines: &[Baseline], name: Option<&str>) -> Result<()> {
        let namesake = baselines.iter().find(|baseline| name.is_some() && baseline.name.as_deref() == name);
        if namesake.is_some_and(|baseline| baseline.is_lost) {
            return Err(Error::Invalid(
                "so much has changed since a file of this name was exported that its edits can no longer be told \
                 from its old values. Export again, or save all that it has with --overwrite"
                    .into(),
            ));
        }
        if baselines.first().is_some_and(|newest| newest.is_lost) {
            let note = "too much has changed since the last export to compare this file with it, so all that differs counts as an edit";
            self.notes.push(note.into());
        }
        Ok(())
    }

    /// `covered` is how many keys the range that is replaced had.
    pub fn conclude(&mut self, options: &ImportOptions, covered: Option<u64>) -> Result<()> {
        self.ids.check()?;
        let doubtful = self.doubtful.len() as u64;
        if options.if_stale == IfStale::MergeIfSure && (1..=MOST_RETYPED).contains(&doubtful) {
            return Err(Error::Invalid(format!(
                "the file could come from either of two exports: it has the older one's values for {}. If it is \
                 the older, keep the later work with --keep-newer. If the old values are meant, add --overwrite",
                some_of(&self.doubtful, doubtful)
            )));
        }
        self.refuse_foreign(options)?;
        if let Some(covered) = covered.filter(|covered| self.lacking > (covered / 2).max(1) && !options.force)
        {
            let problem = format!(
                "replacing would delete {} of {covered} keys. If the file is only a part of the data, name its \
                 range with --prefix, --from or --to. If they should go, add --force",
                self.lacking
            );
            self.refuse(problem, options)?;
        }
        if self.counts.stale > 0 {
            self.notes.push(format!(
                "the file was exported before later work on {}, which is kept. --overwrite puts the file's old values back",
                some_of(&self.stale, self.counts.stale)
            ));
        }
        if self.counts.joined > 0 {
            let keys = some_of(&self.joined, self.counts.joined);
            self.notes.push(format!("the file's edit is one side of a conflict on {keys}"));
        }
        Ok(())
    }

    fn refuse_foreign(&mut self, options: &ImportOptions) -> Result<()> {
        let problem = match (&self.unchecked, &self.going_back) {
            // A copy that differs in one record is a file with one edit.
            ((count @ 2.., keys), _) => format!(
                "the file may be an old export of another replica, and this one keeps too little history to tell its \
                 edits from old values. It would overwrite {count} records: {}. Import it where it was exported, or \
                 on a depot. If all that differs is meant, add --overwrite",
                some_of(keys, *count)
            ),
            (_, (count @ 1.., keys)) if options.if_stale == IfStale::MergeIfSure => format!(
                "the file looks like an old export: it would undo later work on {count} of its keys: {}. Keep that \
                 work and save the file's other edits with --keep-newer. If the old values are meant, add --overwrite",
                some_of(keys, *count)
            ),
            _ => return Ok(()),
        };
        self.refuse(problem, options)
    }

    /// A dry run goes on, to show what the import would do.
    fn refuse(&mut self, problem: String, options: &ImportOptions) -> Result<()> {
        if !options.dry_run {
            return Err(Error::Invalid(problem));
        }
        self.notes.push(format!("this import will be refused: {problem}"));
        Ok(())
    }

    pub fn note_columns(&mut self, absent: Vec<&str>, are_dropped: bool) {
        if !absent.is_empty() {
            let fate = if are_dropped { "dropped from its records" } else { "left as stored" };
            let names = absent.iter().take(2 * EXAMPLES).map(|name| format!("{name:?}")).join(", ");
            self.notes.push(format!("fields that the file has no column for are {fate}: {names}"));
        }
    }
}
