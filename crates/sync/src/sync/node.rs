//! The state that a replica's sync tasks share in either role, and how they wait for it to change.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all, pending};
use larch_history::CommitId;
use larch_store::Session;
use larch_transfer::{Swarm, TreeServer};
use tokio::sync::{Notify, Semaphore};
use tokio::time::sleep;
use tracing_mutex::parkinglot::Mutex;

use crate::exchange::Exchange;
use crate::exchange::loans::{self, LentCommits};
use crate::sync::branch_turn::BranchTurns;
use crate::sync::commits::backpressure::Backpressure;
use crate::sync::commits::claims::Source;
use crate::sync::commits::coders::Coders;
use crate::sync::commits::decoded::Packings;
use crate::sync::commits::intake::Intake;
use crate::sync::commits::missing::Search;
use crate::sync::commits::packing::Requests;
use crate::sync::commits::recipes::Recipes;
use crate::sync::device::Slicing;
use crate::sync::link::addresses::{Addresses, Listening};
use crate::sync::link::depot_runs::DepotRuns;
use crate::sync::link::peer::{Failure, Peer, PeerState, PeerStatus};
use crate::sync::report::health::Troubles;
use crate::sync::report::recent_work::RecentWork;
use crate::sync::report::sightings::Sightings;
use crate::sync::role::{Acting, RoleState, Tie};
use crate::sync::view::View;
use crate::sync::waiting::vitals::{Vitals, reassure_peers};
use crate::sync::{Event, Observer};
use crate::{Error, Replica, Result, Role};

/// Other processes write to the replica too, and only polling shows it.
const POLL_EVERY: Duration = Duration::from_millis(100);
/// Each look wakes three threads, which is most of what an idle device costs its battery.
const DEVICE_POLLS_EVERY: Duration = Duration::from_millis(500);
pub const MERGING: &str = "merging";
pub const PUBLISHING: &str = "publishing";
pub const TAKING_HISTORY: &str = "taking older history";
pub const FIRST_RETRY: Duration = Duration::from_millis(250);
pub const LAST_RETRY: Duration = Duration::from_secs(20);

/// A replica that keeps itself in sync with whatever peers it is given.
///
/// Poll [`run`](Node::run), and [`converse`](Node::converse) for each link. [`serve`](Node::serve)
/// does both over sockets. Dropping those futures stops the node safely at any point.
#[derive(Clone)]
pub struct Node(Arc<Shared>);

#[doc(hidden)]
pub struct Shared {
    exchange: Exchange,
    pub(super) role: RoleState,
    pub(super) slicing: Slicing,
    /// Whether the node is for one exchange, and so should neither wait for better peers nor retry.
    pub(super) is_brief: bool,
    pub(super) swarm: Swarm,
    pub(super) trees: TreeServer,
    pub(super) lent_commits: Arc<LentCommits>,
    pub(super) requests: Requests,
    pub(super) packings: Packings,
    /// Each fetch of a tree holds this for reading.
    pub(super) tree_fetches: Arc<tokio::sync::RwLock<()>>,
    /// Depots come first, since a depot looks for them at every change, among thousands of links.
    pub(super) peers: Mutex<Vec<Arc<Peer>>>,
    /// Commits that are being fetched, and from whom, so that no second one is asked.
    pub(super) claims: Mutex<BTreeMap<CommitId, Source>>,
    pub(super) coders: Coders,
    lookups: Semaphore,
    pub(super) intake: Intake,
    pub(super) backpressure: Backpressure,
    pub(super) recipes: Recipes,
    pub(super) branch_turns: BranchTurns,
    /// Counts failures of the node's own tasks, with the last.
    pub(super) failure: Mutex<(u64, Option<Failure>)>,
    pub(super) troubles: Mutex<Troubles>,
    pub(super) searching_for_damage: tokio::sync::Mutex<()>,
    /// Whether this is a copy of a depot that will be deleted after its sync, so that nobody may count on what it takes.
    pub(super) is_passing_copy: std::sync::atomic::AtomicBool,
    pub(super) cache_check: super::attachments::CacheCheck,
    pub(super) depot_runs: DepotRuns,
    pub(super) vitals: Vitals,
    pub(super) sightings: Mutex<Sightings>,
    pub(super) recent_work: Mutex<RecentWork>,
    pub(super) roll: Mutex<crate::sync::report::roll::Roll>,
    pub(super) search: Mutex<Search>,
    /// Where this node takes connections, and where the depots that it has been linked to do.
    pub(super) listening: OnceLock<Listening>,
    pub(super) depot_addresses: Mutex<Addresses>,
    view: Mutex<Arc<View>>,
    refreshing: tokio::sync::Mutex<()>,
    /// Not a `watch` channel, which wakes its waiters in a random order and so would not replay.
    changed: Notify,
    /// Every link waits for purges, and a depot has too many to wake at every change.
    purged: Notify,
    observer: Observer,
}

