//! A connection in memory, with a delay and a rate, that can stall, break at any byte or alter data.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use larch_workload::Random;
use larchdb::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::trace;

/// A writer waits while this much is queued before it, as with a socket's buffer.
const BUFFERED: Duration = Duration::from_millis(100);
/// Shorter writes hold no change, so they are not worth altering.
const SHORTEST_ALTERED: usize = 80;

/// How a connection breaks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Break {
    /// Both ends get an error.
    Reset,
    /// Bytes stop arriving, and nobody is told.
    Silence,
}

/// What a connection is like.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub delay: Duration,
    pub bytes_per_second: u32,
}

#[derive(Clone)]
pub struct Wire(Arc<Mutex<State>>);

struct State {
    shape: Shape,
    /// By the end that writes.
    ways: [Way; 2],
    broken: Option<Break>,
    cut_after: Option<(usize, Break)>,
    is_altered: bool,
    carried: u64,
}

struct Way {
    /// An empty packet is the end of the stream.
    flying: VecDeque<(Instant, Bytes)>,
    free_at: Instant,
    reader: Option<Waker>,
    altering: Option<Random>,
    held_until: Instant,
    delivered: u64,
}

pub struct End {
    wire: Wire,
    side: usize,
    arrival: Pin<Box<Sleep>>,
    room: Pin<Box<Sleep>>,
}

impl Wire {
    pub fn new(shape: Shape) -> (Wire, [End; 2]) {
        let now = Instant::now();
        let ways = [(); 2].map(|()| Way {
            flying: VecDeque::new(),
            free_at: now,
            reader: None,
            altering: None,
            held_until: now,
            delivered: 0,
        });
        let state = State { shape, ways, broken: None, cut_after: None, is_altered: false, carried: 0 };
        let wire = Wire(Arc::new(Mutex::new(state)));
        let timer = || Box::pin(sleep_until(now));
        let ends = [0, 1].map(|side| End { wire: wire.clone(), side, arrival: timer(), room: timer() });
        (wire, ends)
    }

    pub fn cut(&self, how: Break) {
        self.0.lock().cut(how);
    }

    /// Breaks the connection once this many more bytes have arrived, or never.
    pub fn cut_after(&self, plan: Option<(usize, Break)>) {
        self.0.lock().cut_after = plan;
    }

    pub fn hold_until(&self, until: Instant) {
        (0..2).for_each(|side| self.hold_way_until(side, until));
    }

    /// Holds back only what that end writes.
    pub fn hold_way_until(&self, side: usize, until: Instant) {
        let way = &mut self.0.lock().ways[side];
        way.held_until = way.held_until.max(until);
    }

    /// How much of what that end wrote has been read.
    pub fn delivered(&self, side: usize) -> u64 {
        self.0.lock().ways[side].delivered
    }

    /// Makes one end a bad relay, which now and then changes a bit of what it sends.
    pub fn alter(&self, side: usize, random: Option<Random>) {
        self.0.lock().ways[side].altering = random;
    }

    pub fn is_altered(&self) -> bool {
        self.0.lock().is_altered
    }

    pub fn is_broken(&self) -> bool {
        self.0.lock().broken.is_some()
    }

    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub fn shape(&self) -> Shape {
        self.0.lock().shape
    }

    pub fn carried(&self) -> u64 {
        self.0.lock().carried
    }
}

impl State {
    fn cut(&mut self, how: Break) {
        self.broken.get_or_insert(how);
        self.ways.iter_mut().filter_map(|way| way.reader.take()).for_each(Waker::wake);
    }

    fn send(&mut self, side: usize, mut bytes: Vec<u8>) {
        let way = &mut self.ways[side];
        if let Some(random) = way.altering.as_mut().filter(|_| bytes.len() >= SHORTEST_ALTERED)
            && random.below(4) == 0
        {
            // A change comes last in its message.
            let reach = random.pick(&[40, bytes.len()]);
            let at = bytes.len() - 1 - random.below(reach as u64) as usize;
            bytes[at] ^= 1 << random.below(8);
            self.is_altered = true;
            trace::note("fault: a van alters a message", at);
        }
        let duration = Duration::from_secs(bytes.len() as u64) / self.shape.bytes_per_second;
        way.free_at = way.free_at.max(Instant::now()) + duration;
        self.carried += bytes.len() as u64;
        way.flying.push_back((way.free_at + self.shape.delay, bytes.into()));
        way.reader.take().into_iter().for_each(Waker::wake);
    }
}

fn wait(timer: &mut Pin<Box<Sleep>>, until: Instant, context: &mut Context) -> Poll<()> {
    if until <= Instant::now() {
        return Poll::Ready(());
    }
    timer.as_mut().reset(until);
    timer.as_mut().poll(context)
}

impl AsyncRead for End {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let end = self.get_mut();
        let state = &mut *end.wire.0.lock();
        let way = &mut state.ways[1 - end.side];
        way.reader = Some(context.waker().clone());
        let (at, packet) = match (state.broken, way.flying.front_mut()) {
            (Some(Break::Reset), _) => return Poll::Ready(Err(ErrorKind::ConnectionReset.into())),
            (Some(Break::Silence), _) | (None, None) => return Poll::Pending,
            (None, Some(next)) => next,
        };
        ready!(wait(&mut end.arrival, way.held_until.max(*at), context));
        let most = state.cut_after.map_or(usize::MAX, |(left, _)| left.max(1));
        let part = packet.split_to(packet.len().min(out.remaining()).min(most));
        if packet.is_empty() && !part.is_empty() {
            way.flying.pop_front();
        }
        way.delivered += part.len() as u64;
        trace::fingerprint(&part);
        out.put_slice(&part);
        state.cut_after = state.cut_after.map(|(left, how)| (left.saturating_sub(part.len()), how));
        if let Some((0, how)) = state.cut_after {
            trace::note("fault: a link is cut at a chosen byte", format_args!("{how:?}"));
            state.cut(how);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for End {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let end = self.get_mut();
        let mut state = end.wire.0.lock();
        if state.broken == Some(Break::Reset) {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        ready!(wait(&mut end.room, state.ways[end.side].free_at - BUFFERED, context));
        if !bytes.is_empty() {
            state.send(end.side, bytes.to_vec());
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.wire.0.lock().send(self.side, Vec::new());
        Poll::Ready(Ok(()))
    }
}

impl Drop for End {
    fn drop(&mut self) {
        self.wire.0.lock().send(self.side, Vec::new());
    }
}
