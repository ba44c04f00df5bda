//! Who dials whom: serving nodes that keep their links, and one-shot syncs.

use std::sync::Arc;
use std::time::Duration;

use larch_trust::PublicKey;
use larchdb::sync::{Event, Link, Node, Observer, Synced};
use larchdb::{CommitId, Error, Replica, Role};
use tokio::time::{Instant, sleep};

use crate::audit::holds;
use crate::machine::Machine;
use crate::model::Commits;
use crate::violation::Problem;
use crate::wire::{Shape, Wire};
use crate::world::World;
use crate::{Check, trace};

pub const DIAL_DEADLINE: Duration = Duration::from_secs(20);

pub struct Connection {
    /// The machine that dialled, and the one that answered.
    pub ends: [usize; 2],
    pub wire: Wire,
}

impl World {
    pub fn connections_of(&self, index: usize) -> impl Iterator<Item = &Connection> {
        self.connections.iter().filter(move |connection| connection.ends.contains(&index))
    }

    /// Connects to a serving machine, if it is in reach, as the holder of `key`.
    pub fn dial(&mut self, from: usize, key: PublicKey, to: usize) -> Option<Link> {
        let far = &self.machines[to];
        let is_split = Instant::now() < self.split_until && far.side != self.machines[from].side
            || (self.are_depots_apart() || far.is_cut_off || self.machines[from].is_cut_off)
                && [far.role, self.machines[from].role] == [Role::Depot; 2];
        let (node, far_key) = (far.node.clone().filter(|_| far.is_running() && !is_split)?, far.key);
        let thinnest = self.plan.thinnest_link();
        let shape = Shape {
            delay: Duration::from_millis(self.random.pick(&[1, 5, 25, 25, 100, 300])),
            bytes_per_second: self.random.pick(&[thinnest, 250_000, 250_000, 12_000_000]),
        };
        let (wire, [near, far]) = Wire::new(shape);
        let connection = Connection { ends: [from, to], wire };
        self.maybe_plan_link_fault(&connection);
        self.connections.retain(|connection| connection.wire.is_in_use());
        self.connections.push(connection);
        self.spawn_on(to, async move { drop(node.converse(Link::over(far, key)).await) });
        Some(Link::over(near, far_key))
    }

    /// A peer that is nearer the first depot. These links alone connect the fleet.
    pub fn uplink(&mut self, index: usize) -> Option<usize> {
        let machine = &self.machines[index];
        let serving = |role| self.all(|it| it.role == role && it.serves && !it.has_left);
        let earlier = |role| {
            serving(role)
                .into_iter()
                .filter(|&other| other < index && self.machines[other].name != machine.name)
                .collect::<Vec<_>>()
        };
        let choices = match machine.role {
            Role::Depot => earlier(Role::Depot),
            Role::Van if machine.is_remote && !earlier(Role::Van).is_empty() => earlier(Role::Van),
            Role::Van => serving(Role::Depot),
        };
        self.choose(choices)
    }

    /// Any peer that the machine can reach.
    pub fn neighbour(&mut self, index: usize) -> Option<usize> {
        let machine = &self.machines[index];
        let is_near = |other: &Machine| match (machine.role, other.role) {
            (Role::Van, Role::Depot) => !machine.is_remote,
            (Role::Depot, Role::Van) => !other.is_remote,
            _ => true,
        };
        let choices = self.all(|other| other.serves && other.name != machine.name && is_near(other));
        self.choose(choices)
    }

    pub fn serve(&mut self, index: usize, replica: &Replica) -> larchdb::Result<()> {
        let node = Node::new(replica, observer())?;
        self.machines[index].node = Some(node.clone());
        if self.plan.has_fixed_addresses {
            for peers in self.addresses(index) {
                trace::note("machine: is given addresses", format_args!("{peers:?}"));
                self.keep_link(index, &node, peers.len(), move |_, number| Some(peers[number]));
            }
        } else {
            self.keep_any_link(index, &node, World::uplink);
            for _ in 0..self.random.below(self.plan.most_extra_links + 1) {
                self.keep_any_link(index, &node, World::neighbour);
            }
        }
        self.spawn_on(index, async move { match node.run().await {} });
        Ok(())
    }

    /// The alternatives are chosen afresh at each dial, so a van may even try the peer that it has.
    fn keep_any_link(&mut self, index: usize, node: &Node, choose: fn(&mut World, usize) -> Option<usize>) {
        let count = if self.plan.first_depots_first { self.plan.depots } else { 1 + self.random.below(3) };
        let is_listed = self.plan.first_depots_first && self.machines[index].role == Role::Van;
        self.keep_link(index, node, count as usize, move |world, number| {
            if is_listed { Some(number) } else { choose(world, index) }
        });
    }

