//! The states that a branch's pending commits have replaced. Only a save that returns to one of them can be a
//! put-back, so a seal looks here, and need not search every pending commit.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::Hash;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::branch::beyond;
use super::{BranchHead, CommitId, Sameness, Sight, State, Update, plain_record};
use crate::Result;

/// The record is rewritten whole, so it takes in commits this many at a time.
const COMMITS_PER_WRITE: usize = 16;
/// Searching a commit with more edits is quicker than reading their fingerprints.
const MOST_EDITS: u64 = 2000;

type Fingerprint = [u8; 4];

/// Covers `tips` and those of their ancestors that `ledger` lacks. It may hold other states too.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct FormerStates {
    ledger: Option<Hash>,
    tips: Vec<CommitId>,
    /// Of each key with its old value, ascending.
    fingerprints: Bytes,
    /// The commits that are too large to have fingerprints.
    large: Vec<CommitId>,
}
plain_record!(FormerStates);

impl FormerStates {
    /// Brings the record up to `head`. Also returns the commits that must still be searched one by one.
    pub(super) fn updated(
        self,
        sight: &Sight,
        head: &BranchHead,
        sameness: Sameness,
    ) -> Result<(FormerStates, BTreeSet<CommitId>)> {
        let ledger = Some(head.mainline.ledger.hash());
        let mut former = if self.ledger == ledger { self } else { FormerStates::default() };
        let mut rest = beyond(sight, head.mainline, &head.tips, &former.tips)?;
        if rest.len() >= COMMITS_PER_WRITE {
            let mut new = Vec::new();
            for id in std::mem::take(&mut rest) {
                let held = sight.commit(id)?;
                if held.commit.summary.edits > MOST_EDITS {
                    former.large.push(id);
                    continue;
                }
                for update in held.change.updates(sight.session) {
                    let Update { key, old, .. } = update?;
                    new.extend(fingerprints(&key, &old, sameness));
                }
            }
            let all = new.iter().sorted().merge(former.fingerprints.as_chunks().0).dedup();
            let fingerprints = all.flatten().copied().collect();
            former = FormerStates { ledger, tips: head.tips.clone(), fingerprints, ..former };
        }
        // A commit that has left the branch may have been collected since.
        for &id in &former.large {
            rest.extend(sight.find(id)?.map(|held| held.id));
        }
        Ok((former, rest))
    }

    /// Whether it covers no commit.
    pub fn is_empty(&self) -> bool {
        self.tips.is_empty()
    }

    pub(super) fn may_hold(&self, key: &[u8], state: &State, sameness: Sameness) -> bool {
        let known = self.fingerprints.as_chunks().0;
        !known.is_empty() && fingerprints(key, state, sameness).any(|it| known.binary_search(&it).is_ok())
    }
}

/// A conflict has none, since a save that leaves one is never a put-back.
/// A record also has one by text, since the fleet's setting may change.
fn fingerprints(key: &[u8], state: &State, sameness: Sameness) -> impl Iterator<Item = Fingerprint> {
    let values = state.values().filter(|_| !state.is_conflict());
    values.flat_map(move |value| [value.clone(), sameness.name_of(value)]).dedup().map(|name| {
        let hash = name.map_or(xxh3_64(key), |name| xxh3_64_with_seed(&name, xxh3_64(key)));
        (hash as u32).to_le_bytes()
    })
}
