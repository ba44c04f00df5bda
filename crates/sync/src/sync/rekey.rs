//! Getting a certificate for a new key from a depot.

use std::sync::Arc;

use larch_net::Link;
use larch_trust::{Fact, Identity, Invitation, SecretKey};

use crate::exchange::joining::next_key;
use crate::sync::Node;
use crate::sync::clone::join;
use crate::{Error, Replica, Result};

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
    let mut link = connect(key.clone()).await?;
    let mut replica = replica.clone();
    let old = replica.identity(&replica.session()?)?.certificate;
    if old.key() != key.public() {
        let welcome = join(&mut link, invitation, Some(old)).await?;
        // The new key is listed only after the old one has vouched for it, or a depot could revoke it as an heir.
        let is_of_others = |fact: &Fact| fact.subject().is_none_or(|it| it.key() != key.public());
        replica.learn(welcome.facts.into_iter().filter(is_of_others).collect())?;
        replica = Replica(replica.take_identity(Identity { key, certificate: welcome.certificate })?);
    }
    Node::brief(&replica, Arc::new(drop))?.exchange(link).await?;
    Ok(replica)
}