impl std::ops::Deref for Node {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl std::ops::Deref for Shared {
    type Target = Exchange;

    fn deref(&self) -> &Exchange {
        &self.exchange
    }
}

impl Node {
    /// A node for `replica` that tells `observer` what happens.
    pub fn new(replica: &Replica, observer: Observer) -> Result<Node> {
        Node::build(Exchange::open(replica)?, observer, false)
    }

    /// A node for one [`exchange`](Node::exchange).
    pub fn brief(replica: &Replica, observer: Observer) -> Result<Node> {
        Node::build(Exchange::open_briefly(replica)?, observer, true)
    }

    fn build(exchange: Exchange, observer: Observer, is_brief: bool) -> Result<Node> {
        let replica = &exchange.replica;
        let seed = (replica.environment().random)().first_chunk().copied().unwrap_or_default();
        let lent_commits = Arc::<LentCommits>::default();
        let lent = lent_commits.clone();
        let find_tree = move |session: &Session, root| {
            lent.find_tree(session, root).or_else(|| loans::find_tree(session, root))
        };
        Ok(Node(Arc::new(Shared {
            role: RoleState::of(replica)?,
            slicing: Slicing::of(replica)?,
            is_brief,
            swarm: Swarm::new(exchange.shelf.clone(), u64::from_le_bytes(seed)),
            trees: TreeServer::new(replica.store().clone(), Arc::new(find_tree)),
            lent_commits,
            requests: Requests::default(),
            packings: Packings::default(),
            tree_fetches: Arc::default(),
            peers: Mutex::default(),
            claims: Mutex::default(),
            coders: Coders::new(),
            lookups: Semaphore::new(larch_net::cores() + 1),
            intake: Intake::default(),
            backpressure: Backpressure::default(),
            recipes: Recipes::default(),
            branch_turns: BranchTurns::default(),
            failure: Mutex::default(),
            troubles: Mutex::default(),
            searching_for_damage: Default::default(),
            is_passing_copy: false.into(),
            cache_check: Default::default(),
            depot_runs: DepotRuns::new(u64::from_le_bytes(seed)),
            vitals: Vitals::default(),
            sightings: Mutex::new(if is_brief { Sightings::default() } else { Sightings::read(replica)? }),
            recent_work: Mutex::default(),
            roll: Mutex::default(),
            search: Mutex::default(),
            listening: OnceLock::new(),
            depot_addresses: Mutex::default(),
            view: Mutex::new(Arc::new(View::read(replica, None)?)),
            refreshing: tokio::sync::Mutex::default(),
            changed: Notify::new(),
            purged: Notify::new(),
            observer,
            exchange,
        })))
    }

    /// The replica that this node serves.
    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    /// The peers that are connected now.
    pub fn peer_statuses(&self) -> Vec<PeerStatus> {
        self.peers().iter().map(|peer| peer.status()).collect()
    }

