//! Taking back what the log says after a commit of the store that is lost.
//!
//! Those records may rest on something that only the lost commit held, so none is simply believed. They are set aside,
//! and each comes back once all that it needs is here and can be read.

mod heads;
pub(in crate::replica) mod identity;
mod mainline;

use itertools::Itertools;
use larch_store::{Batch, Later};

use super::unless_damaged;
use crate::replica::commit_if_any;
use crate::tables::{FACTS_ASIDE, IDENTITY_ASIDE, PURGES_ASIDE, TAGS_ASIDE, name_after_salvage};
use crate::{Replica, Result};

/// Adds to `batch` the `later` records that nothing could make again.
pub fn keep_later(later: Later, batch: &mut Batch) {
    let kept = later.into_iter().filter_map(|(name, record)| name_after_salvage(&name).zip(record));
    kept.for_each(|(name, record)| batch.set(name, record));
}

impl Replica {
    /// Each part needs those before it.
    pub(super) fn take_back_later(&self) -> Result<()> {
        self.take_back_members()?;
        self.take_back_purges()?;
        unless_damaged(self.take_back_mainline())?;
        self.take_back_commits()?;
        for name in TAGS_ASIDE.keys(&self.session()?)? {
            unless_damaged(self.take_back_tag(&name))?;
        }
        self.take_back_heads()
    }

    fn take_back_purges(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        for item in PURGES_ASIDE.all(&session) {
            let (id, purge) = item?;
            self.attachments().hear_purges(vec![purge])?;
            PURGES_ASIDE.remove(&mut batch, &id);
        }
        commit_if_any(&session, batch)
    }

    /// Admissions and revocations, and this replica's own new key. They are checked as a peer's would be.
    fn take_back_members(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        if let Some(identity) = IDENTITY_ASIDE.get(&session, &())? {
            crate::replica::members::store_identity(&mut batch, &identity);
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
