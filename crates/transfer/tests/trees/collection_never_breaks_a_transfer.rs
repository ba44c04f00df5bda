use std::time::Duration;

use larch_workload::{Kind, Random};

use crate::rig::{Replica, Shape, noise, put, serve_to, workload};

#[tokio::test(start_paused = true)]
async fn both_ends_collect_and_the_server_moves_on_during_a_fetch() {
    let (days, depot) = workload(Kind::Opaque, 10_000);
    let reconciling = depot.copy();
    depot.work_a_day(days, 0, 3_000);
    depot.edit([put("scan", noise(&mut Random::new(1), 500_000))]);
    for van in [Replica::new(), reconciling] {
        let (depot, expected) = (depot.copy(), depot.copy());
        let peer = depot.connect(Shape::THIN);
        let churn = async {
            for night in 1.. {
                tokio::time::sleep(Duration::from_millis(400)).await;
                depot.work_a_day(days, night, 500);
                depot.store.collect().unwrap();
                van.store.collect().unwrap();
            }
        };
        tokio::select! {
            biased;
            result = van.fetch(&peer, expected.head().hash()) => result.unwrap(),
            () = churn => {}
        }
        van.store.collect().unwrap();
        van.assert_holds_the_same_as(&expected);
    }
}

#[tokio::test(start_paused = true)]
async fn pins_outlive_power_loss_and_collection_at_both_ends() {
    let ((days, depot), van) = (workload(Kind::Opaque, 20_000), Replica::new());
    let (expected, uncut) = (depot.copy(), van.copy().pull(&depot.copy()).await.bytes);
    assert!(van.try_pull(&depot, Shape::THIN.cut_after(uncut / 2)).await.0.is_err());
    depot.work_a_day(days, 0, 5_000);
    let [van, depot] = [van, depot].map(|replica| {
        replica.disk.crash(7);
        let replica = Replica::open(replica.disk);
        replica.store.collect().unwrap();
        replica
    });
    let peer = depot.connect(Shape::default());
    van.fetch(&peer, expected.head().hash()).await.unwrap();
    van.assert_holds_the_same_as(&expected);
    assert!(peer.traffic().received < uncut * 6 / 10);
}

#[tokio::test(start_paused = true)]
async fn three_hundred_transfers_of_as_many_versions_outlive_a_collection() {
    let (_, depot) = workload(Kind::Opaque, 4_200);
    let mut transfers = Vec::new();
    for number in 0..300 {
        let wanted = depot.edit([put("version", format!("{number}"))]).hash();
        let peer = serve_to(format!("van-{number}"), depot.server(), Shape::THIN);
        let mut transfer = Box::pin(async move { Replica::new().fetch(&peer, wanted).await });
        // The van stops reading, with its link open, once the depot has heard from it.
        let pins = depot.pins();
        for _ in 0..20 {
            if depot.pins() == pins {
                assert!(tokio::time::timeout(Duration::from_millis(20), &mut transfer).await.is_err());
            }
        }
        transfers.push(transfer);
    }
    depot.edit([put("version", "last")]);
    depot.store.collect().unwrap();
    for transfer in transfers {
        transfer.await.unwrap();
    }
}
