//! Invitations: making, redeeming and voiding them.

use larch_records::encoding::digest;
use larch_store::{Batch, Session};
use larch_tree::Hash;
use larch_trust::{Certificate, Fact, Invitation, PublicKey, Refusal, Role, Roster};
use serde::{Deserialize, Serialize};

use super::keys_called;
use super::limits::{Source, narrowest};
use crate::replica::{Lock, days};
use crate::tables::{INVITATIONS, INVITED_LIMITS, INVITED_SOURCE, plain_record};
use crate::{Access, Error, Replica, Result};

plain_record!(Invited);
/// An invitation that was mislaid must not let a stranger in for ever.
const INVITATION_DAYS: u32 = 30;
/// A time that no clock comes near.
const LAPSED: u64 = u64::MAX;

#[derive(Clone, Serialize, Deserialize)]
pub struct Invited {
    name: String,
    role: Role,
    made: u64,
    /// The keys that had the name already.
    replaces: Vec<PublicKey>,
    redeemed: Option<Certificate>,
}

impl Invited {
    fn is_unused_for(&self, name: &str) -> bool {
        self.name == name && self.redeemed.is_none()
    }

    /// A depot that is restored from a copy forgets which invitations were used, but hears who has joined.
    /// If that member was then revoked, the revocation has made this lapse.
    fn has_lapsed(&self, roster: &Roster, joiner: PublicKey, now: u64) -> bool {
        now.abs_diff(self.made) > days(INVITATION_DAYS)
            || keys_called(roster, &self.name)
                .any(|key| key != joiner && !self.replaces.contains(&key) && !roster.is_revoked(&key))
    }
}

impl Replica {
    /// An invitation to clone from this depot, once, within 30 days. To replace a lost replica,
    /// [revoke](Replica::revoke) it first. A name that has had [limits](Replica::limits_of) keeps them.
    pub fn invite(&self, name: &str, role: Role) -> Result<Invitation> {
        self.require_free_name(name)?;
        self.make_invitation(name, role, &self.limits_of(name)?.unwrap_or_default(), Source::Inherited)
    }

    /// [`invite`](Replica::invite), for a van or device whose peers will hold it to the limits of `access`. Its name
    /// keeps them until it is revoked and invited in this way again. The default `Access` lifts them all.
    pub fn invite_limited(&self, name: &str, access: &Access) -> Result<Invitation> {
        access.check_size()?;
        self.require_free_name(name)?;
        self.make_invitation(name, Role::Van, access, Source::Stated)
    }

    /// The limits that a new key with this name would keep, or `None` if the name is unknown here. It fails if the
    /// name's keys and unused invitations disagree, and none of them is the narrowest.
    pub fn limits_of(&self, name: &str) -> Result<Option<Access>> {
        let (session, roster) = (self.session()?, self.roster_once_recalled()?);
        let holders = roster.last_called(name);
        let mut candidates = Vec::from_iter(holders.iter().map(|it| Access::of(it)));
        for item in INVITATIONS.all(&session) {
            let (id, invited) = item?;
            if invited.is_unused_for(name) && holders.iter().all(|it| invited.replaces.contains(&it.key())) {
                candidates.extend(INVITED_LIMITS.get(&session, &id)?);
            }
        }
        match narrowest(&candidates) {
            None if !candidates.is_empty() => Err(Refusal::LimitsUnknown { name: name.into() }.into()),
            limits => Ok(limits.cloned()),
        }
    }

    fn require_free_name(&self, name: &str) -> Result<()> {
        self.require_depot()?;
        if self.members_called(name)?.iter().any(|member| !member.revoked) {
            return Err(Refusal::NameTaken { name: name.into() }.into());
        }
        Ok(())
    }

    /// The same for a member that is to [replace its key](Replica::rekey_from), or whose disk was wiped or destroyed.
    /// This leaves its old key good, so that those of its commits which other vans still carry can reach mainline.
    /// A van that this depot does not know can only replace its key, since its old certificate must show its limits.
    pub fn invite_keeping_old_key(&self, name: &str, role: Role) -> Result<Invitation> {
        let limits = self.limits_of(name)?;
        let source = if limits.is_none() && role == Role::Van { Source::Unknown } else { Source::Inherited };
        self.make_invitation(name, role, &limits.unwrap_or_default(), source)
    }

    fn make_invitation(&self, name: &str, role: Role, access: &Access, source: Source) -> Result<Invitation> {
        if role == Role::Depot && access.is_limited() {
            return Err(Error::Invalid(format!(
                "{name} has limits, and a depot cannot; choose another name"
            )));
        }
        self.notice_copy_once()?;
        self.recall_revocations()?;
        // A revocation of the name comes wholly before this invitation, or voids it.
        let _turn = self.lock(Lock::Members)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let invitation = self.identity(&session)?.invite(name, role, (self.environment().random)())?;
        if self.members_called(name)?.iter().any(|member| member.role != role && !member.revoked) {
            return Err(Refusal::NameTaken { name: name.into() }.into());
        }
        let replaces = keys_called(&*self.roster(&session)?, name).collect();
        let invited = Invited { name: name.into(), role, made: self.now(), replaces, redeemed: None };
        let [plain, limited] = invitation_names(&invitation.secret);
        let id = if access.is_limited() || source == Source::Unknown { limited } else { plain };
        if source == Source::Stated {
            forget_unused_with_other_limits(&session, &mut batch, name, access)?;
        }
        INVITATIONS.set(&mut batch, &id, &invited);
        if source != Source::default() {
            INVITED_SOURCE.set(&mut batch, &id, &source);
        }
        if access.is_limited() {
            INVITED_LIMITS.set(&mut batch, &id, access);
        }
        session.commit(batch)?;
        Ok(invitation)
    }

