//! After the faults: the fleet must reach one mainline with all surviving work, and go quiet.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use larchdb::{CommitId, Membership, Replica, Role};
use tokio::time::{Instant, sleep};

use crate::audit::holds;
use crate::machine::Machine;
use crate::violation::{Checked, Problem};
use crate::world::{Shared, World};
use crate::{Check, Violation, trace};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Longer than any wait in the product, or any pause or split that is still running out.
const STALLED_AFTER: Duration = Duration::from_secs(130);
const SETTLED_WITHIN: Duration = Duration::from_secs(900);
/// Longer than the longest pause between a task's retries.
const QUIET_FOR: Duration = Duration::from_secs(21);
const QUIET_ATTEMPTS: u32 = 8;
/// Once all else has settled, second copies have no longer than any other traffic has to go quiet, unless their link is thin.
const COPIES_WITHIN: Duration = QUIET_FOR.saturating_mul(QUIET_ATTEMPTS);
const TAKING_COPIES: &str = "is still taking second copies";
/// More than a link's heartbeats in that time.
const IDLE_BYTES: u64 = 100;
/// A depot tests its disk every two seconds.
const IDLE_PROBES: u64 = QUIET_FOR.as_secs().div_ceil(2);
/// An operator who knows that a disk was lost looks for its effects this soon.
const OPERATOR_AFTER: Duration = Duration::from_secs(10);

pub async fn settle(world: &Shared) {
    let (healed, mut owed) = (Instant::now(), BTreeSet::new());
    // A save whose fsync failed may take effect with the next write, which can be well into the quiet.
    while !trace::has_failed() {
        converge(world, healed, &mut owed).await;
        go_quiet(world, &mut owed).await;
        if world.borrow_mut().look(&mut owed).is_none() {
            return world.borrow_mut().check_end(&owed);
        }
    }
}

async fn converge(world: &Shared, healed: Instant, owed: &mut BTreeSet<CommitId>) {
    world.borrow_mut().progressed = Instant::now();
    let mut only_copies_since = Instant::now();
    while let Some(unsettled) = { world.borrow_mut().look(owed) } {
        if trace::has_failed() {
            return;
        }
        let [stalled_after, settled_within] =
            [STALLED_AFTER, SETTLED_WITHIN].map(|limit| world.borrow().plan.allowing_for_links(limit));
        if !unsettled.ends_with(TAKING_COPIES) {
            only_copies_since = Instant::now();
        }
        let is_late = healed.elapsed() > settled_within || only_copies_since.elapsed() > COPIES_WITHIN;
        if world.borrow().progressed.elapsed() > stalled_after || is_late {
            trace::note("phase: the fleet stalls", world.borrow().describe());
            return trace::violate(Violation { check: Check::Converges, detail: unsettled });
        }
        sleep(LOOK_EVERY).await;
    }
    trace::note("phase: the fleet has settled", "");
}

/// A fleet may turn out to be unsettled again, as when word of a revocation has only now reached its member.
async fn go_quiet(world: &Shared, owed: &mut BTreeSet<CommitId>) {
    while let Some(detail) = stays_busy(world).await {
        let world = &mut *world.borrow_mut();
        let (owed_a_ruling, rulings) = (world.owes_ruling, trace::count("operator: rules"));
        if world.look(owed).is_some() {
            return;
        }
        // Members refuse a thief's victim until the operator rules, so the quiet is counted from then.
        // The victim may have learned that it is shut out only after the fleet seemed settled.
        let has_ruled = owed_a_ruling && !world.owes_ruling || trace::count("operator: rules") > rulings;
        if !has_ruled {
            return trace::violate(Violation { check: Check::GoesQuiet, detail });
        }
    }
}

/// Waits for the fleet to go quiet, and says what it does if it will not.
pub async fn stays_busy(world: &Shared) -> Option<String> {
    let mut detail = String::new();
    for _ in 0..QUIET_ATTEMPTS {
        let (before, carried) = world.borrow().activity();
        let probes = world.borrow().probes();
        sleep(QUIET_FOR).await;
        let world = world.borrow();
        let probes_often = world.probes().iter().zip(probes).any(|(now, then)| *now > then + IDLE_PROBES);
        let (after, carried_since) = world.activity();
        if before == after
            && !probes_often
            && carried_since <= carried + IDLE_BYTES * world.connections.len() as u64
        {
            return None;
        }
        let (events, operations) = (after.0 - before.0, after.1 - before.1);
        let bytes = carried_since.saturating_sub(carried);
        detail =
            format!("the fleet keeps working: {events} events, {operations} disk operations, {bytes} bytes");
    }
    Some(detail)
}

