//! One link from start to end: admitting the peer, then handling what it sends.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use larch_net::{Caller, Incoming, Link};
use larch_transfer::{PIECES, TREES};
use larch_trust::{Fact, PublicKey, Refusal, Roster};
use tokio::time::timeout;

use super::message::{CONTROL, Hello, News, Notice, PROTOCOL, Request, Welcome, tell};
use super::peer::{Peer, Told, UNREACHED};
use super::{Event, Node};
use crate::encoding::{decode, digest, encode};
use crate::history::tables;
use crate::{Error, Result};

const GREETING_DEADLINE: Duration = Duration::from_secs(60);
/// What a stranger may send before it is admitted.
const GREETING_BYTES: u64 = 64 << 10;
const MOST_OFFERS: usize = 1 << 20;

impl Node {
    /// Talks with the peer on `link` until the link closes. The error says why it did.
    pub async fn converse(&self, mut link: Link) -> Error {
        match self.greet(&mut link).await {
            Ok(peer) => self.talk(&peer, link).await,
            Err(error) => error,
        }
    }

    pub(super) async fn greet(&self, link: &mut Link) -> Result<Arc<Peer>> {
        link.caller.ration(Some(GREETING_BYTES));
        let greeted = timeout(GREETING_DEADLINE, self.exchange_hellos(link)).await;
        let greeted = greeted.unwrap_or_else(|_| Err(Error::Peer("the peer did not say who it is".into())));
        greeted.inspect_err(|error| self.explain_refusal(&link.caller, error))
    }

    fn explain_refusal(&self, caller: &Caller, error: &Error) {
        if let Error::Refused(refusal) = error {
            tell(caller, &Notice::Refused(refusal.clone()));
            self.report_failure("admitting a peer", error);
        }
    }

    async fn exchange_hellos(&self, link: &mut Link) -> Result<Arc<Peer>> {
        self.refresh().await?;
        let view = self.view();
        let identity = self.work(|node| node.replica.identity(&node.replica.session()?)).await?;
        let facts = facts_digests(&view.roster);
        let open_slot = view.branch.and_then(|branch| branch.open_slot);
        let hello = Hello { certificate: identity.certificate, facts, open_slot, is_brief: self.is_brief };
        tell(&link.caller, &Notice::Hello(PROTOCOL, encode(&hello)));

        let Hello { certificate, facts: their_facts, open_slot, is_brief } = self.hear_hello(link).await?;
        let now = self.replica.is_depot().then(|| self.replica.now());
        self.view().roster.admit(&certificate, link.peer, now)?;
        if link.peer == identity.key.public() {
            return Err(Error::Invalid("the peer is this replica itself, or a copy of it".into()));
        }
        link.caller.ration(None);

        let both_depots = self.replica.is_depot() && certificate.require_depot().is_ok();
        let has_our_facts = facts[usize::from(both_depots)] == their_facts[usize::from(both_depots)];
        let theirs = certificate.clone();
        let (renewed, twin) = self
            .write(move |node| {
                if node.view().roster.member(&theirs.key()).is_none() {
                    node.replica.learn(vec![Fact::Admitted(theirs.clone())])?;
                }
                let twin =
                    open_slot.map(|slot| tables::SLOTS.get(&node.replica.session()?, &slot)).transpose()?;
                Ok((node.replica.renew(&theirs)?, twin.flatten()))
            })
            .await?;
        if let Some(renewed) = renewed {
            tell(&link.caller, &Notice::Renewed(renewed));
        }
        let told = Told { roster: has_our_facts.then(|| view.roster.clone()), twin, ..Told::default() };
        Ok(Arc::new(Peer::new(certificate, link.caller.clone(), is_brief, told)))
    }

    async fn hear_hello(&self, link: &mut Link) -> Result<Hello> {
        // A stranger gets one try at an invitation on a link, since each takes a lock and a line in the log.
        for may_join in [true, false] {
            let Some(Incoming { body, reply, .. }) = link.incoming.recv().await else {
                return Err(closed(&link.caller));
            };
            let Some(reply) = reply.filter(|_| may_join) else { return self.read_hello(&body) };
            let Request::Join { secret } = decode(&body)? else { return Err(no_hello()) };
            let welcome = self.welcome(secret, link.peer).await?;
            if let Err(refusal) = &welcome {
                self.report(Event::Refused { reason: refusal.to_string() });
            }
            reply.send(Ok(encode(&welcome)));
        }
        Err(no_hello())
    }

    fn read_hello(&self, body: &[u8]) -> Result<Hello> {
        match decode(body)? {
            Notice::Hello(PROTOCOL, hello) => decode(&hello),
            Notice::Hello(other, _) => {
                let reason = format!(
                    "the peer speaks protocol {other} and this replica {PROTOCOL}; upgrade the older one"
                );
                self.report(Event::Refused { reason: reason.clone() });
                Err(Error::Peer(reason))
            }
            Notice::Refused(refusal) => Err(refusal.into()),
            Notice::News(_) | Notice::Renewed(_) => Err(no_hello()),
        }
    }

