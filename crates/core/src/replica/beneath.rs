//! Following mainline beneath a branch's saves, so that a working crew sees its colleagues' work before it seals.
//!
//! Only what the branch shows moves. The saves are still committed on the head that their stint began on, so no write
//! claims to have seen work that came after it. That is sound while no saved key has *moved*: changed its state since
//! then, in mainline or beneath the saves. The commit is then the very one that a branch which had waited would make.

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{BranchHead, Change, Guesses, Mainline, Sight, Slice, Stint, Update, Version, held};
use larch_store::Session;

use super::HeadEdit;
use super::save_times::SaveTimes;
use crate::{Error, Result};

/// Each step rewrites the saves and the pending edits, and sealing does so again. More than this wait for the seal.
const MOST_EDITS: usize = 256;
/// Once more keys than this have moved, a step that moves as many again waits too.
const MOST_MOVED: usize = 4096;

/// What a stint had come to before its saves were put on another head, which is no save.
#[derive(Clone)]
pub(super) struct Noted {
    pub stint: Option<Stint>,
    pub times: Option<SaveTimes>,
}

impl HeadEdit<'_> {
    /// Whether the saves will be committed on an older mainline than the branch shows.
    pub fn has_followed_beneath(&self) -> bool {
        self.stint_start.is_some()
    }

    /// Shows `mainline` beneath the saves. If it cannot, the branch stays as it is until they are sealed.
    pub fn follow_beneath(&mut self, mainline: Mainline) -> Result<()> {
        if mainline == self.head.mainline || !self.head.has_saves() || self.has_untold_words()? {
            return Ok(());
        }
        let (session, beneath) = (self.session.clone(), self.head.without_saves());
        let start = self.stint_start.clone().unwrap_or_else(|| beneath.clone());
        // A key that is back where it began is in no save, and may have moved.
        let is_plain = self.stint()?.is_some_and(|stint| stint.has_returned_nothing());
        let Some(saves) = few(&session, beneath.sealed, self.head.working)?.filter(|_| is_plain) else {
            return Ok(());
        };
        let written_off = beneath.mainline.ledger.difference(&session, mainline.ledger)?.written_off;
        if !written_off.is_empty() || !is_plain_step(&session, &start, mainline)? {
            return Ok(());
        }
        let moved = beneath.joined(&session, &[], mainline, &[])?;
        if !any_has_moved(&session, &start, &moved, saves.iter().map(|save| save.key.clone()))?
            && !may_move_back(&session, [&start, &beneath, &moved].map(|head| head.mainline.version))?
        {
            self.move_saves(moved, saves.into_iter().map(Ok))?;
            self.stint_start = Some(start);
        }
        Ok(())
    }

    /// Whether the saves so far must be sealed before the one that makes `after`.
    pub(super) fn must_seal_before(&self, after: Version) -> Result<bool> {
        let save = Change { before: self.head.working, after };
        Ok(self.has_followed_beneath()
            && self.must_seal_for(save.updates(&self.session).map_ok(|it| it.key))?)
    }

    /// The same for saves to these keys, in any order.
    pub(super) fn must_seal_for(&self, keys: impl Iterator<Item = Result<Bytes>>) -> Result<bool> {
        let Some(start) = &self.stint_start else { return Ok(false) };
        let keys: Vec<_> = keys.take(MOST_EDITS + 1).try_collect()?;
        let so_far = few(&self.session, self.head.sealed, self.head.working)?;
        Ok(so_far.is_none_or(|saves| saves.len() + keys.len() > MOST_EDITS)
            || any_has_moved(&self.session, start, &self.head, keys.into_iter())?)
    }

    /// Seals the saves before the one that makes `after`, and gives what that one makes of the branch then.
    pub(super) fn seal_before(&mut self, after: Version) -> Result<Version> {
        let save = Change { before: self.head.working, after };
        // Even saves that cancelled out would give the next commit their date.
        if self.is_new_date()? { self.seal_all() } else { self.seal("") }?;
        if self.head.working == save.before {
            return Ok(after);
        }
        let states = save.updates(&self.session).map_ok(|update| (update.key, update.new));
        self.head.working.apply(&self.session, states)
    }

    /// Has `seal` commit the saves on the head that their stint began on. The branch then follows as any sealed one does.
    pub(super) fn at_stint_start<T>(&mut self, seal: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        let Some(start) = self.stint_start.take() else { return seal(self) };
        let (session, shown) = (self.session.clone(), self.head.clone());
        let saves = Change { before: shown.sealed, after: shown.working }.updates(&session);
        let mut sealed = self.move_saves(start.clone(), saves).and_then(|()| seal(self));
        if self.has_met_damage(&sealed) {
            // No rescue mends the start. The newer head has the same states beneath the saves, so the commit is the same.
            self.head = BranchHead { mainline: start.mainline, tips: start.tips, ..shown.clone() };
            sealed = seal(self);
        }
        if self.has_met_damage(&sealed) {
            // A commit on the newer head would have seen more than its saves had, so they must replace nothing.
            self.head = shown;
            self.seal_as_joins("Saves whose mainline was damaged")?;
            return seal(self);
        }
        let sealed = sealed?;
        self.head = self.head.joined_near(Some(shown.working), &session, &self.fresh, shown.mainline, &[])?;
        Ok(sealed)
    }

    fn has_met_damage<T>(&self, sealed: &Result<T>) -> bool {
        let is_damage = |error: &Error| error.is_on_this_disk() || matches!(error, Error::MissingChange(_));
        self.fresh.is_empty() && sealed.as_ref().is_err_and(is_damage)
    }

    fn move_saves(&mut self, onto: BranchHead, saves: impl Iterator<Item = Result<Update>>) -> Result<()> {
        self.log_other_writes()?;
        let working = onto.sealed.apply(&self.session, saves.map_ok(|save| (save.key, save.new)))?;
        self.noted = Some(Noted { stint: self.stint()?, times: self.save_times()? });
        self.head = BranchHead { working, moves: self.head.moves, ..onto };
        Ok(())
    }
}

