//! What a replica stops trusting once it finds that it has gone back in time, and the signatures that show it.
//!
//! A snapshot that is rolled back in place looks like the original. But whatever a replica signs it stores first, so
//! anything that it is shown with its own signature, and lacks, is from a time that it has lost.

use std::fs::{self, File};
use std::io::ErrorKind;

use larch_store::{Batch, Session};
use larch_trust::{Fact, Roster};

use super::invitations;
use super::revocation_record::is_copy_with_no_record;
use crate::replica::dates::arrivals::Order;
use crate::replica::steps::step::Step;
use crate::replica::{Lock, commit_if_any, current, days, lapses};
use crate::tables::{HOLD, RESTORED, WENT_BACK};
use crate::{Replica, Result};

/// The file in a replica's directory that has its HTTP token.
pub const TOKEN_FILE: &str = "http-token";
/// By then a lone depot has heard from the vans what they know.
const CATCHES_UP_IN_DAYS: u32 = 7;

impl Replica {
    /// A restored replica cannot know which invitations were used or cancelled since, nor whether its token was
    /// replaced, so it voids them all.
    pub(crate) fn distrust_restored_state(&self, session: &Session, batch: &mut Batch) -> Result<()> {
        match fs::remove_file(self.dir().join(TOKEN_FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            removed => removed.and_then(|()| File::open(self.dir())?.sync_all())?,
        }
        WENT_BACK.set(batch, &(), &self.now());
        lapses::note(session, batch, self.now())?;
        if self.duties().judges_members {
            invitations::lapse_unused(session, batch, |_| true)?;
            RESTORED.set(batch, &(), &self.now());
            if is_copy_with_no_record(session)? {
                HOLD.set(batch, &(), &());
            }
        }
        Ok(())
    }

    /// For a commit of its own that the replica had lost. If it has noticed a restore since that was made, this is
    /// the same restore, and the token and invitations that it has made since then stand.
    pub(crate) fn notice_lost_commit(
        &self,
        session: &Session,
        batch: &mut Batch,
        made_at: u64,
    ) -> Result<()> {
        // A keepsake can date a restore one second ahead. Any later date is from a wrong clock.
        if WENT_BACK.get(session, &())?.is_none_or(|noticed| !(made_at..=self.now() + 1).contains(&noticed)) {
            lapses::note_around(session, batch, made_at, self.now())?;
            return self.distrust_restored_state(session, batch);
        }
        WENT_BACK.set(batch, &(), &self.now());
        Ok(())
    }

    /// When it last found that it had gone back in time.
    #[doc(hidden)]
    pub fn last_restored(&self, session: &Session) -> Result<Option<u64>> {
        WENT_BACK.get(session, &())
    }

    /// Whether this is a restored depot that no other has met since.
    pub(in crate::replica) fn doubts_roster(&self, session: &Session) -> Result<bool> {
        Ok(self.is_catching_up(session, RESTORED.get(session, &())?)?
            || self.duties().judges_members && self.is_fresh_copy(session)?)
    }

    /// Whether this may be a copy of a depot that is only being read or tried out.
    #[doc(hidden)]
    pub fn may_be_a_trial(&self) -> Result<bool> {
        self.doubts_roster(&self.session()?)
    }

    pub(super) fn is_catching_up(&self, session: &Session, restored: Option<u64>) -> Result<bool> {
        let Some(restored) = restored else { return Ok(false) };
        Ok(!self.calendar(session)?.has_run_out(restored, days(CATCHES_UP_IN_DAYS)))
    }

    /// Looks among a peer's `facts` for one that this replica signed and lacks.
    pub(super) fn notice_lost_facts(
        &self,
        session: &Session,
        roster: &Roster,
        batch: &mut Batch,
        facts: &[Fact],
    ) -> Result<()> {
        let noticed = WENT_BACK.get(session, &())?;
        let is_catching_up = self.is_catching_up(session, noticed)?;
        // A restore that is known already explains what was signed before it.
        let is_explained = |fact: &Fact| match fact {
            Fact::Admitted(certificate) => noticed.is_some_and(|at| certificate.issued() <= at),
            _ => is_catching_up,
        };
        let mut own = facts.iter().filter(|fact| fact.signer() == Some(self.key()) && !is_explained(fact));
        if own.any(|fact| roster.clone().learn(fact.clone()) == Ok(true)) {
            self.note_going_back(session, batch)?;
        }
        Ok(())
    }

    /// Looks whether this depot signed `step`, which has been checked, for a mainline that it knows nothing of.
    #[doc(hidden)]
    pub fn notice_lost_step(&self, step: &Step) -> Result<()> {
        let session = self.session()?;
        let (commits, order) = (current(&session)?.mainline.ledger.len(), Order::read(&session)?);
        let went_back = WENT_BACK.get(&session, &())?;
        // A known restore explains the mainlines that are no larger than the one with which it had caught up.
        let explained = |at: u64| -> Result<u64> {
            let since = order.taken_since(&session, at.saturating_add(days(CATCHES_UP_IN_DAYS)))?;
            Ok(commits.saturating_sub(since))
        };
        let is_lost = step.signer() == self.key()
            && !self.is_catching_up(&session, went_back)?
            && (step.claim.commits > commits
                || !order.may_have_had(&session, step.claim.to, step.claim.commits)?)
            && Some(step.claim.commits) > went_back.map(explained).transpose()?;
        if !is_lost {
            return Ok(());
        }
        let (_turn, mut batch) = (self.lock(Lock::Members)?, Batch::default());
        let session = self.session()?;
        self.note_going_back(&session, &mut batch)?;
        commit_if_any(&session, batch)
    }

    pub(super) fn note_going_back(&self, session: &Session, batch: &mut Batch) -> Result<()> {
        tracing::warn!(
            "this replica has lost something that it signed, so it was restored; its token is void"
        );
        crate::replica::lapses::note_unplaced(batch);
        self.distrust_restored_state(session, batch)
    }
}