    /// Does the replica's own part for ever: a depot merges and publishes, a van follows mainline,
    /// and both seal their saves, collect garbage and repair damage.
    pub async fn run(&self) -> Infallible {
        self.report_mainline(&self.view());
        let (acting, device) = (self.acting(), self.as_device());
        let mut tasks: Vec<BoxFuture<Infallible>> = vec![
            self.retrying("reading the replica", || self.poll_replica()).boxed(),
            self.retrying("scrubbing", || self.scrub_and_repair()).boxed(),
            self.retrying("housekeeping", || self.keep_house()).boxed(),
            self.keep_storing_underway().boxed(),
            self.mind_downloads().boxed(),
            super::indexes::keep_indexes(self).boxed(),
            self.keep_deletions().boxed(),
            reassure_peers(self).boxed(),
            self.porter().run().boxed(),
            self.slicing.serving.run(self).boxed(),
        ];
        tasks.extend(match &acting {
            Acting::Van(van) => {
                device.as_ref().map_or_else(|| van.tasks(), |device| vec![device.run(van).boxed()])
            }
            Acting::Depot(depot) => depot.tasks(),
        });
        join_all(tasks).await;
        pending().await
    }

    /// Runs `task` again whenever it ends, and waits longer after each failure in a row.
    pub(super) async fn retrying<F>(&self, name: &'static str, task: impl Fn() -> F) -> Infallible
    where
        F: Future<Output = Result<()>>,
    {
        let mut pause = FIRST_RETRY;
        loop {
            let started = tokio::time::Instant::now();
            let Err(error) = task().await else { continue };
            self.note_failure(name, error);
            pause = if started.elapsed() > LAST_RETRY { FIRST_RETRY } else { LAST_RETRY.min(pause * 2) };
            sleep(pause).await;
        }
    }

    /// Reports a failure, and tells those who wait on the node. Damage starts a search for it, and a repair.
    #[doc(hidden)]
    pub fn note_failure(&self, task: &'static str, error: Error) {
        self.report_failure(task, &error);
        // Other tasks fail for one peer's sake, which is no reason to fail another's sync.
        if error.is_own_fault() || [MERGING, PUBLISHING].contains(&task) {
            let mut failure = self.failure.lock();
            *failure = (failure.0 + 1, Some(error.into()));
        }
        self.wake();
    }

    pub(super) async fn poll_replica(&self) -> Result<()> {
        sleep(if self.slicing.is_device() { DEVICE_POLLS_EVERY } else { POLL_EVERY }).await;
        self.refresh().await
    }

    pub(super) fn view(&self) -> Arc<View> {
        self.view.lock().clone()
    }

    /// Makes the view show everything that was committed before the call.
    pub(super) async fn refresh(&self) -> Result<()> {
        // Opening a session can hang with the disk, which must not stop the task that would say so.
        let read = |node: &Node| node.replica.store().sequence();
        let sequence = if larch_net::works_in_place() { read(self)? } else { self.work(read).await? };
        self.until_viewed(sequence).await
    }

    /// Makes the view show the store's commits up to that `sequence`.
    pub(super) async fn until_viewed(&self, sequence: u64) -> Result<()> {
        let _alone = self.refreshing.lock().await;
        let old = self.view();
        if old.sequence >= sequence {
            return Ok(());
        }
        let earlier = old.clone();
        let new = Arc::new(self.work(move |node| View::read(&node.replica, Some(&earlier))).await?);
        *self.view.lock() = new.clone();
        if new.links != old.links {
            self.peers().iter().for_each(|peer| self.apply_link_settings(peer));
        }
        if new.attachments.purges != old.attachments.purges {
            self.purged.notify_waiters();
        }
        if new.mainline != old.mainline {
            if let Acting::Van(van) = self.acting() {
                van.follower().start_afresh();
            }
            self.report_mainline(&new);
        }
        if let Some(branch) = new.branch.filter(|it| old.branch.is_none_or(|old| old.mainline != it.mainline))
        {
            self.report(Event::Crew { mainline: branch.mainline, root: branch.root });
        }
        self.wake();
        Ok(())
    }

    /// Runs `job`, which reads the disk or computes, off the network's threads.
    pub(super) async fn work<T: Send + 'static>(&self, job: impl FnOnce(&Node) -> T + Send + 'static) -> T {
        let (node, running) = (self.clone(), self.vitals.begin_job());
        // A simulated disk hangs only once the job has run.
        let _awaited = running.clone();
        larch_net::work(move || {
            let _running = running;
            job(&node)
        })
        .await
    }

