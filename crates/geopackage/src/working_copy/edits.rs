//! Finding what has been done to a working copy's rows.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::feature::{KEY, KeyPattern, Record, excerpt};
use larch_formats::fit::Place;
use rusqlite::params;

use super::age::{Age, Label, Writing};
use super::bases::{Base, Bases};
use super::batches::map_in_batches;
use super::old_rows::{Compared, Versions};
use super::parents::Offspring;
use super::rows::{Cells, Reader, as_copy, key_of, text_at};
use super::{Choice, LABEL, PARENTS, Stash, Stashed, Token, WorkingCopy};
use crate::error::refusal;
use crate::layer::quote;
use crate::read::{Table, check_size};
use crate::schema::Schema;
use crate::{Error, Result};

/// Why nothing proves that an edit's author saw what it would replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// Its row was not read from this file, or has lost its label.
    UnknownAge,
    /// It replaces an edit that was checked in, or else its row never had that edit.
    TakesBack,
    /// Other work changed the feature while a program had the file open, perhaps with this edit unsaved.
    MayHaveBeenUnsaved,
}

/// What a crew has done to one key.
pub struct Edit {
    /// The key.
    pub key: String,
    /// The record that the crew saw, or none for a new feature.
    pub base: Option<Stashed>,
    /// What it made of that, or none for a deletion.
    pub edited: Option<Stashed>,
    /// The keys that it was split, joined or renumbered from.
    pub parents: Vec<String>,
    /// Whether its row is of another feature than its base, and has been given that one's key.
    pub takes_over_key: bool,
    /// Whether its row was drawn, with another outline, in the place of the one that showed its base.
    pub is_redrawn: bool,
    /// With one, the edit may join a conflict but must replace nothing.
    pub doubt: Option<Doubt>,
    /// The ids of the splits and joins of this key that the crew saw, if the file knows.
    pub lineage: Option<Vec<String>>,
    pub(super) base_id: Option<i64>,
    /// The number of its row, if that does not name this base yet.
    unlabelled: Option<i64>,
}

impl Edit {
    /// Reads `base` and `edited`.
    pub fn records(&self) -> Result<[Option<Bytes>; 2]> {
        Ok([Stashed::read(&self.base)?, Stashed::read(&self.edited)?])
    }
}

/// All that has been done to a working copy.
pub struct Edits {
    /// It names the file as it was last refreshed or recovered. Copies that were made since then share it.
    pub file: Token,
    /// What copies may call it since check-ins were cut short. Only its own branch knows whether each was saved.
    pub other_names: BTreeSet<Token>,
    /// In order of key.
    pub edits: Vec<Edit>,
    /// The keys that may have been edited and are as they began, with their records.
    pub restored: BTreeMap<String, Option<Stashed>>,
    /// It has their records.
    pub stash: Stash,
    /// The sides that are marked in the layer of conflicts.
    pub choices: Vec<Choice>,
    /// The keys that those choices have deleted, as pieces of a split that lost. Whoever saves them fills this in.
    pub overruled: BTreeSet<String>,
    /// Why the deletions look like a slip, if they do.
    pub suspect_deletions: Option<String>,
    /// The same for edited cells.
    pub suspect_cells: Option<String>,
    /// Why some row seems to need another key than it has, if one does.
    pub misfiled: Option<String>,
    /// Why some row may be meant to have either of two keys, if one may.
    pub ambiguous_key: Option<String>,
    /// What the file's owner may want to know.
    pub notes: Vec<String>,
    pub(super) table: Table,
    /// With the columns that have been added.
    pub(super) schema: Schema,
    /// Whether the triggers have seen every change.
    pub(super) is_tracked: bool,
    /// The keys whose rows must be written afresh, each with its row's number if it has a row.
    pub(super) dirty: BTreeMap<String, Option<i64>>,
    pub(super) age: Age,
    /// The keys that have work which the rows are too old to show, and which stays.
    pub(super) outdated: Vec<String>,
}

