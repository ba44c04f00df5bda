//! The large values that a scan has read ahead, so that they share reads and threads as its leaves do.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::{
    Link, Nodes, Result,
    value::{load_large, load_many_large},
};

const MOST_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub(super) struct ValuesAhead {
    loaded: VecDeque<(Link, Bytes)>,
    /// A scan reads ahead by half of what it has taken, so a short one reads no more than it needs.
    bytes_taken: u64,
}

impl ValuesAhead {
    /// The value of `link`. `later` are those that the scan will want next, if it keeps its direction.
    pub fn take(
        &mut self,
        nodes: &dyn Nodes,
        link: Link,
        later: impl Iterator<Item = Link>,
    ) -> Result<Bytes> {
        let mut room = (self.bytes_taken / 2).min(MOST_BYTES);
        self.bytes_taken += link.count;
        if self.loaded.front().is_none_or(|(first, _)| *first != link) {
            if !std::mem::take(&mut self.loaded).is_empty() {
                (room, self.bytes_taken) = (0, 0);
            }
            let fits = |link: &Link| room.checked_sub(link.count).map(|left| room = left).is_some();
            let links = Vec::from_iter([link].into_iter().chain(later).take_while(fits));
            self.loaded.extend(links.iter().copied().zip(load_many_large(nodes, &links)?));
        }
        self.loaded.pop_front().map_or_else(|| load_large(nodes, &link), |(_, value)| Ok(value))
    }
}
