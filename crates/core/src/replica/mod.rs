//! The public API: every interface is a thin layer on [`Replica`].

pub(crate) mod abridging;
pub(crate) mod advancing;
mod arrears;
pub mod attachments;
pub(crate) mod backup;
mod beneath;
mod branch;
pub mod commits;
mod comparison;
pub mod conflicts;
pub mod copies;
pub mod coverage;
mod cursor;
pub mod custody;
pub mod dates;
mod decisions;
mod default_branch;
pub mod deletions;
mod duties;
pub mod failures;
mod folder;
mod found_in_a_copy;
mod group;
mod guard;
pub(crate) mod head_edit;
pub mod heirs;
pub mod indexes;
pub mod indexing;
mod key_history;
pub(crate) mod known_depots;
pub mod lapses;
pub mod likeness;
pub(crate) mod links;
mod local_work;
mod locks;
mod log;
pub(crate) mod losses;
pub mod mainline;
pub mod members;
mod merging;
pub mod migration;
pub(crate) mod namesakes;
pub mod old_images;
pub(crate) mod open_saves;
pub mod overnight;
pub mod packing;
pub mod policy;
pub mod recounts;
pub(crate) mod refs;
pub mod rescue;
mod retention;
pub mod review;
mod revision;
pub mod room;
pub(crate) mod save_times;
mod sealing;
pub(crate) mod settings;
mod snapshot;
mod status;
pub mod steps;
pub(crate) mod stints;
pub mod stored_key;
pub mod succession;
mod superseding;
pub mod timeline;
mod transaction;
mod transfers;
pub(crate) mod underway;
pub mod undo;
pub mod unmergeable;
mod upkeep;
pub(crate) mod wait;
pub mod watch;

use std::path::{Path, PathBuf, absolute};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

pub use advancing::Integrated;
pub use arrears::HistoryToCome;
pub use attachments::{AttachmentCount, AttachmentStatus, Attachments, VerifiedAttachments};
pub use branch::Branch;
pub use commits::Barred;
pub use comparison::Comparison;
pub use conflicts::{Choice, ConflictFilter, ConflictSummary, StoredConflict};
pub use coverage::{Access, Scope};
pub use cursor::{Cursor, Lent};
pub use custody::{MissingCopies, on_two_depots};
pub use dates::arrivals::Arrival;
pub use folder::{FolderId, require_owner};
pub use head_edit::HeadEdit;
pub use key_history::{KeyHistory, KeyWrite, Writes};
pub use known_depots::{KnownDepots, SilentAddresses};
pub use larch_history::held;
use larch_history::{BranchHead, Retained};
use larch_records::names;
pub use larch_records::{LocalWork, Unconfirmed};
use larch_store::{Batch, Options, Session, Store};
use larch_trust::{FleetId, Identity, Role, SecretKey};
pub use links::{LinkRate, LinkSettings, is_address};
pub use locks::{Lock, Locked};
pub use log::{CommitView, LogEntry};
pub use losses::{before_losses, is_large_for};
pub use mainline::{LARGEST_STEP, current, first_step, inbox, next_step};
pub use members::{Member, Membership, Recovered, Recovery, inherit_recovery};
pub(crate) use merging::{Effect, Guessed};
pub use merging::{Reverted, Reverting};
pub use migration::migrated;
pub use overnight::Overnight;
pub(crate) use policy::Policy;
pub use retention::{BYTES_PER_EDIT, days};
pub use review::{
    Division, FieldCounts, HeldWork, Hold, HoldReason, PolicyChange, Rejected, Rejecting, Review,
    ReviewPolicy, TakenBack,
};
pub use revision::{base_for, retained};
pub use settings::Settings;
pub use snapshot::{Conflict, Origin, Snapshot};
pub use status::{Status, Waiting};
pub use superseding::Land;
pub use transaction::Transaction;
pub use transfers::{LinkReport, OwnWork, Remaining, Reporter, Transfers, Whereabouts};
pub use underway::{Ahead, Holder, Underway};
pub use undo::{Caller, Interface};
pub use upkeep::Verified;
pub use wait::{Goal, Receipted, Tickets, Wait};
pub use watch::{Changed, Watch};

