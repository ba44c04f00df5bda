//! A mapped page of a file, to which a write fails with an error and not with a signal.
//!
//! A file system that copies on write needs room for each change to a clean page. If it finds none, the kernel can only
//! send `SIGBUS`. So the page is mapped twice, once to load from and once to write to. If a write faults, the handler
//! puts private memory under the second mapping. The write then ends where nobody sees it, and is reported as failed.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, compiler_fence};

use memmap2::{MmapOptions, MmapRaw};
use parking_lot::Mutex;

use crate::disk::{PAGE, SharedWords};

thread_local! {
    /// The address of the word that this thread is writing. The handler clears it.
    static WRITING: Cell<usize> = const { Cell::new(0) };
}

/// What the program did on `SIGBUS` before. Every signal that is not of such a write goes there.
static EARLIER: OnceLock<libc::sigaction> = OnceLock::new();

pub(super) struct SharedPage {
    file: File,
    number: u64,
    for_loads: MmapRaw,
    /// `None` until the first write, and after one that failed.
    for_writes: Mutex<Option<MmapRaw>>,
}

impl SharedPage {
    pub fn new(file: &File, number: u64) -> io::Result<SharedPage> {
        EARLIER.get_or_init(install_handler);
        Ok(SharedPage {
            for_loads: map(file, number)?,
            file: file.try_clone()?,
            number,
            for_writes: Mutex::default(),
        })
    }
}

impl SharedWords for SharedPage {
    fn load(&self, index: usize) -> u64 {
        words(&self.for_loads)[index].load(SeqCst)
    }

    fn update(&self, index: usize, change: &dyn Fn(u64) -> u64) -> io::Result<u64> {
        let mut for_writes = self.for_writes.lock();
        let mapping = for_writes.take().map_or_else(|| map(&self.file, self.number), Ok)?;
        let word = &words(&mapping)[index];
        WRITING.set(word.as_ptr().addr());
        compiler_fence(SeqCst);
        let (Ok(old) | Err(old)) =
            word.fetch_update(SeqCst, SeqCst, |old| Some(change(old)).filter(|new| *new != old));
        compiler_fence(SeqCst);
        if WRITING.replace(0) == 0 {
            return Err(ErrorKind::StorageFull.into());
        }
        *for_writes = Some(mapping);
        Ok(old)
    }
}

fn map(file: &File, number: u64) -> io::Result<MmapRaw> {
    MmapOptions::new().offset(number * PAGE).len(PAGE as usize).map_raw(file)
}

fn words(mapping: &MmapRaw) -> &[AtomicU64] {
    // SAFETY: the mapping is aligned, writable and outlives the slice; every bit pattern is a valid `AtomicU64`, and
    // other processes touch it only through atomics.
    unsafe { std::slice::from_raw_parts(mapping.as_mut_ptr().cast(), mapping.len() / size_of::<u64>()) }
}

fn install_handler() -> libc::sigaction {
    // SAFETY: all zeros are a valid `sigaction`, and `on_bus_error` has the form that `SA_SIGINFO` asks for. The call
    // fails only for a bad signal or pointer.
    unsafe {
        let (mut own, mut earlier): (libc::sigaction, libc::sigaction) = std::mem::zeroed();
        (own.sa_sigaction, own.sa_flags) =
            (on_bus_error as *const () as usize, libc::SA_SIGINFO | libc::SA_ONSTACK);
        libc::sigaction(libc::SIGBUS, &own, &mut earlier);
        earlier
    }
}

extern "C" fn on_bus_error(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    let word = WRITING.get();
    // SAFETY: the kernel passes a valid `info`, which has an address if its code is positive. The page that is replaced
    // is this thread's alone, under the mutex. No call here locks or allocates.
    unsafe {
        if word != 0 && (*info).si_code > 0 && (*info).si_addr().addr() == word {
            let size = libc::getauxval(libc::AT_PAGESZ) as usize;
            let (access, flags) = (
                libc::PROT_READ | libc::PROT_WRITE,
                libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS,
            );
            if libc::mmap((word - word % size) as *mut c_void, size, access, flags, -1, 0) != libc::MAP_FAILED
            {
                return WRITING.set(0);
            }
        }
        let earlier = EARLIER.get().copied().unwrap_or(std::mem::zeroed());
        match earlier.sa_sigaction {
            libc::SIG_IGN if (*info).si_code <= 0 => {}
            libc::SIG_DFL | libc::SIG_IGN => {
                libc::signal(signal, libc::SIG_DFL);
                libc::raise(signal);
            }
            handler if earlier.sa_flags & libc::SA_SIGINFO != 0 => {
                std::mem::transmute::<usize, extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void)>(handler)(
                    signal, info, context,
                )
            }
            handler => std::mem::transmute::<usize, extern "C" fn(c_int)>(handler)(signal),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A page past the end of its file faults as one with no room does.
    #[test]
    fn a_write_that_faults_is_an_error_and_changes_nothing() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(PAGE).unwrap();
        let (page, other) = (SharedPage::new(&file, 0).unwrap(), SharedPage::new(&file, 0).unwrap());
        for round in 1..4 {
            assert_eq!(page.update(3, &|old| old + round).unwrap(), 0);
            assert_eq!((page.load(3), other.load(3)), (round, round));
            file.set_len(0).unwrap();
            assert_eq!(page.update(3, &|_| 7).unwrap_err().kind(), ErrorKind::StorageFull);
            file.set_len(PAGE).unwrap();
            assert_eq!(page.load(3), 0);
        }
    }
}
