use larch_workload::{Kind, Random};

use crate::rig::{Replica, Shape, noise, put, workload};

const CUT: u64 = 200_000;

/// The bytes that `van` takes to catch up on links that keep breaking, over those on one that holds.
async fn cost_of_cuts(van: &Replica, depot: &Replica, mut between: impl FnMut()) -> f64 {
    let uncut = van.copy().try_pull(depot, Shape::THIN).await.1.bytes;
    assert!(uncut > 5 * CUT, "the download is only {uncut} bytes");
    let mut bytes = 0;
    while bytes < 3 * uncut {
        let (result, cost) = van.try_pull(depot, Shape::THIN.cut_after(CUT)).await;
        bytes += cost.bytes;
        if result.is_ok() {
            van.assert_holds_the_same_as(depot);
            break;
        }
        between();
    }
    println!("{bytes} bytes with cuts, {uncut} without");
    bytes as f64 / uncut as f64
}

#[tokio::test(start_paused = true)]
async fn a_6_mb_clone_cut_every_200_kb_costs_little_more() {
    assert!(cost_of_cuts(&Replica::new(), &workload(Kind::Opaque, 36_000).1, || {}).await <= 1.4);
}

#[tokio::test(start_paused = true)]
async fn so_does_a_6_mb_value() {
    let depot = Replica::with([put("scan", noise(&mut Random::new(1), 6_000_000))]);
    assert!(cost_of_cuts(&Replica::new(), &depot, || {}).await <= 1.4);
}

#[tokio::test(start_paused = true)]
async fn so_does_a_reconciliation() {
    let (workload, van) = workload(Kind::Opaque, 200_000);
    let depot = van.copy();
    depot.work_a_day(workload, 0, 20_000);
    assert!(cost_of_cuts(&van, &depot, || {}).await <= 1.4);
}

#[tokio::test(start_paused = true)]
async fn a_clone_carries_on_towards_a_version_that_keeps_changing() {
    let ((workload, depot), van, mut night) = (workload(Kind::Opaque, 36_000), Replica::new(), 0);
    let change = || {
        night += 1;
        depot.work_a_day(workload, night, 20);
    };
    assert!(cost_of_cuts(&van, &depot, change).await <= 1.4);
    assert_eq!(van.pins(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_large_value_carries_on_while_other_keys_change() {
    let (depot, mut count) = (Replica::with([put("scan", noise(&mut Random::new(1), 3_000_000))]), 0);
    let change = || {
        count += 1;
        depot.edit([put(format!("note {count}"), "")]);
    };
    assert!(cost_of_cuts(&Replica::new(), &depot, change).await <= 1.4);
}

#[tokio::test(start_paused = true)]
async fn a_cut_at_any_byte_is_resumed() {
    let (workload, base) = workload(Kind::Scattered, 6_000);
    let depot = base.copy();
    depot.work_a_day(workload, 0, 25);
    for cut in (0..base.copy().pull(&depot).await.bytes).step_by(13) {
        let van = base.copy();
        let _ = van.try_pull(&depot, Shape::default().cut_after(cut)).await;
        van.pull(&depot).await;
    }
}
