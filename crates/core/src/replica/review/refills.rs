//! A crew that has not heard of an operator's revert may enter the deleted records anew. Those are new keys to the crew,
//! but each replaces a record that has come back, so review counts it as an overwrite.

use std::sync::Arc;

use larch_history::{CommitId, HeldCommit, Purpose, Summary};
use larch_store::{Batch, Session};
use larch_trust::Role;

use super::evidence::{Evidence, Write};
use super::limits::Effect;
use crate::Result;
use crate::tables::{COMMITS, RESTORING_REVERTS};

/// For a commit that mainline gains.
pub(super) fn note_merged(
    session: &Session,
    batch: &mut Batch,
    (id, summary, purpose): (CommitId, &Summary, &Purpose),
) -> Result<()> {
    if matches!(purpose, Purpose::Reverts(_) | Purpose::RevertsSome(_))
        && summary.counts().added > 0
        && COMMITS.if_here(session, &id)?.is_some_and(|it| it.commit.certificate.role() == Role::Depot)
    {
        RESTORING_REVERTS.set(batch, &id, &());
    }
    Ok(())
}

/// The merged reverts that have brought records back, and that one waiting commit had not seen.
#[derive(Default)]
pub(super) struct MissedReverts(Vec<Arc<HeldCommit>>);

impl MissedReverts {
    pub fn by(Evidence { sight, mainline, .. }: &Evidence, held: &HeldCommit) -> Result<MissedReverts> {
        let mut missed = Vec::new();
        if held.commit.summary.counts().added > 0 && !sight.has_merged(mainline.ledger, held.id)? {
            for id in RESTORING_REVERTS.keys(sight.session)? {
                if !sight.has_merged(held.ledger, id)? && sight.has_merged(mainline.ledger, id)? {
                    missed.extend(sight.find(id)?);
                }
            }
        }
        Ok(MissedReverts(missed))
    }

    /// How many records they have brought back.
    pub fn records(&self) -> u64 {
        self.0.iter().map(|it| it.commit.summary.counts().added).fold(0, u64::saturating_add)
    }

    /// What the write does to mainline.
    pub fn effect_of(&self, session: &Session, Write { key, effect, .. }: &Write) -> Result<Effect> {
        for revert in self.0.iter().filter(|_| *effect == Effect::Adds) {
            if revert.marks.get_unloaded(session, key)?.is_some()
                && revert.change.after.contents.get_unloaded(session, key)?.is_some()
            {
                return Ok(Effect::Overwrites);
            }
        }
        Ok(*effect)
    }
}
