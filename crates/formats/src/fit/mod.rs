//! Fits the rows of a table to the records that are stored already.
//!
//! A table has only text. Taken as it is, the export of JSON records would come back with every number a
//! string and every feature flat. So a cell that still shows what is stored changes nothing, and a new
//! cell takes the type of its field.

mod kind;
mod row;

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{Edit, Result};
use rayon::prelude::*;

use crate::Error;
use crate::error::excerpt;
use row::{Row, Shape};

const BATCH_ROWS: usize = 4096;
const BATCH_BYTES: usize = 8 << 20;
/// Below this, threads cost more than they save.
const PARALLEL_ROWS: usize = 256;

/// Says that an import's edits are rows of a table, and how to read them.
#[derive(Clone, Debug)]
pub struct Table {
    pub(crate) key_field: String,
}

impl Table {
    /// Gives `rows` the types and the shape of the values that `stored` finds for their keys.
    ///
    /// Rows that change nothing are left out, unless the result `replaces` all that is stored. Do not drain
    /// it from inside rayon's pool.
    pub fn fit(
        self,
        mut rows: impl Iterator<Item = Result<Edit>>,
        stored: impl Fn(&[u8]) -> Result<Option<Bytes>> + Sync,
        replaces: bool,
    ) -> impl Iterator<Item = Result<Edit>> {
        let mut fitter = Fitter { table: self, stored, replaces, shape: Shape::default() };
        let batches = std::iter::from_fn(move || {
            let mut bytes = 0;
            let has_room = |row: &Result<Edit>| {
                bytes += row.as_ref().map_or(BATCH_BYTES, |row| row.value.as_ref().map_or(0, Bytes::len));
                bytes < BATCH_BYTES
            };
            let batch: Vec<_> = rows.by_ref().take(BATCH_ROWS).take_while_inclusive(has_room).collect();
            (!batch.is_empty()).then(|| fitter.fit(&batch.into_iter().collect::<Result<Vec<_>>>()?))
        });
        batches.flatten_ok()
    }
}

struct Fitter<F> {
    table: Table,
    stored: F,
    replaces: bool,
    /// What the records met so far have in common.
    shape: Shape,
}

impl<F: Fn(&[u8]) -> Result<Option<Bytes>> + Sync> Fitter<F> {
    /// Stored values are looked up twice, since a batch of them may not fit in memory.
    fn fit(&mut self, batch: &[Edit]) -> Result<Vec<Edit>> {
        for shape in in_parts(batch, |part| self.survey(part))? {
            self.shape.join(shape);
        }
        let fit_part =
            |part: &[Edit]| part.iter().filter_map(|edit| self.fit_row(edit).transpose()).collect();
        Ok(in_parts::<Vec<_>>(batch, fit_part)?.into_iter().flatten().collect())
    }

    fn survey(&self, edits: &[Edit]) -> Result<Shape> {
        let (mut shape, mut has_met_equal) = (Shape::default(), false);
        for edit in edits {
            let Some(old) = (self.stored)(&edit.key)? else { continue };
            // Every record that equals its row has the same fields, all of them text.
            if edit.value.as_ref() != Some(&old) || !std::mem::replace(&mut has_met_equal, true) {
                self.row(edit)?.survey(&old, &mut shape);
            }
        }
        Ok(shape)
    }

    fn fit_row(&self, edit: &Edit) -> Result<Option<Edit>> {
        let old = (self.stored)(&edit.key)?;
        let value = if old == edit.value || !self.shape.is_known() {
            edit.value.clone()
        } else {
            let fitted = self.row(edit)?.fit(old.as_ref(), &self.shape, self.replaces);
            Some(fitted.map_err(|problem| refuse(edit, problem))?)
        };
        Ok((self.replaces || value != old).then(|| Edit { key: edit.key.clone(), value }))
    }

    fn row<'a>(&'a self, edit: &'a Edit) -> Result<Row<'a>> {
        let value = edit.value.as_ref().ok_or_else(|| refuse(edit, "it is no row"))?;
        Row::parse(value, &self.table.key_field).map_err(|problem| refuse(edit, problem))
    }
}

fn in_parts<T: Send>(batch: &[Edit], work: impl Fn(&[Edit]) -> Result<T> + Sync + Send) -> Result<Vec<T>> {
    if batch.len() <= PARALLEL_ROWS {
        return Ok(vec![work(batch)?]);
    }
    batch.par_chunks(PARALLEL_ROWS / 2).map(work).collect()
}

fn refuse(edit: &Edit, problem: impl std::fmt::Display) -> larch_tree::Error {
    Error::File(format!("the record {:?}: {problem}", excerpt(&edit.key))).into()
}
