//! A depot reads ahead for many decoders, so `ranks_read_for` must list just what each will select.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use larch_delta::{Effort, decode, ranks_read_for};
use larch_tree::{Link, Node, Nodes, Pick, Place};

use crate::support::{Case, Entries};

/// Notes the ranks that are sought from the root of the base.
struct Noting<'a>(&'a Case, Mutex<BTreeSet<u64>>);

impl Nodes for Noting<'_> {
    fn read(&self, link: &Link) -> larch_tree::Result<Arc<Node>> {
        self.0.nodes.read(link)
    }

    fn pick(&self, links: &[Link], ranks: &[&[u64]]) -> larch_tree::Result<Vec<Pick>> {
        if links == self.0.base.root().as_slice() {
            self.1.lock().expect("no thread panics").extend(ranks[0]);
        }
        self.0.nodes.pick(links, ranks)
    }

    fn write(&self, nodes: &[Arc<Node>]) -> larch_tree::Result<Vec<Place>> {
        self.0.nodes.write(nodes)
    }
}

#[test]
fn for_updates_inserts_deletes_and_moves() -> Result<()> {
    let key = |number: u64| format!("{number:08}").into_bytes();
    let value =
        |number: u64| format!("owner {:040}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15)).into_bytes();
    let before = Entries::from_iter((0..5000).map(|it| (key(2 * it), value(2 * it))));
    let mut after = before.clone();
    for at in (0..10_000).step_by(100) {
        after.extend([
            (key(at), value(at + 1)),
            (key(at + 21), value(at + 3)),
            (key(at + 61), value(at + 40)),
        ]);
        after.remove(&key(at + 40));
    }
    let case = Case::between(before, &after)?;
    for effort in [Effort::Fast, Effort::Strong] {
        let (blocks, nodes) = (case.encode(effort)?, Noting(&case, Mutex::default()));
        decode(&nodes, case.base, blocks.iter().cloned().map(Ok)).try_for_each(|it| it.map(drop))?;
        let listed = BTreeSet::from_iter(blocks.iter().flat_map(|it| ranks_read_for(case.base, it.clone())));
        assert!(listed.len() >= 600 && listed == nodes.1.into_inner()?);
        for length in 0..blocks[0].len().min(200) {
            assert!(ranks_read_for(case.base, blocks[0].slice(..length)).count() <= 4 << 16);
        }
    }
    Ok(())
}
