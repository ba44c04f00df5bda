//! The local log of a branch's moves.

mod caller;
mod format_1;
pub(crate) mod merges;
mod refused;
mod saves;
mod shared;
mod trim;

pub use caller::{Caller, Interface};
use itertools::Itertools;
use larch_history::{BranchHead, Change, CommitId, Update, Version};
use larch_records::streams::batches;
use larch_store::{Batch, Session};
use larch_tree::Tree;
pub use merges::{bar_merges, commits_of_earlier_heads, unsent_commits};
pub use refused::{Tip, withdraw_left_out};
pub use saves::{saves_in, timed_saves_in, unsealed_saves};
use serde::{Deserialize, Serialize};
pub use shared::save_shared;
pub use trim::trim;

use super::merging::message_of_an_undo_in;
use super::superseding::{has_an_old_change, resolves_a_lineage};
use super::{Branch, HeadEdit, Policy, Snapshot, current};
use crate::tables::{HELD_BY, MOVES, RESTATED_BY, Stored};
use crate::{Error, Result};

crate::tables::own_tables!();

/// A branch, and the number of one of its moves.
pub type Place = (String, u64);

pub const MOST_MOVES: u64 = 1000;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Move {
    time: u64,
    form: Form,
    /// One for each of its saves.
    #[serde(deserialize_with = "caller::if_recorded")]
    callers: Vec<Caller>,
    #[serde(skip)]
    change: Change,
}

/// A save starts as its two whole versions, which costs it nothing. Collection trims it to the keys that changed.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Form {
    /// A move of format 1, which does not say whether it was a save or a merge.
    OldWhole,
    OldTrimmed,
    Whole,
    Trimmed,
    /// A merge by Larch 0.3 or before, with the newest commit that it brought. It has no change.
    Merge(CommitId),
    /// Whole, and known to change too many keys to be worth trimming.
    OldBulk,
    Bulk,
    /// Several saves at once. The change also covers any that have been undone.
    Shared {
        is_whole: bool,
        saves: shared::Saves,
    },
    /// A merge. It has no change.
    MergeOf(merges::Brought),
}

impl Form {
    fn brought(&self) -> Option<merges::Brought> {
        match self {
            Form::Merge(newest) => Some(merges::Brought { newest: *newest, own: None }),
            Form::MergeOf(brought) => Some(brought.clone()),
            _ => None,
        }
    }

    /// What a whole save becomes once its change has been measured.
    fn measured(self, is_bulk: bool) -> Form {
        if let Form::Shared { saves, .. } = self {
            return Form::Shared { is_whole: false, saves };
        }
        match (self.is_format_1(), is_bulk) {
            (true, true) => Form::OldBulk,
            (true, false) => Form::OldTrimmed,
            (false, true) => Form::Bulk,
            (false, false) => Form::Trimmed,
        }
    }

    fn is_format_1(&self) -> bool {
        matches!(self, Form::OldWhole | Form::OldTrimmed | Form::OldBulk)
    }

    fn is_bulk(&self) -> bool {
        matches!(self, Form::OldBulk | Form::Bulk)
    }

    fn is_whole(&self) -> bool {
        matches!(self, Form::OldWhole | Form::Whole | Form::Shared { is_whole: true, .. }) || self.is_bulk()
    }
}

impl Move {
    pub fn whole_versions(&self) -> Vec<Version> {
        if self.form.is_whole() { vec![self.change.before, self.change.after] } else { Vec::new() }
    }
}

impl Stored for Move {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.change.trees_mut().collect()
    }
}

impl Branch {
    /// Takes back the newest save or merge that has not been taken back, up to 1,000 of them. A save that is
    /// in a commit already is withdrawn, so what other crews have written to its keys stands.
    ///
    /// A merge is taken back as if it had never been made. That is refused once the branch has committed, sent
    /// the merged commits or moved to another mainline, and on the default branch if it brought a local branch's revert
    /// of other work. A save is refused once the branch's mainline has it. [`revert`](Branch::revert) takes such work
    /// back for the whole fleet. Undo also stops where a restored van took back its own later commits.
    ///
    /// A save that came [through](Branch::through) another interface is refused, unless the branch is
    /// [expecting](Branch::expecting) its version.
    pub fn undo(&self) -> Result<Snapshot> {
        loop {
            refused::await_answer(&self.replica, &self.name)?;
            match self.try_undo() {
                // The commits were sent meanwhile.
                Err(Error::Store(larch_store::Error::Changed { .. })) => {}
                undone => return undone,
            }
        }
    }

