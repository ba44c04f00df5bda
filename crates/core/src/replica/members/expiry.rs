//! Expiry and renewal of certificates, by a depot whose clock may be wrong.
//!
//! A depot renews its own certificate every year. So one that finds it years old, or the fleet not founded yet,
//! doubts its clock: it renews nobody, and calls a certificate expired by that clock only if the peer's agrees.

use larch_store::{Batch, Session};
use larch_trust::{Certificate, Fact, Identity, Role, Roster};

use super::calendar::{Calendar, YEAR};
use crate::replica::Lock;
use crate::tables::IDENTITY;
use crate::{Replica, Result};

impl Replica {
    pub(crate) fn calendar(&self, session: &Session) -> Result<Calendar> {
        Ok(self.calendar_by(&self.identity(session)?.certificate, &*self.roster(session)?))
    }

    fn calendar_by(&self, own: &Certificate, roster: &Roster) -> Calendar {
        let (now, founded) = (self.now(), roster.founded().min(own.issued()));
        match own.role() {
            Role::Depot => Calendar::of_depot(now, founded, own.issued()),
            _ => Calendar::of_van(now, founded, own.issued()),
        }
    }

    /// The time to judge a peer's certificate by. A van judges none.
    #[doc(hidden)]
    pub fn time_for_expiry(&self, own: &Certificate, peers_clock: Option<u64>) -> Option<u64> {
        let now = self.now();
        // A clock that is behind shuts nobody out.
        let is_ahead = Calendar::of_depot(now, 0, own.issued()).is_doubted();
        let is_sure = !is_ahead || peers_clock.is_some_and(|theirs| theirs.abs_diff(now) < YEAR);
        self.duties().judges_members.then(|| if is_sure { now } else { own.issued() })
    }

    /// A fresh certificate for a member whose own is getting old, if this is a depot.
    #[doc(hidden)]
    pub fn renew(&self, old: &Certificate) -> Result<Option<Certificate>> {
        if !self.duties().judges_members {
            return Ok(None);
        }
        let (identity, now) = (self.identity(&self.session()?)?, self.now());
        let (own, roster) = (&identity.certificate, self.roster(&self.session()?)?);
        if self.calendar_by(own, &roster).is_doubted() || roster.standing(own).is_err() {
            return Ok(None);
        }
        let renew = |old: &Certificate| -> Result<_> {
            // A member that this depot cannot renew is good until it expires, and another depot may renew it.
            let new = old.due_for_renewal(now).then(|| identity.renew(old, now).ok()).flatten();
            let Some(new) = new else { return Ok(None) };
            self.add_facts(|_, _, _| Ok(vec![Fact::Admitted(new.clone())])).map(|_| Some(new))
        };
        // A depot that only takes bundles runs no `serve` to do this, and would come to doubt its clock.
        renew(own)?.map_or(Ok(()), |new| self.adopt_certificate(new))?;
        renew(old)
    }

    /// Keeps a member from expiring while its work arrives, though it may only ever reach vans.
    pub(crate) fn renew_author(&self, roster: &Roster, author: &Certificate) {
        let now = self.now();
        if author.role() == Role::Van
            && author.due_for_renewal(now)
            && roster.renewed(author).due_for_renewal(now)
            && roster.check_writer(author, Some(now)).is_ok()
            && let Err(error) = self.renew(author)
        {
            self.carry_on_after("renewing an author's certificate", &error);
        }
    }

    /// Takes `certificate` as this replica's own, if it is a later one for the same key and on the same terms.
    #[doc(hidden)]
    pub fn adopt_certificate(&self, certificate: Certificate) -> Result<()> {
        let _turn = self.lock(Lock::Members)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let Some(Identity { key, certificate: old }) = IDENTITY.get(&session, &())? else { return Ok(()) };
        self.roster(&session)?.admit(&certificate, key.public(), None)?;
        // A depot renews itself, and a longer chain would pass to all that it admits.
        let is_needless = self.duties().judges_members
            && certificate.depth() > old.depth()
            && !self.calendar(&session)?.is_doubted();
        if !is_needless
            && (certificate.name(), certificate.role(), certificate.restrictions())
                == (old.name(), old.role(), old.restrictions())
            && certificate.expires() > old.expires()
        {
            IDENTITY.set(&mut batch, &(), &Identity { key, certificate });
            session.commit(batch)?;
        }
        Ok(())
    }
}
