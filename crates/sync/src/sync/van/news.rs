//! What a van tells its depots and neighbours, and makes of what they say.

use std::sync::Arc;

use larch_core::replica::{Ahead, Holder, Underway};
use larch_history::CommitId;
use tokio::time::Instant;

use crate::Role;
use crate::sync::link::announce::Telling;
use crate::sync::link::peer::{Peer, PeerState, UNREACHED};
use crate::sync::van::Van;
use crate::sync::van::carriers::Neighbour;
use crate::sync::view::View;

/// A link to a peer that is passed over counts as so many, so that a way through neighbours is nearer.
const PASSED_OVER_LINKS: u8 = 5;

impl Van {
    pub(in crate::sync) fn tell_depot(&self, telling: &mut Telling) {
        name_its_own_head(telling);
        let is_resting = self.follower().is_resting();
        telling.news.is_resting =
            (std::mem::replace(&mut telling.told.is_resting, is_resting) != is_resting).then_some(is_resting);
        telling.offer_all();
        if !telling.news.offers.is_empty() {
            let mut state = telling.peer.state();
            state.taker.untaken.retain(|id| telling.view.inbox.contains_key(id));
            state.taker.untaken.extend(&telling.news.offers);
            drop(state);
            // What it took on an earlier link is offered only in case it has been restored since.
            let uploaded = self.state.uploaded.lock();
            telling.news.offers.sort_by_cached_key(|id| uploaded.has_taken(telling.peer.name(), id));
        }
        self.offer_found(telling, |_| true);
    }

    pub(in crate::sync) fn tell_van(&self, telling: &mut Telling) {
        let (van, view, distance) = (telling.peer, telling.view, self.distance());
        let through_here = if self.vitals.is_disk_down() { UNREACHED } else { distance };
        telling.news.distance =
            Some(through_here).filter(|&links| telling.told.distance.replace(links) != Some(links));
        telling.news.coming = self.untold_coming(van, distance, telling.told);
        if distance < UNREACHED
            && !van.is_brief
            && van.state().distance.is_some_and(|theirs| theirs > distance)
        {
            telling.vouchers(&self.follower().vouchers_in_hand());
        }
        // A van's first word is the one that it had stored, and its depot is about to tell it a later one.
        telling.mirrored_word(telling.told.news_sent == 0);
        telling.sought(&self.search.lock().sought);
        // Behind a lasting way to a depot, the peer hears the list as it changes, and need not store it.
        telling.sought_hops(self.is_brief || van.is_brief || distance >= UNREACHED);
        if self.is_brief || van.is_brief || van.state().distance.is_some_and(|theirs| theirs > distance) {
            telling.holds(view.heard_holds.clone());
        }
        if self.is_brief || van.is_brief {
            telling.offer_all();
        } else {
            name_its_own_head(telling);
            self.review_carriers(view, distance);
            let carriers = self.state.carriers.lock();
            telling.offer_its_own();
            telling.offer(view.inbox.keys().filter(|id| carriers.carries(van.name(), id)));
            if van.state().distance.is_some_and(|theirs| theirs < distance) {
                telling.offer(view.barred.iter());
            }
        }
        // A van that is linked to a depot is sending it the inbox already, and needs no neighbour's help.
        self.offer_found(telling, |id| distance != 1 || !view.inbox.contains_key(id));
    }

    /// Offers the commits that the peer seeks for the depots, and that are here.
    fn offer_found(
        &self,
        Telling { peer, told, news, .. }: &mut Telling,
        is_needed: impl Fn(&CommitId) -> bool,
    ) {
        let mut found = &self.search.lock().found & &peer.state().sought;
        found.retain(is_needed);
        news.offers.extend(found.difference(&told.found));
        told.found = found;
    }

