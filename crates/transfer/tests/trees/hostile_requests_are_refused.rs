use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use larch_transfer::TREES;
use larch_workload::{Kind, Random};
use parking_lot::Mutex;

use crate::rig::{Replica, Shape, mutate, noise, put, serve, through, workload};

/// The requests that `van` makes to catch up.
async fn requests(van: &Replica, depot: &Replica) -> Vec<Bytes> {
    let seen = Arc::new(Mutex::new(Vec::new()));
    let log = seen.clone();
    let peer = through(depot.connect(Shape::default()), move |request, reply| {
        log.lock().push(request.clone());
        reply
    });
    van.fetch(&peer, depot.head().hash()).await.unwrap();
    std::mem::take(&mut seen.lock())
}

#[tokio::test(start_paused = true)]
async fn altered_requests_get_a_bounded_answer_or_a_reason() {
    let (days, van) = workload(Kind::Scattered, 6_000);
    let (depot, random) = (van.copy(), &mut Random::new(1));
    depot.work_a_day(days, 0, 20);
    depot.edit([put("scan", noise(random, 200_000))]);
    let (requests, peer) = (requests(&van, &depot).await, depot.connect(Shape::default()));
    let mut refused = 0;
    for request in requests.iter().cycle().take(1_500) {
        let (root, rest) = request.split_at(32);
        match peer.call(TREES, [root, &mutate(random, rest)].concat().into()).await {
            Ok(reply) => assert!(reply.len() < 3 << 20),
            Err(error) => {
                assert!(error.to_string().contains("broke the protocol"), "{error}");
                refused += 1;
            }
        }
    }
    assert!(refused > 300);
    assert!(peer.call(TREES, vec![0; 6 << 20].into()).await.unwrap_err().to_string().contains("too long"));
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_asks_much_and_reads_slowly_holds_up_nobody() {
    let (_, depot) = workload(Kind::Opaque, 20_000);
    let (server, request) = (depot.server(), requests(&Replica::new(), &depot).await.remove(0));
    let greedy = serve(server.clone(), Shape { bytes_per_second: Some(20_000), cut_after: None });
    for _ in 0..250 {
        let (greedy, request) = (greedy.clone(), request.clone());
        tokio::spawn(async move { greedy.call(TREES, request).await });
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    let (van, peer) = (Replica::new(), serve(server, Shape::default()));
    let fetch = van.fetch(&peer, depot.head().hash());
    tokio::time::timeout(Duration::from_secs(2), fetch).await.unwrap().unwrap();
}
