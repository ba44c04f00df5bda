//! Opening a link to one of several alternatives, such as a member's depots.
//!
//! An address that is silent or refuses never holds up the others for long. But depots that are all slow to answer must
//! not be dialled harder, so the waits grow, and one greeting runs at a time unless it drags on.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use larch_net::Link;
use larch_transfer::parcels::PIECE;
use tokio::time::{Instant, sleep_until};

use crate::sync::Node;
use crate::sync::link::breaks::Breaks;
use crate::sync::link::choosing::{Ended, Next, Stay};
use crate::sync::link::peer::Peer;
use crate::sync::link::rests::Rests;
use crate::{Error, Result};

const FIRST_REDIAL: Duration = Duration::from_millis(200);
/// A van should notice within seconds that its depot is in reach, and a failed dial costs little.
const LAST_REDIAL: Duration = Duration::from_secs(3);
/// Three round trips of the longest path.
const DIAL_NEXT_AFTER: Duration = Duration::from_secs(2);
/// So many addresses may be those of one lost region. Beyond them the wait doubles with each.
const MAY_BE_LOST: u32 = 3;
const SHORTEST_WAIT: Duration = Duration::from_millis(500);
/// This doubles with each greeting under way, so a crowd adds little to depots that are all busy.
const GREET_NEXT_AFTER: Duration = Duration::from_secs(4);
/// When a radio comes up all dials get through at once, and the preferred one should win.
const PRECEDENCE: Duration = Duration::from_secs(1);
/// If nobody answers for this long, the fault was probably at this end.
const OUTAGE: Duration = Duration::from_secs(2);
/// The depot where work moved then has time for its dial to be repeated.
const AFTER_OUTAGE: Duration = Duration::from_millis(2250);
/// A path that drops large packets would stall the other alternatives too. So a link that stalls is dialled again, with
/// smaller packets, this many times before the next has its turn.
const SMALLER_SIZES: u32 = 2;

/// The peers of which a replica wants a link to any one.
pub(in crate::sync) trait Alternatives {
    type Address: Clone + Ord + std::hash::Hash;

    /// The preferred first. It may change at any time.
    fn list(&self) -> Vec<Self::Address>;
    async fn dial(&self, address: Self::Address) -> Result<Link>;
    /// Whether a van at that address is only a last resort.
    fn prefers_a_depot_to(&self, _: &Self::Address) -> bool {
        false
    }
    /// The last word on a peer that has been admitted to the fleet.
    async fn accept(&self, _: &Self::Address, _: &Peer) -> Result<()> {
        Ok(())
    }
    /// Told of each try, with the error if it opened no link.
    fn note(&self, _: &Self::Address, _failure: Option<&Error>) {}
    /// What an earlier process was told to remember.
    fn silent(&self) -> BTreeSet<Self::Address> {
        BTreeSet::new()
    }
    async fn remember_silent(&self, _: BTreeSet<Self::Address>) {}
}

struct Numbered<D>(usize, D);

impl<F: Future<Output = Result<Link>>, D: Fn(usize) -> F> Alternatives for Numbered<D> {
    type Address = usize;

    fn list(&self) -> Vec<usize> {
        (0..self.0).collect()
    }

    async fn dial(&self, number: usize) -> Result<Link> {
        self.1(number).await
    }
}

/// An admitted peer, and where it was found.
pub(super) struct Opened<Address> {
    pub address: Address,
    pub peer: Arc<Peer>,
    pub link: Link,
}

/// Some alternatives, and what has been learned by dialling them.
pub(super) struct Dialling<'a, A: Alternatives> {
    node: &'a Node,
    pub alternatives: &'a A,
    rests: Rests<A::Address>,
    /// Those that left their last dial unanswered while another answered. Nothing waits for them.
    silent: BTreeSet<A::Address>,
    /// Where work last moved, for as long as that peer is worth going back to. It comes first in every sweep.
    pub home: Option<A::Address>,
    pub breaks: Breaks<A::Address>,
    /// While it replaces a link that has gone silent: that link's round trip. Others nearby may be lost too.
    pub lost_round_trip: Option<Duration>,
    /// The wait between two sweeps over all the alternatives.
    pause: Duration,
}

/// How far the try of one address has come.
enum Stage {
    Dialling,
    Answered(Link, Instant),
    Greeting(Instant),
}

impl Node {
    /// Stays linked to one of `count` alternatives, which `dial` reaches by number. Earlier ones are preferred.
    /// A van or a device that is kept waiting tries another beside its own, and keeps the better.
    pub async fn keep_linked<F>(&self, count: usize, dial: impl Fn(usize) -> F) -> Infallible
    where
        F: Future<Output = Result<Link>>,
    {
        self.keep_linked_among(&Numbered(count, dial)).await
    }

