//! The one rule for a commit whose author is shut out, however it travels.
//!
//! Such a commit is barred: it is kept out of the inbox, so that it never merges and its descendants wait for it.
//! It is let through if its member's new key has adopted it, if another depot has merged it already, or if an
//! operator accepts it. Without the second, a depot that merged it before hearing could never agree with the rest.

use std::collections::BTreeSet;

use larch_store::{Batch, Session};
use larch_trust::{PublicKey, Refusal, Roster};

use crate::history::{Commit, CommitId, HeldCommit, Inbox, Ledger, held, plain_record, tables};
use crate::replica::{Lock, commit_if_any, current};
use crate::tables::{ACCEPTED, BARRED};
use crate::{Error, Integrated, Replica, Result};

plain_record!(Author, PublicKey);

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Author(String);

/// A revoked member's commit, which this depot had taken or which other work here waits for. Or one that a member
/// signed with an old key, and did not take along to its new one.
#[derive(Clone, Debug)]
pub struct Barred {
    /// The commit.
    pub id: CommitId,
    /// The member that signed it.
    pub author: String,
}

impl Replica {
    /// On a depot, lets barred commits merge after all, as soon as they are here. To let only their descendants
    /// through, [write them off](Replica::write_off) instead.
    pub fn accept(&self, commits: &[CommitId]) -> Result<Integrated> {
        self.require_depot()?;
        let session = self.session()?;
        for id in commits {
            if !BARRED.has(&session, id)? && !ACCEPTED.has(&session, id)? {
                return Err(Error::Invalid(format!(
                    "commit {} is not one that this depot has barred",
                    id.short()
                )));
            }
        }
        self.accept_on_word_of(self.identity(&session)?.certificate.key(), commits)?;
        self.integrate()
    }

    /// Notes that `depot` has `commits` in its mainline.
    pub(crate) fn accept_on_word_of(&self, depot: PublicKey, commits: &[CommitId]) -> Result<()> {
        if commits.is_empty() || !self.is_depot() {
            return Ok(());
        }
        let _turn = self.lock(Lock::Members)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let ledger = current(&session)?.mainline.ledger;
        for id in ACCEPTED.keys(&session)? {
            if ledger.has_merged(&session, id)? {
                ACCEPTED.remove(&mut batch, &id);
            }
        }
        for &id in commits {
            if !ledger.has_merged(&session, id)? && !self.is_accepted(&session, id)? {
                ACCEPTED.set(&mut batch, &id, &depot);
                unbar(&session, &mut batch, id)?;
            }
        }
        commit_if_any(&session, batch)
    }

    pub(crate) fn is_accepted(&self, session: &Session, id: CommitId) -> Result<bool> {
        let Some(depot) = ACCEPTED.get(session, &id)? else { return Ok(false) };
        Ok(depot == self.identity(session)?.certificate.key() || !self.roster(session)?.is_revoked(&depot))
    }

    /// Why the commit may not enter the inbox, if it may not.
    fn bar_to(
        &self,
        session: &Session,
        roster: &Roster,
        id: CommitId,
        commit: &Commit,
    ) -> Result<Option<Refusal>> {
        let Some(refusal) = self.bar_unmerged(session, roster, id, commit)? else { return Ok(None) };
        Ok((!current(session)?.mainline.ledger.has_merged(session, id)?).then_some(refusal))
    }

    fn bar_unmerged(
        &self,
        session: &Session,
        roster: &Roster,
        id: CommitId,
        commit: &Commit,
    ) -> Result<Option<Refusal>> {
        let Err(refusal) = roster.check_author(&commit.certificate, &id.hash.0) else { return Ok(None) };
        // A replica that is shut out keeps its own work, for when it is let back in.
        let is_own = commit.certificate.key() == self.identity(session)?.certificate.key();
        Ok((!is_own && !self.is_accepted(session, id)?).then_some(refusal))
    }

