//! A pipe with a delay, a speed and an end.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex, split},
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::ROUND_TRIP;

#[derive(Clone, Copy, Default)]
pub struct Shape {
    /// Each way. Unlimited by default.
    pub bytes_per_second: Option<u64>,
    /// The pipe breaks when it has delivered this much in all.
    pub cut_after: Option<u64>,
}

impl Shape {
    /// A van's 2 Mbit/s.
    pub const THIN: Shape = Shape { bytes_per_second: Some(250_000), cut_after: None };

    pub fn cut_after(self, bytes: u64) -> Shape {
        Shape { cut_after: Some(bytes), ..self }
    }

    pub fn pipe(self) -> (DuplexStream, DuplexStream) {
        let ((near, left), (far, right)) = (duplex(1 << 14), duplex(1 << 14));
        let ((left_in, left_out), (right_in, right_out)) = (split(left), split(right));
        let allowance = Arc::new(Mutex::new(self.cut_after.unwrap_or(u64::MAX)));
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = self.carry(left_in, right_out, &allowance) => {}
                () = self.carry(right_in, left_out, &allowance) => {}
            }
        });
        (near, far)
    }

    async fn carry(
        self,
        mut from: ReadHalf<DuplexStream>,
        mut to: WriteHalf<DuplexStream>,
        allowance: &Mutex<u64>,
    ) {
        let (send, mut arrivals) = mpsc::unbounded_channel();
        let sending = async move {
            let (mut buffer, mut free_at) = (vec![0; 1 << 14], Instant::now());
            while let Ok(length @ 1..) = from.read(&mut buffer).await {
                let seconds = self.bytes_per_second.map_or(0.0, |speed| length as f64 / speed as f64);
                free_at = free_at.max(Instant::now()) + Duration::from_secs_f64(seconds);
                let _ = send.send((free_at + ROUND_TRIP / 2, buffer[..length].to_vec()));
                // A little may queue, because timers have a grain of a millisecond.
                if free_at > Instant::now() + Duration::from_millis(10) {
                    sleep_until(free_at - Duration::from_millis(5)).await;
                }
            }
        };
        let delivering = async move {
            while let Some((at, bytes)) = arrivals.recv().await {
                if at > Instant::now() {
                    sleep_until(at).await;
                }
                let allowed = (*allowance.lock()).min(bytes.len() as u64);
                *allowance.lock() -= allowed;
                if to.write_all(&bytes[..allowed as usize]).await.is_err() || allowed < bytes.len() as u64 {
                    return;
                }
            }
        };
        tokio::pin!(delivering);
        tokio::select! {
            biased;
            () = &mut delivering => {}
            () = sending => delivering.await,
        }
    }
}