/// A row that is new, is a copy, or has been given another key.
struct Stranger {
    fid: i64,
    key: String,
    value: Stashed,
    source: Source,
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// It was drawn, or made from a feature with another key.
    New,
    /// It has the key that Larch writes, and no label.
    LostLabel,
    /// It is another working copy's row for this key.
    OtherFile,
}

/// What Larch's own columns say of a row.
struct Labels {
    fid: i64,
    typed: Option<String>,
    named_parents: Option<String>,
    label: Label,
}

fn in_row(fid: i64, key: Option<&str>) -> impl Fn(String) -> Error {
    move |problem| {
        let key = key.map(|key| format!(" ({:?})", excerpt(key.as_bytes()))).unwrap_or_default();
        refusal(format!("feature {fid}{key}: {problem}"))
    }
}

impl WorkingCopy {
    /// Compares the touched rows with their bases, or all rows if the triggers may have missed some. `each_row` can
    /// report progress, or fail to call it off.
    pub fn edits(&self, mut each_row: impl FnMut() -> std::io::Result<()>) -> Result<Edits> {
        let (WorkingCopy { file, about, .. }, bases) = (self, Bases(&self.file));
        let mut found = self.survey()?;
        let (schema, pattern) =
            (found.schema.clone(), about.key.as_deref().map(KeyPattern::parse).transpose()?);
        let reader = Reader::new(&schema, &found.table, pattern.as_ref(), found.age.writing);
        let [label_at, key_at, parents_at] = [LABEL, KEY, PARENTS].map(|name| found.table.position(name));
        let (mut keys, mut strangers, mut parents) = (HashMap::new(), Vec::new(), BTreeMap::new());
        let (mut offspring, mut copied, mut origins) = (Offspring::new(), HashMap::new(), HashMap::new());

        let mut select = file.prepare(&found.table.select(if found.is_tracked {
            "IN gpkg_larch_touched"
        } else {
            "NOTNULL"
        }))?;
        let rows = select.query_and_then([], |row| -> Result<_> {
            let fid = row.get(0)?;
            check_size(row).map_err(in_row(fid, None))?;
            let label = Label::read(self, fid, text_at(row, label_at))?;
            let [typed, named_parents] = [key_at, parents_at].map(|at| text_at(row, at));
            Ok((Cells::of(row), Labels { fid, typed, named_parents, label }))
        })?;
        let laid = map_in_batches(
            rows,
            |row| {
                row.as_ref().map_or(0, |(cells, it)| cells.bytes() + it.label.base().map_or(0, Base::bytes))
            },
            |row| {
                row.map(|(cells, it)| {
                    (reader.lay(&cells, it.label.base().and_then(|base| base.value.as_ref())), cells, it)
                })
            },
        );
        for row in laid {
            each_row().map_err(larch_formats::Error::Io)?;
            let (value, cells, Labels { fid, typed, named_parents, label }) = row?;
            let base = label.base().filter(|base| base.value.is_some());
            let value = value.map_err(in_row(fid, typed.as_deref()))?;
            let mut key = key_of_row(pattern.as_ref(), &label, typed.clone(), &value).ok_or_else(|| {
                let fields = pattern.iter().flat_map(KeyPattern::fields).join(" and ");
                refusal(format!(
                    "feature {fid} has no key; fill in {}",
                    if fields.is_empty() { KEY } else { &fields }
                ))
            })?;
            let other_key = typed
                .as_deref()
                .filter(|typed| label.base().is_none_or(|it| it.key != *typed))
                .map(str::trim);
            if let Some((typed, pattern)) = other_key.filter(|typed| *typed != key).zip(pattern.as_ref())
                && !matches!(label, Label::Foreign)
            {
                key = self.typed_or_made(&mut found, pattern, fid, [typed, &key])?.into();
            }
            // A feature that is pasted under another key may have been on the clipboard for any time.
            let shows_age = |base: &&Base| base.key == key || found.age.writing != Writing::InPlace;
            label.base().filter(shows_age).inspect(|base| found.age.learn_from(base));
            let may_be_untouched = found.is_tracked && !found.dirty.contains_key(&key);
            let untouched =
                if may_be_untouched { bases.current(&key)?.and_then(|base| base.fid) } else { None };
            if let Some(other) = keys.insert(key.clone(), fid).or(untouched) {
                return Err(shared_key(&key, other, fid));
            }
            parents.extend(named_parents.map(|cell| (key.clone(), cell)));
            if let Some(source) = base.filter(|it| it.until.is_none() && it.fid != Some(fid) && it.key != key)
            {
                copied.insert(source.key.clone(), found.stash.add(&value)?);
            }
            let source = match label {
                Label::Own(base) if base.key == key => {
                    // After a check-in that was cut short, even a row that equals its base may be out of date.
                    if found.is_tracked
                        || found.dirty.contains_key(&key)
                        || base.until.is_some()
                        || (found.age.writing == Writing::InPlace && base.fid != Some(fid))
                        || base.value.as_ref() != Some(&value)
                    {
                        let lay = |over: Option<&Bytes>| match over == base.value.as_ref() {
                            true => Ok(value.clone()),
                            false => reader.lay(&cells, over).map_err(in_row(fid, Some(&key))),
                        };
                        let compared = self.versions(&base, None, &found.age)?.compare(None, lay)?;
                        found.add((key, Some(fid)), Some(base.id), compared, false)?;
                    }
                    continue;
                }
                Label::Own(base) => {
                    origins.insert(key.clone(), base.id);
                    offspring.entry(base.key).or_default().push(key.clone());
                    Source::New
                }
                Label::Blank if pattern.is_some() && typed.as_ref() == Some(&key) => Source::LostLabel,
                Label::Foreign if typed.is_none_or(|typed| typed == key) => Source::OtherFile,
                Label::Blank | Label::Foreign => Source::New,
            };
            strangers.push(Stranger { fid, key, value: found.stash.add(&value)?, source });
        }

        let mut has_rows_of_unknown_age = false;
        let mut select = file.prepare(&found.table.select("= ?"))?;
        let is_gone =
            |key: &String| !keys.contains_key(key) && (!found.is_tracked || found.dirty.contains_key(key));
        let renamed = offspring.iter().filter(|(old, new)| new.len() == 1 && is_gone(old));
        let renamed = BTreeSet::from_iter(renamed.flat_map(|(_, new)| new));
        for mut stranger in strangers {
            if !renamed.contains(&stranger.key) {
                stranger.value = found.stash.add(&as_copy(stranger.value.load()?))?;
            }
            let cells = select.query_row([stranger.fid], |row| Ok(Cells::of(row)))?;
            let origin = origins.get(&stranger.key).copied();
            has_rows_of_unknown_age |=
                self.add_stranger(&mut found, stranger, origin, |over| reader.lay(&cells, over))?;
        }

        let is_missing = |key: &String| !keys.contains_key(key);
        let mut missing: BTreeSet<_> = found.dirty.keys().filter(|key| is_missing(key)).cloned().collect();
        if !found.is_tracked {
            bases.all(|all| missing.extend(all.map(|base| base.key).filter(is_missing)))?;
        }
        self.add_deletions(&mut found, missing, &origins, has_rows_of_unknown_age)?;
        self.doubt_edits_of_unseen_work(&mut found, &copied)?;
        found.edits.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        for edit in &mut found.edits {
            // It may have been drawn under the key that another row has left.
            let is_of_another = origins.contains_key(&edit.key)
                || (edit.unlabelled.is_some() && offspring.contains_key(&edit.key));
            if let Some(id) = edit.base_id.filter(|_| edit.base.is_some() && is_of_another) {
                // A frame that goes on editing a feature which it renumbered still has the old label.
                let [base, edited] = edit.records()?.map(Option::unwrap_or_default);
                let has_other_outline = Place::changed(&base, &edited).iter().any(Place::is_outline);
                edit.takes_over_key =
                    bases.earlier(id)?.first().is_none_or(|first| first.value.is_some() && has_other_outline);
            }
            if edit.unlabelled.is_some()
                && !origins.contains_key(&edit.key)
                && let [Some(base), Some(edited)] = edit.records()?
            {
                edit.is_redrawn = Place::differ_in_outline(&base, &edited);
            }
            edit.lineage =
                edit.base_id.filter(|_| about.has_lineages).map(|id| bases.lineage(id)).transpose()?;
        }
        found.name_parents(parents, &offspring, pattern.as_ref())?;
        for edit in found.edits.iter().filter(|_| pattern.is_none()) {
            if found.misfiled.is_none() {
                found.misfiled = about.key_fields.misfiled(&edit.key, &edit.records()?);
            }
        }
        found.notes.extend((!found.outdated.is_empty()).then(|| {
            format!(
                "the layer was written from rows that may be older than the work on {} ({} in all), so that work stays. \
                 To change or delete it, read the layer again",
                found.outdated.iter().take(10).map(|key| format!("{:?}", excerpt(key.as_bytes()))).join(", "),
                found.outdated.len()
            )
        }));
        found.notes.extend(reader.note());
        found.suspect_cells = reader.doubt();
        self.judge_deletions(&mut found, &offspring)?;
        Ok(found)
    }

