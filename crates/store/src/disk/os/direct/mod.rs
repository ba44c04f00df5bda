//! Reading and writing past the system's cache.
//!
//! The cache works in pages of 4 KiB, so a leaf of 1.7 KB costs it nearly 6. A direct read takes whole sectors, and
//! one system call starts dozens of them.

#[cfg_attr(target_pointer_width = "32", path = "no_ring.rs")]
mod ring;

use std::fs::{File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use linux_raw_sys::general::{__NR_cachestat, cachestat, cachestat_range};
pub(crate) use ring::DirectReader;
use rustix::fs::{AtFlags, OFlags, StatxFlags};

use crate::disk::PAGE;

const MISSES_TO_TRUST: usize = 16;

/// A second handle on a file, whose reads and writes skip the cache.
pub(super) struct DirectFile {
    file: File,
    /// What each read's offset, length and address must be a multiple of.
    #[cfg_attr(target_pointer_width = "32", allow(dead_code, reason = "only the ring reads it"))]
    sector: u64,
}

impl DirectFile {
    /// `None` if the file system offers no direct reads.
    pub fn of(file: &File) -> Option<DirectFile> {
        let status = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
        let sector = u64::from(status.stx_dio_offset_align.max(status.stx_dio_mem_align));
        (1..=PAGE).contains(&sector).then_some(())?;
        // Its name may be another file's by now.
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let writes = rustix::fs::fcntl_getfl(file).ok()?.contains(OFlags::RDWR);
        let file =
            OpenOptions::new().read(true).write(writes).custom_flags(libc::O_DIRECT).open(path).ok()?;
        Some(DirectFile { file: super::above_standard_streams(file).ok()?, sector })
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    pub fn read(&self, bytes: Range<u64>) -> DirectRead<'_> {
        DirectRead { from: self, bytes }
    }
}

/// Guesses what the system's cache lacks of one file. Asking costs a tenth of what a read does, so after many misses in
/// a row it asks less often. A wrong guess costs only a read.
#[derive(Default)]
pub(super) struct Misses(AtomicUsize);

impl Misses {
    pub fn is_likely(&self, file: &File, bytes: &Range<u64>) -> bool {
        let in_a_row = self.0.load(Relaxed);
        let is_miss = (in_a_row >= MISSES_TO_TRUST && !in_a_row.is_multiple_of(MISSES_TO_TRUST))
            || is_uncached(file, bytes);
        self.0.store(if is_miss { in_a_row.wrapping_add(1) } else { 0 }, Relaxed);
        is_miss
    }
}

/// Whether the cache is known to lack some of `bytes`. Linux says from 6.5 on. Trying a read would start one.
fn is_uncached(file: &File, bytes: &Range<u64>) -> bool {
    let range = cachestat_range { off: bytes.start, len: bytes.end - bytes.start };
    let mut found =
        cachestat { nr_cache: 0, nr_dirty: 0, nr_writeback: 0, nr_evicted: 0, nr_recently_evicted: 0 };
    // SAFETY: both pointers are to structures of the kernel's own layout, which outlive the call.
    let status = unsafe {
        libc::syscall(__NR_cachestat as libc::c_long, file.as_raw_fd(), &raw const range, &raw mut found, 0)
    };
    status == 0 && found.nr_cache < bytes.end.div_ceil(PAGE) - bytes.start / PAGE
}

/// A read that [`DiskFile::direct_read`](crate::DiskFile::direct_read) offers.
#[cfg_attr(target_pointer_width = "32", expect(dead_code, reason = "only the ring reads it"))]
pub struct DirectRead<'a> {
    from: &'a DirectFile,
    bytes: Range<u64>,
}
