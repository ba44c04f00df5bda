//! Making a backup, and bringing one up to date.

mod last_copies;
mod marks;
mod moment;
pub(crate) mod rereading;

use std::path::Path;

use itertools::Itertools;
use larch_attachments::Id;
use larch_store::{Batch, Guard, Session, Store};

use self::marks::Mark;
use self::rereading::Rereading;
use super::Replica;
use super::copies::{becoming_a_backup, is_backup_of_life};
use crate::{Error, Result, tables};

crate::tables::own_tables!();

/// For a restored replica that starts to work again, and so is newer than the backup that it was.
pub(super) fn forget_backup_time(batch: &mut larch_store::Batch) {
    tables::BACKED_UP_AT.remove(batch, &());
}

/// How often a run goes on to a later moment, because an attachment of its own left the replica while it copied.
const MOST_LATER_MOMENTS: usize = 3;

/// A finished backup, with the attachments that it lists and has no file for.
struct Copied {
    backup: Replica,
    lacking: Vec<Id>,
}

impl Replica {
    pub fn back_up_anywhere(&self, dir: impl AsRef<Path>) -> Result<Replica> {
        let _turn = self.lock_backup(dir.as_ref())?;
        self.require_whole(self.copy_afresh(dir.as_ref())?)
    }

    pub fn update_backup(&self, dir: impl AsRef<Path>) -> Result<Replica> {
        self.require_private(dir.as_ref())?;
        self.update_backup_anywhere(dir)
    }

    pub fn update_backup_anywhere(&self, dir: impl AsRef<Path>) -> Result<Replica> {
        let dir = dir.as_ref();
        let _turn = self.lock_backup(dir)?;
        self.require_whole(match self.finished_backup_in(dir)? {
            Some(backup) => self.bring_up_to_date(backup)?,
            None => self.copy_afresh(dir)?,
        })
    }

    /// Waits for any other run that is writing to `dir`.
    pub(super) fn lock_backup(&self, dir: &Path) -> Result<Guard> {
        let disk = &self.environment().disk;
        disk.create_dir_all(dir)?;
        let folder = disk.identity(dir)?;
        let name = format!("backup/{}-{}", folder.device, folder.inode);
        if let Some(free) = self.store().try_lock(&name)? {
            return Ok(free);
        }
        // That run may be waiting for the transaction's branch.
        self.require_no_transaction("wait for another backup")?;
        Ok(self.store().lock(&name)?)
    }

    /// Discards one that was cut short before it was ever whole.
    fn finished_backup_in(&self, dir: &Path) -> Result<Option<Replica>> {
        super::require_owner(dir)?;
        let disk = &self.environment().disk;
        let backup = match Store::has_format_1(disk.clone(), dir) {
            Err(larch_store::Error::NotAStore(_)) => return Ok(None),
            // It could not be updated, and opening it would shut out the release that made it.
            Ok(true) => return Err(larch_store::Error::OtherBackup(dir.into()).into()),
            found => found.and_then(|_| Store::open_to_update(disk.clone(), dir))?,
        };
        if tables::UNFINISHED_BACKUP.has(&backup.session()?, &())? && self.is_copied_in(&backup)? {
            backup.discard()?;
            return Ok(None);
        }
        Ok(Some(self.copy_in(dir, backup)))
    }

    fn copy_in(&self, dir: &Path, store: Store) -> Replica {
        Replica::assemble(self.environment().clone(), dir, store, self.0.identity.clone())
    }

    fn copy_afresh(&self, dir: &Path) -> Result<Copied> {
        self.remove_old_probe(dir);
        self.prepare_for_backup()?;
        let store = self.despite_deleted_damage(|| {
            let (began, session, mut changes) = (self.now(), self.moment_for_backup()?, Batch::default());
            tables::UNFINISHED_BACKUP.set(&mut changes, &(), &());
            tables::REREADING.set(&mut changes, &(), &Rereading::starting_at(self.now()));
            Mark::leave(self, &session, began, &mut changes)?;
            Ok(self.store().back_up_as_of(session, dir, changes)?)
        })?;
        let backup = self.copy_in(dir, store);
        let finish = || {
            require_sound(backup.store())?;
            let lacking = self.attachments().copy_into(backup.attachments(), &backup.session()?)?;
            backup.store().amend_backup(finishing(&backup.session()?)?)?;
            Ok(lacking)
        };
        match finish() {
            Ok(lacking) => Ok(Copied { backup, lacking }),
            Err(error) => {
                backup.store().clone().discard()?;
                Err(error)
            }
        }
    }

