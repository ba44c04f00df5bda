//! The names of a store's files, and small files that hold one value.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::segment::SegmentId;
use crate::{Access, Disk, DiskFile, Error, Result};

const MAGIC: [u8; 8] = *b"larchdb\n";
pub(crate) const FORMAT: u32 = 2;
/// Each copy of a small file's contents has a sector to itself.
const COPY_BYTES: usize = 4096;

pub(crate) const SEGMENTS: &str = "segments";
/// Holds only what running processes tell each other. Nothing in it outlives them.
pub(crate) const RUN: &str = "run";

#[derive(Clone)]
pub(crate) struct Directory {
    pub disk: Arc<dyn Disk>,
    pub root: PathBuf,
}

impl Directory {
    pub fn path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    pub fn open(&self, name: &str, access: Access) -> Result<Arc<dyn DiskFile>> {
        let path = self.path(name);
        let named = |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
        Ok(self.disk.open(&path, access).map_err(named)?.into())
    }

    /// Creates an empty file. An old one is unlinked, not truncated, since it may have other names.
    pub fn create_afresh(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        self.remove(name)?;
        self.open(name, Access::CreateNew)
    }

    /// The size of a file, if it is there.
    pub fn size(&self, name: &str) -> Result<Option<u64>> {
        unless_missing(self.disk.file_len(&self.path(name)))
    }

    /// Removes a file, if it is there.
    pub fn remove(&self, name: &str) -> Result<()> {
        unless_missing(self.disk.remove(&self.path(name))).map(drop)
    }

    pub fn rename(&self, from: &str, to: &str) -> Result<()> {
        Ok(self.disk.rename(&self.path(from), &self.path(to))?)
    }

    pub fn sync_root(&self) -> Result<()> {
        Ok(self.disk.sync_dir(&self.root)?)
    }

    pub fn sync_segments(&self) -> Result<()> {
        Ok(self.disk.sync_dir(&self.path(SEGMENTS))?)
    }

    /// Every segment, sealed or not, in ascending order.
    pub fn segments(&self) -> Result<Vec<SegmentId>> {
        Ok(self.disk.list(&self.path(SEGMENTS))?.iter().filter_map(|name| SegmentId::parse(name)).collect())
    }

    pub fn corrupt(&self, name: &str, reason: &'static str) -> Error {
        Error::Corrupt { path: self.path(name), reason }
    }

    /// Durably writes two copies of `value` over those in a small file. A crash may leave one of each.
    pub fn overwrite(&self, name: &str, access: Access, value: &impl Serialize) -> Result<()> {
        let (file, mut bytes) = (self.open(name, access)?, encode(value)?);
        // The file's length then stays the same, which spares the sync a write.
        bytes.resize(bytes.len().next_multiple_of(64), 0);
        file.write_at(&bytes, 0)?;
        file.write_at(&bytes, COPY_BYTES as u64)?;
        Ok(file.sync()?)
    }

    /// Reads a small file, if it is there. Of its sound copies, the greatest counts.
    pub fn load<T: DeserializeOwned + Ord>(&self, name: &str) -> Result<Option<T>> {
        Ok(self.load_with_format(name)?.map(|(value, _)| value))
    }

    /// As [`Directory::load`], with the oldest format that a copy has.
    pub fn load_with_format<T: DeserializeOwned + Ord>(&self, name: &str) -> Result<Option<(T, u32)>> {
        let corrupt = || self.corrupt(name, "bad checksum");
        let bytes = match self.disk.read(&self.path(name), 2 * COPY_BYTES as u64) {
            Err(error) if error.kind() == ErrorKind::FileTooLarge => return Err(corrupt()),
            outcome => unless_missing(outcome)?,
        };
        let Some(bytes) = bytes else { return Ok(None) };
        let (mut greatest, mut oldest) = (None, FORMAT);
        for (format, payload) in bytes.chunks(COPY_BYTES).filter_map(decode) {
            if format > FORMAT {
                return Err(Error::NewerFormat(format));
            }
            oldest = oldest.min(format);
            greatest = greatest.max(postcard::from_bytes(payload).ok());
        }
        greatest.map(|value| Some((value, oldest))).ok_or_else(corrupt)
    }

    pub fn new(disk: Arc<dyn Disk>, root: &Path) -> Directory {
        Directory { disk, root: root.into() }
    }
}

fn encode(value: &impl Serialize) -> Result<Vec<u8>> {
    let mut bytes = postcard::to_extend(value, [&MAGIC[..], &FORMAT.to_le_bytes()].concat())?;
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    Ok(bytes)
}

/// The format and the payload. Only the checksum tells where the payload of an unknown format ends.
fn decode(copy: &[u8]) -> Option<(u32, &[u8])> {
    let mut splits = (0..copy.len()).map(|len| copy.split_at(len));
    let (body, _) = splits.find(|(body, rest)| rest.starts_with(&xxh3_64(body).to_le_bytes()))?;
    let (format, payload) = body.strip_prefix(&MAGIC)?.split_first_chunk()?;
    Some((u32::from_le_bytes(*format), payload))
}

fn unless_missing<T>(outcome: io::Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}

/// Reads `len` bytes, which the caller has bounded.
pub(crate) fn read_range(file: &dyn DiskFile, offset: u32, len: u32) -> Result<Vec<u8>> {
    let mut bytes = vec![0; len as usize];
    file.read_exact_at(&mut bytes, offset.into())?;
    Ok(bytes)
}