    pub(in crate::sync) async fn keep_linked_among(&self, alternatives: &impl Alternatives) -> Infallible {
        let (rests, silent) = (Rests::default(), alternatives.silent());
        let (home, breaks, lost_round_trip, pause) = (None, Breaks::default(), None, FIRST_REDIAL);
        let mut dialling =
            Dialling { node: self, alternatives, rests, silent, home, breaks, lost_round_trip, pause };
        let (mut first_sweep, mut stalls, mut stay) = (alternatives.list(), 0, Stay::new());
        loop {
            let opened = dialling.open_any(first_sweep, None).await;
            let Ended { address: last, peer, error, next, carried } =
                self.talk_with_best(opened, &mut dialling, &mut stay).await;
            tracing::debug!(%error, "link ended");
            dialling.rests.note(last.clone(), Instant::now(), self.jitter(), &error, None);
            stalls = if peer.caller.has_stalled() && stalls < SMALLER_SIZES { stalls + 1 } else { 0 };
            if carried > 0 || peer.since.elapsed() > FIRST_REDIAL {
                dialling.pause = FIRST_REDIAL;
            }
            dialling.home = if let Next::At(home) = &next { Some(home.clone()) } else { None };
            let first = dialling.home.as_ref().unwrap_or(&last);
            let onward = alternatives.list().into_iter().skip_while(|address| address != first);
            first_sweep = match next {
                Next::At(_) if carried >= PIECE as u64 => onward.collect(),
                _ if stalls > 0 => onward.collect(),
                // The pause before a whole sweep keeps links that fail at once from making a busy loop.
                Next::At(_) | Next::Preferred => Vec::new(),
                Next::Onward => onward.skip(1).collect(),
            };
        }
    }

    /// About 1. It keeps a fleet that lost its depot at one instant from acting in step.
    pub(super) fn jitter(&self) -> f64 {
        0.5 + f64::from((self.replica.environment().random)()[0]) / 256.0
    }
}

