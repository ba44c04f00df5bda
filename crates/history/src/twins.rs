//! The commits of one [`Stint`], and the first two clauses by which one doubts another: see [`Forks`](super::Forks).

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_records::encoding::digest;
use larch_records::work;
use larch_tree::Hash;

use super::forks::header;
use super::index::{Fingerprint, fingerprint};
use super::reader::KeyReader;
use super::settle::Kind;
use super::sight::Listing;
use super::{CommitId, Ledger, Sight, Stint};
use crate::Result;

/// An image may be restored every day, so a write is compared only with the twins that may have taken its key back.
#[derive(Default)]
pub(super) struct Twins {
    pub members: BTreeSet<CommitId>,
    by_returned_key: BTreeMap<Fingerprint, Vec<CommitId>>,
    /// Those that have marks, or whose list stands for every key.
    for_any_key: Vec<CommitId>,
}

impl Twins {
    /// What a commit shares with its twins.
    pub fn name(author: &str, stint: &Stint) -> Hash {
        digest("larch twins", &(author, stint.id))
    }

    pub fn read(sight: &Sight, members: BTreeSet<CommitId>) -> Result<Twins> {
        let mut twins = Twins::default();
        for &id in &members {
            let held = header(sight, id)?;
            match Stint::of(&held.commit)?.returned().filter(|_| held.marks.is_empty()) {
                Some(keys) => {
                    keys.iter().for_each(|&key| twins.by_returned_key.entry(key).or_default().push(id))
                }
                None => twins.for_any_key.push(id),
            }
        }
        Ok(Twins { members, ..twins })
    }

    /// Those that may have returned or put back some key. The others doubt nothing by arriving.
    pub fn takers(&self) -> impl Iterator<Item = &CommitId> {
        self.by_returned_key.values().flatten().chain(&self.for_any_key)
    }

    /// Whether a twin that the `heard` ledger lacks doubts the write of `id` to the reader's key. `withdrawals` has the
    /// target and the maker of each.
    pub fn doubt(
        &self,
        reader: &KeyReader,
        id: CommitId,
        withdrawals: &[[CommitId; 2]],
        heard: Ledger,
    ) -> Result<bool> {
        let (sight, key) = (reader.sight, fingerprint(reader.key));
        let counts = |twin| -> Result<bool> {
            Ok(sight.listing(heard, twin)? != Listing::Merged && may_doubt(sight, twin, id)?)
        };
        for &twin in self.by_returned_key.get(&key).into_iter().flatten().chain(&self.for_any_key) {
            work::note(1);
            let (theirs, stint) = (reader.act(twin)?, Stint::of(&sight.commit(twin)?.commit)?);
            if (theirs.kind == Kind::PutBack || stint.returned().is_none_or(|keys| keys.contains(&key)))
                && (theirs.old == theirs.new || theirs.new != reader.act(id)?.new)
                && counts(twin)?
            {
                return Ok(true);
            }
        }
        let withdraws_unawares = |&[twin, maker]: &[CommitId; 2]| {
            Ok(self.members.contains(&twin) && !sight.saw(maker, id)? && counts(twin)?)
        };
        withdrawals.iter().map(withdraws_unawares).process_results(|mut all| all.contains(&true))
    }

    /// Whether the withdrawal of one twin's write, by a `maker` that had not seen another's put-back, doubts that.
    pub fn have_a_put_back_doubted_by(
        &self,
        reader: &KeyReader,
        [twin, maker]: [CommitId; 2],
    ) -> Result<bool> {
        for &other in &self.for_any_key {
            work::note(1);
            if reader.act(other)?.kind == Kind::PutBack
                && !reader.sight.saw(maker, other)?
                && may_doubt(reader.sight, twin, other)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// What is true of all honest twins is checked, so that depots agree even if a commit lies about its stint.
fn may_doubt(sight: &Sight, doubter: CommitId, suspect: CommitId) -> Result<bool> {
    let (one, other) = (header(sight, doubter)?, header(sight, suspect)?);
    let listings = [sight.listing(one.ledger, suspect)?, sight.listing(other.ledger, doubter)?];
    // An earlier release's commit merges as it did.
    Ok(doubter != suspect && other.commit.rules.has::<Stint>() && !listings.contains(&Listing::Merged))
}
