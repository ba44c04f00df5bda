//! Everything that a replica takes from the machine.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use larch_store::{Disk, OsDisk};

/// The disk, the clocks and the source of secrets. The default is the real ones; a simulator gives its own.
#[derive(Clone)]
pub struct Environment {
    /// All file access goes through this.
    pub disk: Arc<dyn Disk>,
    /// Unix seconds. A wrong clock changes only the times that are shown and how long history is kept.
    pub clock: Arc<dyn Fn() -> u64 + Send + Sync>,
    /// Seconds that the machine has run since it started. Setting the clock does not change it.
    pub uptime: Arc<dyn Fn() -> u64 + Send + Sync>,
    /// Unpredictable bytes, for keys and invitations.
    pub random: Arc<dyn Fn() -> [u8; 32] + Send + Sync>,
}

impl Default for Environment {
    fn default() -> Environment {
        Environment {
            disk: Arc::new(OsDisk),
            clock: Arc::new(|| SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()),
            uptime: Arc::new(larch_os::clock::uptime),
            random: Arc::new(|| {
                let mut bytes = [0; 32];
                getrandom::fill(&mut bytes).expect("the operating system supplies random bytes");
                bytes
            }),
        }
    }
}