    async fn welcome(&self, secret: [u8; 32], key: PublicKey) -> Result<Result<Welcome, Refusal>> {
        match self.write(move |node| node.replica.redeem(&secret, key)).await {
            Ok(certificate) => {
                let facts = self.view().roster.facts().filter(|fact| fact.for_vans()).cloned().collect();
                Ok(Ok(Welcome { certificate, facts }))
            }
            Err(Error::Refused(refusal)) => Ok(Err(refusal)),
            Err(error) => Err(error),
        }
    }

    pub(super) async fn talk(&self, peer: &Arc<Peer>, mut link: Link) -> Error {
        let _present = Presence::new(self, peer);
        let Err(error) = tokio::select! { biased;
            ended = self.listen(peer, &mut link) => ended,
            ended = self.keep_announcing(peer) => ended,
            never = self.keep_pulling(peer) => match never {},
            never = self.retrying("comparing mainlines", || self.compare_mainlines(peer)) => match never {},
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

    async fn listen(&self, peer: &Arc<Peer>, link: &mut Link) -> Result<std::convert::Infallible> {
        // Notices are heard in order, while the answers under way keep running beside them.
        let (start, mut started) = tokio::sync::mpsc::unbounded_channel();
        let hearing = async {
            loop {
                let incoming = link.incoming.recv().await.ok_or_else(|| closed(&peer.caller))?;
                match (incoming.channel, &incoming.reply) {
                    (PIECES, _) => self.swarm.answer(&peer.caller, incoming).await,
                    (CONTROL, None) => self.hear(peer, decode(&incoming.body)?).await?,
                    (_, Some(_)) => drop(start.send(incoming)),
                    (_, None) => return Err(Error::Malformed("message: it is on the wrong channel".into())),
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
        if incoming.channel == TREES {
            self.trees.answer(incoming, self.replica.now()).await;
        } else if let Some(reply) = incoming.reply {
            let answer = async { self.answer(peer, decode(&incoming.body)?).await };
            reply.send(answer.await.map_err(|error: Error| error.to_string()));
        }
    }

    async fn hear(&self, peer: &Peer, notice: Notice) -> Result<()> {
        match notice {
            Notice::News(news) => self.hear_news(peer, *news).await,
            Notice::Renewed(certificate) => {
                self.write(|node| node.replica.adopt_certificate(certificate)).await
            }
            Notice::Refused(refusal) => Err(refusal.into()),
            Notice::Hello(..) => Err(Error::Malformed("message: a second greeting".into())),
        }
    }

    async fn hear_news(&self, peer: &Peer, news: News) -> Result<()> {
        let News { facts, head, has_parcel, offers, distance, mirrored, twin, policy } = news;
        if !facts.is_empty() {
            self.write(|node| node.replica.learn(facts)).await?;
        }
        let roster = self.view().roster.clone();
        roster.standing(&peer.certificate)?;
        if let Some(policy) = policy.filter(|&policy| peer.is_depot() && policy > self.view().policy) {
            self.write(move |node| node.replica.update_policy(|old| old.max(policy))).await?;
        }
        // A van may still carry the word of a depot that has since been retired. That is ignored.
        let head = head.filter(|head| match head.check(&roster) {
            Ok(()) => true,
            Err(refusal) => {
                self.report(Event::Refused { reason: format!("{}'s mainline: {refusal}", peer.name()) });
                false
            }
        });
        let twin = twin.filter(|_| !self.replica.is_depot());
        let backlog = self.update_peer(peer, |state| {
            state.news_heard += 1;
            if head.is_some() {
                (state.head, state.has_parcel, state.out_of_reach) = (head, has_parcel, None);
            }
            state.distance = distance.map(|links| links.clamp(1, UNREACHED)).or(state.distance);
            state.mirrored = mirrored.filter(|_| peer.is_depot()).or(state.mirrored);
            state.twin = twin.or(state.twin);
            state.wanted.extend(offers.iter().chain(&twin));
            state.wanted.len()
        });
        if backlog > MOST_OFFERS {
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
        node.peers.lock().push(peer.clone());
        node.report(Event::Connected { peer: peer.name().into() });
        Presence(node, peer)
    }
}

impl Drop for Presence<'_> {
    fn drop(&mut self) {
        self.0.sight(self.1);
        self.0.peers.lock().retain(|other| !Arc::ptr_eq(other, self.1));
        self.0.update_peer(self.1, |_| ());
    }
}

fn no_hello() -> Error {
    Error::Malformed("message: it came before a greeting".into())
}

fn closed(caller: &Caller) -> Error {
    larch_net::Error::Closed(caller.close_reason().unwrap_or_default()).into()
}

fn facts_digests(roster: &Roster) -> [[u8; 16]; 2] {
    [false, true].map(|all| {
        let ids: Vec<_> = roster.facts().filter(|fact| all || fact.for_vans()).map(Fact::id).collect();
        digest("larch facts", &ids).0.first_chunk().copied().unwrap_or_default()
    })
}
