//! Making the [stand-ins](super::stand_ins) for commits whose mainline no depot in reach has.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use bytes::Bytes;
use itertools::{Itertools, izip};
use larch_store::Session;
use larch_tree::{KeyRange, Tree};

use super::stand_ins::{StandIn, own_withdrawals, with_keys};
use crate::Result;
use crate::history::{
    Change, CommitId, Mainline, Mark, Measured, Purpose, Reason, Side, Slice, State, Update, held,
};
use crate::replica::review::Notices;
use crate::replica::{HeadEdit, current};
use crate::streams::batches;
use crate::tables::STAND_INS;

/// For each original, the keys that its stand-in leaves alone.
type LeftOut = BTreeMap<CommitId, Tree>;

type StandIns = BTreeMap<CommitId, StandIn>;

/// Commits the edits of each `stranded` commit again. The edit's session still has the mainline that the device is leaving.
pub(super) fn save_again(edit: &mut HeadEdit, stranded: &BTreeSet<CommitId>) -> Result<()> {
    let (session, device) = (&edit.session.clone(), edit.replica);
    let mut left_out = LeftOut::from_iter(stranded.iter().map(|&id| (id, Tree::EMPTY)));
    leave_out_what_was_taken_back(edit, &mut left_out)?;
    let notices = Notices::read(session, device.name())?;
    if notices.iter().any(|notice| stranded.first().is_some_and(|first| *first < notice.commit)) {
        leave_out_what_is_gone(session, current(session)?.mainline, &mut left_out)?;
    }
    let mut stand_ins: StandIns = STAND_INS.all(session).try_collect()?;
    for (original, left_out) in left_out {
        let stand_in = StandIn(stand_in_for(edit, original, left_out, &stand_ins)?);
        STAND_INS.set(&mut edit.batch, &original, &stand_in);
        stand_ins.insert(original, stand_in);
    }
    Ok(())
}

/// A write that the crew put back must conflict with nobody, so neither of the two is repeated. Nor is one that was
/// withdrawn by a commit which has been saved again before, and so will not be now.
fn leave_out_what_was_taken_back(edit: &HeadEdit, left_out: &mut LeftOut) -> Result<()> {
    let session = &edit.session;
    for (id, marks) in own_withdrawals(edit)? {
        for batch in batches(marks.range(session, KeyRange::ALL), weight_of_mark) {
            let (mut cancelled, is_stranded) =
                (BTreeMap::<_, Vec<_>>::new(), |it: &CommitId| left_out.contains_key(it));
            for (key, mark) in batch? {
                let writers = match Mark::read(&mark) {
                    mark if !is_stranded(&id) => mark.targets().to_vec(),
                    Mark::PutBack(targets) if targets.iter().all(is_stranded) => [targets, vec![id]].concat(),
                    _ => continue,
                };
                for writer in writers.into_iter().filter(is_stranded) {
                    cancelled.entry(writer).or_default().push(key.clone());
                }
            }
            for (id, keys) in cancelled {
                left_out.insert(id, with_keys(session, left_out[&id], keys)?);
            }
        }
    }
    Ok(())
}

/// A device hears that some of its work was rejected or reverted, but not which. It takes a write to be among that
/// if `mainline`, less the device's later writes, shows the key as it was before that write or an earlier one.
fn leave_out_what_is_gone(session: &Session, mainline: Mainline, left_out: &mut LeftOut) -> Result<()> {
    let held_keys = Slice::under(session, mainline.ledger)?.map(|it| it.coverage).unwrap_or_default();
    let (mut shown, mut merged) = (mainline.version, Vec::new());
    for &id in left_out.keys() {
        merged.extend(mainline.ledger.has_merged(session, id)?.then_some((id, held(session, id)?.change)));
    }
    while let Some((id, change)) = merged.pop() {
        for batch in
            batches(change.updates(session).filter_ok(|it| held_keys.contains(&it.key)), Update::weight)
        {
            let batch = batch?;
            let keys = batch.iter().map(|it| it.key.clone()).collect_vec();
            let states: Vec<State> = shown.states(session, &keys)?.try_collect()?;
            let mut are_gone = vec![false; keys.len()];
            for earlier in merged.iter().map(|it| it.1).chain([change]) {
                for (is_gone, state, update) in
                    izip!(&mut are_gone, &states, earlier.updates_of(session, &keys)?)
                {
                    *is_gone |= update?.is_some_and(|it| it.old.reads_like(state));
                }
            }
            let (gone, standing): (Vec<_>, Vec<_>) = izip!(batch, states, are_gone)
                .partition(|(update, state, is_gone)| *is_gone && !update.new.reads_like(state));
            shown = shown.apply(session, standing.into_iter().map(|(it, ..)| Ok((it.key, it.old))))?;
            left_out.insert(id, with_keys(session, left_out[&id], gone.into_iter().map(|it| it.0.key))?);
        }
    }
    Ok(())
}

