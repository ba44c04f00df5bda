//! Commits that a device has saved again, because no depot had the mainline under them.
//!
//! Vans may have built on such an *original*, so the device keeps it, and gives it to a depot that seeks it. Once it has
//! merged, its edits are in mainline twice, and the device withdraws one of the two on each key.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_store::Session;
use larch_tree::{Edit, Tree};
use serde::{Deserialize, Serialize};

use crate::history::{
    CommitId, HeldCommit, Ledger, Mark, Purpose, Reason, Side, State, Update, held, plain_record,
};
use crate::replica::{HeadEdit, Locked, current};
use crate::streams::batches;
use crate::tables::{COMMITS, STAND_INS};
use crate::{Error, Replica, Result};

/// The commit that holds an original's edits again. There is none if mainline had those values already.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StandIn(pub Option<CommitId>);

plain_record!(StandIn);

/// How a device's originals stand in one of its ledgers.
#[derive(Default)]
pub struct Originals {
    pub unmerged: BTreeSet<CommitId>,
    /// Those that have merged, each with the stand-in that repeats it.
    pub repeated: BTreeMap<CommitId, CommitId>,
}

impl Originals {
    pub fn read(session: &Session, ledger: Ledger) -> Result<Originals> {
        let all = STAND_INS.all(session).collect::<Result<BTreeMap<_, _>>>()?;
        let mut found = Originals::default();
        for &id in all.keys() {
            found.unmerged.extend((!ledger.has_merged(session, id)?).then_some(id));
        }
        for (&id, first) in all.iter().filter(|(id, _)| !found.unmerged.contains(id)) {
            // A stand-in may have been saved again in its turn.
            let mut line = std::iter::successors(first.0, |id| all.get(id)?.0);
            found
                .repeated
                .extend(line.find(|id| !found.unmerged.contains(id)).map(|stand_in| (id, stand_in)));
        }
        Ok(found)
    }

    /// Whether `held` was made on one that is unmerged, and so must be saved again too.
    pub fn are_under(&self, held: &HeldCommit) -> bool {
        !self.unmerged.contains(&held.id) && held.commit.parents.iter().any(|it| self.unmerged.contains(it))
    }
}

/// Commits the edits of each `stranded` commit again.
pub(super) fn save_again(edit: &mut HeadEdit, stranded: &BTreeSet<CommitId>) -> Result<()> {
    let session = &edit.session.clone();
    let marks = stranded.iter().map(|&id| held(session, id).map(|it| (id, it.marks)));
    let marked: Vec<_> = marks.filter_ok(|(_, marks)| !marks.is_empty()).try_collect()?;
    stranded.iter().try_for_each(|&original| {
        // A write that the crew put back must not conflict with anyone, so both are left out.
        let cancels_out = |key: &[u8]| {
            for &(id, marks) in &marked {
                if let Some(Mark::PutBack(targets)) = Mark::of(session, marks, key)?
                    && (id == original || targets.contains(&original))
                    && targets.iter().all(|it| stranded.contains(it))
                {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        stand_in_for(edit, original, cancels_out)
    })
}

/// The edits are as a cherry-pick would make them, and also replace the sides that `original` had replaced.
fn stand_in_for(
    edit: &mut HeadEdit,
    original: CommitId,
    cancels_out: impl Fn(&[u8]) -> Result<bool>,
) -> Result<()> {
    let device = edit.replica;
    // All deletions look alike, so another crew's counts as seen only by its commits.
    let was_shown = |side: &Side, old: &State| {
        side.value.is_some()
            || side.authors == [device.name()]
            || old.is_conflict() && old.sides(None).contains(side)
    };
    let commit = device.show(&original.to_string())?;
    let updates = commit
        .updates_to_repeat()?
        .map(|update| update.and_then(|it| Ok((!cancels_out(&it.key)?).then_some(it))));
    edit.pick_replacing(updates.flatten_ok(), was_shown)?;
    let message = format!("The edits of {}, whose mainline no depot in reach had", original.short());
    let reason = Reason { message, purpose: Purpose::standing_in_for(&[original]) };
    let stand_in = edit.head.has_saves().then(|| edit.commit(reason, Vec::new())).transpose()?;
    STAND_INS.set(&mut edit.batch, &original, &StandIn(stand_in));
    Ok(())
}

/// For each original that has merged, withdraws its stand-in. On a key where a write has replaced only the stand-in, it
/// withdraws the original instead, and the earlier ones, which would come back.
pub fn withdraw_repeats(device: &Replica, branch: &Locked) -> Result<()> {
    let mut edit = HeadEdit::adopting_under(branch, device, device.default_branch())?;
    let session = &edit.session.clone();
    edit.follow(current(session)?.mainline, &[])?;
    edit.seal("")?;
    let (shown, mut replaced) = (edit.head.sealed, Tree::EMPTY);
    for (original, stand_in) in
        Originals::read(session, edit.head.mainline.ledger)?.repeated.into_iter().rev()
    {
        let change = COMMITS.get(session, &stand_in)?.map(|held| held.change).unwrap_or_default();
        let mut marks = BTreeMap::from([(stand_in, Tree::EMPTY), (original, Tree::EMPTY)]);
        for batch in batches(change.updates(session), Update::weight) {
            let mut needless = Vec::new();
            for Update { key, .. } in batch? {
                let sides = shown.state(session, &key)?.sides(None);
                let is_a_side = |id: CommitId| sides.iter().any(|side| side.commits.contains(&id.short()));
                let is_replaced =
                    is_a_side(original) && !is_a_side(stand_in) || replaced.get(session, &key)?.is_some();
                needless.push((key, if is_replaced { original } else { stand_in }));
            }
            let more = needless.iter().filter(|(_, id)| *id == original);
            replaced = replaced.apply(session, more.map(|(key, _)| Ok(Edit::put(key.clone(), ""))))?;
            for (&id, marks) in &mut marks {
                let own = needless.iter().filter(|(_, it)| *it == id);
                *marks =
                    Mark::add(session, *marks, own.map(|(key, _)| (key.clone(), Mark::Withdraw(vec![id]))))?;
            }
        }
        for (id, marks) in marks.into_iter().filter(|(_, marks)| !marks.is_empty()) {
            let message = format!("Withdraw {}, whose edits were saved twice", id.short());
            match edit.commit_marked(
                Reason { message, purpose: Purpose::WithdrawsDuplicate(id.into()) },
                Vec::new(),
                marks,
            ) {
                // The next round brings back the range, which the device had dropped.
                Err(Error::NotHeld(_)) => return Ok(()),
                committed => committed?,
            };
        }
        STAND_INS.remove(&mut edit.batch, &original);
    }
    edit.stop_undo()?;
    edit.finish().map(drop)
}
