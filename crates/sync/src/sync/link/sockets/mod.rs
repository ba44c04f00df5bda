//! Nodes on real sockets.

mod discovery;
mod report;
mod route;
mod turns;
mod visits;

use std::convert::Infallible;
use std::path::{Path, absolute};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use larch_core::replica::{Lock, Locked};
use larch_core::threads;
use larch_net::{Link, Listener, Places, resolve};
use larch_tree::Hash;
use larch_trust::{Invitation, SecretKey};
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::discovery::Discovery;
use self::route::Routes;
use self::turns::Turns;
use self::visits::Visits;
use crate::sync::clone::{Holding, clone_holding};
use crate::sync::link::addresses::Listening;
use crate::sync::{CloneOptions, Event, Node, Observer, PeerWrites, Synced, rekey_over};
use crate::{Environment, Error, KeyHistory, Replica, Result, Verified, descriptors, ports};

const SHORT_PAUSE: Duration = Duration::from_millis(100);
/// Links that have not shown a certificate yet. Anybody can open one.
const MOST_STRANGERS: usize = 2048;

/// Where a serving node listens and whom it dials.
#[derive(Clone, Debug, Default)]
pub struct ServeOptions {
    /// A `host:port` to take connections on.
    pub listen: Option<String>,
    /// Peers to stay connected to. An entry may be several addresses with commas between them: those
    /// are alternatives, such as a member's own depot and the ones that it fails over to. A member also learns
    /// from its depot where the others are.
    pub peers: Vec<String>,
    /// A network interface, such as `wlan0`, on which to find neighbours by mDNS and be found by them.
    /// [`listen`](Self::listen) must then be `0.0.0.0` with any port.
    // Off by default. It lets the vans of a yard share one download without being given each other's addresses: 25 vans
    // that shared fetched 30 MB in 7 s, against 120 s. It is off because a van's other interfaces are paid for by the
    // byte, or are not its own network. Turn it on for the yard's interface: journal/vans-that-fall-behind.md.
    pub discover: Option<String>,
}

/// The right to serve a replica, which one process has at a time, until this is dropped.
pub struct ServeLock {
    _locked: Locked,
}

impl Replica {
    /// Takes the right to serve, so that a program can have it before it opens any port. If another process
    /// has it, this blocks for a few seconds, in case that one is dying.
    pub fn lock_for_serving(&self) -> Result<ServeLock> {
        threads::require(threads::FOR_LINKS)?;
        let already = || Error::Invalid(format!("{} is being served already", self.dir().display()));
        Ok(ServeLock { _locked: Lock::Serve.take_from_the_dying(self.store())?.ok_or_else(already)? })
    }
}

impl Node {
    /// Serves the replica until the future is dropped. It fails only if it cannot start.
    pub async fn serve(&self, options: &ServeOptions) -> Result<Infallible> {
        self.serve_under(&self.work(|node| node.replica.lock_for_serving()).await?, options).await
    }

    /// [`serve`](Node::serve), for a caller that has [taken the lock](Replica::lock_for_serving).
    pub async fn serve_under(&self, _alone: &ServeLock, options: &ServeOptions) -> Result<Infallible> {
        let key = self.replica.identity(&self.replica.session()?)?.key;
        let (mut tasks, routes) = (JoinSet::new(), Routes::new(self.clone(), key.clone()));
        if let Some(address) = &options.listen {
            let socket = resolve(address)
                .and_then(|found| ports::listen(found, larch_net::BACKLOG))
                .map_err(|cause| larch_net::Error::Listen { address: address.clone(), cause })?;
            let listener = Listener::on(socket, &key, descriptors::for_links())?;
            if let Some(interface) = &options.discover {
                let nonce = Hash((self.replica.environment().random)());
                let discovery = Discovery::start(interface, listener.local_addr(), nonce)?;
                tasks.spawn(routes.clone().keep_discovering(discovery));
            }
            _ = self.listening.set(Listening::at(listener.local_addr()));
            self.report(Event::Listening { address: listener.local_addr() });
            tasks.spawn(self.clone().keep_accepting(listener));
        } else if options.discover.is_some() {
            return Err(Error::Invalid(
                "to discover neighbours, also listen, such as on 0.0.0.0:7400".into(),
            ));
        }
        let split = |entry: &String| Vec::from_iter(entry.split(',').map(|it| it.trim().to_owned()));
        let all_given = Vec::from_iter(options.peers.iter().flat_map(split));
        for given in options.peers.iter().map(split) {
            tasks.spawn(routes.clone().keep_linked(given, all_given.clone()));
        }
        tokio::select! { biased;
            never = self.run() => Ok(never),
            ended = self.watch_files() => ended,
            never = self.keep_sightings() => Ok(never),
            never = Box::pin(self.keep_sharing_calls()) => Ok(never),
            never = self.keep_reporting(|| routes.delays()) => Ok(never),
            Some(Err(failed)) = tasks.join_next() => match failed.try_into_panic() {
                Ok(panic) => std::panic::resume_unwind(panic),
                // Only a runtime that is shutting down cancels them, and it is about to drop this task too.
                Err(_) => std::future::pending().await,
            },
        }
    }