    /// Like [`work`](Node::work), for a short job that thousands of links may want at once. They queue for a few threads.
    pub(super) async fn look_up<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> T {
        let _place = self.lookups.acquire().await;
        self.work(job).await
    }

    /// Like [`work`](Node::work), for a job that commits.
    pub(super) async fn write<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Node) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let result = self.work(job).await?;
        self.refresh().await?;
        Ok(result)
    }

    pub(super) fn peers(&self) -> Vec<Arc<Peer>> {
        self.peers.lock().clone()
    }

    pub(super) fn linked(&self, role: Role) -> Vec<Arc<Peer>> {
        let peers = self.peers.lock();
        let (depots, vans) = peers.split_at(peers.partition_point(|peer| peer.is_depot()));
        match role {
            Role::Depot => depots.to_vec(),
            Role::Van => vans.to_vec(),
        }
    }

    pub(super) fn list_peer(&self, peer: &Arc<Peer>) {
        let mut peers = self.peers.lock();
        let place = if peer.is_depot() { peers.partition_point(|it| it.is_depot()) } else { peers.len() };
        peers.insert(place, peer.clone());
    }

    /// The connected depots that have said how they stand and will stay, less any that were passed over.
    pub(super) fn depots(&self) -> Vec<Arc<Peer>> {
        let mut depots = self.linked(Role::Depot);
        depots.retain(|depot| !depot.is_brief && depot.state().counts());
        depots
    }

    pub(super) fn update_peer<T>(&self, peer: &Peer, change: impl FnOnce(&mut PeerState) -> T) -> T {
        let result = change(&mut peer.state());
        peer.changed.notify_waiters();
        // A depot's own tasks do not depend on any one van, and it has hundreds to wake.
        if !matches!(self.tie_to(peer), Tie::DepotToVan(_)) {
            self.wake();
        }
        result
    }

    pub(super) fn wake(&self) {
        self.changed.notify_waiters();
    }

    /// Ready once the node has changed after this call.
    pub(super) fn next_change(&self) -> impl Future<Output = ()> {
        self.changed.notified()
    }

    /// Waits until `check` gives something. It is tried whenever the node, or `peer`, changes.
    pub(super) async fn until<T>(&self, peer: Option<&Peer>, mut check: impl FnMut(&View) -> Option<T>) -> T {
        loop {
            let node_changed = self.changed.notified();
            let peer_changed = peer.map_or(&self.changed, |peer| &peer.changed).notified();
            if let Some(found) = check(&self.view()) {
                return found;
            }
            tokio::select! { biased; () = node_changed => {}, () = peer_changed => {} }
        }
    }

    /// Waits until the number of purges is not `known`, and gives it.
    pub(super) async fn until_purges_differ(&self, known: u64) -> u64 {
        loop {
            let purged = self.purged.notified();
            match self.view().attachments.purges {
                purges if purges != known => return purges,
                _ => purged.await,
            }
        }
    }

    #[doc(hidden)]
    pub fn report(&self, event: Event) {
        (self.observer)(event);
    }

    pub(super) fn report_failure(&self, task: &'static str, error: &Error) {
        self.troubles.lock().note(task, error);
        let reason = error.to_string();
        self.report(if matches!(error, Error::Refused(_)) {
            Event::Refused { reason }
        } else {
            Event::Failed { task, reason }
        });
    }

    fn report_mainline(&self, view: &View) {
        self.report(Event::Mainline { id: view.mainline, root: view.root, commits: view.commits });
    }
}
