//! Everything that goes wrong.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larch_model::undo_all_merges;
use larch_store::{Disk, MemoryDisk};
use larchdb::{Edit, Environment, Goal, Replica, Role};
use tokio::time::Instant;

use crate::audit::Known;
use crate::links::Connection;
use crate::machine::{DIR, EPOCH, Machine};
use crate::sick_disks::Sickness;
use crate::trace;
use crate::violation::Problem;
use crate::wire::Break;
use crate::world::World;

const HOUR: i64 = 3600;
const YEAR: i64 = 365 * 24 * HOUR;
/// A depot whose clock is wrong by more than a certificate's lifetime shuts everyone out, as it should.
const DEPOT_CLOCK_ERRORS: [i64; 6] = [0, -7 * HOUR, 7 * HOUR, 100 * 24 * HOUR, -2 * YEAR, 2 * YEAR];
const VAN_CLOCK_ERRORS: [i64; 6] = [0, -7 * HOUR, 7 * HOUR, 100 * 24 * HOUR, -EPOCH, 70 * YEAR];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Cut,
    Alter,
    Split,
    Pause,
    PausedLinks,
    Slow,
    Kill,
    Power,
    FailedWrite,
    FullDisk,
    Clock,
    RestoreVan,
    RestoreDepot,
    Twin,
    EmptyDisk,
    Revoke,
    Retire,
    Rekey,
    Feud,
    LoseHead,
    HastyWriteOff,
    SickDisk,
    DepotsApart,
}

impl World {
    pub fn inflict(&mut self, fault: Fault) -> Option<()> {
        let index = match fault {
            Fault::RestoreVan => self.any(|it| it.role == Role::Van && it.is_member)?,
            Fault::RestoreDepot => self.any(|it| it.role == Role::Depot && it.is_member)?,
            _ => self.any(|it| it.is_on)?,
        };
        trace::speak_as(&self.machines[index].name);
        match fault {
            Fault::Cut => {
                let wires: Vec<_> = self.connections_of(index).map(|it| it.wire.clone()).collect();
                self.choose(wires)?.cut_after(Some(self.some_cut()));
            }
            Fault::Alter => {
                for Connection { ends, wire } in &self.connections {
                    let side =
                        ends.iter().position(|&end| end == index && self.machines[end].role == Role::Van);
                    side.inspect(|&side| wire.alter(side, Some(self.random.clone())));
                }
            }
            Fault::Split => {
                let duration = self.some_time(60_000);
                self.machines.iter_mut().for_each(|machine| machine.side = self.random.below(2) == 0);
                self.split(duration);
            }
            Fault::Pause => {
                let duration = self.some_time(30_000);
                self.pause(index, duration);
            }
            Fault::PausedLinks => self.pause_links(index)?,
            Fault::Slow => {
                let duration = self.some_time(120_000);
                self.slow_down(index, duration);
            }
            Fault::Kill => {
                trace::note("fault: processes are killed", "");
                self.kill(index);
            }
            Fault::Power if self.one_in(4) => {
                trace::note("fault: power is lost while idle", "");
                self.cut_power(index);
            }
            Fault::Power | Fault::FailedWrite => self.plan_disk_fault(index, fault, 60),
            Fault::FullDisk => self.fill_disk(index),
            Fault::Clock => {
                let is_depot = self.machines[index].role == Role::Depot;
                let error = self.random.pick(if is_depot { &DEPOT_CLOCK_ERRORS } else { &VAN_CLOCK_ERRORS });
                trace::note("fault: a clock jumps", error);
                self.machines[index].clock_error.store(error, Relaxed);
            }
            Fault::RestoreVan => self.restore(index),
            Fault::RestoreDepot => {
                if self.plan.follows_copies {
                    self.collect_on_every_van();
                }
                self.restore(index);
                // What the vans last heard is now wrong, so this is when a wait is most likely to be.
                for van in self.all(|it| it.role == Role::Van && it.serves && it.is_running()) {
                    self.one_in(2).then(|| self.start_wait(van, Goal::Delivered));
                }
            }
            Fault::EmptyDisk if self.can_spare(index) && !self.machines[index].has_left => {
                let role = self.machines[index].role;
                trace::note(&format!("fault: a {role} gets an empty disk"), "");
                self.has_lost_a_depot |= role == Role::Depot;
                self.empty_disk(index);
            }
            Fault::EmptyDisk => {}
            Fault::HastyWriteOff => {
                for depot in self.all(|it| it.role == Role::Depot && it.is_running()) {
                    let written_off =
                        self.write_off(depot, "fault: commits are written off in haste", |_| true);
                    self.judge(depot, written_off);
                }
            }
            Fault::Revoke => self.revoke(Role::Van)?,
            Fault::Retire => self.revoke(Role::Depot)?,
            Fault::Twin => self.start_twin()?,
            Fault::Rekey => self.rekey()?,
            Fault::Feud => self.feud()?,
            Fault::SickDisk => {
                let (sickness, duration) = (self.random.pick(&Sickness::ALL), self.some_time(300_000));
                self.sicken(index, sickness, duration);
            }
            Fault::DepotsApart => {
                let duration = self.some_time(300_000);
                self.part_depots(duration);
            }
            Fault::LoseHead => self.lose_head(index)?,
        }
        Some(())
    }

