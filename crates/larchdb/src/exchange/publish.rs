//! Turning a depot's mainlines into signed, stored steps.

use larch_store::{Batch, Session};
use larch_transfer::Parcel;

use super::Exchange;
use super::sections::step_blocks;
use super::step::{Claim, HEAD, KeptStep, STEPS, Step};
use crate::Result;
use crate::history::{Mainline, MainlineId, tables};
use crate::replica::{LARGEST_STEP, NEXT, current, retained};

/// A depot that merged this many times while it was not serving publishes only the result.
const MOST_UNPUBLISHED: u64 = 64;
/// Up to this many keys, a first copy goes as a step.
pub const SMALL_COPY: u64 = 10_000;

impl Exchange {
    /// Publishes until the head vouches for mainline. Another process may be doing the same.
    pub fn publish_all(&self) -> Result<()> {
        while !self.is_published(&self.replica.session()?)? {
            match self.publish_next() {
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

    pub fn publish_next(&self) -> Result<()> {
        // A one-shot sync publishes too, and may run beside `serve`.
        let _turn = self.replica.store().lock("publish")?;
        let (session, mut batch) = (self.replica.session()?, Batch::default());
        let newest = current(&session)?;
        let head = HEAD.get(&session, &())?;
        let from = head.map_or_else(|| Mainline::default().id(), |head| head.claim.to);
        if self.is_published(&session)? {
            return Ok(());
        }
        self.replica.roster(&session)?.standing(&self.replica.identity(&session)?.certificate)?;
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
            STEPS.set(batch, &from, &KeptStep { step, arrived: self.replica.now() });
        }
        Ok(step)
    }

    pub fn encode_step(&self, session: &Session, base: Mainline, to: Mainline, edits: u64) -> Result<Parcel> {
        let repacked = self.repack_as_step(session, base, to)?;
        repacked.map_or_else(|| Ok(self.code(|| self.shelf.put(step_blocks(session, edits, base, to)))?), Ok)
    }
}
