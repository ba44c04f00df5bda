//! Taking back what the log says after a commit of the store that is lost.
//!
//! Those records may rest on something that only the lost commit held, so none is simply believed. They are set aside,
//! and each comes back once all that it needs is here and can be read.

mod heads;
pub(in crate::replica) mod identity;
mod mainline;

use itertools::Itertools;
use larch_store::{Batch, Later, Record, SET_ASIDE};

use super::unless_damaged;
use crate::replica::commit_if_any;
use crate::tables::{
    BARRED, BRANCHES, COMMITS_ASIDE, EXPORTS, FACTS, FACTS_ASIDE, HEAD, HEAD_STEP_ASIDE, HEADS_ASIDE,
    IDENTITY, IDENTITY_ASIDE, INBOX, INBOX_ASIDE, Key, LINKS, LOST, MAINLINE, MAINLINE_ASIDE, POLICY,
    RECOVERY, REPLACED, SETTINGS, Stored, TAGS, TAGS_ASIDE, Table, UNSURE,
};
use crate::{Replica, Result};

/// Adds to `batch` the `later` records that nothing could make again.
pub fn keep_later(later: Later, batch: &mut Batch) {
    for (name, record) in later.into_iter().filter_map(|(name, record)| Some((name, record?))) {
        keep(&name, record, batch);
    }
}

fn keep(name: &[u8], record: Record, batch: &mut Batch) {
    fn moved<K: Key, V: Stored, O>(name: &[u8], from: Table<K, V, O>, to: Table<K, V>) -> Option<Vec<u8>> {
        from.key_in(name).map(|key| to.name(&key))
    }
    fn kept<K: Key, V: Stored, O>(name: &[u8], table: Table<K, V, O>) -> Option<Vec<u8>> {
        table.key_in(name).map(|_| name.into())
    }
    let places = [
        moved(name, BRANCHES, HEADS_ASIDE),
        moved(name, TAGS, TAGS_ASIDE),
        moved(name, crate::tables::UNPACKED, COMMITS_ASIDE),
        moved(name, INBOX, INBOX_ASIDE),
        moved(name, MAINLINE, MAINLINE_ASIDE),
        moved(name, HEAD, HEAD_STEP_ASIDE),
        moved(name, FACTS, FACTS_ASIDE),
        moved(name, IDENTITY, IDENTITY_ASIDE),
        // These rest on no other record.
        kept(name, SETTINGS),
        kept(name, POLICY),
        kept(name, crate::tables::REVIEW_POLICY),
        kept(name, crate::tables::APPROVED),
        kept(name, LINKS),
        kept(name, RECOVERY),
        kept(name, BARRED),
        kept(name, LOST),
        kept(name, UNSURE),
        kept(name, REPLACED),
        kept(name, EXPORTS),
        name.starts_with(SET_ASIDE.as_bytes()).then(|| name.into()),
    ];
    if let Some(place) = places.into_iter().flatten().next() {
        batch.set(place, record);
    }
}

impl Replica {
    /// Each part needs those before it.
    pub(super) fn take_back_later(&self) -> Result<()> {
        self.take_back_members()?;
        unless_damaged(self.take_back_mainline())?;
        self.take_back_commits()?;
        for name in TAGS_ASIDE.keys(&self.session()?)? {
            unless_damaged(self.take_back_tag(&name))?;
        }
        self.take_back_heads()
    }

    /// Admissions and revocations, and this replica's own new key. They are checked as a peer's would be.
    fn take_back_members(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        if let Some(identity) = IDENTITY_ASIDE.get(&session, &())? {
            IDENTITY.set(&mut batch, &(), &identity);
            IDENTITY_ASIDE.remove(&mut batch, &());
        }
        for (number, fact) in FACTS_ASIDE.all(&session).try_collect::<_, Vec<_>, _>()? {
            match self.learn(vec![fact]) {
                Err(crate::Error::Refused(refusal)) => {
                    tracing::warn!(%refusal, "a fact about a member is lost")
                }
                learnt => learnt?,
            }
            FACTS_ASIDE.remove(&mut batch, &number);
        }
        commit_if_any(&session, batch)
    }
}
