//! A host's record of one night, as JSON Lines. A phase that is run again appends to it.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    time::SystemTime,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::{processors::Ticks, server::Usage, topology::Member};

#[derive(Serialize, Deserialize)]
pub struct Entry {
    /// Unix time, which outlasts a restart and means the same on every host.
    pub at: f64,
    pub member: Option<Member>,
    pub event: Event,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The van has saved its day.
    Worked,
    /// A new device's clone took this many seconds.
    Joined(f64),
    /// It failed, and will be run again.
    NotJoined(String),
    /// The vans' links opened at that time.
    Opened(f64),
    /// An event of `larch serve`.
    Said(serde_json::Value),
    /// Since that time, the replica has held this mainline, which has the whole day in it.
    Whole { since: f64, mainline: String },
    /// Bytes since the last such entry.
    Traffic { up: u64, down: u64 },
    /// So far, by the process with that id.
    Used(i32, Usage),
    /// So far, by all of this host's processes.
    Processors(Ticks),
    /// `larch put` acknowledged this key.
    Saved(String),
    /// `larch gc` finished.
    Collected,
    /// A process was killed, paused or found dead.
    Struck(String),
    /// Something that fails the night.
    Problem(String),
    /// The runner's timers fired this many seconds late, so its links were slower than asked.
    Lagged(f64),
}

pub fn unix_now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

pub struct Log(File);

impl Log {
    pub fn append(path: &Path) -> Result<Log> {
        let mut file = File::options().create(true).append(true).open(path)?;
        // Ends a line that a power cut left unfinished.
        file.write_all(b"\n")?;
        Ok(Log(file))
    }

    pub fn write(&self, member: Option<Member>, event: Event) -> Result<()> {
        let mut line = serde_json::to_vec(&Entry { at: unix_now(), member, event })?;
        line.push(b'\n');
        Ok((&self.0).write_all(&line)?)
    }

    pub fn sync(&self) -> Result<()> {
        Ok(self.0.sync_data()?)
    }
}

/// Every whole line. A night with no log has no entries.
pub fn read(path: &Path) -> Result<Vec<Entry>> {
    let text = if path.exists() { fs::read(path)? } else { Vec::new() };
    Ok(text.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok()).collect())
}
