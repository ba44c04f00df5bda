//! The public API: every interface is a thin layer on [`Replica`].

pub(crate) mod abridging;
pub(crate) mod advancing;
mod arrears;
pub(crate) mod arrivals;
pub(crate) mod attachments;
pub(crate) mod backup;
mod beneath;
mod branch;
pub(crate) mod commits;
mod comparison;
pub(crate) mod conflicts;
pub(crate) mod copies;
pub(crate) mod coverage;
mod cursor;
pub(crate) mod custody;
mod dates;
mod decisions;
mod default_branch;
pub(crate) mod deletions;
mod duties;
mod folder;
mod group;
mod guard;
pub(crate) mod head_edit;
pub(crate) mod heirs;
pub(crate) mod indexes;
pub(crate) mod indexing;
pub(crate) mod inherited_dates;
mod key_history;
pub(crate) mod known_depots;
pub(crate) mod lapses;
pub(crate) mod likeness;
pub(crate) mod links;
mod local_work;
mod locks;
mod log;
mod losses;
pub(crate) mod mainline;
pub(crate) mod members;
mod merging;
pub(crate) mod migration;
pub(crate) mod namesakes;
pub(crate) mod old_images;
pub(crate) mod old_places;
pub(crate) mod open_saves;
pub(crate) mod overnight;
pub(crate) mod packing;
pub(crate) mod policy;
pub(crate) mod recounts;
pub(crate) mod refs;
pub(crate) mod rescue;
mod retention;
pub(crate) mod review;
mod revision;
pub(crate) mod room;
pub(crate) mod save_times;
mod sealing;
pub(crate) mod settings;
mod snapshot;
mod status;
pub(crate) mod steps;
pub(crate) mod stints;
pub(crate) mod succession;
mod superseding;
pub(crate) mod timeline;
pub(crate) mod totals;
mod transaction;
mod transfers;
mod unconfirmed;
pub(crate) mod underway;
pub(crate) mod undo;
pub(crate) mod unmergeable;
mod upkeep;
pub(crate) mod wait;
pub(crate) mod watch;

use std::path::{Path, PathBuf, absolute};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

pub use advancing::Integrated;
pub use arrears::HistoryToCome;
pub use arrivals::Arrival;
pub use attachments::{AttachmentCount, AttachmentStatus, Attachments, VerifiedAttachments};
pub use branch::Branch;
pub use commits::Barred;
pub use comparison::Comparison;
pub use conflicts::{Choice, ConflictFilter, ConflictSummary, StoredConflict};
pub use coverage::{Access, Scope};
pub use cursor::{Cursor, Lent};
pub use custody::MissingCopies;
pub(crate) use custody::on_two_depots;
pub use folder::FolderId;
pub(crate) use folder::require_owner;
pub(crate) use head_edit::HeadEdit;
pub use key_history::{KeyHistory, KeyWrite, Writes};
pub(crate) use known_depots::{KnownDepots, SilentAddresses};
use larch_store::{Batch, Options, Session, Store};
use larch_trust::{FleetId, Identity, Role, SecretKey};
pub(crate) use links::is_address;
pub use links::{LinkRate, LinkSettings};
pub use local_work::LocalWork;
pub(crate) use locks::{Lock, Locked};
pub use log::{CommitView, LogEntry};
pub(crate) use losses::{before_losses, is_large_for};
pub(crate) use mainline::{LARGEST_STEP, current, first_step, inbox, next_step};
pub use members::{Member, Membership, Recovered};
pub(crate) use members::{Recovery, inherit_recovery};
pub(crate) use merging::{Effect, Guessed};
pub use merging::{Reverted, Reverting};
pub(crate) use migration::migrated;
pub use overnight::Overnight;
pub(crate) use policy::Policy;
pub(crate) use retention::{BYTES_PER_EDIT, days};
pub use review::{
    Division, FieldCounts, HeldWork, Hold, HoldReason, PolicyChange, Rejected, Rejecting, Review,
    ReviewPolicy, TakenBack,
};
pub(crate) use revision::{base_for, retained};
pub use settings::Settings;
pub use snapshot::{Conflict, Origin, Snapshot};
pub use status::{Status, Waiting};
pub use superseding::Land;
pub use transaction::Transaction;
pub(crate) use transfers::{LinkReport, OwnWork, Reporter};
pub use transfers::{Remaining, Transfers, Whereabouts};
pub use unconfirmed::Unconfirmed;
pub(crate) use underway::Underway;
pub use underway::{Ahead, Holder};
pub(crate) use undo::Caller;
pub use undo::Interface;
pub use upkeep::Verified;
pub use wait::{Goal, Wait};
pub(crate) use wait::{Receipted, Tickets};
pub use watch::{Changed, Watch};

pub(crate) use crate::history::held;
use crate::history::{BranchHead, Retained, plain_record, tables};
use crate::tables::{IDENTITY, UNFINISHED_BACKUP};
use crate::{Environment, Error, Result, names, threads};

