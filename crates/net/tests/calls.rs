//! Both ends ask and answer, and control messages overtake bulk.

use crate::common;

use std::time::Duration;

use bytes::Bytes;
use common::{echo, pair, slow_pair};
use futures::future::join_all;
use larch_net::{Error, MAX_CALLS, MAX_MESSAGE};
use tokio::time::{Instant, sleep, timeout};

#[tokio::test(start_paused = true)]
async fn many_calls_of_every_size_cross_in_both_directions() {
    let (a, b) = pair();
    let ends = [echo(a), echo(b)];
    let sizes = (0..2000).chain(16_360..16_390).chain([1 << 20, MAX_MESSAGE]);
    let calls = sizes.enumerate().map(|(i, size)| {
        let (caller, body) = (&ends[i % 2], Bytes::from(vec![i as u8; size]));
        async move { assert!(caller.call((i % 3) as u8, body.clone()).await.unwrap() == body) }
    });
    join_all(calls).await;
}

#[tokio::test(start_paused = true)]
async fn notices_keep_their_order_and_cost_five_bytes() {
    let (a, mut b) = pair();
    let bodies: Vec<Bytes> = (0..5000).map(|i| vec![i as u8; i % 100].into()).collect();
    bodies.iter().for_each(|body| a.caller.notify(1, body.clone()));
    for body in &bodies {
        assert_eq!(b.incoming.recv().await.unwrap().body, body);
    }
    assert!(a.caller.traffic().sent < bodies.iter().map(|body| body.len() as u64 + 5).sum::<u64>() + 200);
}

#[tokio::test(start_paused = true)]
async fn control_messages_and_requests_overtake_bulk() {
    let (a, b) = slow_pair(250_000);
    let (a, b) = (echo(a), echo(b));
    tokio::spawn(async move { b.call(1, vec![0; 5_000_000].into()).await });
    sleep(Duration::from_secs(25)).await;
    // `a` is now in the middle of a 20 s answer on channel 1.
    for channel in [0, 1] {
        let start = Instant::now();
        a.call(channel, "urgent".into()).await.unwrap();
        assert!(start.elapsed() < Duration::from_millis(300));
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_and_closing_give_their_reasons() {
    let (a, mut b) = pair();
    tokio::spawn(async move {
        b.incoming.recv().await.unwrap().reply.unwrap().send(Err("no\x1b[2Jway".into()));
        drop(b.incoming.recv().await);
        let _unanswered = b.incoming.recv().await;
        b.caller.close();
    });
    for expected in
        ["the peer refused: no [2Jway", "the peer refused: no answer", "the link closed: closed by the peer"]
    {
        assert_eq!(a.caller.call(0, Bytes::new()).await.unwrap_err().to_string(), expected);
    }
    assert!(matches!(a.caller.call(200, Bytes::new()).await, Err(Error::Unsendable { .. })));
}

#[tokio::test(start_paused = true)]
async fn abandoned_calls_are_cancelled_and_stay_bounded() {
    let (a, mut b) = pair();
    for _ in 0..2 * MAX_CALLS {
        assert!(timeout(Duration::from_millis(10), a.caller.call(1, Bytes::new())).await.is_err());
    }
    assert_eq!(b.incoming.len(), MAX_CALLS);
    while let Ok(call) = b.incoming.try_recv() {
        assert!(call.reply.unwrap().is_cancelled());
    }
    echo(b);
    assert_eq!(a.caller.call(1, "again".into()).await.unwrap(), "again");
}
