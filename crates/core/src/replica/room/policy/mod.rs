//! What gives way to a job, and in which order.

#[cfg(test)]
mod model;

use itertools::Itertools;
use larch_records::limits::limits;

use super::Space;
use crate::replica::BYTES_PER_EDIT;

/// The bytes that a job will write.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Need {
    /// It cannot succeed with less.
    pub least: u64,
    /// It may use this much, with the work that follows from it.
    pub most: u64,
}

impl Need {
    /// A collection, which only tidies.
    pub const NOTHING: Need = Need::exactly(0);

    pub const fn exactly(bytes: u64) -> Need {
        Need { least: bytes, most: bytes }
    }

    /// A stream of which only the start has been seen.
    pub fn at_least(bytes: u64) -> Need {
        Need { least: bytes, most: u64::MAX }
    }

    /// What to drop the cache of attachments for. A stream is reckoned by the part that has been seen.
    pub(super) fn likely(self) -> u64 {
        if self.most == u64::MAX { Need::to_save(0, self.least).most } else { self.most }
    }

    /// A save is stored again as a commit, as its delta and in mainline. If it is scattered, it rewrites many leaves.
    pub fn to_save(edits: u64, bytes: u64) -> Need {
        Need {
            least: bytes,
            most: bytes.saturating_mul(4).saturating_add(edits.saturating_mul(BYTES_PER_EDIT)),
        }
    }
}

/// Why something is kept that no branch needs. Earlier kinds give way first.
///
/// A new kind of use takes its place in this order, and its owner lists its [`Holding`]s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(clippy::enum_variant_names, reason = "a use need not be a copy")]
pub enum Use {
    /// Nobody relies on it: two depots have it, or it was written off.
    ThirdCopy,
    /// Perhaps only one depot has it.
    SecondCopy,
    /// No depot is known to have it. It never gives way.
    LastCopy,
}

/// One thing on the disk, and about what dropping it would free.
#[derive(Clone, Copy, Debug)]
pub struct Holding<Id> {
    pub id: Id,
    pub kind: Use,
    pub bytes: u64,
}

/// Whether so much could give way that it might help some job.
pub fn is_any_to_spare<Id>(held: &[Holding<Id>]) -> bool {
    spare_bytes(held) > limits().negligible_copies
}

fn spare_bytes<Id>(held: &[Holding<Id>]) -> u64 {
    held.iter().filter(|it| it.kind != Use::LastCopy).map(|it| it.bytes).sum()
}

/// What to drop for a job, on a disk whose garbage has been collected.
///
/// Third copies go until the disk has its usual room, and down to the quota for what the job may use. That is only an
/// estimate, so second copies go just for what it must have, and only if it would then fit. So a disk that another
/// program fills costs none unless a job is stopped by that.
pub fn give_way<Id: Copy + Ord>(space: Space, need: Need, held: &[Holding<Id>]) -> Vec<Holding<Id>> {
    let mut held = held.to_vec();
    // One large commit spares many days' work, and the oldest are the likeliest to be in a backup.
    held.sort_by_key(|it| (it.kind, it.bytes <= space.negligible(), it.id));
    let lack = |wanted: u64| wanted.saturating_sub(space.free);
    let all = spare_bytes(&held);
    let beyond = |kept: u64| all.saturating_sub(kept);
    // Freeing only the bytes that are lacking would cost a collection for every save.
    let required = if lack(need.least) > 0 { lack(need.least).max(space.negligible()) } else { 0 };
    let over_quota = lack(need.most).min(beyond(space.quota_for_copies(all)));
    let goal = |kind| match kind {
        Use::ThirdCopy => {
            required.max(over_quota).max(lack(space.usual_room()).min(beyond(space.negligible())))
        }
        Use::SecondCopy | Use::LastCopy => required,
    };

    let (mut chosen, mut freed) = (Vec::new(), 0);
    for it in held.into_iter().filter(|it| it.kind != Use::LastCopy) {
        if freed >= goal(it.kind).min(beyond(limits().negligible_copies)) {
            break;
        }
        freed += it.bytes;
        chosen.push(it);
    }
    if freed < lack(need.least) {
        chosen.retain(|it| it.kind == Use::ThirdCopy && !space.has_usual_room());
    }
    chosen
}

/// The third copies that make way for copies that a van awaits: the oldest, which are the likeliest to be in a backup.
pub fn make_way_for_new<Id: Copy + Ord>(excess: u64, held: &[Holding<Id>]) -> Vec<Holding<Id>> {
    let (third, mut freed) = (held.iter().filter(|it| it.kind == Use::ThirdCopy), 0);
    let is_needed = |it: &Holding<Id>| {
        freed += it.bytes;
        freed - it.bytes < excess
    };
    third.copied().sorted_by_key(|it| it.id).take_while(is_needed).collect()
}

#[test]
fn no_more_is_given_up_than_a_job_needs_and_a_crews_days_go_last() {
    use Use::{LastCopy, SecondCopy, ThirdCopy};
    let held = [(LastCopy, 90), (SecondCopy, 3), (SecondCopy, 3), (SecondCopy, 500), (ThirdCopy, 5)];
    let held =
        Vec::from_iter((0..).zip(held).map(|(id, (kind, mib))| Holding { id, kind, bytes: mib << 20 }));
    let given_up = |mib: u64| {
        Vec::from_iter(give_way(Space::default(), Need::exactly(mib << 20), &held).iter().map(|it| it.id))
    };
    assert_eq!(given_up(5), [4]);
    assert_eq!(given_up(505), [4, 3]);
    assert_eq!(given_up(506), [4, 3, 1]);
    assert_eq!(given_up(600), [0; 0]);
}
