//! Committing, in two steps: appending to the log, and waiting until that is durable.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::{Session, Writes};
use crate::log::Position;
use crate::nodes::OnThisThread;
use crate::store::Core;
use crate::{Batch, Error, Result};

/// A batch that has been through the log's lock. Nobody may be told of it, or of its refusal, before the wait.
#[must_use = "the commit may be neither made nor durable"]
#[derive(Debug)]
pub struct Appended {
    session: Session,
    end: Position,
    /// Whether it changed anything, or why it was refused.
    outcome: Result<bool>,
}

impl Session {
    /// Commits a batch atomically and durably, with every node that it reaches.
    ///
    /// Expectations are checked against the newest records, not the snapshot. The batch may name any tree
    /// from any session of this store that is still alive. Only later sessions see the commit.
    pub fn commit(&self, batch: Batch) -> Result<()> {
        self.append(batch)?.wait()
    }

    /// The first step of [`commit`](Session::commit). The caller can let go of its locks before the second.
    pub fn append(&self, mut batch: Batch) -> Result<Appended> {
        let core = &self.0.core;
        let append = || {
            batch.check_limits()?;
            core.log.check_directory_in_place()?;
            let records = batch.changes.values_mut().flatten();
            records.flat_map(|record| &mut record.trees).try_for_each(|tree| self.store_tree(tree))?;
            self.prepare(batch.trees().copied())?;
            let appender = core.log.appender()?;
            let outcome = match appender.newest().admit(&OnThisThread(core), batch) {
                Ok(update) if update.changes.is_empty() => Ok(false),
                Ok(update) => match appender.append_update(update) {
                    Err(error @ Error::Io(_)) => return Err(error.with_unknown_outcome()),
                    appended => appended.map(|_| Ok(true))?,
                },
                Err(changed @ Error::Changed { .. }) => Err(changed),
                Err(error) => return Err(error),
            };
            Ok(Appended { session: self.clone(), end: appender.end(), outcome })
        };
        append().inspect_err(|error| core.settle_after(error))
    }

    /// Moves the recent changes into the catalog's tree, while others go on committing.
    fn fold(core: &Arc<Core>) -> Result<()> {
        let Some(_folding) = core.folding.try_lock() else { return Ok(()) };
        let session = Session::new(core.clone(), Writes::Catalog)?;
        let twins = Session::new(core.clone(), Writes::Twin)?;
        let fold = session.catalog().folded(&session, &twins)?;
        let appender = core.log.appender()?;
        appender.append_update(fold.into())?;
        appender.rotate_if_full()
    }
}

impl Appended {
    /// Returns once the commit is durable, with all before it.
    pub fn wait(self) -> Result<()> {
        let (state, core) = (&self.session.0, &self.session.0.core);
        // A refusal waits too: it tells of a commit, which a retry must be able to see.
        let outcome = match core.log.sync_to(self.end).and_then(|()| core.log.check_log_in_place()) {
            Err(error @ Error::Displaced(_)) => Err(error),
            Err(error) if matches!(self.outcome, Ok(true)) => Err(error.with_unknown_outcome()),
            synced => synced.and(self.outcome),
        };
        outcome.inspect_err(|error| core.settle_after(error))?;
        state.uncommitted.store(0, Relaxed);
        if let Err(error) = if core.log.needs_folding() { Session::fold(core) } else { core.log.look_ahead() }
        {
            tracing::warn!(%error, "could not tidy the log; the next commit tries again");
        }
        Ok(())
    }
}

impl Core {
    /// A failed commit's frame may be whole in the log. If the disk lets it, that takes effect now and not at some
    /// later commit, so that the caller can read what became of it.
    fn settle_after(&self, error: &Error) {
        if let Error::Io(_) | Error::OutcomeUnknown(_) = error {
            self.log.settle().ok();
        }
    }
}
