//! A replica on a disk in memory, and the link between two.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use itertools::Itertools;
use larch_store::MemoryDisk;
use larch_trust::{PublicKey, RecoveryKey, SecretKey};
use larchdb::sync::{CloneOptions, Link, Node, clone_only_over, clone_over, rekey_over};
use larchdb::{CommitId, Coverage, Environment, Error, Hash, Invitation, Member, Replica, Result, Role};
use tokio::io::{DuplexStream, duplex};

use crate::dates::Diary;
use crate::notebook::Notebooks;
use crate::oracle::Commits;

const DIR: &str = "/replica";
const EPOCH: u64 = 1_800_000_000;
/// In simulated time, which passes only while every task waits.
const LONGEST_SYNC: Duration = Duration::from_secs(600);
const SEEKS_WITHIN: Duration = Duration::from_secs(11);

/// Seconds since the fleet was founded, and a count of the secrets that it has drawn.
#[derive(Clone, Default)]
pub struct Clock(Arc<[AtomicU64; 2]>);

impl Clock {
    pub fn tick(&self, seconds: u64) {
        self.0[0].fetch_add(seconds, Relaxed);
    }

    pub fn now(&self) -> u64 {
        EPOCH + self.0[0].load(Relaxed)
    }

    fn environment(&self, disk: &MemoryDisk) -> Environment {
        let (time, uptime, draws) = (self.0.clone(), self.0.clone(), self.0.clone());
        let random = move || {
            Hash::of(format!("{:?}", [draws[0].load(Relaxed), draws[1].fetch_add(1, Relaxed)]).as_bytes()).0
        };
        Environment {
            disk: Arc::new(disk.process()),
            clock: Arc::new(move || EPOCH + time[0].load(Relaxed)),
            uptime: Arc::new(move || uptime[0].load(Relaxed)),
            random: Arc::new(random),
        }
    }
}

/// A replica's files, set aside.
#[derive(Clone)]
pub struct Image {
    disk: MemoryDisk,
    dir: PathBuf,
}

pub struct Machine {
    pub replica: Replica,
    disk: MemoryDisk,
    pub notebooks: Notebooks,
    pub spare: Option<(Image, Notebooks)>,
    pub has_collected: bool,
    pub diary: Diary,
    /// On a depot: the commits that have been newest in each key's history, on this disk.
    pub has_ended_with: BTreeSet<(&'static str, larchdb::CommitId)>,
    /// On a van: depots' own commits, which it learned from their authors.
    pub entrusted: Commits,
    /// Its own commits that were unsent when it took a new key.
    pub carried_over: Commits,
    /// The keys that it has revoked since it was started.
    pub has_revoked: BTreeSet<PublicKey>,
    /// On a depot: revocations that it surely knows, each as the key and the number of that revocation.
    pub has_heard: BTreeSet<(PublicKey, usize)>,
}

/// The secret that the operator keeps.
pub fn recovery_key(replica: &Replica) -> RecoveryKey {
    RecoveryKey::new(replica.fleet(), [7; 32])
}

impl Machine {
    fn new(replica: Replica, disk: MemoryDisk) -> Machine {
        let (notebooks, entrusted, carried_over, has_revoked, has_heard) = Default::default();
        Machine {
            replica,
            disk,
            notebooks,
            spare: None,
            has_collected: false,
            diary: Diary::default(),
            has_ended_with: BTreeSet::new(),
            entrusted,
            carried_over,
            has_revoked,
            has_heard,
        }
    }

    pub fn found(name: &str, clock: &Clock) -> Result<Machine> {
        let disk = MemoryDisk::new();
        let replica = Replica::init_in(clock.environment(&disk), DIR.as_ref(), name)?;
        replica.trust_recovery_key(recovery_key(&replica).public(), false)?;
        Ok(Machine::new(replica, disk))
    }

    /// A new member, cloned from this depot.
    pub fn enlist(&self, name: &str, role: Role, clock: &Clock) -> Result<Machine> {
        let (disk, invitation) = (MemoryDisk::new(), self.replica.invite(name, role)?);
        let replica = self.serve(async |dial| {
            let connect = async |secret: SecretKey| Ok(dial(secret.public()));
            clone_over(clock.environment(&disk), DIR.as_ref(), &invitation, CloneOptions::default(), connect)
                .await
        })?;
        Ok(Machine::new(replica, disk))
    }

    /// A new device, cloned from this depot.
    pub fn enlist_device(&self, invitation: &Invitation, only: &Coverage, clock: &Clock) -> Result<Machine> {
        let disk = MemoryDisk::new();
        let replica = self.serve(async |dial| {
            let connect = async |secret: SecretKey| Ok(dial(secret.public()));
            let (environment, options) = (clock.environment(&disk), CloneOptions::default());
            clone_only_over(environment, DIR.as_ref(), invitation, only, options, connect).await
        })?;
        Ok(Machine::new(replica, disk))
    }

    /// Takes a new key by the depot's invitation. [`reopen`](Machine::reopen) then puts it to use.
    pub fn rekey_at(&self, depot: &Machine) -> Result<()> {
        let invitation = depot.replica.invite_keeping_old_key(self.replica.name(), self.replica.role())?;
        depot.serve(async |dial| {
            let connect = async |secret: SecretKey| Ok(dial(secret.public()));
            rekey_over(&self.replica, &invitation, connect).await.map(drop)
        })
    }

