//! Neighbouring entries on their way into a new node.

use std::ops::Range;

use super::{ENTRY_OVERHEAD, Entry, IS_LINK, Node};
use crate::{Kept, Place};

/// One or more entries. Most of a new node is a few runs of an old one, each of which is copied whole.
#[derive(Clone, Copy)]
pub(crate) enum Run<'a> {
    Old { node: &'a Node, start: u16, end: u16 },
    New(&'a Entry<'a>),
}

/// The keys of a run, or its payloads.
#[derive(Clone, Copy)]
pub(super) enum Half {
    Keys,
    Payloads,
}

impl<'a> Run<'a> {
    /// Those entries of `node`, unless there are none.
    pub fn of(node: &'a Node, entries: Range<usize>) -> Option<Run<'a>> {
        (!entries.is_empty()).then_some(Run::Old {
            node,
            start: entries.start as u16,
            end: entries.end as u16,
        })
    }

    #[inline]
    pub fn len(self) -> usize {
        match self {
            Run::Old { start, end, .. } => (end - start).into(),
            Run::New(_) => 1,
        }
    }

    /// At most `count` entries from its start, and any others.
    #[inline]
    pub fn split(self, count: usize) -> (Run<'a>, Option<Run<'a>>) {
        match self {
            Run::Old { node, start, end } if count < self.len() => {
                let middle = start + count as u16;
                (Run::Old { node, start, end: middle }, Some(Run::Old { node, start: middle, end }))
            }
            _ => (self, None),
        }
    }

    /// The old node that has the longest of `runs`, and all that they keep of it.
    pub fn main_source(runs: &[Run<'a>]) -> Option<(&'a Node, Vec<Kept>)> {
        let Run::Old { node: source, .. } = *runs.iter().max_by_key(|run| run.len())? else { return None };
        let (mut kept, mut at) = (Vec::with_capacity(runs.len()), 0);
        for run in runs {
            if let Run::Old { node, start, end } = *run
                && std::ptr::eq(node, source)
            {
                kept.push(Kept { old: start.into()..end.into(), at });
            }
            at += run.len();
        }
        Some((source, kept))
    }

    pub fn last_key(self) -> &'a [u8] {
        match self {
            Run::Old { node, end, .. } => node.key(usize::from(end) - 1),
            Run::New(entry) => entry.key,
        }
    }

    /// Appends what `measure` makes of each entry's key and size.
    #[inline]
    pub fn measure<T>(self, out: &mut Vec<T>, measure: impl Fn(&[u8], usize) -> T) {
        let Run::Old { node, start, end } = self else {
            return out.push(measure(self.last_key(), self.size()));
        };
        let spans = |half| {
            let ends = node.offsets(half, start, end).array_windows();
            ends.map(|ends| ends.map(|end| usize::from(u16::from_le_bytes(end)) & !IS_LINK))
        };
        out.extend(spans(Half::Keys).zip(spans(Half::Payloads)).map(|([from, to], [start, end])| {
            measure(&node.bytes[from..to], ENTRY_OVERHEAD + to - from + end - start)
        }));
    }

    /// The bytes that it adds to a node.
    #[inline]
    pub(super) fn size(self) -> usize {
        ENTRY_OVERHEAD * self.len() + self.bytes(Half::Keys).len() + self.bytes(Half::Payloads).len()
    }

    #[inline]
    pub(super) fn bytes(self, half: Half) -> &'a [u8] {
        match (self, half) {
            (Run::Old { node, start, end }, _) => {
                let [from, to] = [start, end].map(|entry| node.offset(node.slot(half, entry)) & !IS_LINK);
                &node.bytes[from..to]
            }
            (Run::New(entry), Half::Keys) => entry.key,
            (Run::New(entry), Half::Payloads) => entry.payload,
        }
    }

    /// Fills `ends` with the offset at which each entry's half ends, if they are put at `at`.
    #[inline]
    pub(super) fn write_ends(self, half: Half, at: usize, ends: &mut [[u8; 2]]) {
        match self {
            Run::Old { node, start, end } => {
                // No offset reaches the bit that marks a link, so a move leaves that bit as it is.
                let moved = at.wrapping_sub(node.offset(node.slot(half, start)) & !IS_LINK) as u16;
                for (new, old) in ends.iter_mut().zip(&node.offsets(half, start, end)[1..]) {
                    *new = u16::from_le_bytes(*old).wrapping_add(moved).to_le_bytes();
                }
            }
            Run::New(entry) => {
                let is_link = matches!(half, Half::Payloads) && entry.place.is_some();
                let end = (at + self.bytes(half).len()) | if is_link { IS_LINK } else { 0 };
                ends[0] = (end as u16).to_le_bytes();
            }
        }
    }

    /// The places of its links.
    #[inline]
    pub(super) fn places(self) -> &'a [Place] {
        match self {
            Run::Old { node, .. } if node.places.is_empty() => &[],
            Run::Old { node, start, end } => {
                &node.places[node.links_before(start.into())..node.links_before(end.into())]
            }
            Run::New(entry) => entry.place.as_slice(),
        }
    }
}

impl Node {
    /// Which offset an entry's half starts at.
    #[inline]
    fn slot(&self, half: Half, entry: u16) -> usize {
        usize::from(entry + if matches!(half, Half::Keys) { 0 } else { self.entries })
    }

    /// The offsets that bound one half of some entries.
    #[inline]
    fn offsets(&self, half: Half, start: u16, end: u16) -> &[[u8; 2]] {
        &self.bytes[2..].as_chunks().0[self.slot(half, start)..=self.slot(half, end)]
    }
}
