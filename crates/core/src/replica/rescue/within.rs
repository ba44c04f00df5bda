//! Mending unsent work with no peer, before any of it is given up. Unlike a repair, it reads nothing else.

use std::collections::HashSet;
use std::sync::Arc;

use larch_history::Version;
use larch_store::{Damage, Session};
use larch_tree::{Link, Node, Nodes, Place, Tree};
use parking_lot::Mutex;

use super::ranges::unreadable;
use super::unless_damaged;
use crate::replica::held;
use crate::replica::open_saves::OpenSaves;
use crate::{Replica, Result, tables};

/// Reads nodes, and notes those that it cannot.
struct Noting<'a>(&'a Session, Mutex<Vec<Link>>);

impl Nodes for Noting<'_> {
    fn read(&self, link: &Link) -> larch_tree::Result<Arc<Node>> {
        self.0.read(link).inspect_err(|_| self.1.lock().push(*link))
    }

    fn write(&self, nodes: &[Arc<Node>]) -> larch_tree::Result<Vec<Place>> {
        self.0.write(nodes)
    }
}

impl Replica {
    /// A mended node may show others below it, and a round that makes a footer again mends nothing else. So this goes
    /// round until the same damage is left twice.
    pub(super) fn mend_unsent_from_within(&self) -> Result<()> {
        let (record, mut tried) = (tables::BRANCHES.name(&self.default_branch().into()), HashSet::new());
        loop {
            let mut links = self.unreadable_in_unsent()?;
            links.retain(|link| self.store().check_node(link).is_err_and(|it| it.is_damage()));
            if !tried.insert(links.clone()) {
                return Ok(());
            }
            let damage = |link| Damage {
                link,
                root: Tree::from_root(link),
                path: Vec::new(),
                record: record.clone().into(),
            };
            match self.store().mend_from_within(&Vec::from_iter(links.into_iter().map(damage))) {
                Ok(1..) => {}
                // What is left can still be sent.
                Ok(0) | Err(larch_store::Error::Full) => return Ok(()),
                Err(error) => return unless_damaged::<()>(Err(error.into())).map(drop),
            }
        }
    }

    fn unreadable_in_unsent(&self) -> Result<Vec<Link>> {
        let session = self.session()?;
        let Some(head) = tables::BRANCHES.get(&session, &self.default_branch().into())? else {
            return Ok(Vec::new());
        };
        let (nodes, mainline) = (Noting(&session, Mutex::default()), head.mainline.version);
        let alone = |contents| (Version::default(), Version { contents, ..Version::default() });
        let mut pairs = vec![(mainline, head.sealed), (mainline, head.working)];
        pairs.extend(OpenSaves::of(&session, &self.default_branch().into())?.trees().map(alone));
        for id in tables::INBOX.keys(&session)? {
            let held = held(&session, id)?;
            let base = if held.commit.bulk { mainline } else { Version::default() };
            pairs.extend([(base, held.change.before), (base, held.change.after), alone(held.marks)]);
            pairs.extend(held.saves.trees().map(alone));
            unless_damaged(head.mainline.ledger.lists(&nodes, id))?;
        }
        unless_damaged(head.mainline.ledger.next_height(&nodes, &[]))?;
        for (base, version) in pairs {
            unless_damaged(unreadable(&nodes, base, version))?;
        }
        Ok(nodes.1.into_inner())
    }
}
