//! Who belongs to the fleet: the stored roster, and revocation.

pub(crate) mod calendar;
pub mod doubted;
mod expiry;
pub(super) mod from_format_1;
pub mod hold;
pub(crate) mod invitations;
pub mod keepsake;
pub(crate) mod limits;
pub(crate) mod membership;
mod private_files;
pub(crate) mod recovery;
mod rekey;
pub mod restoring;
pub(crate) mod revocation_record;

use std::collections::BTreeSet;
use std::sync::Arc;

use larch_store::{Batch, Session};
use larch_trust::{
    Audience, Certificate, Fact, FactId, FleetId, Heir, Identity, Kind, PublicKey, Role, Roster, Topic,
    void_answers,
};
pub use membership::Membership;
use parking_lot::Mutex;
pub use recovery::{Recovered, Recovery, inherit_recovery};

use super::Replica;
use crate::replica::commits::Gate;
use crate::replica::decisions::Decider;
use crate::replica::review::{Clause, ReviewPolicy};
use crate::replica::{Lock, Policy};
use crate::tables::{FACTS, RECOVERY, VOID_ANSWERS};
use crate::{Error, Result};

crate::tables::own_tables!();

/// Makes `identity` the key and certificate that the replica opens with.
pub(super) fn store_identity(batch: &mut Batch, identity: &larch_trust::Identity) {
    crate::tables::IDENTITY.set(batch, &(), identity);
}

fn keys_called(roster: &Roster, name_or_key: &str) -> impl Iterator<Item = PublicKey> {
    let with_that_key = name_or_key.parse().ok().and_then(|key| roster.member(&key));
    roster.called(name_or_key).chain(with_that_key).map(|member| member.certificate.key())
}

/// A replica of the fleet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// Its name. A replica that replaces another may have the same name, with a new key.
    pub name: String,
    /// Depot or van.
    pub role: Role,
    /// Its public key, in hexadecimal.
    pub key: String,
    /// When its certificate expires, in Unix seconds. Depots renew it long before.
    pub expires: u64,
    /// Whether it has been shut out.
    pub revoked: bool,
}

impl Member {
    fn of(larch_trust::Member { certificate, revoked }: larch_trust::Member) -> Member {
        Member {
            name: certificate.name().into(),
            role: certificate.role(),
            key: certificate.key().to_string(),
            expires: certificate.expires(),
            revoked,
        }
    }
}

/// The roster as far as it has been read. It only ever moves forward, so a session may see it a little early.
pub struct RosterCache(Mutex<(Arc<Roster>, u64)>);

impl RosterCache {
    pub fn new(fleet: FleetId) -> RosterCache {
        RosterCache(Mutex::new((Arc::new(Roster::new(fleet)), 0)))
    }

    pub(super) fn read(&self, session: &Session) -> Result<Arc<Roster>> {
        let (roster, sequence) = &mut *self.0.lock();
        if session.sequence() >= *sequence {
            if roster.fact_count() == 0 {
                *roster = Arc::new(Roster::ignoring(roster.fleet(), void_since_upgrade(session)?));
            }
            if FACTS.has(session, &roster.fact_count())? {
                let roster = Arc::make_mut(roster);
                for item in FACTS.from(session, &roster.fact_count()) {
                    let (number, fact) = item?;
                    // The next fact to be learned takes the first free number, so none after a gap counts.
                    if number != roster.fact_count() {
                        break;
                    }
                    roster.recall(fact);
                }
            }
            if let Some(Recovery::Trusted(key)) = RECOVERY.get(session, &())?
                && roster.recovery_key() != Some(key)
            {
                Arc::make_mut(roster).trust(key);
            }
            *sequence = session.sequence() + 1;
        }
        Ok(roster.clone())
    }
}

/// The answers of revoked depots that this replica was ignoring under Larch 0.1. Until it first learns a fact after
/// its upgrade, all that it has are from then.
fn void_since_upgrade(session: &Session) -> Result<BTreeSet<FactId>> {
    if RECOVERY.has(session, &())? {
        return Ok(VOID_ANSWERS.get(session, &())?.unwrap_or_default());
    }
    Ok(void_answers(&FACTS.all(session).map(|item| Ok(item?.1)).collect::<Result<Vec<_>>>()?))
}

/// The founder's admission, and the limits that a new fleet starts with.
pub fn store_first_facts(session: &Session, batch: &mut Batch, founder: &Identity) -> Result<()> {
    let empty = Arc::new(Roster::new(founder.certificate.fleet()));
    let (mut decider, policy) = (Decider::new(founder.clone(), &empty, [0; 32]), ReviewPolicy::default());
    Clause::all_of(&policy)
        .try_for_each(|it| decider.add(it.topic(), Audience::Everyone, &it.value_in(&policy)))?;
    let facts = [vec![Fact::Admitted(founder.certificate.clone())], decider.into_facts()].concat();
    keep_facts(session, batch, &mut empty.clone(), facts)
}

impl Replica {
    /// The fleet's replicas, by name. A depot knows them all; a van knows the depots and the revoked.
    pub fn members(&self) -> Result<Vec<Member>> {
        let roster = self.roster_once_recalled()?;
        let mut members: Vec<_> = roster.members().map(Member::of).collect();
        members.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(members)
    }

