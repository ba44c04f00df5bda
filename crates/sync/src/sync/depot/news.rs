//! What a depot tells its vans and the other depots.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use larch_core::replica::review::HeardHolds;
use larch_transfer::parcels::PIECE;
use larch_trust::Roster;

use crate::Result;
use crate::sync::depot::Depot;
use crate::sync::link::addresses::Addresses;
use crate::sync::link::announce::Telling;
use crate::sync::link::peer::Peer;

/// A van may work a step out for itself, so what is pushed must be a small part of it.
const SMALLEST_PUSHED_STEP: u64 = 16 * PIECE as u64;

impl Depot {
    pub(in crate::sync) fn tell_depot(&self, telling: &mut Telling) {
        telling.fresh_starts();
        self.tell_course(telling);
        telling.heir_lapses();
        telling.ticks();
        self.tell_of_history(telling);
        telling.offer_all();
        self.tell_addresses(telling, Addresses::new());
    }

    fn tell_of_history(&self, telling: &mut Telling) {
        let lacks = telling.view.lacks_history || self.is_passing_copy.load(Relaxed);
        telling.news.lacks_history =
            (std::mem::replace(&mut telling.told.lacks_history, lacks) != lacks).then_some(lacks);
    }

    pub(in crate::sync) fn tell_van(&self, telling: &mut Telling) {
        self.tell_of_history(telling);
        if telling.told.left_out != telling.view.left_out {
            telling.told.left_out.clone_from(&telling.view.left_out);
            telling.news.left_out = Some(telling.view.left_out.clone());
        }
        self.tell_addresses(telling, self.depot_addresses.lock().clone());
        // Only a few are told, so the commits that the van has offered come first.
        let holds = telling.view.holds.values();
        let carried = holds.clone().filter(|hold| telling.told.offers.contains(&hold.commit));
        telling.holds(HeardHolds::for_van(telling.peer.name(), carried.chain(holds)));
        telling.mirrored_word(false);
        telling.sought(&self.search.lock().sought);
        telling.vouchers(&self.streams.beyond(telling.view.published_commits()));
        // A van gets other crews' work through mainline.
        telling.offer_its_own();
        let is_behind = self.state.is_behind.load(Relaxed);
        telling.news.is_behind =
            (std::mem::replace(&mut telling.told.is_behind, is_behind) != is_behind).then_some(is_behind);
    }

    /// Wakes a depot's links to vans when there is news for all of them, and not for every commit that arrives.
    pub(in crate::sync) async fn wake_vans(&self) -> Result<()> {
        let mut last: Option<(Arc<Roster>, _)> = None;
        loop {
            let fresh = self.until(None, |view| {
                let is_behind = self.state.is_behind.load(Relaxed);
                let word = (
                    view.head,
                    view.holds.clone(),
                    is_behind,
                    view.lacks_history,
                    view.left_out.clone(),
                    self.search.lock().clone(),
                );
                let is_stale = last.as_mut().is_some_and(|(roster, old)| {
                    let earlier = std::mem::replace(roster, view.roster.clone());
                    view.roster.has_only_newcomers_since(&earlier) && *old == word
                });
                (!is_stale).then(|| (view.roster.clone(), word))
            });
            last = Some(fresh.await);
            self.peers().iter().for_each(|peer| peer.changed.notify_waiters());
        }
    }

    pub(super) async fn wake_vans_for_parts(&self) -> Infallible {
        loop {
            self.streams.grown.notified().await;
            self.peers().iter().for_each(|peer| peer.changed.notify_waiters());
        }
    }

    /// Sends the first pieces of each new step unasked, to a van that is up to date. One that is older than the link
    /// may be partly there.
    pub(in crate::sync) async fn keep_pushing(&self, van: &Peer) -> Infallible {
        let mut known = self.view().head;
        loop {
            let head =
                van.until(|| self.view().head.filter(|&head| Some(head) != known && !van.is_brief)).await;
            known = Some(head);
            if let Some(parcel) = head.claim.parcel.filter(|parcel| parcel.bytes >= SMALLEST_PUSHED_STEP)
                && head.claim.starts_at(van.state().mainline())
                && !van.state().conduct.is_resting
            {
                self.swarm.push(&van.caller, parcel);
            }
        }
    }
}