    /// Notes the commits that `peer` says it has taken, and how long its mainline is.
    pub(in crate::sync) fn hear_progress(&self, peer: &Peer, taken: Vec<CommitId>) {
        self.state.carriers.lock().note_taken(peer.name(), &taken);
        for id in &taken {
            peer.state().taker.untaken.remove(id);
            self.note_taken(peer, id);
        }
        let (view, commits) = (self.view(), peer.state().commits());
        let mut heard = self.state.underway.lock();
        heard.note_mainline(Ahead { peer: peer.name().into(), commits });
        for commit in taken.into_iter().filter(|commit| view.inbox.contains_key(commit)) {
            heard.note_holder(commit, Holder { name: peer.name().into(), role: peer.certificate.role() });
            self.wake();
        }
    }

    pub(in crate::sync) fn take_underway(&self) -> Underway {
        std::mem::take(&mut *self.state.underway.lock())
    }

    /// How many links lie between this van and a depot.
    fn distance(&self) -> u8 {
        let through = |peer: &Arc<Peer>| {
            let state = peer.state();
            let link = if state.conduct.is_passed_over(Instant::now()) { PASSED_OVER_LINKS } else { 1 };
            link + if peer.is_depot() { 0 } else { distance_for_work(&state).unwrap_or(UNREACHED) }
        };
        self.peers().iter().filter(|peer| !peer.is_brief).map(through).fold(UNREACHED, u8::min)
    }

    /// A van's depots, and the vans that are nearer a depot than it is.
    pub(in crate::sync) fn upstream(&self) -> Vec<Arc<Peer>> {
        let (own, mut peers) = (self.distance(), self.peers());
        peers.retain(|peer| {
            !peer.is_brief && (peer.is_depot() || peer.state().distance.is_some_and(|links| links < own))
        });
        peers
    }

    fn review_carriers(&self, view: &View, distance: u8) {
        let (all, peers) = (self.peers(), self.linked(Role::Van));
        let vans = peers.iter().filter(|peer| !peer.is_brief).filter_map(|van| {
            let state = van.state();
            let sent = if state.conduct.cannot_store { 0 } else { van.caller.traffic().sent };
            Some(Neighbour { name: van.name(), distance: distance_for_work(&state)?, sent })
        });
        let (own, vans) = (Neighbour { name: self.replica.name(), distance, sent: 0 }, Vec::from_iter(vans));
        // A commit that a depot holds has got home. That depot may be lost, so a way to one must say so afresh.
        let is_held = |id: &CommitId| match distance {
            UNREACHED => view.heard_holds.0.iter().any(|hold| hold.commit == *id),
            _ => all.iter().any(|peer| peer.state().says_held.contains(id)),
        };
        // Nor can a neighbour do anything with one that every depot refuses.
        let is_refused = |id: &CommitId| {
            let refuses = |depot: &Peer| {
                let state = depot.state();
                state.conduct.cannot_store && state.taker.untaken.contains(id)
            };
            view.roster.depots().all(|it| all.iter().any(|peer| peer.name() == it.name() && refuses(peer)))
        };
        let inbox = view.inbox.iter().map(|(id, commit)| (*id, &*commit.author));
        // The crew's own still gets a second copy.
        let inbox =
            inbox.filter(|(id, author)| !is_held(id) && (*author == own.name || !is_refused(id))).collect();
        self.state.carriers.lock().review(Instant::now(), &own, &vans, &inbox);
    }
}

/// A neighbour that cannot store this van's work counts as further off, so that a longer way round it is taken.
fn distance_for_work(van: &PeerState) -> Option<u8> {
    let detour = if van.conduct.cannot_store { PASSED_OVER_LINKS } else { 0 };
    van.distance.map(|links| links.max(links.saturating_add(detour).min(UNREACHED - 2)))
}

/// A van says so each time that it takes a step, and need not send back the depot's word that the peer gave it.
fn name_its_own_head(Telling { peer, news, .. }: &mut Telling) {
    let named = news.head.take_if(|head| peer.state().has_lately_told(head));
    news.your_head = named.map(|head| head.name());
}
