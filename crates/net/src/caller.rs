//! Asking and answering over a link.

use std::fmt;
use std::net::IpAddr;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::time::Instant;

use crate::dial::segments::Ending;
use crate::frame::{Kind, RECORD};
use crate::state::{Asked, CallId, Shared, weight};
use crate::{CHANNELS, Error, Flow, MAX_MESSAGE, Result, Traffic};

/// Stands in for the round trip until the first ping returns.
const GUESSED_ROUND_TRIP: Duration = Duration::from_millis(200);
const LEAST_PING_GAP: Duration = Duration::from_millis(500);
/// Enough queued answers to keep the writer busy while the next is prepared.
const ENOUGH_QUEUED: usize = 4 * RECORD;

/// The sending side of a link. Two are equal if they belong to the same link.
#[derive(Clone)]
pub struct Caller(pub(crate) Arc<Shared>);

/// A message from the peer.
#[derive(Debug)]
pub struct Incoming {
    /// The channel that it came on.
    pub channel: u8,
    /// What the peer sent.
    pub body: Bytes,
    /// Present for a call, absent for a notice.
    pub reply: Option<Reply>,
}

/// What came of a call.
#[derive(Debug)]
pub enum Answer {
    /// All of the answer.
    Whole(Bytes),
    /// Its first bytes, after which the link failed.
    Begun(Bytes),
}

impl Caller {
    /// Asks, and waits for the answer for as long as the link lives. Dropping the future tells the peer.
    pub async fn call(&self, channel: u8, body: Bytes) -> Result<Bytes> {
        match self.call_for_any_part(channel, body).await? {
            Answer::Whole(answer) => Ok(answer),
            Answer::Begun(_) => Err(self.0.closed_error()),
        }
    }

    /// The same, for a caller that has a use for the start of an answer.
    pub async fn call_for_any_part(&self, channel: u8, body: Bytes) -> Result<Answer> {
        let link = &*self.0;
        check_sendable(channel, &body)?;
        let budget = link.call_budgets[channel as usize].clone().acquire_many_owned(weight(&body) as u32);
        let budget = budget.await.map_err(|_| link.closed_error())?;
        let (answer, awaited) = oneshot::channel();
        let number = {
            let mut state = link.state.lock();
            // The budget admits no more calls than there are numbers.
            let free = (0..=u8::MAX).find(|&number| !state.asked.contains_key(&(channel, number)));
            free.filter(|_| state.close_reason.is_none()).inspect(|&number| {
                state.asked.insert((channel, number), Asked { answer, at: Instant::now(), _budget: budget });
                link.send(&mut state, Kind::Call(number), channel, body);
            })
        };
        let mut call = OpenCall { link, id: (channel, number.ok_or_else(|| link.closed_error())?), awaited };
        (&mut call.awaited).await.map_err(|_| link.closed_error())?
    }

    /// Lets the peer refuse the open calls on `channel` that it has not begun to answer. All are still awaited.
    pub fn withdraw_calls(&self, channel: u8) {
        let state = &mut *self.0.state.lock();
        for (_, number) in Vec::from_iter(state.asked.keys().copied().filter(|id| id.0 == channel)) {
            self.0.send(state, Kind::Cancel(number), channel, Bytes::new());
        }
    }

    /// Sends a message that gets no answer, in order with the calls on its channel. Closes the link if the
    /// peer has let too much queue up.
    pub fn notify(&self, channel: u8, body: Bytes) {
        if let Err(error) = check_sendable(channel, &body) {
            return self.0.close(&error.to_string());
        }
        let mut state = self.0.state.lock();
        if state.outbox.queued_bytes((channel, false)) > 2 * MAX_MESSAGE {
            state.outbox = Default::default();
            drop(state);
            return self.0.close("the peer does not read what it is sent");
        }
        self.0.send(&mut state, Kind::Notice, channel, body);
    }

