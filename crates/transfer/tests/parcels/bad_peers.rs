//! Peers that alter, stall, crawl or talk nonsense cost little, and hold up nothing.

use std::time::Duration;

use bytes::Bytes;
use larch_net::{Caller, Incoming, Link};
use larch_transfer::parcels::PIECE;
use larch_transfer::{Error, PIECES, Parcel};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};

use crate::rig::wire::Way;
use crate::rig::{MB, Replica, links, noise};

async fn link_pair() -> (Link, Link) {
    links(Way::new(2.0, 50), Way::new(2.0, 50), 1).await
}

/// Joins `van` to an honest `source` through `tamper`, which sees each answer and may withhold it.
async fn through(van: &Replica, source: &Replica, tamper: fn(Bytes) -> Option<Bytes>) -> Caller {
    let ((near, front), (back, far)) = (link_pair().await, link_pair().await);
    source.attach(&van.name, far);
    for (mut incoming, onward) in [(front.incoming, back.caller), (back.incoming, front.caller)] {
        tokio::spawn(async move {
            let mut withheld = Vec::new();
            while let Some(Incoming { body, reply, .. }) = incoming.recv().await {
                let Some(reply) = reply else {
                    onward.notify(PIECES, body);
                    continue;
                };
                match onward.call(PIECES, body).await.ok().and_then(tamper) {
                    Some(answer) => reply.send(Ok(answer)),
                    None => withheld.push(reply),
                }
            }
        });
    }
    van.attach(&source.name, near)
}

/// A van, a depot on its own link, and a neighbour that is not joined yet. The depot alone takes 16 s.
async fn scene() -> (Replica, Replica, Parcel) {
    let (van, depot, neighbour) = (Replica::new("van-1"), Replica::new("depot"), Replica::new("van-2"));
    let (parcel, _) = (depot.put(4 * MB, 1), neighbour.put(4 * MB, 1));
    van.dial_at(&depot, 2.0, 50).await;
    (van, neighbour, parcel)
}

async fn assert_not_held_up(van: &Replica, parcel: Parcel, holder: &str) {
    let start = Instant::now();
    van.swarm.fetch(parcel, holder).await.expect("a sound source");
    van.assert_holds(parcel);
    assert!(start.elapsed() < Duration::from_secs(19), "{:?} with {holder} as the holder", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_alters_a_piece_is_dropped_with_the_reason() {
    let alterations: [fn(Bytes) -> Option<Bytes>; 3] = [
        |piece| Some(noise(piece.len(), 9)),
        |piece| Some(if piece.len() == PIECE { [&[!piece[0]], &piece[1..]].concat().into() } else { piece }),
        |piece| Some(piece.slice(1..)),
    ];
    for (alter, holder) in alterations.into_iter().flat_map(|alter| [(alter, "depot"), (alter, "van-2")]) {
        let (van, neighbour, parcel) = scene().await;
        let link = through(&van, &neighbour, alter).await;
        assert_not_held_up(&van, parcel, holder).await;
        assert!(link.close_reason().unwrap().starts_with("van-2 altered piece"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_peer_holds_up_nothing() {
    for holder in ["depot", "van-2"] {
        let (van, neighbour, parcel) = scene().await;
        through(&van, &neighbour, |_| None).await;
        assert_not_held_up(&van, parcel, holder).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_crawling_peer_holds_up_nothing() {
    let (van, neighbour, parcel) = scene().await;
    van.dial_at(&neighbour, 0.02, 50).await;
    assert_not_held_up(&van, parcel, "depot").await;
}

/// The first bytes are applied while the rest download, so they must not be left to it.
#[tokio::test(start_paused = true)]
async fn a_crawling_peer_does_not_hold_back_the_first_bytes() {
    let (van, depot, neighbour) = (Replica::new("van-1"), Replica::new("depot"), Replica::new("van-2"));
    let (first, _) = (depot.put(2 * MB, 1), neighbour.put(2 * MB, 1));
    van.dial_at(&depot, 2.0, 50).await;
    van.dial_at(&neighbour, 0.1, 50).await;
    let (start, fetch) = (Instant::now(), van.swarm.fetch(first, "depot"));
    let _later = van.swarm.fetch(depot.put(30 * MB, 2), "depot");
    fetch.await.unwrap();
    assert!(start.elapsed() < Duration::from_secs(30), "{:?}; all of it takes 128 s", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_stalled_depot_is_passed_over_for_a_van() {
    let (van, depot, neighbour) = (Replica::new("van-1"), Replica::new("depot"), Replica::new("van-2"));
    let (parcel, _) = (depot.put(3 * MB, 1), neighbour.put(3 * MB, 1));
    through(&van, &depot, |_| None).await;
    van.dial_at(&neighbour, 2.0, 50).await;
    assert_not_held_up(&van, parcel, "depot").await;
}

#[tokio::test(start_paused = true)]
async fn an_only_source_is_waited_for_if_it_crawls_and_given_up_if_it_stalls() {
    let (depot, patient, stuck) = (Replica::new("depot"), Replica::new("van-1"), Replica::new("van-2"));
    let parcel = depot.put(300_000, 1);
    patient.dial_at(&depot, 0.008, 600).await;
    patient.swarm.fetch(parcel, "depot").await.unwrap();
    through(&stuck, &depot, |_| None).await;
    assert!(matches!(stuck.swarm.fetch(parcel, "depot").await, Err(Error::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn nonsense_harms_only_its_own_link() {
    let (van, _, parcel) = scene().await;
    let fetch = van.swarm.fetch(parcel, "depot");
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..300 {
        let (near, far) = links(Way::new(1000.0, 1), Way::new(1000.0, 1), 1).await;
        van.attach("van-9", near);
        let edge = [0, 1, 2, 3, 123, 124, 125, 1 << 20, u32::MAX];
        let [label, a, b] = [(); 3].map(|()| edge[random.random_range(0..edge.len())]);
        let sized =
            Parcel { bytes: [parcel.bytes, 0, 1 << 40, u64::MAX][random.random_range(0..4)], ..parcel };
        let notices =
            [postcard::to_stdvec(&(0u8, sized, label)), postcard::to_stdvec(&(1u8, label, vec![(a, b)]))];
        let _ = far.caller.call(PIECES, postcard::to_stdvec(&(sized, a)).unwrap().into()).await;
        sleep(Duration::from_millis(20)).await;
        notices.into_iter().for_each(|notice| far.caller.notify(PIECES, notice.unwrap().into()));
        far.caller.notify(PIECES, noise(random.random_range(0..60), random.random()));
        far.caller.notify(PIECES, noise(20_000, 1));
        far.caller.closed().await;
    }
    fetch.await.unwrap();
    van.assert_holds(parcel);
}