/// `None` if they differ in too many keys.
fn few(session: &Session, before: Version, after: Version) -> Result<Option<Vec<Update>>> {
    let updates: Vec<_> = Change { before, after }.updates(session).take(MOST_EDITS + 1).try_collect()?;
    Ok(Some(updates).filter(|all| all.len() <= MOST_EDITS))
}

/// Whether a key that has moved may be as it was at the `start` again. Nothing would then show that it had.
fn may_move_back(session: &Session, [start, now, next]: [Version; 3]) -> Result<bool> {
    for (before, after) in [(start, now), (now, next)] {
        let keys = Change { before, after }.updates(session).take(MOST_MOVED + 1).map_ok(|it| it.key);
        let keys: Vec<_> = keys.try_collect()?;
        if keys.len() <= MOST_MOVED {
            return Ok(Change { before: start, after: next }.touches(session, &keys)?.contains(&false));
        }
    }
    Ok(true)
}

fn any_has_moved(
    session: &Session,
    start: &BranchHead,
    now: &BranchHead,
    keys: impl Iterator<Item = Bytes>,
) -> Result<bool> {
    let keys = keys.sorted().dedup().collect_vec();
    for (before, after) in [(start.mainline.version, now.mainline.version), (start.sealed, now.sealed)] {
        if (Change { before, after }).touches(session, &keys)?.contains(&true) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether `mainline` writes off no pending commit of `start`, which guesses at no key, and leaves few edits pending.
fn is_plain_step(session: &Session, start: &BranchHead, mainline: Mainline) -> Result<bool> {
    let coverage = |it: Mainline| Slice::under(session, it.ledger).map(|slice| slice.map(|it| it.coverage));
    let mut edits = 0;
    for id in start.pending(session, &[])? {
        if mainline.ledger.has_written_off(session, id)? {
            return Ok(false);
        } else if !mainline.ledger.lists(session, id)? {
            edits += held(session, id)?.commit.summary.edits.min(MOST_EDITS as u64 + 1);
        }
    }
    Ok(edits <= MOST_EDITS as u64
        && coverage(start.mainline)? == coverage(mainline)?
        && Guesses::of(&Sight::new(session, &[]), start, Default::default())?.is_empty())
}
