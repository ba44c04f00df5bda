//! How the fleet's policy is chosen and passed on. The highest edition wins.

use std::cmp::Ordering::Greater;

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_trust::{PublicKey, Role, Signature};
use serde::{Deserialize, Serialize};

use super::ReviewPolicy;
use crate::encoding::encode;
use crate::history::plain_record;
use crate::replica::members::doubted::{self, Doubted, Word, signing_depot};
use crate::replica::{Lock, commit_if_any};
use crate::tables::{
    FORMER_POLICIES, HELD_UNDER, HOLDS, INBOX, OVERTAKEN_EDITIONS, REVIEW_POLICY, WENT_BACK,
};
use crate::{Error, Replica, Result, names};

plain_record!(Edition);

const SIGNED_AS: &str = "larch review policy";
/// The policy travels in the first message of a link.
const MOST_MEMBERS: usize = 1000;
/// More than any depot can choose, so that a run of changes never puts its numbers ahead of the clock.
const EDITIONS_IN_A_SECOND: u64 = 1 << 20;

/// A change to the fleet's [`ReviewPolicy`]. What it does not mention stays as it is.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PolicyChange {
    /// Start from this policy, and not from the present one.
    pub start: Option<ReviewPolicy>,
    /// Go back to a new fleet's limits. The members whose work is all held stay so.
    pub default_limits: bool,
    /// Hold more deletions than this, whatever share of the keys they are unless `deletes_percent` is given too.
    pub deletes: Option<u64>,
    /// A new [`ReviewPolicy::deletes_percent`].
    pub deletes_percent: Option<u64>,
    /// A new [`ReviewPolicy::edits`].
    pub edits: Option<u64>,
    /// Members to add to those whose work is all held.
    pub hold: Vec<String>,
    /// Members to take off that list.
    pub release: Vec<String>,
}

impl From<ReviewPolicy> for PolicyChange {
    fn from(policy: ReviewPolicy) -> PolicyChange {
        PolicyChange { start: Some(policy), ..PolicyChange::default() }
    }
}

