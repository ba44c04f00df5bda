//! The exports that a replica remembers from before rows had stamps. None is added any more.

use std::ops::Bound;

use bytes::Bytes;
use larch_tree::{Hash, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::shown::Shown;
use crate::history::Stored;

/// What a file showed when it was exported, or when it came back. The layout is that of format 2.
#[derive(Clone, Serialize, Deserialize)]
pub struct Baseline {
    /// Later ones have higher numbers.
    pub number: u64,
    _name: Option<String>,
    branch: Option<String>,
    range: (Bound<Bytes>, Bound<Bytes>),
    /// How many keys were exported.
    pub keys: u64,
    /// They were written as JSON Lines rows.
    pub is_dump: bool,
    _shown: Hash,
    _import: Option<(Hash, u64)>,
    /// Too much had changed for the old values to be kept.
    is_lost: bool,
    #[serde(skip)]
    version: Tree,
    #[serde(skip)]
    overrides: Tree,
}

impl Stored for Baseline {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.version, &mut self.overrides]
    }
}

impl Baseline {
    pub fn shown(&self) -> Option<Shown> {
        let (start, end) = self.range.clone();
        let mut shown = Shown::of(self.version, KeyRange { start, end });
        (shown.branch, shown.overrides) = (self.branch.clone(), self.overrides);
        (!self.is_lost).then_some(shown)
    }

    /// The same, with the trees of what it has been moved on to.
    pub fn resting_on(self, moved: &Shown) -> Baseline {
        Baseline { version: moved.version, overrides: moved.overrides, ..self }
    }
}