plain_record!(Identity);

/// One copy of a fleet's data, in a directory. Any number of threads and processes may use it at once.
#[derive(Clone)]
pub struct Replica(Arc<Shared>);

struct Shared {
    /// Absolute, since files are opened in it for as long as the process runs, wherever that moves to.
    dir: PathBuf,
    folder: FolderId,
    environment: Environment,
    store: Store,
    /// As it was at opening. Its name, role and fleet cannot change.
    identity: Identity,
    home_branch: String,
    roster: members::RosterCache,
    saves: group::SaveQueues,
    room: room::Accounts,
    findings: review::Findings,
    /// An earlier release's backup is upgraded only once it is written to.
    is_upgrade_due: AtomicBool,
    has_looked_for_copy: AtomicBool,
    /// Whether the roster has taken in the record of revocations since the replica was opened.
    has_recalled: AtomicBool,
    /// The same for the record of purges.
    has_recalled_purges: AtomicBool,
}

impl Replica {
    /// Founds a fleet, with a new replica in `dir` as its first depot. The fleet's recovery key is written to a
    /// new file beside `dir`, which [`membership`](Replica::membership) names. Move that off the machine.
    pub fn init(dir: impl AsRef<Path>, name: &str) -> Result<Replica> {
        Replica::init_with_key_beside(&absolute(dir)?, name)
    }

    /// [`init`](Replica::init), on another disk and clock, and with no recovery key.
    pub fn init_in(environment: Environment, dir: &Path, name: &str) -> Result<Replica> {
        threads::require(threads::FOR_LOCAL_WORK)?;
        let key = SecretKey::from_seed((environment.random)());
        let identity = Identity::found(name, key, (environment.clock)())?;
        let exists = || Error::Store(larch_store::Error::Exists(dir.into()));
        let store = match Store::create(environment.disk.clone(), dir) {
            // An earlier `init` may have been cut short. A store that has anything else is left as it is.
            Err(larch_store::Error::Exists(_)) => {
                require_blank(&Store::open_as_seed(environment.disk.clone(), dir)?.session()?, exists)?;
                Store::open(environment.disk.clone(), dir)?
            }
            created => created?,
        };
        let replica = Replica::assemble(environment, dir, migrated(store)?, identity);
        let _alone = Lock::Clone.try_take(replica.store())?.ok_or_else(exists)?;
        let (session, mut batch) = (replica.session()?, Batch::default());
        require_blank(&session, exists)?;
        members::store_first_facts(&session, &mut batch, &replica.0.identity)?;
        replica.declare_ready(&session, &mut batch)?;
        session.commit(batch)?;
        Ok(replica)
    }

    /// Opens the replica in `dir`, whether or not it is being served. Only the user who owns its files may.
    pub fn open(dir: impl AsRef<Path>) -> Result<Replica> {
        Replica::open_in(Environment::default(), &absolute(dir)?)
    }

    /// [`open`](Replica::open), on another disk and clock.
    pub fn open_in(environment: Environment, dir: &Path) -> Result<Replica> {
        Replica::open_sized(environment, dir, None)
    }

    /// [`open`](Replica::open), with room for this many bytes of decoded nodes. The default is 256 MiB, and 32 on a device.
    pub fn open_with_cache(dir: impl AsRef<Path>, cache_bytes: u64) -> Result<Replica> {
        Replica::open_sized(
            Environment::default(),
            &absolute(dir)?,
            Some(Options { cache_bytes, ..Options::default() }),
        )
    }

    /// [`open`](Replica::open), for a caller that will only read. A write to a backup that an earlier release made
    /// then fails, where it would have upgraded that backup.
    pub fn open_to_read(dir: impl AsRef<Path>) -> Result<Replica> {
        Replica::open_for(true, Environment::default(), &absolute(dir)?, None)
    }

    fn open_sized(environment: Environment, dir: &Path, options: Option<Options>) -> Result<Replica> {
        Replica::open_for(false, environment, dir, options)
    }

