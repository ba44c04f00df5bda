//! Which cells came from files.
//!
//! A put-back leaves no write, but a file can bring the same edit again on another replica. So the correction of an
//! imported cell is always an ordinary write, with which that edit then conflicts.

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::fit::Receipt;
use larch_records::encoding::decode;
use larch_records::streams::batches;
use larch_store::Session;
use larch_tree::Tree;

use crate::tables::IMPORTS;
use crate::{BranchHead, Error, Result, Update};

/// The receipts of every branch, since a merge or a cherry-pick can bring its work to any other.
pub struct ImportedCells<'a> {
    session: &'a Session,
    receipts: Vec<Tree>,
}

impl<'a> ImportedCells<'a> {
    pub fn read(session: &'a Session) -> Result<ImportedCells<'a>> {
        let standing = IMPORTS.all(session).filter_ok(|(_, it)| !it.is_undone).map_ok(|(_, it)| it.receipts);
        let receipts = standing.process_results(|all| all.unique_by(Tree::hash).collect())?;
        Ok(ImportedCells { session, receipts })
    }

    /// Whether a save, whose keys ascend, changes an imported cell of `head` that is in no commit yet.
    pub fn are_corrected_by(
        session: &Session,
        head: &BranchHead,
        save: impl Iterator<Item = Result<Update>>,
    ) -> Result<bool> {
        if !head.has_saves() || IMPORTS.all(session).next().is_none() {
            return Ok(false);
        }
        for batch in batches(save, Update::weight) {
            let (batch, mut unsealed) = (batch?, Vec::new());
            let keys = keys_of(&batch);
            for (update, sealed) in batch.into_iter().zip(head.sealed.states(session, &keys)?) {
                if update.old != sealed? && update.old != update.new {
                    unsealed.push(update);
                }
            }
            let is_corrected = |at: usize, receipt: &Receipt| {
                receipt.brought(unsealed[at].old.value(), unsealed[at].new.value())
            };
            if !unsealed.is_empty() && ImportedCells::read(session)?.any(&keys_of(&unsealed), is_corrected)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether any cell of `key` was imported.
    pub fn include(&self, key: &Bytes) -> Result<bool> {
        self.any(std::slice::from_ref(key), |_, _| true)
    }

    /// Whether a write of `key` from `old` to `new` brought an imported cell.
    pub fn were_brought_by(&self, key: &Bytes, old: Option<&Bytes>, new: Option<&Bytes>) -> Result<bool> {
        self.any(std::slice::from_ref(key), |_, receipt| receipt.brought(new, old))
    }

    /// Whether `test` holds for a receipt of one of the keys, whose index it is given.
    fn any(&self, sorted_keys: &[Bytes], test: impl Fn(usize, &Receipt) -> bool) -> Result<bool> {
        for tree in &self.receipts {
            let receipts = match tree.get_many(self.session, sorted_keys).map_err(Error::from) {
                // Damaged receipts must not stop a save, and an ordinary write is always safe.
                Err(error) if error.is_on_this_disk() => return Ok(true),
                receipts => receipts?,
            };
            for (at, receipt) in receipts.iter().enumerate() {
                if let Some(receipt) = receipt
                    && test(at, &decode(receipt)?)
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

fn keys_of(updates: &[Update]) -> Vec<Bytes> {
    updates.iter().map(|update| update.key.clone()).collect()
}
