//! A slice is the tree that its keys would make, and only that tree passes its proof.

use crate::common;

use common::*;
use larch_tree::{Coverage, Error, KeyRange, MemoryNodes, Proof};
use rand::Rng;

fn within(model: &Model, ranges: &[KeyRange]) -> Model {
    model.clone().into_iter().filter(|(key, _)| ranges.iter().any(|range| range.contains(key))).collect()
}

fn ranges(shape: Shape, random: &mut Random, universe: u32) -> Vec<KeyRange> {
    let range = |random: &mut Random| {
        let (first, width) = (random.random_range(0..universe), 1 << random.random_range(0..10));
        match random.random_ratio(1, 4) {
            true => shape.range(random, universe),
            false => (shape.key(first)..shape.key(first + width)).into(),
        }
    };
    (0..random.random_range(0..6)).map(|_| range(random)).collect()
}

#[test]
fn any_slice_is_canonical_and_proved_and_no_other_tree_is() {
    for (seed, shape) in (0..).zip(SHAPES) {
        for universe in [0, 3, 60, 2000] {
            let (mut random, nodes) = (random(seed), MemoryNodes::new());
            let model = shape.model(&mut random, universe);
            let tree = import(&nodes, &model);
            for _ in 0..25 {
                let ranges = ranges(shape, &mut random, universe + 1);
                let (coverage, mut kept) = (Coverage::from_iter(ranges.clone()), within(&model, &ranges));
                let slice = tree.slice(&nodes, &coverage).unwrap();
                assert_is_sound(&nodes, slice);

                let elsewhere = MemoryNodes::new();
                let copy = import(&elsewhere, &kept);
                assert_eq!(slice, copy);
                let proof = tree.prove_slice(&nodes, slice, &coverage).unwrap();
                let proof = Proof::from_bytes(&proof.to_bytes()).unwrap();
                proof.check_slice(tree.hash(), &elsewhere, copy, &coverage).unwrap();
                for _ in 0..4 {
                    let key = shape.key(random.random_range(0..=universe));
                    let value = (!kept.contains_key(&key) || random.random()).then(|| noise(&mut random, 40));
                    let forged = edit(&elsewhere, copy, &mut kept.clone(), [(key, value)]);
                    let checked = proof.check_slice(tree.hash(), &elsewhere, forged, &coverage);
                    assert!(matches!(checked, Err(Error::BadProof(_))), "{checked:?}");
                }
                if let Some(last) = kept.keys().next_back().cloned() {
                    let short = edit(&elsewhere, copy, &mut kept, [(last, None)]);
                    assert!(proof.check_slice(tree.hash(), &elsewhere, short, &coverage).is_err());
                }
            }
        }
    }
}

#[test]
fn two_trees_are_proved_to_agree_only_where_they_do() {
    for (seed, shape) in (0..40).zip(SHAPES.into_iter().cycle()) {
        let (mut random, nodes, universe) =
            (random(seed), MemoryNodes::new(), [3, 60, 2000][seed as usize % 3]);
        let mut model = shape.model(&mut random, universe);
        let (old, key) = (import(&nodes, &model), shape.key(random.random_range(0..=universe)));
        let new = edit(&nodes, old, &mut model, [(key.clone(), Some(noise(&mut random, 40)))]);
        let (given, edited) = (
            Coverage::from_iter(ranges(shape, &mut random, universe)),
            KeyRange::from(&key[..]..=&key[..]).into(),
        );
        let (same, roots) = (given.without(&edited), [old.hash(), new.hash()]);
        let proof = Proof::from_bytes(&old.prove_agreement(&nodes, new, &same).unwrap().to_bytes()).unwrap();
        proof.check_agreement(roots, &same).unwrap();
        assert!(matches!(proof.check_agreement(roots, &same.union(&edited)), Err(Error::BadProof(_))));
        assert!(old.prove_agreement(&nodes, new, &edited).is_err());
    }
}

#[test]
fn cutting_and_proving_cost_a_few_nodes_whatever_the_width() {
    let nodes = MemoryNodes::new();
    let tree = import(&nodes, &numbered(200_000));
    let (coverage, reads, writes) =
        (KeyRange::from(key(31_000)..key(269_000)).into(), nodes.reads(), nodes.writes());
    let slice = tree.slice(&nodes, &coverage).unwrap();
    assert_eq!(slice.len(), 119_000);
    assert!(nodes.reads() - reads <= 20 && nodes.writes() - writes <= 10);
    assert!(tree.prove_slice(&nodes, slice, &coverage).unwrap().to_bytes().len() <= 40_000);
    assert_eq!(tree.slice(&nodes, &Coverage::all()).unwrap().root(), tree.root());
}

#[test]
fn coverages_combine_as_sets_do() {
    for (seed, shape) in (0..300).zip(SHAPES.into_iter().cycle()) {
        let mut random = random(seed);
        let given = [(); 2].map(|()| ranges(shape, &mut random, 40));
        let [left, right] = given.clone().map(Coverage::from_iter);
        for key in (0..45).map(|number| shape.key(number)) {
            let [in_left, in_right] =
                given.each_ref().map(|all| all.iter().any(|range| range.contains(&key)));
            assert_eq!(left.union(&right).contains(&key), in_left || in_right);
            assert_eq!(left.intersection(&right).contains(&key), in_left && in_right);
            assert_eq!(left.without(&right).contains(&key), in_left && !in_right);
        }
        assert_eq!(left.covers(&right), right.without(&left).is_empty());
        assert_eq!(left.without(&right).union(&left.intersection(&right)), left);
    }
}
