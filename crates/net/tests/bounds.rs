//! No peer can make a link hold more than its stated bounds.

use crate::common;

use std::time::Duration;

use bytes::Bytes;
use common::{ANYBODY, pair};
use larch_net::{Link, MAX_MESSAGE};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::io::{AsyncWriteExt, duplex};
use tokio::time::sleep;

/// Sends `bytes` again and again, and returns why the link closed.
async fn flood(bytes: &[u8]) -> String {
    let (near, mut far) = duplex(1 << 16);
    let link = Link::over(near, ANYBODY);
    while far.write_all(bytes).await.is_ok() {}
    link.caller.close_reason().expect("the link closed")
}

#[tokio::test(start_paused = true)]
async fn breaches_of_the_protocol_close_the_link() {
    let endless = [&b"\x40\0\x03\x01\0"[..], &[0; 0x4000 - 3]].concat();
    assert_eq!(flood(&endless).await, "the peer sent too large a message");
    assert_eq!(flood(b"\0\x04\x04\x07\x01\x01").await, "the peer made too many calls at once");
    assert_eq!(flood(b"\0\x04\x06\x07\x01\x01").await, "the peer answered no call of ours");
    assert_eq!(flood(b"\0\x03\x03\x08\x01").await, "the peer sent a malformed frame");
    assert_eq!(flood(b"\xff\xff").await, "frame size too big");
}

#[tokio::test(start_paused = true)]
async fn random_frames_panic_nothing() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..500 {
        let (near, mut far) = duplex(1 << 16);
        let link = Link::over(near, ANYBODY);
        for _ in 0..20 {
            let (kind, channel, last) =
                (random.random_range(0..7), random.random_range(0..2), random.random_range(0..2));
            let number = if kind < 4 { vec![] } else { vec![random.random_range(0..4)] };
            let _ = far
                .write_all(&[&[0, 4 + number.len() as u8, kind], &number[..], &[channel, last, 9]].concat())
                .await;
        }
        link.caller.finished().await;
        // A panic would have ended the link's task without a reason.
        assert!(link.caller.close_reason().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn messages_that_nobody_takes_stop_the_reader_and_then_close_the_sender() {
    let (a, b) = pair();
    let megabyte = Bytes::from(vec![0; 1 << 20]);
    for _ in 0..3 * MAX_MESSAGE / megabyte.len() {
        a.caller.notify(1, megabyte.clone());
        sleep(Duration::from_millis(1)).await;
    }
    assert!(b.caller.traffic().received < 20 << 20);
    assert_eq!(a.caller.close_reason().unwrap(), "the peer does not read what it is sent");
}

#[tokio::test(start_paused = true)]
async fn a_stranger_waits_at_its_ration_until_it_is_admitted() {
    let (a, mut b) = pair();
    b.caller.ration(Some(100_000));
    a.caller.notify(0, vec![0; 1_000_000].into());
    sleep(Duration::from_secs(5)).await;
    assert!(b.caller.traffic().received < 200_000);
    b.caller.ration(None);
    assert_eq!(b.incoming.recv().await.unwrap().body.len(), 1_000_000);
}
