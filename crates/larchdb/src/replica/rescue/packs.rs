//! Packs with a node that no peer has, since its own packs end elsewhere or it has none.
//!
//! What can be read of such a pack stays in use, and the pack as it was is set aside. The commits that are left out
//! come back from that if it can be read again, or else one by one from any peer.

use std::collections::BTreeSet;
use std::ops::Bound;

use bytes::Bytes;
use larch_store::{Batch, Damage, Pack, Record, Session};
use larch_tree::{KeyRange, Tree};

use super::unless_damaged;
use crate::history::CommitId;
use crate::history::packs::PackRecord;
use crate::replica::{Lock, commit_if_any, current};
use crate::tables::{COMMITS, Key, PACKS, PACKS_ASIDE};
use crate::{Replica, Result};

impl Replica {
    /// Takes the packs that have `damaged` nodes out of use, but for what can be read of them.
    pub(crate) fn set_damaged_packs_aside(&self, damaged: &[Damage]) -> Result<()> {
        let packs = damaged.iter().filter_map(|it| Some((it.root.hash(), PACKS.key_in(&it.record)?)));
        for (root, key) in BTreeSet::from_iter(packs) {
            let _turn = self.lock(Lock::Packs)?;
            let (session, mut batch) = (self.session()?, Batch::default());
            let Some(record) = PACKS.get(&session, &key)?.filter(|it| it.tree.hash() == root) else {
                continue;
            };
            let whole = pack(key, &record);
            let readable = read(&session, whole, merged_from(&session, whole)?)?;
            tracing::warn!("a pack of old commits is damaged, and those that cannot be read are sought");
            pack(key, &PackRecord { tree: Tree::EMPTY }).with(&session, &readable)?.store(&mut batch);
            PACKS_ASIDE.set(&mut batch, &(record.tree.hash(), key), &record);
            session.commit(batch)?;
        }
        Ok(())
    }

    /// The commits of mainline that were in packs which are set aside, and are not here.
    pub(crate) fn commits_lost_from_packs(&self) -> Result<Vec<CommitId>> {
        let (session, mut lost) = (self.session()?, Vec::new());
        for item in PACKS_ASIDE.all(&session) {
            let ((_, key), record) = item?;
            lost.extend(lacking_from(&session, pack(key, &record))?);
        }
        Ok(lost)
    }

    /// Takes what can be read again of the packs that are set aside, and drops those that have nothing more to give.
    pub(super) fn take_back_packs(&self) -> Result<()> {
        for name @ (_, key) in PACKS_ASIDE.keys(&self.session()?)? {
            let _turn = self.lock(Lock::Packs)?;
            let (session, mut batch) = (self.session()?, Batch::default());
            let Some(record) = PACKS_ASIDE.get(&session, &name)? else { continue };
            let aside = pack(key, &record);
            let lacking = lacking_from(&session, aside)?;
            let wanted = lacking.len();
            let readable = read(&session, aside, lacking)?;
            if readable.len() == wanted {
                PACKS_ASIDE.remove(&mut batch, &name);
            }
            session.add_to_packs(&mut batch, readable, u64::MAX)?;
            commit_if_any(&session, batch)?;
        }
        Ok(())
    }
}

fn pack(key: u64, record: &PackRecord) -> Pack {
    Pack::in_record(&key.to_name(), &Record { trees: vec![record.tree], data: Bytes::new() })
        .unwrap_or_default()
}

/// Those of `ids` that the pack has and that can be read.
fn read(session: &Session, pack: Pack, ids: Vec<CommitId>) -> Result<Vec<(Bytes, Vec<u8>)>> {
    let mut readable = Vec::new();
    for key in ids.into_iter().map(|id| Bytes::from(id.to_bytes())) {
        let found = unless_damaged(pack.get(session, &key).map_err(Into::into))?.flatten();
        readable.extend(found.map(|bytes| (key, bytes)));
    }
    Ok(readable)
}

/// Mainline's commits from the start of `pack`, for as long as it has them. One that was set aside may since have
/// been followed by another.
fn merged_from(session: &Session, pack: Pack) -> Result<Vec<CommitId>> {
    let last = unless_damaged(last_key(session, pack))?.flatten();
    let later =
        session.packs()?.into_iter().map(|it| Bytes::from(it.start())).filter(|it| *it > pack.start());
    let end = match last {
        Some(last) => Bound::Included(last),
        None => later.min().map_or(Bound::Unbounded, Bound::Excluded),
    };
    let range = KeyRange { start: Bound::Included(pack.start().into()), end };
    let entries = current(session)?.mainline.ledger.0.range(session, range);
    let merged = entries.filter(|entry| !entry.as_ref().is_ok_and(|(_, summary)| summary.is_empty()));
    merged.map(|entry| CommitId::from_bytes(&entry?.0)).collect()
}

fn last_key(session: &Session, pack: Pack) -> Result<Option<Bytes>> {
    Ok(pack.tree.range(session, KeyRange::ALL).next_back().transpose()?.map(|(key, _)| key))
}

fn lacking_from(session: &Session, pack: Pack) -> Result<Vec<CommitId>> {
    let mut lacking = Vec::new();
    for id in merged_from(session, pack)? {
        lacking.extend((!COMMITS.has(session, &id)?).then_some(id));
    }
    Ok(lacking)
}
