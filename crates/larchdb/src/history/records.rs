//! Reading a commit from the store.

use larch_store::Session;

use super::{CommitId, HeldCommit};
use crate::{Error, Result, tables};

/// A commit that must be here.
pub fn held(session: &Session, id: CommitId) -> Result<HeldCommit> {
    tables::COMMITS.get(session, &id)?.ok_or(Error::MissingChange(id))
}
