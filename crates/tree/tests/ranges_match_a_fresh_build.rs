//! However edits are divided into ranges, the tree is the one that a fresh build gives.

use crate::common;

use common::*;
use larch_tree::{Edit, Error, MemoryNodes, Nodes, RangeOfEdits, Result, Tree};
use rand::Rng;

/// The edits that a thread gets, and those that wait for their turn.
struct Given(Vec<Edit>, Vec<Edit>);

impl RangeOfEdits for Given {
    type Notes = Vec<Edit>;
    type Error = Error;

    fn weight(&self) -> usize {
        self.0.len()
    }

    fn edits(self, _: &dyn Nodes) -> Result<(Vec<Edit>, Vec<Edit>)> {
        Ok((self.0, self.1))
    }

    fn edits_as_they_come(
        mut self,
        _: &dyn Nodes,
        early: &mut dyn FnMut(Edit),
    ) -> Result<(Vec<Edit>, Vec<Edit>)> {
        self.0.drain(..self.0.len() * (self.0.len() % 3) / 2).for_each(early);
        Ok((self.0, self.1))
    }

    fn is_slow(&self) -> bool {
        self.0.len().is_multiple_of(2)
    }
}

fn apply(nodes: &dyn Nodes, tree: Tree, ranges: Vec<Given>) -> Result<Tree> {
    let two_cores = rayon::ThreadPoolBuilder::new().num_threads(2).build().map_err(Error::other)?;
    two_cores.install(|| tree.apply_by_ranges(nodes, ranges.into_iter().map(Ok), |_, later| Ok(later)))
}

/// Applies `edits` to the model, and divides them at random.
fn divide(random: &mut Random, model: &mut Model, edits: Edits) -> Vec<Given> {
    let longest = 1 + (edits.len() >> random.random_range(0..6));
    let edits = edits.into_iter().map(|(key, value)| {
        match &value {
            Some(value) => model.insert(key.clone(), value.clone()),
            None => model.remove(&key),
        };
        Edit { key, value }
    });
    let (mut edits, mut ranges) = (edits.peekable(), Vec::new());
    while edits.peek().is_some() {
        let later = if random.random_ratio(1, 4) { longest } else { 0 };
        let [now, later] =
            [longest, later].map(|most| edits.by_ref().take(random.random_range(0..=most)).collect());
        ranges.push(Given(now, later));
    }
    ranges
}

#[test]
fn ranges_of_every_shape_match_a_fresh_build() {
    for seed in 0..36 {
        let (mut random, shape) = (random(seed), SHAPES[seed as usize % SHAPES.len()]);
        let universe = [100, 1500, 8000][seed as usize / SHAPES.len() % 3];
        let (nodes, mut model) = (MemoryNodes::new(), shape.model(&mut random, universe));
        let mut tree = import(&nodes, &model);
        for _ in 0..12 {
            let edits = (0..3).flat_map(|_| shape.edits(&mut random, universe)).collect();
            tree = apply(&nodes, tree, divide(&mut random, &mut model, edits)).unwrap();
            assert_is_fresh_import(tree, &model);
        }
        assert_is_sound(&nodes, tree);
    }
}

/// A flood of inserts in one place is all seams. They are closed at once, and so later ranges join a tree that is not
/// the one that they were written for.
#[test]
fn ranges_fit_a_tree_whose_earlier_seams_are_closed() {
    for seed in 0..12 {
        let (mut random, shape) = (random(seed), Shape::LongKeys);
        let (nodes, mut model) = (MemoryNodes::new(), shape.model(&mut random, 6000));
        let tree = import(&nodes, &model);
        let mut edits: Edits = (0..8).flat_map(|_| shape.edits(&mut random, 6000)).collect();
        for _ in 0..4 {
            let start = key(random.random_range(0..6000));
            let flood = (0..1500).map(|number| [&start[..], &key(number)].concat().into());
            edits.extend(flood.map(|key| (key, Some(noise(&mut random, 1900)))));
        }
        let tree = apply(&nodes, tree, divide(&mut random, &mut model, edits)).unwrap();
        assert_is_fresh_import(tree, &model);
        assert_is_sound(&nodes, tree);
    }
}

#[test]
fn ranges_give_the_same_tree_as_rounds_for_fewer_writes() {
    let (nodes, mut model) = (MemoryNodes::new(), numbered(300_000));
    let base = import(&nodes, &model);
    let edit = |number| (key(number), (number % 3 > 0).then(|| vec![1; 700].into()));
    let edits: Edits = (0..620_000).step_by(27).map(edit).collect();

    let at_first = nodes.writes();
    let in_rounds = common::edit(&nodes, base, &mut model, edits.clone());
    let between = nodes.writes();
    assert_eq!(
        apply(&nodes, base, divide(&mut random(0), &mut model, edits)).unwrap().hash(),
        in_rounds.hash()
    );
    assert!(nodes.writes() - between < between - at_first);
    assert_eq!(apply(&nodes, base, Vec::new()).unwrap(), base);
}

#[test]
fn ranges_that_are_out_of_order_are_refused() {
    let nodes = MemoryNodes::new();
    let base = import(&nodes, &numbered(1000));
    let range =
        |numbers: &[u32]| Given(numbers.iter().map(|&it| Edit::delete(key(it))).collect(), Vec::new());
    for numbers in [[&[2, 8][..], &[], &[8, 10]], [&[2, 8], &[4], &[]], [&[2], &[6, 4], &[8]]] {
        assert!(matches!(apply(&nodes, base, numbers.map(range).into()), Err(Error::Unsorted)));
    }
}
