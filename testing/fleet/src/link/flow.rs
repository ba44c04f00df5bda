//! One direction of one connection, timed as TCP would time it.

use std::{io, sync::atomic::Ordering, time::Duration};

use larch_workload::Random;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{Semaphore, mpsc},
    time::{Instant, sleep, sleep_until},
};

use super::{
    Lane, SEGMENT, Shape,
    congestion::{Burst, Window},
};

/// Bytes move in bursts that take about this long on the wire, so that one process can shape thousands of links.
const BURST_TIME: Duration = Duration::from_millis(20);

/// Copies `from` to `to` over `lane` until `from` ends, and then ends `to`.
pub async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    shape: Shape,
    lane: &Lane,
    mut random: Random,
) -> io::Result<()> {
    let largest_burst = (shape.payload_in(BURST_TIME) / SEGMENT).clamp(1, 44) * SEGMENT;
    // Room to keep sending behind a lost segment, and no more: a receiver that stops reading stops the sender.
    let receive_window =
        Semaphore::new(4 * shape.payload_in(shape.round_trip + shape.queue) + 2 * largest_burst);
    let (depart, mut arrivals) = mpsc::unbounded_channel();

    let send = async {
        let (mut window, depart) = (Window::new(shape), depart);
        let mut buffer = vec![0; largest_burst];
        loop {
            let room = window.room().await.min(largest_burst);
            let excess = lane.wire.backlog().saturating_sub(shape.queue);
            if !excess.is_zero() {
                sleep(excess).await;
            }
            // A reset travels like a close: what was sent before it still arrives.
            let bytes = from.read(&mut buffer[..room]).await.unwrap_or(0);
            let reserved = receive_window.acquire_many(bytes as u32).await.map_err(io::Error::other)?;
            let (resent, recovery) = losses(&shape, bytes, bytes < room, &mut random);
            lane.bytes.fetch_add((bytes + resent) as u64, Ordering::Relaxed);
            let (sent, left) = (Instant::now(), lane.wire.send(bytes + resent));
            window.sent(Burst { bytes, sent, acknowledged: left + shape.round_trip, had_loss: resent > 0 });
            let arrival = left + recovery + shape.round_trip / 2;
            if depart.send((arrival, buffer[..bytes].to_vec(), reserved)).is_err() || bytes == 0 {
                return io::Result::Ok(());
            }
        }
    };
    // In order, so everything behind a lost segment waits for it.
    let deliver = async {
        while let Some((arrival, bytes, _reserved)) = arrivals.recv().await {
            sleep_until(arrival).await;
            to.write_all(&bytes).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(send, deliver).map(drop)
}

/// How many of a burst's bytes are sent again, and how much later its last segment then arrives.
fn losses(shape: &Shape, bytes: usize, nothing_follows: bool, random: &mut Random) -> (usize, Duration) {
    let timeout = (2 * shape.round_trip).max(Duration::from_millis(200));
    // Later segments reveal a loss in about a round trip. With none, only a timer does.
    let first_delay = if nothing_follows { timeout } else { shape.round_trip * 5 / 4 };
    let (mut resent, mut recovery) = (0, Duration::ZERO);
    for start in (0..bytes).step_by(SEGMENT) {
        let mut delay = Duration::ZERO;
        while random.fraction() <= shape.loss {
            resent += SEGMENT.min(bytes - start);
            delay += if delay.is_zero() { first_delay } else { timeout };
        }
        recovery = recovery.max(delay);
    }
    (resent, recovery)
}
