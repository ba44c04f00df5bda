//! Finding the merged writes that a step's keys must be settled against.
//!
//! One commit that was made on an old mainline makes the step's search reach back that far. Most of its other commits had
//! seen every earlier write to their keys, and a search of just what each of them lacks shows that.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::{Itertools, izip};
use larch_records::work;

use super::contest::Contest;
use super::index::CommitSet;
use super::{CommitId, HeldCommit, Ledger, Sight, Writers};
use crate::Result;

pub struct EarlierWriters {
    all: Writers,
    shortcut: Option<Shortcut>,
}

struct Shortcut {
    /// The ledgers of the step's commits, by their positions.
    ledgers: Vec<Ledger>,
    /// These contest even a write that had seen them.
    doubted: Writers,
}

impl EarlierWriters {
    pub fn among(sight: &Sight, commits: CommitSet) -> Result<EarlierWriters> {
        Ok(EarlierWriters { all: Writers::indexed(sight, commits)?, shortcut: None })
    }

    /// For a `step` in which a write is contested only by those that its ledger lacks, and by the `doubted`.
    pub fn with_shortcut(
        self,
        sight: &Sight,
        step: &[HeldCommit],
        doubted: BTreeSet<CommitId>,
    ) -> Result<Self> {
        let ledgers = step.iter().map(|held| held.ledger).collect_vec();
        if ledgers.iter().all_equal() {
            return Ok(self);
        }
        let doubted = Writers::indexed(sight, doubted.into())?;
        Ok(EarlierWriters { shortcut: Some(Shortcut { ledgers, doubted }), ..self })
    }

    /// Gives each contest all its earlier writers. It gives none to one that `would_stand` alone, if its write had seen them all.
    pub fn add_to(
        &self,
        sight: &Sight,
        (keys, contests): (&[Bytes], &mut [Contest]),
        would_stand: impl Fn(&Contest) -> Result<bool>,
    ) -> Result<()> {
        let mut is_open = vec![true; keys.len()];
        if let Some(Shortcut { ledgers, doubted }) = &self.shortcut {
            let (mut places, mut lone_keys, mut seen) = (Vec::new(), Vec::new(), Vec::new());
            for (at, (key, contest, doubted)) in izip!(keys, &*contests, doubted.of(sight, keys)?).enumerate()
            {
                if doubted.is_empty() && would_stand(contest)? {
                    places.push(at);
                    lone_keys.push(key.clone());
                    seen.push(ledgers[contest.writes[0].position as usize]);
                }
            }
            for (at, may_be_unseen) in izip!(places, self.all.may_be_unseen(sight, &lone_keys, &seen)?) {
                is_open[at] = may_be_unseen;
            }
        }
        let open = izip!(contests, is_open).filter_map(|(it, is_open)| is_open.then_some(it)).collect_vec();
        let found = self.all.of(sight, &open.iter().map(|it| it.key().clone()).collect_vec())?;
        work::note(found.iter().map(Vec::len).sum());
        izip!(open, found).for_each(|(contest, writers)| contest.earlier = writers);
        Ok(())
    }
}
