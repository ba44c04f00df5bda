//! A full replica's end of its link to a device.

mod cutting;
mod feeds;
mod given;
mod inquiries;
mod ledgers;
mod mending;
mod names;
mod outlook;
mod pushing;
mod range_index;
mod taking;
mod touching;
mod turns;
mod watching;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use larch_core::replica::coverage::{Fate, Pin, next_part};
use larch_core::replica::current;
use larch_history::{CommitId, MainlineId, coverage_of};
use larch_net::{BACKGROUND, Incoming, Link};
use larch_records::encoding::{decode, encode};
use larch_store::Session;
use larch_transfer::{PIECES, Swarm, TREES, TreeServer};
use larch_tree::Hash;
use larch_trust::Refusal;
use serde::Serialize;
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;
use tracing_mutex::parkinglot::Mutex;

use self::cutting::{Deltas, Place};
use self::feeds::{FeedId, Feeds};
use self::inquiries::Inquiries;
use self::mending::MadeAgain;
use self::names::SliceNames;
use self::outlook::Outlook;
use self::turns::CommitLocks;
use super::message::{Ask, Call, Held, SliceName};
use super::{DEVICE_BEATS_EVERY, SERVER_BEATS_EVERY};
use crate::exchange::slices::RecentCommits;
use crate::sync::link::conversation::closed;
use crate::sync::link::message::{CONTROL, Notice, Request};
use crate::sync::link::peer::Peer;
use crate::sync::role::NodeWith;
use crate::sync::{Event, Node};
use crate::tables::LEDGERS;
use crate::{Access, Error, Result};

const SERVING: &str = "serving a device";

/// What a node's links to devices share.
pub struct Serving {
    linked: Mutex<Vec<Arc<Peer>>>,
    has_link: Notify,
    deltas: Deltas,
    feeds: Mutex<Feeds<Arc<Hosted>>>,
    /// A device that has news waiting has become ready for it.
    readied: Notify,
    recent: RecentCommits,
    fetching: CommitLocks,
    /// For the trees of ledgers, and for their fates.
    ledger_fetches: Inquiries,
    ledger_fates: Inquiries,
    outlook: Mutex<Outlook>,
    /// Thousands of devices want slices at once. They queue here, so that commits and vans need not queue behind them.
    cutters: Arc<Semaphore>,
    /// The same for pushes, which are small, and so do not queue behind those.
    pushers: Semaphore,
}

impl Default for Serving {
    fn default() -> Serving {
        let cores = larch_net::cores();
        let (linked, has_link, deltas, feeds, readied, recent, fetching, outlook) = Default::default();
        let [cutters, pushers] = [cores - cores / 4, cores.div_ceil(2)].map(Semaphore::new);
        Serving {
            linked,
            has_link,
            deltas,
            feeds,
            readied,
            recent,
            fetching,
            ledger_fetches: Inquiries::default(),
            ledger_fates: Inquiries::default(),
            outlook,
            cutters: cutters.into(),
            pushers,
        }
    }
}

/// A node, as the server of all its devices.
type Server = NodeWith<Serving>;
/// A node, as the server of one device.
type Host = NodeWith<Hosted>;

struct Hosted {
    serving: Arc<Serving>,
    device: Arc<Peer>,
    /// Serves the slices that are pinned or made again for this device, and no other tree.
    trees: TreeServer,
    made_again: Arc<MadeAgain>,
    /// Apart from the node's own, which would tell the device of other parcels.
    swarm: OnceLock<Swarm>,
    feed: FeedId,
    /// Held while a slice is cut and pinned for it, in a round or for a push.
    cutting: Arc<tokio::sync::Mutex<()>>,
    /// The commits that it has listed or delivered, and has not been told to have merged.
    unmerged: Mutex<BTreeSet<CommitId>>,
    /// After a round that brought it no slice: any mainline but this may be one that it can take.
    left_behind_at: Mutex<Option<MainlineId>>,
    /// The first ledger that a commit of the device's waits for, and that of its mainline, each as it last stood.
    awaited: Mutex<[Option<(Hash, Fate)>; 2]>,
    named: SliceNames,
    last_sliced: Mutex<Option<Instant>>,
    /// When it was last given a mainline without this depot's saves, though it wanted the newest.
    left_saves_out: Mutex<Option<Instant>>,
    /// Its place in the queue for a slice, between being told that the server is busy and asking again.
    place: Mutex<Option<Place>>,
}

