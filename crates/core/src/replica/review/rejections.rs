//! What operators have rejected, and what that means for the work which a crew did before it heard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use larch_history::superseded::lineage_key;
use larch_history::{CommitId, HeldCommit, Mark, NamedSaves, Retraction, SaveSpan, Update};
use larch_tree::{KeyRange, Tree};

use super::doubles::may_be_copies;
use super::evidence::{Evidence, Write};
use super::limits::Effect;
use super::{FieldCounts, HoldReason};
use crate::Result;

#[derive(Clone)]
pub struct Rejection {
    pub held: Arc<HeldCommit>,
    pub targets: BTreeSet<CommitId>,
    /// Whether it has merged, or could. One that cannot frees nothing, but still keeps its work out.
    pub is_in_force: bool,
}

/// A rejection that a commit had not heard of, and that names the commit or work beneath it.
pub struct Unheard<'a> {
    pub rejection: &'a Rejection,
    /// Holds the commit's edits of the kind that was rejected, if the rejected work was its author's.
    rest: Option<HoldReason>,
    /// Whether the crew's new keys may be copies of the records that the rejection brings back.
    has_copies: bool,
    /// The commit's saves that the rejection named, if it took only some of their keys.
    narrowed: Option<SaveSpan>,
}

/// What one rejection takes of one crew's commits.
#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Taken(BTreeMap<CommitId, FieldCounts>);