impl<A: Alternatives> Dialling<'_, A> {
    /// Tries `first_sweep` in order, and then all the alternatives again and again, until one admits this replica.
    pub async fn open_any(
        &mut self,
        first_sweep: Vec<A::Address>,
        except: Option<&A::Address>,
    ) -> Opened<A::Address> {
        let (node, alternatives, jitter) = (self.node, self.alternatives, self.node.jitter());
        let (mut dials, mut greetings) = (FuturesUnordered::new(), FuturesUnordered::new());
        // In the order of preference, which for the first sweep is its own.
        let (mut order, mut stages) = (first_sweep, BTreeMap::<A::Address, Stage>::new());
        let mut swept = BTreeSet::from_iter(alternatives.list().into_iter().filter(|it| !order.contains(it)));
        let (began, mut has_greeted, mut may_retry_home) = (Instant::now(), false, true);
        let (mut dial_at, mut sweep_at) = (began, None);
        loop {
            let now = Instant::now();
            if sweep_at.take_if(|at| *at <= now).is_some() {
                let home = self.home.clone().filter(|home| alternatives.list().contains(home));
                (order, swept) = (Vec::from_iter(home), BTreeSet::new());
            }
            // A name's first lookup adds alternatives, while its first address may be keeping us waiting.
            order.extend(Vec::from_iter(alternatives.list().into_iter().filter(|it| !order.contains(it))));
            let greet_at = greeting_allowed_at(&stages).unwrap_or(now);
            let wake_at = if let Some((address, due)) = self.best_answered(&order, &stages, began) {
                let due = due.max(greet_at);
                if due <= now
                    && let Some(Stage::Answered(mut link, _)) =
                        stages.insert(address.clone(), Stage::Greeting(now))
                {
                    // Each would cost its depot a socket, and the start of a greeting.
                    if !std::mem::replace(&mut has_greeted, true) {
                        self.note_unanswered(&order, &stages, &address);
                        dials.clear();
                        for (other, _) in stages.extract_if(.., |it, _| *it != address) {
                            swept.remove(&other);
                        }
                    }
                    greetings.push(async move {
                        let greeting = async {
                            let peer = node.greet(&mut link).await?;
                            alternatives.accept(&address, &peer).await.map(|()| peer)
                        };
                        let greeted = greeting.await;
                        (address, greeted, link)
                    });
                    continue;
                }
                due
            } else if let Some(address) = order.iter().find(|&it| {
                !swept.contains(it)
                    && !stages.contains_key(it)
                    && Some(it) != except
                    && !self.rests.is_resting(it, now)
            }) {
                let due = dial_at.max(greet_at);
                if due <= now {
                    dial_at = now + self.head_start(address, &stages);
                    swept.insert(address.clone());
                    stages.insert(address.clone(), Stage::Dialling);
                    let address = address.clone();
                    dials.push(async move {
                        node.until_resumed().await;
                        (address.clone(), alternatives.dial(address).await)
                    });
                    continue;
                }
                due
            } else {
                *sweep_at.get_or_insert_with(|| {
                    let doubled = LAST_REDIAL.min(self.pause * 2);
                    now + std::mem::replace(&mut self.pause, doubled).mul_f64(jitter)
                })
            };
            let (address, error, link) = tokio::select! { biased;
                Some((address, greeted, link)) = greetings.next() => match greeted {
                    Ok(peer) => {
                        self.note_unanswered(&order, &stages, &address);
                        alternatives.note(&address, None);
                        return Opened { address, peer, link };
                    }
                    Err(error) => (address, error, Some(link)),
                },
                Some((address, dialled)) = dials.next() => match dialled {
                    Ok(link) => {
                        self.silent.remove(&address);
                        stages.insert(address, Stage::Answered(link, Instant::now()));
                        continue;
                    }
                    Err(error) => (address, error, None),
                },
                () = sleep_until(wake_at) => continue,
            };
            tracing::debug!(%error, "no link was opened");
            alternatives.note(&address, Some(&error));
            stages.remove(&address);
            dial_at = Instant::now();
            let was_cut = link.as_ref().is_some_and(|link| link.caller.was_cut());
            if was_cut && self.home.as_ref() == Some(&address) && std::mem::take(&mut may_retry_home) {
                swept.remove(&address);
            }
            self.rests.note(address, Instant::now(), jitter, &error, link);
        }
    }

    /// Those that were preferred to the one that has `answered`.
    fn note_unanswered(
        &mut self,
        order: &[A::Address],
        stages: &BTreeMap<A::Address, Stage>,
        answered: &A::Address,
    ) {
        let before = order.iter().take_while(|it| *it != answered);
        self.silent.extend(before.filter(|it| matches!(stages.get(it), Some(Stage::Dialling))).cloned());
    }

    /// Notes whether a peer that is linked has stopped answering.
    pub fn note_silence(&mut self, address: &A::Address, is_silent: bool) {
        self.silent.extend(is_silent.then(|| address.clone()));
    }

    /// Stores which addresses were silent, for the next process.
    pub fn remember(&self) -> impl Future<Output = ()> {
        self.alternatives.remember_silent(self.silent.clone())
    }

    /// How long a dial of `address` is left to itself.
    fn head_start(&self, address: &A::Address, stages: &BTreeMap<A::Address, Stage>) -> Duration {
        if self.silent.contains(address) {
            return Duration::ZERO;
        }
        let awaited = stages.keys().filter(|it| !self.silent.contains(it)).count() as u32;
        // Devices are the crowd.
        let is_hasty = awaited > 0 && !self.node.slicing.is_device();
        match awaited.checked_sub(MAY_BE_LOST) {
            Some(beyond) => DIAL_NEXT_AFTER * (2 << beyond.min(2)),
            None => self.unless_some_are_lost(DIAL_NEXT_AFTER / (1 + u32::from(is_hasty))),
        }
    }

    fn unless_some_are_lost(&self, usual: Duration) -> Duration {
        self.lost_round_trip.map_or(usual, |it| usual.min(SHORTEST_WAIT.max(3 * it)))
    }

    /// The preferred of the addresses that have answered, and until when it gives way to a dial of a better one.
    fn best_answered(
        &self,
        order: &[A::Address],
        stages: &BTreeMap<A::Address, Stage>,
        began: Instant,
    ) -> Option<(A::Address, Instant)> {
        let (mut precedence, mut awaits_home) = (Duration::ZERO, false);
        order.iter().find_map(|address| match stages.get(address)? {
            Stage::Answered(_, at) if awaits_home && *at - began >= OUTAGE => {
                Some((address.clone(), *at + AFTER_OUTAGE))
            }
            Stage::Answered(_, at) => Some((address.clone(), *at + precedence)),
            Stage::Dialling => {
                awaits_home |= self.home.as_ref() == Some(address);
                let longest = PRECEDENCE / if self.silent.contains(address) { 4 } else { 1 };
                precedence = precedence.max(self.unless_some_are_lost(longest));
                None
            }
            Stage::Greeting(_) => None,
        })
    }
}

fn greeting_allowed_at<Address>(stages: &BTreeMap<Address, Stage>) -> Option<Instant> {
    let begun = stages.values().filter_map(|it| if let Stage::Greeting(at) = it { Some(*at) } else { None });
    Some(begun.clone().max()? + GREET_NEXT_AFTER * (1 << (begun.count() - 1).min(4)))
}
