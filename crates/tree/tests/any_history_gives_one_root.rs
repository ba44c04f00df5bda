//! The root hash depends on the contents alone.

use crate::common;

use bytes::Bytes;
use common::*;
use larch_tree::{KeyRange, MemoryNodes, Tree, boundary::priority};
use rand::Rng;

#[test]
fn batches_of_every_shape_match_a_fresh_import_and_diff_back() {
    for seed in 0..48 {
        let (mut random, shape) = (random(seed), SHAPES[seed as usize % SHAPES.len()]);
        let universe = [30, 300, 1500, 6000][seed as usize / SHAPES.len() % 4];
        let (nodes, mut model, mut tree) = (MemoryNodes::new(), Model::new(), Tree::EMPTY);
        for _ in 0..40 {
            let (old_tree, old_model) = (tree, model.clone());
            tree = edit(&nodes, tree, &mut model, shape.edits(&mut random, universe));
            assert_is_fresh_import(tree, &model);
            let found: Vec<_> = old_tree.diff(&nodes, tree, KeyRange::ALL).map(Result::unwrap).collect();
            assert!(found == differences(&old_model, &model, &KeyRange::ALL), "seed {seed}");
        }
        assert_is_sound(&nodes, tree);
        assert!(contents(&nodes, tree) == Vec::from_iter(model), "seed {seed}");
    }
}

#[test]
fn single_edits_match_a_fresh_import() {
    for (seed, shape) in (0..).zip(SHAPES) {
        let (mut random, nodes) = (random(seed), MemoryNodes::new());
        let mut model = shape.model(&mut random, 400);
        let mut tree = import(&nodes, &model);
        for _ in 0..2500 {
            let key = shape.key(random.random_range(0..400));
            let value = random.random_bool(0.6).then(|| shape.value(&mut random));
            tree = edit(&nodes, tree, &mut model, [(key, value)]);
            assert_is_fresh_import(tree, &model);
        }
    }
}

#[test]
fn streams_of_many_rounds_match_a_fresh_import_at_every_density() {
    let (mut random, nodes) = (random(1), MemoryNodes::new());
    let mut model = numbered(200_000);
    let mut tree = import(&nodes, &model);
    for one_in in [300, 80, 30, 8, 2] {
        let chosen = (0..400_000).filter_map(|number| {
            let is_put = random.random_ratio(1, one_in).then(|| random.random_bool(0.5))?;
            Some((key(number), is_put.then(|| Shape::Records.value(&mut random))))
        });
        tree = edit(&nodes, tree, &mut model, chosen);
        assert_is_fresh_import(tree, &model);
    }
    assert_is_sound(&nodes, tree);
    assert!(contents(&nodes, tree) == Vec::from_iter(model));
}

/// Dense edits make the writer take a long batch, and the sparse ones in it then need several rounds.
#[test]
fn a_stream_that_turns_from_dense_to_sparse_matches_a_fresh_import() {
    let (mut random, nodes, mut model) = (random(1), MemoryNodes::new(), numbered(250_000));
    let tree = import(&nodes, &model);
    let numbers = (0..9000).chain((9000..500_000).step_by(41));
    let edits =
        numbers.map(|number| (key(number), (number % 3 > 0).then(|| Shape::Records.value(&mut random))));
    assert_is_fresh_import(edit(&nodes, tree, &mut model, edits), &model);
}

/// Keys are picked so that their priorities rise in long runs. Most cuts are then soft, and no task may end at one.
#[test]
fn keys_that_make_long_gaps_match_a_fresh_import() {
    let rising = |number: u32| {
        let candidates = (0u32..).map(|suffix| [&key(number)[..], &suffix.to_le_bytes()].concat());
        candidates.map(Bytes::from).find(|key| priority(key, 0) >> 57 == u64::from(number % 128)).unwrap()
    };
    let keys: Vec<Bytes> = (0..12_000).map(rising).collect();
    let (mut random, nodes, mut model, mut tree) = (random(1), MemoryNodes::new(), Model::new(), Tree::EMPTY);
    for step in [1, 31, 47, 61, 97, 200, 1000] {
        let edits = keys
            .iter()
            .step_by(step)
            .map(|key| (key.clone(), random.random_bool(0.9).then(|| Shape::Records.value(&mut random))));
        tree = edit(&nodes, tree, &mut model, edits);
        assert_is_fresh_import(tree, &model);
    }
    assert_is_sound(&nodes, tree);
}