/// Lists a device for as long as its link lasts, however that ends.
struct Presence<'a>(&'a Host);

impl Drop for Presence<'_> {
    fn drop(&mut self) {
        let Hosted { serving, device, feed, .. } = &*self.0.state;
        serving.feeds.lock().close(*feed);
        self.0.sight_leaving(device);
        serving.linked.lock().retain(|other| !Arc::ptr_eq(other, device));
    }
}

impl Serving {
    pub fn linked(&self) -> Vec<Arc<Peer>> {
        let level = Vec::from_iter(self.feeds.lock().level().map(|(it, at)| (it.device.clone(), at)));
        level.into_iter().for_each(|(device, at)| device.state().sliced_at = Some(at));
        self.linked.lock().clone()
    }

    /// A serving node's own part.
    pub async fn run(self: &Arc<Self>, node: &Node) -> Infallible {
        let server = node.with(self.clone());
        tokio::select! { biased;
            never = server.keep_pushing() => never,
            never = server.keep_links_informed() => never,
        }
    }

    /// Serves `device` until its link closes. The error says why it did.
    pub async fn talk(self: &Arc<Self>, node: &Node, device: &Arc<Peer>, link: &mut Link) -> Error {
        let (key, is_limited) = (device.certificate.key(), device.is_limited());
        let made_again = Arc::new(MadeAgain::default());
        let to_mend_from = made_again.clone();
        let find = move |session: &Session, root| {
            if let Some(kept) = LEDGERS.get(session, &root).ok()?.filter(|_| !is_limited) {
                return Some(kept.ledger.0);
            }
            let pin = Pin::read(session, key).ok()?;
            let mut pinned = pin.slices.iter().flat_map(|slice| slice.trees.version.trees());
            pinned.find(|tree| tree.hash() == root).or_else(|| to_mend_from.tree_for(root))
        };
        let feed = self.feeds.lock().next_id();
        let host = node.with(Arc::new(Hosted {
            serving: self.clone(),
            device: device.clone(),
            trees: node.trees.only(Arc::new(find), !is_limited),
            made_again,
            swarm: OnceLock::new(),
            awaited: Mutex::default(),
            named: SliceNames::default(),
            feed,
            cutting: Arc::default(),
            unmerged: Mutex::default(),
            left_behind_at: Mutex::default(),
            last_sliced: Mutex::default(),
            left_saves_out: Mutex::default(),
            place: Mutex::default(),
        }));
        if !device.is_brief && !node.is_brief {
            device.caller.expect_beats_every(DEVICE_BEATS_EVERY);
            device.caller.beat_every(SERVER_BEATS_EVERY);
            let view = node.view();
            self.feeds.lock().open(feed, device.name(), host.state.clone(), (view.mainline, view.commits));
        }
        self.linked.lock().push(device.clone());
        self.has_link.notify_one();
        let _present = Presence(&host);
        node.report(Event::Connected { peer: device.name().into() });
        let Err(error) = tokio::select! {
            biased;
            ended = host.keep_watching() => ended,
            ended = host.keep_answering(link) => ended,
        };
        error
    }
}

impl Host {
    fn device(&self) -> &Peer {
        &self.state.device
    }

    fn own_swarm(&self) -> &Swarm {
        self.state.swarm.get_or_init(|| {
            let swarm = Swarm::new(self.shelf.clone(), 0);
            swarm.add_peer(self.device().name(), false, self.device().caller.clone());
            swarm
        })
    }

    async fn keep_answering(&self, link: &mut Link) -> Result<Infallible> {
        let (device, (start, mut started)) = (self.device(), tokio::sync::mpsc::unbounded_channel());
        let hearing = async {
            let mut desk = self.porter().desk(&self.state.device);
            loop {
                let incoming = link.incoming.recv().await.ok_or_else(|| closed(&device.caller))?;
                self.view().roster.standing(&device.certificate)?;
                match (incoming.channel, &incoming.reply) {
                    (PIECES, _) => self.own_swarm().answer(&device.caller, incoming).await,
                    (BACKGROUND, _) => desk.hand(incoming),
                    (CONTROL, None) => match decode(&incoming.body)? {
                        Notice::Ready(holds) => self.hear_ready(holds),
                        notice => self.hear(device, notice).await?,
                    },
                    _ => drop(start.send(incoming)),
                }
            }
        };
        let answering = async {
            let mut answers = FuturesUnordered::new();
            loop {
                tokio::select! {
                    biased;
                    Some(()) = answers.next() => {}
                    Some(incoming) = started.recv() => answers.push(self.reply_to(incoming)),
                }
            }
        };
        tokio::select! { biased; ended = hearing => ended, ended = answering => ended }
    }

