//! Getting a certificate for a new key from a depot.

use std::sync::Arc;

use larch_net::Link;
use larch_store::Batch;
use larch_tree::Hash;
use larch_trust::{Identity, Invitation, SecretKey};
use serde::{Deserialize, Serialize};

use super::Node;
use super::clone::join;
use crate::encoding::digest;
use crate::history::{Table, plain_record};
use crate::{Error, Replica, Result};

/// The key is stored before the invitation is spent on it, so that a replacement which is cut can be run again.
const NEXT_KEY: Table<(), NextKey> = Table::new("rekeying");
plain_record!(NextKey);

#[derive(Clone, Serialize, Deserialize)]
struct NextKey {
    invitation: Hash,
    key: SecretKey,
}

/// [`Replica::rekey_from`], over the link that `connect` makes with the new key.
pub async fn rekey_over(
    replica: &Replica,
    invitation: &Invitation,
    connect: impl AsyncFnOnce(SecretKey) -> Result<Link>,
) -> Result<Replica> {
    let Invitation { fleet, name, role, .. } = invitation;
    if (*fleet, &name[..], *role) != (replica.fleet(), replica.name(), replica.role()) {
        return Err(Error::Invalid(format!(
            "the invitation is for the {role} {name} of fleet {fleet}, and this is the {} {} of fleet {}",
            replica.role(),
            replica.name(),
            replica.fleet()
        )));
    }
    let _alone = replica.lock_for_rekey()?;
    let key = next_key(replica, invitation)?;
    let link = connect(key.clone()).await?;
    let mut replica = replica.clone();
    if replica.identity(&replica.session()?)?.key.public() != key.public() {
        let welcome = join(&link, invitation).await?;
        replica.learn(welcome.facts)?;
        replica = replica.take_identity(Identity { key, certificate: welcome.certificate })?;
    }
    Node::brief(&replica, Arc::new(drop))?.exchange(link).await?;
    Ok(replica)
}

fn next_key(replica: &Replica, invitation: &Invitation) -> Result<SecretKey> {
    let (session, mut batch) = (replica.session()?, Batch::default());
    let invitation = digest("larch joined with", &invitation.secret);
    if let Some(next) = NEXT_KEY.get(&session, &())?.filter(|next| next.invitation == invitation) {
        return Ok(next.key);
    }
    let key = SecretKey::from_seed((replica.environment().random)());
    NEXT_KEY.set(&mut batch, &(), &NextKey { invitation, key: key.clone() });
    session.commit(batch)?;
    Ok(key)
}
