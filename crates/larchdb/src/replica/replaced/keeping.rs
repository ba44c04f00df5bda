//! Taking replaced saves out of the log of moves, before that loses them.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_store::Session;
use serde::{Deserialize, Serialize};

use super::unsealed::Unsealed;
use super::{KeptSaves, ReplacedSaves};
use crate::history::{Change, Counts, HeldCommit, Mark, OwnBases, Purpose, Rules, plain_record};
use crate::replica::rescue::unless_damaged;
use crate::replica::review::{Load, ReviewPolicy};
use crate::replica::{HeadEdit, days, undo};
use crate::streams::batches;
use crate::tables::{BRANCHES, INBOX, KEPT_SAVES, MOVES, OWN_DAY, REPLACED_SAVES};
use crate::{Replica, Result, Role};

/// A smaller commit is taken for a slip only if it passes a limit of review.
const FEWEST_DELETIONS: u64 = 16;
const FEWEST_EDITS: u64 = 256;
/// Each look takes the older half of the log.
const MOVES_BETWEEN_LOOKS: u64 = undo::MOST_MOVES / 2;
/// Even a full disk keeps so many bytes of replaced values in its log, in case a slip has only just begun.
const BYTES_ALWAYS_KEPT: u64 = 256 << 10;
/// For a commit's records, or for the nodes above a few values.
const SPARE_ROOM: u64 = 64 << 10;
/// What a look leaves for the saves that follow it.
const ROOM_FOR_SAVES: u64 = 4 << 20;

/// What a van has committed on one date. Beyond a limit of review, even its smallest commit is held.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct OwnDay {
    date: u64,
    load: Load,
}
plain_record!(OwnDay);

impl HeadEdit<'_> {
    /// Keeps what was replaced by the moves that will soon leave the log. The edit began with so many `before`.
    pub(in crate::replica) fn keep_old_moves(&mut self, before: u64) -> Result<()> {
        let looks = |moves: u64| moves / MOVES_BETWEEN_LOOKS;
        let look = looks(self.head.moves);
        if look < 2 || look <= looks(before) || !self.keeps_replaced_saves() {
            return Ok(());
        }
        let found = unless_damaged(
            self.replaced_before(before.min((look - 1) * MOVES_BETWEEN_LOOKS), ROOM_FOR_SAVES),
        )?;
        if let Some(saves) = found.filter(|it| it.is_partial || !it.is_empty()) {
            REPLACED_SAVES.set(&mut self.batch, &self.name, &saves);
        }
        Ok(())
    }

    /// What a commit of the saves, which has those `counts`, would hide. `None` unless it may be a slip.
    pub(in crate::replica) fn replaced_by_a_slip(&mut self, counts: Counts) -> Result<Option<ReplacedSaves>> {
        let is_a_van = self.replica.role() == Role::Van;
        if !is_a_van || !may_be_a_slip(&self.session, self.own_day()?.load, counts)? {
            return Ok(None);
        }
        if !self.keeps_replaced_saves() {
            return Ok(Some(ReplacedSaves::default()));
        }
        let mut find = || {
            let mut spare = SPARE_ROOM;
            if self.replica.room().is_tight_with(0)?
                && Unsealed::read(&self.session, &self.name, &self.head, ..)?.replace_any()?
            {
                self.reserve = Some(self.replica.store().borrow_reserve()?);
                let saves = Change { before: self.head.sealed, after: self.head.working };
                let copy = saves.updates(&self.session).take_while(|_| self.may_copy_saves);
                spare += copy.map_ok(|it| it.weight() as u64).sum::<Result<u64>>()?;
            }
            self.replaced_before(u64::MAX, spare)
        };
        Ok(unless_damaged(find())?.or(Some(ReplacedSaves { is_partial: true, ..Default::default() })))
    }

    /// Notes a commit that this edit has just made, with the `saves` that it replaced.
    pub(in crate::replica) fn note_replaced(
        &mut self,
        held: &HeldCommit,
        saves: Option<ReplacedSaves>,
    ) -> Result<()> {
        if self.replica.role() != Role::Van {
            return Ok(());
        }
        let day = self.own_day()?;
        if day.load.replaced() > 0 {
            OWN_DAY.set(&mut self.batch, &(), &day);
        }
        if REPLACED_SAVES.has(&self.session, &self.name)? {
            REPLACED_SAVES.remove(&mut self.batch, &self.name);
        }
        if let Some(saves) =
            saves.filter(|it| !held.commit.carries_saves() && (it.is_partial || !it.is_empty()))
        {
            let (sealed, made_by) =
                (self.replica.now(), (held.commit.certificate.key(), held.commit.summary.life));
            let kept = KeptSaves { saves, sealed, made_by, spared_by: Vec::new(), change: held.change };
            KEPT_SAVES.set(&mut self.batch, &held.id, &kept);
            self.kept_saves = Some((held.id, kept));
        }
        // A crew that takes its wipe back may mean to take the earlier saves too.
        for id in Mark::all_targets(&self.session, held.marks)? {
            let fresh = self.kept_saves.clone().filter(|it| it.0 == id).map(|it| it.1);
            let Some(mut kept) = fresh.or(KEPT_SAVES.get(&self.session, &id)?) else { continue };
            for entry in held.marks.range(&self.session, larch_tree::KeyRange::ALL) {
                let (key, mark) = entry?;
                if Mark::read(&mark).targets().contains(&id)
                    && kept.change.after.state(&self.session, &key)?.value().is_none()
                {
                    kept.saves.is_doubted = true;
                    KEPT_SAVES.set(&mut self.batch, &id, &kept);
                    if Purpose::of(&held.commit) != Purpose::Ordinary {
                        self.tag_wiped_saves(id, &kept)?;
                    }
                    break;
                }
            }
        }
        Ok(())
    }

    /// For an undo, which may reach a move that a look has taken.
    pub(in crate::replica) fn doubt_replaced_saves(&mut self) -> Result<()> {
        let moves = self.head.moves;
        let taken = REPLACED_SAVES.get(&self.session, &self.name)?;
        if let Some(saves) = taken.filter(|it| moves < it.moves && self.fresh.is_empty()) {
            REPLACED_SAVES.set(
                &mut self.batch,
                &self.name,
                &ReplacedSaves { moves, is_doubted: true, ..saves },
            );
        }
        Ok(())
    }

    /// Only an edit's first commit has the logged saves.
    fn keeps_replaced_saves(&self) -> bool {
        self.replica.role() == Role::Van && self.fresh.is_empty()
    }

    /// What the moves below that number have replaced, as far as it fits with `spare` bytes left.
    fn replaced_before(&self, moves: u64, spare: u64) -> Result<ReplacedSaves> {
        let (mut saves, mut needed) =
            (REPLACED_SAVES.get(&self.session, &self.name)?.unwrap_or_default(), spare);
        let unsealed = Unsealed::read(&self.session, &self.name, &self.head, saves.moves..moves)?;
        for batch in batches(unsealed.replacements(), |it| it.update.weight()) {
            let batch = batch?;
            needed += batch.iter().map(|it| it.update.weight() as u64).sum::<u64>();
            if !self.replica.room().fits(needed)? {
                (saves.is_partial, saves.is_doubted) = (true, true);
                break;
            }
            saves.add(&self.session, batch)?;
        }
        Ok(ReplacedSaves { moves: moves.max(saves.moves), ..saves })
    }

    fn own_day(&self) -> Result<OwnDay> {
        let date = self.replica.now() / days(1);
        // A rejection also holds what follows a slip after midnight.
        let stored = OWN_DAY.get(&self.session, &())?.filter(|it| it.date == date || self.had_pending());
        let fresh = self.fresh.iter().map(|held| Load::of(&held.commit.summary));
        Ok(OwnDay { date, load: fresh.fold(stored.map(|it| it.load).unwrap_or_default(), Load::plus) })
    }
}

