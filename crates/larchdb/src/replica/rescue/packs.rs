//! Packs with a node that no peer has, since its own packs end elsewhere or it has none.
//!
//! What can be read of such a pack stays in use, and the pack as it was is set aside. The commits that are left out
//! come back from that if it can be read again, or else one by one from any peer.

use std::collections::BTreeSet;
use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::{Batch, Damage, Pack, Session};
use larch_tree::{KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::unless_damaged;
use crate::history::{CommitId, Stored};
use crate::replica::{Lock, commit_if_any, current};
use crate::tables::{COMMITS, PACKS, PACKS_ASIDE};
use crate::{Replica, Result};

/// A pack as it was, with the first and the last of mainline's commits in its range.
#[derive(Clone, Serialize, Deserialize)]
pub struct DamagedPack {
    ends: [CommitId; 2],
    #[serde(skip)]
    tree: Tree,
}

impl Stored for DamagedPack {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.tree]
    }
}

impl DamagedPack {
    fn lacking(&self, session: &Session) -> Result<Vec<CommitId>> {
        let [start, end] = self.ends.map(|id| Bound::Included(id.to_bytes().into()));
        let merged = merged_in(session, KeyRange { start, end })?.into_iter();
        merged.map(|id| Ok((!COMMITS.has(session, &id)?).then_some(id))).flatten_ok().collect()
    }

    /// Those of `ids` that it has and that can be read.
    fn read(&self, session: &Session, ids: &[CommitId]) -> Result<Vec<(Bytes, Vec<u8>)>> {
        let (pack, mut readable) = (Pack::default().holding(self.tree), Vec::new());
        for key in ids.iter().map(|id| Bytes::from(id.to_bytes())) {
            let found = unless_damaged(pack.get(session, &key).map_err(Into::into))?.flatten();
            readable.extend(found.map(|bytes| (key, bytes)));
        }
        Ok(readable)
    }
}

impl Replica {
    /// Takes the packs that have `damaged` nodes out of use, but for what can be read of them.
    pub(crate) fn set_damaged_packs_aside(&self, damaged: &[Damage]) -> Result<()> {
        let in_packs = damaged.iter().filter(|it| PACKS.key_in(&it.record).is_some());
        for root in BTreeSet::from_iter(in_packs.map(|it| it.root.hash())) {
            let _turn = self.lock(Lock::Packs)?;
            let (session, mut batch) = (self.session()?, Batch::default());
            let packs = session.packs()?;
            let Some((position, pack)) = packs.iter().find_position(|it| it.tree.hash() == root) else {
                continue;
            };
            let end =
                packs.get(position + 1).map_or(Bound::Unbounded, |next| Bound::Excluded(next.start().into()));
            let ids = merged_in(&session, KeyRange { start: Bound::Included(pack.start().into()), end })?;
            let (Some(&first), Some(&last)) = (ids.first(), ids.last()) else { continue };
            let whole = DamagedPack { ends: [first, last], tree: pack.tree };
            tracing::warn!("a pack of old commits is damaged, and those that cannot be read are sought");
            pack.holding(Tree::EMPTY).with(&session, &whole.read(&session, &ids)?)?.store(&mut batch);
            PACKS_ASIDE.set(&mut batch, &root, &whole);
            session.commit(batch)?;
        }
        Ok(())
    }

    /// The commits of mainline that were in packs which are set aside, and are not here.
    pub(crate) fn commits_lost_from_packs(&self) -> Result<Vec<CommitId>> {
        let session = self.session()?;
        PACKS_ASIDE.all(&session).map(|item| item?.1.lacking(&session)).flatten_ok().collect()
    }

    /// Takes what can be read again of the packs that are set aside, and drops those that have nothing more to give.
    pub(super) fn take_back_packs(&self) -> Result<()> {
        for root in PACKS_ASIDE.keys(&self.session()?)? {
            let _turn = self.lock(Lock::Packs)?;
            let (session, mut batch) = (self.session()?, Batch::default());
            let Some(aside) = PACKS_ASIDE.get(&session, &root)? else { continue };
            let lacking = aside.lacking(&session)?;
            let readable = aside.read(&session, &lacking)?;
            if readable.len() == lacking.len() {
                PACKS_ASIDE.remove(&mut batch, &root);
            }
            session.add_to_packs(&mut batch, readable, u64::MAX)?;
            commit_if_any(&session, batch)?;
        }
        Ok(())
    }
}

fn merged_in(session: &Session, ids: KeyRange) -> Result<Vec<CommitId>> {
    let entries = current(session)?.mainline.ledger.0.range(session, ids);
    entries
        .filter_ok(|(_, summary)| !summary.is_empty())
        .map(|entry| CommitId::from_bytes(&entry?.0))
        .collect()
}
