//! A diff finds every difference, whatever the heights of the trees, and reads little else.

use crate::common;

use common::*;
use larch_tree::{Difference, KeyRange, MemoryNodes, Tree};

fn diff(nodes: &MemoryNodes, old: Tree, new: Tree, range: &KeyRange) -> Vec<Difference> {
    old.diff(nodes, new, range.clone()).map(Result::unwrap).collect()
}

#[test]
fn between_any_two_versions_in_any_range() {
    for (seed, shape) in (0..).zip(SHAPES) {
        let (mut random, nodes) = (random(seed), MemoryNodes::new());
        let mut models = Vec::from([0, 2, 90, 4000, 4000].map(|universe| shape.model(&mut random, universe)));
        models.push(models[4].clone().split_off(&shape.key(3700)));
        models.push(models[4].clone());
        let mut trees: Vec<Tree> = models.iter().map(|model| import(&nodes, model)).collect();
        for _ in 0..3 {
            trees[6] = edit(&nodes, trees[6], &mut models[6], shape.edits(&mut random, 4000));
        }
        for (old, new) in (0..7).flat_map(|old| (0..7).map(move |new| (old, new))) {
            for range in [KeyRange::ALL, shape.range(&mut random, 4000), shape.range(&mut random, 4000)] {
                let found = diff(&nodes, trees[old], trees[new], &range);
                assert!(found == differences(&models[old], &models[new], &range), "{shape:?} {old} {new}");
            }
        }
    }
}

#[test]
fn trees_of_unequal_height_are_not_read_whole() {
    let (nodes, mut model, mut tree) = (MemoryNodes::new(), Model::new(), Tree::EMPTY);
    let mut tallest = 0;
    for (key, value) in Shape::LongKeys.model(&mut random(1), 4000) {
        let old = tree;
        tree = edit(&nodes, old, &mut model, [(key, Some(value))]);
        let level = tree.root().unwrap().level;
        if old.root().is_some_and(|root| root.level != level) {
            let mark = nodes.reads();
            assert_eq!(diff(&nodes, old, tree, &KeyRange::ALL).len(), 1);
            assert_eq!(diff(&nodes, tree, old, &KeyRange::ALL).len(), 1);
            assert!(nodes.reads() - mark <= 2 * 5 * u64::from(level + 1));
            tallest = level;
        }
    }
    assert!(tallest >= 4);
}
