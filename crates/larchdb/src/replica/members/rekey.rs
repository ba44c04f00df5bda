//! Replacing a replica's key in place.

use std::collections::BTreeSet;

use larch_store::Session;
use larch_trust::{Fact, Identity, SecretKey};

use crate::history::{held, tables};
use crate::replica::{Lock, Locked, current};
use crate::tables::{IDENTITY, TURNED_AWAY};
use crate::{Error, Replica, Result};

impl Replica {
    /// Gives a depot a new key on its own authority, and retires the old one. Everything else stays, and unsent
    /// work still merges. It must not be served meanwhile. A van, or a revoked depot, needs
    /// [`rekey_from`](Replica::rekey_from).
    pub fn rekey(&self) -> Result<Replica> {
        let _alone = self.lock_for_rekey()?;
        let session = self.session()?;
        let old = self.identity(&session)?;
        if !self.is_depot() {
            return Err(Error::Invalid(format!(
                "a van needs an invitation for a new key: run `larch invite {} --rekey` at a depot, and \
                 `larch rekey ADDRESS --invite FILE` here",
                self.name()
            )));
        }
        self.roster(&session)?.standing(&old.certificate)?;
        let key = SecretKey::from_seed((self.environment().random)());
        let certificate = old.issue(self.name(), self.role(), key.public(), self.now())?;
        self.take_identity(Identity { key, certificate })
    }

    /// A server would go on proving the old key.
    pub(crate) fn lock_for_rekey(&self) -> Result<Locked> {
        let served = || Error::Invalid(format!("{} is being served; stop that first", self.dir().display()));
        Lock::Serve.take_from_the_dying(self.store())?.ok_or_else(served)
    }

    /// In one batch: takes the new key, has it adopt the unsent commits, and has the old key retire itself.
    pub(crate) fn take_identity(&self, new: Identity) -> Result<Replica> {
        // No commit may be signed with the old key once they are listed. Waiting for several branches could deadlock.
        let lock = |branch: String| {
            let busy = || Error::Invalid(format!("{branch} is being written; run this again"));
            Lock::Branch(&branch).try_take(self.store())?.ok_or_else(busy)
        };
        let _branches = self.branches()?.into_iter().map(lock).collect::<Result<Vec<_>>>()?;
        self.add_facts(|session, roster, batch| {
            let (old, admission) = (self.identity(session)?, Fact::Admitted(new.certificate.clone()));
            let mut roster = roster.clone();
            roster.admit(&new.certificate, new.key.public(), None)?;
            roster.learn(admission.clone())?;
            let adoption = new.adopt(&self.own_unsent_commits(session)?);
            let retirement = roster.standing(&old.certificate).is_ok().then(|| old.retire(&roster));
            IDENTITY.set(batch, &(), &new);
            TURNED_AWAY.remove(batch, &());
            Ok([admission].into_iter().chain(adoption).chain(retirement).collect())
        })?;
        Ok(Replica::assemble(self.environment().clone(), self.dir(), self.store().clone(), new))
    }

    fn own_unsent_commits(&self, session: &Session) -> Result<Vec<[u8; 32]>> {
        let mut unsent = BTreeSet::from_iter(tables::INBOX.keys(session)?);
        for item in tables::BRANCHES.all(session).chain(tables::TAGS.all(session)) {
            unsent.extend(item?.1.pending(session, &[])?);
        }
        // Every depot that merged a van's commit may yet be restored from before that.
        if !self.is_depot() {
            let ledger = current(session)?.mainline.ledger;
            for id in tables::COMMITS.keys(session)? {
                unsent.extend(ledger.has_merged(session, id)?.then_some(id));
            }
        }
        let own = |id| Ok((held(session, id)?.author() == self.name()).then_some(id.hash.0));
        unsent.into_iter().map(own).filter_map(Result::transpose).collect()
    }
}
