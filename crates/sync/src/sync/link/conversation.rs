//! Handling what an admitted peer sends, until its link closes.

use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use larch_core::replica::members::hold::held_off_by;
use larch_net::{BACKGROUND, Caller, Incoming, Link};
use larch_records::encoding::decode;
use larch_transfer::{PIECES, TREES};
use larch_trust::Fact;
use tokio::time::Instant;

use crate::sync::commits::missing::MOST_SOUGHT;
use crate::sync::link::message::{COMMITS, CONTROL, News, Notice, Request};
use crate::sync::link::peer::{Peer, UNREACHED};
use crate::sync::role::{Acting, Tie};
use crate::sync::waiting::answers::unless_unsent;
use crate::sync::{Event, Node};
use crate::{Error, Result};

const MOST_OFFERS: usize = 1 << 20;

impl Node {
    /// Talks with the peer on `link` until the link closes. The error says why it did.
    pub async fn converse(&self, mut link: Link) -> Error {
        match self.greet(&mut link).await {
            Ok(peer) => self.talk(&peer, link).await,
            Err(error) => error,
        }
    }

    pub(in crate::sync) async fn talk(&self, peer: &Arc<Peer>, mut link: Link) -> Error {
        // Boxed, or each caller up to the top would hold a copy of this large future on its stack.
        let talking = match peer.is_device() {
            true => self.slicing.serving.talk(self, peer, &mut link).boxed(),
            false => self.talk_in_role(peer, &mut link).boxed(),
        };
        let error = tokio::select! { biased;
            error = talking => error,
            never = self.porter().attend(peer).boxed() => match never {},
        };
        self.explain_refusal(&peer.caller, &error);
        let larch_net::Traffic { sent, received } = peer.caller.traffic();
        self.report(Event::Disconnected {
            peer: peer.name().into(),
            reason: error.to_string(),
            sent,
            received,
        });
        error
    }

    async fn talk_in_role(&self, peer: &Arc<Peer>, link: &mut Link) -> Error {
        let _present = Presence::new(self, peer);
        let in_role = async {
            if let Some(device) = self.as_device_to(peer) {
                return Box::pin(device.attend(peer)).await;
            }
            match self.tie_to(peer) {
                Tie::VanToDepot(van) if !self.is_brief => van.attend(peer).await,
                Tie::VanToDepot(_) | Tie::VanToVan(_) => std::future::pending().await,
                Tie::DepotToVan(depot) => depot.keep_pushing(peer).await,
                Tie::DepotToDepot(depot) => tokio::select! { biased;
                    never = depot.keep_comparing_with(peer) => never,
                    never = depot.watch_depot(peer) => never,
                    never = self.keep_handing_over_ledgers(peer) => never,
                },
            }
        };
        // The peer's one-off sync cannot end before the first news, and so not before these questions.
        let announcing = async {
            self.seek_ledgers(peer).await;
            self.keep_announcing(peer).await
        };
        let mut listening = std::pin::pin!(self.listen(peer, link));
        let Err(error) = tokio::select! { biased;
            ended = &mut listening => ended,
            never = in_role => match never {},
            ended = announcing => ended,
            ended = self.keep_swapping_newcomers(peer) => ended,
            never = self.keep_seeking_ledgers(peer) => match never {},
            never = self.keep_pulling(peer) => match never {},
            ended = self.keep_asking_for_offers(peer) => ended,
            never = self.retrying("fetching a commit", || self.pull_once_accepted(peer)) => match never {},
            overdue = peer.until_overdue() => {
                self.report_failure("waiting for a peer", &overdue);
                Err(overdue)
            }
        };
        // Otherwise the calls that are being answered would each be refused first, with no reason.
        if let Error::Refused(refusal) = &error {
            super::message::tell(&peer.caller, &Notice::Refused(refusal.clone()));
            peer.caller.close();
        }
        error
    }

    async fn listen(&self, peer: &Arc<Peer>, link: &mut Link) -> Result<std::convert::Infallible> {
        // Notices are heard in order, while the answers under way keep running beside them.
        let (start, mut started) = tokio::sync::mpsc::unbounded_channel();
        let hearing = async {
            let mut desk = self.porter().desk(peer);
            loop {
                let incoming = link.incoming.recv().await.ok_or_else(|| closed(&peer.caller))?;
                if let Tie::VanToDepot(van) = self.tie_to(peer) {
                    van.note_call(peer, &incoming);
                }
                match (incoming.channel, &incoming.reply) {
                    (PIECES, _) => self.swarm.answer(&peer.caller, incoming).await,
                    (BACKGROUND, _) => desk.hand(incoming),
                    (CONTROL, None) => self.hear(peer, decode(&incoming.body)?).await?,
                    (_, Some(_)) => drop(start.send(incoming)),
                    (_, None) => {}
                }
            }
        };
        let answering = async {
            let mut answers = FuturesUnordered::new();
            loop {
                tokio::select! { biased;
                    Some(()) = answers.next() => {}
                    Some(incoming) = started.recv() => answers.push(self.dispatch(peer, incoming)),
                }
            }
        };
        tokio::select! { biased; ended = hearing => ended, ended = answering => ended }
    }

