//! Invitations: making, redeeming and voiding them.

use larch_store::{Batch, Session};
use larch_tree::Hash;
use larch_trust::{Certificate, Fact, Invitation, PublicKey, Refusal, Role, Roster};
use serde::{Deserialize, Serialize};

use super::keys_called;
use crate::Access;
use crate::encoding::digest;
use crate::history::plain_record;
use crate::replica::{Lock, days};
use crate::tables::{INVITATIONS, INVITED_LIMITS};
use crate::{Replica, Result};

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
    /// [revoke](Replica::revoke) it first.
    pub fn invite(&self, name: &str, role: Role) -> Result<Invitation> {
        self.require_free_name(name)?;
        self.make_invitation(name, role, &Access::default())
    }

    /// [`invite`](Replica::invite), for a van or device whose peers will hold it to the limits of `access`. A new key
    /// keeps them. To change them, revoke the member and invite it again.
    pub fn invite_limited(&self, name: &str, access: &Access) -> Result<Invitation> {
        access.check_size()?;
        self.require_free_name(name)?;
        self.make_invitation(name, Role::Van, access)
    }

    fn require_free_name(&self, name: &str) -> Result<()> {
        self.require_depot()?;
        if self.members()?.iter().any(|member| member.name == name && !member.revoked) {
            return Err(Refusal::NameTaken { name: name.into() }.into());
        }
        Ok(())
    }

    /// The same for a member that is to [replace its key](Replica::rekey_from), or whose disk was wiped or destroyed.
    /// This leaves its old key good, so that those of its commits which other vans still carry can reach mainline.
    pub fn invite_keeping_old_key(&self, name: &str, role: Role) -> Result<Invitation> {
        let roster = self.roster(&self.session()?)?;
        let namesakes =
            roster.members().map(|it| it.certificate).filter(|it| it.name() == name && it.role() == role);
        let latest = namesakes.max_by_key(|it| (!roster.is_revoked(&it.key()), it.issued()));
        self.make_invitation(name, role, &latest.map(Access::of).unwrap_or_default())
    }

    fn make_invitation(&self, name: &str, role: Role, access: &Access) -> Result<Invitation> {
        self.notice_copy_once()?;
        self.recall_revocations()?;
        // A revocation of the name comes wholly before this invitation, or voids it.
        let _turn = self.lock(Lock::Members)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let invitation = self.identity(&session)?.invite(name, role, (self.environment().random)())?;
        if self.members()?.iter().any(|member| member.name == name && member.role != role && !member.revoked)
        {
            return Err(Refusal::NameTaken { name: name.into() }.into());
        }
        let replaces = keys_called(&*self.roster(&session)?, name).collect();
        let invited = Invited { name: name.into(), role, made: self.now(), replaces, redeemed: None };
        INVITATIONS.set(&mut batch, &invitation_name(&invitation.secret), &invited);
        if *access != Access::default() {
            INVITED_LIMITS.set(&mut batch, &invitation_name(&invitation.secret), access);
        }
        session.commit(batch)?;
        Ok(invitation)
    }

    /// Admits the holder of `key`. Asking again with the same key gives the same answer, so that a
    /// clone that was cut can resume.
    pub(crate) fn redeem(&self, secret: &[u8; 32], key: PublicKey) -> Result<Certificate> {
        self.notice_copy_once()?;
        let (id, mut issued) = (invitation_name(secret), None);
        self.add_facts(|session, roster, batch| {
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
                    let certificate = match INVITED_LIMITS.get(session, &id)? {
                        Some(access) => {
                            depot.issue_restricted(&invited.name, access.restrictions(), key, now)?
                        }
                        None => depot.issue(&invited.name, invited.role, key, now)?,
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

fn invitation_name(secret: &[u8; 32]) -> Hash {
    digest("larch invitation", secret)
}
