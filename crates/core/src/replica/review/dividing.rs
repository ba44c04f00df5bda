//! Dividing one held commit into the writes that a rejection withdraws and those that stay.

use std::collections::BTreeMap;

use itertools::Itertools;
use larch_history::{CommitId, HeldCommit, KeyWrites, SaveSpan, Selected, Selection, State, Update};
use larch_tree::KeyRange;

use super::evidence::Evidence;
use super::limits::{Load, Totals};
use super::rejections::{RejectedWrites, Rejection};
use super::{FieldCounts, ReviewPolicy};
use crate::Result;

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
    /// Whether nobody named the saves, and the deletions come from several. The crew may have meant some of them.
    pub is_in_doubt: bool,
}

/// One key's part in a rejection.
pub struct Withdrawn<'a> {
    pub writes: KeyWrites<'a>,
    /// The saves that this rejection is the first to name.
    pub fresh: Vec<u32>,
    /// Those, with the ones that earlier rejections named.
    pub all: Vec<u32>,
    /// How many of the key's saves stand, before the rejection and after it.
    standing: [usize; 2],
}

impl Withdrawn<'_> {
    /// If not, a later save had replaced what goes.
    pub fn has_an_effect(&self) -> bool {
        self.standing[0] != self.standing[1]
    }
}

pub struct Divider<'a> {
    evidence: &'a Evidence<'a>,
    pub selected: Selected<'a>,
    rejected: RejectedWrites<'a>,
}

impl<'a> Divider<'a> {
    pub fn new(
        evidence: &'a Evidence<'a>,
        held: &'a HeldCommit,
        rejections: &[Rejection],
        selection: Selection,
    ) -> Result<Divider<'a>> {
        let selected = selection.of(evidence.sight.session, held)?;
        Ok(Divider { evidence, selected, rejected: RejectedWrites::of(evidence, held, rejections) })
    }

    /// Narrows a selection of deletions to the saves whose deletions pass a limit alone, and says whether it has any of
    /// those. Such a save is a wipe whatever else the crew did, so the deletions beside it need not go.
    pub fn narrow_to_wipes(&mut self) -> Result<bool> {
        let (session, held) = (self.evidence.sight.session, self.selected.held);
        let (policy, keys) = (ReviewPolicy::in_force(session)?, self.evidence.keys_before(held));
        let mut counts = BTreeMap::<u32, u64>::new();
        for found in (Selection { only_deletions: true, ..Selection::ALL }).of(session, held)?.writes()? {
            found?.1.into_iter().for_each(|save| *counts.entry(save).or_default() += 1);
        }
        counts.retain(|_, &mut deleted| {
            policy.passed_limit(Totals::default(), Load { deleted, ..Load::default() }, keys).is_some()
        });
        self.selected.selection.saves =
            Some(counts.keys().map(|&it| SaveSpan { first: it, last: it }).collect());
        self.names_any()
    }

    /// Whether the selection has a write, rejected already or not.
    pub fn names_any(&self) -> Result<bool> {
        Ok(self.selected.writes()?.next().transpose()?.is_some())
    }

    pub fn require_whole_splits(&self) -> Result<()> {
        let id = self.selected.held.id;
        self.selected.require_whole_splits(|key, save| {
            Ok(self.rejected.marks_of(key)?.iter().any(|it| it.withdraws(id, save)))
        })
    }

    fn withdraw(&self, writes: KeyWrites<'a>, named: &[u32]) -> Result<Withdrawn<'a>> {
        let earlier = self.rejected.marks_of(&writes.key)?;
        let is_gone = |save: &u32| earlier.iter().any(|it| it.withdraws(writes.commit, *save));
        let fresh = named.iter().copied().filter(|it| !is_gone(it)).collect_vec();
        let all = writes.saves.iter().copied().filter(is_gone).merge(fresh.iter().copied()).collect_vec();
        let standing =
            [writes.standing_despite(&earlier), writes.standing(|it| all.binary_search(&it).is_ok())];
        Ok(Withdrawn { writes, fresh, all, standing })
    }

    /// The keys that lose writes, ascending.
    pub fn withdrawn(&self) -> Result<impl Iterator<Item = Result<Withdrawn<'a>>>> {
        let all =
            self.selected.writes()?.map(|it| it.and_then(|(writes, named)| self.withdraw(writes, &named)));
        Ok(all.filter_ok(|it| !it.fresh.is_empty()))
    }

    /// `None` if it names no write that is left.
    pub fn divide(&self, is_plain: bool) -> Result<Option<Division>> {
        let (session, held) = (self.evidence.sight.session, self.selected.held);
        let (mut goes, mut stays, mut rewritten, mut span) =
            <(FieldCounts, FieldCounts, u64, Option<SaveSpan>)>::default();
        for writes in held.key_writes(session, KeyRange::ALL)? {
            let writes = writes?;
            let named = self.selected.saves_of(&writes)?;
            let withdrawn = self.withdraw(writes, &named)?;
            let Withdrawn { writes, fresh, standing: [before, after], .. } = &withdrawn;
            let counts = |old: State, new: State| match old == new {
                true => FieldCounts::default(),
                false => FieldCounts::of(&Update { key: writes.key.clone(), old, new }),
            };
            let kept = writes.state_after(*after)?;
            goes = goes.plus(counts(kept.clone(), writes.state_after(*before)?));
            stays = stays.plus(counts(writes.old.clone(), kept));
            if let Some((&first, &last)) = fresh.first().zip(fresh.last()) {
                span = span.into_iter().chain([SaveSpan { first, last }]).reduce(SaveSpan::joined);
                rewritten += u64::from(!withdrawn.has_an_effect());
            }
        }
        let (Some(saves), log) = (span, held.save_log(session)?) else { return Ok(None) };
        let times = log.saves().filter_map_ok(|it| saves.contains(it.number).then_some(it.time));
        Ok(Some(Division {
            commit: held.id,
            saves,
            save_count: log.count(),
            times: times.process_results(|all| all.minmax().into_option().unwrap_or_default())?.into(),
            goes,
            stays,
            rewritten,
            is_in_doubt: is_plain && saves.first < saves.last,
        }))
    }
}