    /// Those of the [members](Replica::members) that have this name.
    pub fn members_called(&self, name: &str) -> Result<Vec<Member>> {
        Ok(self.roster_once_recalled()?.called(name).map(Member::of).collect())
    }

    /// The members that are in on the word of this depot, or of one that it admitted, in the order that they were heard
    /// of here. If it was stolen, nothing but that order tells its thief's from the rest.
    pub fn admitted_through(&self, name_or_key: &str) -> Result<Vec<Member>> {
        let roster = self.roster(&self.session()?)?;
        Ok(roster.admitted_through(&keys_called(&roster, name_or_key).collect()).map(Member::of).collect())
    }

    /// Shuts out the replica with this key, or every one with this name, and voids unused invitations for the name.
    /// That also retires a depot. Work already accepted stays. The word spreads with sync, and also covers any key
    /// that has taken the name elsewhere meanwhile.
    pub fn revoke(&self, name_or_key: &str) -> Result<()> {
        self.require_depot()?;
        self.recall_revocations()?;
        self.add_facts(|session, roster, batch| {
            let identity = self.identity(session)?;
            invitations::lapse_unused(session, batch, |name| name == name_or_key)?;
            let named = Vec::from_iter(keys_called(roster, name_or_key));
            if named.is_empty() && batch.is_empty() {
                return Err(Error::NotFound { kind: "member", name: name_or_key.into() });
            } else if named.is_empty() {
                let mut decider = Decider::new(identity, roster, (self.environment().random)());
                let topic = Topic { kind: Kind::Invitations, subject: name_or_key.into() };
                return decider.add(topic, Audience::Everyone, &self.now()).map(|()| decider.into_facts());
            }
            let own = identity.certificate.key();
            let others = named.iter().filter(|key| **key != own).filter_map(|key| roster.member(key));
            // One that is out only by its chain, or on a revoked depot's word, may come back. And a depot's retirement
            // lists the members that stay, which its thief may have chosen.
            let needs_revoking = |it: &larch_trust::Member| {
                let key = it.certificate.key();
                let is_past =
                    roster.is_retired(key) && (it.certificate.role() == Role::Van || named.contains(&own));
                !is_past && !roster.is_firmly_revoked(key)
            };
            let (mut chosen, out): (Vec<_>, Vec<_>) = others.partition(needs_revoking);
            if chosen.is_empty() && named.contains(&own) {
                let advice = "do it at another depot, or replace its key with `larch rekey`";
                return Err(Error::Invalid(format!("a depot cannot revoke itself; {advice}")));
            } else if chosen.is_empty() {
                // The name may have an heir that this depot has not heard of.
                chosen.extend(out.into_iter().max_by_key(|it| it.certificate.expires()));
            }
            let nonce = (self.environment().random)();
            chosen.iter().map(|member| Ok(identity.revoke(member.certificate, roster, nonce)?)).collect()
        })
        .map(drop)
    }

    /// Refuses a member that has given this replica its facts, if it is revoked, or is the heir to a revoked name.
    /// A depot lists it, and so revokes an heir.
    #[doc(hidden)]
    pub fn vet(&self, member: &Certificate) -> Result<()> {
        let roster = self.roster(&self.session()?)?;
        if self.duties().judges_members
            && (roster.member(&member.key()).is_none() || roster.vet(member).is_err())
        {
            self.learn(vec![Fact::Admitted(member.clone())])?;
        }
        Ok(self.roster(&self.session()?)?.vet(member)?)
    }

    #[doc(hidden)]
    pub fn roster(&self, session: &Session) -> Result<Arc<Roster>> {
        self.0.roster.read(session)
    }

    /// Verifies and keeps facts from a peer. A van keeps only those that vans need.
    #[doc(hidden)]
    pub fn learn(&self, mut facts: Vec<Fact>) -> Result<()> {
        facts.retain(|fact| self.duties().judges_members || fact.for_vans());
        if facts.is_empty() {
            return Ok(());
        }
        let learn = |session: &Session, roster: &Roster, batch: &mut Batch| {
            self.notice_lost_facts(session, roster, batch, &facts)?;
            Ok(facts)
        };
        self.add_facts(learn).map(drop)
    }

