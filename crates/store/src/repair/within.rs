//! Mending with no peer: by finding what a footer hides, from the other copy of the catalog, or by a node's checksum.

use std::collections::HashSet;

use bytes::Bytes;

use super::Damage;
use crate::correct::corrected;
use crate::error::unless_unreadable;
use crate::segment::{Entry, fingerprint};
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
            let node = from_twin.or_else(|| (position < MOST_CORRECTIONS).then(|| self.correct(damage))?);
            found.extend(node.map(|node| (damage, node)));
        }
        let count = found.len();
        if count > 0 {
            self.mend_apart_from(&shunned, found)?;
        }
        Ok(count)
    }

    fn correct(&self, Damage { link, .. }: &Damage) -> Option<Bytes> {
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
