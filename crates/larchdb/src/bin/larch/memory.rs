//! The allocator, and making a server give back what it no longer uses.

use std::alloc::{GlobalAlloc, Layout, System};
use std::time::Duration;

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: BySize = BySize;

/// From this size on, glibc always maps a block by itself, grows it without copying, and unmaps it when it is freed.
const HUGE: usize = 32 << 20;

/// mimalloc keeps a freed block for a while, and copies one to grow it. With large values that is hundreds of megabytes.
/// So huge blocks come from the system.
struct BySize;

macro_rules! by_size {
    ($size:expr, $($call:tt)*) => {
        if $size < HUGE { MiMalloc.$($call)* } else { System.$($call)* }
    };
}

// SAFETY: a block's size alone says which allocator it belongs to, and callers must give that size back.
unsafe impl GlobalAlloc for BySize {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // Every block has this alignment, and asking for one takes a slower path.
        if layout.size() < HUGE && layout.align() <= size_of::<usize>() {
            return unsafe { libmimalloc_sys::mi_malloc(layout.size()) }.cast();
        }
        unsafe { by_size!(layout.size(), alloc(layout)) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { by_size!(layout.size(), alloc_zeroed(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { by_size!(layout.size(), dealloc(block, layout)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if (layout.size() < HUGE) == (size < HUGE) {
            return unsafe { by_size!(size, realloc(block, layout, size)) };
        }
        // SAFETY: the caller vouches for the new size, and both blocks have the bytes that are copied.
        unsafe {
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

/// mimalloc's usual second lets a busy encoder hold 100 MiB that it has freed, which only a depot can spare.
/// Call it before any other thread starts.
pub fn return_pages_sooner() {
    /// `mi_option_purge_delay` in `mimalloc.h`, which the crate does not name.
    const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
    const MILLISECONDS: std::ffi::c_long = 100;
    // SAFETY: no other thread reads the options yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, MILLISECONDS) };
}

const RETURN_EVERY: Duration = Duration::from_secs(2);
/// A thread keeps its part-used pages until it ends, and an idle server's few jobs would keep some of
/// the night's threads alive through a longer wait.
pub const THREAD_KEEP_ALIVE: Duration = Duration::from_millis(500);

/// The allocator gives pages back only while their own thread allocates, so idle threads would keep
/// a whole night's memory.
pub async fn return_freed_memory() {
    // SAFETY: it has no preconditions, and works on the calling thread's heap.
    let collect = || unsafe { libmimalloc_sys::mi_collect(true) };
    loop {
        trim_the_heap_of_c();
        tokio::time::sleep(RETURN_EVERY).await;
        rayon::spawn_broadcast(move |_| collect());
        collect();
    }
}

/// zstd allocates through glibc, which by default leaves megabytes at the end of each thread's arena.
fn trim_the_heap_of_c() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: both take the allocator's own locks, and touch no memory that is in use.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
        libc::malloc_trim(0);
    }
}