    async fn dispatch(&self, peer: &Arc<Peer>, incoming: Incoming) {
        let _answering = peer.begin_answer();
        if incoming.channel == TREES {
            self.trees.answer(peer.name(), incoming, self.replica.now()).await;
        } else if let Some(reply) = incoming.reply {
            let refuse =
                |what| Err(format!("{what} is not supported by Larch {}", env!("CARGO_PKG_VERSION")));
            reply.send(match (incoming.channel, Request::unknown_in(&incoming.body)) {
                (CONTROL | COMMITS, None) => self.answer_despite_disk(peer, &incoming.body).await,
                (CONTROL | COMMITS, Some(number)) => refuse(format!("request {number}")),
                (channel, _) => refuse(format!("channel {channel}")),
            });
        }
    }

    pub(in crate::sync) async fn hear(&self, peer: &Peer, notice: Notice) -> Result<()> {
        match notice {
            Notice::News(news) => self.hear_news(peer, *news).await,
            Notice::Newcomers(admissions) => self.hear_newcomers(peer, admissions).await,
            Notice::Renewed(certificate) => {
                self.write(|node| node.replica.adopt_certificate(certificate)).await
            }
            Notice::Refused(refusal) => Err(self.hear_refusal(&peer.certificate, refusal).await),
            Notice::Paused => Err(Error::PeerPaused),
            Notice::HeldOff => Err(held_off_by(peer.name())),
            Notice::KeyRetired => {
                self.hear_of_retirement().await;
                Ok(())
            }
            Notice::Push(push) if peer.is_depot() && self.as_device_to(peer).is_some() => {
                self.update_peer(peer, |state| state.pushed = Some(push));
                Ok(())
            }
            Notice::Push(_) | Notice::Ready(_) | Notice::Unknown => Ok(()),
            Notice::Hello(..) | Notice::Ruling(_) | Notice::Outline(_) | Notice::Facts { .. } => {
                Err(Error::Malformed("message: a second greeting".into()))
            }
        }
    }

