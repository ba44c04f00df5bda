//! Keeping within a limit on threads, such as a container's. Rayon and Tokio panic at one.
//!
//! Other programs may take the room at any time. So the threads that those two cannot do without start at once.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::Duration;

use larch_os::threads::{PLENTY, room_now};
use tokio::runtime::{Builder, Runtime};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::Result;

/// For a pool of one thread, and the stages of an import or an export.
pub const FOR_LOCAL_WORK: usize = 8;
/// For runtimes too, and the jobs that they hand off.
pub const FOR_LINKS: usize = 24;
const TRY_AGAIN_EVERY: Duration = Duration::from_secs(1);
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);
const ADVICE: &str = "raise `ulimit -u`, or the container's or the service's limit on tasks";

/// The most room for threads that this process has found, or 0 until the shared pool has been started to fit it.
static ROOM: AtomicUsize = AtomicUsize::new(0);

static MOST_IN_POOL: AtomicUsize = AtomicUsize::new(usize::MAX);

/// For a short-lived process that reads or saves one key, which takes less time than starting a thread for each core.
/// Call it before opening a replica.
pub fn expect_little_work() {
    MOST_IN_POOL.store(1, Relaxed);
}

pub fn room() -> usize {
    ROOM.load(Relaxed)
}

/// A shortage is not remembered, so a call after it has ended succeeds.
pub fn require(needed: usize) -> Result<()> {
    if room() >= needed {
        return Ok(());
    }
    let found = room_now();
    if found < needed {
        let message =
            format!("this needs room for {needed} more threads, and the system allows {found}; {ADVICE}");
        return Err(io::Error::other(message).into());
    }
    if room() == 0 {
        start_pool(found).map_err(|_| refused())?;
    }
    ROOM.fetch_max(found, Relaxed);
    Ok(())
}

/// Rayon allows one try at its shared pool, so the threads are started first and then handed to it.
fn start_pool(room: usize) -> io::Result<()> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_IN_POOL.load(Relaxed));
    let asked = std::env::var("RAYON_NUM_THREADS").ok().and_then(|it| it.parse().ok()).filter(|&it| it > 0);
    // A codec makes a second pool of the same size for each change that it works on.
    let size = if room < PLENTY && room / 8 < cores { room / 8 } else { asked.unwrap_or(cores) };
    let start = |_| {
        let (give, given) = mpsc::channel();
        std::thread::Builder::new().spawn(move || given.recv().map(rayon::ThreadBuilder::run)).map(|_| give)
    };
    let idle = (0..size).map(start).collect::<io::Result<Vec<_>>>()?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(size);
    let pool = pool.spawn_handler(|worker| {
        idle[worker.index()].send(worker).map_err(|_| io::ErrorKind::BrokenPipe.into())
    });
    // This fails only if the program has made the pool already, and then its size is the program's choice.
    _ = pool.build_global();
    Ok(())
}

fn refused() -> crate::Error {
    io::Error::other(format!("the system allows no more threads; {ADVICE}")).into()
}

/// Builds a multi-thread Tokio runtime whose blocking jobs wait while the system allows no more threads, and do
/// not panic.
pub fn start_runtime(builder: &mut Builder) -> Result<Runtime> {
    require(FOR_LINKS)?;
    let runtime = builder.enable_all().build().map_err(|cause| match cause.kind() {
        io::ErrorKind::WouldBlock => refused(),
        _ => cause.into(),
    })?;
    if room_now() == 0 {
        return Err(refused());
    }
    // Tokio panics only if it has no thread at all to leave the job to, so this one stays. The room can still go
    // in the instant since it was measured.
    let (running, stopped) = mpsc::channel::<()>();
    catch_unwind(AssertUnwindSafe(|| runtime.spawn_blocking(move || stopped.recv())))
        .map_err(|_| refused())?;
    // It tries to start a thread only as a job comes, so the jobs that wait need another to come after them.
    runtime.spawn(async move {
        let _running = running;
        loop {
            sleep(TRY_AGAIN_EVERY).await;
            spawn_blocking(|| ());
        }
    });
    Ok(runtime)
}

/// Ends once this runtime's blocking jobs are waiting for threads that the system does not allow.
pub async fn starved() -> crate::Error {
    loop {
        sleep(TRY_AGAIN_EVERY).await;
        let is_held_up = timeout(GIVE_UP_AFTER, spawn_blocking(|| ())).await.is_err();
        if is_held_up && std::thread::Builder::new().spawn(|| ()).is_err() {
            return refused();
        }
    }
}
