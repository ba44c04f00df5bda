//! What has failed to take a van on from its mainline, so that it is not tried again unchanged.

use larch_history::MainlineId;
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use super::room::Room;
use super::step::Claim;
use crate::tables::plain_record;

plain_record!(Setbacks);

/// A van with nothing left to try starts afresh after this many seconds, in case the cause has passed unseen.
const REMEMBERED_FOR: u64 = 6 * 3600;
const MOST_FAILED_STEPS: usize = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Setbacks {
    /// The van's mainline and clock at the last of them.
    since: Option<(MainlineId, u64)>,
    /// The [names](Claim::name) of steps that could not be applied.
    pub failed: Vec<Hash>,
    pub shortage: Option<Shortage>,
}

/// The way on did not fit on the disk.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Shortage {
    /// The room that it had.
    pub room: Room,
    /// The smallest step that did not fit.
    pub step: Option<Claim>,
    /// The mainline whose trees did not fit.
    pub trees: Option<MainlineId>,
}

impl Setbacks {
    /// Those that still count.
    pub fn at(&self, mainline: MainlineId, now: u64) -> Setbacks {
        let has_a_way = self.shortage.is_none_or(Shortage::may_trees_fit);
        let counts = self
            .since
            .is_some_and(|(id, time)| id == mainline && (has_a_way || time.abs_diff(now) < REMEMBERED_FOR));
        if counts { self.clone() } else { Setbacks::default() }
    }

    pub fn renewed(mut self, mainline: MainlineId, now: u64) -> Setbacks {
        self.failed.drain(..self.failed.len().saturating_sub(MOST_FAILED_STEPS));
        Setbacks { since: Some((mainline, now)), ..self }
    }

    pub fn has_failed(&self, step: &Claim) -> bool {
        !self.failed.is_empty() && self.failed.contains(&step.name())
    }

    /// The shortage, unless the disk has clearly more room now.
    pub fn shortage_in(&self, now: Room) -> Option<Shortage> {
        self.shortage.filter(|it| now.free <= it.room.free.saturating_add(it.room.free / 8))
    }

    /// The room that steps should be chosen for. A step that did not fit shows that the estimates are too low here.
    pub fn room_for_steps(&self, now: Room) -> Room {
        let too_much = self.shortage_in(now).and_then(Shortage::too_much);
        Room { free: now.free.min(too_much.unwrap_or(u64::MAX)), ..now }
    }
}

impl Shortage {
    /// A step that may take this much is no better than the one that did not fit.
    fn too_much(self) -> Option<u64> {
        self.step.map(|step| self.room.most_for(&step) / 8 * 7)
    }

    pub fn rules_out(self, step: &Claim) -> bool {
        self.too_much().is_some_and(|bytes| self.room.most_for(step) >= bytes)
    }

    /// Comparing trees needs no room for a delta. That helps if the delta is a real part of the room, and the new
    /// data alone would fit.
    pub fn may_trees_fit(self) -> bool {
        let delta = self.step.and_then(|step| step.parcel).map(|parcel| parcel.bytes);
        self.trees.is_none()
            && delta.is_none_or(|bytes| (self.room.free / 8..self.room.free).contains(&bytes))
    }

    /// The free room to ask an operator for.
    pub fn needed(self) -> u64 {
        let estimate = self.step.map_or(self.room.stored, |step| self.room.most_for(&step));
        estimate.max(self.room.free.saturating_add(self.room.free / 4))
    }
}
