//! Which check-ins a branch has saved. One that is cut short cannot tell its file, and none can tell a copy of it.

use std::collections::{BTreeSet, VecDeque};

use larch_formats::feature::Record;
use larch_formats::short_hash;
use larch_geopackage::{Edit, Edits, Token};
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::encoding::encode;
use crate::tables::{CHECKINS, plain_record};

const MOST_KEPT: usize = 1000;
const MOST_CELLS: usize = 8000;

/// A digest of one field's change.
type Cell = [u8; 4];

#[derive(Clone, Serialize, Deserialize)]
struct Receipt {
    token: Token,
    /// See [`Edits::file`].
    file: Token,
    /// `None` stands for any, where they were too many to keep.
    cells: Option<Vec<Cell>>,
}

/// Newest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Receipts(VecDeque<Receipt>);
plain_record!(Receipts);

impl Receipts {
    pub fn of(session: &Session, branch: &str) -> Result<Receipts> {
        Ok(CHECKINS.get(session, &branch.into())?.unwrap_or_default())
    }

    pub fn has(&self, token: Token) -> bool {
        self.0.iter().any(|receipt| receipt.token == token)
    }

    /// Tells the edits that a copy of this file may have saved already, in whole or in part.
    pub fn repeats_in(&self, edits: &Edits) -> impl Fn(&Edit) -> bool {
        let of_copies = self.0.iter().filter(|receipt| receipt.file == edits.file);
        let saved: Option<Vec<_>> = of_copies.map(|receipt| receipt.cells.as_ref()).collect();
        let saved = saved.map(|lists| BTreeSet::from_iter(lists.into_iter().flatten()));
        move |edit| {
            saved
                .as_ref()
                .is_none_or(|saved| !saved.is_empty() && cells(edit).iter().any(|it| saved.contains(it)))
        }
    }

    pub fn add(mut self, batch: &mut Batch, branch: &str, token: Token, edits: &Edits) {
        let cells = Some(edits.edits.iter().flat_map(cells).take(MOST_CELLS + 1).collect());
        self.0.push_front(Receipt { token, file: edits.file, cells });
        self.0.truncate(MOST_KEPT);
        let mut room = MOST_CELLS;
        for Receipt { cells, .. } in &mut self.0 {
            cells.take_if(|cells| cells.len() > room);
            room -= cells.as_ref().map_or(0, Vec::len);
        }
        CHECKINS.set(batch, &branch.into(), &self);
    }
}

fn cells(Edit { key, base, edited, .. }: &Edit) -> Vec<Cell> {
    let [Some(old), Some(new)] =
        [base, edited].map(|value| Some(Record::parse(value.as_ref()?)?.into_cells()))
    else {
        return vec![short_hash(key.as_bytes())];
    };
    let changed = new.iter().filter(|(name, json)| old.get(*name) != Some(json));
    changed.map(|cell| short_hash(&encode(&(key, cell)))).collect()
}
