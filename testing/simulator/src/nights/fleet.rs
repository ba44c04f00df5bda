//! The machines of a run and their links. Disks never fail here, and nobody audits them: the other runs do that.

use std::cell::RefCell;
use std::future::poll_fn;
use std::ops::Range;
use std::path::Path;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use larch_store::MemoryDisk;
use larch_trust::{PublicKey, SecretKey};
use larch_workload::Random;
use larchdb::sync::{CloneOptions, Link, Node, clone_only_over, clone_over};
use larchdb::{CommitId, Edit, Environment, Error, KeyRange, Replica, Result, Role, Settings};
use parking_lot::Mutex;
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{Instant, sleep, sleep_until};

use super::schedule::Layout;
use crate::jobs::{SlowMachine, Slowness};
use crate::links::{DIAL_DEADLINE, observer};
use crate::machine::{DIR, EPOCH};
use crate::trace;
use crate::wire::{Break, Shape, Wire};

/// What opening a link may cost, and each second of keeping it alive.
const HANDSHAKE: u64 = 2_000;
const HEARTBEATS: u64 = 20;
/// A little more, so that what is kept for a day is gone by the next.
const DAY: u64 = 25 * 3600;

pub type Shared = Rc<RefCell<Fleet>>;

pub struct Fleet {
    this: Weak<RefCell<Fleet>>,
    pub layout: Layout,
    pub stranded: Option<usize>,
    pub last_upheaval: Option<CommitId>,
    /// Until then members' dials hang. Refusing them would add a random part of their pause to each night.
    radios_on_at: Option<Instant>,
    random: Random,
    started: Instant,
    days: Arc<AtomicU64>,
    machines: Vec<Machine>,
    connections: Vec<Connection>,
    /// Machines of the one group cannot reach those of the other until then.
    partings: Vec<([Range<usize>; 2], Instant)>,
}

struct Machine {
    disk: MemoryDisk,
    process: MemoryDisk,
    replica: Replica,
    node: Option<Node>,
    tasks: Vec<JoinHandle<()>>,
    muted_until: Instant,
    /// Its tasks look here at each turn.
    slowness: Rc<RefCell<Option<Arc<SlowMachine>>>>,
    /// Whether dials of it get no answer.
    is_lost: bool,
}

struct Connection {
    ends: [usize; 2],
    wire: Wire,
    opened: Instant,
}

impl Fleet {
    pub async fn form(layout: Layout, random: Random) -> Result<Shared> {
        let shared = Rc::new_cyclic(|this| {
            RefCell::new(Fleet {
                this: this.clone(),
                layout: layout.clone(),
                stranded: None,
                last_upheaval: None,
                radios_on_at: None,
                random,
                started: Instant::now(),
                days: Arc::default(),
                machines: Vec::new(),
                connections: Vec::new(),
                partings: Vec::new(),
            })
        });
        for index in 0..layout.members().end {
            let disk = MemoryDisk::new();
            let (process, name) = (disk.process(), layout.name(index));
            let environment = shared.borrow_mut().environment(&process);
            let replica = if index == 0 {
                let (founder, workload) =
                    (Replica::init_in(environment, Path::new(DIR), &name)?, layout.workload);
                founder
                    .branch("main")?
                    .save(workload.records(0..workload.keys).map(|(key, value)| Edit::put(key, value)))?;
                founder.branch("main")?.commit("")?;
                founder.integrate()?;
                // These nights weigh wipes and bulk edits on their way to every van.
                founder.review().set_policy(larchdb::ReviewPolicy::OFF)?;
                founder
            } else {
                let role = if layout.is_depot(index) { Role::Depot } else { Role::Van };
                let invitation = shared.borrow().replica(0).invite(&name, role)?;
                let connect = async |key: SecretKey| shared.borrow_mut().dial(index, key.public(), 0);
                let (dir, options) = (Path::new(DIR), CloneOptions::default());
                if layout.is_device(index) {
                    let only = KeyRange::prefix(layout.district(index).as_bytes()).into();
                    clone_only_over(environment, dir, &invitation, &only, options, connect).await?
                } else {
                    clone_over(environment, dir, &invitation, options, connect).await?
                }
            };
            if layout.is_tight {
                replica.set_settings(&Settings { version_days: 1, ..replica.settings()? })?;
            }
            let machine = Machine {
                disk,
                process,
                replica,
                node: None,
                tasks: Vec::new(),
                muted_until: Instant::now(),
                slowness: Rc::default(),
                is_lost: false,
            };
            shared.borrow_mut().machines.push(machine);
            shared.borrow_mut().start(index)?;
        }
        // Everyone hears of everyone's joining.
        sleep(Duration::from_secs(60)).await;
        shared.borrow_mut().end_night()?;
        Ok(shared)
    }

