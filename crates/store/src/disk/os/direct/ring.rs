//! Many direct reads at once, through io_uring.

use std::io;
use std::mem::ManuallyDrop;
use std::ops::{Range, RangeInclusive};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use io_uring::{IoUring, opcode, types};

use super::DirectRead;
use crate::disk::Pages;

/// All readers together must fit in the disk's queue. The kernel hands any more reads to threads, which is dear.
const READS_IN_ALL: usize = 192;
const READS_OF_ONE: RangeInclusive<usize> = 16..=64;
const BUFFER: usize = 1 << 20;

static READERS_AT_WORK: AtomicUsize = AtomicUsize::new(0);

/// Counts as one of the readers at work.
struct Share;

impl Share {
    fn take() -> Share {
        READERS_AT_WORK.fetch_add(1, Relaxed);
        Share
    }

    fn reads(&self) -> usize {
        (READS_IN_ALL / READERS_AT_WORK.load(Relaxed)).clamp(*READS_OF_ONE.start(), *READS_OF_ONE.end())
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        READERS_AT_WORK.fetch_sub(1, Relaxed);
    }
}

impl DirectRead<'_> {
    fn length(&self) -> usize {
        (self.sectors().end - self.sectors().start) as usize
    }

    fn sectors(&self) -> Range<u64> {
        let sector = self.from.sector;
        self.bytes.start / sector * sector..self.bytes.end.next_multiple_of(sector)
    }
}

/// Makes direct reads, for the thread that made it and no other.
pub(crate) struct DirectReader {
    ring: IoUring,
    /// It is taken out while reads are under way.
    buffer: Pages,
}

impl DirectReader {
    /// Fails where io_uring is forbidden, as it is in most containers.
    pub fn new() -> io::Result<DirectReader> {
        // The thread is then woken once for all the reads that it waits for, and not for each.
        let ring = IoUring::builder()
            .setup_single_issuer()
            .setup_defer_taskrun()
            .build(*READS_OF_ONE.end() as u32)?;
        Ok(DirectReader { ring, buffer: Pages::with_room(BUFFER) })
    }

    /// Gives `take` the bytes of each read that succeeds, by its index. What `waiting` returns is held during each
    /// wait for the disk. After an error the reader is gone.
    pub fn read<T>(
        mut self,
        reads: &[DirectRead],
        waiting: impl Fn() -> T,
        mut take: impl FnMut(usize, &[u8]),
    ) -> io::Result<DirectReader> {
        // After an error or a panic, the kernel may still write to it.
        let (mut buffer, mut first) = (ManuallyDrop::new(std::mem::take(&mut self.buffer)), 0);
        while first < reads.len() {
            let starts = lay_out(&mut buffer, &reads[first..]);
            self.read_to(&starts, &reads[first..], &waiting, |index, bytes| take(first + index, bytes))?;
            // A read that is larger than the buffer fails.
            first += starts.len().max(1);
        }
        self.buffer = ManuallyDrop::into_inner(buffer);
        Ok(self)
    }

    /// Later reads are under way while `take` works on those that have ended.
    fn read_to<T>(
        &mut self,
        starts: &[*mut u8],
        reads: &[DirectRead],
        waiting: impl Fn() -> T,
        mut take: impl FnMut(usize, &[u8]),
    ) -> io::Result<()> {
        let (mut unsent, mut under_way) = (starts.iter().zip(reads).zip(0..), 0);
        let (mut ended, share) = (Vec::<(usize, usize)>::new(), Share::take());
        loop {
            let most = share.reads();
            for ((&start, read), index) in unsent.by_ref().take(most.saturating_sub(under_way)) {
                let entry =
                    opcode::Read::new(types::Fd(read.from.file.as_raw_fd()), start, read.length() as u32);
                let entry = entry.offset(read.sectors().start).build().user_data(index);
                // SAFETY: each read has its own part of the buffer, which is left alone until it has ended.
                unsafe { self.ring.submission().push(&entry) }.expect("the queue has room for all under way");
                under_way += 1;
            }
            if under_way == 0 && ended.is_empty() {
                return Ok(());
            }
            let wanted = if ended.is_empty() { under_way.min(most / 2) } else { 0 };
            // Each call wakes the disk, which costs as much as several reads do.
            if wanted > 0 || self.ring.submission().len() >= most / 4 {
                let _waiting = waiting();
                match self.ring.submit_and_wait(wanted) {
                    Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                    _ => {}
                }
            }
            for (index, count) in ended.drain(..) {
                let read: &DirectRead = &reads[index];
                // SAFETY: this read has ended, and it filled so much of its own part.
                let sectors = unsafe {
                    std::slice::from_raw_parts(starts[index].cast_const(), read.length().min(count))
                };
                let [from, to] =
                    [read.bytes.start, read.bytes.end].map(|at| (at - read.sectors().start) as usize);
                sectors.get(from..to).inspect(|bytes| take(index, bytes));
            }
            ended.extend(
                self.ring.completion().map(|it| (it.user_data() as usize, it.result().max(0) as usize)),
            );
            under_way -= ended.len();
        }
    }
}

/// Where in `buffer` each of the first of `reads` will go, for as many as fit.
fn lay_out(buffer: &mut Pages, reads: &[DirectRead]) -> Vec<*mut u8> {
    let mut end = 0usize;
    let starts = Vec::from_iter(reads.iter().map_while(|read| {
        let start = end.next_multiple_of(read.from.sector as usize);
        end = Some(start + read.length()).filter(|end| *end <= BUFFER)?;
        Some(start)
    }));
    buffer.fill_to(end);
    let base = buffer.as_mut_ptr();
    starts.into_iter().map(|start| base.wrapping_add(start)).collect()
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rand::{Rng, RngCore, SeedableRng};

    use super::super::{DirectFile, is_uncached};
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
        reader.read(&reads, || (), |index, bytes| found[index] = Some(bytes.to_vec())).unwrap();
        for (read, found) in reads.iter().zip(found) {
            assert_eq!(found.as_deref(), contents.get(read.bytes.start as usize..read.bytes.end as usize));
        }
    }
}
