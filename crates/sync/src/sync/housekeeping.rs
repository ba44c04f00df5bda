//! What a serving replica does unasked: collecting, and renewing its own certificate.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use larch_core::replica::indexing::count_on_a_van;
use larch_core::replica::room::Space;
use larch_core::replica::steps::binding::bind_old_steps;
use larch_core::replica::{BYTES_PER_EDIT, current};
use larch_history::MainlineId;
use larch_records::limits::limits;
use tokio::time::{Instant, sleep};

use crate::sync::Node;
use crate::sync::role::Acting;
use crate::{Result, tables};

const LOOK_EVERY: Duration = Duration::from_secs(10);
/// History is dropped as it ages, whether or not anything is written.
const TIDY_AT_LEAST_EVERY: Duration = Duration::from_secs(6 * 3600);
/// Some garbage, such as a deleted tag's, leaves no sign.
const COLLECT_AT_LEAST_EVERY: Duration = Duration::from_secs(7 * 24 * 3600);
/// Less new data than this is not worth a collection, however small the replica.
const LEAST_GARBAGE: u64 = 16 << 20;

/// What is remembered of the last collection.
#[derive(Clone, Copy)]
struct Last {
    collected_at: Instant,
    /// The mainline of that time, and its number. Zero if the collection was before this process began.
    mainline: MainlineId,
    number: u64,
    /// By how much it failed to free as much as had been written.
    unfreed: u64,
    /// When old history was last dropped, and how much had been written by then that was not worth collecting.
    tidied_at: Instant,
    passed_over: u64,
}

impl Last {
    fn now(mainline: MainlineId, number: u64, unfreed: u64) -> Last {
        let now = Instant::now();
        Last { collected_at: now, mainline, number, unfreed, tidied_at: now, passed_over: 0 }
    }
}

/// What a replica has been doing since the last look.
#[derive(Clone, Copy, PartialEq)]
enum Load {
    Idle,
    /// Mainline has moved, as it may all day on a replica that is always linked.
    Moving,
    /// It has steps to download, apply or make.
    Steps,
}

/// How many new bytes are worth a collection.
fn worthwhile(space: Space, load: Load, keeps_history: bool) -> u64 {
    let share = match (load, keeps_history) {
        // It would take cores and reads from the night, and much of what it copied would die soon after.
        (Load::Steps, false) => u64::MAX,
        (Load::Steps | Load::Moving, _) => space.stored / 3,
        (Load::Idle, true) => space.stored / 8,
        // A van must not skip a night's: two nights' garbage would take it far past 1.5 times its live data.
        (Load::Idle, false) => space.stored / 16,
    };
    share.max(LEAST_GARBAGE).min(space.spare())
}

impl Node {
    pub(super) async fn keep_house(&self) -> Result<()> {
        let (mut last, mut was_busy) = (Last::now(self.view().mainline, 0, 0), false);
        let mut bound_at = 0;
        loop {
            let before = self.view().mainline;
            sleep(LOOK_EVERY).await;
            let has_steps = self.has_steps_to_finish();
            let is_busy = has_steps || self.view().mainline != before;
            let load = if has_steps {
                Load::Steps
            } else if is_busy {
                Load::Moving
            } else {
                Load::Idle
            };
            if std::mem::replace(&mut was_busy, is_busy) && !is_busy {
                self.work(|node| node.replica.store().release_memory()).await;
            }
            if self.replica.duties().keeps_history && is_busy {
                bound_at = self.write(move |node| node.bind_if_due(bound_at)).await?;
            }
            let is_overdue = !has_steps && last.tidied_at.elapsed() > TIDY_AT_LEAST_EVERY;
            last = self.write(move |node| node.collect_if_due(last, is_overdue, load)).await?;
        }
    }

    /// Takes and returns the number of the mainline at which old steps were last bound. It does not wait for a
    /// collection, as a fleet that is linked all day makes thousands of steps between two.
    fn bind_if_due(&self, bound_at: u64) -> Result<u64> {
        let number = current(&self.replica.session()?)?.number;
        if number.abs_diff(bound_at) < limits().unbound_steps as u64 {
            return Ok(bound_at);
        }
        bind_old_steps(&self.replica, &self.shelf);
        Ok(number)
    }

    /// Whether steps are being downloaded, applied or made. One large step can take minutes to move mainline.
    pub(super) fn has_steps_to_finish(&self) -> bool {
        let (held, wanted) = self.swarm.progress();
        held < wanted
            || match self.acting() {
                Acting::Van(van) => van.follower().has_steps() || van.follower().is_streaming(),
                Acting::Depot(depot) => depot.are_vans_busy(),
            }
    }

    /// Collects now if a step of `edits` might not fit. Steps can fill a disk faster than a collection beside them frees it.
    pub(super) async fn make_room_for(&self, edits: u64) {
        self.make_room(edits.saturating_mul(BYTES_PER_EDIT), u64::MAX).await;
    }

