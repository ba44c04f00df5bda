//! Judges a batch of rows on all cores, in bounded memory.

use std::path::Path;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::fit::{Overlay, Shape};
use larch_formats::{Sorted, Sorter};
use larch_history::BranchHead;

use super::outcome::{Judge, Outcome};
use super::past::{Past, Writer};
use super::rows::{Row, batches, in_parts, keys_of, rows_of};
use crate::Result;

/// So many records on each side of a key show what its table is like.
const NEIGHBOURS: usize = 64;
/// A small row can edit a large record. Past this much, a part's rows wait until their turn to be saved.
const PART_BYTES: usize = 1 << 20;

/// Gives the rows of a file their outcomes, in order.
pub struct Judging<'a, B> {
    pub judge: Judge<'a>,
    branch: (&'a str, &'a BranchHead),
    batches: B,
    /// Read when a row first needs it.
    past: Option<Past>,
    waiting: std::vec::IntoIter<Waiting>,
}

struct Waiting {
    row: Row,
    outcome: Option<Outcome>,
    writers: Vec<Writer>,
}

impl<'a, B: Iterator<Item = Result<Vec<Row>>>> Judging<'a, B> {
    pub fn new(judge: Judge<'a>, branch: (&'a str, &'a BranchHead), batches: B) -> Self {
        Judging { judge, branch, batches, past: None, waiting: Vec::new().into_iter() }
    }

    pub fn next(&mut self) -> Result<Option<(Row, Outcome)>> {
        if self.waiting.len() == 0
            && let Some(batch) = self.batches.next()
        {
            self.waiting = self.start(batch?)?.into_iter();
        }
        let Some(Waiting { row, outcome, writers }) = self.waiting.next() else { return Ok(None) };
        let Judge { session, version, .. } = self.judge;
        let history = self.past.as_ref().map(|past| (past, &writers[..]));
        let has_past = history.is_some() && !writers.is_empty();
        let outcome = match outcome {
            Some(outcome) if !outcome.needs_past || !has_past => outcome,
            _ => self.judge.outcome(&row, &version.state(session, &row.edit.key)?, history)?,
        };
        Ok(Some((row, outcome)))
    }

    fn start(&mut self, batch: Vec<Row>) -> Result<Vec<Waiting>> {
        let judge = &self.judge;
        let outcomes = in_parts(&batch, |part| judge_part(judge, part))?.into_iter().flatten();
        let waiting = batch.into_iter().zip(outcomes).map(|(row, outcome)| Waiting {
            row,
            outcome,
            writers: Vec::new(),
        });
        let mut waiting = waiting.collect_vec();
        let asking = waiting
            .iter_mut()
            .filter(|it| it.outcome.as_ref().is_none_or(|outcome| outcome.needs_past))
            .collect_vec();
        if !asking.is_empty() && judge.needs_proof() {
            let past =
                self.past.take().map_or_else(|| Past::of(judge.session, self.branch, judge.origins), Ok)?;
            let keys = asking.iter().map(|it| it.row.edit.key.clone()).collect_vec();
            let writers = self.past.insert(past).writers(judge.session, &keys)?;
            asking.into_iter().zip(writers).for_each(|(waiting, writers)| waiting.writers = writers);
        }
        Ok(waiting)
    }
}

fn judge_part(judge: &Judge, part: &[Row]) -> Result<Vec<Option<Outcome>>> {
    let (mut outcomes, mut bytes) = (Vec::new(), 0);
    for (row, state) in part.iter().zip(judge.version.states(judge.session, &keys_of(part))?) {
        let outcome = judge.outcome(row, &state?, None)?;
        bytes += outcome.write.iter().chain(&outcome.made_from).flatten().map(Bytes::len).sum::<usize>();
        if bytes > PART_BYTES {
            break;
        }
        outcomes.push(Some(outcome));
    }
    outcomes.resize_with(part.len(), || None);
    Ok(outcomes)
}

/// Learns the shape of the file's table, and gives its rows back afresh. A column may first have a value in the last
/// of them, so none can be judged before.
pub fn learn_shape(judge: &mut Judge, edits: Sorted, spill_dir: &Path) -> Result<Sorted> {
    let Some(overlay) = judge.overlay else { return Ok(edits) };
    let mut sorter = Sorter::new(spill_dir);
    for batch in batches(rows_of(edits)) {
        let batch = batch?;
        for shape in in_parts(&batch, |part| survey(judge, part, overlay))? {
            judge.shape.join(shape);
        }
        for Row { edit, marks, .. } in batch {
            sorter.push_row(larch_formats::Row { edit, marks })?;
        }
    }
    Ok(sorter.finish()?)
}

fn survey(judge: &Judge, rows: &[Row], overlay: &Overlay) -> Result<Shape> {
    let (session, contents) = (judge.session, judge.version.contents);
    let (mut shape, mut first_edited) = (Shape::default(), None);
    for row in rows {
        let stored = contents.get(session, &row.edit.key)?;
        stored.iter().for_each(|value| shape.add(value));
        if stored != row.edit.value {
            // The record that was exported may be the last of its kind.
            let shown = judge.origin_of(row).and_then(|(_, origin)| origin.shown.as_ref());
            let exported = shown.map(|it| it.get(session, &row.edit.key)).transpose()?.flatten();
            exported.iter().filter(|it| Some(*it) != stored.as_ref()).for_each(|value| shape.add(value));
            first_edited.get_or_insert(&row.edit.key);
        }
    }
    first_edited.map_or(Ok(()), |key| judge.learn_around(key, NEIGHBOURS, overlay, &mut shape))?;
    Ok(shape)
}
