//! How a depot works on while some of its history has yet to come: it puts off just the commits that need any of that.

use itertools::Itertools;
use larch_history::{Arrears, CommitId};
use larch_records::limits::limits;
use larch_store::{Batch, Session};

use super::{Lock, Replica, current, inbox};
use crate::tables::{ARREARS, COMMITS, JOINING};
use crate::{Error, Result};

/// How far a new depot has got in taking the older commits of its mainline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryToCome {
    /// At most so many have yet to come.
    pub commits: u64,
    /// How many there were at first.
    pub of: u64,
}

impl HistoryToCome {
    #[doc(hidden)]
    pub fn read(session: &Session) -> Result<Option<HistoryToCome>> {
        Ok(ARREARS.get(session, &())?.map(|it| HistoryToCome { commits: it.lacking.len(), of: it.total }))
    }
}

impl Replica {
    /// `None` unless this is a depot that has yet to take some of its older history. A server takes that in the
    /// background, and a [`sync`](Replica::sync) with a depot at once.
    pub fn history_to_come(&self) -> Result<Option<HistoryToCome>> {
        HistoryToCome::read(&self.session()?)
    }

    /// Whether this is a depot that is no copy of its mainline's commits. A clone that will leave some for later counts too.
    #[doc(hidden)]
    pub fn lacks_history(&self, session: &Session) -> Result<bool> {
        Ok(self.duties().keeps_history
            && (Arrears::exist(session)?
                || JOINING.has(session, &())?
                    && current(session)?.mainline.ledger.len() >= limits().commits_left_for_later))
    }

    /// Takes those of `ascending` off the list of arrears that are here or were never merged, and gives those that stay.
    #[doc(hidden)]
    pub fn still_in_arrears(&self, ascending: Vec<CommitId>) -> Result<Vec<CommitId>> {
        let _turn = self.lock(Lock::Packs)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        let keys = ascending.iter().map(|id| id.to_bytes().into()).collect_vec();
        let entries =
            ARREARS.get(&session, &())?.unwrap_or_default().lacking.0.get_many_unloaded(&session, &keys)?;
        let (mut lacking, mut settled) = (Vec::new(), Vec::new());
        for (id, entry) in ascending.into_iter().zip(entries) {
            let Some(entry) = entry else { continue };
            let is_lacking = !entry.is_empty() && !COMMITS.has(&session, &id)?;
            if is_lacking { &mut lacking } else { &mut settled }.push(id);
        }
        if !settled.is_empty() {
            Arrears::strike(&session, &mut batch, &settled)?;
        }
        super::commit_if_any(&session, batch).map(|()| lacking)
    }

    /// Takes the commits that have just `come` off the list, and then any at its start that had come before.
    #[doc(hidden)]
    pub fn strike_off_arrears(&self, mut come: Vec<CommitId>) -> Result<()> {
        if !Arrears::exist(&self.session()?)? {
            return Ok(());
        }
        come.sort();
        come.dedup();
        self.still_in_arrears(come)?;
        loop {
            let first = Arrears::listed(&self.session()?, None, limits().commits_packed_at_once)?;
            if first.is_empty() || !self.still_in_arrears(first)?.is_empty() {
                return Ok(());
            }
        }
    }

    /// For a list of arrears that is damaged. Every commit is then looked for once more.
    #[doc(hidden)]
    pub fn list_arrears_afresh(&self) -> Result<()> {
        let _turn = self.lock(Lock::Packs)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        Arrears::list_all(&session, &mut batch, current(&session)?.mainline.ledger)?;
        Ok(session.commit(batch)?)
    }

    /// A backup that lacks history is far better than none, but must not pass for a whole one.
    pub(super) fn require_history_in_backup(&self) -> Result<()> {
        let Some(HistoryToCome { commits, .. }) = self.history_to_come()? else { return Ok(()) };
        Err(Error::Invalid(format!(
            "the backup in {} is sound and has all the data, but lacks up to {commits} older commits that this depot \
             has yet to take; keep earlier backups, and update this one when `larch status` shows no history to come",
            self.dir().display()
        )))
    }
}

/// For a review that cannot go on without `needed`. It reads an author's earlier commits to judge their new ones.
pub(super) fn put_off_review(session: &Session, needed: CommitId) -> Result<()> {
    let author = current(session)?.mainline.ledger.summary(session, needed)?.unwrap_or_default().author;
    let ready = inbox(session)?.ready.into_iter().max_set_by_key(|held| held.author() == author);
    if ready.is_empty() {
        return Err(Error::HistoryToCome(needed));
    }
    let mut batch = Batch::default();
    ready.iter().for_each(|held| Arrears::put_off(&mut batch, held.id, needed));
    Ok(session.commit(batch)?)
}
