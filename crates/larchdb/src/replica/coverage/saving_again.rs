//! Making the [stand-ins](super::stand_ins) for commits whose mainline no depot in reach has.

use std::collections::{BTreeMap, BTreeSet};

use itertools::{Itertools, izip};
use larch_store::Session;
use larch_tree::{KeyRange, Tree};

use super::stand_ins::{StandIn, with_keys};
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

/// Commits the edits of each `stranded` commit again. The edit's session still has the mainline that the device is leaving.
pub(super) fn save_again(edit: &mut HeadEdit, stranded: &BTreeSet<CommitId>) -> Result<()> {
    let (session, device) = (&edit.session.clone(), edit.replica);
    let mut left_out = LeftOut::from_iter(stranded.iter().map(|&id| (id, Tree::EMPTY)));
    leave_out_put_backs(session, &mut left_out)?;
    let notices = Notices::read(session, device.name(), device.now())?;
    if notices.iter().any(|notice| stranded.first().is_some_and(|first| *first < notice.commit)) {
        leave_out_what_is_gone(session, current(session)?.mainline, &mut left_out)?;
    }
    left_out.into_iter().try_for_each(|(original, left_out)| stand_in_for(edit, original, left_out))
}

/// A write that the crew put back must conflict with nobody, so neither of the two is repeated.
fn leave_out_put_backs(session: &Session, left_out: &mut LeftOut) -> Result<()> {
    for id in left_out.keys().copied().collect_vec() {
        let marks = held(session, id)?.marks.range(session, KeyRange::ALL);
        for batch in batches(marks, |(key, mark)| key.len() + mark.len() + size_of::<Update>()) {
            let mut cancelled = BTreeMap::<_, Vec<_>>::new();
            for (key, mark) in batch? {
                if let Mark::PutBack(targets) = Mark::read(&mark)
                    && targets.iter().all(|it| left_out.contains_key(it))
                {
                    targets
                        .into_iter()
                        .chain([id])
                        .for_each(|it| cancelled.entry(it).or_default().push(key.clone()));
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

/// The edits are as a cherry-pick would make them, and also replace the sides that `original` had replaced.
fn stand_in_for(edit: &mut HeadEdit, original: CommitId, left_out: Tree) -> Result<()> {
    let (session, device) = (&edit.session.clone(), edit.replica);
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
    let (mut change, mut marks) = (picked.sparse(session)?, Tree::EMPTY);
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
    let reason = Reason { message, purpose: Purpose::standing_in_for(&[original]) };
    let stand_in = (saves.counts.edits > 0)
        .then(|| edit.commit_measured(reason, Vec::new(), saves, marks))
        .transpose()?;
    STAND_INS.set(&mut edit.batch, &original, &StandIn(stand_in));
    Ok(())
}