    fn bring_up_to_date(&self, backup: Replica) -> Result<Copied> {
        self.require_own_backup(&self.session()?, &backup)?;
        self.prepare_for_backup()?;
        let (due, rereading) = Rereading::next_for(&backup)?;
        // This may take hours, so most of it is done before the moment's session keeps garbage from being collected.
        self.attachments().copy_ahead(backup.attachments(), |id| due.includes(id.0[0].into()))?;
        let lacking = self.despite_deleted_damage(|| {
            let (began, session) = (self.now(), self.moment_for_backup()?);
            // Sealing may have shown that this replica is a copy.
            self.require_own_backup(&session, &backup)?;
            self.require_no_last_copy_in(&session, &backup)?;
            let mut changes = finishing(&session)?;
            tables::REREADING.set(&mut changes, &(), &rereading);
            Mark::leave(self, &session, began, &mut changes)?;
            // Files go before the records that list them, so that an update that is cut leaves a whole backup.
            let lacking = self.attachments().copy_into(backup.attachments(), &session)?;
            self.store().update_backup(session, backup.store(), changes, &|file| due.includes(file))?;
            Ok(lacking)
        })?;
        backup.attachments().remove_unlisted()?;
        Ok(Copied { backup, lacking })
    }

    fn require_whole(&self, mut copied: Copied) -> Result<Replica> {
        for _ in 0..MOST_LATER_MOMENTS {
            if self.attachments().must_keep_all(&copied.lacking)? {
                break;
            }
            copied = self.bring_up_to_date(copied.backup)?;
        }
        let Copied { backup, lacking } = copied;
        if let count @ 1.. = backup.inventory()?.lost_history()?.count() {
            return Err(Error::BackupLacksHistory { dir: backup.dir().into(), count });
        }
        marks::note_height(self, &backup.session()?)?;
        if lacking.is_empty() {
            return backup.require_history_in_backup().map(|()| backup);
        }
        let first = lacking.iter().take(5).join(", ");
        Err(Error::BackupLacks { dir: backup.dir().into(), count: lacking.len(), first })
    }

    /// Any other backup may hold work that this replica lacks.
    fn require_own_backup(&self, now: &Session, backup: &Replica) -> Result<()> {
        let then = backup.session()?;
        let is_own =
            self.is_copied_in(backup.store())? && !self.is_fresh_copy(now)? && is_backup_of_life(&then, now)?;
        if is_own { Ok(()) } else { Err(larch_store::Error::OtherBackup(backup.dir().into()).into()) }
    }

    fn is_copied_in(&self, store: &Store) -> Result<bool> {
        let holder = tables::IDENTITY.get(&store.session()?, &())?.map(|it| it.certificate);
        Ok(holder.is_some_and(|it| (it.fleet(), it.name()) == (self.fleet(), self.name())))
    }

    /// A replica that cannot be written to must still be backed up.
    fn prepare_for_backup(&self) -> Result<()> {
        // An earlier release's backup was prepared when it was made, and a write would upgrade it.
        if super::migration::is_earlier_backup(self.store())? {
            return Ok(());
        }
        self.take_back_edits_if_able()?;
        // A backup leaves out what is set aside.
        if let Err(error) = self.review_unread_records() {
            tracing::warn!(%error, "records that could not be read are left out of the backup");
        }
        if let Err(error) = self.start_record_for_backup() {
            tracing::warn!(%error, "the backup may not find the record of revocations");
        }
        self.attachments().tidy_if_able();
        Ok(())
    }
}

/// What makes a copy of the records in `session` a finished backup, which is a copy wherever it is put.
fn finishing(session: &Session) -> Result<Batch> {
    let mut batch = becoming_a_backup(session)?;
    tables::UNFINISHED_BACKUP.remove(&mut batch, &());
    Ok(batch)
}

fn require_sound(copy: &Store) -> Result<()> {
    let verified = copy.verify()?;
    match (verified.damaged.is_empty(), verified.has_wrong_bytes) {
        (true, _) => Ok(()),
        (false, false) => Err(larch_store::Error::failed_read().into()),
        (false, true) => Err(Error::Malformed(
            "data in the copy; `larch verify` tells whether this replica has the damage too".into(),
        )),
    }
}
