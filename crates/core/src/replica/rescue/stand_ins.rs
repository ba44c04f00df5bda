//! Commits that hold the edits of others, which could not be read and may have been sent all the same.
//!
//! If those *originals* turn up, the edits are in mainline twice. The stand-in's author then withdraws one of the two on
//! each key: the original, unless others have reverted or replaced it, or have had it in mainline without the stand-in.
//! Only the author chooses, so no key loses both.
//!
//! That may be days later, or never. So a stand-in names its originals, and a depot that merges a revert of
//! one withdraws the same writes of the stand-in, and the other way round.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{Change, CommitId, HeldCommit, Ledger, Mark, Purpose, State, Update, with_edit};
use larch_records::streams::batches;
use larch_store::{Batch, Session};
use larch_tree::{Edit, KeyRange, Tree};

use super::commits::pending_on_others;
use super::{Replaced, unless_damaged};
use crate::replica::{HeadEdit, held, undo};
use crate::tables::{COMMITS_ASIDE, REPLACED};
use crate::{Result, tables};

fn heights_named(purpose: &Purpose) -> impl Iterator<Item = u32> {
    purpose.originals().iter().map(|id| id.height)
}

/// The `spoilt` commits, and those that they stood in for.
pub(super) fn originals_of(session: &Session, spoilt: &[HeldCommit]) -> Result<Vec<CommitId>> {
    let mut earlier = REPLACED.keys(session)?;
    earlier.retain(|id| spoilt.iter().any(|held| Purpose::of(&held.commit).stands_in_for(*id)));
    Ok(earlier.into_iter().chain(spoilt.iter().map(|held| held.id)).sorted().collect())
}

/// Those of some originals that have reached a branch after all, newest first.
pub(super) struct Arrived(Option<Vec<HeldCommit>>);

impl Arrived {
    /// It knows nothing unless it has all of their changes.
    pub fn among(edit: &HeadEdit, originals: &[CommitId]) -> Result<Arrived> {
        let mut found = Vec::new();
        for id in originals.iter().sorted().rev() {
            if edit.has(*id)? {
                match tables::COMMITS.get(&edit.session, id)?.or(COMMITS_ASIDE.get(&edit.session, id)?) {
                    Some(held) if !Purpose::of(&held.commit).originals().is_empty() => {}
                    held => found.push(held),
                }
            }
        }
        Ok(Arrived(found.into_iter().collect()))
    }

    /// Those that wrote `key`, if the newest of them left it in `state`. Saving that again would add nothing.
    pub fn suppliers(&self, session: &Session, key: &Bytes, state: &State) -> Result<Vec<CommitId>> {
        let mut writers = Vec::new();
        for held in self.0.iter().flatten() {
            let read = || held.change.updates_of(session, std::slice::from_ref(key))?.next().transpose();
            match unless_damaged(read())?.map(Option::flatten) {
                Some(None) => {}
                Some(Some(update)) if !writers.is_empty() || written(&update).reads_like(state) => {
                    writers.push(held.id)
                }
                _ => return Ok(Vec::new()),
            }
        }
        Ok(writers)
    }
}