    fn environment(&mut self, process: &MemoryDisk) -> Environment {
        let (started, days) = (self.started, self.days.clone());
        let clock = move || EPOCH as u64 + started.elapsed().as_secs() + days.load(Relaxed) * DAY;
        let random = Mutex::new(Random::new(self.random.bits()));
        let random = move || std::array::from_fn(|_| random.lock().bits() as u8);
        Environment {
            disk: Arc::new(process.clone()),
            clock: Arc::new(clock),
            uptime: Arc::new(move || started.elapsed().as_secs()),
            random: Arc::new(random),
        }
    }

    pub fn replica(&self, index: usize) -> Replica {
        self.machines[index].replica.clone()
    }

    pub fn begin_day(&mut self) {
        self.days.fetch_add(1, Relaxed);
        self.connections.clear();
    }

    pub fn end_night(&mut self) -> Result<()> {
        (0..self.machines.len())
            .try_for_each(|index| self.stop(index).and_then(|()| self.replica(index).gc().map(drop)))
    }

    /// Collects with no regard for old versions, as a depot whose disk is filling does.
    pub fn collect_all(&self, index: usize) -> Result<()> {
        let (replica, usual) = (self.replica(index), self.replica(index).settings()?);
        replica.set_settings(&Settings { version_days: 0, ..usual })?;
        replica.gc()?;
        replica.set_settings(&usual)
    }

    /// Serves, unless it does already.
    pub fn start(&mut self, index: usize) -> Result<()> {
        if self.machines[index].node.is_some() {
            return Ok(());
        }
        let node = Node::new(&self.replica(index), observer())?;
        self.machines[index].node = Some(node.clone());
        let depots = self.layout.depots();
        let mut links = Vec::from_iter((0..index).map(|depot| vec![depot]));
        if !self.layout.is_depot(index) {
            let own_first = depots.clone().map(|next| (index + next) % depots.len()).collect();
            let next_van = self.layout.neighbours(index).into_iter().take(1).map(|van| vec![van]);
            links = [own_first].into_iter().chain(next_van).collect();
        }
        for alternatives in links {
            let is_depot = self.layout.is_depot(index);
            let (this, node, key) = (self.this.clone(), node.clone(), self.replica(index).key());
            self.spawn_on(index, async move {
                let fleet = this.upgrade().expect("a running task's fleet is there");
                let dial = |number: usize| {
                    let (fleet, to) = (fleet.clone(), alternatives[number]);
                    async move {
                        let radios_on_at = fleet.borrow().radios_on_at.filter(|_| !is_depot);
                        if let Some(at) = radios_on_at {
                            sleep_until(at).await;
                        }
                        if fleet.borrow().is_lost(to) {
                            sleep(DIAL_DEADLINE).await;
                        }
                        // The handshakes of TCP and TLS.
                        let link = fleet.borrow_mut().dial(index, key, to)?;
                        let delay = fleet.borrow().layout.steady_delay(index);
                        if let Some(delay) = delay {
                            sleep(Duration::from_millis(4 * delay)).await;
                        }
                        Ok(link)
                    }
                };
                match node.keep_linked(alternatives.len(), dial).await {}
            });
        }
        self.spawn_on(index, async move { match node.run().await {} });
        Ok(())
    }

    /// Kills its process, and opens the replica in another, which does not serve.
    pub fn stop(&mut self, index: usize) -> Result<()> {
        let process = self.machines[index].disk.process();
        let environment = self.environment(&process);
        let machine = &mut self.machines[index];
        std::mem::replace(&mut machine.process, process).kill();
        machine.tasks.drain(..).for_each(|task| task.abort());
        (machine.node, machine.replica) = (None, Replica::open_in(environment, Path::new(DIR))?);
        self.connections
            .iter()
            .filter(|it| it.ends.contains(&index))
            .for_each(|it| it.wire.cut(Break::Reset));
        Ok(())
    }

    /// Its links go silent, and it never comes back.
    pub fn lose(&mut self, depot: usize) -> Result<()> {
        self.connections
            .extract_if(.., |it| it.ends.contains(&depot))
            .for_each(|it| it.wire.cut(Break::Silence));
        self.machines[depot].is_lost = true;
        self.stop(depot)
    }

    fn is_lost(&self, index: usize) -> bool {
        self.machines.get(index).is_some_and(|it| it.is_lost)
    }

    pub fn slow_down(&mut self, index: usize, slowness: Slowness) {
        let machine = &self.machines[index];
        machine.slowness.replace(Some(SlowMachine::new(machine.disk.clone(), slowness)));
    }

    /// Members go on serving, with no link.
    pub fn switch_radios_off(&mut self, lasts: Duration) {
        let members = self.layout.members();
        self.connections
            .extract_if(.., |it| members.contains(&it.ends[0]))
            .for_each(|it| it.wire.cut(Break::Reset));
        self.radios_on_at = Some(Instant::now() + lasts);
    }