impl World {
    fn survivors(&self) -> impl Iterator<Item = (usize, &Machine, &Replica)> {
        let machines = self.machines.iter().enumerate().filter(|(_, machine)| !machine.has_left);
        machines.filter_map(|(index, machine)| Some((index, machine, machine.replica.as_ref()?)))
    }

    /// Events and disk operations so far, and bytes on the open links.
    fn activity(&self) -> ((u64, u64), u64) {
        let operations = self.machines.iter().map(Machine::disk_work).sum();
        ((trace::count("node: "), operations), self.connections.iter().map(|it| it.wire.carried()).sum())
    }

    fn probes(&self) -> Vec<u64> {
        self.machines.iter().map(|machine| machine.disk.nameless_syncs()).collect()
    }

    /// Whether an operator could find out about a barred commit, and accept it.
    fn is_named_at_a_depot(&self, id: CommitId) -> bool {
        let names_it =
            |replica: &Replica| replica.membership().is_ok_and(|it| it.barred.iter().any(|it| it.id == id));
        self.survivors().any(|(_, machine, replica)| machine.role == Role::Depot && names_it(replica))
    }

    fn is_by_revoked(&self, id: &CommitId) -> bool {
        self.machines.iter().any(|it| it.has_left && it.name == self.history.commits[id].author)
    }

    /// Says what is still unsettled, and helps as far as an operator would. Adds to `owed` the commits that
    /// survivors hold for mainline.
    fn look(&mut self, owed: &mut BTreeSet<CommitId>) -> Option<String> {
        if self.progressed.elapsed() > OPERATOR_AFTER {
            self.let_back_in();
        }
        if let Some(machine) = self.machines.iter().find(|it| !it.has_left && !it.is_running()) {
            return Some(format!("{} is not running", machine.name));
        }
        (0..self.machines.len()).for_each(|index| _ = self.audit(index));
        let (mut unsettled, mut needed, mut taking_copies) = (None, BTreeSet::new(), Vec::new());
        let mainline = self.survivors().next()?.1.known.mainline;
        for (index, machine, replica) in self.survivors() {
            let status = self.judge(index, replica.status().map_err(Problem::from))?;
            let inbox = status.inbox.iter().map(|entry| entry.id);
            let inbox =
                inbox.filter(|id| machine.role == Role::Depot || !self.is_by_revoked(id)).collect_vec();
            let origin = status.branch.origin();
            let is_ahead = origin.commits.iter().any(|id| !self.is_by_revoked(id));
            let Membership { barred, shut_out, .. } =
                self.judge(index, replica.membership().map_err(Problem::from))?;
            let reasons = [
                (shut_out.is_some(), "is shut out"),
                (
                    machine.node.iter().any(|it| it.health().is_ok_and(|it| it.is_unconfirmed)),
                    "holds off its peers",
                ),
                (barred.iter().any(|it| owed.contains(&it.id)), "has barred a commit that it had taken"),
                (
                    barred.iter().any(|it| it.is_here && !self.is_named_at_a_depot(it.id)),
                    "hides a barred commit",
                ),
                (barred.iter().any(|it| self.is_to_be_accepted(it)), "has a barred commit to accept"),
                (status.history_to_come.is_some(), "lacks history"),
                (!inbox.is_empty(), "has commits that are not merged"),
                (machine.known.mainline != mainline, "is on another mainline"),
                (origin.has_saves, "has saves that are not shared"),
                (Some(origin.mainline) != mainline || is_ahead, "has its branch elsewhere"),
                (machine.syncing_since.is_some(), "is still syncing"),
            ];
            if self.is_taking_copies(machine, &status) {
                taking_copies.push((self.has_thin_link(index), machine.name.clone()));
            }
            let reason = reasons.iter().find(|(applies, _)| *applies);
            unsettled = unsettled.or(reason.map(|(_, reason)| format!("{} {reason}", machine.name)));
            needed.extend(barred.iter().filter(|it| self.is_to_be_accepted(it)).map(|it| it.id));
            needed.extend(inbox.iter().chain(machine.known.commits.iter()));
            needed.extend(status.waiting.iter().flat_map(|waiting| &waiting.needs));
        }
        unsettled = unsettled.or_else(|| self.undelivered_file());
        if let Some((is_thin, name)) = taking_copies.into_iter().min() {
            let link = if is_thin { " on a thin link" } else { "" };
            unsettled = unsettled.or(Some(format!("{name} {TAKING_COPIES}{link}")));
        }
        // A revoked member's commit is owed only once it has been merged, since it may yet be barred.
        let is_merged = |id| self.survivors().any(|(_, it, _)| it.known.commits.contains(id));
        owed.extend(needed.iter().filter(|id| !self.is_by_revoked(id) || is_merged(*id)));
        if unsettled.as_ref().is_some_and(|reason| !reason.ends_with("syncing")) {
            self.sync_idle_vans();
            if self.progressed.elapsed() > OPERATOR_AFTER {
                self.accept_barred(&(&needed | owed));
                self.write_off_lost(needed);
                self.decide();
            }
        }
        unsettled
    }

