//! One step that does the work of several.

use larch_core::replica::retained;
use larch_store::Batch;

use super::Exchange;
use super::step::Step;
use crate::Result;
use crate::tables::BEFORE_LOSS;

impl Exchange {
    /// `None` if a mainline has been dropped, or if the run would take vans past the one before a loss, which they need.
    pub fn join_steps(&self, steps: &[Step]) -> Result<Option<Step>> {
        let (session, mut batch) = (self.replica.session()?, Batch::default());
        let (from, to) = (steps[0].claim.from, steps[steps.len() - 1].claim.to);
        let Some((base, target)) = retained(&session, from)?.zip(retained(&session, to)?) else {
            return Ok(None);
        };
        let before_losses = BEFORE_LOSS.keys(&session)?;
        if steps[1..].iter().any(|step| before_losses.contains(&step.claim.from)) {
            return Ok(None);
        }
        tracing::debug!(?from, ?to, steps = steps.len(), "small steps are joined");
        let edits = steps.iter().map(|step| step.claim.edits).sum();
        let joined = self.make_step(&session, &mut batch, Some(base), from, target, edits)?;
        session.commit(batch)?;
        Ok(Some(joined))
    }
}
