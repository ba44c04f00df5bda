//! What an operation reads and writes depends on its size, not on the tree's.

use crate::common;

use bytes::Bytes;
use common::*;
use larch_tree::{KeyRange, MAX_VALUE, MemoryNodes};

/// The reads and writes that `work` makes.
fn cost<T>(nodes: &MemoryNodes, work: impl FnOnce() -> T) -> (u64, u64, T) {
    let (reads, writes) = (nodes.reads(), nodes.writes());
    let result = work();
    (nodes.reads() - reads, nodes.writes() - writes, result)
}

#[test]
fn scattered_edits_seldom_touch_a_neighbour() {
    let (mut random, nodes, mut model) = (random(1), MemoryNodes::new(), numbered(200_000));
    let old = import(&nodes, &model);
    let mark = nodes.writes();
    let edits = (0..1000)
        .map(|index| (key(index * 399), (index % 4 != 0).then(|| Shape::Records.value(&mut random))));
    let (reads, writes, new) = cost(&nodes, || edit(&nodes, old, &mut model, edits));
    assert!(nodes.written_since(mark).iter().filter(|node| node.level() == 0).count() <= 1100);
    assert!(reads <= writes + 100, "{reads} reads for {writes} writes");

    let (reads, _, found) = cost(&nodes, || old.diff(&nodes, new, KeyRange::ALL).count());
    assert_eq!(found, 1000);
    assert!(reads <= 2 * writes + 50, "{reads} reads for {writes} new nodes");
    assert_eq!(cost(&nodes, || new.diff(&nodes, new, KeyRange::ALL).count()), (0, 0, 0));
}

#[test]
fn short_scans_and_counts_read_only_paths() {
    let nodes = MemoryNodes::new();
    let tree = import(&nodes, &numbered(50_000));
    let height = u64::from(tree.root().unwrap().level) + 1;
    assert_eq!(cost(&nodes, || tree.range(&nodes, (key(777)..).into()).next()).0, height);
    assert_eq!(cost(&nodes, || tree.range(&nodes, KeyRange::ALL).next_back()).0, height);
    assert_eq!(cost(&nodes, || tree.count(&nodes, (key(10)..key(90_000)).into())).0, 2 * height);
}

#[test]
fn edits_that_change_nothing_write_nothing() {
    let nodes = MemoryNodes::new();
    let mut model = Shape::LargeValues.model(&mut random(1), 3000);
    let tree = import(&nodes, &model);
    let edits: Edits = (1..3100).map(key).map(|key| (key.clone(), model.get(&key).cloned())).collect();
    let (_, writes, same) = cost(&nodes, || edit(&nodes, tree, &mut model, edits));
    assert_eq!((writes, same), (0, tree));
}

#[test]
fn a_small_edit_to_the_largest_value_writes_little() {
    let nodes = MemoryNodes::new();
    let value = noise(&mut random(1), MAX_VALUE);
    let mut model = Model::from([(key(1), value.clone())]);
    let tree = import(&nodes, &model);
    assert!(tree.get(&nodes, &key(1)).unwrap().as_ref() == Some(&value));
    assert_eq!(
        cost(&nodes, || tree.get_unloaded(&nodes, &key(1)).unwrap().unwrap().len()),
        (1, 0, MAX_VALUE)
    );

    let shifted = Bytes::from([&value[..1_000_000], b"shorter", &value[1_000_100..]].concat());
    let (_, writes, tree) =
        cost(&nodes, || edit(&nodes, tree, &mut model, [(key(1), Some(shifted.clone()))]));
    assert!(writes <= 10, "{writes} nodes");
    assert!(tree.get(&nodes, &key(1)).unwrap() == Some(shifted));
    assert_is_fresh_import(tree, &model);
    assert_is_sound(&nodes, tree);
}
