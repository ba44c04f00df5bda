//! Whether a serving replica is doing its job.

use larch_core::replica::failures::Failures;
pub use larch_core::replica::failures::TaskFailures;

use crate::sync::Node;
use crate::sync::role::Acting;
use crate::{Error, ErrorKind, Result};

/// What has gone wrong since the node started.
#[derive(Default)]
pub struct Troubles {
    by_task: Failures,
    /// The nodes in use that the last search found damaged.
    pub damaged: Vec<larch_store::Damage>,
}

/// How a node is faring. Peers that are away or misbehave are normal, and do not count against it.
#[derive(Clone, Debug, Default)]
pub struct Health {
    /// Every kind of work that has failed.
    pub failures: Vec<TaskFailures>,
    /// Damaged nodes that have been found and not yet mended.
    pub damaged_nodes: usize,
    /// Whether the disk is full, or nearly, or has no room for the next mainline.
    pub is_disk_full: bool,
    /// Whether commits cannot merge, for lack of room, for damage, or for want of others that no depot in reach has.
    pub has_stuck_work: bool,
    /// Whether the fleet refuses this replica, because it is revoked or its certificate has expired.
    pub is_shut_out: bool,
    /// Whether this is a depot that knows of a member on which replicas may disagree, as its revoker is revoked too.
    pub has_dispute: bool,
    /// Whether this is a restored depot that may have missed revocations, and so serves nobody yet.
    pub is_unconfirmed: bool,
    /// Whether this is a depot whose clock seems to be years out.
    pub doubts_clock: bool,
    /// Whether a transaction or an import has long kept the node from the default branch, which therefore neither
    /// shares its saves nor follows mainline.
    pub is_blocked: bool,
    /// Whether the volume of attachments is not mounted.
    pub is_volume_away: bool,
    /// Whether this is a depot that has for some time been far slower than the others, or had far more to do.
    pub is_slow: bool,
    /// Whether the disk hangs, or fails every write. Nothing else is then checked, since that could hang too.
    pub is_stalled: bool,
}

impl Health {
    /// Those of `failing`, `damaged`, `disk_full`, `waiting`, `shut_out`, `disputed`, `unconfirmed`, `clock`, `blocked`,
    /// `volume_away`, `slow` and `stalled` that apply. None means healthy.
    pub fn problems(&self) -> Vec<&'static str> {
        let is_failing = self.failures.iter().any(TaskFailures::is_failing);
        let all = [
            ("failing", is_failing),
            ("damaged", self.damaged_nodes > 0),
            ("disk_full", self.is_disk_full),
            ("waiting", self.has_stuck_work),
            ("shut_out", self.is_shut_out),
            ("disputed", self.has_dispute),
            ("unconfirmed", self.is_unconfirmed),
            ("clock", self.doubts_clock),
            ("blocked", self.is_blocked),
            ("volume_away", self.is_volume_away),
            ("slow", self.is_slow),
            ("stalled", self.is_stalled),
        ];
        all.into_iter().filter_map(|(name, applies)| applies.then_some(name)).collect()
    }
}

impl Troubles {
    pub fn is_failing(&self) -> bool {
        self.by_task.all().iter().any(TaskFailures::is_failing)
    }

    pub fn note(&mut self, task: &'static str, error: &Error) {
        let is_own_fault = error.kind() == ErrorKind::Disk
            || (error.kind() == ErrorKind::Damaged && !PEERS_WORK.contains(&task));
        self.by_task.note(task, error.to_string(), is_own_fault);
    }
}

/// In these, malformed data may be the peer's. If it is this disk's, the scrub that follows finds it.
const PEERS_WORK: [&str; 4] =
    [crate::sync::node::TAKING_HISTORY, "admitting a peer", "fetching a commit", "comparing mainlines"];

impl Node {
    /// How this node is faring. It is cheap enough to ask often.
    pub fn health(&self) -> Result<Health> {
        let failures = [self.troubles.lock().by_task.all(), self.replica.failures()].concat();
        if self.vitals.is_disk_down() {
            return Ok(Health { failures, is_stalled: true, ..Health::default() });
        }
        // A van tests its disk only if a job is slow, and this may be its only one.
        let _running = self.vitals.begin_job();
        self.replica.store().check_in_place()?;
        let (is_short_of_room, has_stuck_work, has_dispute) = match self.acting() {
            Acting::Van(van) => (van.follower().is_short_of_room(), van.has_stuck_work()?, false),
            Acting::Depot(depot) => {
                (false, depot.has_stuck_work()?, self.view().roster.disputed().next().is_some())
            }
        };
        let is_disk_full = self.replica.room().is_tight_with(0)? || is_short_of_room;
        let (shut_out, doubts_clock) = self.replica.own_standing(&self.replica.session()?)?;
        let is_unconfirmed = self.replica.is_held(&self.replica.session()?)?;
        let is_volume_away = self.replica.attachments().is_volume_away()?;
        let troubles = self.troubles.lock();
        Ok(Health {
            failures,
            damaged_nodes: troubles.damaged.len(),
            is_disk_full,
            has_stuck_work,
            is_shut_out: shut_out.is_some(),
            has_dispute,
            is_unconfirmed,
            doubts_clock,
            is_blocked: self.branch_turns.is_blocked(),
            is_volume_away,
            is_slow: self.vitals.checkup.lock().is_unhealthy(),
            is_stalled: false,
        })
    }

    /// Has any later panic in this process count against its [health](Node::health), in whichever task or thread.
    pub fn count_panics(&self) {
        self.replica.count_panics();
    }

    #[doc(hidden)]
    pub fn is_stalled(&self) -> bool {
        self.vitals.is_disk_down()
    }
}
