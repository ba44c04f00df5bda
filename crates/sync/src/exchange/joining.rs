//! What a clone, or a change of key, stores on its way. Either can be cut at any point and run again.

use std::path::{Path, PathBuf};

use itertools::{EitherOrBoth, Itertools};
use larch_core::replica::commits::Commits;
use larch_core::replica::coverage::Wanted;
use larch_core::replica::dates::inherited_dates::forget_copied_dates;
use larch_core::replica::{
    Lock, Locked, Recovery, Replica as Core, current, inherit_recovery, likeness, mainline, migrated,
    overnight, steps,
};
use larch_history::{Arrears, CommitId, Forks, Mainline, index};
use larch_records::encoding::digest;
use larch_records::names;
use larch_records::streams::join;
use larch_store::{Batch, Session, Store};
use larch_tree::{Coverage, Edit, KeyRange, Tree};
use larch_trust::{Certificate, Fact, Identity, Invitation, SecretKey};
use serde::{Deserialize, Serialize};

use super::step::Step;
use crate::tables::{
    HEAD, IDENTITY, JOINED_WITH, JOINING, LIKENESS, NEXT_KEY, SEED, SEED_STEP, Stored, WIDENING, plain_record,
};
use crate::{Environment, Error, Hash, Replica, Result, bundle, tables};

crate::tables::own_tables!();

const KEYS_BETWEEN_REPORTS: u64 = 1 << 16;

plain_record!(Joining, NextKey);

/// The key is stored before the invitation is spent on it, so a clone can always resume.
#[derive(Clone, Serialize, Deserialize)]
pub struct Joining {
    key: SecretKey,
    certificate: Option<Certificate>,
}

/// The same for a key that replaces another.
#[derive(Clone, Serialize, Deserialize)]
pub struct NextKey {
    invitation: Hash,
    key: SecretKey,
}

/// A mainline's trees.
#[derive(Clone, Serialize, Deserialize)]
pub struct Seed {
    #[serde(skip)]
    trees: [Tree; 4],
}

impl Stored for Seed {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.trees.iter_mut().collect()
    }
}

pub enum Begun {
    /// A clone that was killed just as it finished is run again like any other.
    Finished(Replica),
    Unfinished(Box<Cloning>),
}

/// A store that is not a replica yet. No other process clones into it while this lives.
pub struct Cloning {
    environment: Environment,
    dir: PathBuf,
    store: Store,
    joining: Joining,
    _alone: Locked,
}

impl Cloning {
    /// Makes or opens the store, and takes in the seed. That may take long, so it comes before any link is opened.
    pub fn begin(
        environment: Environment,
        dir: &Path,
        invitation: &Invitation,
        seed: Option<&Path>,
        sizes: larch_store::Options,
    ) -> Result<Begun> {
        let open_bundle = |path| bundle::Seed::open(path, invitation.fleet);
        let bundle = seed.filter(|it| it.is_file()).map(open_bundle).transpose()?;
        let (store, mut step) =
            open_or_create(&environment, dir, invitation, seed.filter(|_| bundle.is_none()), sizes)?;
        let store = migrated(store)?;
        let busy = || Error::Invalid(format!("{} is being cloned already", dir.display()));
        let alone = Lock::Clone.take_from_the_dying(&store)?.ok_or_else(busy)?;
        let (session, mut batch) = (store.session()?, Batch::default());
        if let Some(identity) = IDENTITY.get(&session, &())? {
            if JOINED_WITH.get(&session, &())? == Some(digest_of(invitation)) {
                return Ok(Begun::Finished(Replica(Core::assemble(environment, dir, store, identity))));
            }
            return Err(larch_store::Error::Exists(dir.into()).into());
        }
        if let Some(bundle) = bundle
            && !SEED.has(&session, &())?
            && current(&session)?.mainline == Mainline::default()
        {
            step = bundle.step();
            SEED.set(&mut batch, &(), &Seed { trees: bundle.unpack(&session)?.trees() });
        }
        step.iter().for_each(|step| SEED_STEP.set(&mut batch, &(), step));
        let fresh = || Joining { key: SecretKey::from_seed((environment.random)()), certificate: None };
        let joining = JOINING.get(&session, &())?.unwrap_or_else(fresh);
        JOINING.set(&mut batch, &(), &joining);
        session.commit(batch)?;
        Ok(Begun::Unfinished(Box::new(Cloning {
            environment,
            dir: dir.into(),
            store,
            joining,
            _alone: alone,
        })))
    }

