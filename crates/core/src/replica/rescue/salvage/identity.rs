//! The replica's own key, without which it does not open.

use larch_store::{Batch, Session};
use larch_trust::{Identity, SecretKey};

use crate::tables::{HEADS_ASIDE, IDENTITY, IDENTITY_ASIDE, JOINING};
use crate::{Environment, Replica, Result};

const NAME_WITH_NO_KEY: &str = "salvaged";

/// Gives a store that has lost its identity another, unless it never was a whole replica. Says whether it did.
pub fn replace_lost_identity(environment: &Environment, session: &Session) -> Result<bool> {
    if IDENTITY.has(session, &())? {
        return Ok(false);
    }
    let identity = match IDENTITY_ASIDE.get(session, &())? {
        Some(later) => later,
        // With the key that it joined with, running the clone again keeps it in its fleet.
        None if JOINING.has(session, &())? || HEADS_ASIDE.keys(session)?.is_empty() => return Ok(false),
        None => {
            tracing::warn!(
                "this replica's key was in the lost part, so it is now the only depot of a new fleet; its data can be \
                 read and exported, but its old peers cannot sync with it"
            );
            let key = SecretKey::from_seed((environment.random)());
            Identity::found(NAME_WITH_NO_KEY, key, (environment.clock)())?
        }
    };
    let mut batch = Batch::default();
    crate::replica::members::store_identity(&mut batch, &identity);
    session.commit(batch)?;
    Ok(true)
}

impl Replica {
    /// For a replica that has just got a key, which nothing could make again. It is whole without the second copy.
    #[doc(hidden)]
    pub fn keep_key_twice(&self) {
        if let Err(error) = self.store().keep_records_twice() {
            tracing::warn!(%error, "the new key is stored only once, until the next collection");
        }
    }
}
