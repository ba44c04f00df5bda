//! One machine: its disk, its clock, its processes, and how they start and die.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use larch_store::{Disk, MemoryDisk};
use larch_trust::PublicKey;
use larchdb::sync::Node;
use larchdb::{Environment, Error, ErrorKind, Invitation, Replica, Role};
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::audit::Known;
use crate::faults::Fault;
use crate::revoked::revoked_keys;
use crate::sick_disks::SickDisk;
use crate::violation::{Checked, Problem};
use crate::wire::Break;
use crate::world::World;
use crate::{Check, Violation, trace};

pub const DIR: &str = "/replica";
/// The true time at the start of every run.
pub const EPOCH: i64 = 1_800_000_000;

pub struct Machine {
    pub name: String,
    pub role: Role,
    /// Otherwise it only syncs now and then.
    pub serves: bool,
    /// A van that reaches only other vans.
    pub is_remote: bool,
    pub device: Option<crate::devices::Device>,
    pub disk: MemoryDisk,
    pub clock_error: Arc<AtomicI64>,
    pub key: PublicKey,
    /// Every key that it has run with, on any disk.
    pub all_keys: BTreeSet<PublicKey>,
    /// Whether it runs that command, and nothing else.
    pub is_rekeying: bool,
    /// Whether the refusal of a bundle of its own has asked for that command.
    pub is_told_to_rekey: bool,
    /// Whether its clone has finished.
    pub is_member: bool,
    /// With the depot that made it.
    pub invitation: Option<(usize, Invitation)>,
    /// Whether it has been revoked. It does not know, and carries on until the faults end.
    pub has_left: bool,
    pub known: Known,
    pub backup: Option<(MemoryDisk, Known)>,
    /// How often it has been restored or emptied.
    pub lost_disks: u64,

    pub is_on: bool,
    pub replica: Option<Replica>,
    pub node: Option<Node>,
    pub tasks: Vec<JoinHandle<()>>,
    pub processes: Vec<MemoryDisk>,
    /// When the one-shot sync that is under way began.
    pub syncing_since: Option<Instant>,
    pub paused_until: Instant,
    pub slow_until: Instant,
    /// How often an operator has tried to pause its links.
    pub link_pauses: u32,
    pub sick_disk: Option<Arc<SickDisk>>,
    pub side: bool,
    /// Whether it is a depot that reaches no other.
    pub is_cut_off: bool,
    /// Whether its disk has been made to fail since it started.
    pub is_ailing: bool,
    /// The disk operation that is planned to fail.
    pub failing_operation: Option<u64>,
    audited_syncs: u64,
}

impl Machine {
    pub fn new(name: String, role: Role, serves: bool, is_remote: bool) -> Machine {
        Machine {
            name,
            role,
            serves,
            is_remote,
            device: None,
            disk: MemoryDisk::new(),
            clock_error: Arc::default(),
            key: PublicKey([0; 32]),
            all_keys: BTreeSet::new(),
            is_rekeying: false,
            is_told_to_rekey: false,
            is_member: false,
            invitation: None,
            has_left: false,
            known: Known::default(),
            backup: None,
            lost_disks: 0,
            is_on: false,
            replica: None,
            node: None,
            tasks: Vec::new(),
            processes: Vec::new(),
            syncing_since: None,
            paused_until: Instant::now(),
            link_pauses: 0,
            slow_until: Instant::now(),
            sick_disk: None,
            side: false,
            is_cut_off: false,
            is_ailing: false,
            failing_operation: None,
            audited_syncs: 0,
        }
    }

    pub fn is_running(&self) -> bool {
        self.replica.is_some() && !self.is_rekeying && self.paused_until <= Instant::now()
    }

    pub fn has_wrong_clock(&self) -> bool {
        self.clock_error.load(Relaxed) != 0
    }

    fn lasting_syncs(&self) -> u64 {
        self.disk.syncs() - self.disk.nameless_syncs()
    }

    /// Operations on its disk, but for the write and the sync with which a depot keeps testing it.
    pub fn disk_work(&self) -> u64 {
        let probes = if self.role == Role::Depot { self.disk.nameless_syncs() } else { 0 };
        self.disk.operations() - 2 * probes
    }

    fn has_lost_power(&self) -> bool {
        self.disk.free_bytes(Path::new(DIR)).is_err()
    }

    /// Whether a planned fault of the disk explains the error.
    pub fn excuses(&self, error: &Error) -> bool {
        self.is_ailing && error.kind() == ErrorKind::Disk
    }
}

impl World {
    /// What a new process on the machine sees.
    pub fn new_process(&mut self, index: usize) -> Environment {
        let (started, machine) = (self.started, &mut self.machines[index]);
        let (disk, error) = (machine.disk.process(), machine.clock_error.clone());
        machine.processes.push(disk.clone());
        // Off its runtime, as on a thread that seals a commit, the time would be the real one.
        let runtime = tokio::runtime::Handle::current();
        let uptime = Arc::new(move || {
            let _inside = runtime.enter();
            started.elapsed().as_secs()
        });
        let elapsed = uptime.clone();
        let clock = move || (EPOCH + elapsed() as i64 + error.load(Relaxed)).max(0) as u64;
        let random = Mutex::new(self.random.clone().fork(self.random.bits()));
        let random = move || std::array::from_fn(|_| random.lock().bits() as u8);
        Environment { disk: Arc::new(disk), clock: Arc::new(clock), uptime, random: Arc::new(random) }
    }

