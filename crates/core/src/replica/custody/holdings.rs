//! The commits that a replica holds: why each is here, and what it takes.
//!
//! Nearly all of them are in mainline, and need no daily look. So a new commit is listed as unfiled until it is seen
//! to have merged, and from then on is only part of a [`Tally`].

use itertools::Either;
use larch_history::CommitId;
use larch_records::limits::limits;
use larch_store::{Batch, Session};
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use super::on_two_depots;
use super::sizes::bytes_of;
use crate::Result;
use crate::replica::{Lock, Replica, commit_if_any, current};
use crate::tables::{BARRED, COMMITS, TALLY, UNFILED, plain_record};

/// A van looks at all of its copies, to drop the ledgers that none names, once it has had a new mainline for so many.
const COPIES_PER_MAINLINE: u64 = 4;

plain_record!(Tally);

/// A van's filed copies. A store of an earlier release has no tally, and no list of what is unfiled.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    copies: u64,
    bytes: u64,
    /// The number of the mainline at the last look at all of them.
    reviewed_at: u64,
}

impl Tally {
    pub(super) fn is_review_due(self, mainline_number: u64) -> bool {
        let paid_for = mainline_number.abs_diff(self.reviewed_at).saturating_mul(COPIES_PER_MAINLINE);
        self.copies <= paid_for.max(limits().few_copies)
    }
}

/// Why a commit that no branch, tag or inbox names is still here.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reason {
    /// It is in this depot's mainline.
    History,
    /// Two depots have had it. Both may yet be restored from before that.
    ThirdCopy,
    /// It is in mainline, and perhaps on only one depot.
    SecondCopy,
    /// An operator has yet to accept it or write it off.
    Barred,
    WrittenOff,
    /// It was made here, and no branch has it now.
    Deleted,
    /// It is another replica's, and the merge that took it was undone.
    Unshared,
}

impl Reason {
    pub fn is_copy(self) -> bool {
        matches!(self, Reason::SecondCopy | Reason::ThirdCopy)
    }
}

/// What is read of a commit to judge it. A van may hold too many to have them all in memory whole.
pub(super) struct Candidate {
    pub id: CommitId,
    pub ledger: Hash,
    pub parents: Vec<CommitId>,
    pub edits: u64,
    pub arrived: u64,
    pub reason: Reason,
}

/// Which commits to look at.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Look {
    Unfiled,
    All,
}

/// The commits that a replica holds.
#[derive(Clone, Copy)]
pub struct Holdings<'a>(pub(super) &'a Replica);

impl Replica {
    #[doc(hidden)]
    pub fn holdings(&self) -> Holdings<'_> {
        Holdings(self)
    }
}

impl Holdings<'_> {
    /// About what a van's copies take.
    pub fn bytes_of_copies(self) -> Result<u64> {
        Ok(TALLY.get(&self.0.session()?, &())?.map_or(0, |tally| tally.bytes))
    }

    /// False if a look at every commit would surely find none that nobody relies on.
    pub fn may_have_third_copies(self) -> Result<bool> {
        let session = self.0.session()?;
        let has_copies = TALLY.get(&session, &())?.is_none_or(|tally| tally.copies > 0);
        let has_any = has_copies || UNFILED.all(&session).next().is_some();
        Ok(BARRED.all(&session).next().is_some()
            || has_any && on_two_depots(&session, &*self.0.roster(&session)?)?.len() > 0)
    }

    /// Brings the tally up to date with the copies that have just been taken.
    pub fn count_new_copies(self) -> Result<()> {
        let _commits = self.0.lock(Lock::Commits)?;
        let session = self.0.session()?;
        let look = if TALLY.has(&session, &())? { Look::Unfiled } else { Look::All };
        self.file(&session, &self.candidates(&session, look)?, None, false)
    }

    /// Lowest first.
    pub(super) fn candidates(self, session: &Session, look: Look) -> Result<Vec<Candidate>> {
        let (ledger, keeps_history) = (current(session)?.mainline.ledger, self.0.duties().keeps_history);
        let mirrored = on_two_depots(session, &*self.0.roster(session)?)?;
        // What a depot has filed stays for good.
        let commits = if (look == Look::Unfiled || keeps_history) && TALLY.has(session, &())? {
            Either::Left(UNFILED.all(session).map(|item| COMMITS.get(session, &item?.0)))
        } else {
            Either::Right(crate::tables::UNPACKED.all(session).map(|item| Ok(Some(item?.1))))
        };
        let mut found = Vec::new();
        for held in commits {
            let Some(held) = held? else { continue };
            let id = held.id;
            let reason = if ledger.has_merged(session, id)? {
                match keeps_history {
                    true if !UNFILED.has(session, &id)? => continue,
                    true => Reason::History,
                    false if mirrored.has_merged(session, id)? => Reason::ThirdCopy,
                    false => Reason::SecondCopy,
                }
            } else if BARRED.has(session, &id)? {
                if ledger.lists(session, id)? { Reason::WrittenOff } else { Reason::Barred }
            } else if held.author() == self.0.name() && !ledger.lists(session, id)? {
                Reason::Deleted
            } else {
                Reason::Unshared
            };
            let (commit, arrived) = (held.commit, held.arrived);
            let (ledger, edits, parents) = (commit.ledger, commit.summary.edits, commit.parents);
            found.push(Candidate { id, ledger, edits, arrived, reason, parents });
        }
        Ok(found)
    }

    /// Files those of `kept` that have merged. `reviewed_at` is given if they are all that is held, and with
    /// `recounts` all are then measured afresh. A full disk leaves this for later.
    pub(super) fn file(
        self,
        session: &Session,
        kept: &[Candidate],
        reviewed_at: Option<u64>,
        recounts: bool,
    ) -> Result<()> {
        let file = || -> Result<()> {
            let (old, mut batch) = (TALLY.get(session, &())?, Batch::default());
            let counted = old.filter(|_| !recounts);
            let mut tally = counted.unwrap_or_default();
            tally.reviewed_at = reviewed_at.unwrap_or(tally.reviewed_at);
            for it in kept {
                let is_unfiled = UNFILED.has(session, &it.id)?;
                match (it.reason.is_copy() || it.reason == Reason::History, is_unfiled) {
                    (true, true) => UNFILED.remove(&mut batch, &it.id),
                    (false, false) => UNFILED.set(&mut batch, &it.id, &()),
                    _ => {}
                }
                if it.reason.is_copy() && (is_unfiled || counted.is_none()) {
                    tally.copies += 1;
                    tally.bytes += bytes_of(session, it.id)?;
                }
                batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
            }
            if old != Some(tally) {
                TALLY.set(&mut batch, &(), &tally);
            }
            commit_if_any(session, batch)
        };
        file().or_else(|error| if error.is_full_disk() { Ok(()) } else { Err(error) })
    }
}

/// A commit that has just been stored counts in no tally until it has been seen in mainline.
pub fn note_stored(batch: &mut Batch, id: CommitId) {
    UNFILED.set(batch, &id, &());
}

pub fn note_dropped(batch: &mut Batch, id: CommitId) {
    UNFILED.remove(batch, &id);
}
