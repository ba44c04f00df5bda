//! Writes of other commits that only repeat a reverted one, and so go with it.
//!
//! - Undoing a commit's second save of a key writes the first save's value again. A crew that types that value means it,
//!   so the undo's save has a message which tells the two apart.
//! - A [stand-in](larch_history::Purpose::StandsInFor) has its originals' edits again.

use std::collections::BTreeMap;

use itertools::Itertools;
use larch_history::superseded::parent_of;
use larch_history::{CommitId, HeldCommit, Mark, Purpose, SaveSpan, Selection, Withdrawal, Withdrawing};
use larch_store::Session;
use larch_tree::KeyRange;

use crate::Result;
use crate::replica::HeadEdit;
use crate::tables::COMMITS;

pub(in crate::replica) fn message_of_an_undo_in(commit: CommitId) -> String {
    format!("Undo of a save in {}", commit.short())
}

/// Commits, each with some of its saves of one key. No saves stand for all.
type Named = Vec<(CommitId, Vec<u32>)>;

/// A save that undoes the last standing save of an earlier commit.
struct Undo {
    held: HeldCommit,
    save: u32,
    undone: HeldCommit,
}

impl HeadEdit<'_> {
    /// Adds to `writes` the undos that uncovered saves of the ascending `targets`. Gives the other commits that have those.
    pub(super) fn withdraw_undos(
        &self,
        targets: &[HeldCommit],
        writes: &mut Withdrawal,
    ) -> Result<Vec<HeldCommit>> {
        let undos = self.undos_of(targets)?;
        // An undo goes with the saves that it had undone, and earlier undos had gone back to those.
        for (at, &Undo { ref held, save, .. }) in undos.iter().enumerate().rev() {
            let selection =
                Selection { saves: Some(vec![SaveSpan { first: save, last: save }]), ..Selection::ALL };
            self.withdraw_repeats(writes, (held, &selection), |key, mark| {
                going_with_an_undo(&self.session, &undos[..=at], key, mark)
            })?;
        }
        let others =
            undos.into_iter().map(|it| it.held).filter(|it| targets.iter().all(|own| own.id != it.id));
        Ok(others.dedup_by(|left, right| left.id == right.id).collect())
    }

    /// The same for the merged stand-ins and originals of the `targets`. A depot does this by itself, whenever they come,
    /// only after a revert of one whole commit.
    pub(super) fn withdraw_copies(
        &self,
        targets: &[HeldCommit],
        writes: &mut Withdrawal,
    ) -> Result<Vec<HeldCommit>> {
        let (session, ledger, mut found) = (&self.session, self.head.mainline.ledger, Vec::new());
        let Some(lowest) = targets.first() else { return Ok(found) };
        let merged = ledger.concerning(session, lowest.id.height)?;
        for target in targets {
            let stand_ins =
                merged.iter().filter(|(_, it)| it.stands_in_for(target.id)).map(|(id, _)| Ok(*id));
            let originals = Purpose::of(&target.commit).originals().to_vec().into_iter();
            for id in stand_ins
                .chain(originals.flat_map(|it| ledger.commits(session, &it.prefix()).map_ok(|it| it.0)))
            {
                let is_wanted = |it: &HeldCommit| {
                    it.author() == target.author() && targets.iter().all(|own| own.id != it.id)
                };
                if let Some(copy) = COMMITS.get(session, &id?)?.filter(is_wanted)
                    && !writes_a_lineage(session, &copy, |_| true)?
                {
                    self.withdraw_repeats(writes, (&copy, &Selection::ALL), |key, mark| {
                        let both = copy.writes_to(session, key)?.zip(target.writes_to(session, key)?);
                        let is_equal = both.is_some_and(|(repeat, saved)| repeat.new == saved.new);
                        Ok((is_equal && mark.withdraws_all_of(target.id)).then(Vec::new))
                    })?;
                    found.push(copy);
                }
            }
        }
        Ok(found)
    }

    /// Adds the selected writes of `other` that only repeat one of `writes`. Given a key and its mark among those, `repeats`
    /// says whether it is such a write, and what else must then go.
    fn withdraw_repeats(
        &self,
        writes: &mut Withdrawal,
        (other, selection): (&HeldCommit, &Selection),
        repeats: impl Fn(&[u8], &Mark) -> Result<Option<Named>>,
    ) -> Result<()> {
        let (session, named) = (&self.session, writes.marks);
        let own = self.draft().withdrawing(Withdrawing::Writes, std::slice::from_ref(other), selection)?;
        for (all, more) in [(&mut writes.marks, own.marks), (&mut writes.standing, own.standing)] {
            let earlier = *all;
            let widened = more.range(session, KeyRange::ALL).map(|entry| -> Result<_> {
                let (key, mark) = entry?;
                let of_targets = Mark::of(session, named, &key)?;
                let of_targets = of_targets.filter(|_| Mark::read(&mark).withdraws_all_of(other.id));
                let Some(rest) = of_targets.map(|it| repeats(&key, &it)).transpose()?.flatten() else {
                    return Ok(None);
                };
                let mark = Mark::of(session, earlier, &key)?.unwrap_or(Mark::Withdraw(Vec::new()));
                let mark = mark.with_target(other.id, Vec::new());
                Ok(Some((key, rest.into_iter().fold(mark, |mark, (id, saves)| mark.with_target(id, saves)))))
            });
            *all = widened.flatten_ok().process_results(|it| Mark::add(session, earlier, it))??;
        }
        Ok(())
    }

    /// The branch's undos of saves of the `targets`, and of saves of those undos' commits, oldest first.
    fn undos_of(&self, targets: &[HeldCommit]) -> Result<Vec<Undo>> {
        let (session, mut undos) = (&self.session, Vec::new());
        let Some(first) = targets.iter().find(|it| !it.saves.is_empty()) else { return Ok(undos) };
        let mut by_message =
            BTreeMap::from_iter(targets.iter().map(|it| (message_of_an_undo_in(it.id), it.clone())));
        let merged = self.head.mainline.ledger.gained_since(session, first.ledger);
        let merged = merged.filter_map_ok(|(id, it)| (it.author == first.author()).then_some(id));
        for id in merged.chain(self.pending()?.into_iter().map(Ok)) {
            let id = id?;
            let fresh = || self.fresh.iter().find(|it| it.id == id).cloned();
            let is_wanted = |it: &HeldCommit| it.author() == first.author() && !it.saves.is_empty();
            // A van may have dropped its copy.
            let Some(held) = COMMITS.get(session, &id)?.or_else(fresh).filter(is_wanted) else { continue };
            for save in held.save_log(session)?.saves() {
                let save = save?;
                if let Some(undone) = save.message.and_then(|it| by_message.get(&it).cloned())
                    && !writes_a_lineage(session, &held, |it| it == save.number)?
                {
                    undos.push(Undo { held: held.clone(), save: save.number, undone });
                    by_message.insert(message_of_an_undo_in(id), held.clone());
                }
            }
        }
        Ok(undos)
    }
}

