//! Checking every node that the records reach.

use bytes::Bytes;
use larch_tree::Tree;

use super::Damage;
use crate::record::is_set_aside;
use crate::walk::{Inspects, Reached, Walk};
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
    /// Those that only records which are [set aside](crate::SET_ASIDE) reach. They are worth mending too.
    pub set_aside: Vec<Damage>,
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
        let mut visit = |record: &Bytes, trees: &[Tree], damaged: &mut Vec<Damage>| -> Result<()> {
            for &root in trees {
                let name =
                    |it: Reached| Damage { link: it.link, root, path: it.path(), record: record.clone() };
                damaged.extend(walk.find_damage(root)?.into_iter().map(name));
            }
            Ok(())
        };
        let (mut damaged, mut set_aside, mut last) = (Vec::new(), Vec::new(), Vec::new());
        visit(&Bytes::new(), &[session.catalog().fold.tree], &mut damaged)?;
        let is_catalog_sound = damaged.is_empty();
        for found in session.scan(b"") {
            match found {
                Err(error) if error.is_unreadable() && !is_catalog_sound => break,
                Err(error) => return Err(error),
                Ok((name, record)) if is_set_aside(&name) => last.push((name, record)),
                Ok((name, record)) => visit(&name, &record.trees, &mut damaged)?,
            }
        }
        last.iter().try_for_each(|(name, record)| visit(name, &record.trees, &mut set_aside))?;
        Ok(Verified { nodes: walk.nodes_read, bytes: walk.bytes_read, damaged, set_aside })
    }
}