impl HeadEdit<'_> {
    /// Commits the branch's saves, which are nothing but the edits of `originals` and the saves after those. It
    /// does so even if there are none.
    pub(super) fn seal_stand_in(&mut self, originals: &[CommitId]) -> Result<()> {
        self.commit(Purpose::standing_in_for(originals), Vec::new()).map(drop)
    }

    /// The keys on which each stand-in gives way, because it only repeats an original that others have reverted or
    /// replaced. They are taken out of `due`, which has the keys on which each original would be withdrawn.
    pub(super) fn giving_way(&self, due: &mut [(CommitId, Tree)]) -> Result<Vec<(CommitId, Tree)>> {
        let (session, mut found) = (&self.session, Vec::new());
        let Some(lowest) = due.iter().map(|(id, _)| id.height).min() else { return Ok(found) };
        let (replaced, merged) =
            (REPLACED.keys(session)?, self.head.mainline.ledger.concerning(session, lowest)?);
        // A van has only the ledger to go by. A false entry does no harm, since the originals then hold the edits.
        let is_reverted = |id| merged.iter().any(|(_, it)| it.reverts(id));
        for id in merged.iter().map(|(id, _)| *id).chain(self.pending()?).filter(|id| !replaced.contains(id))
        {
            let Some(stand_in) = tables::COMMITS.get(session, &id)? else { continue };
            let purpose = Purpose::of(&stand_in.commit);
            let originals = replaced.iter().copied().filter(|id| purpose.stands_in_for(*id)).collect_vec();
            // Once one has been withdrawn, the stand-in is needed for good.
            let are_all_left = !originals.is_empty() && originals.len() == purpose.originals().len();
            if !are_all_left || stand_in.author() != self.replica.name() {
                continue;
            }
            let arrived = Arrived::among(self, &originals)?;
            // Others may be correcting the originals on this mainline, and nobody is known to build on the stand-in.
            let ledger = self.head.mainline.ledger;
            let is_unseen =
                !ledger.has_merged(session, id)? && !pending_on_others(session, &self.name)?.contains(&id);
            let mut needless = |update: Update| {
                let suppliers = arrived.suppliers(session, &update.key, &written(&update))?;
                let Some(newest) = suppliers.first() else { return Ok(None) };
                let state = self.head.sealed.state(session, &update.key)?;
                let is_second = is_unseen
                    && state.reads_like(&written(&update))
                    && ledger.has_merged(session, *newest)?;
                let sides = state.sides(None);
                let is_a_side = |id: &CommitId| sides.iter().any(|side| side.commits.contains(&id.short()));
                let mut gives_way = is_second || is_reverted(*newest) || is_a_side(&id) && !is_a_side(newest);
                let mut spared = due.iter_mut().filter(|(id, _)| suppliers.contains(id)).collect_vec();
                for (_, keys) in &spared {
                    gives_way &= keys.get(session, &update.key)?.is_some();
                }
                for (_, keys) in spared.iter_mut().filter(|_| gives_way) {
                    *keys = keys.apply(session, [Ok(Edit::delete(update.key.clone()))])?;
                }
                Ok(gives_way.then_some(update.key))
            };
            found.push((id, keys_where(session, &stand_in, &mut needless)?));
        }
        Ok(found)
    }

    /// By field, one write of a stand-in can hold a reverted edit and a later one, and so cannot be withdrawn. Where
    /// a depot's branch still shows such a field, the record without it becomes the other side of a conflict.
    pub(super) fn dispute_reverted_fields(&mut self, id: CommitId) -> Result<()> {
        let session = self.session.clone();
        let is_wanted = |it: &HeldCommit| it.commit.merges_fields && self.replica.duties().merges;
        let Some(stand_in) = tables::COMMITS.get(&session, &id)?.filter(is_wanted) else { return Ok(()) };
        let purpose = Purpose::of(&stand_in.commit);
        let Some(lowest) = heights_named(&purpose).min() else { return Ok(()) };
        let merged = self.head.mainline.ledger.concerning(&session, lowest)?;
        let originals = reverted_originals(&session, (stand_in.author(), &purpose), merged.iter())?;
        let shown = self.head.working;
        let other_side = |Update { key, new, .. }| {
            let (State::Settled(saved), State::Settled(shown)) = (new, shown.state(&session, &key)?) else {
                return Ok(None);
            };
            let mut meant = saved.clone();
            for Change { before, after } in originals.iter().rev().map(|it| it.change) {
                match (before.state(&session, &key)?, after.state(&session, &key)?) {
                    // That write is withdrawn whole.
                    (old, State::Settled(new)) if new == saved && old != State::Settled(new.clone()) => {
                        return Ok(None);
                    }
                    (State::Settled(old), State::Settled(new)) => meant = with_edit(&meant, &new, &old),
                    _ => {}
                }
            }
            // With no old value to replace, a pick joins.
            let side =
                Some(with_edit(&shown, &saved, &meant)).filter(|side| *side != shown).map(State::Settled);
            Ok(side.map(|side| Update { key, old: side.clone(), new: side }))
        };
        let updates = stand_in.change.updates(&session).take_while(|_| !originals.is_empty());
        let mut sides = updates.map(|update| update.and_then(other_side)).flatten_ok().peekable();
        if sides.peek().is_some() {
            self.seal("")?;
            self.pick(sides)?;
            self.seal(&format!("Records without the reverted fields that {} saved again", id.short()))?;
            undo::forget_after_seal(self)?;
        }
        Ok(())
    }
}

/// The originals of a stand-in that one of `merged` reverts, ascending.
fn reverted_originals<'a>(
    session: &Session,
    (author, purpose): (&str, &Purpose),
    merged: impl Iterator<Item = &'a (CommitId, Purpose)>,
) -> Result<Vec<HeldCommit>> {
    let mut originals = Vec::new();
    for (revert, _) in merged.filter(|(_, it)| matches!(it, Purpose::Reverts(_))) {
        let target = target_of(session, &held(session, *revert)?)?.filter(|it| purpose.stands_in_for(*it));
        originals.extend(target.map(|it| tables::COMMITS.get(session, &it)).transpose()?.flatten());
    }
    originals.retain(|original| original.author() == author);
    originals.sort_by_key(|original| original.id);
    Ok(originals)
}

