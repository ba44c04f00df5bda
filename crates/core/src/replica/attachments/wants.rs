//! How a reader has the serving process fetch for it, since only that has the links.

use std::time::Duration;

use itertools::Itertools;
use larch_attachments::{Id, Reference};
use serde::{Deserialize, Serialize};

use super::Attachments;
use crate::replica::Lock;
use crate::tables::{DAMAGED_ATTACHMENTS, WANTED_ATTACHMENTS};
use crate::{Error, ErrorKind, Result};

const POLL_EVERY: Duration = Duration::from_millis(10);
/// Each look at the lock could make a server that is starting wait.
const POLLS_PER_LOOK: u64 = 50;

/// The record goes once the bytes are here.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Want {
    pub reference: Reference,
    pub received: u64,
    failure: Option<Failure>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Failure {
    Unavailable(String),
    Disk(String),
    Invalid(String),
}

impl Attachments<'_> {
    #[doc(hidden)]
    pub fn is_served(self) -> Result<bool> {
        Ok(Lock::Serve.try_take(self.0.store())?.is_none())
    }

    /// Waits until the server has fetched them, or has ended. `progress` is told how many bytes have come.
    #[doc(hidden)]
    pub fn fetch_by_server(self, wanted: &[Reference], progress: &dyn Fn(u64)) -> Result<()> {
        self.edit(|register| {
            for &reference in wanted {
                let want = Want { reference, received: 0, failure: None };
                WANTED_ATTACHMENTS.set(&mut register.batch, &reference.id, &want);
            }
            register.summary.signals.wanted += 1;
            Ok(())
        })?;
        let (mut left, mut done, mut failed, mut seen) = (wanted.to_vec(), 0, None, None);
        for polls in 1.. {
            std::thread::sleep(POLL_EVERY);
            if left.is_empty() || polls % POLLS_PER_LOOK == 0 && !self.is_served()? {
                break;
            }
            let (session, mut arriving) = (self.0.session()?, 0);
            if seen.replace(session.sequence()) == seen {
                continue;
            }
            for reference in std::mem::take(&mut left) {
                match WANTED_ATTACHMENTS.get(&session, &reference.id)? {
                    Some(Want { failure: None, received, .. }) => {
                        arriving += received;
                        left.push(reference);
                    }
                    Some(Want { failure: Some(failure), .. }) => {
                        _ = failed.get_or_insert(failure.into_error(reference.id))
                    }
                    None => done += reference.bytes,
                }
            }
            progress(done + arriving);
        }
        failed.map_or(Ok(()), Err)
    }

    /// What readers wait for.
    #[doc(hidden)]
    pub fn wanted(self) -> Result<Vec<Reference>> {
        let session = self.0.session()?;
        WANTED_ATTACHMENTS
            .all(&session)
            .filter_map_ok(|(_, it)| it.failure.is_none().then_some(it.reference))
            .collect()
    }

    #[doc(hidden)]
    pub fn damaged(self) -> Result<Vec<Id>> {
        DAMAGED_ATTACHMENTS.keys(&self.0.session()?)
    }

    #[doc(hidden)]
    pub fn note_received(self, id: Id, received: u64) -> Result<()> {
        self.change_want(id, |want| Some(Want { received, ..want }))
    }

    /// A reader finds out for itself that one is purged.
    #[doc(hidden)]
    pub fn end_want(self, id: Id, outcome: &Result<()>) -> Result<()> {
        let failure =
            outcome.as_ref().err().filter(|it| !matches!(it, Error::Purged { .. })).map(Failure::of);
        let end = |want| failure.clone().map(|failure| Want { failure: Some(failure), ..want });
        self.0.despite_full_disk(|| self.change_want(id, end))
    }

    fn change_want(self, id: Id, change: impl FnOnce(Want) -> Option<Want>) -> Result<()> {
        self.edit(|register| {
            match WANTED_ATTACHMENTS.get(&register.session, &id)?.map(change) {
                Some(Some(want)) => WANTED_ATTACHMENTS.set(&mut register.batch, &id, &want),
                Some(None) => WANTED_ATTACHMENTS.remove(&mut register.batch, &id),
                None => {}
            }
            Ok(())
        })
    }

    /// For a server that is starting. A reader that finds no record and no bytes asks again.
    pub(super) fn forget_failed_wants(self) -> Result<()> {
        self.edit(|register| {
            for record in WANTED_ATTACHMENTS.all(&register.session) {
                if let (id, Want { failure: Some(_), .. }) = record? {
                    WANTED_ATTACHMENTS.remove(&mut register.batch, &id);
                }
            }
            Ok(())
        })
    }
}

impl Failure {
    fn of(error: &Error) -> Failure {
        match (error, error.kind()) {
            (Error::Unavailable { reason, .. }, _) => Failure::Unavailable(reason.clone()),
            (_, ErrorKind::Disk) => Failure::Disk(error.to_string()),
            (_, ErrorKind::Invalid) => Failure::Invalid(error.to_string()),
            _ => Failure::Unavailable(error.to_string()),
        }
    }

    fn into_error(self, id: Id) -> Error {
        match self {
            Failure::Unavailable(reason) => Error::Unavailable { id, reason },
            Failure::Disk(reason) => Error::Io(std::io::Error::other(reason)),
            Failure::Invalid(reason) => Error::Invalid(reason),
        }
    }
}
