//! A link's life: the task that reads and writes its stream until it closes.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use larch_trust::PublicKey;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use tokio_util::io::{InspectReader, InspectWriter};

use crate::frame::{Kind, RECORD};
use crate::meter::Meter;
use crate::reader::Reader;
use crate::socket::Probe;
use crate::state::Shared;
use crate::throttle::Throttle;
use crate::{Caller, Incoming, MAX_CALLS};

pub(crate) const HEARTBEAT: Duration = Duration::from_secs(5);

/// An open connection to one peer.
#[derive(Debug)]
pub struct Link {
    /// The key that the peer proved it holds.
    pub peer: PublicKey,
    /// Sends to the peer.
    pub caller: Caller,
    /// The peer's calls and notices. Dropping it closes the link, after what is queued has gone out.
    pub incoming: mpsc::Receiver<Incoming>,
}

impl Link {
    /// A link over a stream that is already private and authenticated, such as a simulator's pipe.
    pub fn over(stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static, peer: PublicKey) -> Link {
        let (stream, meter) = metered(stream);
        Link::start(stream, meter, peer)
    }

    pub(crate) fn at(self, address: SocketAddr, probe: Arc<Probe>) -> Link {
        _ = self.caller.0.meter.probe.set(probe);
        self.caller.0.state.lock().peer_ip = Some(address.ip().to_canonical());
        self
    }

    pub(crate) fn start(
        stream: impl AsyncRead + AsyncWrite + Send + 'static,
        meter: Arc<Meter>,
        peer: PublicKey,
    ) -> Link {
        let link = Arc::new(Shared::new(meter));
        // The first ping leads everything else, so it times an empty path.
        ping(&link);
        let (deliver, incoming) = mpsc::channel(4 * MAX_CALLS);
        tokio::spawn(run(stream, link.clone(), deliver));
        Link { peer, caller: Caller(link), incoming }
    }
}

/// Counts the bytes that cross `stream`.
pub(crate) fn metered(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> (impl AsyncRead + AsyncWrite + Send + Unpin + 'static, Arc<Meter>) {
    let meter = Arc::new(Meter::default());
    let (reads, writes) = (meter.clone(), meter.clone());
    let stream = InspectReader::new(stream, move |bytes| reads.received.count(bytes.len()));
    (InspectWriter::new(stream, move |bytes| writes.sent.count(bytes.len())), meter)
}

async fn run(stream: impl AsyncRead + AsyncWrite, link: Arc<Shared>, deliver: mpsc::Sender<Incoming>) {
    let _finished = link.finished.clone().drop_guard();
    let (input, output) = tokio::io::split(stream);
    let reading = async {
        let mut reader = Reader::new(input, link.clone());
        let failure = tokio::select! {
            biased;
            () = link.closed.cancelled() => None,
            () = deliver.closed() => None,
            ended = reader.deliver(&deliver) => ended.err(),
        };
        reader.close(failure.as_deref().unwrap_or("closed at this end"));
        drop(deliver);
        if failure.is_none() {
            reader.linger().await;
        }
    };
    let writing = async {
        // After a failed write the reader still delivers what has arrived, and then meets the failure itself.
        let _ = write(output, &link).await;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        () = writing => {}
        () = reading => {}
    }
    link.state.lock().outbox = Default::default();
}

/// Writes a record at a time, and chooses each only when the stream has taken the one before.
async fn write(mut output: impl AsyncWrite + Unpin, link: &Shared) -> io::Result<()> {
    let (mut record, mut throttle) = (Vec::with_capacity(RECORD), Throttle::new());
    loop {
        let closing = next_record(link, &mut record);
        let beat = HEARTBEAT + Duration::from_secs(link.own_slack.load(Relaxed).into());
        if !record.is_empty() {
            link.wrote.notify_waiters();
            output.write_all(&record).await?;
            output.flush().await?;
            throttle.pay(record.len(), link.rate_limit.load(Relaxed)).await;
        } else if closing {
            return output.shutdown().await;
        } else if timeout(beat, link.has_output.notified()).await.is_err() && !link.is_hushed.load(Relaxed) {
            link.send(&mut link.state.lock(), Kind::Heartbeat, 0, Bytes::new());
        }
    }
}

/// Returns whether the link has closed.
fn next_record(link: &Shared, record: &mut Vec<u8>) -> bool {
    let state = &mut *link.state.lock();
    record.clear();
    state.outbox.fill(record, |sent| {
        if let Kind::Answer(number) | Kind::Refusal(number) = sent.kind
            && let Some(owed) = state.owed.remove(&(sent.channel, number))
        {
            state.owed_weight[sent.channel as usize] -= owed.weight;
        }
    });
    state.close_reason.is_some()
}

fn ping(link: &Shared) {
    let mut state = link.state.lock();
    state.pinged = Some(Instant::now());
    link.send(&mut state, Kind::Ping, 0, Bytes::new());
}
