//! Checking every node that the records reach.

use bytes::Bytes;
use larch_tree::Tree;

use super::Damage;
use crate::walk::{Inspects, Walk};
use crate::{OnProgress, Result, Stage, Store};

/// What [`Store::verify`] found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verified {
    /// How many sound nodes were read.
    pub nodes: u64,
    /// Their size, uncompressed.
    pub bytes: u64,
    /// The damaged nodes. What lies below one is checked only once it is mended.
    pub damaged: Vec<Damage>,
}

impl Store {
    /// Reads from the disk, and rehashes, every node that a record reaches.
    pub fn verify(&self) -> Result<Verified> {
        self.verify_observed(None)
    }

    /// [`verify`](Store::verify), telling how far it has come.
    pub fn verify_observed(&self, on_progress: OnProgress) -> Result<Verified> {
        self.inspect(&|_| true, on_progress)
    }

    /// Checks the nodes that `inspects` picks, and those on the way to them.
    pub(super) fn inspect(&self, inspects: Inspects, on_progress: OnProgress) -> Result<Verified> {
        let session = self.session()?;
        // Footers that were read earlier are no evidence of what the disk holds now.
        self.core.segments.close_all();
        let gauge = self.gauge(Stage::Verifying, on_progress);
        let mut walk = Walk::inspecting(&self.core, inspects);
        walk.gauge = &gauge;
        let mut damaged = Vec::new();
        let mut visit = |record: &Bytes, root: Tree| -> Result<bool> {
            let found = walk.find_damage(root)?.into_iter();
            damaged.extend(found.map(|it| Damage {
                link: it.link,
                root,
                path: it.path(),
                record: record.clone(),
            }));
            Ok(damaged.is_empty())
        };
        let is_catalog_sound = visit(&Bytes::new(), session.catalog().fold.tree)?;
        for found in session.scan(b"") {
            let (name, record) = match found {
                Err(error) if error.is_damage() && !is_catalog_sound => break,
                found => found?,
            };
            record.trees.iter().try_for_each(|tree| visit(&name, *tree).map(drop))?;
        }
        Ok(Verified { nodes: walk.nodes_read, bytes: walk.bytes_read, damaged })
    }
}
