//! Joining a fleet and taking a first copy.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use larch_core::replica::coverage::{Wanted, store_options};
use larch_core::replica::current;
use larch_history::Slice;
use larch_net::Link;
use larch_trust::{Certificate, Invitation, Refusal, SecretKey};

use crate::exchange::joining::{Begun, Cloning, finish_clone, widen_from_seed};
use crate::sync::link::message::{Notice, PROTOCOL, Request, Welcome, ask};
use crate::sync::waiting::answers::unless_unanswered;
use crate::sync::{Event, Node, Observer};
use crate::{Coverage, Environment, Error, Replica, Result};

/// How to clone.
#[derive(Clone, Default)]
pub struct CloneOptions {
    /// Another replica on this machine. Its `main` is hard-linked, or copied across file systems, and
    /// only what differs is fetched. It need not be of this fleet: a local import of the same data serves.
    /// Or a file with a whole [bundle](crate::bundle) of this fleet. A van that is still
    /// [widening](Replica::clone_first) takes the rest of its keys from the seed, if it is cloned again with one.
    pub seed: Option<PathBuf>,
    /// Is told of progress.
    pub observer: Option<Observer>,
}

/// [`Replica::clone_from`], over the link that `connect` makes with the new replica's key.
pub async fn clone_over(
    environment: Environment,
    dir: &Path,
    invitation: &Invitation,
    options: CloneOptions,
    connect: impl AsyncFnOnce(SecretKey) -> Result<Link>,
) -> Result<Replica> {
    clone_holding(Holding::All, environment, dir, invitation, options, connect).await
}

/// The same for [`Replica::clone_only`].
pub async fn clone_only_over(
    environment: Environment,
    dir: &Path,
    invitation: &Invitation,
    only: &Coverage,
    options: CloneOptions,
    connect: impl AsyncFnOnce(SecretKey) -> Result<Link>,
) -> Result<Replica> {
    clone_holding(Holding::Only(only), environment, dir, invitation, options, connect).await
}

/// The same for [`Replica::clone_first`].
pub async fn clone_first_over(
    environment: Environment,
    dir: &Path,
    invitation: &Invitation,
    first: &Coverage,
    options: CloneOptions,
    connect: impl AsyncFnOnce(SecretKey) -> Result<Link>,
) -> Result<Replica> {
    clone_holding(Holding::First(first), environment, dir, invitation, options, connect).await
}

/// The keys that a clone takes.
#[derive(Clone, Copy)]
pub(super) enum Holding<'a> {
    All,
    Only(&'a Coverage),
    /// These now, and the rest while it is served.
    First(&'a Coverage),
}

pub(super) async fn clone_holding(
    holding: Holding<'_>,
    environment: Environment,
    dir: &Path,
    invitation: &Invitation,
    options: CloneOptions,
    connect: impl AsyncFnOnce(SecretKey) -> Result<Link>,
) -> Result<Replica> {
    let (only, widens) = match holding {
        Holding::All => (None, false),
        Holding::Only(only) => (Some(only.clone()), false),
        Holding::First(first) => (Some(first.clone()), true),
    };
    if let Some(only) = &only {
        Wanted::check(only)?;
        if invitation.role == crate::Role::Depot {
            return Err(Error::Invalid("this invitation is for a depot, and a depot holds every key".into()));
        }
        if options.seed.is_some() {
            return Err(Error::Invalid("a device takes its ranges from a depot, and not from a seed".into()));
        }
    }
    let observer = options.observer.unwrap_or_else(|| Arc::new(drop));
    let sizes = store_options(only.is_some());
    let mut cloning = match Cloning::begin(environment, dir, invitation, options.seed.as_deref(), sizes)? {
        Begun::Finished(replica) => {
            if let (Some(seed), true) = (&options.seed, replica.scope().is_widening()?) {
                widen_from_seed(&replica, seed, |done, total| observer(Event::Copying { done, total }))?;
                let link = connect(replica.identity(&replica.session()?)?.key).await?;
                Node::brief(&replica, observer)?.exchange(link).await?;
            }
            return Ok(replica);
        }
        Begun::Unfinished(cloning) => cloning,
    };
    let mut link = connect(cloning.key()).await?;
    let (certificate, facts, backed_up_height) = match cloning.certificate() {
        Some(certificate) => (certificate, Vec::new(), None),
        None => {
            let Welcome { certificate, facts, recovery, backed_up_height } =
                join(&mut link, invitation, None).await?;
            cloning.admit(&certificate, &recovery, &facts)?;
            (certificate, facts, backed_up_height)
        }
    };
    let replica = cloning.replica(invitation, certificate, facts)?;
    if let Some(height) = backed_up_height.filter(|_| !replica.is_depot() && (only.is_none() || widens)) {
        replica.holdings().keep_copies_from(height)?;
    }
    replica.scope().begin(only, widens)?;
    let node = Node::brief(&replica, observer)?;
    let exchanged = node.exchange(link).await;
    node.note_visit();
    exchanged?;
    if widens {
        // Mainline goes on while the van fills in.
        let session = replica.session()?;
        let first = Slice::under(&session, current(&session)?.mainline.ledger)?;
        first.map(|it| replica.holdings().keep_copies_from(it.of.next_height)).transpose()?;
    }
    finish_clone(&replica, invitation)?;
    replica.start_record();
    replica.keep_key_twice();
    Ok(replica)
}

pub(super) async fn join(
    link: &mut Link,
    invitation: &Invitation,
    old: Option<Certificate>,
) -> Result<Welcome> {
    // The secret goes only to the depot that made it.
    if link.peer != invitation.issuer {
        return Err(Refusal::InvitationUnknown.into());
    }
    let request = Request::Join { secret: invitation.secret, protocol: PROTOCOL, old: old.map(Box::new) };
    let welcome: Result<Welcome, Refusal> =
        match unless_unanswered(&link.caller, ask(&link.caller, &request)).await {
            Ok(answer) => answer,
            Err(error) => return Err(other_protocol(link).unwrap_or(error)),
        };
    let welcome = welcome?;
    welcome.certificate.check(invitation.fleet)?;
    welcome.certificate.require_enforced()?;
    Ok(welcome)
}

/// A depot of an earlier protocol cannot read the request to join, and only its hello says why.
fn other_protocol(link: &mut Link) -> Option<Error> {
    match larch_records::encoding::decode(&futures::FutureExt::now_or_never(link.incoming.recv())??.body) {
        Ok(Notice::Hello(theirs, _)) if theirs != PROTOCOL => {
            Some(Error::OtherProtocol { theirs, ours: PROTOCOL })
        }
        _ => None,
    }
}
