//! Who belongs to the fleet: invitations, admissions and revocations.

use std::sync::Arc;

use larch_store::{Batch, Session};
use larch_tree::Hash;
use larch_trust::{Certificate, Fact, FleetId, Identity, Invitation, PublicKey, Refusal, Role, Roster};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{IDENTITY, Replica, days};
use crate::encoding::digest;
use crate::history::{Table, plain_record};
use crate::{Error, Result};

/// Numbered in the order that this replica learned them, so that a cache reads only the new ones.
const FACTS: Table<u64, Fact> = Table::new("fact/");
/// By the hash of their secret.
const INVITATIONS: Table<Hash, Invited> = Table::new("invitation/");
plain_record!(Fact, Invited);
/// An invitation that was mislaid must not let a stranger in for ever.
const INVITATION_DAYS: u32 = 30;

#[derive(Clone, Serialize, Deserialize)]
struct Invited {
    name: String,
    role: Role,
    made: u64,
    /// The keys that had the name already.
    replaces: Vec<PublicKey>,
    redeemed: Option<Certificate>,
}

impl Invited {
    /// A depot that is restored from a copy forgets which invitations were used, but hears who has joined.
    fn has_lapsed(&self, roster: &Roster, joiner: PublicKey, now: u64) -> bool {
        now.abs_diff(self.made) > days(INVITATION_DAYS)
            || keys_named(roster, &self.name).any(|key| key != joiner && !self.replaces.contains(&key))
    }
}