/// For a depot that has merged `step` into `ledger`. Where that has brought a stand-in, its original and a revert of either
/// together, it notes the writes that the other repeats, for [`withdraw_replaced`](HeadEdit::withdraw_replaced).
pub fn carry_reverts_over(
    session: &Session,
    batch: &mut Batch,
    ledger: Ledger,
    step: &[HeldCommit],
) -> Result<()> {
    let mut heights = Vec::new();
    for held in step {
        heights.extend(heights_named(&Purpose::of(&held.commit)));
        heights.extend(target_of(session, held)?.map(|id| id.height));
    }
    let Some(lowest) = heights.into_iter().min() else { return Ok(()) };
    let merged = ledger.concerning(session, lowest)?;
    let mut due = BTreeMap::new();
    let mut add = |id: CommitId, keys: Tree| {
        let stored = REPLACED.get(session, &id)?.map(|it| it.keys);
        let keys = union(session, due.get(&id).copied().or(stored).unwrap_or(Tree::EMPTY), keys)?;
        REPLACED.set(batch, &id, &Replaced { keys });
        due.insert(id, keys);
        Ok::<_, crate::Error>(())
    };
    let is_new = |id: &CommitId| step.iter().any(|held| held.id == *id);
    for (id, purpose) in merged.iter().filter(|(_, it)| !it.originals().is_empty()) {
        let author = ledger.summary(session, *id)?.unwrap_or_default().author;
        for revert in step {
            if target_of(session, revert)? == Some(*id) {
                let keys = revert.marks.range(session, KeyRange::ALL).map_ok(|(key, _)| Edit::put(key, ""));
                let keys = Tree::EMPTY.apply(session, keys)?;
                for original in merged_originals(session, ledger, (&author, purpose))? {
                    add(original, keys)?;
                }
            }
        }
        let news = merged.iter().filter(|(other, _)| is_new(id) || is_new(other));
        let originals = reverted_originals(session, (&author, purpose), news)?;
        if originals.is_empty() {
            continue;
        }
        let mut repeated = |update: Update| {
            for original in &originals {
                let first = original.change.updates_of(session, std::slice::from_ref(&update.key))?.next();
                // Otherwise it may hold an earlier original's write too, and only its author knows if that is needed.
                let is_oldest = purpose.originals().first() == Some(&original.id.into());
                let is_same = |it: Update| {
                    (is_oldest || it.old.reads_like(&update.old))
                        && written(&it).reads_like(&written(&update))
                };
                if first.transpose()?.flatten().is_some_and(is_same) {
                    return Ok(Some(update.key));
                }
            }
            Ok(None)
        };
        add(*id, keys_where(session, &held(session, *id)?, &mut repeated)?)?;
    }
    Ok(())
}

fn merged_originals(
    session: &Session,
    ledger: Ledger,
    (author, purpose): (&str, &Purpose),
) -> Result<Vec<CommitId>> {
    let of_its_heights =
        heights_named(purpose).dedup().flat_map(|height| ledger.commits(session, &height.to_be_bytes()));
    of_its_heights
        .filter_ok(|(id, it)| purpose.stands_in_for(*id) && it.author == author)
        .map_ok(|(id, _)| id)
        .collect()
}

/// The update's new state, without the sides that a join has only kept.
fn written(Update { old, new, .. }: &Update) -> State {
    let added = new.values().filter(|value| !old.holds(value)).exactly_one().ok();
    added.filter(|_| new.is_conflict()).map_or_else(|| new.clone(), |value| State::Settled(value.clone()))
}

/// The commit that `held` reverts.
fn target_of(session: &Session, held: &HeldCommit) -> Result<Option<CommitId>> {
    let Purpose::Reverts(named) = Purpose::of(&held.commit) else { return Ok(None) };
    let first = held.marks.range(session, KeyRange::ALL).next().transpose()?;
    let target = first.and_then(|(_, mark)| Mark::read(&mark).targets().first().copied());
    Ok(target.filter(|id| named == (*id).into()))
}

fn keys_where(
    session: &Session,
    held: &HeldCommit,
    pick: &mut impl FnMut(Update) -> Result<Option<Bytes>>,
) -> Result<Tree> {
    batches(held.change.updates(session), Update::weight).try_fold(Tree::EMPTY, |keys, batch| {
        let picked: Vec<_> = batch?.into_iter().map(&mut *pick).flatten_ok().try_collect()?;
        Ok(keys.apply(session, picked.into_iter().map(|key| Ok(Edit::put(key, ""))))?)
    })
}

pub(super) fn union(session: &Session, keys: Tree, more: Tree) -> Result<Tree> {
    Ok(keys.apply(session, more.range(session, KeyRange::ALL).map_ok(|(key, value)| Edit::put(key, value)))?)
}