    fn keep_link(
        &mut self,
        index: usize,
        node: &Node,
        count: usize,
        peer: impl Fn(&mut World, usize) -> Option<usize> + 'static,
    ) {
        let (world, node) = (self.shared(), node.clone());
        self.spawn_on(index, async move {
            let dial = |number| {
                let world = &mut *world.borrow_mut();
                let to = peer(world, number);
                let link = to.and_then(|to| world.dial(index, world.machines[index].key, to));
                // A peer that is out of reach may refuse at once, or the packets may be lost.
                let is_unanswered = link.is_none() && world.has_faults && world.one_in(4);
                async move {
                    if is_unanswered {
                        sleep(DIAL_DEADLINE).await;
                    }
                    link.ok_or_else(|| Error::Peer("the peer is out of reach".into()))
                }
            };
            match node.keep_linked(count, dial).await {}
        });
    }

    /// Starts a `sync` in a process of its own, unless one is under way.
    pub fn sync(&mut self, index: usize, to: usize) {
        self.start_sync(index, to, false);
    }

    /// A refused bundle gets no reply, so only a link tells its van that it is shut out. That link must be refused
    /// too. It can then neither hide a wrong refusal nor do the work of bundles.
    pub fn sync_to_hear_refusal(&mut self, index: usize, to: usize) {
        trace::note("operator: links a van whose bundle was refused", &self.machines[index].name);
        self.start_sync(index, to, true);
    }

    fn start_sync(&mut self, index: usize, to: usize, must_be_refused: bool) {
        if !self.machines[index].is_running() || self.machines[index].syncing_since.is_some() {
            return;
        }
        trace::speak_as(&self.machines[index].name);
        trace::note("sync: starts", &self.machines[to].name);
        let node = self.open(index).and_then(|replica| Node::brief(&replica, observer()));
        let node = self.judge(index, node.map_err(Problem::from));
        self.end_turn(index, "recovering");
        let Some(node) = node.filter(|_| self.machines[index].is_on) else { return };
        let Some(link) = self.dial(index, self.machines[index].key, to) else { return };
        let ends = [(index, self.machines[to].key), (to, self.machines[index].key)];
        let barred = Vec::from_iter(ends.into_iter().filter(|&(at, key)| self.has_shut_out(at, key)));
        let (revoked, pauses) = (self.machines[to].known.revoked.clone(), self.link_pauses([index, to]));
        let (world, machine) = (self.shared(), &mut self.machines[index]);
        machine.syncing_since = Some(Instant::now());
        let sealed = machine.known.branches.get(node.replica().default_branch());
        let sealed = sealed.map(|branch| branch.sealed.commits.clone()).unwrap_or_default();
        // What merges during a sync may come too late for its copies, or a sync beside a busy depot would never end.
        let new = &*self.machines[to].known.commits - &self.machines[index].known.commits;
        let wire = self.connections.last().map(|connection| connection.wire.clone());
        let was_a_device =
            self.machines[index].device.is_some() && node.replica().scope().is_partial().is_ok_and(|it| it);
        self.spawn_on(index, async move {
            let synced = node.exchange(link).await;
            let world = &mut *world.borrow_mut();
            world.machines[index].syncing_since = None;
            // A ruling may have let the key back in while a slow link was opening.
            let is_barred = barred.iter().any(|&(at, key)| world.has_shut_out(at, key));
            let is_refused = !is_barred || synced.is_err();
            world.judge(
                index,
                Check::RevokedStayOut.require(is_refused, || "a revoked key has synced".into()),
            );
            let is_unexplained =
                must_be_refused && synced.is_ok() && revoked.is_subset(&world.machines[to].known.revoked);
            let detail = || "it refused the bundle of a key that may sync".into();
            world.judge(to, Check::BundlesDeliver.require(!is_unexplained, detail));
            match synced {
                Ok(_) if wire.as_ref().is_some_and(|wire| wire.is_altered() || wire.is_broken()) => {}
                Ok(synced) => {
                    world.check_delivery(index, to, &sealed, &synced);
                    // A van that serves may have gained more meanwhile, from others.
                    if world.plan.follows_copies && !world.machines[index].serves && world.audit(index) {
                        world.check_second_copies(index, to, &new);
                    }
                }
                Err(error) => {
                    trace::note("sync: fails", &error);
                    if wire.is_none_or(|wire| !wire.is_altered() && !wire.is_broken())
                        && !(was_a_device && world.explains_for_a_device(index, to, &error).unwrap_or(false))
                    {
                        let was_paused = pauses.is_none() || pauses != world.link_pauses([index, to]);
                        world.check_cause([index, to], was_paused, &error);
                    }
                }
            }
        });
    }

