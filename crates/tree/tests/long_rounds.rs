//! Long rounds give the same tree as short ones, and write fewer parents.

use crate::common;

use common::*;
use larch_tree::{Edit, Error, MemoryNodes, Tree};

#[test]
fn they_give_the_same_tree_for_fewer_writes() {
    let nodes = MemoryNodes::new();
    let base = (0..300_000).map(|number| Ok(Edit::put(key(number), vec![number as u8; 200])));
    let base = Tree::EMPTY.apply(&nodes, base).unwrap();
    let edit = |number| match number % 3 {
        0 => Edit::delete(key(number)),
        _ => Edit::put(key(number), vec![1; 700]),
    };
    let edits = Vec::from_iter((0..310_000).step_by(13).map(edit));

    let at_first = nodes.writes();
    let short = base.apply(&nodes, edits.iter().cloned().map(Ok)).unwrap();
    let between = nodes.writes();
    assert_eq!(base.apply_in_long_rounds(&nodes, edits).unwrap().hash(), short.hash());
    assert!(nodes.writes() - between < between - at_first);

    assert_eq!(base.apply_in_long_rounds(&nodes, Vec::new()).unwrap(), base);
    assert!(matches!(base.apply_in_long_rounds(&nodes, vec![edit(2), edit(1)]), Err(Error::Unsorted)));
}
