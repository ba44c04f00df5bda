use std::sync::Arc;

use larch_tree::{Edit, Link, MemoryNodes, Node, Nodes, Place, Tree};
use rand::{Rng, SeedableRng};

use super::{NodeCache, weigh};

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
