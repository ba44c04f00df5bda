use larch_workload::{Kind, Random};

use crate::rig::{Replica, Shape, noise, put, workload};

/// A van and a depot that differ by scattered edits, a new range and a large value.
fn pair() -> (Replica, Replica) {
    let (days, van) = workload(Kind::Opaque, 4_000);
    let depot = van.copy();
    depot.work_a_day(days, 0, 100);
    let random = &mut Random::new(1);
    depot.edit((0..2_000).map(|index| put(format!("new/{index:04}"), noise(random, 200))));
    depot.edit([put("scan", noise(random, 300_000))]);
    (van, depot)
}

#[tokio::test(start_paused = true)]
async fn power_lost_at_any_operation_of_the_receiver_leaves_a_sound_resume_point() {
    let (base, depot) = pair();
    let uncut = base.copy().pull(&depot).await.bytes;
    for operation in 0.. {
        let van = base.copy();
        van.disk.power_off_after(operation);
        let (result, first) = van.try_pull(&depot, Shape::THIN).await;
        van.disk.crash(operation);
        let van = Replica::open(van.disk);
        assert_eq!(van.store.verify().unwrap().damaged.len(), 0, "operation {operation}");
        van.store.collect().unwrap();
        let second = van.pull(&depot).await;
        van.assert_holds_the_same_as(&depot);
        assert!(
            first.bytes + second.bytes < uncut + 300_000,
            "operation {operation}: {first:?} and {second:?}"
        );
        if result.is_ok() {
            assert!(operation > 10);
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_fetch_that_is_dropped_resumes_from_its_last_save() {
    let (van, (_, depot)) = (Replica::new(), workload(Kind::Opaque, 30_000));
    let uncut = van.copy().pull(&depot).await.bytes;
    let peer = depot.connect(Shape::THIN);
    let fetch = van.fetch(&peer, depot.head().hash());
    assert!(tokio::time::timeout(std::time::Duration::from_secs(15), fetch).await.is_err());
    let first = peer.traffic().received;
    assert!(first + van.pull(&depot).await.bytes < uncut + uncut / 6);
}

#[tokio::test(start_paused = true)]
async fn a_server_with_a_full_disk_still_serves() {
    let (van, depot) = pair();
    let depot = depot.copy();
    depot.disk.set_capacity(Some(0));
    van.pull(&depot).await;
    van.assert_holds_the_same_as(&depot);
}
