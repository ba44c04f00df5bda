//! Room that is set aside, so that a full disk can still be collected.

use std::sync::Arc;
use std::thread::{self, ThreadId};

use parking_lot::Mutex;

use crate::directory::Directory;
use crate::processes::LOCKABLE;
use crate::usage::segment_sizes;
use crate::{Access, ByteLocks, DiskFile, Error, Lock, Options, Result, Store};

pub(crate) const RESERVE: &str = "reserve";
/// A page of shared memory.
const OPENING_BYTES: u32 = 4096;

#[derive(Clone)]
pub(crate) struct Reserve {
    pub directory: Directory,
    pub options: Options,
    /// While there are any, this process does not top the reserve up.
    loans: Arc<Mutex<Vec<Loan>>>,
}

#[derive(Clone, Copy, PartialEq)]
struct Loan {
    /// The only thread that may use the room. `None` is any in this process.
    thread: Option<ThreadId>,
    bytes: u64,
}

impl Store {
    /// Frees most of the room that is kept for collection, for this process to use until the result is dropped.
    /// It is for small work that must be done on a full disk. Whatever that leaves is then set aside again.
    pub fn borrow_reserve(&self) -> Result<BorrowedRoom> {
        self.lend_reserve_to(None)
    }

    /// The same for this thread alone, so that writers who keep retrying cannot take the room for good.
    pub fn borrow_reserve_for_this_thread(&self) -> Result<BorrowedRoom> {
        self.lend_reserve_to(Some(thread::current().id()))
    }

    fn lend_reserve_to(&self, thread: Option<ThreadId>) -> Result<BorrowedRoom> {
        let reserve = &self.core.log.reserve;
        let file = reserve.directory.open(RESERVE, Access::Create)?;
        let mut loans = reserve.loans.lock();
        let shown = reserve.byte_locks()?;
        shown.try_lock(file.size()?, Lock::Shared)?;
        let released = Released::down_to(file, reserve.least() / 4)?;
        let loan = Loan { thread, bytes: released.size };
        loans.push(loan);
        Ok(BorrowedRoom { loans: reserve.loans.clone(), loan, released: Some(released), _shown: shown })
    }
}

/// See [`Store::borrow_reserve`].
#[must_use = "the room is set aside again at once if this is not kept"]
pub struct BorrowedRoom {
    loans: Arc<Mutex<Vec<Loan>>>,
    loan: Loan,
    released: Option<Released>,
    _shown: Box<dyn ByteLocks>,
}

impl BorrowedRoom {
    /// About how many bytes must be free when this is dropped, for the reserve to be whole again.
    pub fn bytes(&self) -> u64 {
        self.loan.bytes
    }
}

impl Drop for BorrowedRoom {
    fn drop(&mut self) {
        let mut loans = self.loans.lock();
        drop(self.released.take());
        if let Some(at) = loans.iter().position(|it| *it == self.loan) {
            loans.swap_remove(at);
        }
    }
}

impl Reserve {
    pub fn new(directory: &Directory, options: Options) -> Reserve {
        Reserve { directory: directory.clone(), options, loans: Arc::default() }
    }

    /// Makes the reserve fit for `added` more bytes of data. Writers call this before they take room,
    /// so that they, and not the collector, are the ones who find the disk full.
    pub fn provide_for(&self, added: u32) -> Result<()> {
        let loans = self.loans.lock().clone();
        if !loans.is_empty() {
            let is_lent_here = loans.iter().any(|it| it.thread.is_none_or(|it| it == thread::current().id()));
            let needed = loans.iter().map(|it| it.bytes).sum::<u64>() + u64::from(added);
            return if is_lent_here { Ok(()) } else { self.require_free(needed) };
        }
        let file = self.directory.open(RESERVE, Access::Create)?;
        let (least, most, others) = (self.least(), self.most(), self.byte_locks()?);
        if others.is_held_by_another(0..LOCKABLE)? {
            let spare = self.directory.disk.free_bytes(&self.directory.root)?.saturating_sub(added.into());
            let is_borrowed = others.is_held_by_another(spare.min(LOCKABLE)..LOCKABLE)?;
            return if is_borrowed { Err(Error::Full) } else { Ok(()) };
        }
        let size = file.size()?;
        // In a small store, one segment may hold all the garbage and all the data.
        let is_small = size < least + u64::from(self.options.log_bytes / 2);
        let wanted = (size + u64::from(added / if is_small { 2 } else { 4 })).clamp(least, most);
        // `cp` copies the reserve as a hole.
        if size < wanted || file.has_holes()? {
            if !file.try_lock(Lock::Shared)? {
                // A collection is using the reserve, and needs no more than its largest size.
                return self.require_free(most + u64::from(added));
            }
            file.allocate(wanted)?;
        }
        Ok(())
    }