fn keys_named(roster: &Roster, name: &str) -> impl Iterator<Item = PublicKey> {
    roster.members().filter(move |it| it.certificate.name() == name).map(|it| it.certificate.key())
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

/// The roster, with how many stored facts it holds.
pub struct RosterCache(Mutex<(Arc<Roster>, u64)>);

impl RosterCache {
    pub fn new(fleet: FleetId) -> RosterCache {
        RosterCache(Mutex::new((Arc::new(Roster::new(fleet)), 0)))
    }

    fn read(&self, session: &Session) -> Result<(Arc<Roster>, u64)> {
        let mut cache = self.0.lock();
        while let Some(fact) = FACTS.get(session, &cache.1)? {
            Arc::make_mut(&mut cache.0).recall(fact);
            cache.1 += 1;
        }
        Ok(cache.clone())
    }
}

pub fn store_first_fact(batch: &mut Batch, founder: &Certificate) {
    FACTS.set(batch, &0, &Fact::Admitted(founder.clone()));
}

impl Replica {
    /// An invitation to clone from this depot, once, within 30 days. To replace a lost replica,
    /// [revoke](Replica::revoke) it first.
    pub fn invite(&self, name: &str, role: Role) -> Result<Invitation> {
        self.require_depot()?;
        if self.members()?.iter().any(|member| member.name == name && !member.revoked) {
            return Err(Refusal::NameTaken { name: name.into() }.into());
        }
        self.invite_keeping_old_key(name, role)
    }

    /// The same for a replica whose disk was wiped or destroyed. Its old key stays good, so that those of its
    /// commits which other vans still carry can reach mainline.
    pub fn invite_keeping_old_key(&self, name: &str, role: Role) -> Result<Invitation> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let invitation = self.identity(&session)?.invite(name, role, (self.environment().random)())?;
        if self.members()?.iter().any(|member| member.name == name && member.role != role && !member.revoked)
        {
            return Err(Refusal::NameTaken { name: name.into() }.into());
        }
        let replaces = keys_named(&*self.roster(&session)?, name).collect();
        let invited = Invited { name: name.into(), role, made: self.now(), replaces, redeemed: None };
        INVITATIONS.set(&mut batch, &invitation_name(&invitation.secret), &invited);
        session.commit(batch)?;
        Ok(invitation)
    }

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
            for item in INVITATIONS.all(session) {
                let (id, invited) = item?;
                if invited.name == name_or_key && invited.redeemed.is_none() {
                    INVITATIONS.remove(batch, &id);
                }
            }
            let is_named =
                |it: &&Certificate| it.name() == name_or_key || it.key().to_string() == name_or_key;
            let named: Vec<_> = roster.members().map(|member| member.certificate).filter(is_named).collect();
            if named.is_empty() && batch.is_empty() {
                return Err(Error::NotFound { kind: "member", name: name_or_key.into() });
            }
            if named.iter().any(|member| member.key() == identity.certificate.key()) {
                return Err(Error::Invalid("a depot cannot revoke itself; do it at another depot".into()));
            }
            let standing = named.into_iter().filter(|member| !roster.is_revoked(&member.key()));
            standing.map(|member| Ok(identity.revoke(member, roster)?)).collect()
        })
    }

    pub(crate) fn roster(&self, session: &Session) -> Result<Arc<Roster>> {
        Ok(self.0.roster.read(session)?.0)
    }

    /// Verifies and keeps facts from a peer. A van keeps only those that vans need.
    pub(crate) fn learn(&self, mut facts: Vec<Fact>) -> Result<()> {
        facts.retain(|fact| self.is_depot() || fact.for_vans());
        if facts.is_empty() { Ok(()) } else { self.add_facts(|_, _, _| Ok(facts)) }
    }

    /// Admits the holder of `key`. Asking again with the same key gives the same answer, so that a
    /// clone that was cut can resume.
    pub(crate) fn redeem(&self, secret: &[u8; 32], key: PublicKey) -> Result<Certificate> {
        let (id, mut issued) = (invitation_name(secret), None);
        self.add_facts(|session, roster, batch| {
            let mut invited = INVITATIONS.get(session, &id)?.ok_or(Refusal::InvitationUnknown)?;
            let certificate = match invited.redeemed {
                Some(certificate) if certificate.key() == key => certificate,
                Some(_) => return Err(Refusal::InvitationUsed.into()),
                None if invited.has_lapsed(roster, key, self.now()) => {
                    return Err(Refusal::InvitationLapsed.into());
                }
                None => self.identity(session)?.issue(&invited.name, invited.role, key, self.now())?,
            };
            invited.redeemed = Some(certificate.clone());
            INVITATIONS.set(batch, &id, &invited);
            issued = Some(certificate.clone());
            Ok(vec![Fact::Admitted(certificate)])
        })?;
        Ok(issued.ok_or(Refusal::InvitationUnknown)?)
    }

    /// A fresh certificate for a member whose own is getting old, if this is a depot.
    pub(crate) fn renew(&self, old: &Certificate) -> Result<Option<Certificate>> {
        if !self.is_depot() || !old.due_for_renewal(self.now()) {
            return Ok(None);
        }
        let new = self.identity(&self.session()?)?.renew(old, self.now())?;
        self.learn(vec![Fact::Admitted(new.clone())])?;
        Ok(Some(new))
    }

    /// Takes `certificate` as this replica's own, if it is a later one for the same key, name and role.
    pub(crate) fn adopt_certificate(&self, certificate: Certificate) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let Some(Identity { key, certificate: old }) = IDENTITY.get(&session, &())? else { return Ok(()) };
        self.roster(&session)?.admit(&certificate, key.public(), None)?;
        if (certificate.name(), certificate.role()) == (old.name(), old.role())
            && certificate.expires() > old.expires()
        {
            IDENTITY.set(&mut batch, &(), &Identity { key, certificate });
            session.commit(batch)?;
        }
        Ok(())
    }

    fn add_facts(&self, make: impl FnOnce(&Session, &Roster, &mut Batch) -> Result<Vec<Fact>>) -> Result<()> {
        let _turn = self.store().lock("members")?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let (mut roster, mut count) = self.0.roster.read(&session)?;
        for fact in make(&session, &roster, &mut batch)? {
            if Arc::make_mut(&mut roster).learn(fact.clone())? {
                FACTS.set(&mut batch, &count, &fact);
                count += 1;
            }
        }
        super::commit_if_any(&session, batch)
    }
}

fn invitation_name(secret: &[u8; 32]) -> Hash {
    digest("larch invitation", secret)
}