    pub fn part(&mut self, ones: Range<usize>, others: Range<usize>, lasts: Duration) {
        self.partings.push(([ones, others], Instant::now() + lasts));
        self.connections
            .iter()
            .filter(|it| self.are_parted(it.ends))
            .for_each(|it| it.wire.cut(Break::Silence));
    }

    /// What the depot sends to other depots arrives only after that time.
    pub fn mute(&mut self, depot: usize, lasts: Duration) {
        self.machines[depot].muted_until = Instant::now() + lasts;
        self.connections.iter().for_each(|connection| self.apply_muting(connection));
    }

    fn apply_muting(&self, Connection { ends, wire, .. }: &Connection) {
        if ends.iter().all(|&end| self.layout.is_depot(end) && end < self.machines.len()) {
            (0..2).for_each(|side| wire.hold_way_until(side, self.machines[ends[side]].muted_until));
        }
    }

    fn are_parted(&self, [one, other]: [usize; 2]) -> bool {
        let parts = |[a, b]: &[Range<usize>; 2]| {
            a.contains(&one) && b.contains(&other) || b.contains(&one) && a.contains(&other)
        };
        self.partings.iter().any(|(groups, until)| Instant::now() < *until && parts(groups))
    }

    fn dial(&mut self, from: usize, key: PublicKey, to: usize) -> Result<Link> {
        let is_cut = self.are_parted([from, to]) || self.stranded == Some(from) && self.layout.is_depot(to);
        let node = self.machines.get(to).and_then(|machine| machine.node.clone()).filter(|_| !is_cut);
        let node = node.ok_or_else(|| Error::Peer("the peer is out of reach".into()))?;
        // Days are small, so some links are slow enough for troubles to strike in mid-download.
        let (delays, bytes_per_second) = match self.layout.is_depot(from) {
            true => (&[10, 30][..], 1_000_000),
            false => (&[25, 100, 300][..], self.random.pick(&[25_000, 250_000])),
        };
        let shape = match self.layout.steady_delay(from) {
            Some(delay) => Shape { delay: Duration::from_millis(delay), bytes_per_second: 250_000 },
            None => Shape { delay: Duration::from_millis(self.random.pick(delays)), bytes_per_second },
        };
        let (wire, [near, far]) = Wire::new(shape);
        let connection = Connection { ends: [from, to], wire, opened: Instant::now() };
        self.apply_muting(&connection);
        self.connections.push(connection);
        self.spawn_on(to, async move { drop(node.converse(Link::over(far, key)).await) });
        Ok(Link::over(near, self.replica(to).key()))
    }

    fn spawn_on(&mut self, index: usize, task: impl Future<Output = ()> + 'static) {
        let (name, slowness) = (self.layout.name(index), self.machines[index].slowness.clone());
        self.machines[index].tasks.push(spawn_local(async move {
            let mut task = pin!(task);
            poll_fn(|context| {
                trace::speak_as(&name);
                SlowMachine::take_turn(slowness.borrow().clone());
                let outcome = task.as_mut().poll(context);
                SlowMachine::take_turn(None);
                outcome
            })
            .await;
        }));
    }

    /// Whether the depots and those vans have one root, on mainline and on their own branches.
    pub fn agrees(&self, vans: &[usize]) -> Result<bool> {
        let mut roots = Vec::new();
        for replica in self.layout.depots().chain(vans.iter().copied()).map(|index| self.replica(index)) {
            roots.extend([
                replica.snapshot("main")?.root(),
                replica.snapshot(replica.default_branch())?.root(),
            ]);
        }
        Ok(roots.iter().all(|root| *root == roots[0]))
    }

    /// The van's bytes tonight, as [`Cost`](super::Cost) counts them, those that it sent, and its allowance for handshakes.
    pub fn traffic_of(&self, van: usize) -> (u64, u64, u64) {
        let (mut down, mut up, mut handshakes) = (0, 0, 0);
        for Connection { ends, wire, opened } in &self.connections {
            let Some(side) = ends.iter().position(|&end| end == van) else { continue };
            let ([sent, received], peer) =
                ([side, 1 - side].map(|side| wire.delivered(side)), ends[1 - side]);
            trace::note(
                "cost: a link",
                format_args!(
                    "{} sent {sent} to {}, and got {received}",
                    self.layout.name(van),
                    self.layout.name(peer)
                ),
            );
            down += received;
            up += if self.layout.is_depot(peer) { sent } else { 0 };
            handshakes +=
                HANDSHAKE + if wire.is_broken() { 0 } else { HEARTBEATS * opened.elapsed().as_secs() };
        }
        (down + up, up, handshakes)
    }
}
