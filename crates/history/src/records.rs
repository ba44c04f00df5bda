//! What history reads from the store.

use larch_store::Session;
use larch_trust::Role;

use super::{CommitId, HeldCommit};
use crate::{Error, Result, tables};

/// A commit that must be here.
pub fn held(session: &Session, id: CommitId) -> Result<HeldCommit> {
    tables::COMMITS.get(session, &id)?.ok_or(Error::MissingChange(id))
}

/// Whether the store is a depot's, and so holds every commit of its mainlines.
pub fn is_on_a_depot(session: &Session) -> Result<bool> {
    Ok(tables::IDENTITY.get(session, &())?.is_some_and(|own| own.certificate.role() == Role::Depot))
}