    /// Waits until few answers are queued on `channel`, so that a server can read each just before it leaves.
    pub async fn room_for_answers(&self, channel: u8) {
        loop {
            let wrote = self.0.wrote.notified();
            if self.is_closed() || self.0.state.lock().outbox.queued_bytes((channel, true)) < ENOUGH_QUEUED {
                return;
            }
            wrote.await;
        }
    }

    /// Waits until the notices and calls on `channel` have left the queue, or the link has ended. Under a rate
    /// limit they first wait for the bytes before them to be paid for.
    pub async fn sent(&self, channel: u8) {
        loop {
            let wrote = self.0.wrote.notified();
            if self.0.state.lock().outbox.queued_bytes((channel, false)) == 0 {
                return;
            }
            tokio::select! { biased; () = self.finished() => return, () = wrote => {} }
        }
    }

    /// Stops reading once the peer has sent `bytes` in all, until a call with `None`. Anybody can finish a
    /// handshake, so this bounds what a stranger can make us hold before we have seen a certificate.
    pub fn ration(&self, bytes: Option<u64>) {
        self.0.ration.send_replace(bytes.unwrap_or(u64::MAX));
    }

    /// Fails open calls at once. Messages that are already queued still go out.
    pub fn close(&self) {
        self.0.close("closed at this end");
    }

    /// As [`Caller::close`], with the reason that [`Caller::close_reason`] and failed calls will give.
    pub fn close_because(&self, reason: &str) {
        self.0.close(reason);
    }

    /// Waits until the link closes, for any reason.
    pub async fn closed(&self) {
        self.0.closed.cancelled().await;
    }

    /// Waits until the link has closed and the peer has taken what was queued, or has been given up on.
    pub async fn finished(&self) {
        self.0.finished.cancelled().await;
    }

    /// Whether the link has closed.
    pub fn is_closed(&self) -> bool {
        self.0.closed.is_cancelled()
    }

    /// Why the link closed, if it has.
    pub fn close_reason(&self) -> Option<String> {
        self.0.state.lock().close_reason.clone()
    }

    /// Whether it closed while packets were not getting through. Dialling again may mend that.
    pub fn has_stalled(&self) -> bool {
        self.ending() != Ending::Plain
    }

    /// Whether it closed because the path failed, and not because either end chose to.
    pub fn was_cut(&self) -> bool {
        self.0.state.lock().was_cut
    }

    /// Whether it closed while a call awaited its answer.
    pub fn dropped_a_call(&self) -> bool {
        self.0.state.lock().dropped_a_call
    }

    /// For how many seconds nothing has come, not even a heartbeat.
    pub fn quiet_seconds(&self) -> u32 {
        self.0.silent_seconds.load(Relaxed)
    }

    pub(crate) fn ending(&self) -> Ending {
        self.0.state.lock().ending
    }

    /// Stops sending heartbeats and minding silence, so that the link costs nothing while it waits to be closed.
    pub fn hush(&self) {
        self.0.is_hushed.store(true, Relaxed);
    }

    /// Sends heartbeats only this often. The peer must already [expect](Caller::expect_beats_every) that.
    pub fn beat_every(&self, gap: Duration) {
        self.0.own_slack.store(gap.saturating_sub(crate::link::HEARTBEAT).as_secs() as u32, Relaxed);
    }

    /// Allows for a peer whose heartbeats come only this often.
    pub fn expect_beats_every(&self, gap: Duration) {
        self.0.peers_slack.store(gap.saturating_sub(crate::link::HEARTBEAT).as_secs() as u32, Relaxed);
    }

    /// How many bytes of answers have come on `channel`, counting those that are not whole yet.
    pub fn answered_bytes(&self, channel: u8) -> u64 {
        self.0.state.lock().answered[channel as usize]
    }

    /// The bytes so far.
    pub fn traffic(&self) -> Traffic {
        self.0.meter.traffic()
    }

    /// How fast the link is now, and how fast it has lately been.
    pub fn flow(&self) -> Flow {
        self.0.meter.flow()
    }

