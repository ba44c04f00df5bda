//! A map to compare trees with, and seeded data of many shapes.
#![allow(dead_code, clippy::unwrap_used)]

use std::{collections::BTreeMap, ops::Bound};

use bytes::Bytes;
use larch_tree::{Difference, Edit, KeyRange, Kind, Link, MAX_KEY, MAX_NODE, MemoryNodes, Node, Nodes, Tree};
use rand::{Rng, RngCore, SeedableRng};
pub use rand_chacha::ChaCha8Rng as Random;

pub type Model = BTreeMap<Bytes, Bytes>;
pub type Edits = BTreeMap<Bytes, Option<Bytes>>;

pub fn random(seed: u64) -> Random {
    Random::seed_from_u64(seed)
}

pub fn noise(random: &mut Random, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes.into()
}

pub fn key(number: u32) -> Bytes {
    format!("key/{number:09}").into()
}

/// `count` keys with even numbers, and values of 200 bytes.
pub fn numbered(count: u32) -> Model {
    (0..count).map(|number| (key(2 * number), format!("{number:0200}").into())).collect()
}

#[derive(Clone, Copy, Debug)]
pub enum Shape {
    Records,
    FewValues,
    MixedSizes,
    /// Few entries fit in a node, so trees are tall.
    LongKeys,
    LargeValues,
    /// Sizes that land exactly on the window and on the limit of an entry.
    RoundSizes,
}

pub const SHAPES: [Shape; 6] = [
    Shape::Records,
    Shape::FewValues,
    Shape::MixedSizes,
    Shape::LongKeys,
    Shape::LargeValues,
    Shape::RoundSizes,
];

impl Shape {
    pub fn key(self, number: u32) -> Bytes {
        match self {
            _ if number == 0 && !matches!(self, Shape::RoundSizes) => Bytes::new(),
            Shape::LongKeys => {
                let mut long = key(number).to_vec();
                long.resize(MAX_KEY - (number as usize * 37) % 600, u8::MAX);
                long.into()
            }
            _ => key(number),
        }
    }

    pub fn value(self, random: &mut Random) -> Bytes {
        let length = match self {
            Shape::Records | Shape::LongKeys => random.random_range(120..280),
            Shape::FewValues => {
                return ["", "a", "b", "a longer value than the others"][random.random_range(0..4)].into();
            }
            Shape::MixedSizes => (1 << random.random_range(0..12)) + random.random_range(0..40) - 1,
            Shape::LargeValues if random.random_ratio(1, 10) => random.random_range(2000..30_000),
            Shape::LargeValues => random.random_range(0..400),
            Shape::RoundSizes => [256, 512, 1024, 2048, 2049][random.random_range(0..5)] - 4 - key(0).len(),
        };
        noise(random, length)
    }

    /// Scattered edits, or a run of keys that is filled or emptied, sometimes at either end.
    pub fn edits(self, random: &mut Random, universe: u32) -> Edits {
        let count = 1 + random.random_range(0..universe) / (1 << random.random_range(0..10));
        let start =
            [0, universe - count, random.random_range(0..=universe - count)][random.random_range(0..3)];
        let (is_run, deletes) = (random.random_bool(0.5), [0.0, 0.3, 1.0][random.random_range(0..3)]);
        let edit = |number| {
            let number = if is_run { number } else { random.random_range(0..universe) };
            (self.key(number), (!random.random_bool(deletes)).then(|| self.value(random)))
        };
        (start..start + count).map(edit).collect()
    }

    /// Any range, empty and inverted ones too.
    pub fn range(self, random: &mut Random, universe: u32) -> KeyRange {
        let [start, end] = [(); 2].map(|()| {
            let key = self.key(random.random_range(0..universe));
            match random.random_range(0..5) {
                0 => Bound::Unbounded,
                1 | 2 => Bound::Included(key),
                _ => Bound::Excluded(key),
            }
        });
        KeyRange { start, end }
    }

    pub fn model(self, random: &mut Random, universe: u32) -> Model {
        let numbers: Vec<u32> = (0..universe).filter(|_| random.random_bool(0.7)).collect();
        numbers.into_iter().map(|number| (self.key(number), self.value(random))).collect()
    }
}

pub fn import(nodes: &dyn Nodes, model: &Model) -> Tree {
    Tree::EMPTY
        .apply(nodes, model.iter().map(|(key, value)| Ok(Edit::put(key.clone(), value.clone()))))
        .unwrap()
}

/// Applies `edits` to both the tree and the model.
pub fn edit(
    nodes: &dyn Nodes,
    tree: Tree,
    model: &mut Model,
    edits: impl IntoIterator<Item = (Bytes, Option<Bytes>)>,
) -> Tree {
    let edits = edits.into_iter().map(|(key, value)| {
        match &value {
            Some(value) => model.insert(key.clone(), value.clone()),
            None => model.remove(&key),
        };
        Ok(Edit { key, value })
    });
    tree.apply(nodes, edits).unwrap()
}

#[track_caller]
pub fn assert_is_fresh_import(tree: Tree, model: &Model) {
    assert_eq!(tree.hash(), import(&MemoryNodes::new(), model).hash());
    assert_eq!(tree.len(), model.len() as u64);
}

pub fn contents(nodes: &dyn Nodes, tree: Tree) -> Vec<(Bytes, Bytes)> {
    tree.range(nodes, KeyRange::ALL).map(Result::unwrap).collect()
}

pub fn differences(old: &Model, new: &Model, range: &KeyRange) -> Vec<Difference> {
    let keys: std::collections::BTreeSet<&Bytes> = old.keys().chain(new.keys()).collect();
    let pair =
        |key: &Bytes| Difference { key: key.clone(), old: old.get(key).cloned(), new: new.get(key).cloned() };
    keys.into_iter().map(pair).filter(|pair| pair.old != pair.new && range.contains(&pair.key)).collect()
}

/// Checks that every node can be reached, passes the checks for strangers' bytes, and has a lawful size.
pub fn assert_is_sound(nodes: &dyn Nodes, tree: Tree) {
    let mut pending: Vec<Link> = tree.root().into_iter().collect();
    while let Some(link) = pending.pop() {
        let node = nodes.read(&link).unwrap();
        Node::from_parts(node.canonical().clone(), node.places()).unwrap().check_against(&link).unwrap();
        let may_be_small = link.hash == tree.hash() || link.kind == Kind::Value;
        assert!(
            (if may_be_small { 0 } else { 2048 }..=MAX_NODE).contains(&node.canonical().len()),
            "{node:?}"
        );
        assert_eq!(link.has_children(), node.children().next().is_some());
        pending.extend(node.children());
    }
}