    fn try_undo(&self) -> Result<Snapshot> {
        self.update(|edit| {
            let place = (self.name.clone(), edit.head.moves.wrapping_sub(1));
            let last = MOVES.get(&edit.session, &place)?;
            edit.leaving.unlogged.extend(last.iter().flat_map(Move::whole_versions));
            if let Some(last) = last.as_ref().filter(|_| !self.terms.have_a_guard()) {
                caller::require_own(edit, last)?;
            }
            if let Some(brought) = last.as_ref().and_then(|last| last.form.brought()) {
                merges::undo(edit, &place, &brought)?;
            } else {
                let mut holder = pending_holder(edit, &place)?;
                if holder.is_some() && edit.has_followed_beneath() {
                    edit.seal("")?;
                }
                let nothing = || Error::Invalid(format!("nothing is left to undo on {}", self.name));
                let (last, rest) = shared::split_last(&edit.session, last.ok_or_else(nothing)?)?;
                if let Some(commit) = holder
                    && resolves_a_lineage(&edit.session, last.change)?
                {
                    return Err(refusal(
                        &place,
                        "save",
                        "resolves a split or join, and is in a commit",
                        commit,
                    ));
                }
                if let Some(commit) = holder
                    && has_an_old_change(&edit.session, last.change)?
                {
                    return Err(refusal(&place, "save", "is a split or join by an earlier release", commit));
                }
                if let Some(old) = holder
                    && !last.form.is_format_1()
                    && !RESTATED_BY.has(&edit.session, &place)?
                    && let Some(new) = refused::leave_out(edit, old, last.change)?
                {
                    HELD_BY.set(&mut edit.batch, &place, holder.insert(new));
                } else {
                    undo_save(edit, &place.0, &last, holder)?;
                }
                if let Some(rest) = rest {
                    MOVES.set(&mut edit.batch, &place, &rest);
                    return Ok(());
                }
                if let Some(joins) = RESTATED_BY.get(&edit.session, &place)? {
                    edit.commit_withdrawal_of(joins)?;
                    RESTATED_BY.remove(&mut edit.batch, &place);
                    HELD_BY.remove(&mut edit.batch, &place);
                }
                holder.map_or(Ok(()), |commit| hold_the_move_below(edit, &place, commit))?;
            }
            edit.head.moves = place.1;
            MOVES.remove(&mut edit.batch, &place);
            Ok(())
        })
    }
}

impl HeadEdit<'_> {
    /// For a branch that has taken on commits which another copy of the replica made. The log has no moves for
    /// them, so undoing an older save would withdraw their work too, or repeat an undo that they hold.
    pub fn stop_undo(&mut self) -> Result<()> {
        forget_after_seal(self)
    }

    /// Gives the branch a head that its moves do not lead to, as a rescue and a backup do. The log of moves goes,
    /// and storing the edit brings the branch's other records into line, as after an undo.
    pub(crate) fn go_back(&mut self, head: BranchHead) -> Result<()> {
        forget(self)?;
        self.leaving.may_be_damaged = true;
        self.log_going_back(&head);
        (self.head, self.stint_start) = (head, None);
        // Trees compare by hash, so a head that has only left damaged nodes behind looks unchanged.
        self.rewrite_head();
        Ok(())
    }
}

/// The commit that holds the move, if any. Fails if mainline has that commit.
fn pending_holder(edit: &HeadEdit, place: &Place) -> Result<Option<CommitId>> {
    let Some(commit) = HELD_BY.get(&edit.session, place)? else { return Ok(None) };
    let mainline = if edit.is_home() { current(&edit.session)?.mainline } else { edit.head.mainline };
    if mainline.ledger.lists(&edit.session, commit)? {
        return Err(refusal(place, "save or merge", "is in mainline already", commit));
    }
    Ok(Some(commit))
}

fn refusal((branch, _): &Place, what: &str, reason: &str, commit: CommitId) -> Error {
    let id = commit.short();
    Error::Invalid(format!(
        "the last {what} on {branch} {reason}; to take it back for the whole fleet, revert {id}. That takes all the \
         commit's other saves too, unless you narrow it with `--saves` or `--key`. `--dry-run --list` shows what would go"
    ))
}

fn undo_save(edit: &mut HeadEdit, branch: &str, last: &Move, holder: Option<CommitId>) -> Result<()> {
    if last.form.is_format_1() {
        format_1::require_save(edit, branch, last.change, holder)?;
    }
    let Some(commit) = holder else {
        edit.is_undoing = true;
        let is_whole_head = last.form.is_whole() && edit.head.working == last.change.after;
        let restored = if is_whole_head { last.change.before } else { without(edit, last.change)? };
        edit.log_undo(restored)?;
        edit.head.working = restored;
        return Ok(());
    };
    let rest = edit.put_back(commit, last.change)?;
    let restored = without(edit, rest)?;
    edit.log_first_save(restored, message_of_an_undo_in(commit))?;
    edit.head.working = restored;
    Ok(())
}

fn hold_the_move_below(edit: &mut HeadEdit, place: &Place, commit: CommitId) -> Result<()> {
    HELD_BY.remove(&mut edit.batch, place);
    place.1.checked_sub(1).map_or(Ok(()), |below| hold_if_free(edit, &(place.0.clone(), below), commit))
}