    fn hear_ready(&self, holds: SliceName) {
        let (mut feeds, feed) = (self.state.serving.feeds.lock(), self.state.feed);
        if feeds.note_ready(feed, holds) {
            self.state.serving.readied.notify_one();
        }
        // A device may decline a van's slice, and then take a later one that has nothing more in its ranges.
        if let Some(given) = feeds.given(feed) {
            let declined = (given.name() != holds).then_some(given.slice.of.id);
            *self.state.left_behind_at.lock() = declined;
            if declined.is_some() {
                self.device().changed.notify_waiters();
            }
        }
    }

    async fn reply_to(&self, incoming: Incoming) {
        if incoming.channel == TREES {
            self.state.trees.answer(self.device().name(), incoming, self.replica.now()).await;
        } else if let Some(reply) = incoming.reply {
            let _waiting = self.vitals.begin_call();
            reply.send(self.answer_call(&incoming.body).await.map_err(|error| {
                let reason = error.to_string();
                if error.is_own_fault() {
                    self.note_failure(SERVING, error);
                }
                reason
            }));
            if self.has_anything_pending() {
                self.device().changed.notify_waiters();
            }
        }
    }

    async fn slice_named(&self, name: SliceName) -> Result<Option<Held>> {
        if let Some(known) = self.state.named.find(name) {
            return Ok(Some(known));
        }
        let held = self.look_up(move |host| host.cutter().pinned_as(&host.replica.session()?, name)).await?;
        held.iter().for_each(|held| self.state.named.note(held.clone()));
        Ok(held)
    }

    async fn answer_call(&self, body: &[u8]) -> Result<Bytes> {
        if Call::unknown_in(body).is_some() {
            let request = decode(body);
            match &request {
                Ok(Request::History { key, .. } | Request::Write { key, .. }) => {
                    Access::require_readable(&self.device().certificate, &coverage_of([key]))?
                }
                Ok(Request::Receipt { .. }) => {}
                _ => return Err(Error::Invalid("this replica answers no such request from a device".into())),
            }
            return self.answer(self.device(), request?).await;
        }
        let call: Call = decode(body)?;
        let held = match call.slice_named() {
            Some(name) => match self.slice_named(name).await? {
                None => return Ok(Bytes::new()),
                known => known,
            },
            None => None,
        };
        match call {
            Call::Holds { held } => {
                self.state.named.note(held);
                sendable(Ok(()))
            }
            Call::Offer { commits, if_sought, has_more, .. } => {
                sendable(self.hear_offer(held, commits, if_sought, has_more).await)
            }
            Call::Deliver { commits, .. } => sendable(self.take_all(held, commits).await),
            Call::NextPart { .. } | Call::HasLedger { .. } if self.device().is_limited() => {
                Err(Refusal::OutsideRanges { name: self.device().name().into() }.into())
            }
            Call::NextPart { held } => sendable(
                self.work(move |host| {
                    let session = host.replica.session()?;
                    next_part(&session, current(&session)?.mainline.version.contents, &held)
                })
                .await,
            ),
            Call::HasLedger { root } => sendable(self.find_ledger(root).await.map(|found| found.is_some())),
            Call::Covers { ledger } => sendable(self.look_up(move |host| host.covers(ledger)).await),
            Call::TakeBack { commits, after } => {
                sendable(self.work(move |host| host.give_back(commits, after)).await)
            }
            Call::HasParcel { parcel } => {
                sendable(Ok(self.look_up(move |host| host.shelf.has(parcel)).await))
            }
            Call::Mend { held } => sendable(self.make_again(held).await),
            Call::Slice { ask, .. } => sendable(self.slice_for(Ask { held, ..*ask }).await),
        }
    }
}

/// A refusal travels as what it is, and any other failure as text.
fn sendable(answer: Result<impl Serialize>) -> Result<Bytes> {
    Ok(encode(&match answer {
        Err(Error::Refused(refusal)) => Err::<_, Refusal>(refusal),
        answer => Ok(answer?),
    }))
}
