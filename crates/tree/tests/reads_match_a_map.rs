//! Every way of reading gives what a `BTreeMap` gives.

use crate::common;

use std::collections::VecDeque;

use bytes::Bytes;
use common::*;
use larch_tree::{Found, KeyRange, MemoryNodes, Tree, Value};
use rand::Rng;

fn for_each_tree(check: impl Fn(&mut Random, Shape, u32, &MemoryNodes, Tree, &Model)) {
    for (seed, shape) in (0..).zip(SHAPES) {
        for universe in [0, 3, 60, 3000] {
            let (mut random, nodes) = (random(seed), MemoryNodes::new());
            let model = shape.model(&mut random, universe);
            check(&mut random, shape, universe + 2, &nodes, import(&nodes, &model), &model);
        }
    }
}

/// Finds a key as a store does when it has every node at hand.
#[allow(clippy::unwrap_used)]
fn descend(nodes: &MemoryNodes, tree: Tree, key: &[u8]) -> Option<Bytes> {
    let (all, mut value) = (nodes.written_since(0), Vec::new());
    let root = &all[tree.root()?.place.0 as usize];
    match root.descend(key, &mut value, |place| Some(&all[place.0 as usize])).break_value().unwrap() {
        Found::Absent => None,
        Found::Copied => Some(value.into()),
        Found::Large(link) => Some(Value::Large(link).load(nodes).unwrap()),
    }
}

#[test]
fn lookups_by_key_and_by_rank() {
    for_each_tree(|_, shape, universe, nodes, tree, model| {
        for step in [1, 2, 301] {
            let keys: Vec<Bytes> =
                (0..2 * universe).step_by(step).map(|number| shape.key(number / 2)).collect();
            let values: Vec<Option<Bytes>> = keys.iter().map(|key| model.get(key).cloned()).collect();
            assert!(tree.get_many(nodes, &keys).unwrap() == values);
            let mut buffer = b"what it held before".to_vec();
            let mut lent =
                |key: &Bytes| tree.get_into(nodes, key, &mut buffer).unwrap().map(Bytes::copy_from_slice);
            assert!(keys.iter().map(&mut lent).eq(values.clone()));
            assert!(keys.iter().map(|key| descend(nodes, tree, key)).eq(values.clone()));
            assert!(keys.iter().map(|key| tree.get(nodes, key).unwrap()).eq(values));

            let entries = Vec::from_iter(model.clone());
            let ranks = keys.iter().map(|key| entries.partition_point(|entry| entry.0 < key) as u64);
            assert!(ranks.eq(tree.ranks(nodes, &keys).unwrap()));
            let ranks: Vec<u64> = (0..tree.len()).step_by(step).collect();
            assert!(entries.into_iter().step_by(step).eq(tree.select_many(nodes, &ranks).unwrap()));
        }
    });
}

#[test]
fn ranges_from_both_ends_and_their_counts() {
    for_each_tree(|random, shape, universe, nodes, tree, model| {
        for _ in 0..120 {
            let range = shape.range(random, universe);
            let mut expected: VecDeque<_> =
                model.clone().into_iter().filter(|(key, _)| range.contains(key)).collect();
            assert_eq!(tree.count(nodes, range.clone()).unwrap(), expected.len() as u64);
            let mut unseen = expected.iter();
            let check = |key: &[u8], value: &[u8]| {
                assert!(unseen.next().is_some_and(|it| it.0 == key && it.1 == value))
            };
            tree.range(nodes, range.clone()).lend_each(check).unwrap();
            assert!(unseen.next().is_none());
            let (mut scan, forwards) = (tree.range(nodes, range), [0.0, 0.5, 1.0][random.random_range(0..3)]);
            for _ in 0..expected.len() + 2 {
                if !random.random_bool(forwards) {
                    let last = if random.random() {
                        scan.next_back()
                    } else {
                        let copy = Bytes::copy_from_slice;
                        scan.next_back_borrowed()
                            .map(|entry| entry.map(|(key, value)| (copy(key), copy(value))))
                    };
                    assert!(last.transpose().unwrap() == expected.pop_back());
                } else if random.random() {
                    assert!(scan.next().transpose().unwrap() == expected.pop_front());
                } else {
                    let next = expected.pop_front();
                    assert!(
                        scan.next_borrowed().transpose().unwrap()
                            == next.as_ref().map(|(key, value)| (&key[..], &value[..]))
                    );
                }
            }
        }
    });
}

#[test]
fn the_shortest_keys_fill_an_inner_node_and_are_all_found() {
    let nodes = MemoryNodes::new();
    let model: Model = (0..32_000u16)
        .map(|number| (Bytes::from((2 * number).to_be_bytes().to_vec()), vec![0; 2000].into()))
        .collect();
    let tree = import(&nodes, &model);
    assert!(nodes.written_since(0).iter().any(|node| node.entry_count() > 160));
    for probe in (0..64_002u16).step_by(7).map(u16::to_be_bytes) {
        assert_eq!(descend(&nodes, tree, &probe).as_ref(), model.get(&probe[..]));
    }
}

#[test]
fn keys_that_are_prefixes_of_each_other() {
    let (mut random, nodes) = (random(1), MemoryNodes::new());
    let mut ragged = || {
        let stem = vec![u8::MAX; random.random_range(0..20)];
        let tail: Vec<u8> =
            (0..random.random_range(0..7)).map(|_| [0, 1, 128, u8::MAX][random.random_range(0..4)]).collect();
        Bytes::from([stem, tail].concat())
    };
    let model: Model = (0..5000).map(|number| (ragged(), key(number))).collect();
    let tree = import(&nodes, &model);
    for probe in (0..2000).map(|_| ragged()) {
        assert_eq!(tree.get(&nodes, &probe).unwrap().as_ref(), model.get(&probe));
        assert_eq!(descend(&nodes, tree, &probe).as_ref(), model.get(&probe));
        let expected = model.range(probe.clone()..).take_while(|(key, _)| key.starts_with(&probe)).count();
        assert_eq!(tree.count(&nodes, KeyRange::prefix(&probe)).unwrap(), expected as u64);
    }
}