    /// A borrower shows other processes how much it has, by a lock on the byte at that offset.
    fn byte_locks(&self) -> Result<Box<dyn ByteLocks>> {
        Ok(self.directory.disk.locks(&self.directory.path(RESERVE), Access::Read)?)
    }

    fn require_free(&self, bytes: u64) -> Result<()> {
        if self.directory.disk.free_bytes(&self.directory.root)? >= bytes { Ok(()) } else { Err(Error::Full) }
    }

    /// Brings the reserve back to about a quarter of the store, after a collection that has `freed` so many bytes.
    /// It grows with all that is written, garbage too, and shrinks by what borrowers leave behind. Only a disk that has
    /// little free is worth the trouble.
    pub fn refit(&self, freed: u64) -> Result<()> {
        let Reserve { directory, options, .. } = self;
        let free = directory.disk.free_bytes(&directory.root)?;
        if free >= self.most() + freed || !self.loans.lock().is_empty() {
            return Ok(());
        }
        let (size, segments) = (directory.size(RESERVE)?.unwrap_or(0), segment_sizes(directory)?);
        let due = (self.least() + segments.iter().sum::<u64>() / 4).min(self.most());
        let for_largest = self.least() + segments.into_iter().max().unwrap_or(0) / 4 * 3;
        let enough = (due + u64::from(options.log_bytes / 4)).max(for_largest);
        if size > enough {
            shrink(&*directory.open(RESERVE, Access::Create)?, enough)?;
        } else if size < due {
            // Any other free room may be what another process has borrowed.
            directory.open(RESERVE, Access::Create)?.allocate(due.min(size + freed.min(free)))?;
        }
        Ok(())
    }

    /// With the live part of a segment that is worth rewriting.
    fn most(&self) -> u64 {
        self.least() + u64::from(self.options.segment_bytes / 4 * 3)
    }

    /// Twice what a new log needs.
    fn least(&self) -> u64 {
        u64::from(self.options.log_bytes / 8) + 1024
    }

    /// Frees a little room for a commit that lets data go, but never what the collector cannot do without.
    pub fn lend(&self, bytes: u32) -> Result<()> {
        let file = self.directory.open(RESERVE, Access::Create)?;
        let left = file.size()?.checked_sub(bytes.into()).filter(|left| *left >= self.least() / 2);
        shrink(&*file, left.ok_or(Error::Full)?)
    }

    /// Does what a process must do to open the store, with a little of this room if there is no other.
    pub fn for_opening<T>(&self, open: impl Fn() -> Result<T>) -> Result<T> {
        loop {
            match open() {
                Err(Error::Full) => self.lend(OPENING_BYTES)?,
                opened => return opened,
            }
        }
    }

    /// Frees the room until the result is dropped. Meanwhile writers may take only what is free beside it.
    pub fn release(&self) -> Result<Released> {
        let file = self.directory.open(RESERVE, Access::Create)?;
        file.lock(Lock::Exclusive)?;
        Released::down_to(file, 0)
    }
}

/// Btrfs frees an extent only when all of it goes, so cutting the end off would free nothing.
fn shrink(file: &dyn DiskFile, kept: u64) -> Result<()> {
    file.set_len(0)?;
    // If another program was quicker, the next writer reports it.
    let _ = file.allocate(kept);
    Ok(())
}

pub(crate) struct Released {
    file: Arc<dyn DiskFile>,
    size: u64,
}

impl Released {
    fn down_to(file: Arc<dyn DiskFile>, kept: u64) -> Result<Released> {
        let size = file.size()?;
        shrink(&*file, kept.min(size))?;
        Ok(Released { file, size })
    }
}

impl Drop for Released {
    fn drop(&mut self) {
        // Whatever room is left, before a writer or another program takes it.
        let (mut fitted, mut too_much, mut tried) = (0, self.size + 1, self.size);
        while too_much - fitted > 1 {
            *(if self.file.allocate(tried).is_ok() { &mut fitted } else { &mut too_much }) = tried;
            tried = fitted.midpoint(too_much);
        }
    }
}
