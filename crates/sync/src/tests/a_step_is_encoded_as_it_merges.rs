//! The blocks that a depot makes while it merges are those that a diff would give, so depots share one chain.

use std::sync::Arc;

use larch_core::replica::succession::Stride;
use larch_core::replica::{next_step, retained};

use super::support::*;
use crate::exchange::sections::step_blocks;
use crate::sync::Node;
use crate::tables::HEAD;
use crate::{Edit, Replica};

const KEYS: usize = 200_000;

/// Edits of every kind to each `stride`th key. Different strides meet at some keys.
fn work(depot: &Replica, crew: &str, stride: usize) {
    let edit = |n: usize| match n / stride % 100 {
        0..10 => Edit::delete(key(n)),
        10..20 => Edit::put(format!("{}+", key(n)), crew.to_owned()),
        20 => Edit::put(key(n), format!("{crew} {n}").repeat(2000)),
        21..30 => Edit::put(key(n), "the same from every crew"),
        _ => Edit::put(key(n), format!("{crew} {n}")),
    };
    let branch = home(depot).resolving();
    branch.save((0..KEYS).step_by(stride).map(edit)).unwrap();
    branch.commit("").unwrap();
}

/// Merges the inbox as one step and publishes it, with `meanwhile` in between.
fn step(node: &Node, meanwhile: impl FnOnce()) {
    let (depot, merge) =
        (node.replica(), |session: &_, old, commits: &_| node.merge_and_encode(session, old, commits));
    assert_eq!(
        depot
            .advance_mainline_with(Stride::Step, |session, old| next_step(session, old, u64::MAX), merge)
            .unwrap(),
        2
    );
    assert_eq!(node.encodings.waiting(), 1);
    meanwhile();
    node.publish_all().unwrap();
    assert_eq!(node.encodings.waiting(), 0);

    let session = depot.session().unwrap();
    let claim = HEAD.get(&session, &()).unwrap().unwrap().claim;
    let [from, to] = [claim.from, claim.to].map(|id| retained(&session, id).unwrap().unwrap());
    assert_eq!(claim.parcel, Some(node.shelf.put(step_blocks(&session, claim.edits, from, to)).unwrap()));
}

#[test]
fn its_parcel_is_that_of_a_diff() {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
    home(&depot).import((0..KEYS).map(|n| Ok(Edit::put(key(n), format!("{n:150}"))))).unwrap();
    depot.integrate().unwrap();
    let node = Node::brief(&depot, Arc::new(drop)).unwrap();
    node.publish_all().unwrap();

    work(&depot, "first", 30);
    work(&depot, "second", 45);
    step(&node, || ());
    assert_eq!(node.shelf.list().unwrap().len(), 1, "the blocks that waited are gone");

    // Large values are now replaced too, and the blocks are lost before they are published.
    work(&depot, "third", 30);
    work(&depot, "fourth", 2);
    step(&node, || {
        while node.shelf.list().unwrap().len() < 2 {
            std::thread::yield_now();
        }
        node.shelf.list().unwrap().into_iter().for_each(|(id, _)| node.shelf.remove(id).unwrap());
    });

    work(&depot, "fifth", 30);
    work(&depot, "sixth", 15);
    step(&node, || _ = depot.gc().unwrap());
}
