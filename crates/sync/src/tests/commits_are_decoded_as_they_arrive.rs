//! A commit that is decoded a run at a time comes to the same as a whole one, and is refused for the same faults.

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use larch_core::replica::current;
use larch_history::{Change, HeldCommit, Version, held};
use larch_store::Session;

use super::support::*;
use crate::exchange::packing::{Base, HeadStart, unpack, unpack_rest};
use crate::exchange::sections::Reader;
use crate::sync::Node;
use crate::{Edit, Replica, Result};

const KEYS: usize = 40_000;

/// A commit that edits its crew's earlier edits, so that both of its first sections have several blocks.
struct Upload {
    node: Node,
    session: Session,
    held: HeldCommit,
    base: Version,
    blocks: Vec<Bytes>,
}

impl Upload {
    fn new(dir: &tempfile::TempDir) -> Upload {
        let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
        let long = |text: String| text.repeat(3000 / text.len());
        home(&depot).import((0..KEYS).map(|n| Ok(Edit::put(key(n), n.to_string())))).unwrap();
        depot.integrate().unwrap();
        let [_, id] = ["first", "second"].map(|day| {
            let edits = (0..KEYS).step_by(10).map(|n| Edit::put(key(n), long(format!("{day} {n} "))));
            home(&depot).save(edits).unwrap();
            home(&depot).commit("").unwrap().unwrap()
        });
        let (node, session) = (Node::brief(&depot, Arc::new(drop)).unwrap(), depot.session().unwrap());
        let (held, base) = (held(&session, id).unwrap(), current(&session).unwrap().mainline.version);
        let parcel = node.pack_commit(&session, &held, Base::MadeOn).unwrap();
        let blocks = node.shelf.blocks(parcel).unwrap().try_collect().unwrap();
        Upload { node, session, held, base, blocks }
    }

    /// Gives the change, and the number of runs, when `blocks` arrive `step` bytes at a time.
    fn decode_in_runs(&self, blocks: &[Bytes], step: usize) -> Result<(Change, usize)> {
        let Upload { node, session, held, .. } = self;
        let parcel = node.shelf.put(blocks.iter().cloned().map(Ok))?;
        let (mut so_far, mut runs) = (HeadStart::on(self.base), 0);
        for arrived in (0..parcel.bytes).step_by(step) {
            if let Some(run) = HeadStart::next_run(&node.shelf, parcel, so_far.position, arrived)? {
                (so_far, runs) = (so_far.with_run(run, session, &held.commit)?, runs + 1);
            }
        }
        let rest = Reader::new(node.shelf.blocks_within(parcel, so_far.position..parcel.bytes)?);
        Ok((unpack_rest(so_far, rest, session, &held.commit)?.0, runs))
    }
}

#[test]
fn runs_come_to_the_commits_change_unless_their_blocks_are_out_of_order() {
    let dir = tempfile::tempdir().unwrap();
    let upload = Upload::new(&dir);
    let sections = upload.blocks.iter().map(|block| block[0]).dedup_with_count().collect_vec();
    assert!(matches!(sections[..], [(2.., 0), (3.., 1)]), "{sections:?}");

    let (change, runs) = upload.decode_in_runs(&upload.blocks, 64).unwrap();
    assert_eq!((change.roots(), runs), (upload.held.change.roots(), upload.blocks.len() - 1));

    for first in 0..upload.blocks.len() - 1 {
        let mut blocks = upload.blocks.clone();
        blocks.swap(first, first + 1);
        let whole = Reader::new(blocks.iter().cloned().map(Ok));
        assert!(unpack(whole, &upload.session, upload.base, &upload.held.commit).is_err());
        let longest = blocks.iter().map(Bytes::len).max().unwrap();
        for step in [64, 2 * longest] {
            assert!(upload.decode_in_runs(&blocks, step).is_err(), "{first} {step}");
        }
    }
}
