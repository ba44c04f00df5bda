//! Work that must go on when the disk is full.

use std::error::Error as StdError;

use larch_records::error::is_full;

use super::Need;
use crate::{Error, Replica, Result};

fn is_from_full_disk(error: &(dyn StdError + 'static)) -> bool {
    match (error.downcast_ref::<Error>(), error.downcast_ref()) {
        (Some(Error::Io(error)), _) if let Some(inner) = error.get_ref() => {
            is_full(error) || is_from_full_disk(inner)
        }
        (Some(error), _) => error.is_full_disk(),
        (_, Some(larch_formats::Error::Spill(error))) => is_full(error),
        _ => error.source().is_some_and(is_from_full_disk),
    }
}

impl Replica {
    /// Runs `job` again for as long as it fills this replica's disk and more can give way. Saves do that by themselves.
    /// This is for a job that uses up its input, such as importing a file or applying a bundle.
    pub fn with_room<T, E: AsRef<dyn StdError>>(
        &self,
        mut job: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        let mut tries = self.room().tries();
        loop {
            match job() {
                Err(error)
                    if is_from_full_disk(error.as_ref()) && self.room().has_room_to_repeat(&mut tries) => {}
                outcome => return outcome,
            }
        }
    }

    /// [`with_room`](Replica::with_room), for a job that reads a file of so many `bytes`. Second copies give way only to a
    /// need that is known, and that size tells it: the file is sorted or unpacked, and then stored.
    #[doc(hidden)]
    pub fn with_room_for_file<T, E: AsRef<dyn StdError>>(
        &self,
        bytes: u64,
        mut job: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        let mut needs = [2, 4].map(|times| Need::exactly(bytes.saturating_mul(times))).into_iter();
        loop {
            let outcome = self.with_room(&mut job);
            let room = self.room();
            let has_more_room = outcome.as_ref().is_err_and(|error| is_from_full_disk(error.as_ref()))
                && needs
                    .find(|need| room.fits(need.least).is_ok_and(|fits| !fits))
                    .is_some_and(|need| room.make_room(need).unwrap_or(false));
            if !has_more_room {
                return outcome;
            }
        }
    }

    /// For such a job whose input cannot be had again. If it fills the disk, the caller's next try has more room.
    pub fn with_room_next_time<T, E: AsRef<dyn StdError>>(
        &self,
        job: impl FnOnce() -> Result<T, E>,
    ) -> Result<T, E> {
        let mut tries = self.room().tries();
        job().inspect_err(|error| {
            _ = is_from_full_disk(error.as_ref()) && self.room().has_room_to_repeat(&mut tries)
        })
    }

    /// Runs `job`, and if the disk is full runs it again with the room that is kept for collection.
    #[doc(hidden)]
    pub fn despite_full_disk<T>(&self, job: impl Fn() -> Result<T>) -> Result<T> {
        match job() {
            Err(error) if error.is_full_disk() => {
                let _room = self.store().borrow_reserve_for_this_thread()?;
                job()
            }
            outcome => outcome,
        }
    }
}
