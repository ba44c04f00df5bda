//! A file leaves a van only once its crew's branch names it. Otherwise the depots would keep, for good, a file that no
//! revision has: one that was undone, or attached on a branch that was then deleted.

use std::collections::BTreeSet;

use bytes::Bytes;
use larch_attachments::{Id, Reference};
use larch_history::HeldCommit;
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use super::{Attachments, Source};
use crate::Result;
use crate::replica::days;
use crate::replica::local_work::local_work;
use crate::replica::open_saves::OpenSaves;
use crate::tables::{OWED_ATTACHMENTS, UNCOMMITTED_ATTACHMENTS};

/// For how long a file that nothing names is kept out of the cache.
const UNNAMED_DAYS: u32 = 30;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Uncommitted {
    pub key: Bytes,
    pub attached: u64,
}

/// Lets go the attachments that a commit names, under any key, as the crew's branch takes that commit. If the change
/// cannot be read, they all go.
pub fn release_named(
    session: &Session,
    batch: &mut Batch,
    commit: impl FnOnce() -> Result<HeldCommit>,
) -> Result<()> {
    let waiting = BTreeSet::from_iter(UNCOMMITTED_ATTACHMENTS.keys(session)?);
    if waiting.is_empty() {
        return Ok(());
    }
    let named = commit().and_then(|held| {
        let mut named = BTreeSet::new();
        for value in held.saved_values(session) {
            named.extend(Id::all_in(&value?).filter(|id| waiting.contains(id)));
        }
        Ok(named)
    });
    named.unwrap_or(waiting).iter().for_each(|id| UNCOMMITTED_ATTACHMENTS.remove(batch, id));
    Ok(())
}

impl Attachments<'_> {
    /// Those that have reached no depot, and that neither a commit of the crew's branch nor a save on it names.
    #[doc(hidden)]
    pub fn unnamed(self) -> Result<BTreeSet<Id>> {
        let (session, mut unnamed) = (self.0.session()?, BTreeSet::new());
        let branch = std::cell::LazyCell::new(|| self.0.snapshot(self.0.default_branch()).ok());
        let saves = OpenSaves::of(&session, &self.0.default_branch().into())?;
        for record in UNCOMMITTED_ATTACHMENTS.all(&session) {
            let (id, Uncommitted { key, .. }) = record?;
            let Some(Ok(value)) = branch.as_ref().map(|it| it.get(&key)) else { continue };
            let mut saved = value.map(Ok).into_iter().chain(saves.draft_values_of(&session, &key));
            if saved.all(|it| it.is_ok_and(|it| Reference::parse(&it).is_none_or(|it| it.id != id)))
                && OWED_ATTACHMENTS.get(&session, &id)?.is_some_and(|it| it.depots.is_empty())
            {
                unnamed.insert(id);
            }
        }
        Ok(unnamed)
    }

    /// Moves old unnamed ones to the cache, unless some work that may yet be shared could name them.
    pub(super) fn give_up_unnamed(self) -> Result<()> {
        let (session, now, unnamed) = (self.0.session()?, self.0.now(), self.unnamed()?);
        let home = self.0.default_branch();
        if unnamed.is_empty()
            || self.0.snapshot(home)?.origin().has_saves
            || !OpenSaves::of(&session, &home.into())?.is_empty()
            || self.0.has_readable_edits_aside(&session)?
            || !local_work(&session, home)?.is_empty()
            || !self.0.holdings().deleted()?.is_empty()
        {
            return Ok(());
        }
        self.edit(|register| {
            for id in unnamed {
                let record = UNCOMMITTED_ATTACHMENTS.get(&register.session, &id)?;
                if record.is_some_and(|it| now.saturating_sub(it.attached) > days(UNNAMED_DAYS)) {
                    register.update(id, |it| it.source = Source::Fetched)?;
                }
            }
            Ok(())
        })
    }
}
