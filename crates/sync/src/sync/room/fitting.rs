//! Keeping a van's downloads within its disk, and learning from those that fail.

use std::convert::Infallible;
use std::io::ErrorKind::StorageFull;
use std::io::{self};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larch_core::replica::Lock;
use larch_core::replica::room::Need;
use larch_history::MainlineId;
use larch_store::Batch;
use tokio::time::{sleep, timeout};

use crate::exchange::parcels::{give_up_downloads, give_way_if_full, is_too_full_for_downloads};
use crate::exchange::room::Room;
use crate::exchange::setbacks::{Setbacks, Shortage};
use crate::exchange::step::Claim;
use crate::sync::Node;
use crate::sync::van::follow::Follower;
use crate::tables::SETBACKS;
use crate::{Error, ErrorKind, Result};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A disk that is full at fewer looks in a row than this was only briefly full, which costs no download.
const FULL_FOR_LOOKS: u32 = 10;
/// The jobs of a try that has failed end long before this. A user's snapshot may stay for ever.
const SESSIONS_END_WITHIN: Duration = Duration::from_secs(10);
const LOOK_AT_SESSIONS_EVERY: Duration = Duration::from_millis(20);
/// How often a van carries on after that, at one mainline. Under a quota, writes fail although there seems to be room.
const MOST_RESUMPTIONS: u32 = 8;
/// A peer that goes on naming a delta which it does not send must not keep a sync for ever.
const MOST_LOST_DELTAS: u32 = 2;

/// A way to a later mainline that a van has tried.
#[derive(Clone, Copy)]
pub enum Tried {
    Step(Claim),
    Trees(MainlineId),
}

impl Follower {
    pub(in crate::sync) fn setbacks(&self) -> Setbacks {
        self.state.setbacks.lock().at(self.view().mainline, self.replica.now())
    }

    /// Stored too, if the disk lets it be, so that the next one-off sync carries on from here.
    fn note_setback(&self, change: impl FnOnce(&mut Setbacks)) {
        let mut setbacks = self.setbacks();
        change(&mut setbacks);
        let setbacks = setbacks.renewed(self.view().mainline, self.replica.now());
        *self.state.setbacks.lock() = setbacks.clone();
        let store = || -> Result<()> {
            let mut batch = Batch::default();
            SETBACKS.set(&mut batch, &(), &setbacks);
            Ok(self.replica.session()?.commit(batch)?)
        };
        if let Err(error) = store() {
            self.replica.carry_on_after("storing a setback", &error);
        }
    }

    pub(in crate::sync) async fn room(&self) -> Result<Room> {
        self.work(|node| Room::of(&node.replica)).await
    }

    /// Waits until the step may be downloaded: it is the next to be applied, or all that is queued is a small part of
    /// the room. Gives the shortage if it cannot fit.
    pub(in crate::sync) async fn admit(&self, step: Claim) -> Result<Option<Shortage>> {
        let bytes = |step: &Claim| step.parcel.map_or(0, |parcel| parcel.bytes);
        loop {
            let queued = Vec::from_iter(self.state.unapplied.lock().iter().map(|step| step.claim));
            let room = self.room().await?;
            let known = self.setbacks().shortage_in(room).filter(|it| it.rules_out(&step));
            let all = queued.iter().chain([&step]).map(bytes).fold(0, u64::saturating_add);
            if known.is_none() && all <= room.free / 4 {
                return Ok(None);
            } else if queued.is_empty() {
                return if known.is_some() {
                    Ok(known)
                } else {
                    self.work(move |node| node.admit_large(step)).await
                };
            }
            self.until(None, |_| (self.state.unapplied.lock().len() < queued.len()).then_some(())).await;
        }
    }