    async fn keep_accepting(self, listener: Listener) -> Infallible {
        let (mut conversations, mut strangers) = (JoinSet::new(), Places::new(MOST_STRANGERS));
        let mut turns = Turns::new();
        loop {
            let next = async {
                strangers.make_room().await;
                listener.accept().await
            };
            let accepted = tokio::select! { biased;
                () = turns.review(|| listener.callers_kept_waiting()) => continue,
                next = next => next,
            };
            match accepted {
                Ok(mut link) => {
                    let resumes = turns.add(link.caller.clone());
                    let (node, mut place) = (self.clone(), strangers.take(link.caller.peer_ip()));
                    conversations.spawn(async move {
                        let greeted = place.hold_for(node.greet(&mut link)).await?;
                        if let Err(Error::Paused) = greeted {
                            place.hold_for(node.hold_until_resumed(link)).await;
                            return None;
                        }
                        drop(place);
                        let peer = greeted.ok()?;
                        resumes.set(!peer.is_brief && !peer.is_depot());
                        Some(node.talk(&peer, link).await)
                    });
                }
                Err(error) => {
                    self.report_failure("accepting a connection", &error.into());
                    sleep(SHORT_PAUSE).await;
                }
            }
            while conversations.try_join_next().is_some() {}
        }
    }
}

impl Replica {
    /// Syncs both ways with the replica that serves at `address`, then merges mainline into the default
    /// branch. With a depot, this replica's commits are in that mainline. A failed sync resumes.
    pub fn sync(&self, address: &str) -> Result<Synced> {
        self.sync_observed(address, Arc::new(drop))
    }

    /// [`sync`](Replica::sync), telling `observer` of its progress.
    pub fn sync_observed(&self, address: &str, observer: Observer) -> Result<Synced> {
        let synced = self.sync_despite_disk(address, &observer, false)?;
        self.attachments().require_volume().map(|()| synced)
    }

    /// The same, on a copy of a depot that will be deleted afterwards, as during an upgrade. The peer takes all that the
    /// copy has, and does not count on its original to have any of the peer's own work.
    pub fn sync_from_copy(&self, address: &str, observer: Observer) -> Result<Synced> {
        if !self.is_depot() {
            return Err(Error::Invalid(
                "only a depot's work is carried by a copy, and this is no depot".into(),
            ));
        }
        if self.snapshot(self.default_branch())?.origin().has_saves {
            let advice = "run `larch commit` on the depot, and copy it again";
            return Err(Error::Invalid(format!(
                "this copy has uncommitted saves, which its depot may yet undo; {advice}"
            )));
        }
        let synced = self.sync_despite_disk(address, &observer, true)?;
        self.attachments().require_volume().map(|()| synced)
    }

    /// Mends damaged nodes and attachments from the replica that serves at `address`, and reports what is still damaged.
    pub fn repair(&self, address: &str) -> Result<Verified> {
        // A link writes to a backup, and no update would then take it.
        if self.is_backup().unwrap_or(false) {
            let found = self.verify()?;
            if found.damaged.is_empty() && found.lost_commits == 0 && found.attachments.damaged.is_empty() {
                return Ok(found);
            }
        }
        let verified = self.call_on(address, Arc::new(drop), async |node, link| node.repair(link).await)?;
        if verified.attachments.damaged.is_empty() {
            return Ok(verified);
        }
        let attachments = self.attachments().mend_from(address, verified.attachments)?;
        Ok(Verified { attachments, ..verified })
    }

    /// Who wrote `key` on the mainline of the replica that serves at `address`, all at once. A depot knows it
    /// all. A history of over 256 MiB is refused, and [`writes_from`](Replica::writes_from) reads one of any length.
    pub fn history_from(&self, address: &str, key: impl AsRef<[u8]>) -> Result<KeyHistory> {
        let mut writes = self.writes_from(address, key)?;
        Ok(KeyHistory {
            writes: KeyHistory::gather(&mut writes)?,
            commits_not_here: writes.commits_not_here(),
        })
    }