    pub fn pause(&mut self, index: usize, duration: Duration) {
        let until = Instant::now() + duration;
        trace::note("fault: a machine pauses", format_args!("{duration:?}"));
        self.machines[index].paused_until = until;
        self.connections_of(index).for_each(|connection| connection.wire.hold_until(until));
    }

    /// Every blocking job on the machine takes seconds, while its links stay lively.
    pub fn slow_down(&mut self, index: usize, duration: Duration) {
        trace::note("fault: a machine is slow", format_args!("{duration:?}"));
        self.machines[index].slow_until = Instant::now() + duration;
    }

    fn is_due(&mut self, fault: Fault, one_in: u64) -> bool {
        self.has_faults && self.plan.faults.contains(&fault) && self.one_in(one_in)
    }

    /// Now and then, aims a fault at what the machine is about to do.
    pub fn maybe_plan_disk_fault(&mut self, index: usize) {
        for fault in [Fault::Power, Fault::FailedWrite] {
            if self.is_due(fault, 10) {
                self.plan_disk_fault(index, fault, 24);
            }
        }
    }

    pub fn maybe_plan_link_fault(&mut self, connection: &Connection) {
        if self.is_due(Fault::Cut, 4) {
            connection.wire.cut_after(Some(self.some_cut()));
        }
        for (side, &end) in connection.ends.iter().enumerate() {
            if self.machines[end].role == Role::Van
                && self.machines[end].is_member
                && self.is_due(Fault::Alter, 6)
            {
                connection.wire.alter(side, Some(self.random.clone()));
            }
        }
    }

    fn some_cut(&mut self) -> (usize, Break) {
        let most = self.random.pick(&[500, 3000, 3000, 30_000]);
        (self.random.below(most) as usize, self.random.pick(&[Break::Reset, Break::Reset, Break::Silence]))
    }

    pub fn plan_disk_fault(&mut self, index: usize, fault: Fault, most: u64) {
        let most = self.random.pick(&[3, most / 3, most]);
        let (count, machine) = (self.random.below(most), &mut self.machines[index]);
        machine.is_ailing = true;
        if fault == Fault::Power {
            machine.disk.power_off_after(count);
        } else {
            machine.failing_operation = Some(machine.disk.operations() + count);
            machine.disk.fail_after(count);
        }
    }

