//! Dividing one held commit into the writes that a rejection withdraws and those that stay.

use std::collections::{BTreeMap, HashSet};
use std::ops::Bound;

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use larch_history::saves::{KeySaves, SaveLog};
use larch_history::superseded::{lineage_key, parent_of};
use larch_history::{CommitId, HeldCommit, SaveSpan, Slip, SlipKind, State, Update};
use larch_records::streams::join;
use larch_tree::{Hash, KeyRange};

use super::evidence::{Evidence, Write};
use super::limits::{Effect, Load, Totals, slip_kind};
use super::proposing::{Fate, Proposal, SaveProfile, propose, span_of};
use super::rejections::Unheard;
use super::splits::{childless_lineage, is_superseded};
use super::{FieldCounts, HoldReason, ReviewPolicy};
use crate::{Error, Result};

/// How a rejection divides one commit.
#[derive(Clone, Debug, PartialEq)]
pub struct Division {
    /// The commit.
    pub commit: CommitId,
    /// The saves that lose writes.
    pub saves: SaveSpan,
    /// How many saves the commit has.
    pub save_count: u32,
    /// When the first and the last save of the span were made, in Unix seconds by the crew's clock.
    pub times: [u64; 2],
    /// What the withdrawn writes did to keys.
    pub goes: FieldCounts,
    /// What the commit does without them.
    pub stays: FieldCounts,
    /// How many keys of the span a later save wrote again. Those keep the later value.
    pub rewritten: u64,
    /// Whether Larch proposed the span, and cannot be sure where the slip begins and ends. A span of deletions then has
    /// all that may belong to it. Any other is rejected only if the operator names it.
    pub is_in_doubt: bool,
}

/// A [`Division`], and what it would risk.
pub struct Divided {
    pub division: Division,
    /// Whether mainline would never get a value that the crew wrote.
    pub drops_values: bool,
    /// Whether only the operator can tell that it takes the slip and no good value.
    pub must_be_named: bool,
}

/// One key's part in a rejection.
pub struct Withdrawn {
    pub key: Bytes,
    /// If earlier saves to the key stay: the first that goes, and the way back to the state before it.
    pub cut: Option<(u32, Update)>,
}

/// What a commit's saves did to one key.
struct SavedWrite {
    net: Write,
    /// `None` if the commit has one save, or only marks the key.
    saves: Option<KeySaves>,
    /// Each save to the key, with its own effect. Oldest first.
    steps: Vec<(u32, Effect)>,
}

impl SavedWrite {
    fn cancels_out(&self) -> bool {
        self.net.is_idle()
    }
}

pub struct Divider<'a> {
    evidence: &'a Evidence<'a>,
    held: &'a HeldCommit,
    log: SaveLog<'a>,
    reason: HoldReason,
    unheard: &'a [Unheard<'a>],
    fates: Vec<Fate>,
    /// The values that its saves deleted, if it may have moved them.
    deleted: HashSet<Hash>,
    proposed: Option<SaveSpan>,
    is_named: bool,
    /// The kinds of slip whose proposed saves are in doubt.
    doubts: Vec<SlipKind>,
    /// See [`Proposal::causes`].
    causes: Vec<usize>,
}

