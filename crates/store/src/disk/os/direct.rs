//! Reading past the system's cache.
//!
//! The cache works in pages of 4 KiB, so a leaf of 1.7 KB costs it nearly 6. A direct read takes whole sectors, and
//! one system call starts hundreds of them.

use std::fs::{File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

use io_uring::{IoUring, opcode, types};
use linux_raw_sys::general::{__NR_cachestat, cachestat, cachestat_range};
use rustix::fs::{AtFlags, StatxFlags};

use crate::disk::PAGE;

const READS_AT_ONCE: usize = 256;

/// A second handle on a file, whose reads skip the cache.
pub(super) struct DirectFile {
    file: File,
    /// What each read's offset, length and address must be a multiple of.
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
        let file = OpenOptions::new().read(true).custom_flags(libc::O_DIRECT).open(path).ok()?;
        Some(DirectFile { file, sector })
    }

    pub fn read(&self, bytes: Range<u64>) -> DirectRead<'_> {
        DirectRead { from: self, bytes }
    }
}

/// Whether the cache is known to lack some of `bytes`. Linux says from 6.5 on. Trying a read would start one.
pub(super) fn is_uncached(file: &File, bytes: &Range<u64>) -> bool {
    let range = cachestat_range { off: bytes.start, len: bytes.end - bytes.start };
    let mut found =
        cachestat { nr_cache: 0, nr_dirty: 0, nr_writeback: 0, nr_evicted: 0, nr_recently_evicted: 0 };
    // SAFETY: both pointers are to structures of the kernel's own layout, which outlive the call.
    let status = unsafe {
        libc::syscall(__NR_cachestat.into(), file.as_raw_fd(), &raw const range, &raw mut found, 0)
    };
    status == 0 && found.nr_cache < bytes.end.div_ceil(PAGE) - bytes.start / PAGE
}

/// A read that [`DiskFile::direct_read`](crate::DiskFile::direct_read) offers.
pub struct DirectRead<'a> {
    from: &'a DirectFile,
    bytes: Range<u64>,
}

impl DirectRead<'_> {
    fn sectors(&self) -> Range<u64> {
        let sector = self.from.sector;
        self.bytes.start / sector * sector..self.bytes.end.next_multiple_of(sector)
    }
}

/// Makes direct reads for one thread at a time.
pub(crate) struct DirectReader {
    ring: IoUring,
    buffer: Vec<u8>,
}

impl DirectReader {
    /// Fails where io_uring is forbidden, as it is in most containers.
    pub fn new() -> io::Result<DirectReader> {
        Ok(DirectReader { ring: IoUring::new(READS_AT_ONCE as u32)?, buffer: Vec::new() })
    }

    /// Gives `take` the bytes of each read that succeeds, by its index. After an error the reader is gone.
    pub fn read(
        mut self,
        reads: &[DirectRead],
        mut take: impl FnMut(usize, &[u8]),
    ) -> io::Result<DirectReader> {
        for (first, reads) in (0..).step_by(READS_AT_ONCE).zip(reads.chunks(READS_AT_ONCE)) {
            let starts = self.queue(reads);
            while self.ring.completion().len() < reads.len() {
                if let Err(error) = self.ring.submit_and_wait(reads.len())
                    && error.kind() != io::ErrorKind::Interrupted
                {
                    // The kernel may still write to it.
                    self.buffer.leak();
                    return Err(error);
                }
            }
            for ended in self.ring.completion() {
                let index = ended.user_data() as usize;
                let (read, count) = (&reads[index], ended.result().max(0) as usize);
                let [from, to] =
                    [read.bytes.start, read.bytes.end].map(|at| (at - read.sectors().start) as usize);
                if let Some(bytes) = self.buffer[starts[index]..][..count].get(from..to) {
                    take(first + index, bytes);
                }
            }
        }
        Ok(self)
    }

    /// Returns where in the buffer each read will go.
    fn queue(&mut self, reads: &[DirectRead]) -> Vec<usize> {
        let length = |read: &DirectRead| (read.sectors().end - read.sectors().start) as usize;
        let room = reads.iter().map(|read| length(read) + read.from.sector as usize).sum();
        self.buffer.resize(self.buffer.len().max(room), 0);
        let (buffer, mut queue, mut end) = (self.buffer.as_mut_ptr(), self.ring.submission(), 0);
        let starts = (0..).zip(reads).map(|(index, read)| {
            let start = (buffer.addr() + end).next_multiple_of(read.from.sector as usize) - buffer.addr();
            end = start + length(read);
            let file = types::Fd(read.from.file.as_raw_fd());
            let entry = opcode::Read::new(file, buffer.wrapping_add(start), length(read) as u32);
            // SAFETY: each read has its own part of the buffer, which `read` leaves alone until all have ended.
            let pushed = unsafe { queue.push(&entry.offset(read.sectors().start).build().user_data(index)) };
            pushed.expect("the queue has room for a whole batch");
            start
        });
        starts.collect()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rand::{Rng, RngCore, SeedableRng};

    use super::*;

    #[test]
    fn any_range_comes_back_unless_it_passes_the_end() {
        let (rng, mut contents) = (&mut rand_chacha::ChaCha8Rng::seed_from_u64(0), vec![0; 300_001]);
        rng.fill_bytes(&mut contents);
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&contents).unwrap();
        assert!(!is_uncached(&file, &(5..300_001)));
        let (Some(direct), Ok(reader)) = (DirectFile::of(&file), DirectReader::new()) else {
            return println!("skipped: this system offers no direct reads");
        };
        let starts = Vec::from_iter((0..700).map(|_| rng.random_range(0..300_001)));
        let ranges = starts.into_iter().map(|start| start..start + rng.random_range(1..9000));
        let reads = Vec::from_iter(ranges.chain([299_000..300_001, 0..512]).map(|bytes| direct.read(bytes)));
        let mut found = vec![None; reads.len()];
        reader.read(&reads, |index, bytes| found[index] = Some(bytes.to_vec())).unwrap();
        for (read, found) in reads.iter().zip(found) {
            assert_eq!(found.as_deref(), contents.get(read.bytes.start as usize..read.bytes.end as usize));
        }
    }
}