impl PolicyChange {
    fn applied_to(self, present: ReviewPolicy) -> Result<ReviewPolicy> {
        let mut policy = self.start.unwrap_or(present);
        if self.default_limits {
            policy = ReviewPolicy { members: policy.members, ..ReviewPolicy::default() };
        }
        let percent = self.deletes_percent.or(self.deletes.map(|_| 0));
        policy.deletes = self.deletes.or(policy.deletes);
        policy.deletes_percent = match percent.unwrap_or(policy.deletes_percent.into()) {
            100.. => return Err(Error::Invalid("the percentage of deletions must be under 100".into())),
            1.. if policy.deletes.is_none() => {
                return Err(Error::Invalid(
                    "a percentage of deletions needs a number of deletions too".into(),
                ));
            }
            percent => percent as u8,
        };
        policy.edits = self.edits.or(policy.edits);
        policy.members.extend(self.hold);
        if let Some(name) = self.release.into_iter().find(|name| !policy.members.remove(name)) {
            return Err(Error::Invalid(format!("the policy does not name {name:?}")));
        }
        if policy.members.len() > MOST_MEMBERS {
            return Err(Error::Invalid(format!("a policy may name at most {MOST_MEMBERS} members")));
        }
        policy.members.iter().try_for_each(|name| names::check_received(name))?;
        Ok(policy)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edition {
    number: u64,
    policy: ReviewPolicy,
    /// By which a van can bring it back to a restored depot. Every backup has the founding one, so that needs none.
    signed: Option<(PublicKey, Signature)>,
}

impl Edition {
    pub fn read(session: &Session) -> Result<Option<Edition>> {
        REVIEW_POLICY.get(session, &())
    }

    pub fn policy_in(session: &Session) -> Result<ReviewPolicy> {
        Doubted::tighten(session, Edition::stored_policy(session)?)
    }

    fn stored_policy(session: &Session) -> Result<ReviewPolicy> {
        Ok(Edition::read(session)?.map_or(ReviewPolicy::OFF, |it| it.policy))
    }

    pub fn found(batch: &mut Batch) {
        REVIEW_POLICY.set(batch, &(), &Edition { number: 0, policy: ReviewPolicy::default(), signed: None });
    }

    /// Whether an operator chose it, and later than `known`.
    pub fn is_news_after(&self, known: Option<&Edition>) -> bool {
        self.number > 0 && known.is_none_or(|it| (self.number, &self.policy) > (it.number, &it.policy))
    }

    /// Whether a replica would take it from one with that role.
    pub fn counts_from(&self, sender: Role) -> bool {
        sender == Role::Depot || self.signed.is_some()
    }

    pub(super) fn choose(depot: &Replica, change: PolicyChange) -> Result<ReviewPolicy> {
        depot.notice_copy_once()?;
        let _turn = depot.lock(Lock::Policy)?;
        let (session, mut batch) = (depot.session()?, Batch::default());
        // A doubted policy may be a thief's, so nothing of it is signed.
        let policy = change.clone().applied_to(Edition::stored_policy(&session)?)?;
        // A depot that is cut off or restored may not know the last edition, so the clock says which is later.
        let known = Edition::read(&session)?.map_or(0, |it| it.number);
        let number = known.saturating_add(1).max(depot.now().saturating_mul(EDITIONS_IN_A_SECOND));
        if change.start.is_none() && WENT_BACK.get(&session, &())? >= Some(known / EDITIONS_IN_A_SECOND) {
            OVERTAKEN_EDITIONS.set(&mut batch, &known, &number);
        }
        match change.start {
            Some(_) => Doubted::settle(&session, &mut batch, doubted::REVIEW_POLICY, u64::MAX)?,
            None => Doubted::settle_repeated(&session, &mut batch, &policy)?,
        }
        REVIEW_POLICY.set(&mut batch, &(), &Edition::sign(depot, &session, number, policy)?);
        change_kept_holds(&session, &mut batch, &change)?;
        session.commit(batch)?;
        Edition::policy_in(&depot.session()?)
    }

    fn sign(depot: &Replica, session: &Session, number: u64, policy: ReviewPolicy) -> Result<Edition> {
        let own = depot.identity(session)?;
        let signed = Some((own.certificate.key(), own.sign(SIGNED_AS, &encode(&(number, &policy)))));
        Ok(Edition { number, policy, signed })
    }

    /// Signs the present policy again, just above a `dismissed` edition that vans may have. A thief must not use up the numbers.
    pub fn outrank(depot: &Replica, session: &Session, batch: &mut Batch, dismissed: u64) -> Result<()> {
        let known = Edition::read(session)?.map_or(0, |it| it.number);
        // Another depot may have made a later choice, which this would replace.
        let is_alone = depot.roster(session)?.depots().all(|it| it.name() == depot.name());
        if is_alone && (known..u64::MAX / 2).contains(&dismissed) {
            let again = Edition::sign(depot, session, dismissed + 1, Edition::stored_policy(session)?)?;
            REVIEW_POLICY.set(batch, &(), &again);
            OVERTAKEN_EDITIONS.set(batch, &known, &dismissed);
        }
        Ok(())
    }

    /// Whether this depot signed a later edition without knowing of this one, which holds more.
    fn was_overtaken(&self, session: &Session) -> Result<bool> {
        let is_between = |(known, chosen)| known < self.number && self.number < chosen;
        Ok(OVERTAKEN_EDITIONS.all(session).process_results(|mut gaps| gaps.any(is_between))?
            && !doubted::holds_as_much(&Edition::stored_policy(session)?, &self.policy))
    }

    /// Takes it, if no later one is known and a depot in good standing has sent or signed it.
    pub fn hear(&self, replica: &Replica, sender: Role) -> Result<()> {
        let _turn = replica.lock(Lock::Policy)?;
        let (session, mut batch) = (replica.session()?, Batch::default());
        let (roster, chosen) = (replica.roster(&session)?, (self.number, &self.policy));
        let order =
            Edition::read(&session)?.map_or(Greater, |known| chosen.cmp(&(known.number, &known.policy)));
        // A depot brings the rejections that a van's word of this policy lacked.
        if sender == Role::Depot && order.is_ge() && FORMER_POLICIES.all(&session).next().is_some() {
            keep_holds(&session, &mut batch)?;
            FORMER_POLICIES.keys(&session)?.iter().for_each(|time| FORMER_POLICIES.remove(&mut batch, time));
        }
        if order.is_le() && !self.was_overtaken(&session)? {
            return commit_if_any(&session, batch);
        }
        let signer =
            self.signed.and_then(|signed| signing_depot(&roster, signed, SIGNED_AS, &encode(&chosen)));
        if order.is_gt() && (sender == Role::Depot || signer.is_some_and(|it| roster.standing(it).is_ok())) {
            keep_holds(&session, &mut batch)?;
            let time = self.number / EDITIONS_IN_A_SECOND;
            if sender == Role::Van && replica.duties().merges && !FORMER_POLICIES.has(&session, &time)? {
                FORMER_POLICIES.set(&mut batch, &time, &Edition::policy_in(&session)?);
            }
            REVIEW_POLICY.set(&mut batch, &(), self);
            Doubted::settle(&session, &mut batch, doubted::REVIEW_POLICY, self.number)?;
        } else if let Some(by) = signer.filter(|_| replica.duties().judges_members) {
            Doubted::note(&session, &mut batch, by, self.number, Word::ReviewPolicy(self.policy.clone()))?;
        }
        commit_if_any(&session, batch)
    }
}

/// Work that waits under an earlier policy is freed only from the limits that `change` mentions.
fn change_kept_holds(session: &Session, batch: &mut Batch, change: &PolicyChange) -> Result<()> {
    let changed = |former: ReviewPolicy| {
        let mut change = change.clone();
        change.release.retain(|name| former.members.contains(name));
        change.applied_to(former)
    };
    for item in HELD_UNDER.all(session) {
        let (id, former) = item?;
        if change.start.is_some() || !INBOX.has(session, &id)? {
            HELD_UNDER.remove(batch, &id);
        } else if let Ok(changed) = changed(former) {
            HELD_UNDER.set(batch, &id, &changed);
        }
    }
    for item in FORMER_POLICIES.all(session) {
        let (ended, former) = item?;
        if change.start.is_some() {
            FORMER_POLICIES.remove(batch, &ended);
        } else if let Ok(changed) = changed(former) {
            FORMER_POLICIES.set(batch, &ended, &changed);
        }
    }
    Ok(())
}

/// Notes the present policy for each commit that it holds.
fn keep_holds(session: &Session, batch: &mut Batch) -> Result<()> {
    for id in HELD_UNDER.keys(session)? {
        if !INBOX.has(session, &id)? {
            HELD_UNDER.remove(batch, &id);
        }
    }
    let policy =
        FORMER_POLICIES.all(session).fold_ok(Edition::policy_in(session)?, |all, it| all.and(it.1))?;
    for item in HOLDS.all(session) {
        let (id, hold) = item?;
        if id == hold.commit && !HELD_UNDER.has(session, &id)? {
            let members = policy.members.get(&hold.author).into_iter().cloned().collect();
            HELD_UNDER.set(batch, &id, &ReviewPolicy { members, ..policy });
        }
    }
    Ok(())
}