    fn admit_large(&self, step: Claim) -> Result<Option<Shortage>> {
        // One that has begun has some of its room already.
        let has_begun = self.shelf.list()?.iter().any(|(id, _)| step.parcel.is_some_and(|it| it.id == *id));
        let may_fit = || Ok::<_, Error>(has_begun || self.replica.room().fits(Room::least_for(&step))?);
        // A collection may drop any other mainline.
        if !may_fit()? && step.starts_at(self.view().mainline) {
            self.replica.despite_full_disk(|| give_up_downloads(&self.replica))?;
            self.replica.gc()?;
        }
        if may_fit()? {
            return Ok(None);
        }
        let shortage = self.shortage_after(Tried::Step(step), Room::of(&self.replica)?);
        self.note_setback(|setbacks| setbacks.shortage = Some(shortage));
        Ok(Some(shortage))
    }

    fn shortage_after(&self, tried: Tried, room: Room) -> Shortage {
        let earlier = self.setbacks().shortage_in(room).unwrap_or(Shortage { room, step: None, trees: None });
        match tried {
            Tried::Step(step) => Shortage { room, step: Some(step), ..earlier },
            Tried::Trees(to) => Shortage { room, trees: Some(to), ..earlier },
        }
    }

    /// Succeeds if the next try will be different. `before` is the room that this one began with.
    pub(in crate::sync) async fn learn_from(&self, error: Error, tried: Tried, before: Room) -> Result<()> {
        // A clone has no crew to make room for, and resumes once it has been given more.
        if error.is_full_disk() && self.view().branch.is_some() {
            if self.was_briefly_full(tried, before).await? {
                tracing::debug!("the disk has room again, so the download goes on");
                return Ok(());
            }
            let has_learned = self.take_room_back(tried, before).await;
            return if has_learned.unwrap_or(false) { Ok(()) } else { Err(error) };
        }
        // A collection has taken the delta to make room, so it is fetched again.
        if matches!(error, Error::Transfer(larch_transfer::Error::NoSuchParcel(_))) {
            return Ok(());
        }
        // So may a peer's collection. A server asks the way again in any case, and a one-off sync must too.
        if matches!(error, Error::Transfer(larch_transfer::Error::Unavailable(_)))
            && self.is_brief
            && self.peers().iter().any(|peer| !peer.caller.is_closed())
            && self.state.resumptions.fetch_add(1, Relaxed) < MOST_LOST_DELTAS
        {
            return Ok(());
        }
        let is_steps_fault = match error.kind() {
            ErrorKind::NotFound | ErrorKind::Invalid => true,
            ErrorKind::Damaged => !error.is_on_this_disk(),
            _ => matches!(error, Error::Transfer(larch_transfer::Error::MalformedParcel(_))),
        };
        let (Tried::Step(step), true) = (tried, is_steps_fault) else { return Err(error) };
        tracing::debug!(to = ?step.to, %error, "a step has failed, so a plainer way is asked for");
        self.work(move |node| node.note_setback(|setbacks| setbacks.failed.push(step.name()))).await;
        // A collection here may drop what a step starts from, and that is nothing to report.
        if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) }
    }

    /// Whether something other than the try filled the disk, and soon gave the room back.
    async fn was_briefly_full(&self, tried: Tried, before: Room) -> Result<bool> {
        let delta =
            if let Tried::Step(Claim { parcel: Some(parcel), .. }) = tried { parcel.bytes } else { 0 };
        let taken = delta.saturating_add(self.room().await?.stored.saturating_sub(before.stored));
        if taken >= before.free / 2 || self.state.resumptions.fetch_add(1, Relaxed) >= MOST_RESUMPTIONS {
            return Ok(false);
        }
        for _ in 0..FULL_FOR_LOOKS {
            sleep(LOOK_EVERY).await;
            if self.room().await?.free >= (before.free - taken) / 2 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Frees what a download has taken of a full disk. False if something else had filled it, and has gone.
    async fn take_room_back(&self, tried: Tried, before: Room) -> Result<bool> {
        let used_when_full = self.free_downloads().await?;
        self.write(move |node| node.note_shortage(tried, before, used_when_full)).await
    }

    fn note_shortage(&self, tried: Tried, before: Room, used_when_full: u64) -> Result<bool> {
        let room = Room::of(&self.replica)?;
        if used_when_full.saturating_sub(self.used_bytes()?) < room.free / 2 {
            return Ok(false);
        }
        // If the collection freed more than the try took, that shortage is already over, but only the first time.
        let is_first = self.setbacks().shortage.is_none();
        let room = if is_first { Room { free: room.free.min(before.free), ..room } } else { room };
        tracing::debug!(room.free, "a download did not fit, and is given up");
        let shortage = self.shortage_after(tried, room);
        self.note_setback(|setbacks| setbacks.shortage = Some(shortage));
        Ok(true)
    }

    /// Gives up second copies when no way on fits without their room. False if that would not be enough.
    pub(in crate::sync) async fn make_room_from_copies(&self, shortage: Shortage) -> Result<bool> {
        // With less than a quarter more, the way that has failed would not be tried again.
        let clearly_more = shortage.room.free.saturating_add(shortage.room.free / 4 + 1);
        let least = shortage.step.as_ref().map_or(0, Room::least_for).max(clearly_more);
        let need = Need { least, most: shortage.needed().max(least) };
        self.write(move |node| node.replica.room().make_room(need)).await
    }

    /// Fails a one-off sync. A server says it once, and is unhealthy until it moves on.
    pub(in crate::sync) fn say_what_is_needed(&self, shortage: Shortage) -> Result<()> {
        let [needed, free] = [shortage.needed().div_ceil(1 << 20), shortage.room.free >> 20];
        let text =
            format!("the next mainline needs about {needed} MiB free on this disk, which has {free} MiB");
        let error = Error::Io(io::Error::new(StorageFull, text));
        if self.is_brief {
            return Err(error);
        }
        if !self.state.is_short_of_room.swap(true, Relaxed) {
            self.report_failure("following mainline", &error);
        }
        Ok(())
    }
}

impl Node {
    /// Gives up downloads once the disk has stayed full. While this runs, collections leave that to it.
    pub(in crate::sync) async fn mind_downloads(&self) -> Infallible {
        let (mut lock, mut full_for) = (None, 0);
        loop {
            if lock.is_none() {
                // Without it, a collection may drop a download, which costs only time.
                lock = self.work(|node| Lock::Downloads.try_take(node.replica.store())).await.unwrap_or(None);
            }
            sleep(LOOK_EVERY).await;
            let is_full = self.work(|node| is_too_full_for_downloads(&node.replica)).await;
            full_for = if is_full.unwrap_or(false) { full_for + 1 } else { 0 };
            if full_for == FULL_FOR_LOOKS {
                full_for = 0;
                if let Err(error) = self.write(|node| give_way_if_full(&node.replica)).await {
                    self.report_failure("making room", &error);
                }
            }
        }
    }

    /// Gives up every download, and collects. Returns the bytes that were in use before.
    pub(in crate::sync) async fn free_downloads(&self) -> Result<u64> {
        let giving_up = self.write(|node| {
            let (replica, used_when_full) = (&node.replica, node.used_bytes()?);
            // Old versions give way only while the disk is full, so they go first.
            replica.despite_full_disk(|| replica.drop_old_history(false))?;
            replica.despite_full_disk(|| give_up_downloads(replica))?;
            let in_the_way = replica.store().open_sessions()?;
            replica.gc().map(|_| (used_when_full, in_the_way))
        });
        let (used_when_full, in_the_way) = giving_up.await?;
        // A job runs on after its try has failed, and its session keeps all that the try had brought. So does any reader's.
        if let Some(sessions) = in_the_way {
            let ending = async {
                loop {
                    let sessions = sessions.clone();
                    if self.work(move |_| sessions.have_ended()).await? {
                        return Ok::<_, Error>(());
                    }
                    sleep(LOOK_AT_SESSIONS_EVERY).await;
                }
            };
            timeout(SESSIONS_END_WITHIN, ending).await.ok().transpose()?;
            self.write(|node| node.replica.gc()).await?;
        }
        Ok(used_when_full)
    }

    fn used_bytes(&self) -> Result<u64> {
        let parcels: u64 = self.shelf.list()?.iter().map(|(_, bytes)| bytes).sum();
        Ok(Room::of(&self.replica)?.stored + parcels)
    }
}
