//! What withdrawals have made of recent commits' edits, so that a report on the night counts what mainline did.
//!
//! Only the ledger is read, and the order of the withdrawals does not matter. So every depot and van counts alike.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use larch_history::{CommitId, Correction, EditCounts, Ledger, Summary, Undone};
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use super::dates::arrivals::Order;
use super::days;
use crate::tables::{RECOUNTS, plain_record};
use crate::{FieldCounts, Result};

crate::tables::own_tables!();

/// Longer than any night.
const KEPT_DAYS: u32 = 2;

/// A commit whose summary no longer says what it did to mainline.
#[derive(Clone, Serialize, Deserialize)]
pub struct Recount {
    author: String,
    /// When this replica's mainline took it.
    taken: u64,
    summary: FieldCounts,
    /// The part of its summary that only mirrors the writes which it withdraws.
    mirrored: FieldCounts,
    /// Each with when mainline took it, and who made it.
    corrections: Vec<(Correction, u64, String)>,
}
plain_record!(Recount);

/// What to add to a sum of summaries, and what to take from it.
#[derive(Clone, Copy, Default)]
pub struct Adjustment {
    more: FieldCounts,
    fewer: FieldCounts,
}

impl Adjustment {
    pub fn plus(self, other: Adjustment) -> Adjustment {
        Adjustment { more: self.more.plus(other.more), fewer: self.fewer.plus(other.fewer) }
    }

    pub fn applied_to(self, sum: FieldCounts) -> FieldCounts {
        sum.plus(self.more).minus(self.fewer)
    }

    /// The same for one figure of the counts.
    pub fn applied_to_part(self, sum: u64, part: impl Fn(FieldCounts) -> u64) -> u64 {
        sum.saturating_add(part(self.more)).saturating_sub(part(self.fewer))
    }
}

fn counts([added, deleted, changed]: EditCounts) -> FieldCounts {
    FieldCounts { added, deleted, changed }
}

impl Recount {
    /// For a report on the work that mainline has taken `since` then, with the member whose totals it alters.
    pub fn adjustment(&self, since: u64) -> (&str, Adjustment) {
        let now = self.standing_before(u64::MAX);
        let Some((.., by)) = self.corrections.last().filter(|_| self.taken < since) else {
            let whole = Adjustment { more: now, fewer: self.summary };
            return (&self.author, if self.taken < since { Adjustment::default() } else { whole });
        };
        // To take back an earlier night's work is to edit mainline tonight.
        let then = self.standing_before(since);
        let FieldCounts { added, deleted, changed } = then.minus(now);
        (
            by,
            Adjustment {
                more: counts([deleted, added, changed]).plus(now.minus(then)),
                ..Adjustment::default()
            },
        )
    }

    /// A withdrawal counts for nothing if larger ones have taken all that it could.
    fn standing_before(&self, time: u64) -> FieldCounts {
        let (mut left, mut restored) = (self.summary.minus(self.mirrored), FieldCounts::default());
        let known = self.corrections.iter().filter(|it| it.1 < time).map(|it| it.0);
        let size = |it: &Correction| (Reverse(counts(it.gone).total()), counts(it.restored).total());
        let mut kept = FieldCounts::default();
        for correction in known.sorted_by_key(|it| (it.is_revert, size(it), *it)).dedup() {
            let gone = counts(correction.gone);
            if correction.is_revert {
                kept = kept.minus(counts([gone.minus(left).total(); 3]));
            }
            if gone.total() == 0 {
                restored = restored.plus(counts(correction.restored));
            } else if left.minus(gone) != left {
                (left, kept) = (left.minus(gone), kept.plus(counts(correction.restored)));
            }
        }
        left.plus(kept).plus(restored)
    }
}

/// The recounts that one step of mainline makes or alters.
pub struct StepRecounts<'a> {
    session: &'a Session,
    /// Before the step and after it.
    ledgers: [Ledger; 2],
    now: u64,
    altered: BTreeMap<CommitId, Recount>,
}

impl<'a> StepRecounts<'a> {
    pub fn new(session: &'a Session, ledgers: [Ledger; 2], now: u64) -> Self {
        StepRecounts { session, ledgers, now, altered: BTreeMap::new() }
    }

    pub fn add(&mut self, id: CommitId, summary: &Summary, Undone { own, targets }: Undone) -> Result<()> {
        if own != EditCounts::default() {
            self.recount(id, summary)?.mirrored = counts(own);
        }
        for (target, correction) in targets {
            let found = self.ledgers[1].commits(self.session, &target.prefix()).next().transpose()?;
            if let Some((target, theirs)) = found {
                let correction = (correction, self.now, summary.author.clone());
                self.recount(target, &theirs)?.corrections.push(correction);
            }
        }
        Ok(())
    }

    fn recount(&mut self, id: CommitId, summary: &Summary) -> Result<&mut Recount> {
        let (session, known) = (self.session, self.altered.remove(&id));
        let recount = match known.map_or_else(|| RECOUNTS.get(session, &id), |it| Ok(Some(it)))? {
            Some(recount) => recount,
            None => Recount {
                author: summary.author.clone(),
                taken: match self.ledgers[0].has_merged(session, id)? {
                    true => Order::read(session)?.arrival_of(session, id)?.map_or(0, |it| it.time),
                    false => self.now,
                },
                summary: summary.counts(),
                mirrored: FieldCounts::default(),
                corrections: Vec::new(),
            },
        };
        Ok(self.altered.entry(id).or_insert(recount))
    }

    /// Stores them, and gives what the step adds to the adjustment of the work that has come since the `evening`, which
    /// ended at that time.
    pub fn finish(self, batch: &mut Batch, evening: Option<Ledger>, since: u64) -> Result<Adjustment> {
        let mut change = Adjustment::default();
        for (id, recount) in self.altered {
            // A clone's first copy may have come in the same second as its first night.
            let is_older = evening.map_or(Ok(false), |it| it.has_merged(self.session, id))?;
            let tonight = |it: &Recount| {
                Recount { taken: if is_older { 0 } else { it.taken }, ..it.clone() }.adjustment(since).1
            };
            let Adjustment { more, fewer } =
                RECOUNTS.get(self.session, &id)?.as_ref().map(tonight).unwrap_or_default();
            change = change.plus(tonight(&recount)).plus(Adjustment { more: fewer, fewer: more });
            RECOUNTS.set(batch, &id, &recount);
        }
        Ok(change)
    }
}

/// Drops those that no report reaches any more.
pub fn drop_old(session: &Session, batch: &mut Batch, now: u64) -> Result<()> {
    for item in RECOUNTS.all(session) {
        let (id, recount) = item?;
        if recount.corrections.last().map_or(recount.taken, |it| it.1).abs_diff(now) > days(KEPT_DAYS) {
            RECOUNTS.remove(batch, &id);
        }
    }
    Ok(())
}
