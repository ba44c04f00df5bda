//! Files outside the store: which one a path names, and access at an offset.

use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};

/// Equal for all paths to one file or folder, even those through a link or another mount.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    device: u64,
    inode: u64,
}

impl Identity {
    /// Follows links.
    pub fn of(path: &Path) -> io::Result<Identity> {
        path.metadata().map(|about| Identity { device: about.dev(), inode: about.ino() })
    }
}

/// Reads and writes that several threads may make on one handle at once.
pub trait AtOffset {
    /// Fills `buffer`, or fails.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Writes all of `bytes`, or fails.
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
}

impl AtOffset for File {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        FileExt::read_exact_at(self, buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        FileExt::write_all_at(self, bytes, offset)
    }
}

/// Gives the space of these bytes back to the file system. The file keeps its length.
pub fn punch_hole(file: &File, bytes: Range<u64>) -> io::Result<()> {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    Ok(fallocate(file, flags, bytes.start, bytes.end - bytes.start)?)
}

/// Whether this is a whole disk or partition.
pub fn is_block_device(about: &Metadata) -> bool {
    about.file_type().is_block_device()
}
