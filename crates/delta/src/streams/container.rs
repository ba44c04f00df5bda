//! Up to eight byte streams in one block, each compressed if that makes it shorter.
//!
//! A byte says which streams are present. Each then has its length and whether it is compressed,
//! its compressed length if so, and its bytes.

use std::borrow::Cow;

use super::frames::{Search, compress, decompress};
use crate::error::require;
use crate::{Error, Result};

const COUNT: usize = 8;

#[derive(Clone, Copy)]
pub enum Stream {
    Actions,
    Gaps,
    KeyShapes,
    KeyTails,
    LiteralLengths,
    Copies,
    Literals,
    Wholes,
}

#[derive(Default)]
pub struct Streams([Vec<u8>; COUNT]);

impl Streams {
    pub fn put(&mut self, stream: Stream, bytes: &[u8]) {
        self.0[stream as usize].extend_from_slice(bytes);
    }

    pub fn put_number(&mut self, stream: Stream, number: u64) {
        put_varint(&mut self.0[stream as usize], number);
    }

    pub fn total_length(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    pub fn pack(&self, search: Search, earlier: &[u8], block: &mut Vec<u8>) -> Result<()> {
        block.push(self.0.iter().rev().fold(0, |present, bytes| present << 1 | u8::from(!bytes.is_empty())));
        for (index, bytes) in self.0.iter().enumerate().filter(|(_, bytes)| !bytes.is_empty()) {
            let frame = compress(bytes, earlier_for(index, earlier), search)
                .map_err(|error| Error::Other(error.into()))?;
            put_varint(block, (bytes.len() as u64) << 1 | u64::from(frame.is_some()));
            if let Some(frame) = &frame {
                put_varint(block, frame.len() as u64);
            }
            block.extend_from_slice(frame.as_ref().unwrap_or(bytes));
        }
        Ok(())
    }

    /// Returns the streams, which may hold `room` bytes in all, and what follows them.
    ///
    /// `earlier` gives the text that whole values refer to, from the streams before theirs.
    pub fn unpack<'a, 'e>(
        mut block: &'a [u8],
        earlier: impl Fn(&Streams) -> Result<Cow<'e, [u8]>>,
        mut room: usize,
    ) -> Result<(Streams, &'a [u8])> {
        let mut streams = Streams::default();
        let present = take(&mut block, 1)?[0];
        for index in (0..COUNT).filter(|index| present >> index & 1 == 1) {
            let tagged = take_size(&mut block)?;
            let length = tagged >> 1;
            room = room.checked_sub(length).ok_or(Error::Malformed("a stream is too long"))?;
            if tagged & 1 == 0 {
                streams.0[index] = take(&mut block, length)?.to_vec();
                continue;
            }
            let earlier = if index == Stream::Wholes as usize { earlier(&streams)? } else { Cow::default() };
            streams.0[index] = decompress(take_sized(&mut block)?, &earlier, length)
                .ok_or(Error::Malformed("a stream does not decompress"))?;
        }
        Ok((streams, block))
    }

    pub fn reader(&self) -> Reader<'_> {
        Reader(self.0.each_ref().map(Vec::as_slice))
    }
}

/// Only whole values refer to the text of earlier blocks.
fn earlier_for(stream: usize, earlier: &[u8]) -> &[u8] {
    if stream == Stream::Wholes as usize { earlier } else { &[] }
}

/// The unread part of each stream.
pub struct Reader<'a>([&'a [u8]; COUNT]);

impl<'a> Reader<'a> {
    pub fn take(&mut self, stream: Stream, length: usize) -> Result<&'a [u8]> {
        take(&mut self.0[stream as usize], length)
    }

    pub fn rest(&mut self, stream: Stream) -> &'a [u8] {
        std::mem::take(&mut self.0[stream as usize])
    }

    pub fn number(&mut self, stream: Stream) -> Result<u64> {
        take_varint(&mut self.0[stream as usize])
    }

    pub fn size(&mut self, stream: Stream) -> Result<usize> {
        take_size(&mut self.0[stream as usize])
    }

    pub fn is_finished(&self) -> bool {
        self.0.iter().all(|rest| rest.is_empty())
    }
}

pub fn put_varint(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

fn take<'a>(bytes: &mut &'a [u8], length: usize) -> Result<&'a [u8]> {
    bytes.split_off(..length).ok_or(Error::Malformed("a block is cut short"))
}

/// The bytes that follow their length.
pub fn take_sized<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8]> {
    let length = take_size(bytes)?;
    take(bytes, length)
}

fn take_varint(bytes: &mut &[u8]) -> Result<u64> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = take(bytes, 1)?[0];
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(Error::Malformed("a number is too long"))
}

fn take_size(bytes: &mut &[u8]) -> Result<usize> {
    let size = take_varint(bytes)?;
    require(size < 1 << 30, "a size is too large")?;
    Ok(size as usize)
}
