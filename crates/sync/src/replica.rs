//! The replica that programs hold: the core's, to which this crate adds the calls that reach other replicas.
//!
//! Only a type's own crate can give it methods. So these types wrap the core's, and repeat the calls that make one.

use std::fmt;
use std::ops::Deref;
use std::path::Path;

use larch_core::replica::{Attachments as CoreAttachments, Replica as Core};

use crate::{Environment, Result, Salvaged};

/// One copy of a fleet's data, in a directory. Any number of threads and processes may use it at once.
#[derive(Clone)]
pub struct Replica(pub(crate) Core);

/// A replica's attachments. [`Branch::attach`](crate::Branch::attach) makes one, and
/// [`Snapshot::attachment`](crate::Snapshot::attachment) finds its [`Reference`](crate::Reference).
#[derive(Clone, Copy)]
pub struct Attachments<'a>(pub(crate) &'a Replica, CoreAttachments<'a>);

impl Replica {
    /// Founds a fleet, with a new replica in `dir` as its first depot. The fleet's recovery key is written to a
    /// new file beside `dir`, which [`membership`](Replica::membership) names. Move that off the machine.
    pub fn init(dir: impl AsRef<Path>, name: &str) -> Result<Replica> {
        Core::init(dir, name).map(Replica)
    }

    /// [`init`](Replica::init), on another disk and clock, and with no recovery key.
    pub fn init_in(environment: Environment, dir: &Path, name: &str) -> Result<Replica> {
        Core::init_in(environment, dir, name).map(Replica)
    }

    /// Opens the replica in `dir`, whether or not it is being served. Only the user who owns its files may.
    pub fn open(dir: impl AsRef<Path>) -> Result<Replica> {
        Core::open(dir).map(Replica)
    }

    /// [`open`](Replica::open), on another disk and clock.
    pub fn open_in(environment: Environment, dir: &Path) -> Result<Replica> {
        Core::open_in(environment, dir).map(Replica)
    }

    /// [`open`](Replica::open), with room for this many bytes of decoded nodes. The default is 256 MiB, and 32 on a device.
    pub fn open_with_cache(dir: impl AsRef<Path>, cache_bytes: u64) -> Result<Replica> {
        Core::open_with_cache(dir, cache_bytes).map(Replica)
    }

    /// [`open`](Replica::open), for a caller that will only read. A write to a backup that an earlier release made
    /// then fails, where it would have upgraded that backup.
    pub fn open_to_read(dir: impl AsRef<Path>) -> Result<Replica> {
        Core::open_to_read(dir).map(Replica)
    }

    /// Founds a fleet, and writes the secret of its recovery key to the new file `key_file`.
    pub fn init_with_recovery_key(
        dir: impl AsRef<Path>,
        name: &str,
        key_file: impl AsRef<Path>,
    ) -> Result<Replica> {
        Core::init_with_recovery_key(dir, name, key_file).map(Replica)
    }

    /// Makes the replica in `dir` open again after it has lost the file `head`, or the end of its log.
    /// Nothing may have it open. If commits were lost, it is then like one restored from an older copy.
    pub fn salvage(dir: impl AsRef<Path>) -> Result<Salvaged> {
        Core::salvage(dir)
    }

    /// [`salvage`](Replica::salvage), on another disk and clock.
    pub fn salvage_in(environment: Environment, dir: &Path) -> Result<Salvaged> {
        Core::salvage_in(environment, dir)
    }

    /// Gives a depot a new key on its own authority, and retires the old one. Everything else stays, and unsent
    /// work still merges. It must not be served meanwhile. A van, or a revoked depot, needs
    /// [`rekey_from`](Replica::rekey_from).
    pub fn rekey(&self) -> Result<Replica> {
        self.0.rekey().map(Replica)
    }

    /// [`back_up_anywhere`](Replica::back_up_anywhere), but it refuses a file system such as exFAT or NTFS that would
    /// let other users read the copy's secret key.
    pub fn back_up(&self, dir: impl AsRef<Path>) -> Result<Replica> {
        self.0.back_up(dir).map(Replica)
    }

    /// Commits every branch's saves, and copies this replica into `dir`, which must be new or empty, while work
    /// goes on. The copy is verified. It has this replica's key: it is for taking this one's place, not for
    /// running beside it.
    ///
    /// If some attachments cannot be read, the copy has all else, and the error is [`BackupLacks`](crate::Error::BackupLacks).
    pub fn back_up_anywhere(&self, dir: impl AsRef<Path>) -> Result<Replica> {
        self.0.back_up_anywhere(dir).map(Replica)
    }

    /// Brings the backup in `dir` up to date. It copies only what is new, or has rotted in the backup. If it fails or
    /// is cut short, the earlier backup is still whole. Where there is no backup yet, it does what
    /// [`back_up`](Replica::back_up) does.
    ///
    /// It refuses another replica's backup, one that has been written to, and one with work that this replica has lost.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// let nightly = dir.path().join("nightly");
    /// replica.update_backup(&nightly)?;
    /// replica.branch("main")?.put("parcel/1", "orchard")?;
    /// let backup = replica.update_backup(&nightly)?;
    /// assert!(backup.snapshot("main")?.get("parcel/1")?.is_some());
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn update_backup(&self, dir: impl AsRef<Path>) -> Result<Replica> {
        self.0.update_backup(dir).map(Replica)
    }

    /// The same, even on a file system that lets other users read the copy's secret key.
    pub fn update_backup_anywhere(&self, dir: impl AsRef<Path>) -> Result<Replica> {
        self.0.update_backup_anywhere(dir).map(Replica)
    }

    /// Reading, fetching and purging attachments.
    pub fn attachments(&self) -> Attachments<'_> {
        Attachments(self, self.0.attachments())
    }
}

impl Deref for Replica {
    type Target = Core;

    fn deref(&self) -> &Core {
        &self.0
    }
}

impl<'a> Deref for Attachments<'a> {
    type Target = CoreAttachments<'a>;

    fn deref(&self) -> &CoreAttachments<'a> {
        &self.1
    }
}

impl fmt::Debug for Replica {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(out)
    }
}
