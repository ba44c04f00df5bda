//! What each file of segments would keep and free if it were written again, and which segments belong in groups.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::memory::{Weighed, Weights};
use super::{Haste, copy_group, copy_live};
use crate::directory::{Directory, Listing};
use crate::error::unless_unreadable;
use crate::nodes::map_batch;
use crate::segment::{Group, GroupId, Segment, SegmentId, footer_bytes};
use crate::store::Core;
use crate::walk::{Marks, Ordinals};
use crate::{Options, Result};

/// A group is written to save at least so many files.
pub(crate) const FEWEST_JOINING: usize = 16;
/// A segment joins one if it has no more than this share of a full one's bytes.
const SMALL_ONE_PART_IN: u64 = 8;
/// A group has at most the bytes of so many full segments, so that rewriting it takes little room.
const FULL_SEGMENTS_PER_GROUP: u64 = 4;

/// Those of the `ungrouped` segments that should join a group which has `taken` bytes, given the bytes of each.
pub(crate) fn joining(
    options: &Options,
    mut taken: u64,
    ungrouped: impl Iterator<Item = (u64, SegmentId)>,
) -> Vec<SegmentId> {
    let full = u64::from(options.segment_bytes);
    let fitting = ungrouped.sorted().take_while(|(bytes, _)| {
        taken += bytes;
        *bytes <= full / SMALL_ONE_PART_IN && taken <= full * FULL_SEGMENTS_PER_GROUP
    });
    Some(fitting.map(|(_, id)| id).sorted().collect_vec())
        .filter(|it| it.len() >= FEWEST_JOINING)
        .unwrap_or_default()
}

/// One file that could be written.
pub(crate) struct Plan<'a> {
    /// `None` for a segment's own file.
    group: Option<GroupId>,
    segments: BTreeMap<SegmentId, &'a Ordinals>,
    pub kept: u64,
    pub freed: u64,
    pub is_shared: bool,
}

impl Plan<'_> {
    pub fn gain_percent(&self) -> u64 {
        self.freed * 100 / (self.kept + self.freed)
    }

    pub fn name(&self) -> String {
        self.group.map_or_else(|| self.first().name(), GroupId::name)
    }

    fn first(&self) -> SegmentId {
        *self.segments.keys().next().expect("a segment's own file has that segment")
    }

    pub fn carry_out(&self, core: &Core, haste: Haste) -> Result<()> {
        let directory = &core.log.directory;
        let Some(group) = self.group else {
            return copy_live(core, directory, self.first(), self.segments[&self.first()], haste).map(drop);
        };
        let members = self.segments.iter().map(|(id, live)| (*id, vec![(core, *live)])).collect_vec();
        copy_group(&members, directory, group, haste).map(drop)
    }
}

#[derive(Default)]
pub(crate) struct Survey<'a> {
    /// The names of the files that have nothing live.
    pub dead: Vec<String>,
    pub plans: Vec<Plan<'a>>,
    /// How many files could not be read.
    pub damaged: u64,
    /// The groups that must stay as they are.
    closed: Vec<GroupId>,
    /// Older programs can still open the store, and know no groups.
    are_groups_forbidden: bool,
}

impl<'a> Survey<'a> {
    /// Looks at the files whose segments all `may_change`. It brings the `weights` of groups up to date.
    pub fn of(
        directory: &Directory,
        Listing { ungrouped, groups }: &Listing,
        marks: &'a Marks,
        weights: &mut Weights,
        may_change: impl Fn(SegmentId) -> bool + Sync,
    ) -> Result<Survey<'a>> {
        let (in_use, dead): (Vec<_>, Vec<_>) =
            ungrouped.iter().copied().filter(|id| may_change(*id)).partition(|id| marks.0.contains_key(id));
        let mut survey =
            Survey { dead: dead.into_iter().map(SegmentId::name).collect(), ..Survey::default() };
        let planned = map_batch(&in_use, |id| unless_unreadable(plan_alone(directory, *id, &marks.0[id])));
        survey.plans = planned.into_iter().flatten_ok().try_collect()?;
        survey.damaged = (in_use.len() - survey.plans.len()) as u64;

