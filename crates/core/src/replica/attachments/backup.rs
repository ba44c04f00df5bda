//! Giving a backup the files of the attachments that its records list.

use larch_attachments::Error::Damaged;
use larch_attachments::Id;
use larch_store::Session;

use super::{Attachments, Holding, Place, Summary};
use crate::Result;

impl Attachments<'_> {
    /// Gives `backup` each file that the records of `moment` call for, and returns those that it could not.
    pub(in crate::replica) fn copy_into(self, backup: Attachments, moment: &Session) -> Result<Vec<Id>> {
        // The backup's records say that there have been files, even if it gets none.
        if Summary::read(moment)?.has_had_files() {
            backup.folder().mark()?;
        }
        let mut lacking = Vec::new();
        for item in Place::HELD.into_iter().flat_map(|place| place.table().all(moment)) {
            let (id, _) = item?;
            if !backup.folder().has(id)? && !self.copy_file(id, backup)? {
                lacking.push(id);
            }
        }
        Ok(lacking)
    }

    /// Does most of that while holding no moment. It also rereads the backup's files that are due, and replaces bad ones.
    pub(in crate::replica) fn copy_ahead(
        self,
        backup: Attachments,
        is_due: impl Fn(Id) -> bool,
    ) -> Result<()> {
        let copy = |&(id, _): &(Id, Holding)| {
            if is_due(id) && backup.is_sound(id, drop)? == Some(false) {
                // Its sound pieces may be the last, so it goes only for a sound file.
                match self.is_sound(id, drop)? {
                    Some(true) => backup.folder().remove(id)?,
                    _ => backup.folder().set_aside(id)?,
                }
            }
            if !backup.folder().has(id)? {
                self.copy_file(id, backup)?;
            }
            Ok(())
        };
        self.each_page(&Place::HELD, |page| page.iter().try_for_each(copy))
    }

    /// False if it is damaged or missing here. One that no peer can mend must not stop every backup.
    fn copy_file(self, id: Id, backup: Attachments) -> Result<bool> {
        _ = self.take_back(id);
        match self.folder().copy_to(id, &backup.folder()) {
            Ok(true) => return Ok(true),
            Ok(false) | Err(Damaged(_)) => {}
            Err(_) if self.is_sound(id, drop)? == Some(false) => {}
            Err(error) => return Err(error.into()),
        }
        _ = self.noting_damage(id, Damaged(id));
        Ok(false)
    }

    /// False if any of `ids` has been purged, or has reached enough depots to be dropped.
    pub(in crate::replica) fn must_keep_all(self, ids: &[Id]) -> Result<bool> {
        let session = self.0.session()?;
        ids.iter().try_fold(true, |all, id| {
            Ok(all && Holding::find(&session, *id)?.is_some_and(|(place, _)| Place::HELD.contains(&place)))
        })
    }

    /// On a backup that has been updated: removes the files of those that its original has purged or dropped.
    pub(in crate::replica) fn remove_unlisted(self) -> Result<()> {
        let (folder, session) = (self.folder(), self.0.session()?);
        let is_unlisted = |id| Holding::find(&session, id).map(|found| found.is_none());
        for first in (0..=u8::MAX).filter(|_| self.has_folder()) {
            for id in folder.list(first)? {
                if is_unlisted(id)? {
                    folder.remove(id)?;
                }
            }
        }
        folder.sweep(|file| file.id.map_or(Ok(true), is_unlisted))
    }
}
