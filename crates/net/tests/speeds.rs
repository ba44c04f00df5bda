//! A link is judged by its own speed, whatever that is, and keeps to a limit. The clock is simulated.
#![allow(clippy::unwrap_used)]

use crate::common;

use std::num::NonZero;
use std::time::Duration;

use bytes::Bytes;
use common::{echo, pair, slow_pair};
use larch_net::{Caller, Traffic};
use tokio::time::sleep;

async fn wait(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

async fn is_busy(caller: &Caller) -> bool {
    let before = caller.traffic().received;
    wait(1).await;
    caller.flow().is_busy_with(Traffic { sent: 0, received: caller.traffic().received - before })
}

#[track_caller]
fn assert_near(found: u64, expected: usize) {
    assert!(found.abs_diff(expected as u64) * 20 < expected as u64, "{found} is not near {expected}");
}

#[tokio::test(start_paused = true)]
async fn a_full_link_is_busy_at_any_speed_and_an_idle_one_remembers_its_best() {
    for rate in [12_500, 31_200, 250_000, 1_250_000] {
        let (van, depot) = slow_pair(rate);
        let (van, depot) = (echo(van), echo(depot));
        assert!(!is_busy(&van).await);
        assert_eq!(van.flow().best_received_rate, None);
        depot.notify(1, Bytes::from(vec![0; 10 * rate]));
        for _ in 0..8 {
            assert!(is_busy(&van).await, "{rate}");
        }
        assert_near(van.flow().received_rate, rate);
        wait(600).await;
        assert!(!is_busy(&van).await);
        assert_eq!((van.flow().received_rate, van.flow().best_sent_rate), (0, None));
        assert_near(van.flow().best_received_rate.unwrap(), rate);
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_that_slows_is_idle_until_that_has_become_its_speed() {
    let (van, depot) = slow_pair(250_000);
    let (van, depot) = (echo(van), echo(depot));
    depot.notify(1, Bytes::from(vec![0; 10 << 20]));
    wait(8).await;
    depot.limit_rate(NonZero::new(50_000));
    wait(2).await;
    assert!(!is_busy(&van).await);
    wait(70).await;
    assert!(is_busy(&van).await);
}

#[tokio::test(start_paused = true)]
async fn a_limit_at_one_end_holds_both_directions_until_it_is_lifted() {
    let (van, depot) = pair();
    let (van, depot) = (echo(van), echo(depot));
    van.limit_rate(NonZero::new(125_000));
    [&van, &depot].iter().for_each(|end| end.notify(1, Bytes::from(vec![0; 8 << 20])));
    wait(40).await;
    assert_near(van.traffic().sent, 40 * 125_000);
    assert_near(van.traffic().received, 40 * 125_000);
    van.limit_rate(None);
    wait(1).await;
    assert!(van.traffic().sent.min(van.traffic().received) > 8 << 20);
}
