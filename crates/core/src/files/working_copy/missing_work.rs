//! The work that a working copy shows, and that the branch lacks. The file may have its last copy.

use std::collections::BTreeMap;

use larch_geopackage::{Edits, Stashed, WorkingCopy};

use super::receipts::Copies;
use super::standing;
use crate::{Branch, Error, Result, Snapshot};

/// Each key with the record that the file shows, or showed until the crew edited it.
pub type MissingWork = BTreeMap<String, Option<Stashed>>;

/// A row that is merely old is among them, if nothing tells it from one that is newer than `version`.
pub fn find(
    (copy, found): (&WorkingCopy, &Edits),
    copies: &Copies,
    branch: &Branch,
    version: &Snapshot,
) -> Result<MissingWork> {
    let mut missing = MissingWork::new();
    let Some(suspects) = standing::keys_ahead(copy.origin(), branch, version)? else { return Ok(missing) };
    // Moving a file must not bring all of a trial's work with it.
    let is_kept = standing::is_kept_beside(copy.origin(), branch, version)?;
    copy.each_shown(|key, value| -> Result<()> {
        let is_held = version.coverage().is_none_or(|held| held.contains(key.as_bytes()));
        if is_kept && found.of(&key).is_none() || !suspects.include(&key) {
            return Ok(());
        }
        if !is_held {
            // A refresh would make the file forget that this work may be missing.
            return Err(Error::Invalid(format!(
                "the file may show work on {key:?} that the fleet lacks, and this device does not hold that key. Sync, or \
                 check the file in on a van"
            )));
        }
        if !version.state(&key)?.holds(&value)
            && !found.of(&key).map_or(Ok(false), |edit| copies.has_saved(edit))?
        {
            missing.insert(key, found.stash.keep(value, None)?);
        }
        Ok(())
    })?;
    Ok(missing)
}
