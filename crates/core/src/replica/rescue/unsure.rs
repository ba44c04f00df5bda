//! Keys whose last saves may be among those that damage took.
//!
//! The branch shows their earlier values, which a reader would take for its own last saves. Which keys were saved is
//! part of what was lost, so only ranges are known. Reading one such key is refused. A scan runs and marks them, since
//! the crew must see the range to enter its edits again.

use std::sync::Arc;

use itertools::Itertools;
use larch_history::Version;
use larch_store::{Batch, Session};
use larch_tree::{KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::ranges::Gap;
use super::{Lost, unless_damaged};
use crate::tables::{LEFT_BY_RESCUE, Stored, UNSURE};
use crate::{Error, Result};

/// The version that a branch was left with. A key that differs from it has been entered again.
#[derive(Clone, Serialize, Deserialize)]
pub struct Left {
    pub(super) time: u64,
    #[serde(skip)]
    pub(super) version: Version,
}

impl Stored for Left {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.version.trees_mut().into_iter().collect()
    }
}

pub struct Unsure {
    branch: String,
    gaps: Vec<Gap>,
    left: Version,
}

impl Unsure {
    /// `sealed` serves once the version that the rescue left has had to go. Only newer saves then count as entered again.
    pub fn on(session: &Session, branch: &str, sealed: Version) -> Result<Option<Arc<Unsure>>> {
        let branch = String::from(branch);
        let Some(Lost(gaps)) = UNSURE.get(session, &branch)? else { return Ok(None) };
        let left = LEFT_BY_RESCUE.get(session, &branch)?.map_or(sealed, |left| left.version);
        Ok(Some(Arc::new(Unsure { branch, gaps, left })))
    }

    pub fn meets(&self, range: &KeyRange) -> bool {
        self.gaps.iter().any(|gap| gap.may_meet(range))
    }

    /// The lost range that holds `key`, unless `shown` has a newer state for it.
    pub fn gap_of(&self, session: &Session, shown: Version, key: &[u8]) -> Result<Option<&Gap>> {
        let Some(gap) = self.gaps.iter().find(|gap| gap.keys().contains(key)) else { return Ok(None) };
        if shown == self.left {
            return Ok(Some(gap));
        }
        let (now, left) = (shown.state(session, key)?, unless_damaged(self.left.state(session, key))?);
        Ok(left.is_none_or(|left| left == now).then_some(gap))
    }

    pub fn check(&self, session: &Session, shown: Version, key: &[u8]) -> Result<()> {
        let advice =
            "such a key can be read once it has a new value, or after `larch sync` or `larch verify`";
        let refusal = |gap| Error::EditsLost(format!("on {}, to {gap} ({advice})", self.branch));
        self.gap_of(session, shown, key)?.map(refusal).map_or(Ok(()), Err)
    }

    /// Lets every branch be read as it stands.
    pub(super) fn end_all(session: &Session, batch: &mut Batch) -> Result<()> {
        for branch in UNSURE.keys(session)?.into_iter().chain(LEFT_BY_RESCUE.keys(session)?).unique() {
            UNSURE.expect_unchanged(batch, session, &branch)?;
            UNSURE.remove(batch, &branch);
            LEFT_BY_RESCUE.remove(batch, &branch);
        }
        Ok(())
    }
}
