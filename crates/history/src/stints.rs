//! Rule 4, which keeps a copy of a disk from undoing what its original did later, and the other way round.
//!
//! A *stint* is what a branch does between two commits, and every commit describes its own. Two commits of one stint
//! are *twins*: the disk was copied in the middle of it. Depots compare them in [`Forks`](super::Forks).

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_records::encoding::digest;
use larch_records::streams::batches;
use larch_tree::{Hash, Nodes};
use serde::{Deserialize, Serialize};

use super::index::{Fingerprint, fingerprint};
use super::rules::Rule;
use super::settle::returns_a_field;
use super::{BranchHead, Commit, CommitId, Update, Version, plain_record};
use crate::Result;

plain_record!(Stint, Word);

/// A longer list stands for every key.
const MOST_RETURNED: usize = 2048;
/// So many fit in a commit's rules, beside the longest list of keys.
pub const MOST_WORDS: usize = 512;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stint {
    pub id: [u8; 8],
    /// The keys in which a save took some field back to what the stint began with. `None` is every key.
    returned: Option<BTreeSet<Fingerprint>>,
    pub words: BTreeMap<CommitId, Word>,
}

/// What a commit says of an earlier one by the same author.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Word {
    /// Its merge into the default branch was undone. Only a copy of the disk can still send it.
    Unmerged,
    /// It has been merged again since.
    Remerged,
    /// It is merged on a copy, which cannot tell whether its original took it back.
    Doubted,
}

impl Rule for Stint {
    const TAG: u32 = 4;
}

impl Stint {
    /// One that begins at `head`. Its place in history is in its id, so a poor source of randomness makes no false twins.
    pub fn new(random: [u8; 32], branch: &str, head: &BranchHead) -> Stint {
        Stint::named(digest("larch new stint", &(random, branch, head.mainline.ledger.hash(), &head.tips)))
    }

    fn named(hash: Hash) -> Stint {
        let id = hash.0.first_chunk().copied().unwrap_or_default();
        Stint { id, returned: Some(BTreeSet::new()), words: BTreeMap::new() }
    }

    /// One that an earlier release began. Only its place in history tells its twins, and any key may have been returned.
    pub fn unrecorded(author: &str, branch: &str, ledger: Hash, parents: &[CommitId]) -> Stint {
        Stint::named(digest("larch stint", &(author, branch, ledger, parents))).with_every_key()
    }

    pub fn of(Commit { summary, ledger, parents, rules, .. }: &Commit) -> Result<Stint> {
        let unrecorded = || Stint::unrecorded(&summary.author, &summary.branch, *ledger, parents);
        Ok(rules.get()?.unwrap_or_else(unrecorded))
    }

    pub fn with_every_key(self) -> Stint {
        Stint { returned: None, ..self }
    }

    pub fn has_returned_nothing(&self) -> bool {
        self.returned.as_ref().is_some_and(BTreeSet::is_empty)
    }

    pub fn is_twin_of(&self, other: &Stint) -> bool {
        self.id == other.id
    }

    /// `None` is every key.
    pub(super) fn returned(&self) -> Option<&BTreeSet<Fingerprint>> {
        self.returned.as_ref()
    }

    pub fn has_returned_any(&self) -> bool {
        self.returned().is_none_or(|keys| !keys.is_empty())
    }

    /// Notes the keys that `save` takes back towards `start`, the version that the stint began with.
    pub fn note(
        &mut self,
        nodes: &dyn Nodes,
        start: Version,
        save: impl Iterator<Item = Result<Update>>,
    ) -> Result<()> {
        let mut batches = batches(save, Update::weight);
        while let Some(returned) = self.returned.as_mut()
            && let Some(batch) = batches.next().transpose()?
        {
            let keys = batch.iter().map(|update| update.key.clone()).collect_vec();
            for (Update { key, old, new }, first) in batch.into_iter().zip(start.states(nodes, &keys)?) {
                let net = Update { key, old: first?, new };
                if old != net.old && (net.old == net.new || returns_a_field(&old, &net)) {
                    returned.insert(fingerprint(&net.key));
                }
            }
            self.returned.take_if(|returned| returned.len() > MOST_RETURNED);
        }
        Ok(())
    }
}