    /// Opens the replica in a new process.
    pub fn open(&mut self, index: usize) -> larchdb::Result<Replica> {
        Replica::open_in(self.new_process(index), Path::new(DIR))
    }

    pub fn boot(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        if machine.is_on || (machine.has_left && !self.has_faults) {
            return;
        }
        machine.is_on = true;
        trace::speak_as(&machine.name);
        trace::note("machine: starts", "");
        self.maybe_plan_disk_fault(index);
        let opened = self.open(index);
        let is_unfinished = |error: &Error| error.kind() == ErrorKind::NotFound;
        if !self.machines[index].is_member && opened.as_ref().is_err_and(is_unfinished) {
            return self.start_clone(index);
        }
        let started = opened.and_then(|replica| self.start_replica(index, replica));
        let has_started = self.judge(index, started.map_err(Problem::from)).is_some();
        self.end_turn(index, "recovering");
        if has_started {
            self.verify(index);
            let machine = &self.machines[index];
            if machine.role == Role::Depot {
                self.depot_starts.push(((index, machine.lost_disks), machine.known.commits.clone()));
            }
        } else if self.machines[index].is_on {
            self.kill(index);
        }
    }

    pub fn start_replica(&mut self, index: usize, replica: Replica) -> larchdb::Result<()> {
        let machine = &mut self.machines[index];
        (machine.is_member, machine.invitation, machine.replica) = (true, None, Some(replica.clone()));
        machine.known.last_read.clear();
        machine.key = replica.key();
        machine.all_keys.insert(machine.key);
        if machine.serves {
            self.serve(index, &replica)?;
        }
        if self.plan.faults.contains(&Fault::PausedLinks) && replica.link_settings()?.is_paused {
            self.resume_later(index);
        }
        self.audit(index);
        Ok(())
    }

    /// Ends the machine's processes. It starts again after a while.
    pub fn kill(&mut self, index: usize) {
        self.stop(index, Break::Reset);
        let delay = self.some_time(8000);
        self.after(delay, move |world| world.boot(index));
    }

    pub fn cut_power(&mut self, index: usize) {
        self.machines[index].disk.crash(self.random.bits());
        self.stop(index, Break::Silence);
        self.kill(index);
    }

    pub fn stop(&mut self, index: usize, how: Break) {
        let machine = &mut self.machines[index];
        machine.processes.drain(..).for_each(|process| process.kill());
        machine.tasks.drain(..).for_each(|task| task.abort());
        (machine.is_on, machine.replica, machine.node) = (false, None, None);
        (machine.syncing_since, machine.failing_operation, machine.is_rekeying) = (None, None, false);
        machine.paused_until = Instant::now();
        self.connections_of(index).for_each(|connection| connection.wire.cut(how));
    }

    /// Notices what the machine's code has just done to its disk, or its disk to it.
    pub fn end_turn(&mut self, index: usize, activity: &str) {
        let machine = &mut self.machines[index];
        if machine.failing_operation.take_if(|at| machine.disk.operations() > *at).is_some() {
            trace::note(&format!("fault: a write or fsync fails while {activity}"), "");
        }
        if machine.is_ailing && machine.has_lost_power() {
            trace::note(&format!("fault: power is lost while {activity}"), "");
            self.cut_power(index);
        } else if machine.audited_syncs != machine.lasting_syncs() {
            self.audit(index);
        }
    }

    /// False if the replica could not be read.
    pub fn audit(&mut self, index: usize) -> bool {
        let machine = &mut self.machines[index];
        let Some(replica) = machine.replica.clone().filter(|_| !machine.has_lost_power()) else {
            return false;
        };
        // A failed audit may have recorded half of what it read, so it works on a copy if it can fail.
        let before = machine.is_ailing.then(|| machine.known.clone());
        machine.audited_syncs = machine.lasting_syncs();
        let earlier = machine.known.commits.clone();
        let audited = revoked_keys(&replica).and_then(|revoked| {
            if self.among_devices.is_some() {
                return self.audit_among_devices(index, &replica);
            }
            let has_moved = self.machines[index].known.audit(&replica, index, &mut self.history)?;
            self.audit_copies(index, &replica)?;
            self.audit_revoked(index, revoked, &earlier).map(|()| has_moved)
        });
        let has_moved = self.judge(index, audited);
        match (has_moved, before) {
            (Some(true), _) => self.progressed = Instant::now(),
            (None, Some(before)) => self.machines[index].known = before,
            _ => {}
        }
        has_moved.is_some()
    }

    pub fn verify(&mut self, index: usize) {
        let machine = &self.machines[index];
        if let Some(replica) = &machine.replica {
            trace::note("check: a replica is verified", "");
            self.judge(index, machine.known.verify(replica));
        }
    }

    /// Records a problem as the run's failure, unless the machine's disk excuses it.
    pub fn judge<T>(&self, index: usize, checked: Checked<T>) -> Option<T> {
        let machine = &self.machines[index];
        let (check, detail) = match checked {
            Ok(value) => return Some(value),
            Err(_) if machine.has_lost_power() => return None,
            Err(Problem::Unreadable(error)) if machine.excuses(&error) => {
                let is_full = error.to_string().contains("full");
                trace::note(if is_full { "error: the disk is full" } else { "error: the disk fails" }, error);
                return None;
            }
            Err(Problem::Unreadable(error)) => {
                (Check::HeadsAreWhole, format!("{error} ({:?})", error.kind()))
            }
            Err(Problem::Broken(Violation { check, detail })) => (check, detail),
        };
        trace::violate(Violation { check, detail: format!("{}: {detail}", machine.name) });
        None
    }
}
