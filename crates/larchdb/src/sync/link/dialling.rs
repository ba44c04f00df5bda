//! Keeping one link to one of several alternatives, such as a van's depots.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use larch_net::Link;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::sync::Node;
use crate::sync::link::peer::Peer;
use crate::sync::link::rests::Rests;
use crate::sync::role::Acting;
use crate::sync::waiting::patience::{Awaited, Patience};
use crate::{Error, Result};

const FIRST_REDIAL: Duration = Duration::from_millis(200);
/// A van should notice within seconds that its depot is in reach, and a failed dial costs little.
const LAST_REDIAL: Duration = Duration::from_secs(3);
/// An alternative that has not answered in this time is not given up, but the next is dialled beside it.
const DIAL_NEXT_AFTER: Duration = Duration::from_secs(4);
/// When a radio comes up all dials get through at once, and the earlier should win.
const PRECEDENCE: Duration = Duration::from_secs(1);
/// A path that drops large packets would stall the other alternatives too. So a link that stalls is dialled again, with
/// smaller packets, this many times before the next has its turn.
const SMALLER_SIZES: u32 = 2;

/// An admitted peer, and which alternative it is.
type Opened = (usize, Arc<Peer>, Link);

struct Unopened {
    number: usize,
    error: Error,
    /// Present if it was the greeting that failed.
    link: Option<Link>,
}

impl Node {
    /// Stays linked to one of `count` alternatives, which `dial` reaches by number. Earlier ones are preferred.
    /// A van that is kept waiting tries another beside its own, and keeps the better.
    pub async fn keep_linked<F>(&self, count: usize, dial: impl Fn(usize) -> F) -> Infallible
    where
        F: Future<Output = Result<Link>>,
    {
        self.keep_linked_among(|| count, dial, |_, _| ()).await
    }

    /// [`keep_linked`](Node::keep_linked), where the number of alternatives may change with the replica.
    /// `note` is told of each try, with the error if it opened no link.
    pub(in crate::sync) async fn keep_linked_among<F: Future<Output = Result<Link>>>(
        &self,
        count: impl Fn() -> usize,
        dial: impl Fn(usize) -> F,
        note: impl Fn(usize, Option<&Error>),
    ) -> Infallible {
        let (mut pause, mut rests, mut counted) = (FIRST_REDIAL, Rests::default(), 0);
        loop {
            // Without one of them, the others have new numbers.
            if std::mem::replace(&mut counted, count()) > counted {
                rests = Rests::default();
            }
            // Jitter keeps a fleet that lost its depot at one instant from redialling in step.
            let jitter = 0.5 + f64::from((self.replica.environment().random)()[0]) / 256.0;
            let (mut next, mut stalls, mut last_dialled) = (0, 0, Instant::now());
            loop {
                let due = Vec::from_iter((next..count()).filter(|&it| !rests.is_resting(it, Instant::now())));
                // A name's first lookup adds alternatives, while its first address may be keeping us waiting.
                let mut added = (count().max(next)..).peekable();
                let due = due.into_iter().chain(std::iter::from_fn(|| added.next_if(|&it| it < count())));
                let note_failure = |Unopened { number, error, link }| {
                    tracing::debug!(%error, "no link was opened");
                    note(number, Some(&error));
                    rests.note(number, Instant::now(), jitter, &error, link);
                };
                let Some(opened) = self.open_any(due, &dial, note_failure).await else { break };
                note(opened.0, None);
                let (started, first_link) = (Instant::now(), opened.2.caller.clone());
                let (last, ended) = self.talk_with_best(opened, &count, &dial).await;
                tracing::debug!(%ended, "link ended");
                rests.note(last, Instant::now(), jitter, &ended, None);
                stalls = if first_link.has_stalled() && stalls < SMALLER_SIZES { stalls + 1 } else { 0 };
                (next, last_dialled) = (last + usize::from(stalls == 0), Instant::now());
                pause = if started.elapsed() > FIRST_REDIAL { FIRST_REDIAL } else { pause };
            }
            sleep_until(last_dialled + pause.mul_f64(jitter)).await;
            pause = LAST_REDIAL.min(pause * 2);
        }
    }

    async fn open_any<F: Future<Output = Result<Link>>>(
        &self,
        mut alternatives: impl Iterator<Item = usize>,
        dial: &impl Fn(usize) -> F,
        mut note_failure: impl FnMut(Unopened),
    ) -> Option<Opened> {
        let mut attempts = FuturesUnordered::new();
        loop {
            let delay = if attempts.is_empty() { Duration::ZERO } else { PRECEDENCE };
            attempts.extend(alternatives.next().map(|number| self.open(number, dial(number), delay)));
            match timeout(DIAL_NEXT_AFTER, attempts.next()).await {
                Ok(Some(Err(failure))) => note_failure(failure),
                Ok(opened) => return opened?.ok(),
                Err(_) => {}
            }
        }
    }

    async fn open(
        &self,
        number: usize,
        dialling: impl Future<Output = Result<Link>>,
        delay: Duration,
    ) -> Result<Opened, Unopened> {
        self.until_resumed().await;
        let mut link = dialling.await.map_err(|error| Unopened { number, error, link: None })?;
        if !delay.is_zero() {
            sleep(delay).await;
        }
        match self.greet(&mut link).await {
            Ok(peer) => Ok((number, peer, link)),
            Err(error) => Err(Unopened { number, error, link: Some(link) }),
        }
    }

    /// Returns when the link ends, with the alternative that it was to by then.
    async fn talk_with_best<F: Future<Output = Result<Link>>>(
        &self,
        opened: Opened,
        count: &impl Fn() -> usize,
        dial: &impl Fn(usize) -> F,
    ) -> (usize, Error) {
        let start = |(number, peer, link): Opened| {
            (number, peer.clone(), Box::pin(async move { self.talk(&peer, link).await }))
        };
        let (mut number, mut peer, mut talk) = start(opened);
        let (Acting::Van(van), false) = (self.acting(), self.slicing.is_device()) else {
            return (number, talk.await);
        };
        let fresh = || Patience::new(Awaited::Service, Instant::now());
        let (mut patience, mut tried) = (fresh(), number);
        loop {
            let next_try = async {
                self.until(None, |_| (count() > 1).then_some(())).await;
                van.until_neglected_by(&peer, &mut patience).await;
                let count = count();
                tried = (tried + 1) % count;
                tried = (tried + usize::from(tried == number)) % count;
                self.open(tried, dial(tried), Duration::ZERO).await
            };
            let opened = tokio::select! { biased;
                ended = &mut talk => return (number, ended),
                opened = next_try => opened,
            };
            let Ok((rival_number, rival, mut rival_talk)) = opened.map(start) else { continue };
            let trial = async {
                if van.outdoes(&rival, &peer).await {
                    tracing::debug!(from = peer.name(), to = rival.name(), "a van moves to a better depot");
                    peer.caller.close_because("another depot serves this van better");
                } else {
                    rival.caller.close_because("it serves this van no better than its own depot");
                }
                std::future::pending::<Infallible>().await
            };
            tokio::select! { biased;
                _ = &mut talk => {}
                _ = &mut rival_talk => continue,
                never = trial => match never {},
            }
            (number, peer, talk, patience) = (rival_number, rival, rival_talk, fresh());
        }
    }
}
