//! Work that must go on when the disk is full.

use std::io::ErrorKind;

use crate::{Error, Replica, Result};

impl Error {
    pub(crate) fn is_full_disk(&self) -> bool {
        match self {
            Error::Shared(error) => error.is_full_disk(),
            Error::Transfer(larch_transfer::Error::Shelf(error)) | Error::Io(error) => {
                matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
            }
            error => matches!(error, Error::Store(larch_store::Error::Full)),
        }
    }
}

impl Replica {
    /// Runs `job`, and if the disk is full runs it again with the room that is kept for collection.
    pub(crate) fn despite_full_disk<T>(&self, job: impl Fn() -> Result<T>) -> Result<T> {
        match job() {
            Err(error) if error.is_full_disk() => {
                let _room = self.store().borrow_reserve()?;
                job()
            }
            outcome => outcome,
        }
    }
}