    /// Takes in that an earlier state of this file had an edit of `key`, though the file was never told of its check-in.
    pub fn note_earlier_edit(&self, found: &mut Edits, key: String) -> Result<()> {
        if found.of(&key).is_none() {
            let shown = Bases(&self.file).current(&key)?.and_then(|base| base.value);
            found.restored.insert(key, found.stash.keep(shown, None)?);
        }
        Ok(())
    }

    /// `origin` is the id of another key's base that the row in question was made from.
    pub(super) fn versions(&self, base: &Base, origin: Option<i64>, age: &Age) -> Result<Versions> {
        let (bases, mut origins) = (Bases(&self.file), Vec::new());
        if let Some(id) = origin.filter(|id| *id != base.id) {
            origins.extend(bases.earlier(id)?.into_iter().filter_map(|it| it.value));
            origins.extend(bases.by_id(id)?.and_then(|it| it.value));
        }
        Ok(Versions {
            latest: base.value.clone(),
            earlier: bases.earlier(base.id)?,
            origins,
            generation: self.about.generation,
            is_rewritten: age.is_rewritten(),
        })
    }

    /// A row in the place of one that has gone is an edit of that record. It returns whether the row's age is unknown.
    fn add_stranger(
        &self,
        found: &mut Edits,
        Stranger { fid, key, value, source }: Stranger,
        origin: Option<i64>,
        lay: impl Fn(Option<&Bytes>) -> Result<Bytes, String>,
    ) -> Result<bool> {
        let (bases, age, value) = (Bases(&self.file), &found.age, value.load()?);
        let lay = |over: Option<&Bytes>| lay(over).map_err(in_row(fid, Some(&key)));
        let may_be_old = source != Source::New || age.is_unknown();
        let mut base = bases.first_in(&key, age.generations())?;
        if base.is_none() && may_be_old {
            base = bases.first_in(&key, 0..=self.about.generation)?;
        }
        let versions = base.as_ref().map(|base| self.versions(base, origin, age)).transpose()?;
        let is_of_unknown_age = source == Source::OtherFile
            || (may_be_old && versions.as_ref().is_some_and(|it| !it.began_unlabelled()));
        let compared = match base.as_ref().zip(versions) {
            _ if is_of_unknown_age => {
                base = bases.current(&key)?;
                let shown = base.as_ref().and_then(|base| base.value.clone());
                let edited = if shown.is_some() { lay(shown.as_ref())? } else { value };
                Compared { doubt: Some(Doubt::UnknownAge), ..Compared::plain(shown, Some(edited)) }
            }
            Some((base, versions))
                if base.since <= *age.generations().start() || versions.began_unlabelled() =>
            {
                versions.compare(Some(value), lay)?
            }
            _ => {
                base = None;
                Compared::plain(None, Some(value))
            }
        };
        // A label would pass for proof of its age, if this check-in were cut short.
        found.add((key, Some(fid)), base.map(|base| base.id), compared, !is_of_unknown_age)?;
        Ok(is_of_unknown_age)
    }

