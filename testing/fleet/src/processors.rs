//! What a host's processors have done, as the kernel counts it.

use anyhow::{Context, Result};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// Clock ticks since the host started, over all its processors.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Ticks {
    pub computing: u64,
    /// Idle while a task waited for the disk.
    pub on_disk: u64,
    /// Taken from a virtual machine by its own host.
    pub stolen: u64,
    pub idle: u64,
}

impl Ticks {
    pub fn now() -> Result<Ticks> {
        let stat = std::fs::read_to_string("/proc/stat")?;
        // See proc_stat(5).
        let counts =
            stat.split_whitespace().skip(1).map_while(|count| count.parse::<u64>().ok()).next_array();
        let [user, nice, system, idle, on_disk, interrupts, soft_interrupts, stolen] =
            counts.context("/proc/stat does not begin with the processors' times")?;
        Ok(Ticks { computing: user + nice + system + interrupts + soft_interrupts, on_disk, stolen, idle })
    }

    /// The percentages of the time since `earlier` that were spent computing, on disk and stolen.
    pub fn shares_since(self, earlier: Ticks) -> [f64; 3] {
        let kinds = |it: Ticks| [it.computing, it.on_disk, it.stolen, it.idle];
        let spent = [0, 1, 2, 3].map(|kind| kinds(self)[kind].saturating_sub(kinds(earlier)[kind]) as f64);
        [0, 1, 2].map(|kind| 100.0 * spent[kind] / spent.iter().sum::<f64>())
    }
}
