//! Commits that a device has saved again, because no depot had the mainline under them.
//!
//! Vans may have built on such an *original*, so the device keeps it, and gives it to a depot that seeks it. Once it has
//! merged, its edits are in mainline twice, and the device withdraws one of the two on each key.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::{Edit, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use crate::history::{CommitId, HeldCommit, Ledger, Mark, Purpose, Reason, Update, plain_record};
use crate::replica::{HeadEdit, Locked, current};
use crate::streams::batches;
use crate::tables::{COMMITS, STAND_INS};
use crate::{Error, Replica, Result};

/// The commit that holds an original's edits again. There is none if none had to be repeated.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StandIn(pub Option<CommitId>);

plain_record!(StandIn);

/// How a device's originals stand in one of its ledgers.
#[derive(Default)]
pub struct Originals {
    pub unmerged: BTreeSet<CommitId>,
    /// Those that have merged, each with any stand-in that repeats it.
    pub repeated: BTreeMap<CommitId, Option<CommitId>>,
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
            found.repeated.insert(id, line.find(|id| !found.unmerged.contains(id)));
        }
        Ok(found)
    }

    /// Whether `held` was made on one that is unmerged, and so must be saved again too.
    pub fn are_under(&self, held: &HeldCommit) -> bool {
        !self.unmerged.contains(&held.id) && held.commit.parents.iter().any(|it| self.unmerged.contains(it))
    }
}

/// For each original that has merged, withdraws its stand-in. On a key where a write has replaced only the stand-in, it
/// withdraws the original instead, and the earlier ones, which would come back.
pub fn withdraw_repeats(device: &Replica, branch: &Locked) -> Result<()> {
    let mut edit = HeadEdit::adopting_under(branch, device, device.default_branch())?;
    let session = &edit.session.clone();
    edit.follow(current(session)?.mainline, &[])?;
    edit.seal("")?;
    let (shown, mut replaced) = (edit.head.sealed, Tree::EMPTY);
    let ledger = edit.head.mainline.ledger;
    let withdrawals = own_withdrawals(&edit)?;
    for (original, stand_in) in Originals::read(session, ledger)?.repeated.into_iter().rev() {
        let withdraw = |marks: Tree, id: CommitId, keys: Vec<Bytes>| {
            Mark::add(session, marks, keys.into_iter().map(|key| (key, Mark::Withdraw(vec![id]))))
        };
        let (mut of_original, mut of_stand_in) = (Tree::EMPTY, Tree::EMPTY);
        if let Some(held) = stand_in.map(|id| COMMITS.get(session, &id)).transpose()?.flatten() {
            for batch in batches(held.change.updates(session), Update::weight) {
                let (mut outlived, mut repeated) = (Vec::new(), Vec::new());
                for Update { key, .. } in batch? {
                    let sides = shown.state(session, &key)?.sides(None);
                    let is_a_side =
                        |id: CommitId| sides.iter().any(|side| side.commits.contains(&id.short()));
                    let is_replaced =
                        is_a_side(original) && !is_a_side(held.id) || replaced.get(session, &key)?.is_some();
                    if is_replaced { &mut outlived } else { &mut repeated }.push(key);
                }
                replaced = with_keys(session, replaced, outlived.clone())?;
                of_original = withdraw(of_original, original, outlived)?;
                of_stand_in = withdraw(of_stand_in, held.id, repeated)?;
            }
        }
        // The crew may have taken the edit back by a commit that names only a stand-in, or that cannot merge.
        let (mut line, mut taken_back) = (vec![original], Tree::EMPTY);
        while let Some(StandIn(Some(next))) = STAND_INS.get(session, &line[line.len() - 1])? {
            line.push(next);
        }
        for &(id, marks) in &withdrawals {
            let is_merged = ledger.has_merged(session, id)?;
            let is_a_copy = |it: &CommitId| line[1..].contains(it) || *it == original && !is_merged;
            let keys = marks.range(session, KeyRange::ALL).filter_map_ok(|(key, mark)| {
                Mark::read(&mark).targets().iter().any(is_a_copy).then_some(key)
            });
            for keys in batches(keys, |key| key.len() + size_of::<Update>()) {
                taken_back = withdraw(taken_back, original, keys?)?;
            }
        }
        let repeats = stand_in.map(|id| (id, of_stand_in)).into_iter().chain([(original, of_original)]);
        let repeats = repeats.map(|(id, marks)| (id, Purpose::WithdrawsDuplicate(id.into()), marks));
        // That last one is the crew's own wish, and so must be saved again if it is stranded.
        let all = repeats.chain([(original, Purpose::Ordinary, taken_back)]);
        for (id, purpose, marks) in all.filter(|(.., marks)| !marks.is_empty()) {
            let message = format!("Withdraw {}, whose edits were saved twice", id.short());
            match edit.commit_marked(Reason { message, purpose }, Vec::new(), marks) {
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

/// The marks of each commit by which the crew's branch took work back.
pub(super) fn own_withdrawals(edit: &HeadEdit) -> Result<Vec<(CommitId, Tree)>> {
    let (session, pending, mut found) = (&edit.session, edit.pending()?, Vec::new());
    for held in COMMITS.all(session).map_ok(|(_, held)| held).chain(edit.fresh.iter().cloned().map(Ok)) {
        let HeldCommit { id, commit, marks, .. } = held?;
        if !marks.is_empty()
            && !matches!(Purpose::of(&commit), Purpose::WithdrawsDuplicate(_))
            && (pending.contains(&id) || edit.head.mainline.ledger.lists(session, id)?)
        {
            found.push((id, marks));
        }
    }
    Ok(found)
}

/// A set of keys with more, which ascend.
pub(super) fn with_keys(session: &Session, set: Tree, more: impl IntoIterator<Item = Bytes>) -> Result<Tree> {
    Ok(set.apply(session, more.into_iter().map(|key| Ok(Edit::put(key, ""))))?)
}