    /// Keeps the facts that `make` gives, with all that follows from them. Returns the roster before and after.
    pub(super) fn add_facts(
        &self,
        make: impl FnOnce(&Session, &Roster, &mut Batch) -> Result<Vec<Fact>>,
    ) -> Result<(Arc<Roster>, Arc<Roster>)> {
        let turn = self.lock(Lock::Members)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let before = self.roster(&session)?;
        let recovery = Recovery::read(&session, &before)?;
        if !RECOVERY.has(&session, &())? {
            let mut first = Batch::default();
            RECOVERY.set(&mut first, &(), &recovery);
            let void = void_since_upgrade(&session)?;
            if !void.is_empty() {
                VOID_ANSWERS.set(&mut first, &(), &void);
            }
            session.commit(first)?;
        }
        let (mut roster, made) = (before.clone(), make(&session, &before, &mut batch)?);
        keep_facts(&session, &mut batch, &mut roster, made)?;
        if self.duties().judges_members {
            let followed = self.follow_revocations(&session, &mut batch, &before, &roster)?;
            let upheld = self.uphold_edition(&session, &before, &roster)?;
            keep_facts(&session, &mut batch, &mut roster, [followed, upheld].concat())?;
        }
        let news = || roster.facts_after(before.fact_count());
        if let Recovery::Awaited { excused } = recovery
            && news().any(|fact| matches!(fact, Fact::Endorsed(_)))
            && let Some(key) = roster.agreed_recovery_key(&excused)
        {
            RECOVERY.set(&mut batch, &(), &Recovery::Trusted(key));
        }
        super::commit_if_any(&session, batch)?;
        // A newly trusted recovery key can bring a ruling into force with no new fact.
        let (session, mut batch) = (self.session()?, Batch::default());
        let stored = self.roster(&session)?;
        if stored.recovery_key() != roster.recovery_key() {
            follow_decisions(&session, &mut batch, &stored)?;
            super::commit_if_any(&session, batch)?;
        }
        if news().any(revocation_record::recorded_in(&roster)) {
            self.record_revocations(&roster)?;
        }
        drop(turn);
        let may_change_bars = |fact: &Fact| match fact {
            Fact::Admitted(member) => roster.is_revoked(&member.key()),
            Fact::Decided(_) => false,
            Fact::Revoked(_) | Fact::Endorsed(_) | Fact::Ruled(_) | Fact::Adopted(_) => true,
        };
        if news().any(may_change_bars) {
            // Every merge sifts again, and a damaged ledger must not end the link that could mend it.
            super::rescue::unless_damaged(Gate::sift(self))?;
        }
        Ok((before, roster))
    }

    /// A revocation covers all that its member's name had by then: unused invitations, and keys that the revoker had
    /// not heard of. A depot that finds such a key signs its revocation, which earlier builds understand too.
    fn follow_revocations(
        &self,
        session: &Session,
        batch: &mut Batch,
        before: &Roster,
        after: &Roster,
    ) -> Result<Vec<Fact>> {
        let revoked = after.in_force_since(before).filter(|it| it.covers_name());
        let names = BTreeSet::from_iter(revoked.map(|it| it.who().name()));
        if !names.is_empty() {
            invitations::lapse_unused(session, batch, |name| names.contains(name))?;
        }
        let identity = self.identity(session)?;
        let own = identity.certificate.key();
        let has_revoked = |key| after.in_force().any(|it| (it.who().key(), it.by().key()) == (key, own));
        let is_to_revoke = |it: &Heir| it.certificate.key() != own && !has_revoked(it.certificate.key());
        let heirs = after.heirs(before).into_iter().filter(is_to_revoke);
        let revoke = |Heir { certificate: heir, cause, is_late }| {
            tracing::warn!(name = heir.name(), key = %heir.key(), "revoking a key, since its name was revoked elsewhere");
            Ok(identity.revoke_heir(&heir, cause, if is_late { before } else { after })?)
        };
        let mut followed: Vec<Fact> = heirs.map(revoke).collect::<Result<_>>()?;
        // A thief's word must not shut out a member.
        let news = after.facts_after(before.fact_count());
        let sound = news.filter(|it| it.signer().is_some_and(|key| !after.is_revoked(&key)));
        for (name, time) in sound.filter_map(cancellation) {
            for joiner in invitations::cancel(session, batch, name, time)? {
                if !after.is_revoked(&joiner.key()) {
                    tracing::warn!(name, "revoking a key, since its invitation was cancelled elsewhere");
                    followed.push(identity.revoke(&joiner, after, (self.environment().random)())?);
                }
            }
        }
        Ok(followed)
    }
}

/// The name whose invitations `fact` cancels, and when that was done.
fn cancellation(fact: &Fact) -> Option<(&str, u64)> {
    let Fact::Decided(decision) = fact else { return None };
    let Topic { kind: Kind::Invitations, subject } = decision.topic() else { return None };
    Some((str::from_utf8(subject).ok()?, larch_records::encoding::decode(decision.value()?).ok()?))
}

/// Adds those of `facts` that are new to `roster` and to `batch`, along with the policies that are then in force.
pub(super) fn keep_facts(
    session: &Session,
    batch: &mut Batch,
    roster: &mut Arc<Roster>,
    facts: Vec<Fact>,
) -> Result<()> {
    let known = roster.fact_count();
    for fact in facts {
        let number = roster.fact_count();
        if !roster.has(&fact) && Arc::make_mut(roster).learn(fact.clone())? {
            FACTS.set(batch, &number, &fact);
        }
    }
    // Vans work out the same policies, so no other fact bears on them.
    if roster.facts_after(known).any(Fact::for_vans) {
        follow_decisions(session, batch, roster)
    } else {
        Ok(())
    }
}

fn follow_decisions(session: &Session, batch: &mut Batch, roster: &Roster) -> Result<()> {
    ReviewPolicy::follow(batch, roster);
    Policy::follow(session, batch, roster)
}
