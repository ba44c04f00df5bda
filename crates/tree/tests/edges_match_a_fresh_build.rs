//! Fast paths at the ends of a tree, and for values that keep their key, are where other trees went wrong.

use crate::common;

use bytes::Bytes;
use common::*;
use larch_tree::{Kind, MemoryNodes, Tree};

#[test]
fn growing_and_shrinking_at_either_end() {
    for (shape, count) in [(Shape::Records, 500), (Shape::LongKeys, 300)] {
        let ascending: Vec<u32> = (0..count).collect();
        let descending: Vec<u32> = (0..count).rev().collect();
        for order in [ascending, descending] {
            let (mut random, nodes, mut model, mut tree) =
                (random(1), MemoryNodes::new(), Model::new(), Tree::EMPTY);
            let mut history = Vec::new();
            for &number in &order {
                history.push(tree);
                tree = edit(&nodes, tree, &mut model, [(shape.key(number), Some(shape.value(&mut random)))]);
                assert_is_fresh_import(tree, &model);
            }
            for &number in order.iter().rev() {
                tree = edit(&nodes, tree, &mut model, [(shape.key(number), None)]);
                assert_eq!(Some(tree), history.pop());
            }
        }
    }
}

#[test]
fn changing_only_a_length_moves_the_cuts_that_it_should() {
    let (nodes, mut model) = (MemoryNodes::new(), numbered(200));
    let mut tree = import(&nodes, &model);
    let mut moved = 0;
    for number in 0..200 {
        for length in [0, 199, 1000, 2031, 2032, 200] {
            let mark = nodes.writes();
            tree = edit(&nodes, tree, &mut model, [(key(2 * number), Some(Bytes::from(vec![7; length])))]);
            assert_is_fresh_import(tree, &model);
            let written = nodes.written_since(mark);
            let leaves = written.iter().filter(|node| node.level() == 0 && node.kind() != Kind::Value);
            moved += usize::from(leaves.count() > 1);
        }
    }
    assert!(moved > 20, "only {moved} edits moved a cut");
}

#[test]
fn a_tall_tree_collapses_to_any_one_key() {
    let nodes = MemoryNodes::new();
    let model = Shape::LongKeys.model(&mut random(1), 2000);
    let tree = import(&nodes, &model);
    assert!(tree.root().unwrap().level >= 4);
    for kept in model.keys().step_by(97) {
        let mut left = model.clone();
        let others = model.keys().filter(|key| *key != kept).map(|key| (key.clone(), None));
        assert_is_fresh_import(edit(&nodes, tree, &mut left, others), &left);
    }
}
