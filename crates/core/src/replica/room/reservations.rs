//! The bytes that running jobs have set aside, in every process that has the replica open.
//!
//! A process shows its total by locking one byte of a directory, at an offset that spells the amount. That writes
//! nothing, so it works on a full disk, and the system ends the lock when the process dies.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use larch_store::{Access, ByteLocks, Disk, Lock};
use parking_lot::Mutex;

/// Others see a total in whole units, so small jobs make no system call.
const UNIT: u64 = 256 << 10;
/// So many offsets spell each amount, for processes whose totals are equal.
const SEATS: u64 = 1 << 10;
const MOST_UNITS: u64 = 1 << 30;

pub struct Reservations {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
    own: Mutex<Own>,
}

#[derive(Default)]
struct Own {
    bytes: u64,
    locks: Option<Arc<dyn ByteLocks>>,
    locked: Option<u64>,
}

/// Room that other jobs do not count on, until this is dropped.
#[must_use = "the room is given back at once if this is not kept"]
pub struct Reservation {
    all: Arc<Reservations>,
    bytes: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.all.change(|total| total - self.bytes);
    }
}

impl Reservations {
    pub fn new(disk: Arc<dyn Disk>, replica: &Path) -> Arc<Reservations> {
        // The store has its own use for the locks of the replica's directory.
        Arc::new(Reservations { disk, directory: replica.join("segments"), own: Mutex::default() })
    }

    pub fn add(self: &Arc<Self>, bytes: u64) -> Reservation {
        let bytes = bytes.min(MOST_UNITS * UNIT);
        self.change(|total| total + bytes);
        Reservation { all: self.clone(), bytes }
    }

    /// What all processes have reserved.
    pub fn total(&self) -> io::Result<u64> {
        let mut own = self.own.lock();
        let locks = self.locks(&mut own)?;
        Ok(own.bytes + units_within(&*locks, 0..(MOST_UNITS + 1) * SEATS)? * UNIT)
    }

    fn change(&self, change: impl FnOnce(u64) -> u64) {
        let mut own = self.own.lock();
        own.bytes = change(own.bytes);
        // Another process then finds the disk fuller than it had thought, which any program can cause.
        if let Err(error) = self.show(&mut own) {
            tracing::debug!(%error, "other processes cannot see a reservation");
        }
    }

    fn show(&self, own: &mut Own) -> io::Result<()> {
        let units = (own.bytes / UNIT).min(MOST_UNITS);
        if units == own.locked.map_or(0, |offset| offset / SEATS) {
            return Ok(());
        }
        let locks = self.locks(own)?;
        own.locked.take().map_or(Ok(()), |offset| locks.unlock(offset))?;
        for offset in (units * SEATS..(units + 1) * SEATS).take_while(|_| units > 0) {
            // A directory takes only shared locks, so a seat is taken first and checked afterwards.
            locks.try_lock(offset, Lock::Shared)?;
            own.locked = Some(offset);
            if !locks.is_held_by_another(offset..offset + 1)? {
                break;
            }
            locks.unlock(offset)?;
        }
        Ok(())
    }

    fn locks(&self, own: &mut Own) -> io::Result<Arc<dyn ByteLocks>> {
        match &own.locks {
            Some(locks) => Ok(locks.clone()),
            None => Ok(own.locks.insert(self.disk.locks(&self.directory, Access::Read)?.into()).clone()),
        }
    }
}

/// Finds the locks of other processes by halving.
fn units_within(locks: &dyn ByteLocks, offsets: Range<u64>) -> io::Result<u64> {
    let middle = offsets.start.midpoint(offsets.end);
    Ok(if !locks.is_held_by_another(offsets.clone())? {
        0
    } else if middle == offsets.start {
        middle / SEATS
    } else {
        units_within(locks, offsets.start..middle)? + units_within(locks, middle..offsets.end)?
    })
}

#[cfg(test)]
mod tests {
    use larch_store::{MemoryDisk, OsDisk};

    use super::*;

    #[test]
    fn equal_and_unequal_reservations_add_up_on_a_real_disk() {
        let dir = tempfile::tempdir().unwrap();
        OsDisk.create_dir_all(&dir.path().join("segments")).unwrap();
        let [first, second, third] = [(); 3].map(|()| Reservations::new(Arc::new(OsDisk), dir.path()));
        let equal = [first.add(8 * UNIT), second.add(8 * UNIT)];
        assert_eq!(third.total().unwrap(), 16 * UNIT);
        let _more = second.add(1 << 40);
        assert_eq!(first.total().unwrap(), 16 * UNIT + (1 << 40));
        drop(equal);
        assert_eq!(third.total().unwrap(), 1 << 40);
    }

    #[test]
    fn a_killed_process_leaves_no_reservation() {
        let (disk, dir) = (MemoryDisk::new(), Path::new("/van"));
        disk.create_dir_all(&dir.join("segments")).unwrap();
        let (doomed, survivor) = (disk.process(), Reservations::new(Arc::new(disk), dir));
        let _never_dropped = Reservations::new(Arc::new(doomed.clone()), dir).add(4 * UNIT);
        assert_eq!(survivor.total().unwrap(), 4 * UNIT);
        doomed.kill();
        assert_eq!(survivor.total().unwrap(), 0);
    }
}
