//! Reading a run of one crew's commits key by key, to find what each adds to those before it.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_history::{CommitId, HeldCommit, Mark, State, Update, Writers, batches_of_writes};
use larch_records::encoding::digest;
use larch_tree::{Hash, KeyRange};
use parking_lot::Mutex;

use super::HoldReason;
use super::days::date_of;
use super::evidence::{Evidence, Write};
use super::limits::{Effect, Load};
use super::net::{self, Entries, Link};
use super::refills::MissedReverts;
use super::rejections::{Divided, Rejection, Unheard};
use crate::Result;

/// Each crew's waiting run as it was last read. It only grows while it is held, and is judged again at every step.
#[derive(Default)]
pub struct KnownRuns(Mutex<BTreeMap<String, KnownRun>>);

struct KnownRun {
    rejections: Vec<(CommitId, bool)>,
    reverts: Vec<CommitId>,
    entries: Entries,
}

impl Evidence<'_> {
    /// [`entries`](Evidence::entries) for `author`'s waiting commits, of which only the new ones are read.
    pub fn waiting_entries(&self, author: &str, run: &[&HeldCommit], over: &[Rejection]) -> Result<Entries> {
        let (all, rejections) =
            (&self.findings.runs.0, over.iter().map(|it| (it.held.id, it.is_in_force)).collect());
        let (mut known, reverts) = (Entries::new(), MissedReverts::by(self, run)?.ids());
        if let Some(last) =
            all.lock().get(author).filter(|it| it.rejections == rejections && it.reverts == reverts)
        {
            let same = last.entries.iter().zip(run).take_while(|((id, _), held)| **id == held.id);
            known.extend(same.map(|((id, entry), _)| (*id, entry.clone())));
        }
        if known.len() == run.len() {
            return Ok(known);
        }
        let entries = self.entries_after(known, run, over)?;
        all.lock().insert(author.into(), KnownRun { rejections, reverts, entries: entries.clone() });
        Ok(entries)
    }

    /// What each commit of the ascending `run` adds to those before it.
    pub fn entries(&self, run: &[&HeldCommit], rejections: &[Rejection]) -> Result<Entries> {
        self.entries_after(Entries::new(), run, rejections)
    }

    fn entries_after(
        &self,
        known: Entries,
        run: &[&HeldCommit],
        rejections: &[Rejection],
    ) -> Result<Entries> {
        let mut entries = Entries::from_iter(run.iter().map(|held| (held.id, Default::default())));
        let unheard = self.unheard_by(run, rejections)?;
        let missed: BTreeMap<_, _> = run
            .iter()
            .map(|it| MissedReverts::by(self, &[it]).map(|missed| (it.id, missed)))
            .try_collect()?;
        let unread = counted_by_summary(run).filter(|it| {
            !known.contains_key(&it.id) && unheard[&it.id].is_empty() && missed[&it.id].records() == 0
        });
        let is_read = |id| unread.map_or(!known.contains_key(&id), |it| it.id != id);
        let read = run.iter().filter(|it| is_read(it.id)).map(|&it| it.clone()).collect_vec();
        let others = BTreeSet::from_iter(run.iter().map(|it| it.id).filter(|&id| !is_read(id)));
        let others = Writers::direct(&self.sight, others)?;
        if let Some(HeldCommit { id, commit, .. }) = unread {
            let entry = entries.entry(*id).or_default();
            entry.open = Load::of(&commit.summary);
            entry.gained.add(date_of(&commit.summary), entry.open);
        }
        for part in batches_of_writes(self.sight.session, &read).flatten_ok() {
            let part = part?;
            let keys = part.iter().map(|it| it.key.clone()).dedup().collect_vec();
            let by_key = part.chunk_by(|left, right| left.key == right.key);
            for (key, found, others) in itertools::izip!(&keys, by_key, others.of(&self.sight, &keys)?) {
                let is_alone = found.len() + others.len() == 1;
                let found = found.iter().map(|it| (it.commit, it.update.clone()));
                let mut chain = Vec::new();
                for (id, update) in found.merge_by(others.into_iter().map(|id| (id, None)), |a, b| a.0 < b.0)
                {
                    let held = self.sight.commit(id)?;
                    let write =
                        update.map_or_else(|| self.write(&held, key), |it| Ok(Write::new(it, None)))?;
                    let write = Write { effect: missed[&id].effect_of(self.sight.session, &write)?, ..write };
                    chain.push(self.link(&held, write, &unheard[&id], is_alone)?);
                }
                for link in chain.iter().filter(|link| unread.is_some_and(|it| it.id == link.commit)) {
                    let entry = entries.entry(link.commit).or_default();
                    entry.open = entry.open.minus(link.effect.into());
                    entry.lost.add(link.date, link.effect.into());
                }
                net::count(&chain, &mut entries);
            }
        }
        // A key whose saves cancelled out is in no change, but a rejection can keep one of them.
        for held in
            read.iter().filter(|it| !unheard[&it.id].is_empty() && !it.saves.is_empty() && !does_nothing(it))
        {
            for writes in held.key_writes(self.sight.session, KeyRange::ALL)?.filter_ok(|it| it.is_idle()) {
                let write =
                    writes.map(|it| Write::new(Update { key: it.key, old: it.old, new: it.new }, None))?;
                net::count(&[self.link(held, write, &unheard[&held.id], true)?], &mut entries);
            }
        }
        entries.extend(known);
        Ok(entries)
    }

    fn link(&self, held: &HeldCommit, write: Write, unheard: &[Unheard], is_alone: bool) -> Result<Link> {
        let marks = self.marks_in_force(unheard, &write.key)?;
        let Divided { left: write, is_all_gone, gone, is_over_rejected } =
            self.divided(held, write, &marks)?;
        let follows = !is_all_gone && self.follows_rejected(held, &write, unheard)?;
        let is_an_undo = follows && write.mark.is_none() && self.undoes_rejected(held, &write.key, &marks)?;
        let follows = is_over_rejected || follows && !is_an_undo;
        // Taking back a write that merged only along with its rejection changes nothing.
        let mut targets = Vec::new();
        for &id in write.targets() {
            let is_gone = marks.iter().any(|it| it.withdraws_all_of(id))
                && self.sight.has_merged(self.mainline.ledger, id)?;
            targets.extend((!is_gone).then_some(id));
        }
        let is_an_undo = is_an_undo || !follows && targets.is_empty() && !write.targets().is_empty();
        let is_void = is_all_gone || is_an_undo || !follows && write.is_idle();
        let doubt = match follows {
            true => Some(HoldReason::FollowsRejected),
            false if is_void => None,
            false => self.rest_of_a_slip(held, &write, unheard)?,
        };
        // Neither of these simply cancels its targets, so each counts as the write that it amounts to.
        let is_a_write = follows || matches!(write.mark, Some(Mark::Omit(..)));
        let name = |state: &State| digest("larch review state", &state.values().collect_vec());
        Ok(Link {
            commit: held.id,
            date: date_of(&held.commit.summary),
            effect: if write.is_idle() { Effect::Adds } else { write.effect },
            states: if is_alone {
                [Hash([0; 32]), Hash([1; 32])]
            } else {
                [&write.old, &write.new].map(name)
            },
            targets: if is_a_write { Vec::new() } else { targets },
            is_put_back: matches!(write.mark, Some(Mark::PutBack(_))),
            is_void,
            rejected: gone,
            doubt,
        })
    }
}

/// Whether all of its saves cancelled out. Such a commit is only a record of them, and is neither held nor rejected.
pub(super) fn does_nothing(held: &HeldCommit) -> bool {
    held.commit.summary.edits == 0
}

/// A commit with no marks that outweighs the rest of the run. It is read only where the others meet it, so that a
/// wipe of any size is held at once.
fn counted_by_summary<'a>(run: &[&'a HeldCommit]) -> Option<&'a HeldCommit> {
    let edits = |held: &HeldCommit| u128::from(held.commit.summary.edits);
    let total: u128 = run.iter().map(|it| edits(it)).sum();
    run.iter().copied().find(|it| 2 * edits(it) >= total && it.marks.is_empty() && !it.commit.is_format_1())
}