    /// Admits the holder of `key`. Asking again with the same key gives the same answer, so that a
    /// clone that was cut can resume. A member that replaces its key shows its `old` certificate.
    #[doc(hidden)]
    pub fn redeem(
        &self,
        secret: &[u8; 32],
        key: PublicKey,
        old: Option<&Certificate>,
    ) -> Result<Certificate> {
        self.notice_copy_once()?;
        let ([plain, limited], mut issued) = (invitation_names(secret), None);
        self.add_facts(|session, roster, batch| {
            let id = if INVITATIONS.has(session, &limited)? { limited } else { plain };
            let mut invited = INVITATIONS.get(session, &id)?.ok_or(Refusal::InvitationUnknown)?;
            let mut voucher = None;
            let certificate = match invited.redeemed {
                Some(certificate) if certificate.key() == key => certificate,
                Some(_) => return Err(Refusal::InvitationUsed.into()),
                None if invited.has_lapsed(roster, key, self.now()) => {
                    return Err(Refusal::InvitationLapsed.into());
                }
                None => {
                    // By a clock that has fallen back to 1970, the certificate would have expired already.
                    let depot = self.identity(session)?;
                    let now = self.now().max(depot.certificate.issued());
                    let old = old.filter(|it| it.name() == invited.name && it.check(roster.fleet()).is_ok());
                    let source = INVITED_SOURCE.get(session, &id)?.unwrap_or_default();
                    let access = INVITED_LIMITS.get(session, &id)?.unwrap_or_default();
                    let access = source.limits(access, &invited.name, old)?;
                    let certificate = match access.is_limited() {
                        true => depot.issue_restricted(&invited.name, access.restrictions(), key, now)?,
                        false => depot.issue(&invited.name, invited.role, key, now)?,
                    };
                    voucher = depot.vouch(&certificate, roster);
                    certificate
                }
            };
            invited.redeemed = Some(certificate.clone());
            INVITATIONS.set(batch, &id, &invited);
            issued = Some(certificate.clone());
            Ok(voucher.into_iter().chain([Fact::Admitted(certificate)]).collect())
        })?;
        Ok(issued.ok_or(Refusal::InvitationUnknown)?)
    }
}

/// Makes the unused invitations whose names are `chosen` lapse, by any clock.
pub fn lapse_unused(session: &Session, batch: &mut Batch, chosen: impl Fn(&str) -> bool) -> Result<()> {
    for item in INVITATIONS.all(session) {
        let (id, invited) = item?;
        if invited.redeemed.is_none() && invited.made != LAPSED && chosen(&invited.name) {
            INVITATIONS.set(batch, &id, &Invited { made: LAPSED, ..invited });
        }
    }
    Ok(())
}

/// For a cancellation at that `time` by any depot: voids the name's invitations from until then, and gives the members
/// that have used earlier ones.
pub fn cancel(session: &Session, batch: &mut Batch, name: &str, time: u64) -> Result<Vec<Certificate>> {
    let mut joined = Vec::new();
    for item in INVITATIONS.all(session) {
        let (id, invited) = item?;
        if invited.is_unused_for(name) && invited.made <= time {
            INVITATIONS.set(batch, &id, &Invited { made: LAPSED, ..invited });
        } else if invited.name == name && invited.made < time {
            joined.extend(invited.redeemed);
        }
    }
    Ok(joined)
}

/// The operator's last word on a name's limits replaces his earlier ones.
fn forget_unused_with_other_limits(
    session: &Session,
    batch: &mut Batch,
    name: &str,
    access: &Access,
) -> Result<()> {
    for item in INVITATIONS.all(session) {
        let (id, invited) = item?;
        if invited.is_unused_for(name) && INVITED_LIMITS.get(session, &id)?.unwrap_or_default() != *access {
            INVITATIONS.remove(batch, &id);
            INVITED_LIMITS.remove(batch, &id);
            INVITED_SOURCE.remove(batch, &id);
        }
    }
    Ok(())
}

/// Where a plain invitation is stored, and where one with limits is. An earlier release that is still serving the
/// replica would ignore the limits, so it must not find the second kind.
fn invitation_names(secret: &[u8; 32]) -> [Hash; 2] {
    ["larch invitation", "larch limited invitation"].map(|domain| digest(domain, secret))
}

#[test]
fn an_earlier_release_finds_no_limited_invitation() {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    let invitation = depot.invite_limited("reader", &Access { only: None, is_read_only: true }).unwrap();
    let where_it_looks = digest("larch invitation", &invitation.secret);
    assert!(!INVITATIONS.has(&depot.session().unwrap(), &where_it_looks).unwrap());
}

#[test]
fn one_of_0_1_for_a_revoked_name_lapses_although_another_release_upgraded_its_depot() {
    let dir = tempfile::tempdir().unwrap();
    let stored = concat!(env!("CARGO_MANIFEST_DIR"), "/../larchdb/tests/fixtures/spare-invitation-of-0.1/d1");
    assert!(
        std::process::Command::new("cp").args(["-r", stored]).arg(dir.path()).status().unwrap().success()
    );
    // It only reads, since a copy's first write voids every invitation.
    let session = Replica::open(dir.path().join("d1")).unwrap().session().unwrap();
    let unused = INVITATIONS.all(&session).map(|it| it.unwrap().1).filter(|it| it.is_unused_for("van"));
    assert_eq!(Vec::from_iter(unused.map(|it| it.made)), [LAPSED]);
}