    pub(in crate::sync) async fn hear_news(&self, peer: &Peer, news: News) -> Result<()> {
        peer.state().conduct.hear(&news, Instant::now());
        let News {
            mut facts,
            head,
            has_parcel,
            mut offers,
            large_offers,
            has_more_offers,
            taken,
            distance,
            mirrored_word,
            fresh_starts,
            holds,
            keepsake,
            sought,
            is_behind: _,
            lacks_history,
            left_out,
            fitness: _,
            ticked_to: _,
            is_busy: _,
            is_resting: _,
            cannot_store: _,
            sought_hops,
            intents,
            bearing,
            coming,
            vouchers,
            your_head,
            addresses,
            has_slice_news,
            head_age,
            heir_lapses,
        } = news;
        // Before its head, so that no mainline of its counts as a copy.
        if let Some(lacks) = lacks_history {
            self.update_peer(peer, |state| state.lacks_history = lacks);
        }
        if let Some(left_out) = left_out {
            self.update_peer(peer, |state| state.left_out = left_out);
        }
        // If that is forgotten, the van is many steps behind, and will soon tell of another.
        let head = head.or_else(|| peer.told.lock().head_named(your_head?));
        // After its facts, so that a van which replaces a revoked one is not taken for that one's heir.
        if self.replica.duties().judges_members
            && self.view().roster.member(&peer.certificate.key()).is_none()
        {
            facts.push(Fact::Admitted(peer.certificate.clone()));
        }
        self.hear_facts(peer, facts).await?;
        let roster = self.view().roster.clone();
        roster.standing(&peer.certificate)?;
        // A restored depot rejoins the fleet only by a link that has its facts.
        let is_first = peer.state().news_heard == 0;
        if is_first && !peer.told.lock().facts.are_withheld {
            let by = peer.certificate.clone();
            self.work(move |node| node.replica.note_admission(&by)).await?;
        }
        self.hear_review(peer, fresh_starts, holds).await?;
        // A van may still carry the word of a depot that has since been retired. That is ignored.
        let head = head.filter(|head| match head.check(&roster) {
            Ok(()) => true,
            Err(refusal) => {
                self.report(Event::Refused { reason: format!("{}'s mainline: {refusal}", peer.name()) });
                false
            }
        });
        if let Acting::Depot(depot) = self.acting() {
            depot.hear_heir_lapses(peer, heir_lapses).await?;
            if let Some(head) = head {
                depot.look_for_lost_dates(peer, head, head_age).await?;
            }
        }
        if let Some(keepsake) = keepsake.filter(|_| peer.is_depot()) {
            let depot = peer.certificate.key();
            // A full disk must not end the link.
            let kept = self.work(move |node| node.replica.keep_for(depot, keepsake)).await;
            _ = kept.inspect_err(|error| self.replica.carry_on_after("storing a depot's keepsake", error));
        }
        self.hear_addresses(peer, addresses).await;
        let (tie, page) = (self.tie_to(peer), offers.len());
        match &tie {
            // A depot's clone takes mainline first. A bulk commit would otherwise bring the same trees again.
            Tie::DepotToDepot(_) | Tie::DepotToVan(_) if self.view().branch.is_none() => offers.clear(),
            Tie::DepotToDepot(depot) => depot.hear_course(peer, (bearing, intents), head),
            Tie::VanToVan(van) => van.hear_coming(peer, coming),
            Tie::DepotToVan(_) | Tie::VanToDepot(_) => {}
        }
        // A depot need not offer them back. A van does, to hear that they are taken.
        if self.replica.duties().merges {
            peer.told.lock().offers.extend(&offers);
        }
        let backlog = self.update_peer(peer, |state| {
            state.news_heard += 1;
            state.has_slice_news |= has_slice_news;
            if let Some(head) = head {
                state.hear_head(head, has_parcel);
            }
            state.distance = distance.map(|links| links.clamp(1, UNREACHED)).or(state.distance);
            state.mirrored = mirrored_word.or(state.mirrored);
            if let Some(sought) = sought {
                state.sought = sought.into_iter().take(MOST_SOUGHT).collect();
            }
            if let Some(hops) = sought_hops {
                state.sought_hops = hops.into_iter().take(MOST_SOUGHT).collect();
            }
            state.more_offers.hear(page, has_more_offers);
            state.wanted.add(&offers);
            state.wanted.add_alone(large_offers.iter().filter_map(|&at| offers.get(at)));
            state.wanted.len()
        });
        let most_offers = match tie {
            Tie::VanToDepot(van) | Tie::VanToVan(van) => {
                van.hear_progress(peer, taken);
                van.hear_vouchers(peer, vouchers);
                MOST_OFFERS
            }
            Tie::DepotToVan(depot) => {
                depot.sight_offers(peer, &offers);
                MOST_OFFERS
            }
            Tie::DepotToDepot(depot) => {
                depot.sight_offers(peer, &offers);
                // All of history may be wanted, by a clone or by a depot that is far behind.
                usize::MAX
            }
        };
        // It may hang up before the next time that such things are stored.
        if peer.is_brief && peer.is_depot() {
            self.store_underway().await;
        }
        if backlog > most_offers {
            Err(Error::Peer(format!("{} offered too many commits", peer.name())))
        } else {
            Ok(())
        }
    }
}

/// Lists a peer for as long as its conversation lasts, however that ends.
struct Presence<'a>(&'a Node, &'a Arc<Peer>);

impl<'a> Presence<'a> {
    fn new(node: &'a Node, peer: &'a Arc<Peer>) -> Presence<'a> {
        node.swarm.add_peer(peer.name(), peer.is_depot(), peer.caller.clone());
        if let Acting::Van(van) = node.acting() {
            van.note_earlier_uploads(peer);
            van.take_over_wait(peer);
        }
        node.list_peer(peer);
        node.apply_link_settings(peer);
        node.report(Event::Connected { peer: peer.name().into() });
        Presence(node, peer)
    }
}

impl Drop for Presence<'_> {
    fn drop(&mut self) {
        self.0.sight_leaving(self.1);
        self.0.peers.lock().retain(|other| !Arc::ptr_eq(other, self.1));
        self.0.update_peer(self.1, |_| ());
    }
}

/// The next message of a greeting, after any notices of a later release.
pub async fn next_known(link: &mut Link) -> Result<Incoming> {
    loop {
        let hearing = async { link.incoming.recv().await.ok_or_else(|| closed(&link.caller)) };
        let incoming = unless_unsent(&link.caller, hearing).await?;
        let is_unknown =
            || incoming.channel != CONTROL || matches!(decode(&incoming.body), Ok(Notice::Unknown));
        if incoming.reply.is_some() || !is_unknown() {
            return Ok(incoming);
        }
    }
}

pub fn closed(caller: &Caller) -> Error {
    larch_net::Error::Closed(caller.close_reason().unwrap_or_default()).into()
}
