//! Bringing the records of an earlier release up to date, when its store is opened.
//!
//! By then the store has made sure that no earlier release has it open, or ever will again. Data and commits
//! are never rewritten, so no step's time depends on the number of keys.

mod arrivals;
mod doubts;
pub(crate) mod save_times;

use larch_store::{Batch, Session, Store};

use crate::replica::Lock;
use crate::replica::commits::Commits;
use crate::replica::rescue::unless_damaged;
use crate::tables::{IDENTITY, ORDER, STEPS_DONE};
use crate::{Error, Replica, Result};

/// Reads old records and puts their successors in the batch, which is stored whole or not at all. A step
/// runs once on every store, a new and empty one too. It declares for itself how the old records were laid out.
type Step = fn(&Session, &mut Batch) -> Result<()>;

/// New steps go at the end.
const STEPS: &[Step] = &[
    |session, batch| if_readable(save_times::date_unsealed_saves(session, batch)),
    |session, batch| if_readable(arrivals::date_retained_mainlines(session, batch)),
    doubts::put_doubts_into_words,
    |session, batch| if_readable(Commits::list_waiting_footings(session, batch)),
];

/// Added to the count of steps on a device. A release that would take it for a full van then refuses to open it.
const ON_A_DEVICE: u64 = 1 << 32;

pub fn mark_as_device(session: &Session, batch: &mut Batch, is_device: bool) -> Result<()> {
    let done = STEPS_DONE.get(session, &())?.unwrap_or(0) & !ON_A_DEVICE;
    STEPS_DONE.set(batch, &(), &if is_device { done | ON_A_DEVICE } else { done });
    Ok(())
}

/// For a step that only adds dates. No repair could run on a replica that did not open for want of them.
fn if_readable(dated: Result<()>) -> Result<()> {
    unless_damaged(dated).map(drop)
}

/// Runs the steps that `store` has not had, and gives it back. A read-only one stays as it is, so reads must
/// work without them.
pub fn migrated(store: Store) -> Result<Store> {
    let session = store.session()?;
    // No repair could run on a replica that does not open.
    if unless_damaged(STEPS_DONE.has(&session, &()).and(IDENTITY.has(&session, &())))?.is_none()
        && !store.is_read_only()
    {
        store.mend_catalog()?;
    }
    drop(session);
    if steps_left(&store.session()?)?.is_empty() || store.is_read_only() {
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
    Ok(store)
}

fn steps_left(session: &Session) -> Result<&'static [Step]> {
    let done = STEPS_DONE.get(session, &())?.unwrap_or(0) & !ON_A_DEVICE;
    let newer = || Error::Invalid("the replica's records are newer than this program: upgrade Larch".into());
    usize::try_from(done).ok().and_then(|done| STEPS.get(done..)).ok_or_else(newer)
}

fn run_steps(store: &Store) -> Result<()> {
    let mut left = steps_left(&store.session()?)?;
    while let Some(step) = left.split_off_first() {
        let (session, mut batch) = (store.session()?, Batch::default());
        step(&session, &mut batch)?;
        // A step that found nothing to do can safely run again, so it costs no sync.
        if !batch.is_empty() || left.is_empty() {
            let kind = STEPS_DONE.get(&session, &())?.unwrap_or(0) & ON_A_DEVICE;
            STEPS_DONE.set(&mut batch, &(), &(kind | (STEPS.len() - left.len()) as u64));
            session.commit(batch)?;
        }
    }
    Ok(())
}

impl Replica {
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
