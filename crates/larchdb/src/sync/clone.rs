//! Joining a fleet and taking a first copy.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use larch_net::Link;
use larch_store::{Batch, Record, Session, Store};
use larch_trust::{Certificate, Identity, Invitation, Refusal, SecretKey};
use serde::{Deserialize, Serialize};

use super::message::{Request, Welcome, ask};
use super::step::{HEAD, STEPS};
use super::{Node, Observer};
use crate::bundle::Seed;
use crate::encoding::digest;
use crate::history::{CommitId, Mainline, Table, Version, plain_record, tables};
use crate::replica::{IDENTITY, current, inherit_recovery, migrated};
use crate::{Environment, Error, Hash, Replica, Result, names};

const JOINING: Table<(), Joining> = Table::new("joining");
/// A mainline of this fleet to start from.
const SEED: &[u8] = b"seed";
/// Contents that no depot vouches for. They only save fetching the keys that mainline has too.
const LIKENESS: &[u8] = b"likeness";
/// A digest of the invitation that a finished clone used.
const JOINED_WITH: Table<(), Hash> = Table::new("joined-with");
plain_record!(Joining);

/// The key is stored before the invitation is spent on it, so a clone can always resume.
#[derive(Clone, Serialize, Deserialize)]
struct Joining {
    key: SecretKey,
    certificate: Option<Certificate>,
}

/// How to clone.
#[derive(Clone, Default)]
pub struct CloneOptions {
    /// Another replica on this machine. Its `main` is hard-linked, or copied across file systems, and
    /// only what differs is fetched. It need not be of this fleet: a local import of the same data serves.
    /// Or a file with a whole [bundle](crate::bundle) of this fleet.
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
    let seed = options.seed.as_deref();
    let bundle = seed.filter(|it| it.is_file()).map(|path| Seed::open(path, invitation.fleet)).transpose()?;
    let store = migrated(open_or_create(&environment, dir, invitation, seed.filter(|_| bundle.is_none()))?)?;
    let _alone = store
        .try_lock("clone")?
        .ok_or_else(|| Error::Invalid(format!("{} is being cloned already", dir.display())))?;
    let session = store.session()?;
    let joined_with = digest("larch joined with", &invitation.secret);
    if let Some(identity) = IDENTITY.get(&session, &())? {
        // A clone that was killed just as it finished is run again like any other.
        if JOINED_WITH.get(&session, &())? == Some(joined_with) {
            return Ok(Replica::assemble(environment, dir, store, identity));
        }
        return Err(larch_store::Error::Exists(dir.into()).into());
    }
    // Before any link is opened, because it may take long.
    if let Some(bundle) = bundle
        && session.get(SEED)?.is_none()
        && current(&session)?.mainline == Mainline::default()
    {
        let mut batch = Batch::default();
        batch.set(SEED, Record { trees: bundle.unpack(&session)?.trees().into(), ..Record::default() });
        session.commit(batch)?;
    }
    let fresh = || Joining { key: SecretKey::from_seed((environment.random)()), certificate: None };
    let mut joining = JOINING.get(&session, &())?.unwrap_or_else(fresh);
    save(&session, &joining)?;

    let link = connect(joining.key.clone()).await?;
    let mut facts = Vec::new();
    let certificate = match joining.certificate.clone() {
        Some(certificate) => certificate,
        None => {
            let welcome = join(&link, invitation).await?;
            facts = welcome.facts;
            joining.certificate = Some(welcome.certificate.clone());
            let mut batch = Batch::default();
            JOINING.set(&mut batch, &(), &joining);
            inherit_recovery(&mut batch, &welcome.recovery);
            session.commit(batch)?;
            welcome.certificate
        }
    };
    if (certificate.fleet(), certificate.name()) != (invitation.fleet, &invitation.name[..]) {
        return Err(Error::Invalid(format!(
            "{} is an unfinished clone of another invitation",
            dir.display()
        )));
    }
    drop(session);

    let replica = Replica::assemble(environment, dir, store, Identity { key: joining.key, certificate });
    replica.learn(facts)?;
    plant_seed(&replica)?;
    let exchanged =
        Node::brief(&replica, options.observer.unwrap_or_else(|| Arc::new(drop)))?.exchange(link).await;
    if matches!(&exchanged, Err(Error::Shared(error)) if matches!(**error, Error::MissingChange(_))) {
        forget_mainline(&replica)?;
    }
    exchanged?;