    /// How often their links have been paused. `None` if they may be now.
    fn link_pauses(&self, ends: [usize; 2]) -> Option<u32> {
        let count = |machine: &Machine| {
            let is_paused =
                machine.link_pauses > 0 && machine.replica.as_ref()?.status().ok()?.links.is_paused;
            (!is_paused).then_some(machine.link_pauses)
        };
        ends.iter().map(|&end| count(&self.machines[end])).sum()
    }

    /// Whether a van really lacks a mainline that the device's work was made on, or the device has really become a full
    /// van. `Replica::sync` then calls again.
    fn explains_for_a_device(&self, index: usize, to: usize, error: &Error) -> Option<bool> {
        let (device, server) = (self.machines[index].replica.as_ref()?, self.machines[to].replica.as_ref()?);
        let words = error.to_string();
        if words.contains("has just become a full van") {
            return Some(!device.scope().is_partial().ok()?);
        }
        let base_of = |id: String| Some(device.show(&id).ok()?.base()?.0);
        let mut bases = device.status().ok()?.inbox.into_iter().filter_map(|it| base_of(it.id.to_string()));
        let is_refused_by_a_van =
            words.contains("cannot carry this device's work") && server.role() == Role::Van;
        Some(is_refused_by_a_van && bases.any(|it| server.snapshot(&it.to_string()).is_err()))
    }

    /// Unless its link closes, a sync fails only for something that is wrong at one of its `ends`.
    fn check_cause(&self, ends: [usize; 2], was_paused: bool, error: &Error) {
        let either = |is_so: fn(&Machine) -> bool| ends.iter().any(|&end| is_so(&self.machines[end]));
        let is_explained = match error {
            _ if either(|it| it.is_ailing) => true,
            Error::Shared(error) => return self.check_cause(ends, was_paused, error),
            Error::Net(larch_net::Error::Closed(_)) => true,
            Error::Refused(refusal) => self.explains(refusal),
            Error::Paused | Error::PeerPaused => was_paused,
            _ => {
                error.to_string().contains("members --confirm")
                    && either(|it| it.role == Role::Depot && it.known.is_copy)
            }
        };
        let detail = || format!("its sync failed with no cause: {error:?}");
        self.judge(ends[0], Check::SyncDelivers.require(is_explained, detail));
    }

    /// The peer has every commit of the machine's own that was sealed before the sync and not yet merged.
    fn check_delivery(&self, index: usize, to: usize, sealed: &Commits, synced: &Synced) {
        trace::note("sync: succeeds", format_args!("{synced:?}"));
        if synced.commits_stuck > 0 {
            trace::note("sync: says that commits are stuck", "");
        }
        let (machine, peer) = (&self.machines[index], &self.machines[to]);
        let takes_commits = machine.role == Role::Van || peer.role == Role::Depot;
        let Some(replica) = peer.replica.as_ref().filter(|_| !machine.has_left && takes_commits) else {
            return;
        };
        let mut own = sealed.iter().filter(|id| self.history.commits[id].author == machine.name).copied();
        // The crew may have undone a merge before the link opened. `CommitsStay` allows no other way off the branch.
        let home = machine.known.branches.get(&format!("crew/{}", machine.name));
        let is_due = |id: &CommitId| home.is_none_or(|it| it.sealed.commits.contains(id));
        let lacking =
            own.find(|id| is_due(id) && !self.history.merged_at.contains_key(id) && !holds(replica, *id));
        self.judge(to, Check::SyncDelivers.require(lacking.is_none(), || format!("it lacks {lacking:?}")));
    }
}

pub fn observer() -> Observer {
    Arc::new(|event| match event {
        Event::Connected { peer } => trace::note("node: connects", peer),
        Event::Disconnected { peer, reason, .. } => {
            trace::note("node: disconnects", format_args!("{peer}: {reason}"))
        }
        Event::Refused { reason } => trace::note("node: refuses", reason),
        Event::Failed { task, reason } => trace::note(&format!("node: fails at {task}"), reason),
        Event::Mainline { id, commits, .. } => {
            trace::note("node: reaches a mainline", format_args!("{id:?} {commits}"))
        }
        _ => {}
    })
}
