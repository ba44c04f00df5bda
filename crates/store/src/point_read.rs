//! Reading one key: from the hot keys, from cached nodes, or from as little of a stored leaf as will do.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;

use larch_tree::{Found, Kind, Link, Node, Result};

use crate::abridged::is_abridged;
use crate::cache::{Name, Sought};
use crate::segment::{Entry, split};
use crate::store::Core;

/// Whether a read may wait for the disk.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Patience {
    Waits,
    /// It fails unless its bytes are in the store's cache or the system's.
    GivesUp,
}

pub(crate) fn would_wait() -> larch_tree::Error {
    larch_tree::Error::other(std::io::Error::from(std::io::ErrorKind::WouldBlock))
}

impl Core {
    /// As [`Nodes::find`](larch_tree::Nodes::find).
    #[inline(always)]
    pub fn find(&self, root: &Link, key: &[u8], value: &mut Vec<u8>, patience: Patience) -> Result<Found> {
        let sought = self.cache.sought(root, key);
        if sought.as_ref().is_some_and(|sought| self.cache.recall(sought, None, value)) {
            return Ok(Found::Copied);
        }
        let (found, leaf) = match self.cache.descend(root, key, value) {
            Break(answer) => answer,
            Continue(missing) => self.find_from(missing, key, sought.as_ref(), value, patience)?,
        };
        if let (Some(sought), Found::Copied) = (&sought, found) {
            self.cache.remember(sought, leaf, value);
        }
        Ok(found)
    }

    /// Goes on from a node that is not cached. It also names the last node on the way.
    #[inline(never)]
    fn find_from(
        &self,
        mut link: Link,
        key: &[u8],
        sought: Option<&Sought>,
        value: &mut Vec<u8>,
        patience: Patience,
    ) -> Result<(Found, Name)> {
        loop {
            let name = Name::of(link.hash, link.place);
            if link.level == 0 && sought.is_some_and(|sought| self.cache.recall(sought, Some(name), value)) {
                return Ok((Found::Copied, name));
            }
            if is_abridged(link.place)
                && patience == Patience::Waits
                && let Some(found) = self.find_abridged(&link, key, value)?
            {
                return Ok((found, name));
            }
            let stored = match patience {
                Patience::Waits => self.stored(link.place).ok(),
                Patience::GivesUp => Some(self.stored_in_memory(&link).ok_or_else(would_wait)?),
            };
            if let Some(stored) = &stored
                && (link.level, link.kind) == (0, Kind::Keys)
                && !self.cache.wants_leaf(link.place)
                && let Some(found) = Entry::find(stored, &link, key, value)
            {
                return Ok((found, name));
            }
            link = match self.keep(&link, stored, patience)?.step(key, value) {
                Break(found) => return Ok((found, name)),
                Continue(child) => match self.cache.descend(&child, key, value) {
                    Break(answer) => return Ok(answer),
                    Continue(missing) => missing,
                },
            };
        }
    }

    pub fn read(&self, link: &Link, patience: Patience) -> Result<Arc<Node>> {
        let stored = || (patience == Patience::GivesUp).then(|| self.stored_in_memory(link))?;
        self.cache.get(link).map_or_else(|| self.keep(link, stored(), patience), Ok)
    }

    /// Caches a node. If `stored` does not give it, any failure is met again, and reported, by loading it.
    fn keep(&self, link: &Link, stored: Option<Vec<u8>>, patience: Patience) -> Result<Arc<Node>> {
        let node = Arc::new(match stored.and_then(|stored| Entry::decode(&stored, link).ok()) {
            Some(node) => node,
            None if patience == Patience::GivesUp => return Err(would_wait()),
            None => self.load(link)?,
        });
        self.cache.insert(link.place, node.clone());
        Ok(node)
    }

    /// A node's entry, if the system has it in memory and finding it there takes no other read.
    fn stored_in_memory(&self, link: &Link) -> Option<Vec<u8>> {
        let (id, ordinal) = split(link.place);
        let segment = self.segments.if_open(id)?;
        let span = segment.known_span(ordinal)?;
        let mut bytes = vec![0; span.len()];
        segment.file.read_if_cached(&mut bytes, span.start.into()).then_some(bytes)
    }
}
