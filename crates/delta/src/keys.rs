//! What is known of a new key before any of it is sent.

use bytes::Bytes;
use larch_tree::MAX_KEY;

use crate::Result;
use crate::block::Budget;
use crate::error::require;
use crate::sites::{Action, Site};

/// The length of the prefix that two strings share.
pub fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

/// The length of the suffix that two strings share.
pub fn common_suffix(a: &[u8], b: &[u8]) -> usize {
    a.iter().rev().zip(b.iter().rev()).take_while(|(a, b)| a == b).count()
}

/// Follows the keys of a block in order.
#[derive(Default)]
pub struct KeyTrail {
    last: Option<Bytes>,
    /// How the last move made its key: it cut this many bytes from the front and put these there.
    renaming: (usize, Bytes),
}

impl KeyTrail {
    /// The highest key known to be below the next one.
    pub fn floor<'a>(&'a self, site: &'a Site) -> &'a [u8] {
        self.last.as_ref().max(site.below.as_ref()).map_or(&[], |key| key)
    }

    /// The key that a move has if it renames its source as the last move did.
    pub fn renamed(&self, site: &Site) -> Option<Vec<u8>> {
        let (cut, head) = &self.renaming;
        let tail = site.key.get(*cut..).filter(|_| site.action == Action::Move)?;
        Some([head, tail].concat())
    }

    pub fn follow(&mut self, site: &Site, key: &Bytes) {
        if site.action == Action::Move {
            let kept = common_suffix(&site.key, key);
            self.renaming = (site.key.len() - kept, key.slice(..key.len() - kept));
        }
        self.last = Some(key.clone());
    }

    /// Checks that a decoded key belongs at `site`, and follows it.
    pub fn accept(&mut self, site: &Site, key: &Bytes, budget: &mut Budget) -> Result<()> {
        require(key.len() <= MAX_KEY, "a key is too long")?;
        let is_in_place = self.last.as_ref().max(site.below.as_ref()) < Some(key)
            && site.above.as_ref().is_none_or(|above| key < above);
        require(is_in_place, "a key is out of order")?;
        self.follow(site, key);
        budget.spend(key.len())
    }
}
