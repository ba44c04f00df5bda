//! The bytes of a bundle: a preamble, then chunks that the maker has signed one by one.
//!
//! ```text
//! "larch bundle\n" | format: u8 | length: u32 | the maker's certificate
//! for each chunk:    length: u32, top bit set in the last | bytes | signature
//! ```
//!
//! Each signature covers everything before it, so nothing is decoded until it is known to be the maker's, and
//! a file cannot be cut short, spliced or reordered unnoticed. The chunks' bytes together are a list of items,
//! each after its length.

use std::io::{ErrorKind, Read, Write};

use bytes::{Bytes, BytesMut};
use larch_records::encoding::{decode, encode};
use larch_tree::{Hash, MAX_VALUE};
use larch_trust::{Certificate, Identity};

use crate::{Error, Result};

const MAGIC: &[u8; 13] = b"larch bundle\n";
/// Format 2 added commits for safekeeping. In format 3, commits carry their saves, small ones go in runs,
/// and policies are facts. Format 4 has more kinds of decision and of mark.
pub const FORMAT: u8 = 4;
/// From or for a device. These have numbers apart, from 128.
pub const DEVICES_FORMAT: u8 = 130;
const DEVICES_FORMATS: std::ops::RangeInclusive<u8> = 128..=DEVICES_FORMAT;
const SIGNED_AS: &str = "larch bundle chunk";
const CHUNK: usize = 1 << 20;
const LAST: u32 = 1 << 31;
const SIGNATURE_BYTES: usize = 64;
const LONGEST_CERTIFICATE: usize = 64 << 10;
/// Room for a block that holds one edit of the largest value.
const LONGEST_ITEM: usize = MAX_VALUE + (8 << 20);

pub struct Writer<W> {
    out: W,
    maker: Identity,
    chain: Hash,
    chunk: Vec<u8>,
}

impl<W: Write> Writer<W> {
    pub fn begin(mut out: W, maker: Identity, format: u8) -> Result<Writer<W>> {
        let certificate = encode(&maker.certificate);
        out.write_all(
            &[MAGIC, &[format][..], &(certificate.len() as u32).to_le_bytes(), &certificate].concat(),
        )?;
        Ok(Writer { out, maker, chain: Hash::of(&certificate), chunk: Vec::new() })
    }

    pub fn item(&mut self, item: &[u8]) -> Result<()> {
        for mut rest in [&(item.len() as u32).to_le_bytes(), item] {
            while let Some(filling) = rest.split_off(..CHUNK - self.chunk.len()) {
                self.chunk.extend(filling);
                self.seal(0)?;
            }
            self.chunk.extend(rest);
        }
        Ok(())
    }

    /// Writes a list of blocks, which an empty item ends.
    pub fn blocks(&mut self, blocks: impl Iterator<Item = larch_transfer::Result<Bytes>>) -> Result<()> {
        blocks.chain([Ok(Bytes::new())]).try_for_each(|block| self.item(&block?))
    }

    pub fn finish(mut self) -> Result<()> {
        self.seal(LAST)?;
        Ok(self.out.flush()?)
    }

    fn seal(&mut self, flag: u32) -> Result<()> {
        let length = (self.chunk.len() as u32 | flag).to_le_bytes();
        self.chain = extend(self.chain, length, &self.chunk);
        let signature = encode(&self.maker.sign(SIGNED_AS, &self.chain.0));
        [&length[..], &self.chunk, &signature].iter().try_for_each(|bytes| self.out.write_all(bytes))?;
        self.chunk.clear();
        Ok(())
    }
}

pub struct Reader<R> {
    input: R,
    /// Whom the chunks are checked against. Whether to trust it is for the caller.
    pub maker: Certificate,
    pub format: u8,
    chain: Hash,
    checked: BytesMut,
    has_ended: bool,
}

impl<R: Read> Reader<R> {
    pub fn is_from_or_for_a_device(&self) -> bool {
        DEVICES_FORMATS.contains(&self.format)
    }