    pub fn key(&self) -> SecretKey {
        self.joining.key.clone()
    }

    /// `None` until the invitation has been spent.
    pub fn certificate(&self) -> Option<Certificate> {
        self.joining.certificate.clone()
    }

    pub fn admit(&mut self, certificate: &Certificate, recovery: &Recovery, facts: &[Fact]) -> Result<()> {
        self.joining.certificate = Some(certificate.clone());
        let mut batch = Batch::default();
        JOINING.set(&mut batch, &(), &self.joining);
        inherit_recovery(&mut batch, recovery, facts);
        Ok(self.store.session()?.commit(batch)?)
    }

    /// The replica to sync. It answers no reads until [`finish_clone`].
    pub fn replica(
        &self,
        invitation: &Invitation,
        certificate: Certificate,
        facts: Vec<Fact>,
    ) -> Result<Replica> {
        if (certificate.fleet(), certificate.name()) != (invitation.fleet, &invitation.name[..]) {
            return Err(Error::Invalid(format!(
                "{} is an unfinished clone of another invitation",
                self.dir.display()
            )));
        }
        let identity = Identity { key: self.key(), certificate };
        let replica =
            Replica(Core::assemble(self.environment.clone(), &self.dir, self.store.clone(), identity));
        replica.learn(facts)?;
        plant_seed(&replica)?;
        Ok(replica)
    }
}

pub fn finish_clone(replica: &Replica, invitation: &Invitation) -> Result<()> {
    let _turn = replica.lock(Lock::Mainline)?;
    let (session, mut batch) = (replica.session()?, Batch::default());
    if replica.duties().keeps_history {
        let (ledger, is_in_arrears) = (current(&session)?.mainline.ledger, Arrears::exist(&session)?);
        let is_ready = if is_in_arrears {
            Forks::are_indexed(&session, ledger)?
        } else {
            lacking_changes(&session)?.is_empty()
        };
        if !is_ready {
            return Err(Error::Peer("mainline moved as the clone ended; run it again to finish".into()));
        }
        while !is_in_arrears && index::tend(&replica.session()?, index::Urgency::Now)? {}
        forget_copied_dates(&session, &mut batch)?;
        Forks::index_all(&session, &mut batch, ledger)?;
    } else {
        larch_core::replica::dates::old_places::forget_all_places(&session, &mut batch)?;
    }
    // However many steps the copy took, none of them is news.
    larch_core::replica::timeline::Timeline::note_clone(&session, &mut batch)?;
    overnight::forget(&mut batch);
    JOINING.remove(&mut batch, &());
    likeness::forget(&mut batch);
    JOINED_WITH.set(&mut batch, &(), &digest_of(invitation));
    replica.declare_ready(&session, &mut batch)?;
    Ok(session.commit(batch)?)
}

/// The commits in mainline whose changes are not here. A depot must have them all.
pub fn lacking_changes(session: &Session) -> Result<Vec<CommitId>> {
    let merged = current(session)?.mainline.ledger.commits(session, &[]).map_ok(|(id, _)| id);
    join(merged, tables::COMMITS.ids(session)?, Ord::cmp).filter_map_ok(EitherOrBoth::just_left).collect()
}

/// The source has been restored, and has lost part of the mainline that was copied. The next attempt
/// takes the source's own. The contents stay to compare with, and the commits go round again.
pub fn forget_mainline(replica: &Replica) -> Result<()> {
    tracing::debug!("the copy is ahead of its source, so it starts again");
    let _turn = replica.lock(Lock::Mainline)?;
    let (session, mut batch) = (replica.session()?, Batch::default());
    let contents = current(&session)?.mainline.version.contents;
    for id in tables::COMMITS.keys(&session)? {
        Commits::share(&mut batch, id);
        batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
    }
    likeness::keep(&mut batch, contents);
    mainline::forget_all(&session, &mut batch)?;
    steps::forget_all(&session, &mut batch)?;
    Arrears::list_all(&session, &mut batch, Default::default())?;
    index::Tiers::forget(&session, &mut batch)?;
    Ok(session.commit(batch)?)
}

