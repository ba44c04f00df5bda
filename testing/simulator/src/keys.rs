//! Keys that are replaced, depots that revoke each other, and the operator who sorts that out.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use larch_trust::{PublicKey, SecretKey};
use larchdb::sync::rekey_over;
use larchdb::{Error, Invitation, RecoveryKey, Replica, Role};
use tokio::time::sleep;

use crate::machine::Machine;
use crate::revoked::revoked_keys;
use crate::violation::{Checked, Problem};
use crate::wire::Break;
use crate::world::{Shared, World};
use crate::{Check, trace};

/// How often a crew runs `rekey` before it gives up, and goes on with whichever key it has.
const REKEY_ATTEMPTS: u32 = 5;

impl World {
    /// Made before anyone joins, so that all inherit it.
    pub fn make_recovery_key(&mut self) {
        let Some(founder) = self.machines[0].replica.clone() else { return };
        let key = RecoveryKey::new(founder.fleet(), std::array::from_fn(|_| self.random.bits() as u8));
        self.judge(0, founder.trust_recovery_key(key.public(), false).map_err(Problem::from));
        self.recovery_key = Some(key);
    }

    /// Any member takes a new key. A stolen depot does it to escape its revocation.
    pub fn rekey(&mut self) -> Option<()> {
        let index = self.any(|it| it.is_running() && (it.role == Role::Depot || !it.has_left))?;
        let machine = &self.machines[index];
        if machine.role == Role::Depot && (machine.has_left || self.one_in(2)) {
            self.rekey_alone(index)
        } else {
            let depot = self.any_working_depot().filter(|&depot| depot != index)?;
            self.rekey_from(index, depot)
        }
    }

    /// Stops the machine's processes, and opens its replica for the command.
    fn begin_rekey(&mut self, index: usize) -> Option<Replica> {
        trace::speak_as(&self.machines[index].name);
        self.audit(index);
        self.stop(index, Break::Reset);
        let machine = &mut self.machines[index];
        machine.is_on = true;
        // A backup holds the old key. The manual asks for a new one, but a van's crew may forget.
        machine.backup.take_if(|_| machine.role == Role::Depot);
        self.has_changed_keys = true;
        self.maybe_plan_disk_fault(index);
        let opened = self.open(index);
        self.judge(index, opened.map_err(Problem::from)).or_else(|| self.end_rekey(index).and(None))
    }

    fn end_rekey(&mut self, index: usize) -> Option<()> {
        self.end_turn(index, "replacing a key");
        self.machines[index].is_on.then(|| self.kill(index))
    }

    pub fn rekey_alone(&mut self, index: usize) -> Option<()> {
        let replica = self.begin_rekey(index)?;
        match replica.rekey() {
            Ok(_) => trace::note("rekey: a depot does it alone", ""),
            Err(Error::Refused(refusal)) => trace::note("rekey: is refused", refusal),
            Err(error) => _ = self.judge::<()>(index, Err(error.into())),
        }
        self.end_rekey(index)
    }

    pub fn rekey_from(&mut self, index: usize, depot: usize) -> Option<()> {
        let Machine { name, role, .. } = &self.machines[index];
        let invited = self.machines[depot].replica.as_ref()?.invite_keeping_old_key(name, *role);
        let invitation = self.judge(depot, invited.map_err(Problem::from));
        self.end_turn(depot, "inviting");
        let (invitation, replica) = (invitation?, self.begin_rekey(index)?);
        // The exchange that ends the command moves branches, so the audits go on.
        self.machines[index].replica = Some(replica.clone());
        self.machines[index].is_rekeying = true;
        let world = self.shared();
        self.spawn_on(index, async move {
            for _ in 0..REKEY_ATTEMPTS {
                let Err(error) = redeem(&world, index, depot, &replica, &invitation).await else {
                    trace::note("rekey: succeeds by invitation", "");
                    break;
                };
                trace::note("rekey: fails", error);
                sleep(Duration::from_secs(1)).await;
            }
            world.borrow_mut().end_rekey(index);
        });
        Some(())
    }

    /// A depot is stolen. It and an honest one revoke each other, and the thief may first revoke a third member.
    pub fn feud(&mut self) -> Option<()> {
        let (honest, thief) = self.revoker_and_revoked(Role::Depot)?;
        let third = self.any(|it| it.is_member && !it.has_left).filter(|it| ![honest, thief].contains(it));
        let victims = match self.random.below(3) {
            0 => vec![honest],
            1 => Vec::from_iter(third),
            _ => third.into_iter().chain([honest]).collect(),
        };
        self.strike(thief, &victims)?;
        self.revoke_at(honest, thief)?;
        if self.one_in(2) {
            let delay = self.some_time(30_000);
            self.after(delay, move |world| _ = world.recover_at(honest));
        }
        Some(())
    }

    /// The thief revokes members that the operator wants to keep.
    pub fn strike(&mut self, thief: usize, victims: &[usize]) -> Option<()> {
        let replica = self.machines[thief].replica.clone()?;
        trace::speak_as(replica.name());
        (self.has_changed_keys, self.owes_ruling) = (true, true);
        for &victim in victims {
            let Machine { name, role, key, .. } = &self.machines[victim];
            trace::note(&format!("fault: a thief revokes a {role}"), name);
            match replica.revoke(&key.to_string()) {
                Err(Error::NotFound { .. }) => {}
                revoked => _ = self.judge(thief, revoked.map_err(Problem::from)),
            }
            self.struck.insert(*key);
        }
        self.end_turn(thief, "revoking");
        Some(())
    }