    pub(super) fn note_intent(&self, found: &Edits) -> Result<()> {
        let (WorkingCopy { file, about, .. }, Table { name, fid, .. }) = (self, &found.table);
        let relabel = format!("UPDATE {} SET {LABEL} = ?, {KEY} = ? WHERE {} = ?", quote(name), quote(fid));
        for column in [LABEL, KEY].into_iter().filter(|column| found.table.position(column).is_none()) {
            file.execute_batch(&format!("ALTER TABLE {} ADD COLUMN {column} TEXT", quote(name)))?;
        }
        let (bases, seen) = (Bases(file), *found.age.generations().start());
        for Edit { key, edited, base_id, unlabelled, .. } in &found.edits {
            let generations = (seen, (seen < about.generation).then_some(seen + 1));
            let add =
                || bases.add(self.first_id, key, None, unlabelled.filter(|_| found.is_tracked), generations);
            let id = base_id.map_or_else(add, Ok)?;
            bases.intend(id, Stashed::read(edited)?.as_deref())?;
            if let Some(fid) = unlabelled {
                file.prepare_cached(&relabel)?.execute(params![about.label(id), key, fid])?;
            }
        }
        Ok(())
    }
}

fn shared_key(key: &str, first: i64, second: i64) -> Error {
    refusal(format!(
        "features {first} and {second} both have the key {:?}; give one of them another",
        excerpt(key.as_bytes())
    ))
}