    /// Refuses a commit that has just come, by link or bundle, if it is barred. A depot remembers that.
    pub(crate) fn admit_commit(&self, id: CommitId, commit: &Commit) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let Some(refusal) = self.bar_to(&session, &*self.roster(&session)?, id, commit)? else {
            return Ok(());
        };
        if self.is_depot() && !BARRED.has(&session, &id)? {
            BARRED.set(&mut batch, &id, &Author(commit.summary.author.clone()));
            session.commit(batch)?;
        }
        Err(refusal.into())
    }

    /// Takes barred commits out of the inbox, and puts back those that no longer are.
    pub(crate) fn sift_inbox(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let roster = self.roster(&session)?;
        if roster.in_force().next().is_none() && roster.ruling().is_none() {
            return Ok(());
        }
        // A van goes on offering what its own work was built on, since an operator may accept it.
        let home =
            tables::BRANCHES.get(&session, &self.default_branch().into())?.filter(|_| !self.is_depot());
        let built_on = home.map(|head| head.pending(&session, &[])).transpose()?.unwrap_or_default();
        for id in tables::INBOX.keys(&session)?.into_iter().filter(|id| !built_on.contains(id)) {
            let commit = held(&session, id)?.commit;
            if self.bar_to(&session, &roster, id, &commit)?.is_some() {
                tables::INBOX.remove(&mut batch, &id);
                BARRED.set(&mut batch, &id, &Author(commit.summary.author));
            }
        }
        for id in BARRED.keys(&session)? {
            if let Some(held) = tables::COMMITS.get(&session, &id)?
                && self.bar_to(&session, &roster, id, &held.commit)?.is_none()
            {
                unbar(&session, &mut batch, id)?;
            }
        }
        match commit_if_any(&session, batch) {
            // A collection dropped one of them meanwhile.
            Err(Error::Store(larch_store::Error::Changed { .. })) => self.sift_inbox(),
            result => result,
        }
    }

    /// Nothing waits for a barred commit once it is written off, so a van stops offering it.
    pub(crate) fn drop_barred_write_offs(
        &self,
        session: &Session,
        batch: &mut Batch,
        newly_written_off: &[CommitId],
        new: Ledger,
    ) -> Result<()> {
        let roster = self.roster(session)?;
        for id in tables::INBOX.keys(session)?.into_iter().chain(newly_written_off.iter().copied()) {
            if new.has_written_off(session, id)?
                && let Some(HeldCommit { commit, .. }) = tables::COMMITS.get(session, &id)?
                && self.bar_unmerged(session, &roster, id, &commit)?.is_some()
            {
                tables::INBOX.remove(batch, &id);
                BARRED.set(batch, &id, &Author(commit.summary.author));
            }
        }
        Ok(())
    }

    /// `step` less its barred commits and their descendants. Every merge passes through here.
    pub(crate) fn without_barred(&self, session: &Session, step: Vec<HeldCommit>) -> Result<Vec<HeldCommit>> {
        let (roster, mut allowed) = (self.roster(session)?, Vec::new());
        for held in &step {
            if self.bar_to(session, &roster, held.id, &held.commit)?.is_none() {
                allowed.push(held.id);
            }
        }
        if allowed.len() == step.len() {
            return Ok(step);
        }
        Ok(Inbox::sort(session, current(session)?.mainline.ledger, allowed)?.ready)
    }

    pub(crate) fn is_barred(&self, session: &Session, id: CommitId) -> Result<bool> {
        BARRED.has(session, &id)
    }

    pub(crate) fn held_but_barred(&self, id: CommitId) -> Result<Option<Commit>> {
        let session = self.session()?;
        let held = self.is_barred(&session, id)?.then(|| tables::COMMITS.get(&session, &id)).transpose()?;
        Ok(held.flatten().map(|held| held.commit))
    }

    /// The barred commits that need an operator: others wait for them, their authors were told that they arrived,
    /// or their authors are still members, as when a van was restored to before the commit and then changed its key.
    pub(super) fn barred(&self, session: &Session) -> Result<Vec<Barred>> {
        if !self.is_depot() || BARRED.all(session).next().is_none() {
            return Ok(Vec::new());
        }
        let ledger = current(session)?.mainline.ledger;
        let waiting = Inbox::read(session, ledger)?.waiting;
        let mut needed: BTreeSet<_> = waiting.into_iter().flat_map(|(_, needs)| needs).collect();
        let roster = self.roster(session)?;
        let members =
            BTreeSet::from_iter(roster.members().filter(|it| !it.revoked).map(|it| it.certificate.name()));
        for item in BARRED.all(session) {
            let (id, Author(author)) = item?;
            let is_owed = members.contains(&author[..]) || tables::COMMITS.has(session, &id)?;
            if is_owed && !ledger.lists(session, id)? && !tables::INBOX.has(session, &id)? {
                needed.insert(id);
            }
        }
        let barred = |id| Ok(BARRED.get(session, &id)?.map(|Author(author)| Barred { id, author }));
        needed.into_iter().map(barred).filter_map(Result::transpose).collect()
    }
}

fn unbar(session: &Session, batch: &mut Batch, id: CommitId) -> Result<()> {
    if BARRED.has(session, &id)? {
        BARRED.remove(batch, &id);
        if tables::COMMITS.has(session, &id)? && !current(session)?.mainline.ledger.has_merged(session, id)? {
            tables::COMMITS.expect_unchanged(batch, session, &id)?;
            tables::INBOX.set(batch, &id, &());
        }
    }
    Ok(())
}
