//! The policy on review as signed decisions. Each limit and each held member is a topic of its own.

use larch_records::encoding::{decode, encode};
use larch_store::{Batch, Session};
use larch_trust::{Kind, Roster, Topic, Weight, strictest};
use serde::{Deserialize, Serialize};

use super::ReviewPolicy;
use crate::Result;
use crate::replica::decisions::{doubted_values, open_values};
use crate::replica::migration::editions::ReviewEdition;
use crate::tables::REVIEW_POLICY;

/// A part of the policy that is decided by itself. Its value is a policy that has only that part.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Clause {
    Deletes,
    Edits,
    Member(String),
}

impl Clause {
    /// The limits, and the members that `policy` holds.
    pub fn all_of(policy: &ReviewPolicy) -> impl Iterator<Item = Clause> {
        [Clause::Deletes, Clause::Edits].into_iter().chain(policy.members.iter().cloned().map(Clause::Member))
    }

    pub fn topic(&self) -> Topic {
        Topic { kind: Kind::ReviewPolicy, subject: encode(self).into() }
    }

    pub fn value_in(&self, policy: &ReviewPolicy) -> ReviewPolicy {
        let ReviewPolicy { deletes, deletes_percent, edits, .. } = *policy;
        match self {
            Clause::Deletes => ReviewPolicy { deletes, deletes_percent, ..ReviewPolicy::OFF },
            Clause::Edits => ReviewPolicy { edits, ..ReviewPolicy::OFF },
            Clause::Member(name) => ReviewPolicy {
                members: policy.members.get(name).into_iter().cloned().collect(),
                ..ReviewPolicy::OFF
            },
        }
    }

    pub fn describe(&self, value: &ReviewPolicy) -> String {
        match (self, value.deletes, value.edits) {
            (Clause::Deletes, Some(most), _) => {
                format!("holds deletions of over {most} keys and {}% of all", value.deletes_percent)
            }
            (Clause::Deletes, None, _) => "has no limit on deletions".into(),
            (Clause::Edits, _, Some(most)) => format!("holds over {most} edits"),
            (Clause::Edits, _, None) => "has no limit on edits".into(),
            (Clause::Member(name), ..) if value.members.contains(name) => {
                format!("holds all work of {name:?}")
            }
            (Clause::Member(name), ..) => format!("releases {name:?}"),
        }
    }

    fn decided_in(roster: &Roster) -> impl Iterator<Item = (Clause, &Topic)> {
        let read = roster
            .topics(Kind::ReviewPolicy)
            .filter_map(|it| Some((decode::<Clause>(&it.subject).ok()?, it)));
        // No operator could replace a choice whose subject is spelled in another way.
        read.filter(|(clause, topic)| clause.topic() == **topic)
    }
}

impl ReviewPolicy {
    /// An upgraded replica goes by its old edition until it has a decision.
    pub(crate) fn in_force(session: &Session) -> Result<ReviewPolicy> {
        match REVIEW_POLICY.get(session, &())? {
            Some(policy) => Ok(policy),
            None => Ok(ReviewEdition::read(session)?.map_or(ReviewPolicy::OFF, |it| it.policy)),
        }
    }

    /// Adds to `batch` the effect of the decisions in `roster`.
    pub(in crate::replica) fn follow(batch: &mut Batch, roster: &Roster) {
        let policy = ReviewPolicy::decided(roster, |_| true);
        if Clause::decided_in(roster).next().is_some() {
            REVIEW_POLICY.set(batch, &(), &policy);
        }
    }

    /// The strictest of the open choices whose weight `counts`.
    pub(super) fn decided(roster: &Roster, counts: impl Fn(Weight) -> bool) -> ReviewPolicy {
        let value = |(clause, topic): (Clause, _)| {
            let open = open_values(roster, topic).into_iter().filter(|(_, weight)| counts(*weight));
            clause.value_in(&strictest(open, ReviewPolicy::OFF, ReviewPolicy::and))
        };
        Clause::decided_in(roster).map(value).fold(ReviewPolicy::OFF, ReviewPolicy::and)
    }

    /// Says who made each doubted choice, and what it is.
    pub(in crate::replica) fn doubted(roster: &Roster) -> impl Iterator<Item = String> {
        let mut by_signer = std::collections::BTreeMap::<_, Vec<_>>::new();
        for (clause, topic) in Clause::decided_in(roster) {
            for (by, value) in doubted_values(roster, topic) {
                by_signer.entry(by).or_default().push(clause.describe(&value));
            }
        }
        by_signer
            .into_iter()
            .map(|(by, clauses)| format!("{by} chose a later policy, which {}", clauses.join(", and ")))
    }
}
