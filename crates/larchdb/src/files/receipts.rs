//! What the imports of each export have brought to a branch.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_formats::fit::Receipt;
use larch_formats::{ExportId, Sorted};
use larch_store::{Batch, Session};
use larch_tree::Tree;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::encoding::decode;
use crate::history::Stored;
use crate::replica::HeadEdit;
use crate::tables::IMPORTS;

const MOST_IMPORTS: usize = 1000;

/// One import of an export.
#[derive(Clone, Serialize, Deserialize)]
pub struct Returned {
    export: String,
    branch: String,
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
}

impl Receipts {
    pub fn find(session: &Session, export: ExportId, branch: &str) -> Result<Receipts> {
        let (export, mut found) = (export.to_string(), Receipts::default());
        for item in IMPORTS.all(session).filter_ok(|(_, it)| it.export == export && it.branch == branch) {
            match item?.1 {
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

    pub fn get(&self, session: &Session, key: &[u8]) -> Result<Receipt> {
        self.standing.get(session, key)?.map_or(Ok(Receipt::default()), |receipt| decode(&receipt))
    }

    /// Whether an import that wrote `key` was undone. Its commit may remain.
    pub fn was_undone(&self, session: &Session, key: &[u8]) -> Result<bool> {
        let found = self.undone.iter().map(|tree| tree.get_unloaded(session, key));
        Ok(found.process_results(|mut found| found.any(|receipt| receipt.is_some()))?)
    }

    /// These, with newer ones for some keys.
    pub fn with(&self, session: &Session, newer: Sorted) -> Result<Tree> {
        Ok(self.standing.apply(session, newer)?)
    }
}

/// Stores the receipts of the import that `edit` has just saved.
pub fn store(edit: &mut HeadEdit, branch: &str, newer: Vec<(ExportId, Tree)>) -> Result<()> {
    let all: Vec<_> = IMPORTS.all(&edit.session).try_collect()?;
    let (first, move_number) =
        (all.last().map_or(0, |(number, _)| number + 1), edit.head.moves.checked_sub(1));
    // Those that a later one repeats are only for undo, so they go first.
    let mut seen = BTreeSet::new();
    let (latest, repeated): (Vec<_>, Vec<_>) =
        all.iter().rev().partition(|(_, it)| !it.is_undone && seen.insert((&it.export, &it.branch)));
    for (number, _) in latest.into_iter().chain(repeated).skip(MOST_IMPORTS.saturating_sub(newer.len())) {
        IMPORTS.remove(&mut edit.batch, number);
    }
    for (number, (export, receipts)) in (first..).zip(newer) {
        let returned = Returned {
            export: export.to_string(),
            branch: branch.into(),
            move_number,
            is_undone: false,
            receipts,
        };
        IMPORTS.set(&mut edit.batch, &number, &returned);
    }
    Ok(())
}

/// Once an import is undone, the same file brings its edits again.
pub fn forget_move(session: &Session, batch: &mut Batch, branch: &str, move_number: u64) -> Result<()> {
    for item in
        IMPORTS.all(session).filter_ok(|(_, it)| it.branch == branch && it.move_number == Some(move_number))
    {
        let (number, returned) = item?;
        IMPORTS.set(batch, &number, &Returned { is_undone: true, ..returned });
    }
    Ok(())
}

/// A new branch has what was imported into the branch that it is made from, and nothing of an earlier namesake's.
pub fn start_branch(session: &Session, batch: &mut Batch, name: &str, source: &str) -> Result<()> {
    let all: Vec<_> = IMPORTS.all(session).try_collect()?;
    all.iter().filter(|(_, it)| it.branch == name).for_each(|(number, _)| IMPORTS.remove(batch, number));
    let inherited = all.iter().rev().map(|(_, it)| it).filter(|it| it.branch == source && !it.is_undone);
    for (number, returned) in
        (all.last().map_or(0, |(number, _)| number + 1)..).zip(inherited.unique_by(|it| &it.export))
    {
        IMPORTS.set(batch, &number, &Returned { branch: name.into(), move_number: None, ..returned.clone() });
    }
    Ok(())
}