/// With a seed that it has just taken in, it also gives the step that vouched for that replica's mainline.
fn open_or_create(
    environment: &Environment,
    dir: &Path,
    invitation: &Invitation,
    seed: Option<&Path>,
    sizes: larch_store::Options,
) -> Result<(Store, Option<Step>)> {
    larch_core::replica::require_owner(dir)?;
    larch_core::threads::require(larch_core::threads::FOR_LOCAL_WORK)?;
    let disk = environment.disk.clone();
    Ok(match (Store::open_with(disk.clone(), dir, sizes), seed) {
        (Err(larch_store::Error::NotAStore(_)), None) => (Store::create_with(disk, dir, sizes)?, None),
        (Err(larch_store::Error::NotAStore(_)), Some(seed)) => {
            let session = Store::open_as_seed(disk.clone(), seed)?.session()?;
            let source = IDENTITY.get(&session, &())?.ok_or_else(|| Error::UnfinishedClone(seed.into()))?;
            let mainline = current(&session)?.mainline;
            if source.certificate.fleet() == invitation.fleet && !mainline.version.is_empty() {
                (Store::adopt(disk, seed, dir, &mainline.trees(), &SEED.name(&()))?, HEAD.get(&session, &())?)
            } else {
                let contents = contents_of_main(&session)?;
                (Store::adopt(disk, seed, dir, &[contents], &LIKENESS.name(&()))?, None)
            }
        }
        (opened, _) => (opened?, None),
    })
}

fn contents_of_main(session: &Session) -> Result<Tree> {
    let main = tables::BRANCHES.get(session, &names::MAIN.into())?;
    Ok(main.map_or(current(session)?.mainline.version, |main| main.working).contents)
}

/// Copies a seed's keys into a van that is widening. Its next sync takes every key, and fetches only what differs.
pub fn widen_from_seed(van: &Replica, seed: &Path, progress: impl Fn(u64, u64)) -> Result<()> {
    let (session, mut batch) = (van.session()?, Batch::default());
    let contents = if seed.is_file() {
        bundle::Seed::open(seed, van.fleet())?.unpack(&session)?.version.contents
    } else {
        let source = Store::open_as_seed(van.environment().disk.clone(), seed)?.session()?;
        IDENTITY.get(&source, &())?.ok_or_else(|| Error::UnfinishedClone(seed.into()))?;
        let theirs = contents_of_main(&source)?;
        let copies = (0u64..).zip(theirs.range(&source, KeyRange::ALL)).map(|(done, entry)| {
            if done.is_multiple_of(KEYS_BETWEEN_REPORTS) {
                progress(done, theirs.len());
            }
            entry.map(|(key, value)| Edit::put(key, value))
        });
        Tree::EMPTY.apply(&session, copies)?
    };
    let now = van.session()?;
    // Its server may have finished the job meanwhile.
    if WIDENING.has(&now, &())? {
        WIDENING.expect_unchanged(&mut batch, &now, &())?;
        Wanted(Coverage::all()).store(&mut batch);
        likeness::keep(&mut batch, contents);
        session.commit(batch)?;
    }
    Ok(())
}

/// Makes the seed's trees this replica's mainline, if a depot in good standing signed for them. Otherwise they are
/// only something to compare with.
fn plant_seed(replica: &Replica) -> Result<()> {
    let (session, mut batch) = (replica.session()?, Batch::default());
    let Some(Seed { trees }) = SEED.get(&session, &())? else { return Ok(()) };
    let (mainline, roster) = (Mainline::from_trees(trees), replica.roster(&session)?);
    let is_vouched = |step: Step| step.claim.to == mainline.id() && step.check(&roster).is_ok();
    if SEED_STEP.get(&session, &())?.is_some_and(is_vouched) {
        let kept = replica.retain(&session, &mut batch, Mainline::default(), mainline)?;
        replica.install(&session, &mut batch, &kept)?;
    } else {
        likeness::keep(&mut batch, mainline.version.contents);
    }
    SEED_STEP.remove(&mut batch, &());
    SEED.remove(&mut batch, &());
    Ok(session.commit(batch)?)
}

pub fn next_key(replica: &Replica, invitation: &Invitation) -> Result<SecretKey> {
    let (session, mut batch) = (replica.session()?, Batch::default());
    let invitation = digest_of(invitation);
    if let Some(next) = NEXT_KEY.get(&session, &())?.filter(|next| next.invitation == invitation) {
        return Ok(next.key);
    }
    let key = SecretKey::from_seed((replica.environment().random)());
    NEXT_KEY.set(&mut batch, &(), &NextKey { invitation, key: key.clone() });
    session.commit(batch)?;
    Ok(key)
}

fn digest_of(invitation: &Invitation) -> Hash {
    digest("larch joined with", &invitation.secret)
}
