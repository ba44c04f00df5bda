//! Answering a device that asks for its slice.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use itertools::Itertools;
use larch_core::proof::stamp_of;
use larch_core::replica::coverage::Wanted;
use larch_core::replica::{commit_if_any, current};
use larch_delta::Effort;
use larch_history::{CommitId, Ledger, Mainline, Version};
use larch_records::encoding::encode;
use larch_store::{Batch, Session};
use larch_tree::{Hash, KeyRange};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout};
use tracing_mutex::parkinglot::Mutex;

use super::Host;
use crate::exchange::packing::blocks_of;
use crate::exchange::sections::slice_blocks;
use crate::exchange::slices::{Answer, Ask, Cut, Cutter, Load, Returned, Shortcuts};
use crate::sync::role::Acting;
use crate::sync::waiting::patience::Awaited;
use crate::{Access, Result};

/// The device waits while a delta is encoded. Beyond this it compares trees, which streams.
const MOST_EDITS_IN_A_DELTA: usize = 100_000;
/// A device hangs up on a server that leaves a call unanswered for much longer.
const LONGEST_QUEUE: Duration = Duration::from_secs(40);
const LONG_QUEUE: Duration = Duration::from_millis(500);
const MOST_DELTAS_KEPT: usize = 1024;
const MOST_BYTES_GIVEN_BACK: u64 = 16 << 10;

/// Recent deltas, by the stamps of their two ends, so that devices with the same ranges share one.
pub type Deltas = Mutex<BTreeMap<[Hash; 2], Load>>;
pub type Place = BoxFuture<'static, Option<OwnedSemaphorePermit>>;

/// The strong codec spares one device a moment on its link, and costs all that queue behind it as much.
pub fn effort_after(queued: Instant) -> Effort {
    if queued.elapsed() < LONG_QUEUE { Effort::Strong } else { Effort::Fast }
}

impl Host {
    pub(super) async fn slice_for(&self, ask: Ask) -> Result<Answer> {
        let place = self.state.place.lock().take();
        Wanted::check_asked(&ask.keys())?;
        Access::require_readable(&self.device().certificate, &ask.keys())?;
        let mut is_sealed = true;
        if let (Acting::Depot(depot), true) = (self.acting(), ask.wants_newest) {
            match timeout(Awaited::Van.limit(), depot.settle_a_sync(self.device())).await {
                Ok(settled) => is_sealed = settled?.1,
                Err(_) => return Ok(Answer::Busy),
            }
        }
        let can_wait = !ask.wants_newest && ask.other_keys.is_none();
        if let Some(held) = ask.held.as_ref().filter(|_| can_wait && self.is_put_off())
            && let root = held.slice.of.ledger
            && self.searching(move |search| search.covered(root)).await?.is_some()
        {
            self.begin_round(&ask);
            *self.state.left_behind_at.lock() = Some(held.slice.of.id);
            return Ok(Answer::Later { has_all_it_holds: true });
        }
        let theirs = match &ask.held {
            Some(held) => self.find_ledger(held.slice.of.ledger).await?,
            None => None,
        };
        let awaited = match ask.held.as_ref().filter(|_| ask.leaving.is_some()).map(|it| it.slice.of.ledger) {
            Some(root) => Some((root, self.inquire(root).await?)),
            None => None,
        };
        self.state.awaited.lock()[1] = awaited;
        // Somebody is waiting for a first copy, a new range or a one-off sync, so those do not queue.
        let (mut _cutter, mut effort) = (None, Effort::Strong);
        if can_wait && ask.held.is_some() {
            let cutters = self.state.serving.cutters.clone();
            let (queued, has_queued_before) = (Instant::now(), place.is_some());
            let mut place = place.unwrap_or_else(|| cutters.acquire_owned().map(Result::ok).boxed());
            let Ok(cutter) = timeout(LONGEST_QUEUE, &mut place).await else {
                *self.state.place.lock() = Some(place);
                return Ok(Answer::Busy);
            };
            (_cutter, effort) = (cutter, if has_queued_before { Effort::Fast } else { effort_after(queued) });
        }
        let Ok(_turn) = timeout(Awaited::Service.limit(), self.coders.turn(0, || false)).await else {
            return Ok(Answer::Busy);
        };
        *self.state.left_saves_out.lock() = (!is_sealed).then(Instant::now);
        let cutting = self.state.cutting.clone().lock_owned().await;
        self.begin_round(&ask);
        self.work(move |host| {
            let (_cutting, session, mut pins) = (cutting, host.replica.session()?, Batch::default());
            let (mainline, theirs) = (current(&session)?.mainline, theirs.as_ref().map(|it| it.1));
            let mut answer = host.answer_from(&session, &mut pins, mainline, (&ask, theirs), None, effort)?;
            let pinned = commit_if_any(&session, pins);
            // Trees are served from the pin. A delta needs none, so a full disk does not stop it.
            if matches!(&answer, Answer::Newer { offer, .. } if offer.delta.is_none()) {
                pinned?;
            }
            if !is_sealed
                && let Answer::Same { lacks_saves } | Answer::Newer { lacks_saves, .. } = &mut answer
            {
                *lacks_saves = true;
            }
            answer.shortened(host)
        })
        .await
    }

