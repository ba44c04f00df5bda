//! Who belongs to the fleet: the stored roster, and revocation.

pub(crate) mod authors;
mod expiry;
pub(crate) mod invitations;
pub(crate) mod membership;
mod private_files;
pub(crate) mod recovery;
mod rekey;

use std::sync::Arc;

pub use authors::Barred;
use larch_store::{Batch, Session};
use larch_trust::{Certificate, Fact, FleetId, PublicKey, Role, Roster};
pub use membership::Membership;
use parking_lot::Mutex;
pub use recovery::{Recovered, Recovery, inherit_recovery};

use super::Replica;
use crate::history::plain_record;
use crate::replica::Lock;
use crate::tables::{FACTS, RECOVERY};
use crate::{Error, Result};

plain_record!(Fact);

fn keys_called(roster: &Roster, name_or_key: &str) -> impl Iterator<Item = PublicKey> {
    let key = name_or_key.parse().ok();
    let members = roster.members().map(|member| member.certificate);
    members.filter(move |it| it.name() == name_or_key || Some(it.key()) == key).map(Certificate::key)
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

/// The roster as far as it has been read. It only ever moves forward, so a session may see it a little early.
pub struct RosterCache(Mutex<(Arc<Roster>, u64)>);

impl RosterCache {
    pub fn new(fleet: FleetId) -> RosterCache {
        RosterCache(Mutex::new((Arc::new(Roster::new(fleet)), 0)))
    }

    fn read(&self, session: &Session) -> Result<Arc<Roster>> {
        let (roster, sequence) = &mut *self.0.lock();
        if session.sequence() >= *sequence {
            while let Some(fact) = FACTS.get(session, &roster.fact_count())? {
                Arc::make_mut(roster).recall(fact);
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

pub fn store_first_fact(batch: &mut Batch, founder: &Certificate) {
    FACTS.set(batch, &0, &Fact::Admitted(founder.clone()));
}

impl Replica {
    /// The fleet's replicas, by name. A depot knows them all; a van knows the depots and the revoked.
    pub fn members(&self) -> Result<Vec<Member>> {
        let roster = self.roster(&self.session()?)?;
        let describe = |larch_trust::Member { certificate, revoked }| Member {
            name: certificate.name().into(),
            role: certificate.role(),
            key: certificate.key().to_string(),
            expires: certificate.expires(),
            revoked,
        };
        let mut members: Vec<_> = roster.members().map(describe).collect();
        members.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(members)
    }

    /// Shuts out every replica with this name or key, and voids this depot's unused invitations for
    /// the name. That also retires a depot. Work already accepted stays. The word spreads with sync.
    pub fn revoke(&self, name_or_key: &str) -> Result<()> {
        self.require_depot()?;
        self.add_facts(|session, roster, batch| {
            let identity = self.identity(session)?;
            invitations::void_unused(session, batch, |name| name == name_or_key)?;
            let named = Vec::from_iter(keys_called(roster, name_or_key));
            if named.is_empty() && batch.is_empty() {
                return Err(Error::NotFound { kind: "member", name: name_or_key.into() });
            }
            let own = identity.certificate.key();
            let others = named.iter().filter(|key| **key != own).filter_map(|key| roster.member(key));
            // One that is out only on a revoked depot's word may be in elsewhere.
            let is_disputed =
                |key| !roster.is_revoked(&own) && roster.disputed().any(|it| it.who().key() == key);
            let standing =
                Vec::from_iter(others.filter(|it| !it.revoked || is_disputed(it.certificate.key())));
            if standing.is_empty() && named.contains(&own) {
                let advice = "do it at another depot, or replace its key with `larch rekey`";
                return Err(Error::Invalid(format!("a depot cannot revoke itself; {advice}")));
            }
            standing.iter().map(|member| Ok(identity.revoke(member.certificate, roster)?)).collect()
        })
    }

    pub(crate) fn roster(&self, session: &Session) -> Result<Arc<Roster>> {
        self.0.roster.read(session)
    }

    /// Verifies and keeps facts from a peer. A van keeps only those that vans need.
    pub(crate) fn learn(&self, mut facts: Vec<Fact>) -> Result<()> {
        facts.retain(|fact| self.is_depot() || fact.for_vans());
        if facts.is_empty() { Ok(()) } else { self.add_facts(|_, _, _| Ok(facts)) }
    }

    fn add_facts(&self, make: impl FnOnce(&Session, &Roster, &mut Batch) -> Result<Vec<Fact>>) -> Result<()> {
        let turn = self.lock(Lock::Members)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let mut roster = self.roster(&session)?;
        let recovery = Recovery::read(&session, &roster)?;
        if !RECOVERY.has(&session, &())? {
            let mut first = Batch::default();
            RECOVERY.set(&mut first, &(), &recovery);
            session.commit(first)?;
        }
        let (mut is_endorsed, mut may_bar) = (false, false);
        for fact in make(&session, &roster, &mut batch)? {
            let number = roster.fact_count();
            if Arc::make_mut(&mut roster).learn(fact.clone())? {
                FACTS.set(&mut batch, &number, &fact);
                is_endorsed |= matches!(fact, Fact::Endorsed(_));
                may_bar |= !matches!(fact, Fact::Admitted(_));
            }
        }
        if let Recovery::Awaited { excused } = recovery
            && is_endorsed
            && let Some(key) = roster.agreed_recovery_key(&excused)
        {
            RECOVERY.set(&mut batch, &(), &Recovery::Trusted(key));
        }
        super::commit_if_any(&session, batch)?;
        drop(turn);
        if may_bar { self.sift_inbox() } else { Ok(()) }
    }
}
