#![allow(dead_code, clippy::unwrap_used)]

use std::time::Duration;

use larch_net::{Caller, Link};
use larch_trust::{PublicKey, SecretKey};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split};

pub const ANYBODY: PublicKey = PublicKey([0; 32]);

pub fn pair() -> (Link, Link) {
    let (a, b) = duplex(1 << 16);
    (Link::over(a, ANYBODY), Link::over(b, ANYBODY))
}

pub fn slow_pair(bytes_a_second: usize) -> (Link, Link) {
    let (a, b) = slow_streams(bytes_a_second);
    (Link::over(a, ANYBODY), Link::over(b, ANYBODY))
}

pub async fn slow_tls_pair(bytes_a_second: usize) -> (Link, Link) {
    let ((a, b), key) = (slow_streams(bytes_a_second), SecretKey::from_seed([1; 32]));
    tokio::try_join!(Link::connect(a, &key), Link::accept(b, &key)).unwrap()
}

fn slow_streams(bytes_a_second: usize) -> (DuplexStream, DuplexStream) {
    let ((a, a_far), (b, b_far)) = (duplex(1 << 14), duplex(1 << 14));
    let ((from_a, to_a), (from_b, to_b)) = (split(a_far), split(b_far));
    tokio::spawn(trickle(from_a, to_b, bytes_a_second));
    tokio::spawn(trickle(from_b, to_a, bytes_a_second));
    (a, b)
}

async fn trickle(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin, bytes_a_second: usize) {
    let mut buffer = vec![0; bytes_a_second / 100];
    while let Ok(len @ 1..) = from.read(&mut buffer).await
        && to.write_all(&buffer[..len]).await.is_ok()
    {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Answers every call with its own body.
pub fn echo(Link { caller, mut incoming, .. }: Link) -> Caller {
    tokio::spawn(async move {
        while let Some(message) = incoming.recv().await {
            message.reply.into_iter().for_each(|reply| reply.send(Ok(message.body.clone())));
        }
    });
    caller
}