    /// The manual's steps: revoke all that are stolen, and rule that the others are in.
    pub fn recover_at(&mut self, depot: usize) -> Option<()> {
        let machine = &self.machines[depot];
        let replica = machine.replica.clone().filter(|_| machine.is_running() && !machine.has_left)?;
        trace::speak_as(replica.name());
        self.maybe_plan_disk_fault(depot);
        let ruled = self.rule(&replica);
        let ruled = self.judge(depot, ruled);
        self.end_turn(depot, "recovering a fleet");
        ruled
    }

    fn rule(&mut self, depot: &Replica) -> Checked {
        let members = depot.members()?;
        let knows = |it: &&Machine| members.iter().any(|member| member.name == it.name);
        for stolen in self.machines.iter().filter(|it| it.has_left).filter(knows) {
            depot.revoke(&stolen.name)?;
        }
        let kept = self.machines.iter().filter(|it| !it.has_left && self.struck.contains(&it.key));
        let kept = kept.map(|it| it.key.to_string());
        let kept = kept.filter(|key| members.iter().any(|member| member.key == *key)).collect_vec();
        let Some(key) = &self.recovery_key else { return Ok(()) };
        let recovered = depot.recover(key, &kept.iter().map(String::as_str).collect_vec());
        // A restored depot can be shut out by a later key of its own. The operator then rules at another.
        let by_itself = format!("{} revoked this depot", depot.name());
        if recovered
            .as_ref()
            .is_err_and(|error| self.has_lost_a_depot && error.to_string().starts_with(&by_itself))
        {
            trace::note("operator: is refused a ruling at a depot whose key is old", "");
            return Ok(());
        }
        // A ruling whose write failed may yet take effect, and then nothing is known of it.
        let out = recovered.as_ref().ok().and_then(|_| revoked_keys(depot).ok());
        self.rulings.push(out.clone().unwrap_or_default());
        trace::note("operator: rules with the recovery key", format_args!("{:?}", recovered?));
        self.owes_ruling = false;
        let shut_out = depot.membership()?.shut_out;
        Check::Converges.require(shut_out.is_none(), || format!("after its ruling it says {shut_out:?}"))?;
        let is_in = |it: &&Machine| {
            members.iter().any(|member| member.key == it.key.to_string())
                && out.as_ref().is_some_and(|out| !out.contains(&it.key))
        };
        let stolen = self.machines.iter().filter(|it| it.has_left).find(is_in).map(|it| &it.name);
        Check::RevokedStayOut.require(stolen.is_none(), || format!("its ruling lets in {stolen:?}"))
    }

    /// The manual's last step in restoring a depot on a new disk, which the operator takes once the machine is up.
    pub fn confirm_members_later(&mut self, depot: usize) {
        let Machine { known, has_left, .. } = &self.machines[depot];
        if !known.is_unconfirmed || *has_left {
            return;
        }
        let delay = self.some_time(4000);
        self.after(delay, move |world| {
            world.confirm_members(depot);
            world.confirm_members_later(depot);
        });
    }

    fn confirm_members(&mut self, depot: usize) -> Option<()> {
        let machine = &self.machines[depot];
        let replica =
            machine.replica.clone().filter(|_| machine.is_running() && machine.known.is_unconfirmed)?;
        trace::note("operator: confirms the members of a restored depot", replica.name());
        let confirmed = self.judge(depot, replica.confirm_members().map_err(Problem::from));
        self.machines[depot].known.is_unconfirmed = confirmed.is_none();
        self.end_turn(depot, "confirming members");
        confirmed
    }

    /// Lets back in the members that should not be out. The operator rules once after a theft, and beyond that acts
    /// only on what a replica says of itself.
    pub fn let_back_in(&mut self) -> Option<()> {
        let depot = self.any_working_depot()?;
        if self.owes_ruling {
            return self.recover_at(depot);
        }
        let has_dispute =
            |it: &Machine| it.node.iter().any(|node| node.health().is_ok_and(|it| it.has_dispute));
        let is_shut_out =
            |it: &Machine| it.replica.iter().any(|it| it.membership().is_ok_and(|it| it.shut_out.is_some()));
        let index = self.any(|it| !it.has_left && it.is_running() && (has_dispute(it) || is_shut_out(it)))?;
        if has_dispute(&self.machines[index]) {
            return self.recover_at(index);
        }
        let is_struck = self.struck.contains(&self.machines[index].key);
        let out: BTreeSet<PublicKey> = revoked_keys(self.machines[depot].replica.as_ref()?).ok()?;
        // A depot cannot invite itself, even if it has replaced the key that a thief struck.
        if depot == index || (is_struck && (self.machines[index].role == Role::Depot || self.one_in(2))) {
            self.recover_at(depot)
        } else if !out.contains(&self.machines[depot].key) {
            trace::note("operator: gives a new key to a member that is shut out", &self.machines[index].name);
            self.rekey_from(index, depot)
        } else {
            None
        }
    }
}

async fn redeem(
    world: &Shared,
    index: usize,
    depot: usize,
    replica: &Replica,
    invitation: &Invitation,
) -> larchdb::Result<Replica> {
    let connect = async |key: SecretKey| {
        let world = &mut *world.borrow_mut();
        world.machines[index].all_keys.insert(key.public());
        let link = world.dial(index, key.public(), depot);
        link.ok_or_else(|| Error::Peer("the depot is out of reach".into()))
    };
    rekey_over(replica, invitation, connect).await
}