impl Evidence<'_> {
    /// Those of the commits `ids` that reject one of `commits`, or work that was pending beneath one.
    pub fn rejections_over(
        &self,
        commits: &[&HeldCommit],
        ids: &[CommitId],
        ready: &BTreeSet<CommitId>,
    ) -> Result<Vec<Rejection>> {
        let (sight, mainline) = (&self.sight, self.mainline.ledger);
        let ledgers = commits.iter().map(|it| it.ledger).dedup().collect_vec();
        let mut found = Vec::new();
        for &id in ids {
            let heard = ledgers.iter().map(|&ledger| sight.has_merged(ledger, id));
            if heard.process_results(|mut all| all.contains(&false))?
                && !mainline.has_written_off(sight.session, id)?
                && let Some(held) = sight.find(id)?
                && let targets = self.targets_of(&held)?
                && let Some(&lowest) = targets.first()
                // An operator's revert of a withdrawal has the same purpose, but its work had merged.
                && !sight.has_merged(held.ledger, lowest)?
            {
                let is_in_force = ready.contains(&id) || sight.has_merged(mainline, id)?;
                let rejection = Rejection { held, targets, is_in_force };
                let beneath = commits.iter().rev().map(|it| self.is_beneath(it, &rejection));
                found.extend(beneath.process_results(|mut all| all.contains(&true))?.then_some(rejection));
            }
        }
        Ok(found)
    }

    fn is_beneath(
        &self,
        held: &HeldCommit,
        Rejection { held: rejection, targets, .. }: &Rejection,
    ) -> Result<bool> {
        Ok(targets.contains(&held.id)
            || !self.sight.saw(held.id, rejection.id)? && self.rests_on_any(held, targets)?)
    }

    fn rests_on_any<'c>(
        &self,
        held: &HeldCommit,
        ids: impl IntoIterator<Item = &'c CommitId>,
    ) -> Result<bool> {
        let lower = ids.into_iter().filter(|id| id.height < held.id.height);
        lower.map(|&id| self.sight.descends_from(held, id)).process_results(|mut all| all.contains(&true))
    }

    /// For each commit of one crew's `run`, the rejections that it had not heard of.
    pub fn unheard_by<'r>(
        &self,
        run: &[&HeldCommit],
        rejections: &'r [Rejection],
    ) -> Result<BTreeMap<CommitId, Vec<Unheard<'r>>>> {
        let mut unheard = BTreeMap::from_iter(run.iter().map(|it| (it.id, Vec::new())));
        for rejection in rejections {
            let beneath = run.iter().map(|&it| Ok(self.is_beneath(it, rejection)?.then_some(it)));
            let concerned = beneath.flatten_ok().collect::<Result<Vec<_>>>()?;
            let Some(first) = concerned.first() else { continue };
            let Taken(taken) = self.taken_by(rejection, first.author())?;
            let left = |it: &&HeldCommit| {
                it.commit.summary.counts().minus(taken.get(&it.id).copied().unwrap_or_default())
            };
            let has_copies =
                may_be_copies(concerned.iter().map(|it| left(it).added).sum(), taken.values().copied().sum());
            let [first_change, first_deletion] =
                [|it: &FieldCounts| it.changed, |it: &FieldCounts| it.deleted].map(
                    |count: fn(&FieldCounts) -> u64| {
                        taken.iter().find(|(_, it)| count(it) > 0).map(|(id, _)| *id)
                    },
                );
            let rule = rejection.held.commit.rules.get::<NamedSaves>()?;
            for &HeldCommit { id, .. } in concerned {
                // The operator was shown which overwrites stay in a rejected commit, so only the limits judge those.
                let rest = match first_change.is_some_and(|it| it < id) {
                    true => Some(HoldReason::REST_OF_EDITS),
                    false => first_deletion.is_some_and(|it| it <= id).then_some(HoldReason::REST_OF_DELETES),
                };
                let narrowed = taken.get(&id).and_then(|taken| match rule {
                    Some(NamedSaves { narrowed }) => {
                        narrowed.map(|(first, saves)| if first == id.into() { saves } else { SaveSpan::ALL })
                    }
                    // Larch 0.4 did not say whether it took all of a slip's overwrites.
                    None => (taken.changed > 0).then(|| Retraction::of(&rejection.held.commit).slip_in(id)),
                });
                unheard.entry(id).or_default().push(Unheard { rejection, rest, has_copies, narrowed });
            }
        }
        Ok(unheard)
    }

    fn taken_by(
        &self,
        Rejection { held: rejection, targets, .. }: &Rejection,
        author: &str,
    ) -> Result<Taken> {
        let is_all_here = targets.last().map(|&id| self.sight.find(id)).transpose()?.flatten().is_some();
        self.findings.get_or(("taken", rejection.id, author, is_all_here), u64::MAX, || {
            let mut taken = Taken::default();
            for entry in rejection.marks.range(self.sight.session, KeyRange::ALL) {
                let (key, mark) = entry.map(|(key, mark)| (key, [Mark::read(&mark)]))?;
                for &target in mark[0].targets() {
                    let Some(held) = self.sight.find(target)?.filter(|it| it.author() == author) else {
                        continue;
                    };
                    let gone = self.divided(&held, self.write(&held, &key)?, &mark)?.gone;
                    let counts = taken.0.entry(target).or_default();
                    match gone {
                        Some(Effect::Adds) => counts.added += 1,
                        Some(Effect::Deletes) => counts.deleted += 1,
                        Some(Effect::Overwrites) => counts.changed += 1,
                        None => {}
                    }
                }
            }
            Ok(taken)
        })
    }

    /// What rejections with those `marks` at its key make of the commit's `write`.
    pub fn divided(&self, held: &HeldCommit, write: Write, marks: &[Mark]) -> Result<Divided> {
        let effect_of = |it: &Write| (!it.is_idle()).then_some(it.effect);
        let whole = |left| Divided { left, is_all_gone: false, gone: None, is_over_rejected: false };
        if marks.iter().any(|it| it.withdraws_all_of(held.id)) {
            return Ok(Divided { gone: effect_of(&write), is_all_gone: true, ..whole(write) });
        }
        let is_named = marks.iter().any(|it| it.targets().contains(&held.id));
        let writes = if is_named { held.writes_to(self.sight.session, &write.key)? } else { None };
        let Some(writes) = writes else { return Ok(whole(write)) };
        let (standing, key) = (writes.standing_despite(marks), write.key.clone());
        let mut divided = whole(write);
        if standing < writes.saves.len() {
            let between = |old, new| Write::new(Update { key: key.clone(), old, new }, None);
            let kept = writes.state_after(standing)?;
            divided.gone = effect_of(&between(kept.clone(), writes.new.clone()));
            (divided.left, divided.is_all_gone) = (between(writes.old.clone(), kept), standing == 0);
        }
        let Write { old, new, .. } = &divided.left;
        divided.is_over_rejected = new.value().is_some()
            && old != new
            && divided.left.targets().is_empty()
            && writes.saves[..standing]
                .iter()
                .any(|&save| marks.iter().any(|it| it.withdraws(held.id, save)));
        Ok(divided)
    }

    /// The marks for `key` of those of the `unheard` rejections that are in force.
    pub fn marks_in_force(&self, unheard: &[Unheard], key: &[u8]) -> Result<Vec<Mark>> {
        let in_force = unheard.iter().filter(|it| it.rejection.is_in_force);
        in_force.map(|it| Mark::of(self.sight.session, it.rejection.held.marks, key)).flatten_ok().collect()
    }

    /// Whether the write was made over a pending one that any of the `unheard` rejections withdraws. A revert builds on
    /// nothing, and neither does a put-back of the rejected write itself.
    pub fn follows_rejected(&self, held: &HeldCommit, write: &Write, unheard: &[Unheard]) -> Result<bool> {
        let is_a_revert = !write.targets().is_empty() && !matches!(write.mark, Some(Mark::PutBack(_)));
        for Unheard { rejection, .. } in unheard.iter().filter(|_| !is_a_revert) {
            let Some(mark) = Mark::of(self.sight.session, rejection.held.marks, &write.key)? else {
                continue;
            };
            for id in mark.targets().iter().filter(|id| !write.targets().contains(id)) {
                if self.rests_on_any(held, [id])?
                    && self
                        .sight
                        .find(*id)?
                        .map_or(Ok(true), |it| it.loses_to(self.sight.session, &write.key, &mark))?
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether the write only undoes its author's saves that `marks` have rejected, which merging takes for no write.
    pub fn undoes_rejected(&self, held: &HeldCommit, key: &[u8], marks: &[Mark]) -> Result<bool> {
        let (session, targets) = (self.sight.session, marks.iter().flat_map(Mark::targets));
        let Some(&last) = targets.filter(|id| id.height < held.id.height).max() else { return Ok(false) };
        let Some(target) = self.sight.find(last)?.filter(|it| it.author() == held.author()) else {
            return Ok(false);
        };
        let both = target.writes_to(session, key)?.zip(held.writes_to(session, key)?);
        let is_uncut = marks.iter().all(|it| !it.targets().contains(&held.id));
        Ok(is_uncut && both.map_or(Ok(false), |(writes, undo)| writes.is_undone_by(&undo, marks))?)
    }

    /// Whether the commit's last save to the key also wrote its lineage.
    fn supersedes(&self, held: &HeldCommit, key: &[u8]) -> Result<bool> {
        let (session, Ok(name)) = (self.sight.session, str::from_utf8(key)) else { return Ok(false) };
        let Some(lineage) = held.writes_to(session, &lineage_key(name))? else { return Ok(false) };
        Ok(held.writes_to(session, key)?.is_some_and(|it| it.saves.last() == lineage.saves.last()))
    }

    /// Why one of the `unheard` rejections keeps the write out, though it did not name it.
    pub fn rest_of_a_slip(
        &self,
        held: &HeldCommit,
        write: &Write,
        unheard: &[Unheard],
    ) -> Result<Option<HoldReason>> {
        // A plain rejection spares the parent of a split or join, so only the limits judge that.
        if let Some(rest) = unheard.iter().filter_map(|it| it.rest).find(|it| write.effect.counts_for(*it))
            && (rest == HoldReason::REST_OF_EDITS || !self.supersedes(held, &write.key)?)
        {
            return Ok(Some(rest));
        }
        let mut is_rest = write.effect == Effect::Adds && unheard.iter().any(|it| it.has_copies);
        if !is_rest && unheard.iter().any(|it| it.narrowed.is_some()) {
            let saves = held.writes_to(self.sight.session, &write.key)?.map_or(Vec::new(), |it| it.saves);
            let marks = self.marks_in_force(unheard, &write.key)?;
            let last = saves.into_iter().rfind(|&save| !marks.iter().any(|it| it.withdraws(held.id, save)));
            is_rest =
                unheard.iter().filter_map(|it| it.narrowed.zip(last)).any(|(span, save)| span.contains(save));
        }
        Ok(is_rest.then_some(HoldReason::REST_OF_EDITS))
    }
}

/// One commit's write to a key, after its rejections.
pub struct Divided {
    /// From the commit's old state to the one that its saves now leave. If all of them are gone, this means nothing.
    pub left: Write,
    pub is_all_gone: bool,
    /// What the rejected saves had done to the key.
    pub gone: Option<Effect>,
    /// Whether the value that is left was saved over a rejected save of the same commit, and so may carry that on.
    pub is_over_rejected: bool,
}

impl super::Review<'_> {
    /// How many of each held commit's edits have been rejected.
    pub fn rejected_counts(self, holds: &[super::Hold]) -> Result<Vec<FieldCounts>> {
        Ok(self.counts_whole_and_left(holds)?.into_iter().map(|[whole, left]| whole.minus(left)).collect())
    }

    /// Each held commit's edits, and those that accepting it would merge. A rejection can uncover a save that is not among the first.
    #[doc(hidden)]
    pub fn counts_whole_and_left(self, holds: &[super::Hold]) -> Result<Vec<[FieldCounts; 2]>> {
        let session = self.0.session()?;
        let evidence = &super::Reviewer::new(self.0, &session)?.evidence;
        let found: Vec<_> =
            holds.iter().map(|it| crate::tables::COMMITS.get(&session, &it.commit)).try_collect()?;
        let all = super::rejections_over(evidence, &found.iter().flatten().cloned().collect_vec())?;
        let counts = |held: &HeldCommit| {
            let whole = held.commit.summary.counts();
            Ok([whole, RejectedWrites::of(evidence, held, &all).left()?.unwrap_or(whole)])
        };
        found.iter().map(|it| it.as_ref().map_or(Ok(Default::default()), counts)).collect()
    }
}

/// The writes of one commit that have been rejected.
pub struct RejectedWrites<'a> {
    evidence: &'a Evidence<'a>,
    held: &'a HeldCommit,
    marks: Vec<Tree>,
}

