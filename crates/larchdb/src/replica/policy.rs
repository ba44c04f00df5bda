//! What the fleet as a whole has chosen, and the signed word by which vans bring that back to a restored depot.

use larch_store::{Batch, Session};
use larch_trust::{PublicKey, Signature};
use serde::{Deserialize, Serialize};

use super::{Lock, Replica, commit_if_any};
use crate::Result;
use crate::encoding::encode;
use crate::history::{Sameness, plain_record};
use crate::replica::members::doubted::{self, Doubted, Word, signing_depot};
use crate::tables::{POLICY, POLICY_WORD};

plain_record!(Policy, PolicyWord);

const SIGNED_AS: &str = "larch policy";
/// However wrong a clock is, it leaves editions to count on with.
const LATEST_TIME: u32 = u32::MAX - (1 << 24);

/// What the fleet as a whole has chosen. The highest edition wins. A van passes it on only as a [`PolicyWord`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Policy {
    edition: u32,
    // Off by default. With it, edits to different fields of one JSON record merge with no conflict; how many conflicts
    // that saves has not been measured. It is off because Larch cannot know that a record's fields are independent. Turn
    // it on where they are. Merging a key that 800 crews wrote took 53 ms, against 56 ms without:
    // journal/what-a-write-replaces.md.
    pub merges_fields: bool,
}

impl Policy {
    /// No choice that a depot makes is lower.
    const WITHDRAWN: Policy = Policy { edition: 1, merges_fields: false };

    pub fn read(session: &Session) -> Result<Policy> {
        Ok(POLICY.get(session, &())?.unwrap_or_default())
    }

    /// The same choice, made later than that `edition`.
    pub fn outranking(self, edition: u64) -> Policy {
        let edition = u32::try_from(edition).unwrap_or(u32::MAX).max(self.edition).saturating_add(1);
        Policy { edition, ..self }
    }

    /// Whether any commit may merge by field. Those go on doing so once the fleet has opted out.
    pub fn may_have_merged_fields(self) -> bool {
        self != Policy::default()
    }

    /// When a save counts as giving a key a value that it has, or had.
    pub fn sameness(self) -> Sameness {
        if self.merges_fields { Sameness::ByValue } else { Sameness::ByText }
    }
}

/// A depot's word for a policy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PolicyWord {
    policy: Policy,
    signer: PublicKey,
    signature: Signature,
}

impl PolicyWord {
    /// A depot's own, or the last that a van has had. `None` in a fleet that has never chosen.
    pub fn of(replica: &Replica, session: &Session) -> Result<Option<PolicyWord>> {
        let policy = Policy::read(session)?;
        if policy == Policy::default() {
            return Ok(None);
        } else if !replica.duties().merges {
            return POLICY_WORD.get(session, &());
        }
        let own = replica.identity(session)?;
        let signature = own.sign(SIGNED_AS, &encode(&policy));
        Ok(Some(PolicyWord { policy, signer: own.certificate.key(), signature }))
    }
}

impl Replica {
    /// Whether this replica's new commits allow JSON objects to merge field by field.
    pub fn merges_fields(&self) -> Result<bool> {
        Ok(Policy::read(&self.session()?)?.merges_fields)
    }

    /// On a depot, opts the fleet in or out of merging JSON objects field by field. Each commit records
    /// the choice that its author knew, so replicas that hear of it at different times still agree.
    pub fn set_merges_fields(&self, merges_fields: bool) -> Result<()> {
        self.require_depot()?;
        // A depot that is cut off or restored may not know the last edition, so the clock says which is later.
        let now = self.now().min(LATEST_TIME.into()) as u32;
        self.update_policy(|old| Policy { edition: old.edition.saturating_add(1).max(now), merges_fields })
    }

    pub(crate) fn update_policy(&self, update: impl FnOnce(Policy) -> Policy) -> Result<()> {
        let _turn = self.lock(Lock::Policy)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let policy = update(Policy::read(&session)?);
        POLICY.set(&mut batch, &(), &policy);
        Doubted::settle(&session, &mut batch, doubted::MERGE_FIELDS, policy.edition.into())?;
        Ok(session.commit(batch)?)
    }

    /// A van stops merging by field once the depot on whose word it does so is out, until another depot says so. It
    /// keeps that word, for a depot that may have lost it.
    pub(crate) fn drop_policy_of_a_revoked_depot(&self) -> Result<()> {
        let _turn = self.lock(Lock::Policy)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let roster = self.roster(&session)?;
        if let Some(word) = POLICY_WORD.get(&session, &())?
            && roster.is_revoked(&word.signer)
            && !roster.is_merely_replaced(word.signer)
            && Policy::read(&session)? == word.policy
        {
            POLICY.set(&mut batch, &(), &Policy::WITHDRAWN);
        }
        commit_if_any(&session, batch)
    }

    /// Takes the policy of `word`, if a depot in good standing gave it and no later one is known. A van keeps the word too.
    pub(crate) fn hear_policy(&self, word: PolicyWord) -> Result<()> {
        let _turn = self.lock(Lock::Policy)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let (known, roster) = (Policy::read(&session)?, self.roster(&session)?);
        let signer_of = |it: &PolicyWord| {
            signing_depot(&roster, (it.signer, it.signature), SIGNED_AS, &encode(&it.policy))
        };
        let is_signed = |it: &PolicyWord| signer_of(it).is_some_and(|by| roster.standing(by).is_ok());
        let Some(signer) = signer_of(&word).filter(|_| word.policy >= known) else { return Ok(()) };
        if roster.standing(signer).is_err() {
            let Policy { edition, merges_fields } = word.policy;
            if self.duties().merges && merges_fields != known.merges_fields {
                Doubted::note(
                    &session,
                    &mut batch,
                    signer,
                    edition.into(),
                    Word::MergeFields(merges_fields),
                )?;
            }
            return commit_if_any(&session, batch);
        }
        if word.policy > known {
            POLICY.set(&mut batch, &(), &word.policy);
        }
        // Two depots' words for one policy would otherwise go round among vans for ever.
        let is_as_good = |kept: PolicyWord| kept.policy == word.policy && is_signed(&kept);
        if !self.duties().merges && !POLICY_WORD.get(&session, &())?.is_some_and(is_as_good) {
            POLICY_WORD.set(&mut batch, &(), &word);
        }
        commit_if_any(&session, batch)
    }
}
