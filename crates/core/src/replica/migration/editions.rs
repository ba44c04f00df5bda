//! The policies of earlier releases, which numbered each whole policy and let the highest edition win.
//!
//! A depot signs its editions as inherited decisions. Those keep their numbers, so depots agree in whatever order they
//! are upgraded, and an old backup or bundle brings back no policy that has been replaced.

use itertools::Itertools;
use larch_records::encoding::encode;
use larch_store::{Batch, Session};
use larch_trust::{Audience, Certificate, Fact, Kind, PublicKey, Role, Roster, Signature, Weight};
use serde::{Deserialize, Serialize};

use crate::replica::decisions::Decider;
use crate::replica::members::doubted::Doubted;
use crate::replica::members::{RosterCache, keep_facts};
use crate::replica::policy::MERGES_FIELDS;
use crate::replica::review::{Clause, SignedHold};
use crate::replica::{Lock, commit_if_any};
use crate::tables::{
    FORMER_POLICIES, HELD_UNDER, HOLDS, IDENTITY, MERGING_EDITION, OVERTAKEN_EDITIONS, REVIEW_EDITION,
    SIGNED_MERGING_EDITION, plain_record,
};
use crate::{Replica, Result, ReviewPolicy};

plain_record!(MergingEdition, SignedMergingEdition, ReviewEdition);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MergingEdition {
    pub number: u32,
    pub merges_fields: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SignedMergingEdition {
    edition: MergingEdition,
    signed: (PublicKey, Signature),
}

#[derive(Clone, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct ReviewEdition {
    number: u64,
    pub policy: ReviewPolicy,
    signed: Option<(PublicKey, Signature)>,
}

impl MergingEdition {
    pub fn read(session: &Session) -> Result<MergingEdition> {
        Ok(MERGING_EDITION.get(session, &())?.unwrap_or_default())
    }

    fn inherit(self, decider: &mut Decider) -> Result<()> {
        if decider.roster.latest_edition(Kind::MergingPolicy) >= Some(self.number.into()) {
            return Ok(());
        }
        decider.inherit(MERGES_FIELDS, &self.merges_fields, self.number.into())
    }
}

impl ReviewEdition {
    pub fn read(session: &Session) -> Result<Option<ReviewEdition>> {
        REVIEW_EDITION.get(session, &())
    }

    pub fn inherit(&self, decider: &mut Decider) -> Result<()> {
        if decider.roster.latest_edition(Kind::ReviewPolicy) >= Some(self.number) {
            return Ok(());
        }
        Clause::all_of(&self.policy)
            .try_for_each(|it| decider.inherit(it.topic(), &it.value_in(&self.policy), self.number))
    }
}

impl Replica {
    /// A later edition that reaches an upgraded depot must ease nothing there. So the depot signs the inherited limits
    /// that the edition ends, and the stricter are in force. A restored depot's are only out of date.
    pub(in crate::replica) fn uphold_edition(
        &self,
        session: &Session,
        before: &Roster,
        after: &Roster,
    ) -> Result<Vec<Fact>> {
        let [own, latest] = [before, after].map(|it| it.latest_edition(Kind::ReviewPolicy));
        let Some(own) = own.filter(|_| own < latest) else { return Ok(Vec::new()) };
        if self.doubts_roster(session)? {
            return Ok(Vec::new());
        }
        let mut decider = Decider::new(self.identity(session)?, after, (self.environment().random)());
        for topic in after.topics(Kind::ReviewPolicy) {
            let open = after.choices(topic);
            let ended = after.choices_since(topic, own).into_iter().filter(|it| {
                (it.decision.edition(), it.weight) == (Some(own), Weight::Sound)
                    && open.iter().all(|open| open.value != it.value)
            });
            for value in ended.map(|it| it.value).unique() {
                decider.add_encoded(topic.clone(), Audience::Everyone, value.into())?;
            }
        }
        Ok(decider.into_facts())
    }
}

pub(super) fn sign_as_decisions(session: &Session, batch: &mut Batch) -> Result<()> {
    if let Some(depot) = IDENTITY.get(session, &())?.filter(|it| it.certificate.role() == Role::Depot) {
        let before = RosterCache::new(depot.certificate.fleet()).read(session)?;
        let mut decider = Decider::new(depot, &before, [0; 32]);
        MergingEdition::read(session)?.inherit(&mut decider)?;
        ReviewEdition::read(session)?.iter().try_for_each(|it| it.inherit(&mut decider))?;
        let chosen = ReviewPolicy::in_force(session)?;
        let in_force =
            Doubted::binding_editions(session)?.into_iter().fold(chosen.clone(), ReviewPolicy::and);
        for clause in Clause::all_of(&in_force).filter(|it| it.value_in(&in_force) != it.value_in(&chosen)) {
            decider.add(clause.topic(), Audience::Everyone, &clause.value_in(&in_force))?;
        }
        // The present policy would not hold these again.
        let has_former_policy = !FORMER_POLICIES.keys(session)?.is_empty();
        for item in HOLDS.all(session) {
            let (id, hold) = item?;
            if id == hold.commit && (has_former_policy || HELD_UNDER.has(session, &id)?) {
                let held = SignedHold::Held { reason: hold.reason, relief: Default::default() };
                decider.add(SignedHold::topic(id), Audience::Depots, &held)?;
            }
        }
        keep_facts(session, batch, &mut before.clone(), decider.into_facts())?;
    }
    SIGNED_MERGING_EDITION.keys(session)?.iter().for_each(|key| SIGNED_MERGING_EDITION.remove(batch, key));
    HELD_UNDER.keys(session)?.iter().for_each(|key| HELD_UNDER.remove(batch, key));
    FORMER_POLICIES.keys(session)?.iter().for_each(|key| FORMER_POLICIES.remove(batch, key));
    OVERTAKEN_EDITIONS.keys(session)?.iter().for_each(|key| OVERTAKEN_EDITIONS.remove(batch, key));
    Ok(())
}