    /// The same writes, fetched as they are read. Dropping the result hangs up.
    pub fn writes_from(&self, address: &str, key: impl AsRef<[u8]>) -> Result<PeerWrites> {
        let (replica, address, key) =
            (self.clone(), address.to_owned(), Bytes::copy_from_slice(key.as_ref()));
        PeerWrites::fetched_by(move |pages| {
            replica.make_visits(&address, async |visits, secret| {
                let mut has_given_pages = false;
                let ask = async |node: Node, link| {
                    node.ask_history(link, key.clone(), pages, &mut has_given_pages).await
                };
                let done = replica.call_over(visits.link(secret), &address, Arc::new(drop), ask).await;
                if has_given_pages {
                    visits.make_this_the_last();
                }
                done
            })
        })
    }

    /// Runs `errand` with the peer at `address`, and again if it fails and there is another way to try.
    pub(in crate::sync) fn call_on<T>(
        &self,
        address: &str,
        observer: Observer,
        errand: impl AsyncFn(Node, Link) -> Result<T>,
    ) -> Result<T> {
        self.make_visits(address, async |visits, key| {
            self.call_over(visits.link(key), address, observer.clone(), &errand).await
        })
    }

    fn make_visits<T>(
        &self,
        address: &str,
        visit: impl AsyncFn(&mut Visits, &SecretKey) -> Result<T>,
    ) -> Result<T> {
        let key = self.identity(&self.session()?)?.key;
        if self.link_settings()?.is_paused {
            return Err(Error::Paused);
        }
        block_on(Visits::make(address, async |visits| visit(visits, &key).await))
    }

    async fn call_over<T>(
        &self,
        dialling: impl Future<Output = Result<Link>>,
        address: &str,
        observer: Observer,
        errand: impl AsyncFnOnce(Node, Link) -> Result<T>,
    ) -> Result<T> {
        let (node, link) = (Node::brief(self, observer)?, dialling.await?);
        let key = link.peer;
        let done = tokio::select! { biased;
            done = errand(node.clone(), link) => done,
            never = node.keep_reporting(Vec::new) => match never {},
        };
        node.swarm.put_away().await;
        node.note_reached(address.into(), key).await;
        node.note_visit();
        done
    }

    /// Joins the fleet through the depot that made `invitation`, and copies its mainline into `dir`.
    /// A clone that fails answers no reads, and resumes when it is run again.
    pub fn clone_from(
        address: &str,
        dir: impl AsRef<Path>,
        invitation: &Invitation,
        options: CloneOptions,
    ) -> Result<Replica> {
        clone_by_dialling(address, dir.as_ref(), invitation, Holding::All, options)
    }

    /// [`clone_from`](Replica::clone_from), for a device: a replica that holds `only` some keys.
    /// [`scope`](Replica::scope) changes them later.
    pub fn clone_only(
        address: &str,
        dir: impl AsRef<Path>,
        invitation: &Invitation,
        only: &crate::Coverage,
        options: CloneOptions,
    ) -> Result<Replica> {
        clone_by_dialling(address, dir.as_ref(), invitation, Holding::Only(only), options)
    }

    /// [`clone_from`](Replica::clone_from), for a van that must start work at once. It returns as a device that holds
    /// the `first` keys. While it is [served](Replica::serve) it takes the rest, and then becomes a full van.
    pub fn clone_first(
        address: &str,
        dir: impl AsRef<Path>,
        invitation: &Invitation,
        first: &crate::Coverage,
        options: CloneOptions,
    ) -> Result<Replica> {
        clone_by_dialling(address, dir.as_ref(), invitation, Holding::First(first), options)
    }

    /// Gives this replica a new key, through the depot that made `invitation` for its name, retires the old key, and
    /// syncs. Everything else stays, and unsent work still merges, even if the old key has expired or been revoked.
    /// It must not be served meanwhile. If it fails, it can be run again.
    pub fn rekey_from(&self, address: &str, invitation: &Invitation) -> Result<Replica> {
        self.require_no_transaction("replace the key")?;
        block_on(Visits::make(address, async |visits| {
            rekey_over(self, invitation, async |key: SecretKey| visits.link_patiently(&key).await).await
        }))
    }
}

fn clone_by_dialling(
    address: &str,
    dir: &Path,
    invitation: &Invitation,
    holding: Holding,
    options: CloneOptions,
) -> Result<Replica> {
    let dir = absolute(dir)?;
    block_on(Visits::make(address, async |visits| {
        let connect = async |key: SecretKey| visits.link_patiently(&key).await;
        let cloning =
            clone_holding(holding, Environment::default(), &dir, invitation, options.clone(), connect);
        let replica = cloning.await?;
        if let Some(source) = visits.last_met() {
            // A failure here must not fail a finished clone.
            _ = replica.note_depot_at(address, source);
        }
        Ok(replica)
    }))
}

fn block_on<T>(job: impl Future<Output = Result<T>>) -> Result<T> {
    threads::start_runtime(tokio::runtime::Builder::new_multi_thread().worker_threads(2))?.block_on(async {
        tokio::select! { biased; done = job => done, error = threads::starved() => Err(error) }
    })
}
