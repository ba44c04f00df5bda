//! A crew that has not heard of an operator's revert may enter the deleted records anew. Those are new keys to the crew,
//! but each replaces a record that has come back, so review counts it as an overwrite.
//!
//! The reverts are found in the ledger, so a depot counts alike however it came by its mainline.

use std::collections::BTreeMap;

use larch_history::{CommitId, HeldCommit, Purpose, is_on_a_depot};
use larch_store::Session;
use larch_trust::Role;

use super::evidence::{Evidence, Write};
use super::limits::Effect;
use crate::Result;
use crate::tables::COMMITS;

impl Evidence<'_> {
    /// The merged reverts that have brought records back. A van has none of their changes.
    pub(super) fn restoring_reverts(&self) -> Result<&[CommitId]> {
        if let Some(known) = self.restoring_reverts.get() {
            return Ok(known);
        }
        let (session, ledger, mut found) = (self.sight.session, self.mainline.ledger, Vec::new());
        if is_on_a_depot(session)? {
            for (id, purpose) in ledger.concerning(session, 0)? {
                let restores = matches!(purpose, Purpose::Reverts(_) | Purpose::RevertsSome(_))
                    && ledger.summary(session, id)?.is_some_and(|it| it.counts().added > 0);
                found.extend(restores.then_some(id));
            }
        }
        Ok(self.restoring_reverts.get_or_init(|| found))
    }
}

/// Operators' merged reverts that have brought records back, where neither the revert nor some commit with new keys had seen
/// the other.
pub(super) struct MissedReverts(BTreeMap<CommitId, HeldCommit>);

impl MissedReverts {
    pub fn by(evidence: &Evidence, commits: &[&HeldCommit]) -> Result<MissedReverts> {
        let (sight, mut missed) = (&evidence.sight, BTreeMap::new());
        for held in commits.iter().filter(|it| it.commit.summary.counts().added > 0) {
            for &id in evidence.restoring_reverts()? {
                // A new depot may still lack the revert. It then puts off any commit that writes one of its keys.
                if !missed.contains_key(&id)
                    && !sight.has_merged(held.ledger, id)?
                    && let Some(revert) = COMMITS.if_here(sight.session, &id)?
                    && revert.commit.certificate.role() == Role::Depot
                    && !sight.saw(id, held.id)?
                {
                    missed.insert(id, revert);
                }
            }
        }
        Ok(MissedReverts(missed))
    }

    /// The same for commits that have been let through. They are listed and read only if any revert has brought records back.
    pub fn by_merged(
        evidence: &Evidence,
        list: impl FnOnce() -> Result<Vec<CommitId>>,
    ) -> Result<MissedReverts> {
        let ids = if evidence.restoring_reverts()?.is_empty() { Vec::new() } else { list()? };
        // A new depot must not put off a crew's work for commits that may have nothing to do with any revert.
        let here = ids.iter().filter_map(|id| COMMITS.if_here(evidence.sight.session, id).transpose());
        MissedReverts::by(evidence, &Vec::from_iter(&here.collect::<Result<Vec<_>>>()?))
    }

    pub fn ids(&self) -> Vec<CommitId> {
        self.0.keys().copied().collect()
    }

    /// How many records they have brought back.
    pub fn records(&self) -> u64 {
        self.0.values().map(|it| it.commit.summary.counts().added).fold(0, u64::saturating_add)
    }

    /// What the write does to mainline.
    pub fn effect_of(&self, session: &Session, Write { key, effect, .. }: &Write) -> Result<Effect> {
        for revert in self.0.values().filter(|_| *effect == Effect::Adds) {
            if revert.marks.get_unloaded(session, key)?.is_some()
                && revert.change.before.contents.get_unloaded(session, key)?.is_none()
                && revert.change.after.contents.get_unloaded(session, key)?.is_some()
            {
                return Ok(Effect::Overwrites);
            }
        }
        Ok(*effect)
    }
}