    let _turn = replica.lock_mainline()?;
    let (session, mut batch) = (replica.session()?, Batch::default());
    if replica.is_depot() && !lacking_changes(&session)?.is_empty() {
        return Err(Error::Peer("mainline moved as the clone ended; run it again to finish".into()));
    }
    JOINING.remove(&mut batch, &());
    batch.remove(LIKENESS);
    JOINED_WITH.set(&mut batch, &(), &joined_with);
    replica.declare_ready(&session, &mut batch)?;
    session.commit(batch)?;
    Ok(replica)
}

/// The commits in mainline whose changes are not here. A depot must have them all.
pub fn lacking_changes(session: &Session) -> Result<Vec<CommitId>> {
    let merged = current(session)?.mainline.ledger.commits(session, &[]);
    let lacking = merged.map(|entry| {
        let (id, _) = entry?;
        Ok((!tables::COMMITS.has(session, &id)?).then_some(id))
    });
    lacking.filter_map(Result::transpose).collect()
}

/// The source has been restored, and has lost part of the mainline that was copied. The next attempt
/// takes the source's own. The contents stay to compare with, and the commits go round again.
fn forget_mainline(replica: &Replica) -> Result<()> {
    tracing::debug!("the copy is ahead of its source, so it starts again");
    let _turn = replica.lock_mainline()?;
    let (session, mut batch) = (replica.session()?, Batch::default());
    let contents = current(&session)?.mainline.version.contents;
    batch.set(LIKENESS, Record { trees: vec![contents], ..Record::default() });
    tables::COMMITS.keys(&session)?.iter().for_each(|id| tables::INBOX.set(&mut batch, id, &()));
    tables::MAINLINE.remove(&mut batch, &());
    HEAD.remove(&mut batch, &());
    tables::RETAINED.keys(&session)?.iter().for_each(|id| tables::RETAINED.remove(&mut batch, id));
    STEPS.keys(&session)?.iter().for_each(|id| STEPS.remove(&mut batch, id));
    Ok(session.commit(batch)?)
}

fn save(session: &Session, joining: &Joining) -> Result<()> {
    let mut batch = Batch::default();
    JOINING.set(&mut batch, &(), joining);
    Ok(session.commit(batch)?)
}

fn open_or_create(
    environment: &Environment,
    dir: &Path,
    invitation: &Invitation,
    seed: Option<&Path>,
) -> Result<Store> {
    let disk = environment.disk.clone();
    Ok(match (Store::open(disk.clone(), dir), seed) {
        (Err(larch_store::Error::NotAStore(_)), None) => Store::create(disk, dir)?,
        (Err(larch_store::Error::NotAStore(_)), Some(seed)) => {
            let session = Store::open_as_seed(disk.clone(), seed)?.session()?;
            let source = IDENTITY.get(&session, &())?.ok_or_else(|| Error::UnfinishedClone(seed.into()))?;
            let mainline = current(&session)?.mainline;
            if source.certificate.fleet() == invitation.fleet && !mainline.version.is_empty() {
                Store::adopt(disk, seed, dir, &mainline.trees(), SEED)?
            } else {
                let main = tables::BRANCHES.get(&session, &names::MAIN.into())?;
                let contents = main.map_or(mainline.version, |main| main.working).contents;
                Store::adopt(disk, seed, dir, &[contents], LIKENESS)?
            }
        }
        (opened, _) => opened?,
    })
}

pub(super) async fn join(link: &Link, invitation: &Invitation) -> Result<Welcome> {
    // The secret goes only to the depot that made it.
    if link.peer != invitation.issuer {
        return Err(Refusal::InvitationUnknown.into());
    }
    let welcome: Result<Welcome, Refusal> =
        ask(&link.caller, &Request::Join { secret: invitation.secret }).await?;
    let welcome = welcome?;
    welcome.certificate.check(invitation.fleet)?;
    welcome.certificate.require_enforced()?;
    Ok(welcome)
}

/// The version that the first mainline should be compared with.
pub fn likeness(session: &Session) -> Result<Option<Version>> {
    let contents = session.get(LIKENESS)?.and_then(|record| record.trees.first().copied());
    Ok(contents.map(|contents| Version { contents, ..Version::default() }))
}

/// Makes the seed's trees this replica's mainline.
fn plant_seed(replica: &Replica) -> Result<()> {
    let (session, mut batch) = (replica.session()?, Batch::default());
    let Some(seed) = session.get(SEED)? else { return Ok(()) };
    let trees = seed.trees.try_into().map_err(|_| Error::Malformed("seed".into()))?;
    let kept = replica.retain(&session, &mut batch, Mainline::default(), Mainline::from_trees(trees))?;
    replica.install(&session, &mut batch, &kept)?;
    batch.remove(SEED);
    Ok(session.commit(batch)?)
}
