//! Comparing values field by field.

use std::collections::BTreeMap;
use std::time::Instant;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::json::Object;
use maud::{Markup, html};

use super::text::{self, Marked, Room};
use super::words::count;

/// Deeper objects, and longer records, are compared as text.
const MOST_DEPTH: usize = 4;
const LONGEST_PARSED: usize = 4 << 20;
const MOST_BRIEF_FIELDS: usize = 5;
const MOST_FIELDS: usize = 500;

/// A value as its fields, each under the names that lead to it. One that is no JSON object is one field with no name.
#[derive(Clone, Default)]
pub struct Record(BTreeMap<Vec<String>, Bytes>);

impl Record {
    /// A deletion has no fields. Spacing and the order of fields show only in the text, so if two values differ in
    /// nothing else, each is one field.
    pub fn all(values: &[Option<&Bytes>]) -> Vec<Record> {
        let by_field = |value: &Option<&Bytes>| {
            let mut record = Record::default();
            value.iter().for_each(|value| record.add(Vec::new(), Bytes::clone(value)));
            record
        };
        let as_text =
            |value: &Option<&Bytes>| Record(value.iter().map(|it| (Vec::new(), Bytes::clone(it))).collect());
        let records = values.iter().map(by_field).collect_vec();
        let mut pairs = records.iter().zip(values).tuple_combinations();
        let look_alike = pairs.any(|((one, first), (other, second))| one.is_like(other) && first != second);
        if look_alike { values.iter().map(as_text).collect() } else { records }
    }

    pub fn add(&mut self, path: Vec<String>, value: Bytes) {
        let is_object =
            path.len() < MOST_DEPTH && value.len() <= LONGEST_PARSED && value.trim_ascii().starts_with(b"{");
        match is_object.then(|| Object::parse(&value).ok()).flatten().filter(|it| !it.0.is_empty()) {
            None => _ = self.0.insert(path, value),
            Some(Object(members)) => {
                for (name, json) in members {
                    self.add([&path[..], &[name.into()]].concat(), value.slice_ref(json.get().as_bytes()));
                }
            }
        }
    }

    fn is_like(&self, other: &Record) -> bool {
        self.0 == other.0
    }
}

/// Records side by side.
pub struct Comparison<'a> {
    records: &'a [Record],
    differing: Vec<&'a Vec<String>>,
    agreed: Vec<&'a Vec<String>>,
    names_absences: bool,
    deadline: Instant,
}

impl<'a> Comparison<'a> {
    /// Deletions are left out, or every field would differ.
    pub fn of(records: &'a [Record], deadline: Instant) -> Comparison<'a> {
        let present = || records.iter().filter(|it| !it.0.is_empty());
        let paths = present().map(|it| it.0.keys()).kmerge().dedup();
        let (agreed, differing) = paths.partition(|path| present().map(|it| it.0.get(*path)).all_equal());
        // With nothing to compare it to, all of a value is news.
        let (agreed, differing) =
            if present().count() == 1 { (differing, agreed) } else { (agreed, differing) };
        Comparison { records, differing, agreed, names_absences: true, deadline }
    }

    /// For records that are not expected to have the same fields.
    pub fn ignoring_absences(self) -> Comparison<'a> {
        Comparison { names_absences: false, ..self }
    }

    /// For each record, the fields in which they differ. It is brief only if that still tells each from the others.
    pub fn differences(&self, is_brief: bool) -> Vec<Markup> {
        let brief = is_brief.then(|| self.listed(MOST_BRIEF_FIELDS, Room::BRIEF));
        let is_telling = |all: &Vec<Markup>| {
            let pairs = all.iter().zip(self.records).tuple_combinations();
            pairs.into_iter().all(|(one, other): ((&Markup, &Record), (&Markup, &Record))| {
                one.0.0 != other.0.0 || one.1.is_like(other.1)
            })
        };
        brief.filter(is_telling).unwrap_or_else(|| self.listed(MOST_FIELDS, Room::WHOLE))
    }

    /// The fields that are the same in all, if there are any.
    pub fn agreements(&self) -> Option<Markup> {
        let record = self.records.iter().find(|it| !it.0.is_empty()).filter(|_| !self.agreed.is_empty())?;
        let show = |path: &&Vec<String>| match str::from_utf8(&record.0[*path]) {
            Ok(text) => text::alone(text, Room::WHOLE),
            Err(_) => text::binary(&record.0[*path], &[]),
        };
        let fields = self.agreed.iter().take(MOST_FIELDS).map(|path| (*path, show(path)));
        Some(list(fields, self.agreed.len().saturating_sub(MOST_FIELDS)))
    }

    fn listed(&self, most: usize, room: Room) -> Vec<Markup> {
        let rows = self.differing.iter().take(most).map(|path| self.row(path, room)).collect_vec();
        let column = |(index, record): (usize, &Record)| {
            let fields = self.differing.iter().zip(&rows).map(|(path, row)| (*path, row[index].clone()));
            let fields = fields.filter(|(path, _)| self.names_absences || record.0.contains_key(*path));
            html! { @if !record.0.is_empty() { (list(fields, self.differing.len() - rows.len())) } }
        };
        self.records.iter().enumerate().map(column).collect()
    }

    fn row(&self, path: &[String], room: Room) -> Vec<Markup> {
        let values = self.records.iter().map(|it| it.0.get(path).map(|value| &value[..])).collect_vec();
        let rivals = values.iter().flatten().copied().collect_vec();
        let texts = rivals.iter().flat_map(|value| str::from_utf8(value));
        let mut marked = Marked::rivals(texts, self.deadline);
        let present = self.records.iter().filter(|it| !it.0.is_empty()).count();
        if self.names_absences && rivals.len() < present && rivals.iter().all_equal() {
            marked.iter_mut().for_each(Marked::mark_all);
        }
        let mut marked = marked.into_iter();
        let show = |value: Option<&[u8]>| match value
            .map(|it| (it, str::from_utf8(it).ok().and_then(|_| marked.next())))
        {
            None => html! { i { "absent" } },
            Some(([], _)) => html! { i { "empty" } },
            Some((_, Some(marked))) => marked.show(room),
            Some((value, None)) => text::binary(value, &rivals),
        };
        values.into_iter().map(show).collect()
    }
}

fn list<'a>(fields: impl Iterator<Item = (&'a Vec<String>, Markup)>, left_out: usize) -> Markup {
    html! {
        dl.fields {
            @for (path, value) in fields {
                @if !path.is_empty() { dt { (text::alone(&path.join("."), Room::BRIEF)) } }
                dd.whole[path.is_empty()] { (value) }
            }
        }
        @if left_out > 0 { p.hint { "and " (count(left_out as u64, "more field")) } }
    }
}
