//! Reading a replica's whole mainline and its conflicts, beside the model's.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{BufRead, BufReader},
    process::{Output, Stdio},
};

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use itertools::{EitherOrBoth, Itertools};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    host::Host,
    larch::Larch,
    model::{Model, RawBytes, Sides, Source, Span},
    notes,
    rows::{Entry, Row},
    topology::Member,
};

/// A wrong mainline tends to be wrong in many keys, and a few tell the story.
const PROBLEMS_KEPT: usize = 5;

#[derive(Serialize, Deserialize)]
pub(crate) struct Audit {
    pub member: Member,
    pub keys: u64,
    pub conflicts: usize,
    /// The keys saved at night that mainline holds.
    pub notes: BTreeSet<String>,
    /// The model's, by van.
    pub raw_bytes: Vec<RawBytes>,
    /// For real data, the root of a fresh import of the new edition.
    pub expected_root: Option<String>,
    pub problems: Vec<String>,
}

impl Host {
    pub(super) fn audit(&self, model: &Model, members: &[Member], night: usize) -> Vec<Audit> {
        let spans = self.source.spans(rayon::current_num_threads().min(16) as u64);
        let all_here = self.scenario().present(night).count() == self.scenario().members().count();
        let expected_root = match &self.source {
            Source::Editions { new_root, .. } if all_here => Some(new_root.clone()),
            _ => None,
        };
        let audit_span = |member, span| {
            let (raw_bytes, expected_root) = (model.raw_bytes(span), expected_root.clone());
            let mut audit = Audit { raw_bytes, expected_root, ..Audit::of(member) };
            audit.compare(&self.larch(member), model, span, std::slice::from_ref(span));
            audit
        };
        let audit = |&member| spans.par_iter().map(|span| audit_span(member, span)).reduce_with(Audit::merge);
        members.iter().filter_map(audit).collect()
    }
}

impl Audit {
    pub(super) fn of(member: Member) -> Audit {
        let (notes, raw_bytes, expected_root, problems) = Default::default();
        Audit { member, keys: 0, conflicts: 0, notes, raw_bytes, expected_root, problems }
    }

    /// The audit of two spans together.
    fn merge(mut self, other: Audit) -> Audit {
        self.keys += other.keys;
        self.conflicts += other.conflicts;
        self.notes.extend(other.notes);
        self.problems.extend(other.problems);
        self.problems.truncate(PROBLEMS_KEPT);
        for (sum, part) in self.raw_bytes.iter_mut().zip(other.raw_bytes) {
            sum.sent += part.sent;
            sum.learned += part.learned;
        }
        self
    }

    /// Reads `span`, and expects the keys of `parts` there and no others.
    pub(super) fn compare(&mut self, larch: &Larch, model: &Model, span: &Span, parts: &[Span]) {
        if let Err(error) = self.try_to_compare(larch, model, span, parts) {
            self.problems.push(format!("{error:#}"));
        }
    }

    fn try_to_compare(&mut self, larch: &Larch, model: &Model, span: &Span, parts: &[Span]) -> Result<()> {
        let mut reported = read_rows(larch, &["conflicts", "main", "--json"], span, |rows| {
            let conflict = |mut row: Row| {
                Ok((row.take_key()?, row.sides.into_iter().map(Row::into_value).try_collect()?))
            };
            rows.map(|row| row.and_then(conflict)).collect::<Result<BTreeMap<Vec<u8>, Sides>>>()
        })?;
        self.conflicts = reported.len();
        for history in parts.iter().flat_map(|part| model.histories(part)) {
            let expected = Some(history.mainline()).filter(|sides| sides.len() > 1);
            let found = reported.remove(history.key);
            if found != expected {
                let [found, expected] = [found, expected].map(|sides| show(sides.iter().flatten()));
                self.complain(history.key, format!("has the conflict {found}, not {expected}"));
            }
        }
        reported.keys().for_each(|key| self.complain(key, "has a conflict, but no crew wrote it".into()));

        read_rows(larch, &["export", "main"], span, |rows| {
            let entries = rows.map(|row| row?.into_entry());
            entries.process_results(|entries| self.compare_contents(entries, model, parts))
        })
    }

    /// A conflicted key may hold any of its sides.
    fn compare_contents(&mut self, held: impl Iterator<Item = Entry>, model: &Model, parts: &[Span]) {
        let expected = parts.iter().flat_map(|part| {
            model
                .source
                .base(part.base.clone())
                .merge_join_by(model.histories(part), |a, b| a.0[..].cmp(b.key))
        });
        let expected = expected.map(|either| match either {
            EitherOrBoth::Left((key, value)) => (key, vec![Some(value)]),
            EitherOrBoth::Right(edited) | EitherOrBoth::Both(_, edited) => {
                (edited.key.to_vec(), Vec::from_iter(edited.mainline()))
            }
        });
        for pair in held.merge_join_by(expected, |a, b| a.0.cmp(&b.0)) {
            self.keys += u64::from(pair.has_left());
            let (key, value, allowed) = match pair {
                EitherOrBoth::Both((key, value), (_, allowed)) => (key, Some(value), allowed),
                EitherOrBoth::Right((key, allowed)) => (key, None, allowed),
                EitherOrBoth::Left((key, value)) => match notes::recognise(&key, &value) {
                    Some(note) => {
                        self.notes.insert(note.to_owned());
                        continue;
                    }
                    None => (key, Some(value), vec![None]),
                },
            };
            if !allowed.contains(&value) {
                self.complain(&key, format!("holds {}, not {}", show([&value]), show(&allowed)));
            }
        }
    }

    fn complain(&mut self, key: &[u8], what: String) {
        if self.problems.len() < PROBLEMS_KEPT {
            self.problems.push(format!("{} {what}", key.escape_ascii()));
        }
    }
}

fn show<'a>(sides: impl IntoIterator<Item = &'a Option<Vec<u8>>>) -> String {
    let side = |side: &Option<Vec<u8>>| {
        side.as_ref().map_or("absent".into(), |value| value.escape_ascii().to_string())
    };
    format!("[{}]", sides.into_iter().map(side).join(" | "))
}

/// Streams the rows that a command prints for `span` through `read`.
fn read_rows<T>(
    larch: &Larch,
    arguments: &[&str],
    span: &Span,
    read: impl FnOnce(&mut dyn Iterator<Item = Result<Row>>) -> Result<T>,
) -> Result<T> {
    let mut command = larch.command(arguments);
    for (option, key) in [("--from", &span.from), ("--to", &span.to)] {
        command.args(key.iter().map(|key| format!("{option}={}", BASE64_STANDARD.encode(key))));
    }
    let mut child = command.arg("--base64").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let lines =
        BufReader::with_capacity(1 << 16, child.stdout.take().context("a child has no output")?).split(b'\n');
    let result = read(&mut lines.map(|line| Row::parse(&line?)));
    let Output { status, stderr, .. } = child.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&stderr);
    ensure!(
        status.success() || result.is_err(),
        "`larch {}` failed ({status}): {complaint}",
        arguments.join(" ")
    );
    result
}
