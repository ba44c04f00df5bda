//! Turning a depot's mainlines into signed, stored steps.

use larch_core::replica::succession::Succession;
use larch_core::replica::{LARGEST_STEP, Lock, current, retained};
use larch_history::{Mainline, MainlineId};
use larch_store::{Batch, Session};
use larch_transfer::Parcel;

use super::Exchange;
use super::after_losses::promising_bases;
use super::direct::budget_against;
use super::sections::step_blocks;
use super::step::{Claim, Step, keep_step};
use crate::Result;
use crate::tables::HEAD;

/// A depot that merged this many times while it was not serving publishes only the result.
const MOST_UNPUBLISHED: u64 = 64;
/// Up to this many keys, a first copy goes as a step.
pub const SMALL_COPY: u64 = 10_000;

impl Exchange {
    /// Publishes until the head vouches for mainline. Another process may be doing the same.
    pub fn publish_all(&self) -> Result<()> {
        while !self.is_published(&self.replica.session()?)? {
            match self.publish_next(u64::MAX) {
                Err(crate::Error::Store(larch_store::Error::Changed { .. })) => {}
                published => published?,
            }
        }
        Ok(())
    }

    fn is_published(&self, session: &Session) -> Result<bool> {
        let (head, roster) = (HEAD.get(session, &())?, self.replica.roster(session)?);
        let vouched = head.map_or_else(|| Mainline::default().id(), |head| head.claim.to);
        Ok(vouched == current(session)?.mainline.id() && head.is_none_or(|head| head.still_counts(&roster)))
    }

    /// Publishes one step, which takes no further tick once mainline has `end` commits.
    pub fn publish_next(&self, end: u64) -> Result<()> {
        // A one-shot sync publishes too, and may run beside `serve`.
        let _turn = self.replica.lock(Lock::Publish)?;
        let (session, mut batch) = (self.replica.session()?, Batch::default());
        let newest = current(&session)?;
        let head = HEAD.get(&session, &())?;
        let from = head.map_or_else(|| Mainline::default().id(), |head| head.claim.to);
        if self.is_published(&session)? {
            return Ok(());
        }
        self.replica.roster(&session)?.standing(&self.replica.identity(&session)?.certificate)?;
        let span = Succession::span(&session, from, end)?;
        let span = span.filter(|span| newest.number - span.end.number < MOST_UNPUBLISHED);
        span.iter().for_each(|span| span.close(&mut batch));
        let to = span.map_or(newest, |span| span.end).mainline;
        // A first copy of any size goes as trees, which is quicker on a LAN and can be seeded from a disk.
        let is_founding = |base: &Mainline| base.ledger.len() == 0 && to.version.contents.len() > SMALL_COPY;
        let base = retained(&session, from)?.filter(|base| from != to.id() && !is_founding(base));
        let edits = base.map_or(Ok(0), |base| base.ledger.edits_until(&session, to.ledger))?;
        let step = match self.make_step(&session, &mut batch, base, from, to, edits) {
            // Vans then ask for a direct step, or compare trees. Damage is mended instead, as it would stop those too.
            Err(error) if !error.is_on_this_disk() && !error.is_failing_disk() => {
                tracing::warn!(%error, "a step cannot be encoded, so its mainline is published without a delta");
                self.make_step(&session, &mut batch, None, from, to, edits)?
            }
            made => made?,
        };
        let cheapest = self.cheapest_after_losses(&session, &mut batch, step, base, to);
        let step =
            cheapest.inspect_err(|error| tracing::warn!(%error, "no cheaper step is made")).unwrap_or(step);
        tracing::debug!(edits, "a step is encoded");
        HEAD.expect_unchanged(&mut batch, &session, &())?;
        step.make_head(&mut batch);
        Ok(session.commit(batch)?)
    }

    /// `step`, or a cheaper one for vans that still have a mainline from before a large loss.
    fn cheapest_after_losses(
        &self,
        session: &Session,
        batch: &mut Batch,
        step: Step,
        start: Option<Mainline>,
        to: Mainline,
    ) -> Result<Step> {
        let Some(start) = start else { return Ok(step) };
        let mut cheapest = step;
        for bases in promising_bases(session, start, to, step.claim.edits)? {
            if let Some(budget) = cheapest.claim.parcel.and_then(|parcel| budget_against(parcel.bytes)) {
                cheapest = self.step_within(session, batch, bases, to, budget)?.unwrap_or(cheapest);
            }
        }
        Ok(cheapest)
    }

    /// Signs a step. With a `base` it is also encoded and kept.
    pub fn make_step(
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
            keep_step(batch, step, self.replica.now());
        }
        Ok(step)
    }

    pub fn encode_step(&self, session: &Session, base: Mainline, to: Mainline, edits: u64) -> Result<Parcel> {
        if let Some(parcel) = self.finish_encoding(session, base, to) {
            return Ok(parcel);
        }
        // A larger commit may have been packed with the fast codec.
        let repacked = if edits <= LARGEST_STEP { self.repack_as_step(session, base, to)? } else { None };
        repacked.map_or_else(|| self.code(|| self.put_within_room(step_blocks(session, edits, base, to))), Ok)
    }
}