/// `None` unless the last of `undos` took `key` back to a save that `mark` withdraws, perhaps by way of earlier undos. It
/// then gives that save and those that were undone, which would otherwise show again.
fn going_with_an_undo(
    session: &Session,
    mut undos: &[Undo],
    key: &[u8],
    mark: &Mark,
) -> Result<Option<Named>> {
    let write_of = |undo: &Undo| -> Result<_> {
        Ok(undo.held.writes_to(session, key)?.filter(|it| it.saves[0] == undo.save))
    };
    let mut going = Vec::new();
    while let [earlier @ .., undo] = undos
        && let Some((repeat, saved)) = write_of(undo)?.zip(undo.undone.writes_to(session, key)?)
    {
        let (id, mut counts) = (saved.commit, Vec::new());
        // An undo also writes a value from before the commit, where a put-back could not bring that back.
        for count in 1..saved.saves.len() {
            counts.extend((saved.state_after(count)? == repeat.state_after(1)?).then_some(count));
        }
        if mark.withdraws_all_of(id) {
            return Ok((!counts.is_empty()).then_some(going));
        }
        // Several saves may have that value, but each undo goes back by one.
        let before = earlier.iter().filter(|it| it.undone.id == id).map(write_of);
        let left =
            saved.saves.len().saturating_sub(1 + before.flatten_ok().process_results(|all| all.count())?);
        if !counts.contains(&left) || undo.undone.changes_lot(session, key)? {
            break;
        }
        let uncovered = saved.saves[left - 1];
        let saves = saved.saves.iter().copied().filter(|&it| it >= uncovered || mark.withdraws(id, it));
        going.push((id, Some(saves.collect_vec()).filter(|it| *it != saved.saves).unwrap_or_default()));
        if mark.withdraws(id, uncovered) {
            return Ok(Some(going));
        }
        let by_an_undo = earlier.iter().position(|it| it.held.id == id && it.save == uncovered);
        undos = by_an_undo.map_or(&[], |at| &earlier[..=at]);
    }
    Ok(None)
}

/// A split or join is taken back by rules of its own.
fn writes_a_lineage(session: &Session, held: &HeldCommit, is_chosen: impl Fn(u32) -> bool) -> Result<bool> {
    let lineages = held.save_log(session)?.keys(KeyRange::ALL).filter_ok(|it| parent_of(&it.key).is_some());
    lineages.process_results(|mut all| all.any(|it| it.saves.into_iter().any(&is_chosen)))
}
