use std::{collections::BTreeMap, sync::Arc};

use larch_transfer::fetch_tree;
use larch_tree::{Edit, MAX_KEY, MAX_VALUE, Tree};
use larch_workload::{Kind, Random};
use parking_lot::Mutex;

use crate::rig::{NOW, Replica, Shape, noise, put, workload};

/// Two related sets of entries, of any sizes and with any share in common.
fn random_pair(seed: u64) -> [Vec<Edit>; 2] {
    let random = &mut Random::new(seed);
    // Long keys make tall trees, and short entries make crowded leaves.
    let (padding, value_length, most_keys) = random.pick(&[
        (0, 0, 30_000),
        (0, 60, 12_000),
        (MAX_KEY - 4, 8, 3_000),
        (12, 3_000, 300),
        (200, 300, 5_000),
    ]);
    let keys = 1 + random.below(most_keys) as u32;
    let mut sides = [BTreeMap::new(), BTreeMap::new()];
    let mut index = 0;
    while index < keys {
        let run = random.pick(&[1, 10, keys / 10 + 1, keys]);
        let (change, absent) = (random.pick(&[0.0, 0.001, 0.02, 0.3, 1.0]), random.pick(&[0, 1, 2, 2, 2]));
        for index in index..keys.min(index + run) {
            let key = [&index.to_be_bytes()[..], &vec![7; padding]].concat();
            let value = |random: &mut Random| {
                let most = if random.below(3000) == 0 { 400_000 } else { value_length + 1 };
                let length = random.below(most);
                noise(random, length)
            };
            let first = value(random);
            let second = if random.fraction() < change { value(random) } else { first.clone() };
            let absent = if random.fraction() < change / 4.0 { random.below(2) as usize } else { absent };
            for (side, value) in [first, second].into_iter().enumerate().filter(|(side, _)| *side != absent) {
                sides[side].insert(key.clone(), value);
            }
        }
        index += run;
    }
    sides.map(|side| side.into_iter().map(|(key, value)| put(key, value)).collect())
}

#[tokio::test(start_paused = true)]
async fn random_pairs_end_with_the_wanted_contents() {
    let seeds = std::env::var("LARCH_SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let [van, depot] = random_pair(seed).map(Replica::with);
        let (result, _) = van.try_pull(&depot, Shape::default()).await;
        assert!(result.is_ok(), "seed {seed}: {result:?}");
        van.assert_holds_the_same_as(&depot);
    }
}

#[tokio::test(start_paused = true)]
async fn trees_of_unequal_heights_converge_both_ways() {
    let sizes = [0, 1, 30, 2_500, 40_000];
    let replicas = sizes.map(|keys| workload(Kind::Opaque, keys).1);
    for (have, wanted) in itertools::iproduct!(&replicas, &replicas) {
        let van = have.copy();
        van.pull(wanted).await;
        van.assert_holds_the_same_as(wanted);
    }
}

#[tokio::test(start_paused = true)]
async fn the_empty_key_and_the_largest_value_arrive() {
    let depot = Replica::with([put("", ""), put(vec![0xff; MAX_KEY], vec![3; MAX_VALUE])]);
    let van = Replica::new();
    van.pull(&depot).await;
    van.assert_holds_the_same_as(&depot);
}

#[tokio::test(start_paused = true)]
async fn progress_rises_to_the_number_of_keys() {
    let (van, (_, depot)) = (Replica::new(), workload(Kind::Opaque, 20_000));
    let seen = Arc::new(Mutex::new(Vec::new()));
    let note = |done, total| seen.lock().push((done, total));
    fetch_tree(&van.store, &depot.connect(Shape::THIN), depot.head().hash(), Tree::EMPTY, NOW, &note)
        .await
        .unwrap();
    let seen = seen.lock();
    assert!(seen.len() > 3 && seen.is_sorted());
    assert_eq!(seen.last(), Some(&(20_000, 20_000)));
}
