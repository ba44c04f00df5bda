use larch_tree::Edit;
use larch_workload::Kind;

use crate::rig::{ROUND_TRIP, Replica, Shape, put, workload};

#[tokio::test(start_paused = true)]
async fn scattered_edits_cost_less_than_their_bytes_in_few_round_trips() {
    let (workload, base) = workload(Kind::Scattered, 200_000);
    let levels = u64::from(base.head().root().unwrap().level) + 1;
    for edits in [20, 100, 800] {
        let (van, depot) = (base.copy(), base.copy());
        let raw = depot.work_a_day(workload, 0, edits);
        let cost = van.pull(&depot).await;
        assert!(cost.bytes < raw, "{edits} edits of {raw} bytes: {cost:?}");
        assert!(cost.round_trips() <= 2 * levels, "{edits} edits: {cost:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn deleting_most_of_a_tree_does_not_resend_the_rest() {
    let (workload, van) = workload(Kind::Opaque, 60_000);
    let depot = van.copy();
    depot.edit((3_000..57_000).map(|index| Edit { key: workload.key(index).into(), value: None }));
    let cost = van.pull(&depot).await;
    assert!(cost.bytes < 25_000, "the 6,000 entries that stay take a megabyte: {cost:?}");
}

#[tokio::test(start_paused = true)]
async fn a_large_value_that_both_hold_does_not_travel() {
    let large = crate::rig::noise(&mut larch_workload::Random::new(1), 1 << 20);
    let van = Replica::with([put("large", large), put("small", "old")]);
    let depot = van.copy();
    depot.edit([put("small", "new")]);
    assert!(van.pull(&depot).await.bytes < 500);
}

#[tokio::test(start_paused = true)]
async fn a_clone_keeps_a_long_link_full() {
    let (_, depot) = workload(Kind::Opaque, 150_000);
    let speed = 12_500_000;
    let (result, cost) =
        Replica::new().try_pull(&depot, Shape { bytes_per_second: Some(speed), cut_after: None }).await;
    result.unwrap();
    let idle = cost.time.as_secs_f64() - cost.bytes as f64 / speed as f64;
    assert!(idle < 3.0 * ROUND_TRIP.as_secs_f64(), "{cost:?}");
}

#[tokio::test(start_paused = true)]
async fn a_clone_takes_the_strong_codec_only_where_the_link_sets_the_pace() {
    const KEYS: u64 = 300_000;
    let depot = workload(Kind::Scattered, KEYS).1;
    let mut bytes_a_record = Vec::new();
    for megabits in [50, 2000] {
        let (van, shape) =
            (Replica::new(), Shape { bytes_per_second: Some(megabits * 125_000), cut_after: None });
        let (result, cost) = van.try_pull(&depot, shape).await;
        result.unwrap();
        bytes_a_record.push(cost.bytes / KEYS);
    }
    // The two codecs take 38 and 67.
    assert!(bytes_a_record[0] < 46 && bytes_a_record[1] > 54, "{bytes_a_record:?}");
}
