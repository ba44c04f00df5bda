//! Taking a store over from an older program, which must not have it open. From format 1, only the number in `head`
//! changes, which keeps Larch 0.1 out from then on.

use std::time::{Duration, Instant};

use super::Log;
use super::head::{ACKNOWLEDGED, read_head, write_head};
use super::rotate::FIRST_FRAME;
use crate::directory::{Directory, FORMAT_2, RUN};
use crate::processes::LOCK_FILE;
use crate::{Access, Error, Guard, Lock, Result};

/// A process of 0.1 holds this while it joins the others. If there are none, it reads `head` again.
const OLD_DOOR: &str = "run/door.lock";
/// A process that has been stopped or killed keeps its locks for a moment.
const DYING_TAKES: Duration = Duration::from_secs(5);
const TRY_EVERY: Duration = Duration::from_millis(20);

/// The caller holds the door, and no other process of this format has the store open.
pub(super) fn upgrade(directory: &Directory) -> Result<()> {
    // The old door goes last, so if it is still there, an earlier try may have failed to sync the head.
    if read_head(directory)?.1 >= FORMAT_2 && directory.size(OLD_DOOR)?.is_none() {
        return Ok(());
    }
    without_old_processes(directory, || {
        let (start, format) = read_head(directory)?;
        if format < FORMAT_2 {
            // It tells of another log, if an old backup was copied over a newer store.
            directory.remove(ACKNOWLEDGED)?;
            directory.sync_root()?;
        }
        write_head(directory, start)
    })
}

/// Runs `stamp` unless a process of 0.1 has the store open. That would ignore the new number, and write the old one back.
pub(super) fn without_old_processes(directory: &Directory, stamp: impl FnOnce() -> Result<()>) -> Result<()> {
    let door = directory.open(OLD_DOOR, Access::Create)?;
    door.lock(Lock::Exclusive)?;
    let names = directory.disk.list(&directory.path(RUN))?.into_iter().map(|name| format!("{RUN}/{name}"));
    let old_files: Vec<_> =
        names.filter(|name| ![LOCK_FILE, FIRST_FRAME, OLD_DOOR].contains(&name.as_str())).collect();
    let started = Instant::now();
    for slot in old_files.iter().filter(|name| name.starts_with("run/pins-")) {
        let slot = directory.open(slot, Access::Read)?;
        while !slot.try_lock(Lock::Shared)? {
            if started.elapsed() > DYING_TAKES {
                return Err(Error::UpgradeBlocked(directory.root.clone()));
            }
            std::thread::sleep(TRY_EVERY);
        }
    }
    stamp()?;
    old_files.iter().try_for_each(|name| directory.remove(name))?;
    directory.remove(OLD_DOOR)
}

impl Log {
    /// Takes the door, once every other process has named `edition`.
    pub fn shut_out_all_but(&self, edition: u16) -> Result<Guard> {
        let started = Instant::now();
        while started.elapsed() <= DYING_TAKES {
            let door = self.door.lock()?;
            if self.pins.are_all_of(edition)? {
                return Ok(door);
            }
            drop(door);
            std::thread::sleep(TRY_EVERY);
        }
        Err(Error::UpgradeBlocked(self.directory.root.clone()))
    }
}
