//! Which steps a replica keeps. A van keeps recent ones to pass on, and a depot all that could save a van bytes.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use itertools::{Either, Itertools};
use larch_records::limits::limits;
use larch_store::{Batch, Session};
use larch_transfer::{Parcel, Shelf};
use larch_tree::Hash;

use super::binding::LARGEST_BOUND;
use super::parcels::LEAST_LIFETIME;
use super::volumes::Volume;
use crate::replica::current;
use crate::replica::members::calendar::{ALL_EXPIRED, Expired};
use crate::replica::rescue::unless_damaged;
use crate::replica::room::Space;
use crate::tables::STEPS;
use crate::{Replica, Result};

const LEAST_ALLOWANCE: u64 = 16 << 20;
/// About what a commit's entry in the ledger takes, whichever way it travels.
const BYTES_PER_COMMIT: u64 = 44;
const KEYS_SAMPLED: u64 = 256;

/// What becomes of the parcels that records name.
pub(super) struct Verdicts {
    /// The most that they may take.
    room: u64,
    used: u64,
    pub kept: BTreeSet<Hash>,
    pub dropped: BTreeSet<Hash>,
}

impl Verdicts {
    pub fn within(room: u64) -> Verdicts {
        Verdicts { room, used: 0, kept: BTreeSet::new(), dropped: BTreeSet::new() }
    }

    /// Keeps a parcel that is wanted and fits, and says whether it did.
    pub fn keep(&mut self, parcel: Option<Parcel>, is_wanted: bool) -> bool {
        let bytes = parcel.map_or(0, |parcel| parcel.bytes);
        let is_kept = is_wanted && self.used + bytes < self.room;
        self.used += if is_kept { bytes } else { 0 };
        (if is_kept { &mut self.kept } else { &mut self.dropped }).extend(parcel.map(|parcel| parcel.id));
        is_kept
    }
}

/// Whether its steps outlast [`Settings::change_days`](crate::Settings::change_days).
pub(super) fn keeps_old_steps(replica: &Replica, expired: &Expired) -> bool {
    replica.duties().keeps_history && *expired != ALL_EXPIRED
}

/// Has `batch` remove the steps and volumes that are not kept. The newest have the first right to the room.
pub(super) fn judge_steps(
    (replica, shelf): (&Replica, &Shelf),
    (session, batch): (&Session, &mut Batch),
    (expired, space): (&Expired, Space),
    verdicts: &mut Verdicts,
) -> Result<()> {
    let (calendar, keeps_old) = (replica.calendar(session)?, keeps_old_steps(replica, expired));
    let allowance = (space.stored / 16).max(LEAST_ALLOWANCE);
    let volumes: Vec<_> = Volume::newest_first(session).try_collect()?;
    let bound_up_to = volumes.first().map_or(0, |volume| volume.commits);
    let useless_up_to = unless_damaged(too_far_back(session, &volumes))?.flatten();
    let steps: Vec<_> =
        STEPS.all(session).map_ok(|it| (it.1.step.claim.commits, Either::Left(it))).try_collect()?;
    let all = steps.into_iter().chain(volumes.into_iter().map(|it| (it.commits, Either::Right(it))));
    for (commits, stored) in all.sorted_by_key(|(commits, _)| Reverse(*commits)) {
        let arrived = stored.as_ref().either(|(_, kept)| kept.arrived, |volume| volume.arrived);
        // Vans are still fetching tonight's steps, whatever the settings.
        let is_recent = !calendar.has_run_out(arrived, LEAST_LIFETIME);
        let (is_useful, has_expired) =
            (keeps_old && Some(commits) > useless_up_to, expired.contains(&arrived));
        match stored {
            Either::Left((ends, kept)) => {
                let parcel = kept.step.claim.parcel;
                // A small step that no volume took starts in an earlier one, or on another depot's chain.
                let is_shortcut = commits <= bound_up_to && parcel.is_none_or(|it| it.bytes <= LARGEST_BOUND);
                let is_wanted = match keeps_old {
                    true => is_useful && !(is_shortcut && has_expired),
                    false => !has_expired && verdicts.used < allowance,
                };
                if !verdicts.keep(parcel, is_recent || is_wanted) {
                    STEPS.remove(batch, &ends);
                }
            }
            Either::Right(volume) => {
                let is_kept =
                    verdicts.keep(Some(volume.chain), (is_recent || is_useful) && shelf.has(volume.chain));
                let keeps_shortcuts = verdicts.keep(volume.shortcuts, is_kept && !has_expired);
                if !is_kept {
                    volume.forget(batch);
                } else if !keeps_shortcuts && volume.shortcuts.is_some() {
                    Volume { shortcuts: None, ..volume }.keep(batch);
                }
            }
        }
        batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
    }
    Ok(())
}

/// The commits of the newest mainline from which steps would bring more bytes than all the keys and values have. A van
/// that is as far back does better to compare trees.
fn too_far_back(session: &Session, volumes: &[Volume]) -> Result<Option<u64>> {
    let of_edits = |it: &Volume| {
        it.route_bytes.saturating_sub(BYTES_PER_COMMIT * it.commits.saturating_sub(it.commits_before))
    };
    if volumes.iter().map(of_edits).sum::<u64>() <= limits().short_route {
        return Ok(None);
    }
    let contents = current(session)?.mainline.version.contents;
    let count = KEYS_SAMPLED.min(contents.len());
    let sample =
        contents.select_entries(session, &(0..count).map(|it| it * contents.len() / count).collect_vec())?;
    let sampled: u64 = sample.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum();
    let (most, mut bytes) =
        ((sampled / count.max(1)).saturating_mul(contents.len()).max(limits().short_route), 0);
    for volume in volumes {
        if bytes > most {
            return Ok(Some(volume.commits));
        }
        bytes += of_edits(volume);
    }
    Ok(None)
}
