//! One budget for room on the disk.
//!
//! Only [`DiskBudget`] asks how much is free. [`Space`] says what each kind of use may take, and [`policy`] what gives
//! way to a job. Both are pure, and [`jobs`] carries them out.

mod full_disk;
mod jobs;
mod policy;
mod reservations;
mod shares;
mod space;

use std::path::Path;
use std::sync::Arc;

use larch_store::Usage;

pub use self::policy::{Holding, Need, Use};
pub use self::reservations::Reservation;
use self::reservations::Reservations;
use self::shares::Shares;
pub use self::shares::{Day, Share};
pub use self::space::Space;
use self::space::{OVERHEAD, WORKING_ROOM};
use crate::{Environment, Replica, Result};

crate::tables::own_tables!();

/// What one process remembers of the budget.
pub(super) struct Accounts {
    reservations: Arc<Reservations>,
    shares: Shares,
}

impl Accounts {
    pub fn new(environment: &Environment, dir: &Path) -> Accounts {
        Accounts { reservations: Reservations::new(environment.disk.clone(), dir), shares: Shares::default() }
    }
}

/// The room on a replica's disk.
#[derive(Clone, Copy)]
pub struct DiskBudget<'a>(&'a Replica);

impl Replica {
    #[doc(hidden)]
    pub fn room(&self) -> DiskBudget<'_> {
        DiskBudget(self)
    }
}

impl<'a> DiskBudget<'a> {
    fn accounts(self) -> &'a Accounts {
        &self.0.0.room
    }

    fn free(self) -> Result<u64> {
        Ok(self.0.environment().disk.free_bytes(self.0.dir())?)
    }

    fn reserved(self) -> Result<u64> {
        Ok(self.accounts().reservations.total()?)
    }

    fn unreserved(self) -> Result<u64> {
        Ok(self.free()?.saturating_sub(self.reserved()?))
    }

    /// The disk as it is, whatever is reserved. This looks at the size of every segment.
    pub fn space(self) -> Result<Space> {
        let Usage { free_bytes, disk_bytes, written_since_collection, .. } = self.0.store().usage()?;
        Ok(Space { free: free_bytes, stored: disk_bytes, written: written_since_collection })
    }

    /// The disk as a new job may count on it.
    fn unreserved_space(self) -> Result<Space> {
        Ok(self.space()?.less(self.reserved()?))
    }

    /// Reserves room for a job to which nothing gives way.
    pub fn set_aside(self, bytes: u64) -> Reservation {
        self.accounts().reservations.add(bytes)
    }

    /// Whether so many bytes could be written now.
    pub fn fits(self, bytes: u64) -> Result<bool> {
        Ok(bytes <= self.free()?)
    }

    /// Whether the disk would be full, or nearly, with `bytes` more on it.
    pub fn is_tight_with(self, bytes: u64) -> Result<bool> {
        Ok(!self.fits(WORKING_ROOM.saturating_add(bytes))?)
    }

    /// Whether so little is free that the store's reserve would make a difference.
    pub fn is_down_to_the_reserve(self) -> Result<bool> {
        Ok(!self.fits(OVERHEAD)?)
    }

    /// The largest parcel worth making. A collection drops one that took a third, so this leaves a margin.
    pub fn for_a_parcel(self) -> Result<u64> {
        Ok(self.free()? / 4)
    }

    /// The bytes that new second copies may take.
    pub fn for_copies(self) -> Result<u64> {
        Ok(self.unreserved_space()?.room_for_copies(self.0.holdings().bytes_of_copies()?))
    }

    /// Whether `folder` is on the store's own disk.
    pub fn is_shared_with(self, folder: &Path) -> bool {
        let device = |path| self.0.environment().disk.identity(path).ok().map(|it| it.device);
        device(folder).is_none_or(|it| Some(it) == device(self.0.dir()))
    }

    /// The bytes that new attachments may take in `folder`, which may be a volume of its own.
    pub fn for_attachments(self, folder: &Path) -> Result<u64> {
        Ok(match self.is_shared_with(folder) {
            true => self.unreserved_space()?.room_for_attachments(self.0.duties().merges),
            false => self.0.environment().disk.free_bytes(folder)?.saturating_sub(OVERHEAD),
        })
    }

    /// Whether a copy may be taken whose size is not known.
    pub fn has_room_for_copies(self) -> Result<bool> {
        Ok(self.unreserved_space()?.has_usual_room())
    }
}