    fn fill_disk(&mut self, index: usize) {
        let (room, machine) = (self.random.pick(&[0, 0, 300, 5000]), &mut self.machines[index]);
        trace::note("fault: a disk fills", room);
        machine.known.copies.has_lacked_room = true;
        machine.is_ailing = true;
        let disk = machine.disk.clone();
        disk.set_capacity(Some(disk.used_bytes() + room));
        let duration = self.some_time(40_000);
        self.after(duration, move |_| disk.set_capacity(None));
        // The log has room in hand, which small saves would take a long time to use up.
        if self.one_in(3)
            && self.among_devices.is_none()
            && let Some(replica) = self.machines[index].replica.clone()
        {
            let value = Vec::from_iter((0..10_000).flat_map(|_| self.random.bits().to_le_bytes()));
            let saved = self.save(index, replica.default_branch(), vec![Edit::put("filler", value)]);
            self.judge(index, saved.map_err(Problem::from));
            self.end_turn(index, "saving");
        }
    }

    /// Parts the machines by their sides.
    pub fn split(&mut self, duration: Duration) {
        self.split_until = Instant::now() + duration;
        let apart: Vec<_> = self.machines.iter().filter(|it| it.side).map(|it| &it.name).collect();
        trace::note(
            "fault: the network splits",
            format_args!("{apart:?} {:?}", self.split_until - Instant::now()),
        );
        for Connection { ends: [near, far], wire } in &self.connections {
            if self.machines[*near].side != self.machines[*far].side {
                wire.hold_until(self.split_until);
            }
        }
    }

    /// Cuts every depot off from the others. Vans still reach them all.
    pub fn part_depots(&mut self, duration: Duration) {
        trace::note("fault: the depots are cut off from each other", format_args!("{duration:?}"));
        self.depots_apart_until = Instant::now() + duration;
        let is_between_depots =
            |it: &&Connection| it.ends.iter().all(|&end| self.machines[end].role == Role::Depot);
        self.connections.iter().filter(is_between_depots).for_each(|it| it.wire.cut(Break::Silence));
    }

    pub fn are_depots_apart(&self) -> bool {
        Instant::now() < self.depots_apart_until
    }

    /// Runs the `backup` command, and sets aside a disk that has the backup in the replica's place.
    pub fn take_backup(&mut self, index: usize) -> Option<()> {
        let replica = self.machines[index].replica.clone().filter(|_| self.audit(index))?;
        (!self.machines[index].known.lacks_history).then_some(())?;
        trace::speak_as(&self.machines[index].name);
        trace::note("machine: takes a backup", "");
        let dir = PathBuf::from(format!("/backup-{}", self.machines[index].disk.operations()));
        let taken = replica.back_up(&dir).map(drop);
        let is_sound = self.judge(index, taken.map_err(Problem::from)).is_some() && self.audit(index);
        if is_sound && let Ok(disk) = put_in_place(&self.machines[index].disk, &dir) {
            let known = self.known_of_copy(index, &self.machines[index].disk.clone());
            self.machines[index].backup = Some((disk, Known { is_unused_copy: true, ..known }));
        }
        self.end_turn(index, "backing up");
        Some(())
    }

    /// Starts a second machine from a copy of a van's files, while the first works on.
    fn start_twin(&mut self) -> Option<()> {
        let original = self.any(|it| it.role == Role::Van && it.is_member)?;
        if self.machines[original].backup.is_none() {
            self.back_up(original);
        }
        let machine = &self.machines[original];
        let (copy, known) =
            machine.backup.clone().filter(|_| self.all(|it| it.name == machine.name).len() == 1)?;
        let mut twin = Machine::new(machine.name.clone(), Role::Van, machine.serves, machine.is_remote);
        (twin.disk, twin.known) = (copy.raw_copy(), Known { is_copy: true, ..known });
        twin.known.notice_copy(&twin.name);
        (twin.key, twin.all_keys) = (machine.key, machine.all_keys.clone());
        trace::note("fault: a copy of a van runs beside it", &twin.name);
        self.machines.push(twin);
        self.boot(self.machines.len() - 1);
        Some(())
    }

