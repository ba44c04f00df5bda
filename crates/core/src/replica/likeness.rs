//! Contents that no depot vouches for, which a clone compares mainline with so that it fetches only what differs.

use larch_history::Version;
use larch_store::{Batch, Session};
use larch_tree::Tree;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::tables::{LIKENESS, Stored};

crate::tables::own_tables!();

#[derive(Clone, Serialize, Deserialize)]
pub struct Likeness {
    #[serde(skip)]
    contents: Tree,
}

impl Stored for Likeness {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.contents]
    }
}

/// The version that the first mainline should be compared with.
pub fn read(session: &Session) -> Result<Option<Version>> {
    Ok(LIKENESS.get(session, &())?.map(|Likeness { contents }| Version { contents, ..Version::default() }))
}

pub fn keep(batch: &mut Batch, contents: Tree) {
    LIKENESS.set(batch, &(), &Likeness { contents });
}

pub fn forget(batch: &mut Batch) {
    LIKENESS.remove(batch, &());
}
