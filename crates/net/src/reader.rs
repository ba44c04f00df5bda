//! Turns the peer's frames back into messages, holding the peer to the protocol's bounds.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tokio::io::AsyncRead;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

use crate::frame::{self, Header, Kind, Lane, RECORD};
use crate::state::{Owed, Shared, weight};
use crate::throttle::Throttle;
use crate::{Answer, Caller, Error, Incoming, MAX_MESSAGE, Reply, Silence};

const SECOND: Duration = Duration::from_secs(1);
const SILENT_SECONDS: u32 = 15;
/// The most held in unfinished messages, over all lanes.
const MAX_UNFINISHED: usize = 3 * MAX_MESSAGE;
/// Reading waits while more than this has been delivered and not taken.
const MAX_UNTAKEN: usize = 16 << 20;
const MAX_REASON: usize = 2048;

/// Why the link must close.
type Ended = String;

pub struct Reader<R> {
    frames: FramedRead<R, LengthDelimitedCodec>,
    link: Arc<Shared>,
    unfinished: BTreeMap<Lane, (Kind, Vec<u8>)>,
    /// The sizes of the messages in the `incoming` queue, and their sum.
    untaken: (VecDeque<usize>, usize),
}

impl<R: AsyncRead + Unpin> Reader<R> {
    pub fn new(stream: R, link: Arc<Shared>) -> Self {
        let frames = FramedRead::with_capacity(stream, frame::codec(), RECORD);
        Reader { frames, link, unfinished: BTreeMap::new(), untaken: Default::default() }
    }

    /// Delivers messages until the link fails.
    pub async fn deliver(&mut self, incoming: &mpsc::Sender<Incoming>) -> Result<(), Ended> {
        let (mut ration, mut throttle) = (self.link.ration.subscribe(), Throttle::new());
        loop {
            let received = self.link.meter.received.total();
            let _ = ration.wait_for(|&ration| received < ration).await;
            let frame = self.next_frame().await?;
            // The peer's kernel slows down to the pace at which we read.
            throttle.pay(frame.len(), self.link.rate_limit.load(Relaxed)).await;
            let Some((header, body)) = self.assemble(frame)? else { continue };
            if let Some(message) = self.dispatch(header, body)? {
                self.hand_over(message, incoming).await;
            }
        }
    }

    /// Closes the link, and gives the answers that had begun to their callers.
    pub fn close(&mut self, reason: &str) {
        let mut state = self.link.state.lock();
        state.dropped_a_call |= !state.asked.is_empty();
        let begun =
            std::mem::take(&mut self.unfinished).into_iter().filter_map(|((channel, _), (kind, body))| {
                let Kind::Answer(number) = kind else { return None };
                Some((state.asked.remove(&(channel, number))?, body))
            });
        let begun = Vec::from_iter(begun);
        drop(state);
        self.link.close(reason);
        begun.into_iter().for_each(|(asked, body)| _ = asked.answer.send(Ok(Answer::Begun(body.into()))));
    }

    /// Discards frames until the peer closes, or stops taking what we send. Closing a socket that has unread
    /// bytes would reset it, and the peer could lose our last words.
    pub async fn linger(mut self) {
        let link = self.link.clone();
        let mut discard = pin!(async { while let Some(Ok(_)) = self.frames.next().await {} });
        let (taken, mut still) = (|| (link.meter.sent.total(), link.meter.signs().delivered), 0);
        while still < SILENT_SECONDS {
            let before = taken();
            if timeout(SECOND, &mut discard).await.is_ok() {
                return;
            }
            still = if taken() == before { still + 1 } else { 0 };
        }
    }

    async fn next_frame(&mut self) -> Result<Bytes, Ended> {
        let next = unless_silent(&self.link, self.frames.next()).await;
        if matches!(next, None | Some(Some(Err(_)))) {
            self.link.note_cut();
        }
        match next {
            Some(Some(Ok(frame))) => Ok(frame.freeze()),
            Some(Some(Err(error))) if error.kind() == std::io::ErrorKind::UnexpectedEof => {
                Err("the connection was cut".into())
            }
            Some(Some(Err(error))) => Err(error.to_string()),
            Some(None) => Err("closed by the peer".into()),
            None => Err(format!(
                "the peer was silent for {} s",
                SILENT_SECONDS + self.link.peers_slack.load(Relaxed)
            )),
        }
    }

