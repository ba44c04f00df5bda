//! Whether the attachments' volume is there. A file that is missing is gone only if it is.
//!
//! The volume has a marker from before its first file. Nothing is stored in a folder without one, and the files of
//! purges are listed for removal until it is back.

use itertools::Itertools;

use super::register::Register;
use super::{Attachments, Place, Summary};
use crate::tables::{PURGES, UNREMOVED_ATTACHMENTS};
use crate::{Error, Result};

/// A folder without a marker is judged by so many of the files that it should have.
const SAMPLE: usize = 16;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Volume {
    Present,
    /// The replica has had files, and there is no folder, mount point or link. The next file makes a new folder.
    Deleted,
    Away,
}

impl Attachments<'_> {
    pub(super) fn volume(self) -> Result<Volume> {
        let (folder, has_had_files) = (self.folder(), Summary::read(&self.0.session()?)?.has_had_files());
        Ok(if !has_had_files || folder.is_marked()? || self.is_unmarked_volume()? {
            Volume::Present
        } else if folder.is_deleted()? {
            Volume::Deleted
        } else {
            Volume::Away
        })
    }

    /// Earlier releases made no marker, and may have written a few files to the bare mount point.
    fn is_unmarked_volume(self) -> Result<bool> {
        let (folder, sample) = (self.folder(), self.page(&Place::HELD, None, SAMPLE)?);
        let mut found = 0;
        for (id, _) in &sample {
            found += usize::from(folder.has(*id)? || folder.has_part_of(*id)?);
        }
        Ok(2 * found >= sample.len() && !folder.is_blank()?)
    }

    /// Whether the volume is not mounted, or a purge waits for a folder that has been moved or deleted.
    #[doc(hidden)]
    pub fn is_volume_away(self) -> Result<bool> {
        Ok(match self.volume()? {
            Volume::Present => false,
            Volume::Deleted => self.do_purges_wait()?,
            Volume::Away => true,
        })
    }

    #[doc(hidden)]
    pub fn do_purges_wait(self) -> Result<bool> {
        Ok(UNREMOVED_ATTACHMENTS.all(&self.0.session()?).next().is_some())
    }

    pub(super) fn away(self) -> Error {
        Error::VolumeAway { marker: self.folder().marker() }
    }

    /// Fails if the volume is away. Otherwise it finishes the purges that came while it was.
    #[doc(hidden)]
    pub fn require_volume(self) -> Result<()> {
        if self.is_volume_away()? {
            return Err(self.away());
        }
        if !self.do_purges_wait()? || !self.0.may_tidy() {
            return Ok(());
        }
        self.finish_purges()
    }

    /// Removes the files that are listed for that.
    pub(super) fn finish_purges(self) -> Result<()> {
        self.0.despite_full_disk(|| self.edit(|register| register.finish_purges()))
    }

    /// Removes every purged file that is there. One comes back if a folder is moved away, and later copied into its successor.
    pub(super) fn remove_purged_files(self) -> Result<()> {
        for id in PURGES.keys(&self.0.session()?)? {
            if self.folder().has(id)? {
                // A thief's purge may have been voided meanwhile.
                self.edit(|register| match PURGES.has(&register.session, &id)? {
                    true => register.remove(id),
                    false => Ok(()),
                })?;
            }
        }
        Ok(())
    }

    /// Comes before any file is written.
    pub(super) fn prepare_volume(self) -> Result<()> {
        if self.volume()? == Volume::Away {
            return Err(self.away());
        }
        self.folder().mark()?;
        self.require_volume()
    }

    /// Gives an earlier release's volume its marker.
    pub(super) fn mark_if_able(self) {
        let mark = || -> Result<()> {
            let is_due =
                self.0.may_tidy() && self.volume()? == Volume::Present && !self.folder().is_blank()?;
            Ok(if is_due { self.folder().mark() } else { Ok(()) }?)
        };
        _ = mark().inspect_err(|error| self.0.carry_on_after("marking the volume of attachments", error));
    }
}

impl Register<'_> {
    fn finish_purges(&mut self) -> Result<()> {
        let waiting: Vec<_> = UNREMOVED_ATTACHMENTS.all(&self.session).map_ok(|(id, ())| id).try_collect()?;
        for &id in &waiting {
            // The purge may have turned out to be a thief's.
            if PURGES.has(&self.session, &id)? {
                self.folder.remove(id)?;
            }
        }
        // Afterwards, since it may go at any time.
        if self.replica.attachments().volume()? != Volume::Present {
            return Err(self.replica.attachments().away());
        }
        waiting.iter().for_each(|id| UNREMOVED_ATTACHMENTS.remove(&mut self.batch, id));
        Ok(())
    }
}
