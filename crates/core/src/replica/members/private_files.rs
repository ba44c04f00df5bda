//! Keeping a replica's secret key from other users of the machine.

use std::path::Path;

use larch_os::permissions::is_readable_by_others;
use larch_store::Access;

use crate::{Error, Replica, Result};

const MODE_PROBE: &str = "mode-probe";

impl Replica {
    pub fn back_up(&self, dir: impl AsRef<Path>) -> Result<Replica> {
        self.require_private(dir.as_ref())?;
        self.back_up_anywhere(dir)
    }

    /// Only a real file tells: such file systems take any mode, and report the one that they were mounted with.
    pub(in crate::replica) fn require_private(&self, dir: &Path) -> Result<()> {
        let disk = &self.environment().disk;
        // Runs that overlap share the probe, and one that saw it would find the directory not empty.
        let _turn = self.lock_backup(dir)?;
        self.remove_old_probe(dir);
        let probe = dir.join(MODE_PROBE);
        drop(disk.open(&probe, Access::Create)?);
        let is_exposed = is_readable_by_others(&probe);
        disk.remove(&probe)?;
        if is_exposed {
            return Err(Error::Invalid(format!(
                "the file system of {} would let other users read this replica's secret key; mount it with \
                `-o umask=077`, use another, or give --expose-key if nobody else can reach it",
                dir.display()
            )));
        }
        Ok(())
    }

    /// A run that was killed may have left its probe, with which `dir` would not count as empty.
    pub(in crate::replica) fn remove_old_probe(&self, dir: &Path) {
        _ = self.environment().disk.remove(&dir.join(MODE_PROBE));
    }
}