/// The editions in a bundle of an earlier release.
pub struct BundledEditions<'a> {
    pub merging: MergingEdition,
    pub signed_merging: Option<SignedMergingEdition>,
    pub review: Option<&'a ReviewEdition>,
}

impl BundledEditions<'_> {
    /// Takes those that a depot in good standing has sent or signed.
    pub fn take(self, replica: &Replica, maker: &Certificate) -> Result<()> {
        let (roster, is_from_depot) = (replica.roster(&replica.session()?)?, maker.role() == Role::Depot);
        let is_signed = |(key, signature): (PublicKey, Signature), purpose, message: &[u8]| {
            roster.depots().any(|it| it.key() == key && it.verify(purpose, message, &signature).is_ok())
        };
        let signed =
            self.signed_merging.filter(|it| is_signed(it.signed, "larch policy", &encode(&it.edition)));
        let merging =
            is_from_depot.then_some(self.merging).max(signed.map(|it| it.edition)).filter(|it| it.number > 0);
        let review = self.review.filter(|ReviewEdition { number, policy, signed }| {
            is_from_depot
                || signed.is_some_and(|it| is_signed(it, "larch review policy", &encode(&(number, policy))))
        });
        if merging.is_none() && review.is_none() {
            return Ok(());
        } else if replica.is_depot() {
            return Decider::at(replica, |_, decider| {
                merging.iter().try_for_each(|it| it.inherit(decider))?;
                review.iter().try_for_each(|it| it.inherit(decider))
            });
        }
        let _turn = replica.lock(Lock::Members)?;
        let (session, mut batch) = (replica.session()?, Batch::default());
        // A van cannot sign, and goes by an edition only until a depot's decisions reach it.
        let roster = replica.roster(&session)?;
        let is_undecided = |kind| roster.topics(kind).next().is_none();
        if is_undecided(Kind::MergingPolicy) && merging > Some(MergingEdition::read(&session)?) {
            merging.inspect(|it| MERGING_EDITION.set(&mut batch, &(), it));
        }
        if is_undecided(Kind::ReviewPolicy) && review > ReviewEdition::read(&session)?.as_ref() {
            review.inspect(|it| REVIEW_EDITION.set(&mut batch, &(), it));
        }
        commit_if_any(&session, batch)
    }
}

#[test]
fn an_old_policy_stays_in_force_and_an_old_bundle_brings_back_no_released_member() {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot"), "depot").unwrap();
    let holding = |name: &str, number| ReviewEdition {
        number,
        policy: ReviewPolicy { members: [name.into()].into(), ..ReviewPolicy::OFF },
        signed: None,
    };
    let held = || Vec::from_iter(depot.review().policy().unwrap().members);
    let store = |change: &dyn Fn(&Session, &mut Batch)| {
        let (session, mut batch) = (depot.session().unwrap(), Batch::default());
        change(&session, &mut batch);
        session.commit(batch).unwrap();
    };
    store(&|_, batch| REVIEW_EDITION.set(batch, &(), &holding("acme", 5)));
    store(&|session, batch| sign_as_decisions(session, batch).unwrap());
    assert_eq!(held(), ["acme"]);

    depot
        .review()
        .set_policy(crate::PolicyChange { release: vec!["acme".into()], ..Default::default() })
        .unwrap();
    let maker = depot.identity(&depot.session().unwrap()).unwrap().certificate;
    for (edition, expected) in
        [(holding("acme", 5), vec![]), (holding("early", 4), vec![]), (holding("late", 6), vec!["late"])]
    {
        let bundled = BundledEditions {
            merging: MergingEdition::default(),
            signed_merging: None,
            review: Some(&edition),
        };
        bundled.take(&depot, &maker).unwrap();
        assert_eq!(held(), expected);
    }
}

#[test]
fn a_later_edition_eases_nothing_on_an_upgraded_depot() {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot"), "depot").unwrap();
    let maker = depot.identity(&depot.session().unwrap()).unwrap().certificate;
    let take = |number, members: &[&str]| {
        let members = members.iter().map(|it| it.to_string()).collect();
        let edition =
            ReviewEdition { number, policy: ReviewPolicy { members, ..ReviewPolicy::OFF }, signed: None };
        let bundled = BundledEditions {
            merging: MergingEdition::default(),
            signed_merging: None,
            review: Some(&edition),
        };
        bundled.take(&depot, &maker).unwrap();
        Vec::from_iter(depot.review().policy().unwrap().members)
    };
    take(5, &["acme"]);
    assert_eq!(take(6, &["late"]), ["acme", "late"]);
    depot
        .review()
        .set_policy(crate::PolicyChange { release: vec!["acme".into()], ..Default::default() })
        .unwrap();
    assert_eq!(take(7, &[]), ["late"]);
}
