//! Mending with no peer: by finding what a footer hides, from the other copy of the catalog, or by a node's checksum.

use std::collections::HashSet;

use bytes::Bytes;
use larch_tree::Link;

use super::Damage;
use crate::correct::corrected;
use crate::error::unless_unreadable;
use crate::log::History;
use crate::processes::Word;
use crate::segment::{Entry, fingerprint, split};
use crate::walk::Walk;
use crate::{Result, Store};

/// Each takes a fraction of a second, and more than these are not a matter of single bits.
const MOST_CORRECTIONS: usize = 32;

impl Store {
    /// Mends those of the `damaged` nodes that a footer hides, or else those that have one wrong byte or a twin here.
    /// Says how many they were.
    pub fn mend_from_within(&self, damaged: &[Damage]) -> Result<usize> {
        if damaged.is_empty() {
            return Ok(0);
        }
        let rewriting = self.core.rewrite_lock.lock()?;
        let refound = self.restore_footers(damaged.iter().map(|damage| damage.link))?;
        drop(rewriting);
        if refound > 0 {
            return Ok(refound);
        }
        let (mut found, mut shunned) = (Vec::new(), HashSet::new());
        let session = self.session()?;
        for (position, damage) in damaged.iter().enumerate() {
            let mut copies = session.catalog().fold.trees().into_iter().filter(|_| damage.record.is_empty());
            let from_twin = copies.find_map(|copy| {
                let link = self.core.way_down(copy, &damage.path).ok()?.pop()?;
                let twin = self.core.load(&link).ok().filter(|_| link.hash == damage.link.hash)?;
                // The two copies must share no node.
                shunned.extend(twin.places().iter().map(|place| place.0));
                Some(twin.canonical().clone())
            });
            let node =
                from_twin.or_else(|| (position < MOST_CORRECTIONS).then(|| self.correct(&damage.link))?);
            found.extend(node.map(|node| (damage, node)));
        }
        let count = found.len();
        if count > 0 {
            self.mend_apart_from(&shunned, found)?;
        }
        Ok(count)
    }

    /// The first commit of the current log that reaches a node whose bytes are wrong beyond correction. `None` unless
    /// going back to before it would do away with one of the `damaged` nodes.
    pub fn first_commit_with_damage(&self, damaged: &[Damage]) -> Result<Option<u64>> {
        let (session, log) = (self.session()?, &self.core.log);
        let end = log.shared.position(Word::Durable);
        let history = History::read(&log.directory, end.at(0), end)?;
        let places = HashSet::<u64>::from_iter(damaged.iter().map(|it| it.link.place.0));
        let inspects = |link: &Link| split(link.place).0 == end.log || places.contains(&link.place.0);
        let mut walk = Walk::inspecting(&self.core, &inspects);
        for found in history.first.scan(&session, b"", b"") {
            found?.1.trees.into_iter().try_for_each(|tree| walk.find_damage(tree).map(drop))?;
        }
        let is_ruined = |link: &Link| {
            self.check_node(link).is_err_and(|it| it.is_damage()) && self.correct(link).is_none()
        };
        let mut first = None;
        for update in history.updates {
            for tree in update.changes.into_iter().flat_map(|(_, it)| it.record).flat_map(|it| it.trees) {
                for node in walk.find_damage(tree)? {
                    let is_wanted = places.contains(&node.link.place.0);
                    if (is_wanted || first.is_none()) && is_ruined(&node.link) {
                        first = first.or(Some(update.sequence));
                        if is_wanted {
                            return Ok(first);
                        }
                    }
                }
            }
        }
        Ok(None)
    }

    fn correct(&self, link: &Link) -> Option<Bytes> {
        let is_sound = |stored: &[u8]| Entry::is_intact(stored, fingerprint(link.hash), link.place);
        let stored = corrected(&self.core.stored(link.place).ok()?, is_sound)?;
        Some(Entry::decode(&stored, link).ok()?.canonical().clone())
    }

    /// Mends the tree of records, without which no other tree can be found. It reads no other, and says whether it mended any node.
    pub fn mend_catalog(&self) -> Result<bool> {
        let mut has_mended = false;
        loop {
            let (session, mut damaged) = (self.session()?, Vec::new());
            let mut walk = Walk::inspecting(&self.core, &|_| true);
            for root in session.catalog().fold.trees() {
                damaged.extend(walk.find_damage(root)?.iter().map(|it| Damage::at(it, root, Bytes::new())));
            }
            if unless_unreadable(self.mend_from_within(&damaged))?.unwrap_or(0) == 0 {
                return Ok(has_mended);
            }
            has_mended = true;
        }
    }
}
