//! Edits packed end to end: the one form that they have in memory and in the spill file.

use bytes::Bytes;
use larch_tree::{MAX_KEY, MAX_VALUE};

use super::frame;
use crate::Marks;

/// Key length (2), kind (1), body length (4) and row number (8).
pub(super) const HEADER: usize = 15;
/// Larger values are kept apart, so that a merge holds none of them until it is due.
const MAX_INLINE: usize = 8 << 10;
/// Marks count towards that, and the longest are only a little longer.
const _: () = assert!(HEADER + MAX_KEY + MAX_INLINE + 1024 <= frame::MAX_PLAIN);

pub(super) const DELETE: u8 = 0;
pub(super) const INLINE: u8 = 1;
/// The body is the offset (8) and length (4) of the value's frame in the spill file.
pub(super) const APART: u8 = 2;
/// Added to a kind if the body starts with the length (2) and bytes of the row's marks.
pub(super) const MARKED: u8 = 4;

/// One packed edit.
#[derive(Clone, Copy)]
pub(super) struct Record<'a>(pub &'a [u8]);

impl<'a> Record<'a> {
    /// The record that `bytes` start with, if it is all there.
    pub fn first(bytes: &'a [u8]) -> Option<Record<'a>> {
        let &[k0, k1, _, b0, b1, b2, b3] = bytes.first_chunk()?;
        let length = u16::from_le_bytes([k0, k1]) as usize + u32::from_le_bytes([b0, b1, b2, b3]) as usize;
        bytes.get(..HEADER + length).map(Record)
    }

    /// The whole records that `bytes` start with.
    pub fn all(mut bytes: &'a [u8]) -> impl Iterator<Item = Record<'a>> {
        std::iter::from_fn(move || Record::first(bytes).inspect(|record| bytes = &bytes[record.0.len()..]))
    }

    pub fn key(self) -> &'a [u8] {
        &self.0[HEADER..][..u16::from_le_bytes([self.0[0], self.0[1]]) as usize]
    }

    pub fn kind(self) -> u8 {
        self.0[2]
    }

    pub fn row(self) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|i| self.0[7 + i]))
    }

    /// A total order, in which the edits of one key keep the order of the input.
    pub fn order(self) -> (&'a [u8], u64) {
        (self.key(), self.row())
    }
}

/// Edits on their way into a sorter. Parsers fill one each, in parallel.
#[derive(Default)]
pub(crate) struct Chunk {
    pub(super) packed: Vec<u8>,
    /// Row, key, marks and framed value of the edits whose values are too large to pack.
    pub(super) large: Vec<(u64, Bytes, Vec<u8>, Bytes)>,
    pub(crate) rows: u64,
}

impl Chunk {
    pub fn with_capacity(bytes: usize) -> Chunk {
        Chunk { packed: Vec::with_capacity(bytes), ..Chunk::default() }
    }

    pub fn push(
        &mut self,
        row: u64,
        key: &[u8],
        value: Option<&[u8]>,
        marks: &Marks,
    ) -> larch_tree::Result<()> {
        if key.len() > MAX_KEY {
            return Err(larch_tree::Error::KeyTooLong { length: key.len() });
        }
        let marks = marks.encode();
        match value {
            None => self.pack(row, key, DELETE, &marks, &[]),
            Some(value) if marks.len() + value.len() <= MAX_INLINE => {
                self.pack(row, key, INLINE, &marks, value)
            }
            Some(value) if value.len() <= MAX_VALUE => {
                self.large.push((
                    row,
                    Bytes::copy_from_slice(key),
                    marks,
                    frame::of_value(value).map_err(larch_tree::Error::other)?,
                ));
            }
            Some(value) => return Err(larch_tree::Error::ValueTooLong { length: value.len() }),
        }
        self.rows += 1;
        Ok(())
    }

    pub(super) fn pack(&mut self, row: u64, key: &[u8], kind: u8, marks: &[u8], body: &[u8]) {
        let length = (marks.len() as u16).to_le_bytes();
        let (kind, length) = if marks.is_empty() { (kind, &[][..]) } else { (kind | MARKED, &length[..]) };
        let mut header = [0; HEADER];
        header[..2].copy_from_slice(&(key.len() as u16).to_le_bytes());
        header[2] = kind;
        header[3..7].copy_from_slice(&((length.len() + marks.len() + body.len()) as u32).to_le_bytes());
        header[7..].copy_from_slice(&row.to_le_bytes());
        [&header, key, length, marks, body].into_iter().for_each(|part| self.packed.extend_from_slice(part));
    }
}
