//! In-memory connections with a rate, a round trip, TCP's slow start and its stall after a loss.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex, split};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep_until};

const PACKET: usize = 1448;
/// Stands for the kernel's queue of unsent bytes.
const BUFFER: usize = 32 << 10;

/// One direction of a link or a radio. Connections that share it take turns.
#[derive(Clone)]
pub struct Channel(Arc<Mutex<(f64, Instant)>>);

impl Channel {
    pub fn new(mbit: f64) -> Channel {
        Channel(Arc::new(Mutex::new((mbit, Instant::now()))))
    }

    pub fn set_rate(&self, mbit: f64) {
        self.0.lock().0 = mbit;
    }

    /// Lets nothing pass for a while.
    pub fn block(&self, time: Duration) {
        let free = &mut self.0.lock().1;
        *free = (*free).max(Instant::now() + time);
    }

    /// When `bytes` more will have passed.
    fn reserve(&self, bytes: usize) -> Instant {
        let (mbit, free) = &mut *self.0.lock();
        // Timers tick in milliseconds, which must not count as idle time.
        let idle_from = Instant::now() - Duration::from_millis(2);
        *free = (*free).max(idle_from) + Duration::from_secs_f64(bytes as f64 * 8e-6 / *mbit);
        *free
    }
}

/// One direction of a connection.
#[derive(Clone)]
pub struct Way {
    pub channels: Vec<Channel>,
    pub round_trip: Duration,
    pub loss: f64,
    /// The connection breaks once this many bytes have arrived.
    pub cut_after: u64,
    /// Bytes that passed the channels, whether or not they arrived.
    pub carried: Arc<AtomicU64>,
}

impl Way {
    pub fn new(mbit: f64, round_trip_ms: u64) -> Way {
        let (channels, round_trip) = (vec![Channel::new(mbit)], Duration::from_millis(round_trip_ms));
        Way { channels, round_trip, loss: 0.0, cut_after: u64::MAX, carried: Arc::default() }
    }

    pub fn carried(&self) -> u64 {
        self.carried.load(Relaxed)
    }
}

/// The two ends of a connection. `there` leads from the first to the second.
pub fn connection(there: Way, back: Way, seed: u64) -> (DuplexStream, DuplexStream) {
    let ((first, first_far), (second, second_far)) = (duplex(BUFFER), duplex(BUFFER));
    let ((from_first, to_first), (from_second, to_second)) = (split(first_far), split(second_far));
    tokio::spawn(async move {
        tokio::select! {
            biased;
            _ = carry(from_first, to_second, there, 2 * seed) => {}
            _ = carry(from_second, to_first, back, 2 * seed + 1) => {}
        }
    });
    (first, second)
}

async fn carry(
    mut from: ReadHalf<DuplexStream>,
    mut to: WriteHalf<DuplexStream>,
    way: Way,
    seed: u64,
) -> Option<()> {
    let congestion_window = Semaphore::new(10 * PACKET);
    let (depart, mut flying) = mpsc::unbounded_channel();
    let (acknowledge, mut acknowledged) = mpsc::unbounded_channel();
    let sending = async {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        loop {
            let mut packet = vec![0; PACKET];
            let len = from.read(&mut packet).await.ok()?;
            packet.truncate(len);
            congestion_window.acquire_many(len as u32).await.ok()?.forget();
            let sent = way.channels.iter().map(|channel| channel.reserve(len)).max()?;
            if sent > Instant::now() {
                sleep_until(sent).await;
            }
            way.carried.fetch_add(len as u64, Relaxed);
            // Later packets reveal a loss. After the last one, only a timer does.
            let repair = if len == PACKET { way.round_trip * 5 / 4 } else { way.round_trip * 2 };
            let repair = repair * random.random_bool(way.loss).into();
            depart.send((sent + way.round_trip / 2 + repair, packet)).ok()?;
            acknowledge.send((sent + way.round_trip, len)).ok()?;
            if len == 0 {
                return std::future::pending().await;
            }
        }
    };
    let arriving = async {
        let mut arrived = 0;
        while arrived < way.cut_after {
            let (at, packet): (Instant, Vec<u8>) =
                flying.recv().await.filter(|(_, packet)| !packet.is_empty())?;
            sleep_until(at).await;
            to.write_all(&packet).await.ok()?;
            arrived += packet.len() as u64;
        }
        None
    };
    let acknowledging = async {
        loop {
            let (at, len) = acknowledged.recv().await?;
            sleep_until(at).await;
            congestion_window.add_permits(2 * len);
        }
    };
    tokio::select! {
        biased;
        ended = arriving => ended,
        ended = acknowledging => ended,
        ended = sending => ended,
    }
}
