//! Locks that exclude both threads and processes, and that death frees.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use larch_tree::Hash;
use parking_lot::{ArcMutexGuard, Mutex, RawMutex};

use super::{Shared, Word};
use crate::directory::{Directory, RUN};
use crate::{Access, DiskFile, Lock, Result};

/// Idle named locks keep their files open up to this many.
const MAX_IDLE_LOCKS: usize = 16;

/// Holds a lock until it is dropped.
#[must_use = "the lock is released at once if the guard is not kept"]
pub struct Guard(ArcMutexGuard<RawMutex, Arc<dyn DiskFile>>);

impl Drop for Guard {
    fn drop(&mut self) {
        // Unlocking an open file cannot fail.
        let _ = self.0.unlock();
    }
}

impl std::fmt::Debug for Guard {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Guard")
    }
}

/// A file lock goes to whoever asks first once it is free, which is nearly always its last holder.
/// So a process that must wait holds a second lock meanwhile, and the last holder queues for that.
#[derive(Clone)]
pub(crate) struct FairLock {
    file: Arc<Mutex<Arc<dyn DiskFile>>>,
    queue: Arc<dyn DiskFile>,
    shared: Arc<Shared>,
}

impl FairLock {
    pub fn open(directory: &Directory, shared: &Arc<Shared>, name: &str) -> Result<FairLock> {
        Ok(FairLock {
            file: Arc::new(Mutex::new(directory.open(&format!("{RUN}/{name}.lock"), Access::Create)?)),
            queue: directory.open(&format!("{RUN}/{name}.queue"), Access::Create)?,
            shared: shared.clone(),
        })
    }

    pub fn lock(&self) -> Result<Guard> {
        let guard = Guard(self.file.lock_arc());
        if self.shared.get(Word::Waiters) == 0 && guard.0.try_lock(Lock::Exclusive)? {
            return Ok(guard);
        }
        self.shared.increment(Word::Waiters);
        let locked = self.queue.lock(Lock::Exclusive).and_then(|()| guard.0.lock(Lock::Exclusive));
        self.shared.word(Word::Waiters).fetch_sub(1, SeqCst);
        self.queue.unlock().and(locked)?;
        Ok(guard)
    }

    pub fn try_lock(&self) -> Result<Option<Guard>> {
        let Some(file) = self.file.try_lock_arc() else { return Ok(None) };
        Ok(file.try_lock(Lock::Exclusive)?.then(|| Guard(file)))
    }
}

/// The locks that callers name.
#[derive(Default)]
pub(crate) struct NamedLocks(Mutex<HashMap<String, FairLock>>);

impl NamedLocks {
    pub fn get(&self, directory: &Directory, shared: &Arc<Shared>, name: &str) -> Result<FairLock> {
        let mut locks = self.0.lock();
        if let Some(lock) = locks.get(name) {
            return Ok(lock.clone());
        }
        if locks.len() >= MAX_IDLE_LOCKS {
            locks.retain(|_, lock| Arc::strong_count(&lock.file) > 1);
        }
        let lock = FairLock::open(directory, shared, &Hash::of(name.as_bytes()).to_string()[..32])?;
        locks.insert(name.into(), lock.clone());
        Ok(lock)
    }
}