    fn assemble(&mut self, mut frame: Bytes) -> Result<Option<(Header, Bytes)>, Ended> {
        let header = Header::take(&mut frame).ok_or("the peer sent a malformed frame")?;
        let mut body = self.unfinished.remove(&header.lane()).map(|(_, body)| body).unwrap_or_default();
        let elsewhere: usize = self.unfinished.values().map(|(_, body)| body.len()).sum();
        if body.len() + frame.len() > MAX_MESSAGE.min(MAX_UNFINISHED.saturating_sub(elsewhere)) {
            return Err("the peer sent too large a message".into());
        }
        if matches!(header.kind, Kind::Answer(_)) {
            self.link.state.lock().answered[header.channel as usize] += frame.len() as u64;
        }
        // Copied even when whole, so that a small message does not hold on to the whole read buffer.
        body.extend_from_slice(&frame);
        if header.ends_message {
            return Ok(Some((header, body.into())));
        }
        self.unfinished.insert(header.lane(), (header.kind, body));
        Ok(None)
    }

    /// Acts on a whole message, and returns it if it is for the link's owner.
    fn dispatch(&self, Header { kind, channel, .. }: Header, body: Bytes) -> Result<Option<Incoming>, Ended> {
        let mut state = self.link.state.lock();
        match kind {
            Kind::Notice => return Ok(Some(Incoming { channel, body, reply: None })),
            Kind::Call(number) => {
                let owed = Owed { weight: weight(&body), cancelled: false };
                state.owed_weight[channel as usize] += owed.weight;
                let reused = state.owed.insert((channel, number), owed).is_some();
                if reused || state.owed_weight[channel as usize] > MAX_MESSAGE {
                    return Err("the peer made too many calls at once".into());
                }
                let reply = Some(Reply::new(self.link.clone(), (channel, number)));
                return Ok(Some(Incoming { channel, body, reply }));
            }
            Kind::Cancel(number) => {
                state.owed.entry((channel, number)).and_modify(|owed| owed.cancelled = true);
            }
            Kind::Answer(number) | Kind::Refusal(number) => {
                let asked =
                    state.asked.remove(&(channel, number)).ok_or("the peer answered no call of ours")?;
                state.time_round_trip(asked.at);
                let refused = kind == Kind::Refusal(number);
                let _ = asked.answer.send(if refused {
                    Err(Error::Refused(printable(&body)))
                } else {
                    Ok(Answer::Whole(body))
                });
            }
            Kind::Heartbeat => {}
            // A flood of pings must not queue a flood of pongs.
            Kind::Ping if state.outbox.queued_bytes((0, false)) > RECORD => {}
            Kind::Ping => self.link.send(&mut state, Kind::Pong, 0, Bytes::new()),
            Kind::Pong => {
                if let Some(pinged) = state.pinged.take() {
                    state.time_round_trip(pinged);
                }
            }
        }
        Ok(None)
    }

    async fn hand_over(&mut self, message: Incoming, incoming: &mpsc::Sender<Incoming>) {
        let (sizes, sum) = &mut self.untaken;
        let still_queued = incoming.max_capacity() - incoming.capacity();
        *sum -= sizes.drain(..sizes.len().saturating_sub(still_queued)).sum::<usize>();
        if *sum > MAX_UNTAKEN {
            let _emptied = incoming.reserve_many(incoming.max_capacity()).await;
        }
        sizes.push_back(message.body.len());
        *sum += message.body.len();
        // If the owner has gone, the link's task is about to notice.
        let _ = incoming.send(message).await;
    }
}

/// Awaits `future`, unless nothing moves on the link for too long.
async fn unless_silent<T>(link: &Arc<Shared>, future: impl Future<Output = T>) -> Option<T> {
    let watch = async {
        let caller = Caller(link.clone());
        let mut silence = Silence::since_last_read(&caller);
        while !silence.has_lasted(SILENT_SECONDS + link.peers_slack.load(Relaxed)) {
            sleep(SECOND).await;
            if link.is_hushed.load(Relaxed) {
                return std::future::pending().await;
            }
            link.meter.probe.get().inspect(|probe| probe.wake_for_any_byte());
            silence.look_at(&caller);
            link.silent_seconds.store(silence.seconds(), Relaxed);
        }
    };
    link.silent_seconds.store(0, Relaxed);
    tokio::select! { biased; value = future => Some(value), () = watch => None }
}

/// A peer's words end up in logs and on terminals.
fn printable(reason: &[u8]) -> String {
    String::from_utf8_lossy(&reason[..reason.len().min(MAX_REASON)]).replace(char::is_control, " ")
}
