use larch_transfer::{Error, expire_pins};
use larch_workload::Kind;

use crate::rig::{NOW, Replica, Shape, put, workload};

const DAY: u64 = 24 * 3600;

async fn abandoned() -> (Replica, Replica) {
    let ((_, depot), van) = (workload(Kind::Opaque, 20_000), Replica::new());
    assert!(van.try_pull(&depot, Shape::THIN.cut_after(2_000_000)).await.0.is_err());
    (van, depot)
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_transfer_is_kept_for_a_while_and_then_collected() {
    let (van, depot) = abandoned().await;
    for (now, pins) in [(NOW + 3600, (1, 1)), (NOW + 3 * DAY, (1, 0)), (NOW + 8 * DAY, (0, 0))] {
        expire_pins(&van.store, now).unwrap();
        expire_pins(&depot.store, now).unwrap();
        assert_eq!((van.pins(), depot.pins()), pins);
    }
    assert!(van.store.collect().unwrap().freed_bytes > 1_000_000);
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_was_far_ahead_pins_nothing_for_ever() {
    let (van, _) = abandoned().await;
    expire_pins(&van.store, NOW - 365 * DAY).unwrap();
    assert_eq!(van.pins(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_finished_transfer_is_soon_unpinned() {
    let (van, depot) = abandoned().await;
    van.pull(&depot).await;
    expire_pins(&van.store, NOW + 3600).unwrap();
    assert_eq!(van.pins(), 0);
}

#[tokio::test(start_paused = true)]
async fn work_survives_when_the_server_has_let_go_of_the_version() {
    let (van, depot) = abandoned().await;
    let (old, uncut) = (depot.head().hash(), Replica::new().pull(&depot).await.bytes);
    depot.edit([put("newer", "")]);
    expire_pins(&depot.store, NOW + DAY).unwrap();
    let refusal = van.fetch(&depot.connect(Shape::default()), old).await.unwrap_err();
    assert!(
        matches!(&refusal, Error::Net(reason) if reason.to_string().contains(&old.to_string())),
        "{refusal}"
    );
    assert!(van.pull(&depot).await.bytes < uncut - 1_500_000);
}

#[tokio::test(start_paused = true)]
async fn peers_can_pin_only_so_many_versions() {
    let (_, depot) = workload(Kind::Short, 5_000);
    let van = depot.copy();
    for version in 0..50 {
        depot.edit([put("version", format!("{version}"))]);
        van.pull(&depot).await;
    }
    assert_eq!(depot.pins(), 32);
}
