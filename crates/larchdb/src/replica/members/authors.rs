//! The one rule for a commit whose author is shut out, however it travels.
//!
//! Such a commit is barred: it is kept out of the inbox, so that it never merges and its descendants wait for it.
//! It may still be the last copy of an honest day, so it is kept and carried to the depots, which name it.
//! It is let through if its member's new key has adopted it, if another depot has merged it already, or if an
//! operator accepts it. Without the second, a depot that merged it before hearing could never agree with the rest.

use larch_store::{Batch, Session};
use larch_trust::{Certificate, PublicKey, Refusal, Roster};

use crate::history::{Commit, CommitId, HeldCommit, Inbox, Ledger, held, plain_record, tables};
use crate::replica::{HeadEdit, Lock, commit_if_any, current};
use crate::tables::{ACCEPTED, BARRED, UNKEPT};
use crate::{Error, Integrated, Replica, Result};

plain_record!(Author, PublicKey);
/// The store limits the bytes of a batch.
const MOST_IN_A_BATCH: usize = 1024;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Author(String);

/// A commit of a revoked or expired key, which waits for an operator to accept it or write it off.
#[derive(Clone, Debug)]
pub struct Barred {
    /// The commit.
    pub id: CommitId,
    /// The member that signed it.
    pub author: String,
    /// Whether this replica holds it. One that is short of room keeps only the id.
    pub is_here: bool,
    /// Whether it has been accepted, and now has only to arrive.
    pub is_accepted: bool,
}

impl Barred {
    pub(super) fn warning(&self, is_depot: bool) -> String {
        let Barred { id, author, is_here, is_accepted } = self;
        let why = format!("A commit by {author} is barred, since its key is revoked or has expired");
        match (is_depot, is_accepted, is_here) {
            (true, true, _) => format!(
                "A commit by {author} has been accepted, but has not arrived. It merges when a replica that holds it \
                 syncs. If none does, run `larch integrate --write-off {id}`"
            ),
            (true, false, _) => format!(
                "{why}, and any work built on it waits. `larch integrate --write-off {id}` goes on without it, and \
                 `larch accept {id}` with it"
            ),
            (false, _, true) => {
                format!("{why}. This van keeps it until a depot accepts it or writes it off: {id}")
            }
            (false, _, false) => format!("{why}. This van has given it up for want of room: {id}"),
        }
    }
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
                batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
            }
        }
        for &id in commits {
            if !ledger.has_merged(&session, id)? && !self.is_accepted(&session, id)? {
                ACCEPTED.set(&mut batch, &id, &depot);
                unbar(&session, &mut batch, id)?;
                batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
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
        let Some(refusal) = self.bar_to_author(session, roster, id, &commit.certificate)? else {
            return Ok(None);
        };
        // A replica that is shut out keeps its own work, for when it is let back in.
        let is_own = commit.certificate.key() == self.identity(session)?.certificate.key();
        Ok((!is_own && !self.is_accepted(session, id)?).then_some(refusal))
    }

    /// Why the commit is barred, unless an operator or another depot has let it through.
    pub(crate) fn bar_to_author(
        &self,
        session: &Session,
        roster: &Roster,
        id: CommitId,
        author: &Certificate,
    ) -> Result<Option<Refusal>> {
        // One that came in time does not expire while it waits.
        let now = self.time_for_expiry(&self.identity(session)?.certificate, None);
        let now = if now.is_some() && tables::INBOX.has(session, &id)? { None } else { now };
        Ok(roster.check_author(author, &id.hash.0, now).err())
    }

    /// Says whether a commit that has just come, by link or bundle, is barred. Such a commit is still taken, but only
    /// once and only while there is room, so that a thief cannot fill a disk. A depot remembers those that it refuses.
    pub(crate) fn admit_commit(&self, id: CommitId, commit: &Commit) -> Result<bool> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let Some(refusal) = self.bar_to(&session, &*self.roster(&session)?, id, commit)? else {
            return Ok(false);
        };
        let is_known = BARRED.has(&session, &id)?;
        let is_written_off = current(&session)?.mainline.ledger.lists(&session, id)?;
        if !is_known && !is_written_off && self.has_room_for_copies()? {
            return Ok(true);
        }
        if self.is_depot() && !is_known {
            BARRED.set(&mut batch, &id, &Author(commit.summary.author.clone()));
            session.commit(batch)?;
        }
        Err(refusal.into())
    }

    /// Stores commits that other replicas have shared, along with `batch`. Each goes in the inbox, unless it has
    /// merged or is barred. `holding` keeps their trees.
    pub(crate) fn keep_shared(
        &self,
        holding: &Session,
        mut batch: Batch,
        commits: &[HeldCommit],
    ) -> Result<()> {
        let session = self.session()?;
        let (roster, ledger) = (self.roster(&session)?, current(&session)?.mainline.ledger);
        let mut has_barred = false;
        for (place, held) in commits.iter().enumerate() {
            if place > 0 && place % MOST_IN_A_BATCH == 0 {
                holding.commit(std::mem::take(&mut batch))?;
            }
            if UNKEPT.has(&session, &held.id)? {
                UNKEPT.remove(&mut batch, &held.id);
            }
            let is_barred = self.bar_to(&session, &roster, held.id, &held.commit)?.is_some();
            HeadEdit::store_commit(&mut batch, held, !is_barred && !ledger.has_merged(&session, held.id)?);
            if is_barred {
                BARRED.set(&mut batch, &held.id, &Author(held.author().into()));
            } else if BARRED.has(&session, &held.id)? {
                BARRED.remove(&mut batch, &held.id);
            }
            has_barred |= is_barred;
        }
        commit_if_any(holding, batch)?;
        // One may have been accepted meanwhile.
        if has_barred { self.sift_inbox() } else { Ok(()) }
    }

    /// Takes barred commits out of the inbox, and puts back those that no longer are.
    pub(crate) fn sift_inbox(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let roster = self.roster(&session)?;
        if roster.in_force().next().is_none() && roster.ruling().is_none() {
            return Ok(());
        }
        // What a van's own work was built on still counts as that van's to deliver.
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
        let (roster, mut allowed) = (self.roster_once_recalled()?, Vec::new());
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

    /// The barred commits that have neither merged nor been written off.
    pub(crate) fn barred(&self, session: &Session) -> Result<Vec<Barred>> {
        let (ledger, mut barred) = (current(session)?.mainline.ledger, Vec::new());
        for item in BARRED.all(session) {
            let (id, Author(author)) = item?;
            let is_accepted = self.is_accepted(session, id)?;
            let is_settled = ledger.has_merged(session, id)? || !is_accepted && ledger.lists(session, id)?;
            if !is_settled && !tables::INBOX.has(session, &id)? {
                barred.push(Barred { id, author, is_here: tables::COMMITS.has(session, &id)?, is_accepted });
            }
        }
        Ok(barred)
    }
}

fn unbar(session: &Session, batch: &mut Batch, id: CommitId) -> Result<()> {
    // One that is not here stays on the list, so that it is sought and named until it comes.
    if BARRED.has(session, &id)? && tables::COMMITS.has(session, &id)? {
        BARRED.remove(batch, &id);
        if !current(session)?.mainline.ledger.has_merged(session, id)? {
            tables::COMMITS.expect_unchanged(batch, session, &id)?;
            tables::INBOX.set(batch, &id, &());
        }
    }
    Ok(())
}