    pub fn reopen(&mut self, clock: &Clock) -> Result<()> {
        self.replica = Replica::open_in(clock.environment(&self.disk), self.replica.dir())?;
        Ok(())
    }

    pub fn key(&self) -> PublicKey {
        self.replica.key()
    }

    /// The keys of the members that it knows, and that pass the test.
    pub fn members(&self, test: impl Fn(&Member) -> bool) -> Result<BTreeSet<PublicKey>> {
        let members = self.replica.members()?.into_iter().filter(test);
        Ok(members.map(|it| PublicKey(it.key.parse::<Hash>().expect("a key has 32 bytes").0)).collect())
    }

    /// Starts from a fresh copy of the files.
    pub fn open(image: &Image, notebooks: Notebooks, clock: &Clock) -> Result<Machine> {
        let disk = image.disk.copy();
        let replica = Replica::open_in(clock.environment(&disk), &image.dir)?;
        Ok(Machine { notebooks, ..Machine::new(replica, disk) })
    }

    /// The very same files, which the replica cannot tell from those that it had.
    pub fn image(&self) -> Image {
        Image { disk: self.disk.copy(), dir: self.replica.dir().into() }
    }

    /// The files as `cp -a` would copy them.
    pub fn raw_copy(&self) -> Image {
        Image { disk: self.disk.raw_copy(), ..self.image() }
    }

    /// Updates its last backup, unless that is from before a restore.
    pub fn back_up(&self) -> Result<Image> {
        let mut dir = PathBuf::from(format!("{}-backup", self.replica.dir().display()));
        match self.replica.update_backup(&dir) {
            Err(Error::Store(larch_store::Error::OtherBackup(_))) => {
                dir = format!("/backup-{}", self.disk.operations()).into();
                self.replica.back_up(&dir)?
            }
            updated => updated?,
        };
        Ok(Image { dir, ..self.raw_copy() })
    }

    pub fn is_depot(&self) -> bool {
        self.replica.role() == Role::Depot
    }

    /// Whether it has the commit's change, and so could pass it on.
    pub fn holds(&self, commit: &CommitId) -> bool {
        self.replica.show(&commit.to_string()).is_ok_and(|commit| commit.base().is_some())
    }

    /// The commits that a depot lacks and waits for.
    pub fn awaited(&self) -> Result<Vec<CommitId>> {
        let needs = self.replica.status()?.waiting.into_iter().flat_map(|waiting| waiting.needs);
        Ok(needs.filter(|id| !self.holds(id)).sorted().dedup().collect())
    }

    /// One `sync` with `server`, which serves for just that long.
    pub fn sync(&self, server: &Machine) -> Result<()> {
        let node = Node::brief(&self.replica, Arc::new(drop))?;
        server.serve(async |dial| node.exchange(dial(self.key())).await.map(drop))
    }

    /// The same. Gives whether Larch then says that a depot has all this van's work.
    pub fn deliver(&self, server: &Machine) -> Result<bool> {
        let node = Node::brief(&self.replica, Arc::new(drop))?;
        let synced = server.serve(async |dial| node.exchange(dial(self.key())).await)?;
        Ok(server.is_depot() && synced.unconfirmed.is_empty())
    }

    /// A `sync` over the link that `connect` makes of this machine's end. The server first begins to seek what it lacks.
    pub fn sync_over(
        &self,
        server: &Machine,
        connect: impl Fn(DuplexStream, PublicKey) -> Link,
    ) -> Result<()> {
        let node = Node::brief(&self.replica, Arc::new(drop))?;
        let pause = if server.awaited()?.is_empty() { Duration::ZERO } else { SEEKS_WITHIN };
        server.serve_over(connect, async |dial| {
            tokio::time::sleep(pause).await;
            node.exchange(dial(self.key())).await.map(drop)
        })
    }

    fn serve<T>(&self, visit: impl AsyncFnOnce(&dyn Fn(PublicKey) -> Link) -> Result<T>) -> Result<T> {
        self.serve_over(Link::over, visit)
    }

    fn serve_over<T>(
        &self,
        connect: impl Fn(DuplexStream, PublicKey) -> Link,
        visit: impl AsyncFnOnce(&dyn Fn(PublicKey) -> Link) -> Result<T>,
    ) -> Result<T> {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build()?;
        let tasks = tokio::task::LocalSet::new();
        tasks.block_on(&runtime, async {
            let node = Node::new(&self.replica, Arc::new(drop))?;
            let dial = |visitor| {
                let ((near, far), node) = (duplex(1 << 16), node.clone());
                tokio::task::spawn_local(async move { node.converse(Link::over(far, visitor)).await });
                connect(near, self.key())
            };
            tokio::select! { biased;
                never = node.run() => match never {},
                outcome = visit(&dial) => outcome,
                () = tokio::time::sleep(LONGEST_SYNC) => Err(Error::Peer("the sync never ends".into())),
            }
        })
    }
}
