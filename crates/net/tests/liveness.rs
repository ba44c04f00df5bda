//! Only silence closes a link: not idleness, slowness, or a pause of our own.

use crate::common;

use std::time::Duration;

use common::{ANYBODY, echo, pair, slow_tls_pair};
use larch_net::Link;
use tokio::io::{AsyncWriteExt, duplex};
use tokio::time::{Instant, advance, sleep};

#[tokio::test(start_paused = true)]
async fn an_idle_link_lives_on_a_few_bytes() {
    let (a, _b) = pair();
    sleep(Duration::from_secs(3600)).await;
    assert!(!a.caller.is_closed() && a.caller.traffic().sent < 4000);
}

#[tokio::test(start_paused = true)]
async fn a_link_that_takes_a_minute_a_record_lives() {
    let (a, b) = slow_tls_pair(300).await;
    echo(b);
    assert_eq!(a.caller.call(1, vec![1; 40_000].into()).await.unwrap().len(), 40_000);
}

#[tokio::test(start_paused = true)]
async fn a_silent_peer_is_dropped_after_fifteen_seconds() {
    let (near, _far) = duplex(1 << 16);
    let (link, start) = (Link::over(near, ANYBODY), Instant::now());
    let error = link.caller.call(0, "hello".into()).await.unwrap_err();
    assert_eq!(error.to_string(), "the link closed: the peer was silent for 15 s");
    assert_eq!(start.elapsed().as_secs(), 15);
}

#[tokio::test(start_paused = true)]
async fn a_paused_process_reads_before_it_blames_the_peer() {
    let (near, mut far) = duplex(1 << 16);
    let mut link = Link::over(near, ANYBODY);
    sleep(Duration::from_secs(4)).await;
    // Every timer fires before the bytes that were waiting are seen.
    advance(Duration::from_secs(600)).await;
    sleep(Duration::from_millis(100)).await;
    far.write_all(b"\0\x05\x03\0\x01hi").await.unwrap();
    assert_eq!(link.incoming.recv().await.unwrap().body, "hi");
}

#[tokio::test(start_paused = true)]
async fn a_hushed_link_costs_nothing_and_still_hears_the_close() {
    let (a, b) = pair();
    [&a, &b].iter().for_each(|link| link.caller.hush());
    sleep(Duration::from_secs(1)).await;
    let before = a.caller.traffic();
    sleep(Duration::from_secs(3600)).await;
    assert!(!a.caller.is_closed() && a.caller.traffic() == before);
    drop(b);
    a.caller.closed().await;
}
