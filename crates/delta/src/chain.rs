//! Joins blocks that repeat one another's values into one block, and parts them again.
//!
//! A chain is a header and then its parts, each with its length. A part is a block, or *linked*
//! rows, which are compressed after the keys and new values of the parts before them.

use std::collections::VecDeque;

use bytes::Bytes;
use itertools::{Either, Itertools};
use larch_tree::Difference;

use crate::Result;
use crate::block::{Header, Method};
use crate::streams::{put_varint, take_sized};

/// How far back a linked part can refer.
pub const REACH: usize = 64 << 20;
/// How far back zstd's best search is given time to look. It is the window of its level 19.
pub const NEAR_REACH: usize = 8 << 20;
/// A chain grows no longer than this, because a cut transfer starts its block again.
const LONGEST_CHAIN: usize = 32 << 20;

fn texts(changes: &[Difference]) -> impl DoubleEndedIterator<Item = &[u8]> {
    changes.iter().flat_map(|change| [&change.key[..], change.new.as_deref().unwrap_or(&[])])
}

/// The length of the keys and new values.
pub fn text_length(changes: &[Difference]) -> usize {
    texts(changes).map(<[u8]>::len).sum()
}

/// The last `most` bytes of `earlier` followed by the keys and new values of `blocks`.
pub fn recent_text(earlier: &[u8], blocks: &[Vec<Difference>], most: usize) -> Vec<u8> {
    let (mut pieces, mut room) = (Vec::new(), most);
    for text in blocks.iter().flat_map(|changes| texts(changes)).rev().chain([earlier]) {
        pieces.push(&text[text.len().saturating_sub(room)..]);
        room = room.saturating_sub(text.len());
        if room == 0 {
            break;
        }
    }
    pieces.reverse();
    pieces.concat()
}

pub struct Linked {
    pub part: Vec<u8>,
    /// How much of the text before it must be in the same chain.
    pub reach: usize,
}

/// The ways to send one run of edits.
pub struct Encodings {
    pub alone: Vec<u8>,
    /// It is smaller, if there is one.
    pub linked: Option<Linked>,
    pub text_length: usize,
}

#[derive(Default)]
struct Chain {
    parts: Vec<Vec<u8>>,
    size: usize,
    text_length: usize,
}

impl Chain {
    fn of(part: Vec<u8>, text_length: usize) -> Chain {
        Chain { size: part.len(), parts: vec![part], text_length }
    }

    fn followed_by(mut self, later: Chain) -> Chain {
        self.parts.extend(later.parts);
        Chain { size: self.size + later.size, text_length: self.text_length + later.text_length, ..self }
    }

    fn into_block(mut self) -> Bytes {
        if self.parts.len() == 1 {
            return self.parts.remove(0).into();
        }
        let mut block = Header { method: Method::Chain, scale: 0 }.start_block();
        for part in self.parts {
            put_varint(&mut block, part.len() as u64);
            block.extend(part);
        }
        block.into()
    }
}

/// Holds blocks back until no later one can link to them.
#[derive(Default)]
pub struct Chainer(VecDeque<Chain>);

impl Chainer {
    pub fn push(&mut self, Encodings { alone, linked, text_length }: Encodings) {
        let chain = match linked
            .and_then(|Linked { part, reach }| Some((self.first_needed(part.len(), reach)?, part)))
        {
            Some((first, part)) => {
                let parts = self.0.drain(first..).chain([Chain::of(part, text_length)]);
                parts.fold(Chain::default(), Chain::followed_by)
            }
            None => Chain::of(alone, text_length),
        };
        self.0.push_back(chain);
    }

    /// Where a chain must start to hold the last `reach` bytes of text, if `size` more bytes fit it.
    fn first_needed(&self, mut size: usize, mut reach: usize) -> Option<usize> {
        let first = self.0.iter().rposition(|chain| {
            (size, reach) = (size + chain.size, reach.saturating_sub(chain.text_length));
            reach == 0
        });
        first.filter(|_| size <= LONGEST_CHAIN)
    }

