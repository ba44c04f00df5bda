//! Locks that exclude both threads and processes, and that death frees.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::{ArcMutexGuard, Mutex, RawMutex};
use xxhash_rust::xxh3::xxh3_64;

use super::lock_file::LOCKABLE;
use super::{LockFile, Shared, Word};
use crate::{Lock, Result};

/// Idle named locks are forgotten once there are this many.
const MAX_IDLE_LOCKS: usize = 16;

/// A byte of the lock file. Those in the lower half stand for the slots of pins.
struct Byte {
    file: Arc<LockFile>,
    offset: u64,
}

impl Byte {
    /// An even offset, which leaves the next for a queue.
    fn named(file: &Arc<LockFile>, name: &str) -> Arc<Mutex<Byte>> {
        let offset = (xxh3_64(name.as_bytes()) % LOCKABLE) & !1 | (LOCKABLE / 2);
        Arc::new(Mutex::new(Byte { file: file.clone(), offset }))
    }
}

/// Holds a lock until it is dropped.
#[must_use = "the lock is released at once if the guard is not kept"]
pub struct Guard(ArcMutexGuard<RawMutex, Byte>);

impl Drop for Guard {
    fn drop(&mut self) {
        // Unlocking an open file cannot fail.
        let _ = self.0.file.locks.unlock(self.0.offset);
    }
}

impl std::fmt::Debug for Guard {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Guard")
    }
}

/// A lock that needs no shared memory, and so can guard the making of it.
pub(crate) struct PlainLock(Arc<Mutex<Byte>>);

impl PlainLock {
    pub fn new(file: &Arc<LockFile>, name: &str) -> PlainLock {
        PlainLock(Byte::named(file, name))
    }

    pub fn lock(&self) -> Result<Guard> {
        let guard = Guard(self.0.lock_arc());
        guard.0.file.locks.lock(guard.0.offset)?;
        Ok(guard)
    }
}

/// A file lock goes to whoever asks first once it is free, which is nearly always its last holder.
/// So a process that must wait holds a second lock meanwhile, and the last holder queues for that.
#[derive(Clone)]
pub(crate) struct FairLock {
    byte: Arc<Mutex<Byte>>,
    shared: Arc<Shared>,
}

impl FairLock {
    /// A store makes only one for each name, since the system cannot tell its threads apart.
    pub fn new(shared: &Arc<Shared>, name: &str) -> FairLock {
        FairLock { byte: Byte::named(&shared.file, name), shared: shared.clone() }
    }

    pub fn lock(&self) -> Result<Guard> {
        let guard = Guard(self.byte.lock_arc());
        let (locks, byte, queue) = (&self.shared.file.locks, guard.0.offset, guard.0.offset + 1);
        if self.shared.get(Word::Waiters) == 0 && locks.try_lock(byte, Lock::Exclusive)? {
            return Ok(guard);
        }
        // A wrong count costs only speed or fairness.
        let is_counted = self.shared.increment(Word::Waiters).is_ok();
        let locked = locks.lock(queue).and_then(|()| locks.lock(byte));
        _ = self.shared.update(Word::Waiters, |waiters| waiters.wrapping_sub(is_counted.into()));
        locks.unlock(queue).and(locked)?;
        Ok(guard)
    }

    pub fn try_lock(&self) -> Result<Option<Guard>> {
        let Some(byte) = self.byte.try_lock_arc() else { return Ok(None) };
        Ok(byte.file.locks.try_lock(byte.offset, Lock::Exclusive)?.then(|| Guard(byte)))
    }
}

/// The locks that callers name.
#[derive(Default)]
pub(crate) struct NamedLocks(Mutex<HashMap<String, FairLock>>);

impl NamedLocks {
    pub fn get(&self, shared: &Arc<Shared>, name: &str) -> FairLock {
        let mut locks = self.0.lock();
        if let Some(lock) = locks.get(name) {
            return lock.clone();
        }
        if locks.len() >= MAX_IDLE_LOCKS {
            locks.retain(|_, lock| Arc::strong_count(&lock.byte) > 1);
        }
        let lock = FairLock::new(shared, &format!("named/{name}"));
        locks.insert(name.into(), lock.clone());
        lock
    }
}
