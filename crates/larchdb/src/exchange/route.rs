//! Choosing the steps that take a van from a mainline that it holds to the head.

use std::cmp::Reverse;

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::KeyRange;

use super::Exchange;
use super::publish::SMALL_COPY;
use super::step::{HEAD, STEPS, Step};
use crate::Result;
use crate::history::{Mainline, MainlineId, tables};
use crate::replica::{current, retained};

const MOST_STARTS: usize = 64;
const LONGEST_ROUTE: usize = 100_000;
/// What a step costs beyond its edits, in edits of the same bytes.
const STEP_OVERHEAD: u64 = 30;
/// Weighing a direct step reads at most this many differences, or 1 in 64 of the chain's edits.
const CHEAP_DIFF: u64 = 20_000;

impl Exchange {
    pub fn stored_route(&self, starts: &[MainlineId]) -> Result<Vec<Step>> {
        let session = self.replica.session()?;
        let Some(head) = HEAD.get(&session, &())? else { return Ok(Vec::new()) };
        let chains = starts.iter().map(|&from| self.chain(&session, from, head.claim.to));
        Ok(chains.filter_map(Result::transpose).next().transpose()?.unwrap_or_default())
    }

    pub fn chain(
        &self,
        session: &Session,
        mut from: MainlineId,
        to: MainlineId,
    ) -> Result<Option<Vec<Step>>> {
        let (mut steps, roster) = (Vec::new(), self.replica.roster(session)?);
        while from != to {
            let step =
                STEPS.get(session, &from)?.map(|kept| kept.step).filter(|step| step.still_counts(&roster));
            let is_whole = |step: &Step| step.claim.parcel.is_some_and(|parcel| self.shelf.has(parcel));
            let Some(step) = step.filter(is_whole).filter(|_| steps.len() < LONGEST_ROUTE) else {
                return Ok(None);
            };
            from = step.claim.to;
            steps.push(step);
        }
        Ok(Some(steps))
    }

    /// Builds a direct step from the first start that this depot can serve, if there is no chain from
    /// there or the step would be under half of it. Returns that start.
    pub fn build_direct(&self, starts: &[MainlineId], to: MainlineId) -> Result<Option<MainlineId>> {
        let (session, mut batch) = (self.replica.session()?, Batch::default());
        let Some(target) = retained(&session, to)? else { return Ok(None) };
        for &from in starts {
            let chain = self.chain(&session, from, to)?;
            let base = retained(&session, from)?
                .filter(|it| !it.version.is_empty() || target.version.contents.len() <= SMALL_COPY);
            let count_up_to = |base: Mainline, most: u64| {
                let mut differences =
                    base.version.diff(&session, target.version, KeyRange::ALL).take(most as usize);
                differences.fold_ok(0, |count, _| count + 1)
            };
            let (base, edits) = match (base, chain) {
                (None, None) => continue,
                (Some(base), None) if base.ledger.len() <= target.ledger.len() => {
                    (base, count_up_to(base, u64::MAX)?)
                }
                (Some(base), Some(chain)) if chain.len() > 1 => {
                    let cost: u64 = chain.iter().map(|step| step.claim.edits + STEP_OVERHEAD).sum();
                    let most = (cost / 2).min(CHEAP_DIFF.max(cost / 64));
                    match count_up_to(base, most)? {
                        edits if edits < most => (base, edits),
                        _ => return Ok(Some(from)),
                    }
                }
                _ => return Ok(Some(from)),
            };
            tracing::debug!(?from, ?to, edits, "a direct step is built");
            self.make_step(&session, &mut batch, Some(base), from, target, edits)?;
            session.commit(batch)?;
            return Ok(Some(from));
        }
        Ok(None)
    }
}

pub fn newest_first(session: &Session) -> Result<Vec<MainlineId>> {
    let all: Vec<_> =
        tables::RETAINED.all(session).map_ok(|(id, it)| (Reverse(it.number), id)).try_collect()?;
    let mut starts = all.into_iter().sorted().map(|(_, id)| id).take(MOST_STARTS).collect_vec();
    starts.push(current(session)?.mainline.id());
    starts.dedup();
    Ok(starts)
}