/// The withdrawals among `marks`, aimed at whichever copies of their targets the branch has now, and `left_out` with
/// their keys. What a withdrawal leaves is only a guess, so it is never saved as a write.
fn withdrawals_again(
    edit: &HeadEdit,
    marks: Tree,
    mut left_out: Tree,
    stand_ins: &StandIns,
) -> Result<(Tree, Tree)> {
    let (session, mut again) = (&edit.session, Tree::EMPTY);
    let pending = if marks.is_empty() { BTreeSet::new() } else { edit.pending()? };
    for batch in batches(marks.range(session, KeyRange::ALL), weight_of_mark) {
        let (mut keys, mut aimed) = (Vec::new(), Vec::new());
        for (key, mark) in batch? {
            let Mark::Withdraw(targets) = Mark::read(&mark) else { continue };
            let mut copies = BTreeSet::new();
            for id in targets.into_iter().flat_map(|id| successors(Some(id), |id| stand_ins.get(id)?.0)) {
                let is_here = pending.contains(&id) || edit.head.mainline.ledger.has_merged(session, id)?;
                copies.extend(is_here.then_some(id));
            }
            aimed.extend((!copies.is_empty()).then(|| (key.clone(), Mark::Withdraw(Vec::from_iter(copies)))));
            keys.push(key);
        }
        (again, left_out) = (Mark::add(session, again, aimed)?, with_keys(session, left_out, keys)?);
    }
    Ok((again, left_out))
}

fn weight_of_mark((key, mark): &(Bytes, Bytes)) -> usize {
    key.len() + mark.len() + size_of::<Update>()
}

/// The edits are as a cherry-pick would make them, and also replace the sides that `original` had replaced.
fn stand_in_for(
    edit: &mut HeadEdit,
    original: CommitId,
    left_out: Tree,
    stand_ins: &StandIns,
) -> Result<Option<CommitId>> {
    let (session, device) = (&edit.session.clone(), edit.replica);
    let first = held(session, original)?;
    // The copy that it withdrew may be the only one here.
    if matches!(Purpose::of(&first.commit), Purpose::WithdrawsDuplicate(_)) {
        return Ok(None);
    }
    let (mut marks, left_out) = withdrawals_again(edit, first.marks, left_out, stand_ins)?;
    // All deletions look alike, so another crew's counts as seen only by its commits.
    let was_shown = |side: &Side, old: &State| {
        side.value.is_some()
            || side.authors == [device.name()]
            || old.is_conflict() && old.sides(None).contains(side)
    };
    let commit = device.show(&original.to_string())?;
    let unless_left_out = |it: Update| Ok(left_out.get(session, &it.key)?.is_none().then_some(it));
    let updates =
        || commit.updates_to_repeat().map(|all| all.map(|it| it.and_then(unless_left_out)).flatten_ok());
    edit.pick_replacing(updates()?, was_shown)?;

    // An edit that changes nothing here may undo a write that has yet to arrive. As a join, it will conflict with that.
    let picked = Change { before: edit.head.sealed, after: edit.head.working };
    let mut change = picked.sparse(session)?;
    for batch in batches(updates()?.filter_ok(|it| !it.new.is_conflict() && it.old != it.new), Update::weight)
    {
        let mut joins = batch?;
        let mut are_picked =
            picked.touches(session, &joins.iter().map(|it| it.key.clone()).collect_vec())?.into_iter();
        joins.retain(|_| are_picked.next() == Some(false));
        change = change.with(session, &joins)?;
        marks = Mark::add(session, marks, joins.into_iter().map(|it| (it.key, Mark::Join)))?;
    }
    let saves = Measured { change, counts: change.counts(session)?, bulk: false };
    let message = format!("The edits of {}, whose mainline no depot in reach had", original.short());
    let purpose = Purpose::standing_in_for(&[original]);
    let is_needed = saves.counts.edits > 0 || !marks.is_empty();
    is_needed.then(|| edit.commit_measured(Reason { message, purpose }, Vec::new(), saves, marks)).transpose()
}
