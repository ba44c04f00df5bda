//! A replica's own commits that mainline has. They are the only writers of mainline's values that a van can name, and
//! they keep a branch from taking its crew's value for an equal one that pending work replaces or withdraws.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use larch_records::names;

use super::contest::Contest;
use super::reader::KeyReader;
use super::settle::Act;
use super::sight::Answers;
use super::{CommitId, Ledger, Mark, Purpose, Sight, Writers, is_on_a_depot, tables};
use crate::Result;

type ByKey = BTreeMap<Bytes, Vec<CommitId>>;

/// Those that a branch's pending commits may not have seen.
pub struct Delivered<'a> {
    sight: &'a Sight<'a>,
    mainline: Ledger,
    author: String,
    /// The height of the lowest that a pending commit from elsewhere had not seen, or else the greatest there can be.
    /// Those of the default branch have seen all that it has sent.
    lowest: u32,
    /// A depot works out a withdrawal from all the key's writers.
    guesses: bool,
    by_lowest: Answers<u32, Arc<Writers>>,
}

impl<'a> Delivered<'a> {
    pub fn new(
        sight: &'a Sight<'a>,
        mainline: Ledger,
        pending: impl Iterator<Item = CommitId>,
    ) -> Result<Delivered<'a>> {
        let own = tables::IDENTITY.get(sight.session, &())?.map(|own| own.certificate);
        let (author, home) =
            own.map(|own| (own.name().to_owned(), names::home_branch(&own))).unwrap_or_default();
        let mut oldest = mainline;
        for id in pending {
            let held = sight.commit(id)?;
            if (held.author() != author || held.commit.summary.branch != home)
                && held.ledger.len() < oldest.len()
            {
                oldest = held.ledger;
            }
        }
        let lowest = mainline.first_gained_since(sight.session, oldest)?.map_or(u32::MAX, |id| id.height);
        let guesses = !is_on_a_depot(sight.session)?;
        Ok(Delivered { sight, mainline, author, lowest, guesses, by_lowest: Answers::new([]) })
    }

    /// The keys of `contests` that any of them wrote, each with those that did, ascending.
    pub fn writers(&self, contests: &[Contest]) -> Result<ByKey> {
        let (sight, mut lowest) = (self.sight, self.lowest);
        for contest in contests.iter().filter(|contest| self.guesses && contest.lone_write().is_none()) {
            for writer in contest.writers() {
                let mark = Mark::of(sight.session, sight.commit(writer)?.marks, contest.key())?;
                for &target in mark.iter().flat_map(Mark::targets) {
                    if target.height < lowest && sight.is_merged(target)? {
                        lowest = target.height + 1;
                    }
                }
            }
        }
        self.writers_down_to(lowest, contests.iter().map(Contest::key))
    }

    /// The same for keys at which no merged write is withdrawn.
    pub fn writers_of<'k>(&self, sorted_keys: impl Iterator<Item = &'k Bytes>) -> Result<ByKey> {
        self.writers_down_to(self.lowest, sorted_keys)
    }

    fn writers_down_to<'k>(
        &self,
        lowest: u32,
        sorted_keys: impl Iterator<Item = &'k Bytes>,
    ) -> Result<ByKey> {
        if lowest == u32::MAX {
            return Ok(BTreeMap::new());
        }
        let keys = sorted_keys.cloned().collect_vec();
        let writers = self
            .by_lowest
            .get_or(lowest, || self.read_down_to(lowest).map(Arc::new))?
            .of(self.sight, &keys)?;
        Ok(keys.into_iter().zip(writers).filter(|(_, writers)| !writers.is_empty()).collect())
    }

    /// Those of at least that `height` that are still here, and that the ledger does not say are reverted.
    fn read_down_to(&self, height: u32) -> Result<Writers> {
        let mut own = BTreeSet::new();
        for entry in self.mainline.purposes_from(self.sight.session, height) {
            let (id, summary, purpose) = entry?;
            if let Purpose::Reverts(_) = purpose {
                own.retain(|&earlier| !purpose.reverts(earlier));
            } else if summary.author == self.author && self.sight.find(id)?.is_some() {
                own.insert(id);
            }
        }
        Writers::direct(self.sight, own)
    }
}

/// The ordinary writes of those `writers` that some of the `others` had not seen, and that may still stand: none is
/// withdrawn, or lies under one of the others that mainline has.
pub fn unheard(reader: &KeyReader, writers: &[CommitId], others: &[Act]) -> Result<Vec<Act>> {
    let acts: Vec<_> = writers.iter().map(|&id| reader.act(id).map(Act::slimmed)).try_collect()?;
    let withdrawn = BTreeSet::from_iter(acts.iter().chain(others).flat_map(|act| &act.targets).copied());
    let standing =
        acts.into_iter().filter(|act| act.is_plain() && !act.is_format_1 && !withdrawn.contains(&act.id));
    let mut unheard = Vec::new();
    for act in standing {
        let (mut is_news, mut is_covered) = (false, false);
        for other in others {
            let has_seen = [act.id, Act::DRAFT].contains(&other.id) || reader.sight.saw(other.id, act.id)?;
            is_news |= !has_seen;
            is_covered |= has_seen && reader.sight.is_merged(other.id)?;
        }
        unheard.extend((is_news && !is_covered).then_some(Act { may_carry_lost_work: false, ..act }));
    }
    Ok(unheard)
}
