//! Replacing a replica's key in place.

use std::collections::BTreeSet;

use larch_history::held;
use larch_store::Session;
use larch_trust::{Certificate, Fact, Identity, Roster, SecretKey};

use crate::replica::commits::Commits;
use crate::replica::coverage::{DeviceStanding, Wanted};
use crate::replica::{HeadEdit, Lock, Locked, current};
use crate::tables::{IDENTITY, SCOPE, TURNED_AWAY};
use crate::{Access, Error, Replica, Result, tables};

impl Replica {
    pub fn rekey(&self) -> Result<Replica> {
        let _alone = self.lock_for_rekey()?;
        self.recall_revocations()?;
        let session = self.session()?;
        let old = self.identity(&session)?;
        if !self.duties().judges_members {
            return Err(Error::Invalid(format!(
                "a van needs an invitation for a new key: run `larch invite {} --rekey` at a depot, and \
                 `larch rekey ADDRESS --invite FILE` here",
                self.name()
            )));
        }
        self.roster(&session)?.vet(&old.certificate)?;
        let key = SecretKey::from_seed((self.environment().random)());
        let certificate = old.issue(self.name(), self.role(), key.public(), self.now())?;
        self.take_identity(Identity { key, certificate })
    }

    /// A server would go on proving the old key.
    #[doc(hidden)]
    pub fn lock_for_rekey(&self) -> Result<Locked> {
        let served = || Error::Invalid(format!("{} is being served; stop that first", self.dir().display()));
        Lock::Serve.take_from_the_dying(self.store())?.ok_or_else(served)
    }

    /// In one batch: takes the new key, has it adopt the unsent commits, and has the old key retire itself.
    #[doc(hidden)]
    pub fn take_identity(&self, new: Identity) -> Result<Replica> {
        // No commit may be signed with the old key once they are listed. Waiting for several branches could deadlock,
        // so each is tried only for as long as a save may take.
        let lock = |branch: String| {
            let busy = || Error::Invalid(format!("{branch} is being written; run this again"));
            Lock::Branch(&branch).take_from_the_dying(self.store())?.ok_or_else(busy)
        };
        let branches = tables::BRANCHES.keys(&self.session()?)?;
        let turns = branches.iter().cloned().map(lock).collect::<Result<Vec<_>>>()?;
        let access = Access::of(&new.certificate);
        let scope = self.scope_within(&access)?;
        if !access.covers(&Access::of(&self.identity(&self.session()?)?.certificate)) {
            // The new certificate may forbid saves that the old one allowed.
            for (branch, turn) in branches.iter().zip(&turns) {
                let mut edit = HeadEdit::adopting_under(turn, self, branch)?;
                // Saves that cancelled out in a lost range would keep the device asking for that range.
                edit.next_limits = access.clone();
                edit.seal("")?;
                edit.finish()?;
            }
        }
        self.add_facts(|session, roster, batch| {
            let (old, admission) = (self.identity(session)?, Fact::Admitted(new.certificate.clone()));
            let voucher = old.vouch(&new.certificate, roster);
            let mut roster = roster.clone();
            roster.admit(&new.certificate, new.key.public(), None)?;
            roster.learn(admission.clone())?;
            let adoption = new.adopt(&self.own_unsent_commits(session, &roster, &old.certificate)?);
            let retirement = roster.standing(&old.certificate).is_ok().then(|| old.retire(&roster));
            Commits::read(session)?.pass_acceptances_on(
                batch,
                old.certificate.key(),
                new.certificate.key(),
            )?;
            IDENTITY.set(batch, &(), &new);
            scope.iter().for_each(|wanted| wanted.store(batch));
            // Only a key that another depot gave shows that the fleet takes this replica again.
            if new.certificate.signer() != old.certificate.key() {
                TURNED_AWAY.remove(batch, &());
            }
            Ok(voucher.into_iter().chain([admission]).chain(adoption).chain(retirement).collect())
        })?;
        self.keep_key_twice();
        Ok(Replica::assemble(self.environment().clone(), self.dir(), self.store().clone(), new))
    }

    /// What a device will hold under new limits. It must go on holding a range until its work there has merged.
    fn scope_within(&self, access: &Access) -> Result<Option<Wanted>> {
        let Some(only) = &access.only else { return Ok(None) };
        let session = self.session()?;
        let is_full = "the invitation is for only some keys, and this is a full replica; invite it again";
        let Wanted(wanted) = SCOPE.get(&session, &())?.ok_or_else(|| Error::Invalid(is_full.into()))?;
        match DeviceStanding::branch_with_work_outside(&session, only)? {
            Some(branch) => Err(Error::Invalid(format!(
                "{branch} has unmerged work in ranges that the invitation leaves out; first take a key with the old \
                 limits, and sync that work or delete its branch"
            ))),
            None => Ok(Some(Wanted(wanted.intersection(only)))),
        }
    }

    fn own_unsent_commits(
        &self,
        session: &Session,
        roster: &Roster,
        old: &Certificate,
    ) -> Result<Vec<[u8; 32]>> {
        let mut unsent = BTreeSet::from_iter(tables::INBOX.keys(session)?);
        for item in tables::BRANCHES.all(session).chain(tables::TAGS.all(session)) {
            unsent.extend(item?.1.pending(session, &[])?);
        }
        // `merge` can still bring a deleted branch's work back.
        unsent.extend(self.holdings().deleted()?);
        // Every depot that merged a van's commit may yet be restored from before that.
        let ledger = current(session)?.mainline.ledger;
        if !self.duties().keeps_history {
            for id in tables::COMMITS.keys(session)? {
                unsent.extend(ledger.has_merged(session, id)?.then_some(id));
            }
        }
        // The name is not enough: a stolen replica that this one replaced had it too.
        let own = |id| {
            let author = held(session, id)?.commit.certificate;
            let is_own = author.key() == old.key()
                || roster.has_adopted(old, &id.hash.0)
                || author.name() == old.name() && ledger.has_merged(session, id)?;
            Ok(is_own.then_some(id.hash.0))
        };
        unsent.into_iter().map(own).filter_map(Result::transpose).collect()
    }
}