impl<'a> RejectedWrites<'a> {
    pub fn of(evidence: &'a Evidence<'a>, held: &'a HeldCommit, all: &[Rejection]) -> RejectedWrites<'a> {
        let naming = all.iter().filter(|it| it.is_in_force && it.targets.contains(&held.id));
        RejectedWrites { evidence, held, marks: naming.map(|it| it.held.marks).collect() }
    }

    pub fn marks_of(&self, key: &[u8]) -> Result<Vec<Mark>> {
        self.marks.iter().map(|&it| Mark::of(self.evidence.sight.session, it, key)).flatten_ok().collect()
    }

    /// What is left of one of the commit's updates.
    pub fn left_of(&self, update: Update) -> Result<Option<Update>> {
        let marks = self.marks_of(&update.key)?;
        let Divided { left, is_all_gone, .. } =
            self.evidence.divided(self.held, Write::new(update, None), &marks)?;
        let Write { key, old, new, .. } = left;
        Ok((!is_all_gone && (marks.is_empty() || old != new)).then_some(Update { key, old, new }))
    }

    /// What the commit does without them. `None` if there are none.
    pub fn left(&self) -> Result<Option<FieldCounts>> {
        let question = ("left", self.held.id, self.marks.iter().map(|it| it.hash()).collect_vec());
        let count = || {
            let counted = |writes: larch_history::KeyWrites| {
                let new = writes.state_after(writes.standing_despite(&self.marks_of(&writes.key)?))?;
                let update = Update { key: writes.key, old: writes.old, new };
                Ok(if update.old == update.new { FieldCounts::default() } else { FieldCounts::of(&update) })
            };
            self.held.key_writes(self.evidence.sight.session, KeyRange::ALL)?.map(|it| counted(it?)).sum()
        };
        let edits = self.held.commit.summary.edits;
        (!self.marks.is_empty()).then(|| self.evidence.findings.get_or(question, edits, count)).transpose()
    }
}