    /// Copies the disk as a power loss would leave it.
    pub fn back_up(&mut self, index: usize) {
        if !self.audit(index) {
            return;
        }
        let machine = &mut self.machines[index];
        let copy = machine.disk.copy();
        copy.crash(self.random.bits());
        copy.set_capacity(None);
        trace::speak_as(&machine.name);
        trace::note("machine: is backed up", "");
        let known = self.known_of_copy(index, &copy);
        self.machines[index].backup = Some((copy, known));
    }

    /// What goes with a copy of the machine's `disk`.
    fn known_of_copy(&mut self, index: usize, disk: &MemoryDisk) -> Known {
        let trial = disk.copy();
        trial.set_capacity(None);
        let environment = Environment { disk: Arc::new(trial), ..self.new_process(index) };
        let undoable = Replica::open_in(environment, Path::new(DIR)).and_then(|it| undo_all_merges(&it));
        let undoable = self.judge(index, undoable.map_err(Problem::from)).unwrap_or_default();
        Known { undoable, ..self.machines[index].known.clone() }
    }

    pub fn restore(&mut self, index: usize) {
        let is_image = self.one_in(2);
        self.restore_as(index, is_image);
    }

    /// An image of the whole disk looks like the original to the replica, and copied files do not.
    pub fn restore_as(&mut self, index: usize, is_image: bool) {
        let Some((copy, mut known)) = self.machines[index].backup.clone() else { return self.back_up(index) };
        let role = self.machines[index].role;
        trace::note(&format!("fault: a {role} is restored from a copy"), "");
        self.has_lost_a_depot |= role == Role::Depot;
        self.machines[index].lost_disks += 1;
        self.kill(index);
        let can_tell = !is_image || known.is_unused_copy;
        let machine = &mut self.machines[index];
        if can_tell {
            known.notice_copy(&machine.name);
        }
        machine.disk = if can_tell { copy.raw_copy() } else { copy.copy() };
        let is_unconfirmed = role == Role::Depot && can_tell || known.is_unconfirmed;
        machine.known = Known { is_copy: true, is_unconfirmed, ..known };
        self.confirm_members_later(index);
    }

    /// Ends every fault but wrong clocks. Links that are up stay up, with whatever state they are in.
    pub fn heal(&mut self) {
        trace::speak_as("");
        trace::note("phase: the faults end", "");
        (self.has_faults, self.depots_apart_until) = (false, Instant::now());
        for Connection { wire, .. } in &self.connections {
            wire.cut_after(None);
            (0..2).for_each(|side| wire.alter(side, None));
            if wire.is_altered() {
                wire.cut(Break::Reset);
            }
        }
        for index in 0..self.machines.len() {
            self.end_turn(index, "syncing");
            let machine = &mut self.machines[index];
            machine.disk.set_capacity(None);
            // The end of any process makes the disk forget the faults that were planned.
            machine.disk.process().kill();
            (machine.failing_operation, machine.sick_disk) = (None, None);
            machine.slow_until = Instant::now();
            if machine.has_left {
                self.stop(index, Break::Reset);
            }
        }
    }
}

/// A copy of `disk` on which the files of `backup` are the replica's.
fn put_in_place(disk: &MemoryDisk, backup: &Path) -> io::Result<MemoryDisk> {
    let disk = disk.copy();
    disk.set_capacity(None);
    let (kept, gone): (Vec<_>, Vec<_>) = disk.files().into_iter().partition(|file| file.starts_with(backup));
    gone.iter().try_for_each(|file| disk.remove(file))?;
    for file in kept {
        disk.rename(&file, &Path::new(DIR).join(file.strip_prefix(backup).unwrap_or(&file)))?;
    }
    [Path::new(DIR), &Path::new(DIR).join("segments")].into_iter().try_for_each(|dir| disk.sync_dir(dir))?;
    Ok(disk)
}
