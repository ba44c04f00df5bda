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
use crate::sync::waiting::patience::{Awaited, Patience};
use crate::{Error, Result};

const FIRST_REDIAL: Duration = Duration::from_millis(200);
/// A van should notice within seconds that its depot is in reach, and a failed dial costs little.
const LAST_REDIAL: Duration = Duration::from_secs(3);
const REDIAL_AFTER_REFUSAL: Duration = Duration::from_secs(60);
/// An alternative that has not answered in this time is not given up, but the next is dialled beside it.
const DIAL_NEXT_AFTER: Duration = Duration::from_secs(4);
/// When a radio comes up all dials get through at once, and the earlier should win.
const PRECEDENCE: Duration = Duration::from_secs(1);

/// An admitted peer, and which alternative it is.
type Opened = (usize, Arc<Peer>, Link);

impl Node {
    /// Stays linked to one of `count` alternatives, which `dial` reaches by number. Earlier ones are preferred.
    /// A van that is kept waiting tries another beside its own, and keeps the better.
    pub async fn keep_linked<F>(&self, count: usize, dial: impl Fn(usize) -> F) -> Infallible
    where
        F: Future<Output = Result<Link>>,
    {
        self.keep_linked_among(|| count, dial).await
    }

    /// [`keep_linked`](Node::keep_linked), where the number of alternatives may change with the replica.
    pub(in crate::sync) async fn keep_linked_among<F: Future<Output = Result<Link>>>(
        &self,
        count: impl Fn() -> usize,
        dial: impl Fn(usize) -> F,
    ) -> Infallible {
        let mut pause = FIRST_REDIAL;
        loop {
            let (mut next, mut refusals) = (0, 0);
            let mut note_end = |ended: Error| {
                tracing::debug!(%ended, "link ended");
                refusals += usize::from(matches!(ended, Error::Refused(_) | Error::Invalid(_)));
            };
            let mut last_dialled = Instant::now();
            while let Some(opened) = self.open_any(next..count(), &dial, &mut note_end).await {
                let started = Instant::now();
                let (last, ended) = self.talk_with_best(opened, &count, &dial).await;
                note_end(ended);
                (next, last_dialled) = (last + 1, Instant::now());
                pause = if started.elapsed() > FIRST_REDIAL { FIRST_REDIAL } else { pause };
            }
            // Jitter keeps a fleet that lost its depot at one instant from redialling in step.
            let jitter = 0.5 + f64::from((self.replica.environment().random)()[0]) / 256.0;
            // A revoked depot may have won the race to answer, while the others were never heard out.
            let wait = if refusals >= count() { REDIAL_AFTER_REFUSAL } else { pause };
            sleep_until(last_dialled + wait.mul_f64(jitter)).await;
            pause = LAST_REDIAL.min(pause * 2);
        }
    }

    async fn open_any<F: Future<Output = Result<Link>>>(
        &self,
        mut alternatives: std::ops::Range<usize>,
        dial: &impl Fn(usize) -> F,
        mut note_failure: impl FnMut(Error),
    ) -> Option<Opened> {
        let mut attempts = FuturesUnordered::new();
        loop {
            let delay = if attempts.is_empty() { Duration::ZERO } else { PRECEDENCE };
            attempts.extend(alternatives.next().map(|number| self.open(number, dial(number), delay)));
            match timeout(DIAL_NEXT_AFTER, attempts.next()).await {
                Ok(Some(Err(error))) => note_failure(error),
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
    ) -> Result<Opened> {
        self.until_resumed().await;
        let mut link = dialling.await?;
        if !delay.is_zero() {
            sleep(delay).await;
        }
        Ok((number, self.greet(&mut link).await?, link))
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
        let fresh = || Patience::new(Awaited::Service, Instant::now());
        let (mut patience, mut tried) = (fresh(), number);
        loop {
            let next_try = async {
                self.until(None, |_| (count() > 1).then_some(())).await;
                self.until_neglected_by(&peer, &mut patience).await;
                let count = count();
                tried = (tried + 1) % count;
                tried = (tried + usize::from(tried == number)) % count;
                self.open(tried, dial(tried), Duration::ZERO).await
            };
            let opened = tokio::select! { biased;
                ended = &mut talk => return (number, ended),
                opened = next_try, if !self.replica.is_depot() => opened,
            };
            let Ok((rival_number, rival, mut rival_talk)) = opened.map(start) else { continue };
            let trial = async {
                if self.outdoes(&rival, &peer).await {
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