/// The branch's version with the old states of `change`, whose new ones it must still show.
fn without(edit: &HeadEdit, change: Change) -> Result<Version> {
    let (session, mut version) = (&edit.session, edit.head.working);
    let sameness = Policy::read(session)?.sameness();
    for batch in batches(change.updates(session), Update::weight) {
        let batch = batch?;
        let keys = batch.iter().map(|update| update.key.clone()).collect_vec();
        for (update, shown) in batch.iter().zip(edit.head.working.states(session, &keys)?) {
            // A save that was a put-back has left the earlier spelling of its record.
            if !shown.map(|it| it.reads_like(&update.new) || sameness.equates(&it, &update.new))? {
                return Err(Error::Invalid(format!(
                    "the last save cannot be undone, because other work has changed the key \"{}\" since",
                    update.key.escape_ascii()
                )));
            }
        }
        version = version.apply(session, batch.into_iter().map(|update| Ok((update.key, update.old))))?;
    }
    Ok(version)
}

/// Notes that `commit` holds the branch's moves so far, apart from those that earlier commits hold.
pub fn note_held(edit: &mut HeadEdit, commit: CommitId) -> Result<()> {
    let Some(newest) = edit.head.moves.checked_sub(1) else { return Ok(()) };
    for item in HELD_BY.starting_with(&edit.session, &prefix(&edit.name)) {
        let (place, _) = item?;
        if newest.saturating_sub(place.1) < MOST_MOVES {
            break;
        }
        HELD_BY.remove(&mut edit.batch, &place);
    }
    hold_if_free(edit, &(edit.name.clone(), newest), commit)
}

/// Notes that the save which is move `number` also made the commit `joins`.
pub fn note_restated(edit: &mut HeadEdit, number: u64, joins: CommitId) -> Result<()> {
    for item in RESTATED_BY.starting_with(&edit.session, &prefix(&edit.name)) {
        let (place, _) = item?;
        if number.saturating_sub(place.1) < MOST_MOVES {
            break;
        }
        RESTATED_BY.remove(&mut edit.batch, &place);
    }
    RESTATED_BY.set(&mut edit.batch, &(edit.name.clone(), number), &joins);
    Ok(())
}

fn hold_if_free(edit: &mut HeadEdit, place: &Place, commit: CommitId) -> Result<()> {
    if !HELD_BY.has(&edit.session, place)? {
        HELD_BY.set(&mut edit.batch, place, &commit);
    }
    Ok(())
}

/// Takes the move `number`, which this edit has just made, out of the log.
pub fn pass_over(edit: &mut HeadEdit, number: u64) {
    let place = (edit.name.clone(), number);
    MOVES.remove(&mut edit.batch, &place);
    RESTATED_BY.remove(&mut edit.batch, &place);
    edit.head.moves = number;
}

pub fn push(edit: &mut HeadEdit, change: Change) {
    append(edit, Form::Whole, change);
}

fn append(edit: &mut HeadEdit, form: Form, change: Change) {
    append_for(vec![edit.caller], edit, form, change);
}

fn append_for(callers: Vec<Caller>, edit: &mut HeadEdit, form: Form, change: Change) {
    let (number, new) = (edit.head.moves, Move { time: edit.replica.now(), form, callers, change });
    edit.leaving.logged.extend(new.whole_versions());
    MOVES.set(&mut edit.batch, &(edit.name.clone(), number), &new);
    if let Some(oldest) = number.checked_sub(MOST_MOVES) {
        MOVES.remove(&mut edit.batch, &(edit.name.clone(), oldest));
    }
    edit.head.moves += 1;
}

pub fn forget(edit: &mut HeadEdit) -> Result<()> {
    edit.copy_log()?;
    let HeadEdit { batch, session, name: branch, .. } = edit;
    clear(MOVES, batch, session, branch)?;
    clear(HELD_BY, batch, session, branch)?;
    clear(RESTATED_BY, batch, session, branch)?;
    bar_merges(batch, session, branch)
}

/// [`forget`] for an edit that may have sealed, since its session does not list what that noted.
pub fn forget_after_seal(edit: &mut HeadEdit) -> Result<()> {
    HELD_BY.remove(&mut edit.batch, &(edit.name.clone(), edit.head.moves.wrapping_sub(1)));
    forget(edit)
}

fn clear(
    table: OwnedTable<Place, impl Stored>,
    batch: &mut Batch,
    session: &Session,
    branch: &str,
) -> Result<()> {
    for item in table.starting_with(session, &prefix(branch)) {
        table.remove(batch, &item?.0);
    }
    Ok(())
}

/// The versions that the branch has had and that its log still holds whole.
pub fn whole_versions(session: &Session, branch: &str) -> Result<Vec<Version>> {
    let saves =
        MOVES.starting_with(session, &prefix(branch)).map_ok(|(_, it)| it.whole_versions()).flatten_ok();
    saves.chain(merges::earlier_versions(session, branch)).collect()
}

/// What each save in the branch's log changed.
pub fn changes(session: &Session, branch: &str) -> Result<Vec<Change>> {
    MOVES.starting_with(session, &prefix(branch)).map_ok(|(_, it)| it.change).collect()
}

/// What the names of a branch's records start with.
fn prefix(branch: &str) -> Vec<u8> {
    [branch.as_bytes(), &[0]].concat()
}