    fn open_for(
        only_reads: bool,
        environment: Environment,
        dir: &Path,
        options: Option<Options>,
    ) -> Result<Replica> {
        require_owner(dir)?;
        threads::require(threads::FOR_LOCAL_WORK)?;
        let open = |options| {
            let store = Store::open_with(environment.disk.clone(), dir, options)?;
            if !migration::is_earlier_backup(&store)? {
                migrated(store)
            } else if only_reads {
                drop(store);
                Ok(Store::open_read_only(environment.disk.clone(), dir, options)?)
            } else {
                migration::put_off(store)
            }
        };
        let stays_a_device =
            |it: Session| Ok(tables::SCOPE.has(&it, &())? && !tables::WIDENING.has(&it, &())?);
        let mut store = open(options.unwrap_or_default())?;
        if options.is_none() && rescue::unless_damaged(stays_a_device(store.session()?))? == Some(true) {
            drop(store);
            store = open(coverage::store_options(true))?;
        }
        let identity =
            IDENTITY.get(&store.session()?, &())?.ok_or_else(|| Error::UnfinishedClone(dir.into()))?;
        identity.certificate.require_enforced()?;
        if rescue::unless_damaged(UNFINISHED_BACKUP.has(&store.session()?, &()))? == Some(true) {
            let advice = "delete it, and back up again";
            return Err(Error::Invalid(format!("the backup in {} is unfinished; {advice}", dir.display())));
        }
        let replica = Replica::assemble(environment, dir, store, identity);
        replica.note_if_upgrade_is_due()?;
        replica.note_place_after_upgrade()?;
        // A replica must open for repair whatever is damaged.
        rescue::unless_damaged(replica.take_back_edits_if_able())?;
        if let Some(lost) = rescue::unless_damaged(replica.lost_edits())?.flatten() {
            tracing::warn!(target: "larchdb::replica::rescue", "{lost}");
        }
        Ok(replica)
    }

    pub(crate) fn assemble(
        environment: Environment,
        dir: &Path,
        store: Store,
        identity: Identity,
    ) -> Replica {
        let home_branch = names::home_branch(&identity.certificate);
        let roster = members::RosterCache::new(identity.certificate.fleet());
        Replica(Arc::new(Shared {
            dir: dir.into(),
            folder: FolderId::of(dir),
            room: room::Accounts::new(&environment, dir),
            environment,
            store,
            identity,
            home_branch,
            roster,
            saves: Default::default(),
            findings: Default::default(),
            is_upgrade_due: AtomicBool::new(false),
            has_looked_for_copy: AtomicBool::new(false),
            has_recalled: AtomicBool::new(false),
            has_recalled_purges: AtomicBool::new(false),
        }))
    }

    /// Adds the records that make the replica usable, with its home branch at its mainline.
    pub(crate) fn declare_ready(&self, session: &Session, batch: &mut Batch) -> Result<()> {
        let Retained { mainline, .. } = current(session)?;
        IDENTITY.expect_unchanged(batch, session, &())?;
        members::store_identity(batch, &self.0.identity);
        head_edit::add_branch(session, batch, &self.0.home_branch, &BranchHead::at(mainline))?;
        self.begin_life(batch)
    }

    /// This replica's name in its fleet.
    pub fn name(&self) -> &str {
        self.0.identity.certificate.name()
    }

    /// Whether this is a depot or a van.
    pub fn role(&self) -> Role {
        self.0.identity.certificate.role()
    }

    /// The fleet that this replica belongs to.
    pub fn fleet(&self) -> FleetId {
        self.0.identity.certificate.fleet()
    }

    /// The directory that holds the replica.
    pub fn dir(&self) -> &Path {
        &self.0.dir
    }

    /// Tells whether two handles are of one replica.
    pub fn folder_id(&self) -> &FolderId {
        &self.0.folder
    }

    /// The branch whose commits go to mainline: `main` on a depot, `crew/NAME` on a van.
    pub fn default_branch(&self) -> &str {
        &self.0.home_branch
    }

    /// The fleet's policy on work that looks like a slip, and the work that it holds.
    pub fn review(&self) -> Review<'_> {
        Review(self)
    }

    pub(crate) fn duties(&self) -> duties::Duties {
        duties::Duties::of(self.role())
    }

    pub(crate) fn is_depot(&self) -> bool {
        self.role() == Role::Depot
    }

    /// The public half of this replica's own key, as [`members`](Replica::members) lists it.
    pub fn key(&self) -> larch_trust::PublicKey {
        self.0.identity.certificate.key()
    }

    pub(crate) fn store(&self) -> &Store {
        &self.0.store
    }

    pub(crate) fn session(&self) -> Result<Session> {
        Ok(self.0.store.session()?)
    }

    pub(crate) fn environment(&self) -> &Environment {
        &self.0.environment
    }

    pub(crate) fn now(&self) -> u64 {
        (self.0.environment.clock)()
    }

    /// The key, with the newest certificate.
    pub(crate) fn identity(&self, session: &Session) -> Result<Identity> {
        Ok(IDENTITY.get(session, &())?.unwrap_or_else(|| self.0.identity.clone()))
    }
}

fn require_blank(session: &Session, refusal: impl Fn() -> Error) -> Result<()> {
    for record in session.scan(b"") {
        crate::tables::STEPS_DONE.key_in(&record?.0).ok_or_else(&refusal)?;
    }
    Ok(())
}

pub(crate) fn commit_if_any(session: &Session, batch: Batch) -> Result<()> {
    if batch.is_empty() { Ok(()) } else { Ok(session.commit(batch)?) }
}

impl std::fmt::Debug for Replica {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "Replica({} in {})", self.name(), self.dir().display())
    }
}
