use larch_net::Caller;
use larch_transfer::{Result, copy_tree};
use larch_workload::{Kind, Random};

use crate::rig::{NOW, Replica, Shape, mutate, noise, put, set_head, through, workload};

async fn copy(to: &Replica, from: &Replica, peer: &Caller) -> Result<()> {
    let session = to.store.session()?;
    Ok(set_head(&session, copy_tree(&session, peer, from.head().hash(), NOW).await?)?)
}

#[tokio::test(start_paused = true)]
async fn a_large_tree_is_copied_with_its_large_values_and_only_once() {
    let (from, to) = (workload(Kind::Opaque, 36_000).1, Replica::new());
    from.edit([put("scan", noise(&mut Random::new(1), 5_000_000)), put("sketch", vec![7; 9000])]);
    for most_bytes in [12_000_000, 100] {
        let peer = from.connect(Shape::default());
        copy(&to, &from, &peer).await.unwrap();
        assert!(peer.traffic().received < most_bytes, "{:?}", peer.traffic());
    }
    to.disk.crash(0);
    Replica::open(to.disk.clone()).assert_holds_the_same_as(&from);
}

#[tokio::test(start_paused = true)]
async fn an_altered_reply_never_yields_a_wrong_copy() {
    let mut refused = 0;
    for kind in [Kind::Opaque, Kind::Scattered] {
        let from = workload(kind, 100).1;
        for seed in 0..100 {
            let (to, mut random) = (Replica::new(), Random::new(seed));
            let peer = through(from.connect(Shape::default()), move |_, reply| mutate(&mut random, &reply));
            match copy(&to, &from, &peer).await {
                Ok(()) => to.assert_holds_the_same_as(&from),
                Err(_) => refused += 1,
            }
        }
    }
    assert!(refused > 150, "{refused}");
}
