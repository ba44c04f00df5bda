//! Founding the fleet, and machines that join it or leave it.

use std::path::Path;
use std::time::Duration;

use larch_store::MemoryDisk;
use larch_trust::SecretKey;
use larchdb::sync::{CloneOptions, clone_first_over, clone_only_over, clone_over};
use larchdb::{Error, Invitation, Refusal, Replica, Role};
use tokio::time::sleep;

use crate::audit::Known;
use crate::faults::Fault;
use crate::links::observer;
use crate::machine::{DIR, Machine};
use crate::trace;
use crate::violation::Problem;
use crate::wire::Break;
use crate::world::{Shared, World};

impl World {
    pub fn found(&mut self) {
        let index = self.add_machine(Role::Depot);
        self.machines[index].is_on = true;
        let founded = Replica::init_in(self.new_process(index), Path::new(DIR), &self.machines[index].name);
        let started = founded.and_then(|replica| self.start_replica(index, replica));
        self.judge(index, started.map_err(Problem::from));
    }

    pub fn enlist(&mut self, role: Role) {
        let index = self.add_machine(role);
        self.boot(index);
    }

    fn add_machine(&mut self, role: Role) -> usize {
        let serves = role == Role::Depot || self.random.below(4) < self.plan.serving_vans_in_four;
        let name = format!("{role}-{}", self.all(|it| it.role == role).len() + 1);
        let is_remote = role == Role::Van && self.random.below(3) < self.plan.remote_vans_in_three;
        let machine = Machine::new(name, role, serves, is_remote);
        self.machines.push(machine);
        self.machines.len() - 1
    }

    pub fn start_clone(&mut self, index: usize) {
        let world = self.shared();
        self.spawn_on(index, async move {
            loop {
                let invitation = world.borrow_mut().invitation_for(index);
                if let Some((depot, invitation)) = invitation {
                    match clone(&world, index, depot, &invitation).await {
                        Ok(()) => return trace::note("clone: succeeds", ""),
                        Err(error) => world.borrow_mut().clone_failed(index, depot, &error),
                    }
                }
                sleep(Duration::from_secs(1)).await;
            }
        });
    }

    fn invitation_for(&mut self, index: usize) -> Option<(usize, Invitation)> {
        if self.machines[index].invitation.is_none() {
            let depot = self.any_working_depot()?;
            let (Machine { name, role, device, .. }, issuer) =
                (&self.machines[index], self.machines[depot].replica.as_ref()?);
            let is_known = issuer.members().ok()?.iter().any(|it| it.name == *name);
            let invited = match device.as_ref().filter(|it| it.access.only.is_some()) {
                _ if is_known => issuer.invite_keeping_old_key(name, *role),
                Some(limited) => issuer.invite_limited(name, &limited.access),
                None => issuer.invite(name, *role),
            };
            let invitation = self.judge(depot, invited.map_err(Problem::from));
            self.end_turn(depot, "inviting");
            self.machines[index].invitation = invitation.map(|invitation| (depot, invitation));
        }
        self.machines[index].invitation.clone()
    }

    /// An invitation dies with its depot's disk or lapses by its clock, and then the operator starts again.
    fn clone_failed(&mut self, index: usize, depot: usize, error: &Error) {
        trace::note("clone: fails", error);
        let may_strike = |fault| self.plan.faults.contains(&fault);
        let is_void = match error {
            Error::Refused(_) if self.has_lost_a_depot || self.has_changed_keys => true,
            // The depot may hear only after inviting that the machine's earlier disk had joined.
            Error::Refused(Refusal::InvitationLapsed) => {
                may_strike(Fault::Clock) || may_strike(Fault::EmptyDisk)
            }
            Error::Refused(Refusal::InvitationUnknown) => may_strike(Fault::Clock),
            _ => false,
        };
        if is_void || !self.machines[depot].is_member {
            self.empty_disk(index);
        } else if self.machines[index].is_ailing {
            // The clone may have finished after all, which starting the machine finds out.
            self.end_turn(index, "cloning");
            if self.machines[index].is_on {
                self.kill(index);
            }
        }
    }

    /// The machine gets a new disk, and joins again under its old name.
    pub fn empty_disk(&mut self, index: usize) {
        self.stop(index, Break::Silence);
        let machine = &mut self.machines[index];
        (machine.disk, machine.known, machine.backup) = (MemoryDisk::new(), Known::default(), None);
        (machine.is_member, machine.invitation) = (false, None);
        machine.lost_disks += 1;
        self.kill(index);
    }

    /// Whether the fleet would still have a depot without this machine.
    pub fn can_spare(&self, index: usize) -> bool {
        self.all(|it| it.role == Role::Depot && it.is_member && !it.has_left)
            .iter()
            .any(|&depot| depot != index)
    }

    /// Revokes a van or retires a depot.
    pub fn revoke(&mut self, role: Role) -> Option<()> {
        let (depot, index) = self.revoker_and_revoked(role)?;
        self.revoke_at(depot, index)
    }

    /// A working depot, and a member that it knows enough of to revoke.
    pub fn revoker_and_revoked(&mut self, role: Role) -> Option<(usize, usize)> {
        let depot = self.any_working_depot()?;
        let index =
            self.any(|it| it.role == role && it.is_member && !it.has_left).filter(|&it| it != depot)?;
        // Retiring a depot also shuts out those that it admitted in secret, so the operator waits for word of all.
        let members = self.machines[depot].replica.as_ref()?.members().ok()?;
        let is_known = |it: &Machine| {
            it.is_member
                && it.replica.is_some()
                && !it.is_rekeying
                && members.iter().any(|member| member.key == it.key.to_string())
        };
        let is_ready = match role {
            Role::Depot => self.machines.iter().all(is_known),
            Role::Van => is_known(&self.machines[index]),
        };
        is_ready.then_some((depot, index))
    }

    pub fn revoke_at(&mut self, depot: usize, index: usize) -> Option<()> {
        let (replica, role) = (self.machines[depot].replica.clone()?, self.machines[index].role);
        trace::speak_as(&self.machines[depot].name);
        trace::note(&format!("fault: a {role} is revoked"), &self.machines[index].name);
        self.machines[index].has_left = true;
        self.has_lost_a_depot |= role == Role::Depot;
        self.judge(depot, replica.revoke(&self.machines[index].name).map_err(Problem::from));
        self.end_turn(depot, "revoking");
        Some(())
    }
}

async fn clone(world: &Shared, index: usize, depot: usize, invitation: &Invitation) -> larchdb::Result<()> {
    let environment = world.borrow_mut().new_process(index);
    let connect = async |key: SecretKey| {
        let world = &mut *world.borrow_mut();
        world.machines[index].key = key.public();
        world.dial(index, key.public(), depot).ok_or_else(|| Error::Peer("the depot is out of reach".into()))
    };
    let seed = world.borrow_mut().some_seed();
    let options = CloneOptions { observer: Some(observer()), seed: seed.as_ref().map(|it| it.path().into()) };
    let (dir, device) = (Path::new(DIR), world.borrow().machines[index].device.clone());
    let replica = match device {
        None => clone_over(environment, dir, invitation, options, connect).await,
        Some(it) if it.widens => {
            clone_first_over(environment, dir, invitation, &it.first_keys, options, connect).await
        }
        Some(it) => clone_only_over(environment, dir, invitation, &it.first_keys, options, connect).await,
    }?;
    let world = &mut *world.borrow_mut();
    world.start_replica(index, replica).map(|()| world.verify(index))
}
