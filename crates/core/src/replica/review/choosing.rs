//! An operator's change to the fleet's policy. It decides only the clauses that it mentions.

use std::collections::BTreeSet;

use larch_records::names;
use larch_trust::{Audience, Weight};

use super::{Clause, ReviewPolicy, Reviewer};
use crate::replica::decisions::Decider;
use crate::replica::migration::editions::ReviewEdition;
use crate::{Error, Replica, Result};

/// Every member stores the decision to hold each.
const MOST_MEMBERS: usize = 1000;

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
    pub(super) fn sign(self, depot: &Replica) -> Result<ReviewPolicy> {
        depot.notice_copy_once()?;
        // Damage may have kept the upgrade from signing it.
        if let Some(edition) = ReviewEdition::read(&depot.session()?)? {
            Decider::at(depot, |_, decider| edition.inherit(decider))?;
        }
        Decider::at(depot, |session, decider| {
            let old = ReviewPolicy::in_force(session)?;
            // A doubted limit may be a thief's, so no part of it is signed.
            let sound = ReviewPolicy::decided(decider.roster, |weight| weight == Weight::Sound);
            let new = self.clone().applied_to(ReviewPolicy { members: old.members.clone(), ..sound })?;
            for clause in &self.clauses(&old) | &self.clauses(&new) {
                decider.replace(clause.topic(), Audience::Everyone, &clause.value_in(&new))?;
            }
            Reviewer::new(depot, session)?.evidence.release_holds(decider, &self, [&old, &new], depot.now())
        })?;
        ReviewPolicy::in_force(&depot.session()?)
    }

    /// The clauses that it mentions. Starting afresh mentions all of `policy`.
    pub(super) fn clauses(&self, policy: &ReviewPolicy) -> BTreeSet<Clause> {
        let mut clauses =
            BTreeSet::from_iter(self.hold.iter().chain(&self.release).cloned().map(Clause::Member));
        clauses.extend(self.start.iter().flat_map(|_| Clause::all_of(policy)));
        clauses.extend(
            (self.default_limits || self.deletes.or(self.deletes_percent).is_some())
                .then_some(Clause::Deletes),
        );
        clauses.extend((self.default_limits || self.edits.is_some()).then_some(Clause::Edits));
        clauses
    }

    fn applied_to(self, present: ReviewPolicy) -> Result<ReviewPolicy> {
        let held_before = present.members.len();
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
        // Depots that choose apart can pass the bound together, and releasing must still work then.
        let most_members = if self.hold.is_empty() { held_before.max(MOST_MEMBERS) } else { MOST_MEMBERS };
        policy.members.extend(self.hold);
        if let Some(name) = self.release.into_iter().find(|name| !policy.members.remove(name)) {
            return Err(Error::Invalid(format!("the policy does not name {name:?}")));
        }
        if policy.members.len() > most_members {
            return Err(Error::Invalid(format!("a policy may name at most {MOST_MEMBERS} members")));
        }
        policy.members.iter().try_for_each(|name| names::check_received(name))?;
        Ok(policy)
    }
}
