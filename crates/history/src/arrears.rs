//! The commits of its mainline that a new depot has yet to take.
//!
//! Such a depot has its indexes whole, so it knows just which old commits any work needs. One rule then keeps all its
//! answers right: reading a commit that is in arrears fails, in [`COMMITS`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use larch_store::{Batch, Session};
use larch_tree::{Edit, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::{CommitId, Ledger, Stored};
use crate::tables::{ARREARS, COMMITS, MAINLINE, PUT_OFF};
use crate::{Error, Result};

crate::tables::own_tables!();

/// There is no such record while a depot has all of its history.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Arrears {
    /// How many commits it has listed in all.
    pub total: u64,
    /// At least those that are not here.
    #[serde(skip)]
    pub lacking: Ledger,
}

impl Stored for Arrears {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.lacking.0]
    }
}

impl Arrears {
    pub fn exist(session: &Session) -> Result<bool> {
        ARREARS.has(session, &())
    }

    /// Fails if `absent`, which cannot be read, is in arrears.
    pub fn refuse(session: &Session, absent: CommitId) -> Result<()> {
        if Arrears::exist(session)?
            && let Some(newest) = MAINLINE.get(session, &())?
            && newest.mainline.ledger.has_merged(session, absent)?
            && !COMMITS.has(session, &absent)?
        {
            return Err(Error::HistoryToCome(absent));
        }
        Ok(())
    }

    /// Fails if any commit is.
    pub fn refuse_any(session: &Session) -> Result<()> {
        Arrears::listed(session, None, 1)?.pop().map_or(Ok(()), |id| Err(Error::HistoryToCome(id)))
    }

    /// The lowest that are listed `above` a commit, ascending.
    pub fn listed(session: &Session, above: Option<CommitId>, most: usize) -> Result<Vec<CommitId>> {
        let start = above.map_or(Bound::Unbounded, |id| Bound::Excluded(id.to_bytes().into()));
        let lacking = ARREARS.get(session, &())?.unwrap_or_default().lacking;
        let listed = lacking.0.range(session, KeyRange { start, end: Bound::Unbounded }).take(most);
        listed.map(|entry| CommitId::from_bytes(&entry?.0)).collect()
    }

    /// Has `batch` list every commit of `ledger`, in place of any earlier list. The caller holds `Lock::Packs`.
    pub fn list_all(session: &Session, batch: &mut Batch, ledger: Ledger) -> Result<()> {
        Arrears { total: ledger.len(), lacking: ledger }.store(session, batch)
    }

    pub fn put_off(batch: &mut Batch, id: CommitId, needed: CommitId) {
        tracing::debug!(?id, ?needed, "a commit is put off until an older one has come");
        PUT_OFF.set(batch, &id, &needed);
    }

    /// Has `batch` take `ascending` commits off the list. It needs the same lock.
    pub fn strike(session: &Session, batch: &mut Batch, ascending: &[CommitId]) -> Result<()> {
        let Some(mut arrears) = ARREARS.get(session, &())? else { return Ok(()) };
        let edits = ascending.iter().map(|id| Ok(Edit::delete(id.to_bytes())));
        arrears.lacking = Ledger(arrears.lacking.0.apply(session, edits)?);
        arrears.store(session, batch)
    }

    fn store(self, session: &Session, batch: &mut Batch) -> Result<()> {
        if self.lacking.len() > 0 {
            ARREARS.set(batch, &(), &self);
        } else {
            ARREARS.remove(batch, &());
            PUT_OFF.keys(session)?.iter().for_each(|id| PUT_OFF.remove(batch, id));
        }
        Ok(())
    }

    /// The commits that could not merge for want of one that has still not come, each with that one.
    pub fn awaited(session: &Session) -> Result<BTreeMap<CommitId, CommitId>> {
        let mut awaited = BTreeMap::new();
        for item in PUT_OFF.all(session) {
            let (id, needed) = item?;
            awaited.extend((!COMMITS.has(session, &needed)?).then_some((id, needed)));
        }
        Ok(awaited)
    }

    /// Those of them that `ledger` has written off.
    pub fn left_out(session: &Session, ledger: Ledger) -> Result<BTreeSet<CommitId>> {
        let mut left_out = BTreeSet::new();
        for id in Arrears::awaited(session)?.into_keys() {
            left_out.extend(ledger.has_written_off(session, id)?.then_some(id));
        }
        Ok(left_out)
    }
}
