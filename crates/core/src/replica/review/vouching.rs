//! What other depots have let through.
//!
//! A depot's ledger vouches for its commits only once all of it can merge here. Part of it could be a wipe without
//! the rejection that went with it.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{CommitId, Ledger};
use larch_store::{Batch, Session};
use larch_tree::{Edit, KeyRange, Tree};
use larch_trust::{PublicKey, Roster};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::tables::{Stored, VOUCHED};

/// The commits by which one of a depot's ledgers went beyond this depot's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Vouched {
    depot: PublicKey,
    #[serde(skip)]
    commits: Tree,
}

impl Stored for Vouched {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.commits]
    }
}

impl Vouched {
    /// Each depot has two slots. The first is kept until all of it has merged, since a busy depot's newest ledger may
    /// always have some commit that is still on its way.
    pub fn note(
        session: &Session,
        batch: &mut Batch,
        (ledger, depot): (Ledger, PublicKey),
        unmerged: BTreeSet<CommitId>,
    ) -> Result<()> {
        if unmerged.is_empty() {
            return Ok(());
        }
        let slot = |number: u8| Bytes::from([&depot.0[..], &[number]].concat());
        let first = VOUCHED.get(session, &slot(0))?.map(|it| it.beyond(session, ledger));
        // One that cannot be read is replaced.
        let slot = slot(first.is_some_and(|left| left.is_ok_and(|it| !it.is_empty())).into());
        let edit = |id: CommitId| Ok(Edit { key: id.to_bytes().into(), value: Some(Bytes::new()) });
        let commits = Tree::EMPTY.apply(session, unmerged.into_iter().map(edit))?;
        VOUCHED.set(batch, &slot, &Vouched { depot, commits });
        Ok(())
    }

    /// What `ledger` lacks of each ledger that a depot in good standing has told of.
    pub(super) fn all(session: &Session, ledger: Ledger, roster: &Roster) -> Result<Vec<Vec<CommitId>>> {
        let trusted = VOUCHED.all(session).filter_ok(|(_, it)| !roster.is_revoked(&it.depot));
        trusted.map(|item| item?.1.beyond(session, ledger)).collect()
    }

    fn beyond(&self, session: &Session, ledger: Ledger) -> Result<Vec<CommitId>> {
        let mut left = Vec::new();
        for entry in self.commits.range(session, KeyRange::ALL) {
            let id = CommitId::from_bytes(&entry?.0)?;
            left.extend((!ledger.has_merged(session, id)?).then_some(id));
        }
        Ok(left)
    }
}
