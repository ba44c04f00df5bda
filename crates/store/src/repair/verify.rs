//! Checking every node that the records reach.

use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use larch_tree::{Link, Tree};

use super::Damage;
use crate::error::unless_unreadable;
use crate::record::SetAside;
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
    /// Whether any of them is wrong or missing. If not, reads failed, and the nodes may be sound.
    pub has_wrong_bytes: bool,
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

    /// The names that `is_spare` picks, of records which reach `damaged` nodes that no other record needs. Each comes
    /// with those nodes.
    pub fn spare_records_with(
        &self,
        damaged: &[Damage],
        is_spare: impl Fn(&[u8]) -> bool,
    ) -> Result<BTreeMap<Bytes, Vec<Link>>> {
        let (session, places) =
            (self.session()?, HashSet::<u64>::from_iter(damaged.iter().map(|it| it.link.place.0)));
        let inspects = |link: &Link| places.contains(&link.place.0);
        let (mut walk, mut names) = (Walk::inspecting(&self.core, &inspects), BTreeMap::<_, Vec<_>>::new());
        let aside = SetAside::read(&session)?;
        for wants_spare in [false, true] {
            for found in session.scan(b"") {
                let (name, record) = found?;
                if aside.holds(&name, &record) || is_spare(&name) != wants_spare {
                    continue;
                }
                for tree in record.trees {
                    for node in walk.find_damage(tree)?.iter().filter(|_| wants_spare) {
                        walk.forget_way_to(tree, node)?;
                        names.entry(name.clone()).or_default().push(node.link);
                    }
                }
            }
        }
        Ok(names)
    }

    /// Reads one node from the disk again. The error tells a failed read from wrong bytes.
    pub fn check_node(&self, link: &Link) -> Result<()> {
        self.core.load(link).map(drop)
    }

    /// Checks the nodes that `inspects` picks, and those on the way to them.
    pub(super) fn inspect(&self, inspects: Inspects, on_progress: OnProgress) -> Result<Verified> {
        let session = self.session()?;
        // Footers that were read earlier are no evidence of what the disk holds now.
        self.core.segments.close_all();
        let gauge = self.gauge(Stage::Verifying, on_progress);
        let mut walk = Walk::inspecting(&self.core, inspects);
        walk.gauge = &gauge;
        let visit =
            |walk: &mut Walk, record: &Bytes, trees: &[Tree], damaged: &mut Vec<Damage>| -> Result<()> {
                for &root in trees {
                    damaged.extend(
                        walk.find_damage(root)?.iter().map(|it| Damage::at(it, root, record.clone())),
                    );
                }
                Ok(())
            };
        let (mut damaged, mut set_aside, mut last) = (Vec::new(), Vec::new(), Vec::new());
        visit(&mut walk, &Bytes::new(), &session.catalog().fold.trees(), &mut damaged)?;
        let is_catalog_sound = damaged.is_empty();
        let aside = unless_unreadable(SetAside::read(&session))?.unwrap_or_default();
        for found in session.scan(b"") {
            match found {
                Err(error) if error.is_unreadable() && !is_catalog_sound => break,
                Err(error) => return Err(error),
                Ok((name, record)) if aside.holds(&name, &record) => last.push((name, record)),
                Ok((name, record)) => visit(&mut walk, &name, &record.trees, &mut damaged)?,
            }
        }
        let has_wrong_bytes = walk.has_wrong_bytes;
        // Of two records with the same trees, the first is named, so that must be the one whose name says it.
        last.sort_by_key(|(name, _)| !name.starts_with(crate::SET_ASIDE.as_bytes()));
        last.iter().try_for_each(|(name, record)| visit(&mut walk, name, &record.trees, &mut set_aside))?;
        Ok(Verified { nodes: walk.nodes_read, bytes: walk.bytes_read, damaged, has_wrong_bytes, set_aside })
    }
}