        let planned = map_batch(groups, |&id| -> Result<_> {
            let Some(group) = Group::open(directory, id)?.filter(|it| it.segments().all(&may_change)) else {
                return Ok(None);
            };
            let counting = group.segments().filter(|id| ungrouped.binary_search(id).is_err());
            let segments = BTreeMap::from_iter(counting.filter_map(|id| Some((id, marks.0.get(&id)?))));
            let (size, live) = (group.size, segments.values().map(|it| it.count() as u64).sum());
            let known = weights.get(&id).filter(|it| (it.size, it.live) == (size, live));
            let kept = known.map_or_else(|| kept_in(directory, &group, &segments), |it| Ok(it.kept))?;
            let plan =
                Plan { group: Some(id), segments, kept, freed: size.saturating_sub(kept), is_shared: false };
            Ok(Some((plan, Weighed { size, live, kept })))
        });
        weights.clear();
        for (&id, plan) in groups.iter().zip(planned) {
            match unless_unreadable(plan)? {
                Some(Some((plan, _))) if plan.segments.is_empty() => survey.dead.push(plan.name()),
                Some(Some((plan, weighed))) => {
                    survey.plans.push(plan);
                    weights.insert(id, weighed);
                }
                unplanned => {
                    survey.damaged += u64::from(unplanned.is_none());
                    survey.closed.push(id);
                }
            }
        }
        Ok(survey)
    }

    pub fn forbid_groups(&mut self) {
        self.are_groups_forbidden = true;
    }

    /// Takes out the plans of small segments, and gives plans that put them in groups, each of at `most` so many bytes. That waits
    /// until the `log` has left a group's numbers behind, so that each is usually written once.
    pub fn take_groupings(&mut self, options: &Options, log: SegmentId, most: u64) -> Vec<Plan<'a>> {
        if self.are_groups_forbidden {
            return Vec::new();
        }
        let (mut by_group, mut groupings) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for plan in std::mem::take(&mut self.plans) {
            by_group.entry(GroupId::of(plan.first())).or_default().push(plan);
        }
        for (id, mut plans) in by_group {
            let taken = plans.iter().find(|it| it.group.is_some()).map_or(0, |it| it.kept);
            let alone = plans.iter().filter(|it| it.group.is_none() && !it.is_shared);
            let joining = joining(options, taken, alone.map(|it| (it.kept, it.first())));
            let is_part = |plan: &Plan| plan.group.is_some() || joining.binary_search(&plan.first()).is_ok();
            let kept = plans.iter().filter(|it| is_part(it)).map(|it| it.kept).sum();
            if !joining.is_empty() && id.is_behind(log) && !self.closed.contains(&id) && kept <= most {
                let parts = plans.extract_if(.., |it| is_part(it)).collect_vec();
                let tables = if taken == 0 { Group::OVERHEAD } else { 0 };
                let freed = parts.iter().map(|it| it.freed).sum::<u64>().saturating_sub(tables);
                let segments = parts.into_iter().flat_map(|it| it.segments).collect();
                groupings.push(Plan { group: Some(id), segments, kept, freed, is_shared: false });
            }
            self.plans.extend(plans);
        }
        groupings
    }
}

fn plan_alone<'a>(directory: &Directory, id: SegmentId, live: &'a Ordinals) -> Result<Plan<'a>> {
    let segment = Segment::open(directory, id)?;
    let (kept, is_shared) = (kept_of(&segment, live)?, segment.file.links()? > 1);
    Ok(Plan {
        group: None,
        segments: [(id, live)].into(),
        kept,
        freed: segment.size.saturating_sub(kept),
        is_shared,
    })
}

fn kept_in(directory: &Directory, group: &Group, segments: &BTreeMap<SegmentId, &Ordinals>) -> Result<u64> {
    let mut kept = Group::OVERHEAD;
    for (&id, live) in segments {
        let segment = group.member(id).map_or(Ok(None), |file| Segment::in_file(file, id, 0))?;
        kept +=
            kept_of(&segment.ok_or_else(|| directory.corrupt(&GroupId::of(id).name(), "no footer"))?, live)?;
    }
    Ok(kept)
}

fn kept_of(segment: &Segment, live: &Ordinals) -> Result<u64> {
    if segment.trailer.frames_end == 0 && live.count() == segment.trailer.count {
        return Ok(segment.size);
    }
    let nodes: u64 =
        live.iter().map(|ordinal| Ok(u64::from(segment.row(ordinal)?.len))).sum::<Result<_>>()?;
    Ok(nodes + footer_bytes(live.count(), live.iter().last().map_or(0, |last| last + 1)))
}