    /// Vans that do not serve sync less and less often while nothing moves.
    fn sync_idle_vans(&mut self) {
        for index in self.all(|it| !it.serves && !it.has_left) {
            if self.one_in(1 + self.progressed.elapsed().as_secs().min(24) / 8)
                && let Some(peer) = self.uplink(index)
            {
                // Bundles must do all that a sync does, so some vans settle by them alone.
                if self.plan.carries_bundles && index % 2 == 0 && self.machines[index].role == Role::Van {
                    self.machines[index].is_told_to_rekey = false;
                    self.exchange_bundles(index, peer);
                    if self.machines[index].is_told_to_rekey {
                        self.sync_to_hear_refusal(index, peer);
                    }
                } else {
                    self.sync(index, peer);
                }
            }
        }
    }

    /// An operator accepts a revoked member's commit that is `wanted`, if a survivor can supply it.
    fn accept_barred(&mut self, wanted: &BTreeSet<CommitId>) {
        let Some(depot) = self.any_working_depot() else { return };
        let Some(replica) = self.machines[depot].replica.clone() else { return };
        let mut accept = || -> Checked {
            let barred =
                replica.membership()?.barred.into_iter().map(|it| it.id).filter(|id| wanted.contains(id));
            let barred = barred.filter(|id| self.survivors().any(|(.., it)| holds(it, *id))).collect_vec();
            if !barred.is_empty() {
                trace::speak_as(replica.name());
                trace::note("operator: accepts barred commits", format_args!("{barred:?}"));
                self.accepted.extend(&barred);
                replica.accept(&barred)?;
            }
            Ok(())
        };
        let accepted = accept();
        self.judge(depot, accepted);
    }

    /// All else that an operator may do: write off the commits that a depot waits for and that no survivor holds.
    fn write_off_lost(&mut self, mut needed: BTreeSet<CommitId>) {
        needed.retain(|id| self.survivors().all(|(.., replica)| !holds(replica, *id)));
        let Some(depot) = self.any_working_depot().filter(|_| !needed.is_empty()) else { return };
        let written_off =
            self.write_off(depot, "operator: writes off lost commits", |id| needed.contains(id));
        self.judge(depot, written_off);
    }

    /// Writes off the commits that a depot lacks and waits for, if `is_lost` says so.
    pub fn write_off(&mut self, depot: usize, kind: &str, is_lost: impl Fn(&CommitId) -> bool) -> Checked {
        let Some(replica) = self.machines[depot].replica.clone() else { return Ok(()) };
        let awaited = replica.status()?.waiting.into_iter().flat_map(|waiting| waiting.needs);
        let awaited =
            awaited.filter(|id| is_lost(id) && !holds(&replica, *id)).sorted().dedup().collect_vec();
        if !awaited.is_empty() {
            trace::speak_as(replica.name());
            trace::note(kind, format_args!("{awaited:?}"));
            self.history.written_off.extend(&awaited);
            self.history.writing_off.entry(replica.name().into()).or_default().extend(&awaited);
            replica.write_off(&awaited)?;
            self.end_turn(depot, "merging");
        }
        Ok(())
    }

    fn check_end(&mut self, owed: &BTreeSet<CommitId>) {
        for index in self.all(|it| !it.has_left) {
            let merged = &self.machines[index].known.commits;
            let missing =
                owed.iter().find(|id| !merged.contains(id) && !self.history.written_off.contains(id));
            self.judge(
                index,
                Check::Converges.require(missing.is_none(), || format!("{missing:?} never merged")),
            );
            self.check_references(index);
            self.verify(index);
        }
    }

    pub fn describe(&self) -> String {
        let one = |(_, machine, replica): (usize, &Machine, &Replica)| {
            let status = replica.status().map(|status| {
                let inbox = status.inbox.iter().map(|entry| entry.id).collect_vec();
                format!("{:?}, inbox {inbox:?}, {:?}", status.branch.origin(), status.waiting)
            });
            let peers = machine.node.iter().flat_map(|node| node.peer_statuses()).map(|it| it.name).join(" ");
            format!("\n  {} at {:?} with [{peers}]: {status:?}", machine.name, machine.known.mainline)
        };
        self.survivors().map(one).collect()
    }
}