    pub fn begin(mut input: R) -> Result<Reader<R>> {
        let mut magic = Vec::new();
        input.by_ref().take(MAGIC.len() as u64).read_to_end(&mut magic)?;
        if magic != MAGIC {
            return Err(Error::Invalid("that is not a bundle; `larch bundle create` makes one".into()));
        }
        let [format, length @ ..] = read_array::<5>(&mut input)?;
        if !(1..=FORMAT).contains(&format) && !DEVICES_FORMATS.contains(&format) {
            return Err(Error::Invalid(format!("the bundle has format {format}; upgrade Larch to read it")));
        }
        let certificate = read_bytes(&mut input, u32::from_le_bytes(length) as usize, LONGEST_CERTIFICATE)?;
        let maker = decode(&certificate).map_err(|_| damaged())?;
        Ok(Reader {
            format,
            input,
            maker,
            chain: Hash::of(&certificate),
            checked: BytesMut::new(),
            has_ended: false,
        })
    }

    pub fn item(&mut self) -> Result<Bytes> {
        let length = bytes::Buf::get_u32_le(&mut self.take(4)?) as usize;
        if length > LONGEST_ITEM {
            Err(Error::Invalid("the bundle has an item that is too long".into()))
        } else {
            self.take(length)
        }
    }

    /// The next list of blocks. It must be read to its end before anything else.
    pub fn blocks(&mut self) -> impl Iterator<Item = larch_transfer::Result<Bytes>> {
        let next = || self.item().map(|block| Some(block).filter(|block| !block.is_empty())).transpose();
        std::iter::from_fn(next)
            .fuse()
            .map(|block| block.map_err(|error| larch_transfer::Error::Other(error.into())))
    }

    /// Checks that the bundle ends here.
    pub fn finish(mut self) -> Result<()> {
        if !self.has_ended {
            self.read_chunk()?;
        }
        let is_end = self.has_ended && self.checked.is_empty() && self.input.read(&mut [0])? == 0;
        if is_end { Ok(()) } else { Err(Error::Invalid("the bundle goes on after its end".into())) }
    }

    fn take(&mut self, length: usize) -> Result<Bytes> {
        while self.checked.len() < length {
            self.read_chunk()?;
        }
        Ok(self.checked.split_to(length).freeze())
    }

    fn read_chunk(&mut self) -> Result<()> {
        let length = read_array(&mut self.input)?;
        let chunk = read_bytes(&mut self.input, (u32::from_le_bytes(length) & !LAST) as usize, CHUNK)?;
        let signature = decode(&read_array::<SIGNATURE_BYTES>(&mut self.input)?).map_err(|_| damaged())?;
        self.chain = extend(self.chain, length, &chunk);
        self.maker.verify(SIGNED_AS, &self.chain.0, &signature).map_err(|_| damaged())?;
        self.has_ended = u32::from_le_bytes(length) & LAST != 0;
        self.checked.extend_from_slice(&chunk);
        Ok(())
    }
}

fn extend(chain: Hash, length: [u8; 4], chunk: &[u8]) -> Hash {
    Hash::of(&[&chain.0[..], &length, &Hash::of(chunk).0].concat())
}

fn read_array<const N: usize>(input: &mut impl Read) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    fill(input, &mut bytes).map(|()| bytes)
}

fn read_bytes(input: &mut impl Read, length: usize, limit: usize) -> Result<Vec<u8>> {
    let mut bytes = vec![0; Some(length).filter(|&length| length <= limit).ok_or_else(damaged)?];
    fill(input, &mut bytes).map(|()| bytes)
}

fn fill(input: &mut impl Read, bytes: &mut [u8]) -> Result<()> {
    input.read_exact(bytes).map_err(|error| match error.kind() {
        ErrorKind::UnexpectedEof => Error::Invalid("the bundle ends too soon; copy it again".into()),
        _ => error.into(),
    })
}

fn damaged() -> Error {
    Error::Invalid("the bundle is damaged or has been altered; copy it again".into())
}
