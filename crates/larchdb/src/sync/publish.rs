//! Turning a depot's mainlines into stored steps, and finding the steps that take a van to the head.

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_transfer::Parcel;
use larch_tree::KeyRange;
use tokio::time::Instant;

use super::Node;
use super::sections::step_blocks;
use super::step::{Claim, HEAD, KeptStep, STEPS, Step};
use super::view::View;
use crate::Result;
use crate::history::{Mainline, MainlineId, tables};
use crate::replica::{LARGEST_STEP, NEXT, current, retained};

/// A depot that merged this many times while it was not serving publishes only the result.
const MOST_UNPUBLISHED: u64 = 64;
const LONGEST_ROUTE: usize = 100_000;
/// What a step costs beyond its edits, in edits of the same bytes.
const STEP_OVERHEAD: u64 = 30;
/// Weighing a direct step reads at most this many differences, or 1 in 64 of the chain's edits.
const CHEAP_DIFF: u64 = 20_000;
/// Up to this many keys, a first copy goes as a step.
const SMALL_COPY: u64 = 10_000;

impl Node {
    pub(super) async fn publish_steps(&self) -> Result<()> {
        self.until(None, |view| (!view.is_published()).then_some(())).await;
        let (started, _way) = (Instant::now(), self.make_way_for_a_step());
        self.write(Node::publish_next).await?;
        let (view, mut pacing) = (self.view(), self.pacing.lock());
        if let Some(Claim { edits, parcel: Some(parcel), .. }) = view.head.map(|head| head.claim) {
            pacing.published(edits, parcel.bytes, started.elapsed());
        }
        if view.is_published() {
            pacing.caught_up();
        }
        Ok(())
    }

    /// Publishes until the head vouches for mainline. Another process may be doing the same.
    pub(crate) fn publish_all(&self) -> Result<()> {
        while !View::read(&self.replica, None)?.is_published() {
            match self.publish_next() {
                Err(crate::Error::Store(larch_store::Error::Changed { .. })) => {}
                published => published?,
            }
        }
        Ok(())
    }

    pub(super) fn publish_next(&self) -> Result<()> {
        // A one-shot sync publishes too, and may run beside `serve`.
        let _turn = self.replica.store().lock("publish")?;
        let (session, mut batch) = (self.replica.session()?, Batch::default());
        let newest = current(&session)?;
        let head = HEAD.get(&session, &())?;
        let from = head.map_or_else(|| Mainline::default().id(), |head| head.claim.to);
        let roster = self.replica.roster(&session)?;
        if from == newest.mainline.id() && head.is_none_or(|head| head.still_counts(&roster)) {
            return Ok(());
        }
        roster.standing(&self.replica.identity(&session)?.certificate)?;
        let next =
            NEXT.get(&session, &from)?.map(|to| tables::RETAINED.get(&session, &to)).transpose()?.flatten();
        let step = match retained(&session, from)?.zip(next) {
            Some((base, next)) if newest.number - next.number < MOST_UNPUBLISHED => {
                // A bulk load is encoded only if a van asks, since most will get it on a disk.
                let is_eager = next.edits <= if base.version.is_empty() { SMALL_COPY } else { LARGEST_STEP };
                self.make_step(
                    &session,
                    &mut batch,
                    is_eager.then_some(base),
                    from,
                    next.mainline,
                    next.edits,
                )?
            }
            _ => self.make_step(&session, &mut batch, None, from, newest.mainline, 0)?,
        };
        HEAD.expect_unchanged(&mut batch, &session, &())?;
        HEAD.set(&mut batch, &(), &step);
        Ok(session.commit(batch)?)
    }

    /// Signs a step. With a `base` it is also encoded and kept.
    pub(super) fn make_step(
        &self,
        session: &Session,
        batch: &mut Batch,
        base: Option<Mainline>,
        from: MainlineId,
        to: Mainline,
        edits: u64,
    ) -> Result<Step> {
        let claim = Claim {
            from,
            to: to.id(),
            commits: to.ledger.len(),
            edits,
            parcel: base.map(|base| self.encode_step(session, base, to, edits)).transpose()?,
        };
        let step = Step::sign(claim, &self.replica.identity(session)?);
        if base.is_some() {
            STEPS.set(batch, &from, &KeptStep { step, arrived: self.replica.now() });
        }
        Ok(step)
    }

    pub(super) fn encode_step(
        &self,
        session: &Session,
        base: Mainline,
        to: Mainline,
        edits: u64,
    ) -> Result<Parcel> {
        let repacked = self.repack_as_step(session, base, to)?;
        repacked.map_or_else(|| Ok(self.code(|| self.shelf.put(step_blocks(session, edits, base, to)))?), Ok)
    }

    /// Steps to the head from the first of `starts` that has any.
    pub(super) async fn route(&self, starts: Vec<MainlineId>) -> Result<Vec<Step>> {
        let listed = starts.clone();
        let stored = self.work(move |node| node.stored_route(&listed)).await?;
        if !self.replica.is_depot() || (stored.len() == 1 && stored[0].claim.from == starts[0]) {
            return Ok(stored);
        }
        // One request at a time, so that those who come second find the step that the first built.
        let mut not_worth = self.direct.lock().await;
        let Some(head) = self.view().head else { return Ok(stored) };
        not_worth.retain(|(_, to)| *to == head.claim.to);
        let listed =
            starts.iter().copied().filter(|from| !not_worth.contains(&(*from, head.claim.to))).collect_vec();
        let weighed = self.work(move |node| node.build_direct(&listed, head.claim.to)).await?;
        not_worth.extend(weighed.map(|from| (from, head.claim.to)));
        drop(not_worth);
        self.work(move |node| node.stored_route(&starts)).await
    }

    fn stored_route(&self, starts: &[MainlineId]) -> Result<Vec<Step>> {
        let session = self.replica.session()?;
        let Some(head) = HEAD.get(&session, &())? else { return Ok(Vec::new()) };
        let chains = starts.iter().map(|&from| self.chain(&session, from, head.claim.to));
        Ok(chains.filter_map(Result::transpose).next().transpose()?.unwrap_or_default())
    }

    pub(crate) fn chain(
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
    fn build_direct(&self, starts: &[MainlineId], to: MainlineId) -> Result<Option<MainlineId>> {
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
