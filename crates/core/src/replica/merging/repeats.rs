//! Writes of other commits that only repeat a reverted one, and so go with it.
//!
//! - Undoing a commit's second save of a key writes the first save's value again. A crew that types that value means it,
//!   so the undo's save has a message which tells the two apart.
//! - A [stand-in](larch_history::Purpose::StandsInFor) has its originals' edits again.

use std::collections::BTreeMap;
use std::ops::Range;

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

impl HeadEdit<'_> {
    /// Adds to `writes` the undos that uncovered saves of the ascending `targets`. Gives the commits that have those.
    pub(super) fn withdraw_undos(
        &self,
        targets: &[HeldCommit],
        writes: &mut Withdrawal,
    ) -> Result<Vec<HeldCommit>> {
        let mut found = Vec::new();
        for (undo, save, target) in self.undos_of(targets)? {
            let selection =
                Selection { saves: Some(vec![SaveSpan { first: save, last: save }]), ..Selection::ALL };
            // An undo also writes a value from before the target, where a put-back could not bring that back.
            self.withdraw_repeats(writes, target, (&undo, &selection), |saves| 1..saves)?;
            found.push(undo);
        }
        Ok(found)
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
                    self.withdraw_repeats(writes, target, (&copy, &Selection::ALL), |saves| {
                        saves..saves + 1
                    })?;
                    found.push(copy);
                }
            }
        }
        Ok(found)
    }

    /// Adds the selected writes of `other` that leave a key as `target` had it, where `writes` take all of the target's saves.
    /// Given how many saves the key has there, `counts` says after how many of them it may have had that state.
    fn withdraw_repeats(
        &self,
        writes: &mut Withdrawal,
        target: &HeldCommit,
        (other, selection): (&HeldCommit, &Selection),
        counts: fn(usize) -> Range<usize>,
    ) -> Result<()> {
        let (session, named) = (&self.session, writes.marks);
        let is_repeat = |key: &[u8]| -> Result<bool> {
            let both = other.writes_to(session, key)?.zip(target.writes_to(session, key)?);
            let Some((repeat, saved)) = both else { return Ok(false) };
            let states = counts(saved.saves.len()).map(|count| saved.state_after(count));
            states.process_results(|mut all| all.contains(&repeat.new))
        };
        let own = self.draft().withdrawing(Withdrawing::Writes, std::slice::from_ref(other), selection)?;
        for (all, more) in [(&mut writes.marks, own.marks), (&mut writes.standing, own.standing)] {
            let earlier = *all;
            let widened = more.range(session, KeyRange::ALL).map(|entry| -> Result<_> {
                let (key, mark) = entry?;
                let goes = Mark::read(&mark).withdraws_all_of(other.id)
                    && Mark::of(session, named, &key)?.is_some_and(|it| it.withdraws_all_of(target.id))
                    && is_repeat(&key)?;
                let mark = Mark::of(session, earlier, &key)?.unwrap_or(Mark::Withdraw(Vec::new()));
                Ok(goes.then(|| (key, mark.also_withdrawing(other.id))))
            });
            *all = widened.flatten_ok().process_results(|it| Mark::add(session, earlier, it))??;
        }
        Ok(())
    }

    /// Each later commit of the branch that undoes a save of one of the `targets`, with its own save and that target.
    fn undos_of<'t>(&self, targets: &'t [HeldCommit]) -> Result<Vec<(HeldCommit, u32, &'t HeldCommit)>> {
        let (session, mut undos) = (&self.session, Vec::new());
        let Some(first) = targets.iter().find(|it| !it.saves.is_empty()) else { return Ok(undos) };
        let by_message = BTreeMap::from_iter(targets.iter().map(|it| (message_of_an_undo_in(it.id), it)));
        let merged = self.head.mainline.ledger.gained_since(session, first.ledger);
        let merged = merged.filter_map_ok(|(id, it)| (it.author == first.author()).then_some(id));
        for id in merged.chain(self.pending()?.into_iter().map(Ok)) {
            let id = id?;
            let fresh = || self.fresh.iter().find(|it| it.id == id).cloned();
            let is_wanted = |it: &HeldCommit| {
                it.author() == first.author() && !it.saves.is_empty() && targets.iter().all(|it| it.id != id)
            };
            // A van may have dropped its copy.
            let Some(held) = COMMITS.get(session, &id)?.or_else(fresh).filter(is_wanted) else { continue };
            for save in held.save_log(session)?.saves() {
                let save = save?;
                if let Some(&target) = save.message.and_then(|it| by_message.get(&it))
                    && !writes_a_lineage(session, &held, |it| it == save.number)?
                {
                    undos.push((held.clone(), save.number, target));
                }
            }
        }
        Ok(undos)
    }
}

/// A split or join is taken back by rules of its own.
fn writes_a_lineage(session: &Session, held: &HeldCommit, is_chosen: impl Fn(u32) -> bool) -> Result<bool> {
    let lineages = held.save_log(session)?.keys(KeyRange::ALL).filter_ok(|it| parent_of(&it.key).is_some());
    lineages.process_results(|mut all| all.any(|it| it.saves.into_iter().any(&is_chosen)))
}
