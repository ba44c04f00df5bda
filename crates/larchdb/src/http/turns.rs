//! Work that only a few requests do at once, in the order in which they came.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub struct Turns {
    left: Arc<Semaphore>,
    /// Each request that waits has a clone.
    waiters: Arc<()>,
}

pub struct Turn {
    of: Arc<Turns>,
    _taken: Option<OwnedSemaphorePermit>,
}

impl Turns {
    pub fn new(most: usize) -> Arc<Turns> {
        Arc::new(Turns { left: Semaphore::new(most).into(), waiters: Arc::default() })
    }

    pub async fn take(self: &Arc<Self>, amount: usize) -> Turn {
        let _waiting = self.waiters.clone();
        Turn { of: self.clone(), _taken: self.left.clone().acquire_many_owned(amount as u32).await.ok() }
    }
}

impl Turn {
    pub fn is_wanted(&self) -> bool {
        Arc::strong_count(&self.of.waiters) > 1
    }
}