use crate::tables::{IDENTITY, UNFINISHED_BACKUP};
use crate::{Environment, Error, Result, tables, threads};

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
    failures: Arc<failures::Failures>,
    /// An earlier release's backup is upgraded only once it is written to.
    is_upgrade_due: AtomicBool,
    has_looked_for_copy: AtomicBool,
    /// Whether the roster has taken in the record of revocations since the replica was opened.
    has_recalled: AtomicBool,
    /// The same for the record of purges.
    has_recalled_purges: AtomicBool,
}

impl Replica {
    pub fn init(dir: impl AsRef<Path>, name: &str) -> Result<Replica> {
        Replica::init_with_key_beside(&absolute(dir)?, name)
    }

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

    pub fn open(dir: impl AsRef<Path>) -> Result<Replica> {
        Replica::open_in(Environment::default(), &absolute(dir)?)
    }

    pub fn open_in(environment: Environment, dir: &Path) -> Result<Replica> {
        Replica::open_sized(environment, dir, None)
    }

    pub fn open_with_cache(dir: impl AsRef<Path>, cache_bytes: u64) -> Result<Replica> {
        Replica::open_sized(
            Environment::default(),
            &absolute(dir)?,
            Some(Options { cache_bytes, ..Options::default() }),
        )
    }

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
            let as_it_is = || Ok(Store::open_read_only(environment.disk.clone(), dir, options)?);
            // Larch 0.1 did not mark its backups.
            if only_reads && Store::has_format_1(environment.disk.clone(), dir)? {
                return as_it_is();
            }
            let store = Store::open_with(environment.disk.clone(), dir, options)?;
            if only_reads && migration::is_due(&store)? {
                drop(store);
                as_it_is()
            } else if migration::is_earlier_backup(&store)? {
                migration::put_off(store)
            } else {
                migrated(store)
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
            tracing::warn!(target: "larch_core::replica::rescue", "{lost}");
        }
        Ok(replica)
    }

    #[doc(hidden)]
    pub fn assemble(environment: Environment, dir: &Path, store: Store, identity: Identity) -> Replica {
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
            failures: Default::default(),
            is_upgrade_due: AtomicBool::new(false),
            has_looked_for_copy: AtomicBool::new(false),
            has_recalled: AtomicBool::new(false),
            has_recalled_purges: AtomicBool::new(false),
        }))
    }

    /// Adds the records that make the replica usable, with its home branch at its mainline.
    #[doc(hidden)]
    pub fn declare_ready(&self, session: &Session, batch: &mut Batch) -> Result<()> {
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

    #[doc(hidden)]
    pub fn duties(&self) -> duties::Duties {
        duties::Duties::of(self.role())
    }

    #[doc(hidden)]
    pub fn is_depot(&self) -> bool {
        self.role() == Role::Depot
    }

    /// The public half of this replica's own key, as [`members`](Replica::members) lists it.
    pub fn key(&self) -> larch_trust::PublicKey {
        self.0.identity.certificate.key()
    }

    #[doc(hidden)]
    pub fn store(&self) -> &Store {
        &self.0.store
    }

    #[doc(hidden)]
    pub fn session(&self) -> Result<Session> {
        Ok(self.0.store.session()?)
    }

    #[doc(hidden)]
    pub fn environment(&self) -> &Environment {
        &self.0.environment
    }

    #[doc(hidden)]
    pub fn now(&self) -> u64 {
        (self.0.environment.clock)()
    }

    /// The key, with the newest certificate.
    #[doc(hidden)]
    pub fn identity(&self, session: &Session) -> Result<Identity> {
        Ok(IDENTITY.get(session, &())?.unwrap_or_else(|| self.0.identity.clone()))
    }
}

fn require_blank(session: &Session, refusal: impl Fn() -> Error) -> Result<()> {
    for record in session.scan(b"") {
        crate::tables::STEPS_DONE.key_in(&record?.0).ok_or_else(&refusal)?;
    }
    Ok(())
}

pub fn commit_if_any(session: &Session, batch: Batch) -> Result<()> {
    if batch.is_empty() { Ok(()) } else { Ok(session.commit(batch)?) }
}

impl std::fmt::Debug for Replica {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "Replica({} in {})", self.name(), self.dir().display())
    }
}