    /// The bytes a second from the peer over the last `span`, of a few seconds at most.
    pub fn received_rate_within(&self, span: Duration) -> u64 {
        self.0.meter.received.rate_within(span)
    }

    /// Holds each direction to so many bytes a second, until a call with `None`.
    pub fn limit_rate(&self, bytes_a_second: Option<NonZero<u64>>) {
        self.0.rate_limit.store(bytes_a_second.map_or(0, NonZero::get), Relaxed);
    }

    /// Where the peer is, as this end sees it, if the link is on a socket.
    pub fn peer_ip(&self) -> Option<IpAddr> {
        self.0.state.lock().peer_ip
    }

    /// Asks the peer for a few bytes, which it sends however busy it is. Calls close together ask once.
    pub fn ping(&self) {
        let mut state = self.0.state.lock();
        if state.prodded.is_none_or(|at| at.elapsed() >= LEAST_PING_GAP) {
            state.prodded = Some(Instant::now());
            self.0.send(&mut state, Kind::Ping, 0, Bytes::new());
        }
    }

    /// For how long the oldest open call has awaited its answer.
    pub fn longest_wait(&self) -> Duration {
        self.0.state.lock().asked.values().map(|asked| asked.at.elapsed()).max().unwrap_or_default()
    }

    /// The shortest round trip seen.
    pub fn round_trip(&self) -> Duration {
        self.0.state.lock().round_trip.unwrap_or(GUESSED_ROUND_TRIP)
    }
}

impl PartialEq for Caller {
    fn eq(&self, other: &Caller) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Caller {}

impl fmt::Debug for Caller {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Caller").field(&self.traffic()).finish()
    }
}

fn check_sendable(channel: u8, body: &[u8]) -> Result<()> {
    if channel >= CHANNELS || body.len() > MAX_MESSAGE {
        return Err(Error::Unsendable { channel, bytes: body.len() });
    }
    Ok(())
}

struct OpenCall<'a> {
    link: &'a Shared,
    id: CallId,
    awaited: oneshot::Receiver<Result<Answer>>,
}

impl Drop for OpenCall<'_> {
    fn drop(&mut self) {
        // Answers are handed over under this lock, so an empty channel means that the number is still ours.
        let mut state = self.link.state.lock();
        if matches!(self.awaited.try_recv(), Err(TryRecvError::Empty)) {
            self.link.send(&mut state, Kind::Cancel(self.id.1), self.id.0, Bytes::new());
        }
    }
}

/// The duty to answer one call. Dropping it refuses the call.
#[derive(Debug)]
pub struct Reply {
    link: Caller,
    id: CallId,
    answer: Option<Result<Bytes, String>>,
}

impl Reply {
    pub(crate) fn new(link: Arc<Shared>, id: CallId) -> Reply {
        Reply { link: Caller(link), id, answer: None }
    }

    /// Answers, or refuses with a reason.
    pub fn send(mut self, answer: Result<Bytes, String>) {
        let checked =
            |body: Bytes| check_sendable(self.id.0, &body).map(|()| body).map_err(|e| e.to_string());
        self.answer = Some(answer.and_then(checked));
    }

    /// The link that the call came on.
    pub fn caller(&self) -> &Caller {
        &self.link
    }

    /// Whether nobody waits for the answer any more.
    pub fn is_cancelled(&self) -> bool {
        self.link.is_closed()
            || self.link.0.state.lock().owed.get(&self.id).is_some_and(|owed| owed.cancelled)
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        let (channel, number) = self.id;
        let (kind, body) = match self.answer.take().unwrap_or_else(|| Err(crate::error::NO_ANSWER.into())) {
            Ok(body) => (Kind::Answer(number), body),
            Err(reason) => (Kind::Refusal(number), reason.into()),
        };
        self.link.0.send(&mut self.link.0.state.lock(), kind, channel, body);
    }
}