/// A row keeps the key of its base until somebody changes the fields that make keys, or the key that is `typed` in it.
fn key_of_row(
    pattern: Option<&KeyPattern>,
    label: &Label,
    typed: Option<String>,
    value: &Bytes,
) -> Option<String> {
    let base = label.base().filter(|base| base.value.is_some());
    let made = |value: &Bytes| key_of(pattern, &Record::parse(value)?);
    let typed =
        typed.filter(|typed| base.is_none_or(|base| base.key != *typed)).map(|typed| typed.trim().into());
    match base.and_then(|base| Some((&base.key, base.value.as_ref()?))) {
        Some((key, old)) if old == value || made(old) == made(value) => typed.or_else(|| Some(key.clone())),
        _ => made(value).or(typed),
    }
}

impl Edits {
    /// Takes in a key, with the number of its row if it has one.
    pub(super) fn add(
        &mut self,
        (key, fid): (String, Option<i64>),
        base_id: Option<i64>,
        compared: Compared,
        needs_label: bool,
    ) -> Result<()> {
        let Compared { base, edited, doubt } = compared;
        self.dirty.insert(key.clone(), fid);
        if base != edited {
            let unlabelled = fid.filter(|_| needs_label);
            self.edits.push(Edit {
                key,
                base: self.stash.keep(base, None)?,
                edited: self.stash.keep(edited, None)?,
                parents: Vec::new(),
                takes_over_key: false,
                is_redrawn: false,
                lineage: None,
                doubt,
                base_id,
                unlabelled,
            });
        } else if self.is_tracked && self.age.writing == Writing::InPlace {
            self.restored.insert(key, self.stash.keep(base, None)?);
        }
        Ok(())
    }
}
