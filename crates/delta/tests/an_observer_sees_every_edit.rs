//! Indexes are kept up from what `apply_observed` shows, so it must show each edit once, however a change is cut up.

use std::sync::Mutex;

use anyhow::Result;
use larch_delta::{Effort, apply_observed, encode};
use larch_tree::{Difference, Edit, MemoryNodes, Tree};

#[test]
fn in_one_small_block_one_large_block_or_several() -> Result<()> {
    let (nodes, value) = (MemoryNodes::new(), |key: u32, age: u32| format!("{:0200}", key * age).into());
    let key = |key: u32| format!("{key:08}").into();
    let base = Tree::EMPTY
        .apply(&nodes, (0..20_000).map(|it| Ok(Edit { key: key(it), value: Some(value(it + 1, 1)) })))?;
    for (count, effort) in
        [10, 1000, 9000, 20_000].into_iter().flat_map(|it| [(it, Effort::Fast), (it, Effort::Strong)])
    {
        let change =
            |it| Difference { key: key(it), old: Some(value(it + 1, 1)), new: Some(value(it + 1, 100_003)) };
        let (changes, seen) = (Vec::from_iter((0..count).map(change)), Mutex::new(Vec::new()));
        let blocks = encode(&nodes, base, changes.iter().cloned().map(Ok), effort);
        let observer = |some: &[Difference]| seen.lock().expect("no thread panics").extend_from_slice(some);
        let applied = apply_observed(&nodes, base, base, blocks, &observer)?;
        let mut seen = seen.into_inner()?;
        seen.sort_by(|left, right| left.key.cmp(&right.key));
        assert!(seen == changes, "{} of {count} edits were shown", seen.len());
        assert_eq!(applied, base.apply(&nodes, changes.into_iter().map(|it| Ok(it.into())))?);
    }
    Ok(())
}
