//! One step that does the work of several.

use larch_store::Batch;

use super::Exchange;
use super::step::Step;
use crate::Result;
use crate::replica::retained;

impl Exchange {
    /// `None` if a mainline has been dropped.
    pub fn join_steps(&self, steps: &[Step]) -> Result<Option<Step>> {
        let (session, mut batch) = (self.replica.session()?, Batch::default());
        let (from, to) = (steps[0].claim.from, steps[steps.len() - 1].claim.to);
        let Some((base, target)) = retained(&session, from)?.zip(retained(&session, to)?) else {
            return Ok(None);
        };
        tracing::debug!(?from, ?to, steps = steps.len(), "small steps are joined");
        let edits = steps.iter().map(|step| step.claim.edits).sum();
        let joined = self.make_step(&session, &mut batch, Some(base), from, target, edits)?;
        session.commit(batch)?;
        Ok(Some(joined))
    }
}