    fn begin_round(&self, ask: &Ask) {
        self.state.serving.feeds.lock().begin_round(self.state.feed, ask.keys());
        self.state.unmerged.lock().clone_from(&ask.commits);
        *self.state.left_behind_at.lock() = None;
    }

    pub(super) fn is_put_off(&self) -> bool {
        self.state.serving.outlook(self).puts_off(*self.state.last_sliced.lock(), Instant::now())
    }

    /// Also notes what the device will then hold.
    pub(super) fn answer_from(
        &self,
        session: &Session,
        pins: &mut Batch,
        mainline: Mainline,
        (ask, theirs): (&Ask, Option<Ledger>),
        changed: Option<&[Bytes]>,
        effort: Effort,
    ) -> Result<Answer> {
        *self.state.last_sliced.lock() = Some(Instant::now());
        let shortcuts = Shortcuts { recent: Some(&self.state.serving.recent), changed };
        let (answer, held) = match self.cutter().cut((session, pins), mainline, ask, theirs, shortcuts)? {
            Cut::Nothing(answer) => (answer, ask.held.clone()),
            Cut::Slice { mut offer, holds, version } => {
                if let Some(holds) = holds.filter(|_| !ask.has_seed) {
                    // The base is only compared with, so it stays in memory.
                    let reading = self.replica.store().session_for_reading()?;
                    offer.delta =
                        self.delta(&reading, [offer.base(&reading, holds, ask)?, version], effort)?;
                }
                self.state.unmerged.lock().retain(|id| offer.entries.get(id).is_none_or(Bytes::is_empty));
                let held = offer.held(ask.keys());
                self.state.named.note(held.clone());
                (Answer::Newer { offer, lacks_saves: false }, Some(held))
            }
        };
        self.device().state().sliced_at = held.as_ref().map(|held| (held.slice.of.id, held.slice.of.commits));
        match held.filter(|_| answer.covers_the_device()) {
            Some(held) => self.state.serving.feeds.lock().note_given(self.state.feed, held),
            None => *self.state.left_behind_at.lock() = Some(mainline.id()),
        }
        Ok(answer)
    }

    /// Whether mainline has every commit of the device's ledger.
    pub(super) fn covers(&self, root: Hash) -> Result<bool> {
        let session = &self.replica.session()?;
        let Some(theirs) = self.cutter().ledger_here(session, root)? else { return Ok(false) };
        Ok(theirs.first_gained_since(session, current(session)?.mainline.ledger)?.is_none())
    }

    /// Answers for the first of the `commits`, as many as a cut may cost.
    pub(super) fn give_back(
        &self,
        commits: Vec<CommitId>,
        mut after: Hash,
    ) -> Result<Vec<Option<(Returned, Load)>>> {
        let (session, mut given, mut bytes) = (&self.replica.session()?, Vec::new(), 0);
        for id in commits {
            let found = self.cutter().give_back(session, id, &mut after)?.map(|(returned, held)| {
                Load::pack(self, blocks_of(session, Version::default(), &held)?)
                    .map(|change| (returned, change))
            });
            let found = found.transpose()?;
            bytes +=
                found.as_ref().map_or(0, |(returned, change)| encode(returned).len() as u64 + change.bytes());
            given.push(found);
            if bytes >= MOST_BYTES_GIVEN_BACK {
                break;
            }
        }
        Ok(given)
    }

    pub(super) fn cutter(&self) -> Cutter<'_> {
        Cutter { server: &self.replica, device: &self.device().certificate }
    }

    /// `None` if it would take too long, or too much room.
    fn delta(&self, session: &Session, [old, new]: [Version; 2], effort: Effort) -> Result<Option<Load>> {
        let (deltas, ends) =
            (&self.state.serving.deltas, [old, new].map(|version| stamp_of(&version.roots())));
        let made = deltas.lock().get(&ends).cloned();
        if let Some(made) = made.filter(|it| it.parcel().is_none_or(|parcel| self.shelf.has(parcel))) {
            return Ok(Some(made));
        }
        let edits = old.contents.diff(session, new.contents, KeyRange::ALL);
        if edits.process_results(|mut edits| edits.nth(MOST_EDITS_IN_A_DELTA))?.is_some() {
            return Ok(None);
        }
        let delta = match Load::pack(self, slice_blocks(session, [old, new], effort)) {
            Err(error) if error.is_full_disk() => return Ok(None),
            packed => packed?,
        };
        let mut deltas = deltas.lock();
        if deltas.len() >= MOST_DELTAS_KEPT {
            deltas.clear();
        }
        deltas.insert(ends, delta.clone());
        Ok(Some(delta))
    }
}