impl<'a> Divider<'a> {
    /// Divides at the `named` saves, or else at those that Larch proposes.
    pub fn new(
        evidence: &'a Evidence<'a>,
        held: &'a HeldCommit,
        reason: HoldReason,
        unheard: &'a [Unheard<'a>],
        named: Option<SaveSpan>,
    ) -> Result<Divider<'a>> {
        let log = held.save_log(evidence.sight.session)?;
        let (fates, deleted, is_named) = (Vec::new(), HashSet::new(), named.is_some());
        let (proposed, doubts, causes) = (None, Vec::new(), Vec::new());
        let mut divider = Divider {
            evidence,
            held,
            log,
            reason,
            unheard,
            fates,
            deleted,
            proposed,
            is_named,
            doubts,
            causes,
        };
        divider.fates = divider.proposal()?;
        while divider.widen_if_the_rest_is_a_slip()? {}
        divider.proposed = span_of(&divider.fates);
        match named {
            Some(span) if span.last >= log.count() => {
                let (id, all) = (held.id.short(), SaveSpan { first: 0, last: log.count() - 1 });
                return Err(Error::Invalid(format!("commit {id} has no save {}, but only {all}", span.last)));
            }
            Some(span) => {
                let fate = |save| if span.contains(save) { Fate::Goes } else { Fate::Stays };
                divider.fates = (0..log.count()).map(fate).collect();
                divider.doubts.clear();
            }
            None if !unheard.is_empty() => divider.widen_if_spent()?,
            None => {}
        }
        Ok(divider)
    }

    fn kind(&self) -> Option<SlipKind> {
        slip_kind(self.reason)
    }

    /// The first saves in a row that the proposal takes from. A span is withdrawn whole, so it must skip none.
    pub fn span_to_suggest(&self) -> Option<SaveSpan> {
        let first = self.fates.iter().position(|it| *it != Fate::Stays)?;
        let count = self.fates[first..].iter().take_while(|it| **it != Fate::Stays).count();
        Some(SaveSpan { first: first as u32, last: (first + count - 1) as u32 })
    }

    /// Whether those saves were picked by what they look like. One that explains the hold by itself was not.
    fn is_a_guess(&self, saves: SaveSpan) -> bool {
        let is_the_cause = saves.first == saves.last && self.causes.contains(&(saves.first as usize));
        !self.is_named && self.kind().is_some() && !is_the_cause
    }

    fn propose(&mut self, saves: &[SaveProfile], kind: SlipKind) -> Result<Proposal> {
        let (policy, keys) =
            (ReviewPolicy::in_force(self.evidence.sight.session)?, self.evidence.keys_before(self.held));
        let proposal =
            propose(saves, kind, &|load| policy.passed_limit(Totals::default(), load, keys).is_some());
        self.doubts.extend(proposal.is_in_doubt.then_some(kind));
        Ok(proposal)
    }

    fn proposal(&mut self) -> Result<Vec<Fate>> {
        let Some(kind) = self.kind() else {
            let fate = if Effect::Adds.counts_for(self.reason) { Fate::Goes } else { Fate::Stays };
            return Ok(vec![fate; self.log.count() as usize]);
        };
        let saves = self.profiles(self.reason)?;
        let Proposal { mut fates, causes, .. } = self.propose(&saves, kind)?;
        self.causes = causes;
        // What seems one save may be a whole day's, so its other edits stay.
        for (fate, save) in fates.iter_mut().zip(&saves).filter(|_| !self.held.commit.carries_saves()) {
            if *fate == Fate::Goes && save.superseded < save.of_kind.max(1) {
                *fate = Fate::LosesHeldKind;
            }
        }
        Ok(fates)
    }

    /// Review does not judge the earlier saves that a rejection brings back, or the other edits of the slip's kind.
    /// So the proposal grows if all that it leaves would pass a limit. Gives whether it grew.
    fn widen_if_the_rest_is_a_slip(&mut self) -> Result<bool> {
        if self.kind().is_none() || self.log.count() == 1 {
            return Ok(false);
        }
        let mut left = vec![Load::default(); self.fates.len()];
        for write in self.open_writes(KeyRange::ALL) {
            let write = write?;
            let first = self.first_to_go(&write)?;
            let staying = write.steps.iter().rfind(|it| first.is_none_or(|first| it.0 < first));
            let Some(&(last, _)) = staying else { continue };
            let (key, old) = (write.net.key.clone(), write.net.old.clone());
            let kept = Write::new(Update { key, old, new: self.state_before(&write, last + 1)? }, None);
            if !kept.is_idle() {
                left[last as usize] = left[last as usize].plus(kept.effect.into());
            }
        }
        let policy = ReviewPolicy::in_force(self.evidence.sight.session)?;
        let rest = left.iter().fold(Load::default(), |sum, it| sum.plus(*it));
        let passed = policy.passed_limit(Totals::default(), rest, self.evidence.keys_before(self.held));
        let Some((reason, kind)) = passed.zip(passed.and_then(slip_kind)) else {
            return Ok(false);
        };
        let mut saves = self.profiles(reason)?;
        for (save, load) in saves.iter_mut().zip(left) {
            let overwritten = if kind == SlipKind::Edits { load.overwritten } else { 0 };
            let held = Load { added: 0, overwritten, ..load };
            *save = SaveProfile { load, held, of_kind: held.replaced(), copies: 0, ..*save };
        }
        let more = self.propose(&saves, kind)?.fates;
        let wider = self.fates.iter().zip(more).map(|(&fate, more)| fate.max(more)).collect_vec();
        Ok(std::mem::replace(&mut self.fates, wider) != self.fates)
    }

    fn profiles(&mut self, reason: HoldReason) -> Result<Vec<SaveProfile>> {
        let empty = self.log.saves().map_ok(|it| SaveProfile { time: it.time, ..SaveProfile::default() });
        let mut saves: Vec<_> = empty.try_collect()?;
        let is_wipe = slip_kind(reason) == Some(SlipKind::Deletions);
        let (mut deleted, counts) = (HashSet::new(), self.held.commit.summary.counts());
        let may_move = counts.added > 1 && counts.added >= counts.deleted / 16;
        let mut swept = BTreeMap::<usize, [Bytes; 2]>::new();
        for write in self.writes(KeyRange::ALL) {
            let write = write?;
            let is_held = !write.cancels_out() && write.net.effect.counts_for(reason);
            for (at, &(number, effect)) in write.steps.iter().enumerate() {
                let (save, is_of_kind) = (&mut saves[number as usize], effect.counts_for(reason));
                let next = write.steps.get(at + 1).map(|it| it.0 as usize);
                save.load = save.load.plus(effect.into());
                let is_repaired = write.cancels_out() && write.net.old.value().is_some();
                save.of_kind += u64::from(is_of_kind && (is_wipe || !is_repaired));
                if is_of_kind && is_held {
                    save.held = save.held.plus(effect.into());
                }
                save.superseded +=
                    u64::from(effect != Effect::Deletes && parent_of(&write.net.key).is_some());
                save.rewritten_by = save.rewritten_by.into_iter().chain(next).min();
                if is_of_kind || !is_wipe {
                    let key = &write.net.key;
                    swept.entry(number as usize).or_insert_with(|| [key.clone(), key.clone()])[1] =
                        key.clone();
                }
                if may_move && effect == Effect::Deletes {
                    deleted.extend(self.state_before(&write, number)?.value().map(|it| Hash::of(it)));
                }
            }
        }
        for ((&last, [_, stop]), (&save, [start, _])) in swept.iter().tuple_windows() {
            saves[save].continues = (stop < start && self.has_no_key_between(stop, start)?).then_some(last);
        }
        self.deleted = deleted;
        for write in self.writes(KeyRange::ALL).take_while(|_| !self.deleted.is_empty()) {
            let write = write?;
            if let (Effect::Adds, &(number, _)) = (write.net.effect, &write.steps[0]) {
                saves[number as usize].copies += u64::from(self.is_copy(&write, number)?);
            }
        }
        Ok(saves)
    }

    fn has_no_key_between(&self, low: &Bytes, high: &Bytes) -> Result<bool> {
        let gap = KeyRange { start: Bound::Excluded(low.clone()), end: Bound::Excluded(high.clone()) };
        let mut keys = self.evidence.mainline.version.contents.range(self.evidence.sight.session, gap);
        Ok(keys.next().transpose()?.is_none())
    }

    /// Whether that save gave the key a value which the commit deletes.
    fn is_copy(&self, write: &SavedWrite, save: u32) -> Result<bool> {
        Ok(self.state_before(write, save + 1)?.value().is_some_and(|it| self.deleted.contains(&Hash::of(it))))
    }

    /// Once all of the proposal has been rejected, the next is whatever the commit is still held for.
    fn widen_if_spent(&mut self) -> Result<()> {
        let mut widened = self.fates.clone();
        let fate = if self.kind() == Some(SlipKind::Deletions) { Fate::LosesHeldKind } else { Fate::Goes };
        for write in self.open_writes(KeyRange::ALL).filter_ok(|it| !it.cancels_out()) {
            let write = write?;
            if self.first_to_go(&write)?.is_some() {
                return Ok(());
            }
            if write.net.effect.counts_for(self.reason)
                && !self.evidence.beside_slips(self.held, &write.net, self.unheard)?.is_let_through
            {
                let last = &mut widened[write.steps[write.steps.len() - 1].0 as usize];
                *last = fate.max(*last);
            }
        }
        self.fates = widened;
        Ok(())
    }

    fn writes(&self, range: KeyRange) -> impl Iterator<Item = Result<SavedWrite>> {
        let listed = (self.log.count() > 1).then(|| self.log.keys(range.clone())).into_iter().flatten();
        join(self.evidence.writes(self.held, range), listed, |net, saves| net.key.cmp(&saves.key)).map(
            |found| {
                let (net, saves) = match found? {
                    EitherOrBoth::Left(net) => (net, None),
                    EitherOrBoth::Both(net, saves) => (net, Some(saves)),
                    EitherOrBoth::Right(saves) => {
                        let (key, old) = (saves.key.clone(), self.log.state_before(&saves, 0)?);
                        (Write::new(Update { key, new: old.clone(), old }, None), Some(saves))
                    }
                };
                let steps = match &saves {
                    None => vec![(self.log.count() - 1, net.effect)],
                    Some(KeySaves { saves, .. }) if saves.len() == 1 => vec![(saves[0], net.effect)],
                    Some(all) => {
                        let step = |&save: &u32| -> Result<_> {
                            let (old, new) =
                                (self.log.state_before(all, save)?, self.log.state_before(all, save + 1)?);
                            Ok((save, Write::new(Update { key: net.key.clone(), old, new }, None).effect))
                        };
                        all.saves.iter().map(step).try_collect()?
                    }
                };
                let mut write = SavedWrite { net, saves, steps };
                // A key that was deleted and then saved again has been overwritten.
                if write.net.effect == Effect::Overwrites && !write.cancels_out() {
                    write.steps.last_mut().into_iter().for_each(|it| it.1 = Effect::Overwrites);
                }
                Ok(write)
            },
        )
    }

    fn open_writes(&self, range: KeyRange) -> impl Iterator<Item = Result<SavedWrite>> {
        let is_rejected =
            |it: &SavedWrite| self.evidence.is_rejected(self.held.id, &it.net.key, self.unheard);
        self.writes(range)
            .map(move |it| it.and_then(|it| Ok((!is_rejected(&it)?).then_some(it))))
            .flatten_ok()
    }

    fn state_before(&self, write: &SavedWrite, save: u32) -> Result<State> {
        match &write.saves {
            Some(saves) => self.log.state_before(saves, save),
            None if save <= write.steps[0].0 => Ok(write.net.old.clone()),
            None => Ok(write.net.new.clone()),
        }
    }

    fn goes(&self, write: &SavedWrite, (save, effect): (u32, Effect)) -> Result<bool> {
        let key = &write.net.key;
        Ok(match self.fates[save as usize] {
            Fate::Stays => false,
            Fate::Goes => true,
            Fate::LosesHeldKindAndCopies if effect == Effect::Adds => self.is_copy(write, save)?,
            _ => {
                effect.counts_for(self.reason)
                    && !(self.writes_lineage(key, save)?
                        && is_superseded(self.evidence.sight.session, self.held, key)?)
            }
        })
    }

    fn writes_lineage(&self, key: &[u8], save: u32) -> Result<bool> {
        let lineage = str::from_utf8(key).ok().map(|key| self.log.of_key(&lineage_key(key))).transpose()?;
        Ok(lineage.flatten().is_some_and(|it| it.saves.contains(&save)))
    }

    /// The key loses this save and all after it.
    fn first_to_go(&self, write: &SavedWrite) -> Result<Option<u32>> {
        let mut first = None;
        for &step in write.steps.iter().rev() {
            if !self.goes(write, step)? {
                break;
            }
            first = Some(step.0);
        }
        Ok(first)
    }

    /// Whether a save to the key, from `first` on, wrote a value that no returning record has.
    fn drops_a_value(&self, write: &SavedWrite, first: u32) -> Result<bool> {
        for &(save, effect) in write.steps.iter().filter(|it| it.0 >= first) {
            let is_moved = effect == Effect::Adds
                && self.fates[save as usize] == Fate::LosesHeldKindAndCopies
                && self.is_copy(write, save)?;
            if !is_moved && self.state_before(write, save + 1)?.value().is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Gives `withdraw` each key in `range` that loses writes, unless the commit's write there `is_exempt`.
    pub fn divide(
        &self,
        range: &KeyRange,
        is_exempt: impl Fn(&Write) -> Result<bool>,
        mut withdraw: impl FnMut(Withdrawn) -> Result<()>,
    ) -> Result<Option<Divided>> {
        let (session, held, mut drops_values) = (self.evidence.sight.session, self.held, false);
        let (mut goes, mut stays, mut rewritten, mut span) =
            <(FieldCounts, FieldCounts, u64, Option<SaveSpan>)>::default();
        for write in self.open_writes(KeyRange::ALL) {
            let write = write?;
            let Write { key, old, new, .. } = &write.net;
            let rejections = self.unheard.iter().map(|it| it.rejection);
            let first = if !range.contains(key) || is_exempt(&write.net)? {
                None
            } else if !self.is_named
                && !write.cancels_out()
                && self.evidence.follows_rejected(held, &write.net, rejections)?
            {
                Some(write.steps[0].0)
            } else {
                let first = self.first_to_go(&write)?;
                let earlier =
                    write.steps.iter().filter(|_| first.is_none()).map(|&step| self.goes(&write, step));
                rewritten += u64::from(earlier.process_results(|mut all| all.contains(&true))?);
                first
            };
            let kept = first.map_or_else(|| Ok(new.clone()), |save| self.state_before(&write, save))?;
            let update =
                |old: &State, new: &State| Update { key: key.clone(), old: old.clone(), new: new.clone() };
            for (counts, old, new) in [(&mut stays, old, &kept), (&mut goes, &kept, new)] {
                *counts = if old == new { *counts } else { counts.plus(FieldCounts::of(&update(old, new))) };
            }
            let Some(first) = first else { continue };
            drops_values = drops_values || self.drops_a_value(&write, first)?;
            let own = SaveSpan { first, last: write.steps[write.steps.len() - 1].0 };
            span = Some(span.map_or(own, |it| it.joined(own)));
            withdraw(Withdrawn {
                key: key.clone(),
                // Even if they cancel out, since another rejection may keep only some of them.
                cut: (first > write.steps[0].0).then(|| (first, update(new, &kept))),
            })?;
            if self.writes_lineage(key, first)?
                && let Some(key) = childless_lineage(session, held, key)?
            {
                withdraw(Withdrawn { key, cut: None })?;
            }
        }
        let Some(saves) = span else { return Ok(None) };
        let times = self.log.saves().filter_map_ok(|it| saves.contains(it.number).then_some(it.time));
        let times = times.process_results(|all| all.minmax().into_option().unwrap_or_default())?.into();
        let must_be_named = drops_values && self.is_a_guess(saves) || self.doubts.contains(&SlipKind::Edits);
        let division = Division {
            commit: held.id,
            saves,
            save_count: self.log.count(),
            times,
            goes,
            stays,
            rewritten,
            is_in_doubt: must_be_named || !self.doubts.is_empty(),
        };
        Ok(Some(Divided { division, drops_values, must_be_named }))
    }

    /// A named span lets through only what the proposal would have too. The rest of that needs a decision of its own.
    pub fn slip(&self) -> Option<Slip> {
        let saves = span_of(&self.fates).into_iter().chain(self.proposed).reduce(SaveSpan::joined)?;
        let is_all = saves == SaveSpan { first: 0, last: self.log.count() - 1 };
        self.kind().filter(|_| !is_all).map(|kind| Slip { commit: self.held.id.into(), saves, kind })
    }
}
