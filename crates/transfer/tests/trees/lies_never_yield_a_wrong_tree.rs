use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use larch_store::Session;
use larch_transfer::{Error, TreeServer};
use larch_workload::{Kind, Random};

use crate::rig::{Replica, Shape, head, mutate, noise, put, serve, through, workload};

/// A server that passes off its head as any tree.
fn impostor(replica: &Replica) -> TreeServer {
    TreeServer::new(replica.store.clone(), Arc::new(|session: &Session, _| Some(head(session))))
}

#[tokio::test(start_paused = true)]
async fn altered_replies_give_the_right_tree_or_an_error_and_an_honest_peer_then_finishes() {
    let (days, base) = workload(Kind::Opaque, 2_500);
    let depot = base.copy();
    depot.work_a_day(days, 0, 30);
    depot.edit([put("scan", noise(&mut Random::new(1), 110_000))]);
    let mut refused = 0;
    for seed in 0..std::env::var("LARCH_SEEDS").map_or(200, |seeds| seeds.parse().unwrap()) {
        let (van, mut random) = (if seed % 4 == 0 { Replica::new() } else { base.copy() }, Random::new(seed));
        let rarity = random.pick(&[1, 3, 6]);
        let lie = move |_: &_, reply: bytes::Bytes| {
            if random.below(rarity) == 0 { mutate(&mut random, &reply) } else { reply }
        };
        let liar = through(depot.connect(Shape::default()), lie);
        let result = van.fetch(&liar, depot.head().hash()).await;
        liar.close();
        if result.is_err() {
            refused += 1;
            let (result, _) = van.try_pull(&depot, Shape::default()).await;
            assert!(result.is_ok(), "seed {seed}: {result:?}");
        }
        van.assert_holds_the_same_as(&depot);
    }
    assert!(refused > 50);
}

#[tokio::test(start_paused = true)]
async fn another_tree_fails_the_root_check() {
    let (_, van) = workload(Kind::Scattered, 3_000);
    let (depot, liar, before) = (van.copy(), van.copy(), van.head());
    let wanted = depot.edit([put("owner", "true")]).hash();
    liar.edit([put("owner", "false")]);
    let result = van.fetch(&serve(impostor(&liar), Shape::default()), wanted).await;
    assert!(matches!(result, Err(Error::WrongRoot(root)) if root == wanted), "{result:?}");
    assert_eq!(van.head(), before);
}

#[tokio::test(start_paused = true)]
async fn a_flood_is_refused_at_the_first_reply() {
    let (van, wanted) = (Replica::new(), Replica::with([put("one", "key")]).head().hash());
    let peer = serve(impostor(&workload(Kind::Opaque, 20_000).1), Shape::default());
    assert!(matches!(van.fetch(&peer, wanted).await, Err(Error::Protocol(_))));
    assert!(peer.traffic().received < 300_000);
}

/// To the receiver, a false match that no check noticed is a pass against a tree that lacks one edit.
#[tokio::test(start_paused = true)]
async fn an_edit_that_a_pass_missed_is_found_by_the_next() {
    let (days, van) = workload(Kind::Scattered, 2_000);
    let depot = van.copy();
    depot.work_a_day(days, 0, 50);
    let (_session, nearly) = (depot.store.session().unwrap(), depot.head());
    let wanted = depot.edit([put(days.key(1_234), "missed")]);
    let requests = AtomicU32::new(0);
    let find = move |_: &Session, _| Some(if requests.fetch_add(1, Relaxed) == 0 { nearly } else { wanted });
    van.fetch(&serve(TreeServer::new(depot.store.clone(), Arc::new(find)), Shape::default()), wanted.hash())
        .await
        .unwrap();
    van.assert_holds_the_same_as(&depot);
}
