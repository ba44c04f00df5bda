//! Turns sorted records back into edits, one for each key.

use std::io;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use larch_tree::Edit;

use super::chunk::{DELETE, HEADER, INLINE, MARKED, Record};
use super::spill::Spill;
use crate::error::{EXAMPLES, excerpt};
use crate::{BadIds, Error, Lines, Marks, Result, Row};

type Rounds = Box<dyn Iterator<Item = io::Result<Vec<Bytes>>> + Send>;

/// What to do about several edits of one key.
pub(crate) enum Repeats {
    KeepFirst,
    KeepLast,
    /// Fail, adding the repeats to this report.
    Refuse(Box<BadIds>),
    /// For copies of an export that were joined: a row that is as it was exported gives way. Edits that differ go in
    /// this report, and it fails at the end.
    KeepEdited(Box<BadIds>),
}

/// Edits in strictly ascending order of key, ready for `Tree::apply`. It ends at its first error.
pub struct Sorted {
    rounds: Rounds,
    chunks: std::vec::IntoIter<Bytes>,
    chunk: Bytes,
    spill: Option<Arc<Spill>>,
    repeats: Repeats,
    /// The `crs` of a collection that named it only after its features.
    pub(crate) late_crs: Option<String>,
}

impl Sorted {
    pub(super) fn new(rounds: Rounds, spill: Option<Arc<Spill>>, repeats: Repeats) -> Sorted {
        Sorted { rounds, chunks: Vec::new().into_iter(), chunk: Bytes::new(), spill, repeats, late_crs: None }
    }

    /// The edits with their marks.
    pub fn rows(mut self) -> impl Iterator<Item = larch_tree::Result<Row>> + Send {
        std::iter::from_fn(move || self.next_row())
    }

    fn next_row(&mut self) -> Option<larch_tree::Result<Row>> {
        let row = self.next_kept().inspect_err(|_| {
            *self = Sorted::new(Box::new(std::iter::empty()), None, Repeats::KeepLast);
        });
        row.map_err(Into::into).transpose()
    }

    /// Reads to the end, and adds every repeated key to `report`.
    pub(crate) fn find_repeats(&mut self, report: &mut BadIds) -> Result<()> {
        while let Some(first) = self.take(None)? {
            self.report_repeats(Record(&first), report)?;
        }
        Ok(())
    }

    fn report_repeats(&mut self, first: Record, report: &mut BadIds) -> Result<()> {
        let mut lines = Lines::default();
        lines.add(first.row());
        while let Some(repeat) = self.take(Some(first.key()))? {
            lines.add(Record(&repeat).row());
        }
        if lines.count > 1 {
            note_repeat(report, first.key(), lines);
        }
        Ok(())
    }

    fn peek(&mut self) -> Result<Option<Record<'_>>> {
        while self.chunk.is_empty() {
            if let Some(chunk) = self.chunks.next() {
                self.chunk = chunk;
            } else if let Some(round) = self.rounds.next() {
                self.chunks = round.map_err(Error::Spill)?.into_iter();
            } else {
                return Ok(None);
            }
        }
        Ok(Record::first(&self.chunk))
    }

    /// The next record, unless `key` is given and it has another.
    fn take(&mut self, key: Option<&[u8]>) -> Result<Option<Bytes>> {
        let wanted = self.peek()?.filter(|record| key.is_none_or(|key| key == record.key()));
        Ok(wanted.map(|record| record.0.len()).map(|length| self.chunk.split_to(length)))
    }

    fn next_kept(&mut self) -> Result<Option<Row>> {
        let Some(mut kept) = self.take(None)? else {
            return match &self.repeats {
                Repeats::KeepEdited(report) if report.repeated_count > 0 => Err(Error::Ids(report.clone())),
                _ => Ok(None),
            };
        };
        while self.peek()?.is_some_and(|next| next.key() == Record(&kept).key()) {
            match &self.repeats {
                Repeats::KeepFirst => _ = self.take(None)?,
                Repeats::KeepLast => kept = self.take(None)?.unwrap_or(kept),
                Repeats::KeepEdited(_) => return self.edited_among(kept).map(Some),
                Repeats::Refuse(report) => {
                    let mut report = report.clone();
                    self.report_repeats(Record(&kept), &mut report)?;
                    self.find_repeats(&mut report)?;
                    return Err(Error::Ids(report));
                }
            }
        }
        self.unpack(kept).map(Some)
    }

    /// Chooses among `first` and the records of its key that follow.
    fn edited_among(&mut self, first: Bytes) -> Result<Row> {
        let (mut line, mut kept, mut clashing) =
            (Record(&first).row(), self.unpack(first)?, Lines::default());
        while let Some(next) = self.take(Some(&kept.edit.key))? {
            let (next_line, next) = (Record(&next).row(), self.unpack(next)?);
            if kept.is_as_exported() {
                (line, kept) = (next_line, next);
            } else if !next.is_as_exported() && next.edit != kept.edit {
                if clashing.count == 0 {
                    clashing.add(line);
                }
                clashing.add(next_line);
            }
        }
        if let (Repeats::KeepEdited(report), 1..) = (&mut self.repeats, clashing.count) {
            note_repeat(report, &kept.edit.key, clashing);
        }
        Ok(kept)
    }

    fn unpack(&self, mut record: Bytes) -> Result<Row> {
        let (kind, key_length) = (Record(&record).kind(), Record(&record).key().len());
        let row = Record(&record).row();
        record.advance(HEADER);
        let key = record.split_to(key_length);
        let marks_length = if kind & MARKED == 0 { 0 } else { record.get_u16_le() };
        let marks = Marks::decode(row, &record[..marks_length.into()]);
        record.advance(marks_length.into());
        let value = match (kind & !MARKED, &self.spill) {
            (DELETE, _) => None,
            (INLINE, _) => Some(record),
            (_, Some(spill)) => {
                let (at, length) = (record.get_u64_le(), record.get_u32_le());
                Some(spill.take_value(at, length as usize).map_err(Error::Spill)?)
            }
            (_, None) => unreachable!("a value is kept apart only in the spill file"),
        };
        let value = match (&self.late_crs, value) {
            (Some(crs), Some(feature)) => Some(crate::crs::assign(&feature, crs).unwrap_or(feature)),
            (_, value) => value,
        };
        Ok(Row { edit: Edit { key, value }, marks })
    }
}

fn note_repeat(report: &mut BadIds, key: &[u8], lines: Lines) {
    report.repeated_count += 1;
    if report.repeated.len() < EXAMPLES {
        report.repeated.push((excerpt(key), lines));
    }
}

impl Iterator for Sorted {
    type Item = larch_tree::Result<Edit>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.next_row()?.map(|row| row.edit))
    }
}
