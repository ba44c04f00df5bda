//! The allocator, and making a server give back what it no longer uses.

use std::time::Duration;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
