//! Bringing the records of an earlier release up to date, when its store is opened.
//!
//! No earlier release may have it open meanwhile, and none opens it afterwards. Data and commits
//! are never rewritten, so no step's time depends on the number of committed keys.

mod arrivals;
mod doubts;
pub mod editions;
mod progress;
pub(crate) mod replaced_saves;
pub(crate) mod save_times;

use std::sync::atomic::Ordering::{Acquire, Release};

use larch_history::Rules;
use larch_store::{Batch, Session, Store};

use self::progress::Progress;
use crate::replica::Lock;
use crate::replica::commits::Commits;
use crate::replica::rescue::unless_damaged;
use crate::tables::{IDENTITY, ORDER, STEPS_DONE};
use crate::{Error, Replica, Result};

crate::tables::own_tables!();

/// Reads old records and puts their successors in the batch, which is stored whole or not at all. A step
/// runs once on every store, a new and empty one too. It declares for itself how the old records were laid out.
type Step = fn(&Session, &mut Batch) -> Result<()>;

/// New steps go at the end.
const STEPS: &[Step] = &[
    |session, batch| if_readable(save_times::date_unsealed_saves(session, batch)),
    |session, batch| if_readable(arrivals::date_retained_mainlines(session, batch)),
    doubts::put_doubts_into_words,
    |session, batch| if_readable(Commits::list_waiting_footings(session, batch)),
    |session, batch| if_readable(super::coverage::twin::make_of_records(session, batch)),
    |session, batch| if_readable(editions::sign_as_decisions(session, batch)),
    |session, batch| if_readable(replaced_saves::carry_or_tag(session, batch)),
    |session, batch| if_readable(super::members::from_format_1::void_invitations(session, batch)),
    |session, batch| if_readable(super::timeline::Timeline::count_inherited_arrivals(session, batch)),
];

/// Grows with each step, each rule of merging and each format of the store, and a release refuses a store of a later edition. So none replays a
/// merged commit whose rules it does not know.
const EDITION: u16 = (STEPS.len() + Rules::KNOWN_COUNT) as u16 + larch_store::FORMAT as u16;

pub fn mark_as_device(session: &Session, batch: &mut Batch, is_device: bool) -> Result<()> {
    Progress { is_device, ..Progress::read(session)? }.write(batch);
    Ok(())
}

/// For a step that reads can do without. No repair could run on a replica that did not open for want of it.
fn if_readable(dated: Result<()>) -> Result<()> {
    unless_damaged(dated).map(drop)
}

/// Runs the steps that `store` has not had, and gives it back. A read-only one stays as it is, so reads must
/// work without them.
pub fn migrated(store: Store) -> Result<Store> {
    store.name_edition(EDITION)?;
    let session = store.session()?;
    // No repair could run on a replica that does not open.
    if unless_damaged(STEPS_DONE.has(&session, &()).and(IDENTITY.has(&session, &())))?.is_none()
        && !store.is_read_only()
    {
        store.mend_catalog()?;
    }
    drop(session);
    if is_upgraded(&store)? || store.is_read_only() {
        return Ok(store);
    }
    let _alone = Lock::Migration.take(&store)?;
    match run_steps(&store) {
        // No `gc` can make room in a replica that does not open.
        Err(Error::Store(larch_store::Error::Full)) => {
            store.collect()?;
            run_steps(&store)?;
        }
        done => done?,
    }
    // Larch 0.2 and earlier stored a new key only once, and nothing could make it again.
    if unless_damaged(IDENTITY.has(&store.session()?, &()))? == Some(true)
        && let Err(error) = store.keep_records_twice()
    {
        tracing::debug!(%error, "the key may be stored only once, until the next collection");
    }
    Ok(store)
}

/// Whether an earlier release could still open `store`. One that is too damaged to tell is opened to be mended.
pub fn is_due(store: &Store) -> Result<bool> {
    Ok(unless_damaged(Progress::read(&store.session()?))?.is_some_and(|it| !it.is_complete()))
}

/// Whether this is an unused backup, which the release that made it could not open once it had been [`migrated`].
pub fn is_earlier_backup(store: &Store) -> Result<bool> {
    let session = store.session()?;
    let look = || Ok(!Progress::read(&session)?.is_complete() && super::copies::is_backup(&session)?);
    Ok(unless_damaged(look())? == Some(true))
}

/// Gives back the `store` of such a backup as it is. Reads work without the steps.
pub fn put_off(store: Store) -> Result<Store> {
    store.name_edition(EDITION)?;
    Ok(store)
}

fn is_upgraded(store: &Store) -> Result<bool> {
    Ok(Progress::read(&store.session()?)?.is_complete() && store.has_newest_format()?)
}

fn run_steps(store: &Store) -> Result<()> {
    if is_upgraded(store)? {
        return Ok(());
    }
    let _no_older_program = store.shut_out_all_but(EDITION)?;
    if !store.has_newest_format()? {
        store.raise_format()?;
    }
    let mut progress = Progress { edition: EDITION, ..Progress::read(&store.session()?)? };
    loop {
        let (session, mut batch) = (store.session()?, Batch::default());
        if let Some(step) = STEPS.get(progress.steps) {
            step(&session, &mut batch)?;
            progress.steps += 1;
        }
        // A step that found nothing to do can safely run again, so it costs no sync.
        if !batch.is_empty() || progress.is_complete() {
            progress.write(&mut batch);
            session.commit(batch)?;
        }
        if progress.is_complete() {
            return Ok(());
        }
    }
}

impl Replica {
    pub(super) fn note_if_upgrade_is_due(&self) -> Result<()> {
        self.0.is_upgrade_due.store(!Progress::read(&self.session()?)?.is_complete(), Release);
        Ok(())
    }

    /// Runs the steps that were [`put_off`]. Every writer of the records that they read comes here first, since it waits
    /// for a lock or looks whether this is a copy.
    pub(super) fn upgrade_if_due(&self) -> Result<()> {
        if self.0.is_upgrade_due.load(Acquire) {
            migrated(self.store().clone())?;
            self.0.is_upgrade_due.store(false, Release);
        }
        Ok(())
    }

    /// Gives the dates that an upgrade could not read, unless mainline has moved since.
    pub(super) fn date_if_undated(&self) -> Result<()> {
        if ORDER.has(&self.session()?, &())? {
            return Ok(());
        }
        let _turn = self.lock(Lock::Mainline)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        if !ORDER.has(&session, &())? {
            arrivals::date_retained_mainlines(&session, &mut batch)?;
        }
        super::commit_if_any(&session, batch)
    }
}
