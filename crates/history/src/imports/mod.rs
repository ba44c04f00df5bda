//! What the imports of each export have brought to a branch. `files` judges rows by this record, and saving, sealing and
//! undoing keep it true.

mod cells;
mod heard;
mod notices;
mod sketch;

use std::collections::BTreeSet;
use std::fmt::Display;

use bytes::Bytes;
pub use cells::ImportedCells;
pub use heard::HeardImports;
use itertools::Itertools;
use larch_formats::ExportId;
use larch_formats::fit::Receipt;
use larch_records::encoding::decode;
use larch_store::{Batch, Session};
use larch_tree::{Edit, KeyRange, Tree};
pub use notices::{Named, Notice, Waiting};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::tables::{BRANCHES, IMPORTS, NOTICES, Stored};

crate::tables::own_tables!();

/// For each branch.
const MOST_IMPORTS: usize = 1000;
/// No branch can have this name.
const OF_DELETED: &str = "crew/";

/// A branch, and the number of one of its imports.
pub type Place = (String, u64);

/// One import of an export, or one check-in of a working copy.
#[derive(Clone, Serialize, Deserialize)]
pub struct Returned {
    export: String,
    /// The move that saved it. One that changed nothing has that of the move before, which may have made its edits.
    move_number: Option<u64>,
    is_undone: bool,
    /// A [`Receipt`] for each key, with those of the export's earlier imports.
    #[serde(skip)]
    receipts: Tree,
}

impl Stored for Returned {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.receipts]
    }
}

/// The receipts of one export on one branch.
#[derive(Default)]
pub struct Receipts {
    standing: Tree,
    undone: Vec<Tree>,
    /// The [digests](Notice::digest) of all that it has had.
    digests: BTreeSet<[u8; 4]>,
}

impl Receipts {
    /// Whether the file has come back to this branch at all.
    pub fn exist(&self) -> bool {
        !self.digests.is_empty()
    }

    pub fn undone_count(&self) -> usize {
        self.undone.len()
    }

    /// Whether the notice is of one of this branch's own imports.
    pub fn include(&self, notice: &Notice) -> bool {
        self.digests.contains(&notice.receipts)
    }

    pub fn get(&self, session: &Session, key: &[u8]) -> Result<Receipt> {
        self.standing.get(session, key)?.map_or(Ok(Receipt::default()), |receipt| decode(&receipt))
    }

    pub fn keys(&self, session: &Session) -> impl Iterator<Item = Result<Bytes>> {
        self.standing.range(session, KeyRange::ALL).map(|entry| Ok(entry?.0))
    }

    /// Whether an import that wrote `key` was undone. Its commit may remain.
    pub fn was_undone(&self, session: &Session, key: &[u8]) -> Result<bool> {
        let found = self.undone.iter().map(|tree| tree.get_unloaded(session, key));
        Ok(found.process_results(|mut found| found.any(|receipt| receipt.is_some()))?)
    }

    /// These, with newer ones for some keys.
    pub fn with(
        &self,
        session: &Session,
        newer: impl IntoIterator<Item = larch_tree::Result<Edit>>,
    ) -> Result<Tree> {
        Ok(self.standing.apply(session, newer)?)
    }
}

/// One branch's receipts, and its notices that no commit has carried. Only the holder of its lock writes them.
pub struct Imports<'a> {
    session: &'a Session,
    branch: &'a str,
}

