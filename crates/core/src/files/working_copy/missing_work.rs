//! The work that a working copy shows, and that the branch lacks. The file may have its last copy.

use std::collections::{BTreeMap, BTreeSet};

use larch_geopackage::{Edits, ShownAs, Stashed, WorkingCopy};

use super::receipts::Copies;
use super::standing::{self, Ahead, Kept};
use crate::{Branch, Error, Result, Snapshot};

#[derive(Default)]
pub struct MissingWork {
    /// Each key with the records that the file shows, or showed until the crew edited its row.
    pub values: BTreeMap<String, Vec<Option<Stashed>>>,
    /// The unedited rows of which a device cannot tell whether they are ahead of it or behind. They stay as they are.
    pub kept: Vec<Kept>,
}

impl MissingWork {
    pub fn kept_keys(&self) -> impl Iterator<Item = &String> {
        self.kept.iter().flat_map(|it| &it.keys)
    }
}

/// A row that is merely old is among them, if nothing tells it from one that is newer than `version`. With `force`, none is kept.
pub fn find(
    (copy, found): (&WorkingCopy, &Edits),
    (copies, force): (&Copies, bool),
    branch: &Branch,
    version: &Snapshot,
) -> Result<MissingWork> {
    let (mut missing, all) = (MissingWork::default(), standing::ahead_of(copy.origin(), branch, version)?);
    if all.is_empty() {
        return Ok(missing);
    }
    // Moving a file must not bring all of a trial's work with it.
    let is_kept_beside = standing::is_kept_beside(copy.origin(), branch, version)?;
    let mut kept = vec![BTreeSet::new(); all.len()];
    copy.each_shown(|key, value, how| -> Result<()> {
        let edit = found.of(&key);
        let is_suspect = |it: &Ahead| match &it.kept_keys {
            Some(keys) => keys.contains(&key) && how != ShownAs::Side,
            None => how != ShownAs::StaleRow && it.suspects.include(&key) && !(is_kept_beside && edit.is_none()),
        };
        let Some(at) = all.iter().position(is_suspect) else { return Ok(()) };
        if !version.coverage().is_none_or(|held| held.contains(key.as_bytes())) {
            // A refresh would make the file forget that this work may be missing.
            return Err(Error::Invalid(format!(
                "the file may show work on {key:?} that the fleet lacks, and this device does not hold that key. Sync, or \
                 check the file in on a van"
            )));
        }
        if version.state(&key)?.holds(&value) || edit.map_or(Ok(false), |edit| copies.has_saved(edit))? {
            return Ok(());
        }
        if all[at].is_unknown && how != ShownAs::Side && edit.is_none() && !force {
            kept[at].insert(key);
        } else {
            missing.values.entry(key).or_default().push(found.stash.keep(value, None)?);
        }
        Ok(())
    })?;
    let kept = all.into_iter().zip(kept).filter(|(_, keys)| !keys.is_empty());
    missing.kept = kept.map(|(ahead, keys)| Kept { standing: ahead.standing, keys }).collect();
    Ok(missing)
}