    /// The same for so many bytes, where about `free` are. Says whether it collected.
    pub(super) async fn make_room(&self, needed: u64, free: u64) -> bool {
        if needed < LEAST_GARBAGE.min(free) {
            return false;
        }
        let collecting = self.work(move |node| {
            let lacks_room = node.replica.room().is_tight_with(needed)?;
            if lacks_room {
                tracing::debug!(needed, "a step may not fit on the disk, so it is collected first");
                node.replica.room().give_up_cache_for(needed)?;
                node.replica.gc()?;
            }
            Ok(lacks_room)
        });
        // The step may well fit, and damage that stops a collection may lie where no step reads.
        collecting.await.inspect_err(|error| self.report_failure("making room", error)).unwrap_or(false)
    }

    fn collect_if_due(&self, last: Last, is_overdue: bool, load: Load) -> Result<Last> {
        let replica = &self.replica;
        if let Some(renewed) = replica.renew(&replica.identity(&replica.session()?)?.certificate)? {
            replica.adopt_certificate(renewed)?;
        }
        if load != Load::Steps && !replica.duties().keeps_history && !self.slicing.is_device() {
            _ = count_on_a_van(replica)
                .inspect_err(|error| replica.carry_on_after("keeping running totals", error));
        }
        let space = replica.room().space()?;
        let worthwhile = worthwhile(space, load, replica.duties().keeps_history);
        // A crew's day turns to garbage only when mainline replaces it, which may write far less.
        let replaced = if self.view().mainline == last.mainline { 0 } else { last.unfreed };
        let written = space.written;
        let is_due = written.saturating_sub(last.passed_over) + replaced > worthwhile;
        if !is_due && !is_overdue {
            return Ok(last);
        }
        let may_skip = (replica.duties().keeps_history || !is_due)
            && last.collected_at.elapsed() < COLLECT_AT_LEAST_EVERY;
        // If history cannot be dropped or read, the collection makes room for that or reports it.
        if may_skip && self.is_mostly_history(space, last.number, worthwhile).unwrap_or(false) {
            return Ok(Last { unfreed: 0, tidied_at: Instant::now(), passed_over: written, ..last });
        }
        let newest = current(&replica.session()?)?;
        let collected = replica.gc_unasked()?;
        tracing::info!(freed_bytes = collected.freed_bytes, "collected");
        if load == Load::Idle {
            replica.store().release_memory();
        }
        Ok(Last::now(newest.mainline.id(), newest.number, written.saturating_sub(collected.freed_bytes)))
    }

    /// Drops old history, and says whether a collection would still free little: what a depot writes for a step
    /// frees nothing until the mainline before it is dropped.
    fn is_mostly_history(&self, space: Space, since_number: u64, worthwhile: u64) -> Result<bool> {
        if space.may_be_tight_from_garbage() {
            return Ok(false);
        }
        let kept = || -> Result<BTreeSet<_>> {
            let session = self.replica.session()?;
            tables::RETAINED.all(&session).map_ok(|(_, it)| (it.number, it.edits)).try_collect()
        };
        let before = kept()?;
        self.replica.drop_old_history(false)?;
        let after = kept()?;
        let edits = after.iter().filter(|(number, _)| *number > since_number).map(|(_, edits)| *edits);
        let history = edits.fold(0, u64::saturating_add).saturating_mul(BYTES_PER_EDIT);
        let written = space.written;
        // The cost of an edit is a guess, which is trusted neither for half of the store nor near a full disk.
        Ok(before.is_subset(&after)
            && written.saturating_sub(history) <= worthwhile
            && written <= (space.stored / 2).min(space.spare()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Edit, Replica, Settings};

    #[test]
    fn a_van_with_steps_to_apply_collects_only_for_its_disk() {
        let space = Space { stored: 3 << 30, free: 100 << 30, ..Space::default() };
        assert_eq!(worthwhile(space, Load::Steps, false), 50 << 30);
        assert_eq!(worthwhile(space, Load::Moving, false), 1 << 30);
        assert_eq!(worthwhile(Space { free: 1 << 30, ..space }, Load::Steps, false), 1 << 29);
    }

    #[test]
    fn a_depot_skips_a_collection_only_while_its_history_explains_what_it_wrote() {
        let dir = tempfile::tempdir().unwrap();
        let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
        let node = Node::brief(&depot, Arc::new(drop)).unwrap();
        for round in ["first", "second"] {
            let edits = (0..1000).map(|n| Edit::put(format!("{round} {n:04}"), "new"));
            depot.branch("main").unwrap().save(edits).unwrap();
            depot.integrate().unwrap();
            node.publish_all().unwrap();
        }
        let (step, newest) = (1000 * BYTES_PER_EDIT, current(&depot.session().unwrap()).unwrap().number);
        let skips = |written, free| {
            let space = Space { stored: 10 * step, free, written };
            node.is_mostly_history(space, newest - 1, step / 8).unwrap()
        };
        assert!(skips(step, u64::MAX));
        assert!(!skips(2 * step, u64::MAX), "half of what it wrote is garbage");
        assert!(!skips(step, step), "its disk is nearly full");

        depot.set_settings(&Settings { version_days: 0, ..depot.settings().unwrap() }).unwrap();
        assert!(!skips(step, u64::MAX), "old mainlines have just been dropped");
    }
}