impl<'a> Imports<'a> {
    pub fn of(session: &'a Session, branch: &'a str) -> Imports<'a> {
        Imports { session, branch }
    }

    /// Oldest first.
    fn all(&self) -> Result<Vec<(Place, Returned)>> {
        IMPORTS.starting_with(self.session, &[self.branch.as_bytes(), &[0]].concat()).collect()
    }

    pub fn receipts(&self, export: impl Display) -> Result<Receipts> {
        let (export, mut found) = (export.to_string(), Receipts::default());
        for (_, returned) in self.all()?.into_iter().filter(|(_, it)| it.export == export) {
            found.digests.insert(Notice::digest(returned.receipts));
            match returned {
                Returned { is_undone: true, receipts, .. } => found.undone.push(receipts),
                Returned { receipts, .. } => found.standing = receipts,
            }
        }
        Ok(found)
    }

    /// Whether the export has come back to any branch.
    pub fn exist(session: &Session, export: ExportId) -> Result<bool> {
        let export = export.to_string();
        IMPORTS.all(session).process_results(|mut all| all.any(|(_, it)| it.export == export))
    }

    /// Stores the receipts of an import after which the branch has made so many `moves`.
    pub fn record(&self, batch: &mut Batch, moves: u64, newer: Vec<(impl Display, Tree)>) -> Result<()> {
        let (all, move_number) = (self.all()?, moves.checked_sub(1));
        // Those that a later one repeats are only for undo, so they go first.
        let mut seen = BTreeSet::new();
        let (latest, repeated): (Vec<_>, Vec<_>) =
            all.iter().rev().partition(|(_, it)| !it.is_undone && seen.insert(&it.export));
        for (place, _) in latest.into_iter().chain(repeated).skip(MOST_IMPORTS.saturating_sub(newer.len())) {
            IMPORTS.remove(batch, place);
        }
        let mut notices = Vec::new();
        for (number, (export, receipts)) in (next_number(&all)..).zip(newer) {
            notices.push(Notice::of(self.session, &export, receipts)?);
            let returned = Returned { export: export.to_string(), move_number, is_undone: false, receipts };
            IMPORTS.set(batch, &(self.branch.into(), number), &returned);
        }
        self.change_notices(batch, |waiting| waiting.post(move_number, notices))
    }

    /// Once an import is undone, the same file brings its edits again.
    pub fn forget_move(&self, batch: &mut Batch, move_number: u64) -> Result<()> {
        for (place, returned) in self.all()? {
            if returned.move_number == Some(move_number) {
                IMPORTS.set(batch, &place, &Returned { is_undone: true, ..returned });
            }
        }
        self.change_notices(batch, |waiting| waiting.forget_move(move_number))
    }

    /// The [`Summary::imports`](super::Summary::imports) of the branch's next commit, in at most `room` bytes.
    pub fn take_notices(&self, batch: &mut Batch, room: usize) -> Result<Option<String>> {
        self.change_notices(batch, |waiting| self.with_sketches(waiting).take(room))
    }

    /// Whether one more notice might not fit in the next commit with its keys.
    pub fn fill_a_commit(&self) -> Result<bool> {
        Ok(self.with_sketches(&mut self.waiting_notices()?).fill(super::Summary::room_for_imports("")))
    }

    fn with_sketches<'w>(&self, waiting: &'w mut Waiting) -> &'w mut Waiting {
        let receipts = || Ok(self.all()?.into_iter().map(|(_, it)| (it.export, it.receipts)).collect());
        // Damaged receipts must not stop a commit, and a notice with no sketch is always safe.
        _ = waiting.sketch(self.session, receipts);
        waiting
    }

    pub fn waiting_notices(&self) -> Result<Waiting> {
        Ok(NOTICES.get(self.session, &self.branch.into())?.unwrap_or_default())
    }

    fn change_notices<T>(&self, batch: &mut Batch, change: impl FnOnce(&mut Waiting) -> T) -> Result<T> {
        let mut waiting = self.waiting_notices()?;
        let (had_any, result) = (!waiting.is_empty(), change(&mut waiting));
        if !waiting.is_empty() {
            NOTICES.set(batch, &self.branch.into(), &waiting);
        } else if had_any {
            NOTICES.remove(batch, &self.branch.into());
        }
        Ok(result)
    }

    /// A new branch has what was imported into the branch that it is made from, and nothing of an earlier namesake's.
    pub fn start_from(&self, batch: &mut Batch, source: &str) -> Result<()> {
        NOTICES.remove(batch, &self.branch.into());
        let earlier = self.all()?;
        earlier.iter().for_each(|(place, _)| IMPORTS.remove(batch, place));
        for ((_, number), returned) in Imports::of(self.session, source).all()? {
            let place = (self.branch.into(), next_number(&earlier) + number);
            IMPORTS.set(batch, &place, &Returned { move_number: None, ..returned });
        }
        Ok(())
    }

    /// The work of a branch that is deleted may have been merged or picked, so its own receipts stay for
    /// [`ImportedCells`].
    pub fn end(&self, batch: &mut Batch) -> Result<()> {
        let first = next_number(&Imports::of(self.session, OF_DELETED).all()?);
        let own = self.all()?.into_iter().filter(|(_, it)| it.move_number.is_some() && !it.is_undone);
        for (number, (_, returned)) in (first..).zip(own) {
            IMPORTS.set(batch, &(OF_DELETED.into(), number), &returned);
            if let Some(oldest) = number.checked_sub(MOST_IMPORTS as u64) {
                IMPORTS.remove(batch, &(OF_DELETED.into(), oldest));
            }
        }
        Ok(())
    }

    /// Removes the imports of branches that have been deleted.
    pub fn trim(session: &Session, batch: &mut Batch) -> Result<()> {
        for place in IMPORTS.keys(session)? {
            if place.0 != OF_DELETED && !BRANCHES.has(session, &place.0)? {
                IMPORTS.expect_unchanged(batch, session, &place)?;
                IMPORTS.remove(batch, &place);
            }
        }
        Ok(())
    }
}

fn next_number(imports: &[(Place, Returned)]) -> u64 {
    imports.last().map_or(0, |((_, number), _)| number + 1)
}