    /// The blocks that are settled. At the end of the change, that is all of them.
    pub fn take(&mut self, is_end: bool) -> Vec<Bytes> {
        let (mut size, mut text_length) = (0, 0);
        let is_in_reach = |chain: &&Chain| {
            size += chain.size;
            let is_in_reach = !is_end && text_length < REACH && size < LONGEST_CHAIN;
            text_length += chain.text_length;
            is_in_reach
        };
        let held = self.0.iter().rev().take_while(is_in_reach).count();
        self.0.drain(..self.0.len() - held).map(Chain::into_block).collect()
    }
}

pub struct Part {
    pub bytes: Bytes,
    /// Whether the next part is of the same chain.
    pub is_followed: bool,
    /// Whether the part before it is.
    follows: bool,
}

impl Part {
    /// Whether it cannot be decoded before the parts that it follows.
    pub fn is_linked(&self) -> bool {
        let method = Header::of(&self.bytes).map(|header| header.method);
        self.follows && matches!(method, Ok(Method::LinkedRows | Method::RecalledRows))
    }

    /// What the next part may refer to, given what this one could and its own `changes`.
    pub fn text_for_next(&self, earlier: &[u8], changes: &Vec<Difference>) -> Vec<u8> {
        if self.is_followed { recent_text(earlier, std::slice::from_ref(changes), REACH) } else { Vec::new() }
    }
}

pub fn all_parts(blocks: impl Iterator<Item = Result<Bytes>>) -> impl Iterator<Item = Result<Part>> {
    blocks.map_ok(parts).flatten_ok().map(Result::flatten).fuse()
}

/// The parts of a chain, or any other block whole.
pub fn parts(block: Bytes) -> impl Iterator<Item = Result<Part>> {
    if !matches!(Header::of(&block), Ok(Header { method: Method::Chain, .. })) || block.len() == 1 {
        return Either::Left(std::iter::once(Ok(Part { bytes: block, is_followed: false, follows: false })));
    }
    let mut unread = block.slice(1..);
    Either::Right(std::iter::from_fn(move || {
        let chain = Some(std::mem::take(&mut unread)).filter(|chain| !chain.is_empty())?;
        let (mut rest, follows) = (&chain[..], 1 + chain.len() < block.len());
        Some(take_sized(&mut rest).map(|part| {
            unread = chain.slice_ref(rest);
            Part { bytes: chain.slice_ref(part), is_followed: !rest.is_empty(), follows }
        }))
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The number of parts in each block, for runs of 4 MiB of text that cost `linked` bytes if they link.
    fn chain_lengths(linked: &[Option<usize>]) -> Vec<usize> {
        let (mut chainer, mut blocks) = (Chainer::default(), Vec::new());
        for (index, size) in linked.iter().enumerate() {
            let linked = size.map(|size| Linked { part: vec![0; size], reach: NEAR_REACH.min(index << 22) });
            chainer.push(Encodings { alone: vec![0; 3 << 20], linked, text_length: 4 << 20 });
            blocks.extend(chainer.take(false));
        }
        blocks.extend(chainer.take(true));
        blocks.into_iter().map(|block| parts(block).count()).collect()
    }

    #[test]
    fn a_chain_starts_as_far_back_as_its_links_reach() {
        assert_eq!(chain_lengths(&[None, None, None, Some(9), None, None, None]), [1, 3, 1, 1, 1]);
        assert_eq!(chain_lengths(&[None, Some(9), None, Some(9)]), [4]);
    }

    #[test]
    fn a_full_chain_ends_and_the_next_links_only_to_itself() {
        assert_eq!(chain_lengths(&[&[None][..], &[Some(2 << 20); 19]].concat()), [15, 5]);
        assert_eq!(chain_lengths(&[&[None][..], &[Some(2 << 20); 16]].concat()), [15, 1, 1]);
    }
}