/// Whether such a change is large enough for a slip, or passes a limit along with the day `so_far`.
fn may_be_a_slip(session: &Session, so_far: Load, Counts { edits, tally, .. }: Counts) -> Result<bool> {
    let (deleted, replaced) = (tally.deleted, edits - tally.added);
    let passes =
        |limit: Option<u64>, before: u64, more| more > 0 && limit.is_some_and(|most| before + more > most);
    let policy = ReviewPolicy::in_force(session)?;
    Ok(deleted >= FEWEST_DELETIONS
        || replaced >= FEWEST_EDITS
        || passes(policy.deletes, so_far.deleted, deleted)
        || passes(policy.edits, so_far.replaced(), replaced))
}

impl ReplacedSaves {
    /// Has a slip say that its van keeps all the `saves` which it replaced. [`OwnBases`] changes nothing in its merge,
    /// and a new rule would stop it at a 0.3 depot.
    pub(in crate::replica) fn told_in(saves: Option<ReplacedSaves>, rules: Rules) -> Rules {
        if saves.is_some_and(|it| !it.is_partial) { rules.with(&OwnBases) } else { rules }
    }
}

/// The moves that a collection must leave, since they have the only copy of saves that a slip may have replaced.
pub fn needed_moves(replica: &Replica, session: &Session) -> Result<BTreeSet<undo::Place>> {
    let (so_far, mut needed) = (OWN_DAY.get(session, &())?.map(|it| it.load), BTreeSet::new());
    for item in BRANCHES.all(session).take_while(|_| replica.role() == Role::Van) {
        let (branch, head) = item?;
        let moves = || {
            let (moves, bytes) = Unsealed::read(session, &branch, &head, ..)?.last_replacements()?;
            let saves = Change { before: head.sealed, after: head.working };
            let is_needed = bytes <= BYTES_ALWAYS_KEPT
                || may_be_a_slip(session, so_far.unwrap_or_default(), saves.counts(session)?)?;
            Ok(if is_needed { moves } else { BTreeSet::new() })
        };
        needed.extend(unless_damaged(moves())?.into_iter().flatten().map(|number| (branch.clone(), number)));
    }
    // If a slip's saves did not fit beside it, its crew is told to undo it.
    for item in KEPT_SAVES.all(session).filter_ok(|(_, it)| it.saves.is_partial) {
        if INBOX.has(session, &item?.0)? {
            needed.extend(MOVES.keys(session)?.into_iter().filter(|it| it.0 == replica.default_branch()));
        }
    }
    Ok(needed)
}
