//! Bad input and a failing store give errors, never a wrong tree or a short answer.

use crate::common;

use std::sync::{
    Arc,
    atomic::{AtomicI64, Ordering::Relaxed},
};

use bytes::Bytes;
use common::*;
use larch_tree::{
    Edit, Error, KeyRange, Link, MAX_KEY, MAX_VALUE, MemoryNodes, Node, Nodes, Place, Result, Tree,
};

#[test]
fn bad_edits() {
    let nodes = MemoryNodes::new();
    let apply = |edits: Vec<Edit>| Tree::EMPTY.apply(&nodes, edits.into_iter().map(Ok));
    assert!(apply(vec![Edit::put(vec![0; MAX_KEY], "")]).is_ok());
    assert!(matches!(apply(vec![Edit::put(vec![0; MAX_KEY + 1], "")]), Err(Error::KeyTooLong { .. })));
    assert!(matches!(apply(vec![Edit::put("", vec![0; MAX_VALUE + 1])]), Err(Error::ValueTooLong { .. })));
    assert!(matches!(apply(vec![Edit::delete("b"), Edit::delete("a")]), Err(Error::Unsorted)));
    // The writer's first batch ends at 4,096 edits.
    for repeated in [0, 4094, 4095, 4096, 9999] {
        let edits = (0..=repeated).chain(repeated..10_000).map(|number| Edit::put(key(number), ""));
        assert!(matches!(apply(edits.collect()), Err(Error::Unsorted)));
    }
    let failing =
        (0..10_000).map(|number| Ok(Edit::put(key(number), ""))).chain([Err(Error::other("no more"))]);
    assert_eq!(Tree::EMPTY.apply(&nodes, failing).unwrap_err().to_string(), "no more");
}

#[test]
fn bad_lookups() {
    let nodes = MemoryNodes::new();
    let tree = import(&nodes, &numbered(100));
    assert!(matches!(tree.get_many(&nodes, &[key(2), key(1)]), Err(Error::Unsorted)));
    assert!(matches!(tree.select_many(&nodes, &[2, 1]), Err(Error::Unsorted)));
    assert!(matches!(tree.select_many(&nodes, &[100]), Err(Error::NoSuchRank { .. })));
}

/// Fails one operation.
struct Flaky<'a> {
    nodes: &'a MemoryNodes,
    countdown: AtomicI64,
}

impl Flaky<'_> {
    fn tick(&self) -> Result<()> {
        if self.countdown.fetch_sub(1, Relaxed) == 0 { Err(Error::other("the disk failed")) } else { Ok(()) }
    }
}

impl Nodes for Flaky<'_> {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        self.tick().and_then(|()| self.nodes.read(link))
    }

    fn write(&self, nodes: &[Arc<Node>]) -> Result<Vec<Place>> {
        self.tick().and_then(|()| self.nodes.write(nodes))
    }
}

#[test]
fn every_failure_of_the_store_reaches_the_caller() {
    let (mut random, nodes) = (random(1), MemoryNodes::new());
    let mut model = Shape::LargeValues.model(&mut random, 500);
    let old = import(&nodes, &model);
    let edits: Edits = (1..500)
        .step_by(9)
        .map(|number| (key(number), Some(noise(&mut random, 30 * number as usize))))
        .collect();
    let new = edit(&nodes, old, &mut model, edits.clone());
    let keys: Vec<Bytes> = edits.keys().cloned().collect();
    let succeeds: [&dyn Fn(&Flaky) -> bool; 4] = [
        &|nodes| {
            old.apply(nodes, edits.clone().into_iter().map(|(key, value)| Ok(Edit { key, value }))).is_ok()
        },
        &|nodes| old.diff(nodes, new, KeyRange::ALL).last().unwrap().is_ok(),
        &|nodes| new.range(nodes, KeyRange::ALL).last().unwrap().is_ok(),
        &|nodes| new.get_many(nodes, &keys).is_ok(),
    ];
    for succeeds in succeeds {
        for countdown in 0.. {
            let flaky = Flaky { nodes: &nodes, countdown: countdown.into() };
            let succeeded = succeeds(&flaky);
            assert_eq!(succeeded, flaky.countdown.into_inner() >= 0);
            if succeeded {
                break;
            }
        }
    }
}
