use std::sync::Arc;

use larch_tree::{Edit, Hash, Link, MemoryNodes, Node, Nodes, Place, Tree};
use rand::{Rng, SeedableRng};

use super::{Name, NodeCache, Sought, weigh};

/// The same leaf at every place, as a separate copy that says where it belongs by its address alone.
fn twins(count: u64) -> Vec<(Link, Arc<Node>)> {
    let nodes = MemoryNodes::new();
    let tree = Tree::EMPTY.apply(&nodes, [Ok(Edit::put("key", "value"))]).unwrap();
    let leaf = nodes.read(&tree.root().unwrap()).unwrap();
    (0..count).map(|place| (leaf.link(Place(place)), Arc::new(Node::clone(&leaf)))).collect()
}

#[test]
fn what_fits_is_kept_through_growth_and_replacement() {
    let (cache, twins) = (NodeCache::new(64 << 20), twins(20_000));
    for (link, node) in twins.iter().chain(twins.iter().step_by(3)) {
        cache.insert(link.place, node.clone());
    }
    assert!(twins.iter().all(|(link, node)| Arc::ptr_eq(&cache.get(link).unwrap(), node)));
    assert_eq!(cache.weight(), 20_000 * weigh(&twins[0].1));
    assert!(cache.get(&Link { count: 2, ..twins[0].0 }).is_none());
}

#[test]
fn a_flood_stays_within_the_capacity_and_spares_what_is_read() {
    let (cache, twins) = (NodeCache::new(1 << 20), twins(50_000));
    for (link, node) in &twins {
        cache.insert(link.place, node.clone());
        assert!(cache.get(&twins[0].0).is_some() && cache.weight() <= cache.capacity());
    }
    let kept = twins.iter().filter(|(link, _)| cache.get(link).is_some()).count();
    assert_eq!(kept as u64 * weigh(&twins[0].1), cache.weight());
}

#[test]
fn a_full_cache_wants_a_leaf_only_at_its_second_read() {
    let (cache, place) = (NodeCache::new(1 << 20), Place(1 << 30));
    assert!(cache.wants_leaf(place));
    twins(20_000).into_iter().for_each(|(link, node)| cache.insert(link.place, node));
    assert_eq!([cache.wants_leaf(place), cache.wants_leaf(place)], [false, true]);
}

#[test]
fn readers_beside_writers_get_only_the_node_of_their_place_and_none_is_leaked() {
    let (cache, twins) = (NodeCache::new(64 << 10), twins(600));
    let work = |seed| {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..300_000 {
            let (link, node) = &twins[rng.random_range(0..twins.len())];
            match cache.get(link) {
                Some(found) => assert!(Arc::ptr_eq(&found, node)),
                None if rng.random_ratio(1, 5000) => cache.clear(),
                None => cache.insert(link.place, node.clone()),
            }
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|seed| drop(scope.spawn(move || work(seed)))));
    // Another test's thread may be pinned, and hold the freeing up for a while.
    let is_freed = (0..10_000).any(|_| {
        cache.clear();
        std::thread::sleep(std::time::Duration::from_millis(1));
        twins.iter().all(|(_, node)| Arc::strong_count(node) == 1)
    });
    assert!(is_freed);
}

fn name(number: u64) -> Name {
    Name::of(Hash::of(b"node"), Place(number))
}

/// Reads keys through the hot keys, and returns the share of them that were there.
fn hit_rate(cache: &NodeCache, keys: impl Iterator<Item = u64>) -> f64 {
    let hits = Vec::from_iter(keys.map(|number| {
        let (key, mut found) = (number.to_string(), Vec::new());
        let (sought, value) = (Sought::new(key.as_bytes(), name(0)), key.repeat(number as usize % 40));
        let is_hit = cache.recall(&sought, None, &mut found);
        match is_hit {
            true => assert_eq!(found, value.as_bytes()),
            false => cache.remember(&sought, name(1), value.as_bytes()),
        }
        assert!(cache.weight() <= cache.capacity());
        is_hit
    }));
    hits.iter().filter(|is_hit| **is_hit).count() as f64 / hits.len() as f64
}

#[test]
fn hot_keys_take_room_from_nodes_only_while_reads_have_favourites() {
    let (cache, rng) = (NodeCache::new(16 << 20), &mut rand_chacha::ChaCha8Rng::seed_from_u64(0));
    twins(60_000).into_iter().for_each(|(link, node)| cache.insert(link.place, node));
    let mut read =
        |count, draw: fn(f64) -> f64| hit_rate(&cache, (0..count).map(|_| draw(rng.random()) as u64));
    assert!(read(400_000, |fraction| 1e6f64.powf(fraction)) > 0.6);
    assert!(cache.hot_keys.weight() > 7 << 20);
    assert!(read(400_000, |fraction| 1e9 * fraction) < 0.01);
    assert!(cache.hot_keys.weight() < 1 << 18);
    cache.clear();
    assert_eq!(cache.weight(), 0);
}

#[test]
fn hot_keys_take_the_room_of_leaves_but_give_half_back_to_inner_nodes() {
    let (cache, rng) = (NodeCache::new(8 << 20), &mut rand_chacha::ChaCha8Rng::seed_from_u64(0));
    let mut read = |count| hit_rate(&cache, (0..count).map(|_| 1e6f64.powf(rng.random()) as u64));
    read(500_000);
    assert!(cache.hot_keys.weight() > 7 << 20);
    // The 56,000 most popular keys, which would just fit, get 79% of the reads.
    assert!(read(100_000) > 0.72);

    let nodes = MemoryNodes::new();
    let tree = Tree::EMPTY.apply(&nodes, (1000..2000).map(|n| Ok(Edit::put(n.to_string(), vec![0; 100]))));
    let inner = nodes.read(&tree.unwrap().root().unwrap()).unwrap();
    (0..20_000).for_each(|place| cache.insert(Place(place), inner.clone()));
    assert_eq!(cache.hot_keys.weight(), 4 << 20);
    assert!(cache.weight() > 7 << 20 && read(100_000) > 0.65);
}

#[test]
fn a_hot_key_answers_for_another_tree_only_if_it_has_the_same_leaf() {
    let (cache, in_tree) = (NodeCache::new(16 << 20), |tree| Sought::new(b"key", name(tree)));
    let recall = |tree, leaf: Option<u64>| {
        let mut value = Vec::new();
        cache.recall(&in_tree(tree), leaf.map(name), &mut value).then_some(value)
    };
    cache.remember(&in_tree(1), name(10), b"old");
    assert_eq!([recall(2, None), recall(2, Some(11))], [None, None]);
    assert_eq!([recall(2, Some(10)).unwrap(), recall(2, None).unwrap()], [b"old"; 2]);
    cache.remember(&in_tree(3), name(11), b"new");
    assert_eq!([recall(2, Some(10)), recall(3, None)], [None, Some(b"new".into())]);
}
