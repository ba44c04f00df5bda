//! A mainline: a version, and the ledger of the commits that make it.

use larch_records::MainlineId;
use larch_tree::{Hash, Tree};
use serde::{Deserialize, Serialize};

use super::{Ledger, Stored, Version};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Mainline {
    pub version: Version,
    pub ledger: Ledger,
}

impl Mainline {
    pub fn from_trees([ledger, version @ ..]: [Tree; 4]) -> Mainline {
        Mainline { version: Version::from_trees(version), ledger: Ledger(ledger) }
    }

    /// The ledger comes first, so that a receiver can judge a mainline before fetching the rest.
    pub fn trees(&self) -> [Tree; 4] {
        let [contents, conflicts, long_sides] = self.version.trees();
        [self.ledger.0, contents, conflicts, long_sides]
    }

    pub fn trees_mut(&mut self) -> impl Iterator<Item = &mut Tree> {
        [&mut self.ledger.0].into_iter().chain(self.version.trees_mut())
    }

    pub fn roots(&self) -> [Hash; 4] {
        self.trees().map(|tree| tree.hash())
    }

    pub fn id(&self) -> MainlineId {
        MainlineId::of(&self.roots())
    }
}

/// A mainline whose trees this replica keeps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Retained {
    /// Counts up in the order that this replica got its mainlines.
    pub number: u64,
    /// When it came to this replica, by this replica's clock.
    pub arrived: u64,
    /// The edits that made it from the mainline before.
    pub edits: u64,
    #[serde(skip)]
    pub mainline: Mainline,
}

impl Stored for Retained {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.mainline.trees_mut().collect()
    }
}
