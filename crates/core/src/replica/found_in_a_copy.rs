//! The damage that `verify` finds in a backup or a fresh copy, whose store it must not change.
//!
//! That goes into a file beside the store. Once the copy is put to use it knows the damage, so it asks its peers for
//! sound data and tells none of them that their disk may go.

use std::io::ErrorKind::NotFound;

use larch_attachments::Id;
use larch_records::encoding::{decode_start, encode};
use larch_store::Access;

use super::{Replica, Verified};
use crate::Result;

const FILE: &str = "found-damage";
const LONGEST: u64 = 1 << 30;

impl Replica {
    /// A disk that is full or read-only does not stop `verify`.
    pub(super) fn leave_word_of_damage(&self, found: &Verified) {
        let (has_nodes, files) = (!found.damaged.is_empty(), &found.attachments.damaged);
        let write = || {
            let disk = &self.environment().disk;
            let file = disk.open(&self.dir().join(FILE), Access::Create)?;
            file.write_at(&encode(&(has_nodes, files)), 0)?;
            file.sync()?;
            disk.sync_dir(self.dir())
        };
        if (has_nodes || !files.is_empty())
            && let Err(error) = write()
        {
            tracing::warn!(%error, "this copy cannot note its damage, so run `verify` again once it is in use");
        }
    }

    pub(super) fn heed_word_of_damage(&self) -> Result<()> {
        let (disk, path) = (&self.environment().disk, self.dir().join(FILE));
        let bytes = match disk.read(&path, LONGEST) {
            Err(error) if error.kind() == NotFound => return Ok(()),
            read => read?,
        };
        // A word that is damaged itself still says that something is.
        let (has_nodes, files): (bool, Vec<Id>) = decode_start(&bytes).map_or((true, Vec::new()), |it| it.0);
        if has_nodes {
            self.note_damage(true);
        }
        files.into_iter().try_for_each(|id| self.attachments().rehash(id))?;
        Ok(disk.remove(&path)?)
    }
}
