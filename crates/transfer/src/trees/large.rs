//! Values too large for one reply. Their parts wait in a tree of their own, so they resume like anything else.

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{Edit, Hash, KeyRange, Nodes, Tree};

use super::{
    exchange::{Exchange, Outcome},
    length, shipment,
    wire::{Ask, LargeValue},
};
use crate::{Error, Result};

/// Parts are staged in chunks of this size, and begin at multiples of it.
pub const CHUNK: u64 = 16 << 10;

impl Exchange {
    /// Fetches some bytes of the value at `rank`, unless a transfer of an older version has staged them.
    pub async fn part(&self, rank: u64, value: &LargeValue, bytes: Range<u64>) -> Result<Outcome> {
        let (session, staged, prefix) = (self.session.clone(), self.staged, value.prefix());
        let chunks = KeyRange::from(chunk_key(prefix, bytes.start)..chunk_key(prefix, bytes.end));
        if self.compute(move || staged.count(&session, chunks)).await? == length(&bytes).div_ceil(CHUNK) {
            return Ok(Outcome::default());
        }
        let (blocks, wire_bytes) = self.call(Ask::Part { rank, bytes: bytes.clone() }).await?;
        let session = self.session.clone();
        let part = self.compute(move || shipment::unpack(&session, blocks).next().transpose()).await?;
        let part = part.and_then(|edit| edit.value).filter(|part| part.len() as u64 == length(&bytes));
        let part = part.ok_or(Error::Protocol("a part has the wrong length"))?;
        let parts = part.chunks(CHUNK as usize).zip(bytes.step_by(CHUNK as usize));
        let parts =
            parts.map(|(chunk, at)| Edit { key: chunk_key(prefix, at), value: Some(part.slice_ref(chunk)) });
        Ok(Outcome { parts: parts.collect(), wire_bytes, ..Outcome::default() })
    }
}

impl LargeValue {
    /// The whole entry, and `staged` without its parts.
    pub fn assemble(&self, nodes: &dyn Nodes, staged: Tree) -> Result<(Edit, Tree)> {
        let chunks: Vec<(Bytes, Bytes)> =
            staged.range(nodes, KeyRange::prefix(&self.prefix().0)).try_collect()?;
        let (keys, chunks): (Vec<Bytes>, Vec<Bytes>) = chunks.into_iter().unzip();
        let staged = staged.apply(nodes, keys.into_iter().map(|key| Ok(Edit { key, value: None })))?;
        Ok((Edit { key: self.key.clone(), value: Some(chunks.concat().into()) }, staged))
    }

    fn prefix(&self) -> Hash {
        Hash::of(&[&self.hash.0[..], &self.length.to_be_bytes(), &self.key].concat())
    }
}

fn chunk_key(prefix: Hash, offset: u64) -> Bytes {
    [&prefix.0[..], &offset.to_be_bytes()].concat().into()
}
