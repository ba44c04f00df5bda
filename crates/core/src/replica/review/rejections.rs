//! What operators have rejected, and what that means for the work which a crew did before it heard.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use larch_history::{CommitId, HeldCommit, Mark, Retraction, Slip, SlipKind, Update};
use larch_tree::{KeyRange, Tree};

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
    pub rest: Option<HoldReason>,
    /// Where it found the slip, if that was in only some of the commit's saves.
    slip: Option<Slip>,
}

/// How a write stands to the slips that operators have found in its commit.
#[derive(Default)]
pub struct BesideSlips {
    /// Whether its result comes only from other saves.
    pub is_apart: bool,
    /// Whether it is of a slip's kind too. The operator was then shown that it stays, so no limit holds it.
    pub is_let_through: bool,
}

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

    pub fn unheard_by<'r>(&self, held: &HeldCommit, rejections: &'r [Rejection]) -> Result<Vec<Unheard<'r>>> {
        let mut unheard = Vec::new();
        for rejection in rejections {
            if self.is_beneath(held, rejection)? {
                let rest = self.kind_of(rejection, held, rejections)?;
                let slip = Retraction::of(&rejection.held.commit)
                    .slips
                    .into_iter()
                    .find(|it| it.commit == held.id.into());
                unheard.push(Unheard { rejection, rest, slip });
            }
        }
        Ok(unheard)
    }

    /// The kind of edits that it rejects in `held`, or in its author's earlier commits. Those
    /// that only followed one of the `others` do not count.
    fn kind_of(
        &self,
        rejection: &Rejection,
        held: &HeldCommit,
        others: &[Rejection],
    ) -> Result<Option<HoldReason>> {
        let others = others.iter().filter(|it| it.held.id != rejection.held.id).collect_vec();
        let ids = others.iter().map(|it| it.held.id).collect_vec();
        let is_all_here =
            rejection.targets.last().map(|&id| self.sight.find(id)).transpose()?.flatten().is_some();
        let author = held.author();
        let firsts =
            self.findings.get_or(("kind", rejection.held.id, author, ids, is_all_here), u64::MAX, || {
                let mut firsts: [Option<CommitId>; 2] = [None; 2];
                for entry in rejection.held.marks.range(self.sight.session, KeyRange::ALL) {
                    let (key, mark) = entry?;
                    for &target in Mark::read(&mark).targets() {
                        let Some(held) = self.sight.find(target)?.filter(|it| it.author() == author) else {
                            continue;
                        };
                        let write = self.write(&held, &key)?;
                        let first = match write.effect {
                            _ if self.follows_rejected(&held, &write, others.iter().copied())? => continue,
                            _ if write.is_idle() => continue,
                            Effect::Adds => continue,
                            Effect::Overwrites => &mut firsts[0],
                            Effect::Deletes => &mut firsts[1],
                        };
                        *first = Some(first.map_or(target, |it| it.min(target)));
                    }
                    if firsts[0].as_ref() == rejection.targets.first() {
                        break;
                    }
                }
                Ok(firsts)
            })?;
        let mut kinds = firsts.into_iter().zip([HoldReason::REST_OF_EDITS, HoldReason::REST_OF_DELETES]);
        Ok(kinds.find(|(first, _)| first.is_some_and(|it| it <= held.id)).map(|(_, kind)| kind))
    }

    /// Whether the write was made over a pending one that any of the `unheard` rejections withdraws.
    pub fn follows_rejected<'r>(
        &self,
        held: &HeldCommit,
        write: &Write,
        unheard: impl Iterator<Item = &'r Rejection>,
    ) -> Result<bool> {
        for rejection in unheard.filter(|_| write.targets().is_empty()) {
            if self.rests_on_any(held, &self.rejected_at(rejection, &write.key)?)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn beside_slips(&self, held: &HeldCommit, write: &Write, unheard: &[Unheard]) -> Result<BesideSlips> {
        let naming = unheard.iter().filter(|it| it.rejection.targets.contains(&held.id));
        let slips = naming.map(|it| it.slip.filter(|_| it.rejection.is_in_force)).collect::<Option<Vec<_>>>();
        let Some(slips) = slips.filter(|it| !it.is_empty()) else { return Ok(BesideSlips::default()) };
        let saves = held.save_log(self.sight.session)?.of_key(&write.key)?;
        let is_outside = |&save: &u32| slips.iter().all(|it| !it.saves.contains(save));
        // An overwrite may carry on what the slip wrote there. A deletion carries nothing on.
        let is_apart = saves.is_some_and(|it| match write.effect {
            Effect::Deletes => it.saves.last().is_some_and(is_outside),
            Effect::Adds | Effect::Overwrites => it.saves.iter().all(is_outside),
        });
        let is_of_kind = write.effect == Effect::Deletes || slips.iter().any(|it| it.kind == SlipKind::Edits);
        Ok(BesideSlips { is_apart, is_let_through: is_apart && is_of_kind })
    }

    pub fn is_rejected(&self, id: CommitId, key: &[u8], unheard: &[Unheard]) -> Result<bool> {
        let naming =
            unheard.iter().map(|it| it.rejection).filter(|it| it.is_in_force && it.targets.contains(&id));
        naming.map(|it| self.rejected_at(it, key)).process_results(|mut all| all.any(|it| it.contains(&id)))
    }

    fn rejected_at(&self, rejection: &Rejection, key: &[u8]) -> Result<Vec<CommitId>> {
        Ok(Mark::of(self.sight.session, rejection.held.marks, key)?
            .map_or(Vec::new(), |it| it.targets().into()))
    }
}

impl super::Review<'_> {
    /// How many of each held commit's edits have been rejected.
    pub fn rejected_counts(self, holds: &[super::Hold]) -> Result<Vec<FieldCounts>> {
        let session = self.0.session()?;
        let evidence = &super::Reviewer::new(self.0, &session)?.evidence;
        let found: Vec<_> =
            holds.iter().map(|it| crate::tables::COMMITS.get(&session, &it.commit)).try_collect()?;
        let all = super::rejections_over(evidence, &found.iter().flatten().cloned().collect_vec())?;
        let counts = |held| RejectedWrites::of(evidence, held, &all).counts();
        found.iter().map(|it| it.as_ref().map_or(Ok(FieldCounts::default()), counts)).collect()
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

    pub fn contains(&self, key: &[u8]) -> Result<bool> {
        let found = self.marks.iter().map(|&it| Mark::of(self.evidence.sight.session, it, key)).flatten_ok();
        found.process_results(|mut all| all.any(|it| it.targets().contains(&self.held.id)))
    }

    pub fn counts(&self) -> Result<FieldCounts> {
        let question = ("rejected", self.held.id, self.marks.iter().map(|it| it.hash()).collect_vec());
        self.evidence.findings.get_or(question, self.held.commit.summary.edits, || self.count())
    }

    fn count(&self) -> Result<FieldCounts> {
        let updates =
            self.held.change.updates(self.evidence.sight.session).take_while(|_| !self.marks.is_empty());
        let counted =
            |it: Update| Ok(if self.contains(&it.key)? { FieldCounts::of(&it) } else { Default::default() });
        updates.map(|it| counted(it?)).sum()
    }
}
