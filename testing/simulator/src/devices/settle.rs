//! After the faults: every device must hold just its ranges of the one mainline, and the fleet must go quiet.

use std::collections::BTreeSet;
use std::time::Duration;

use larchdb::{Replica, Role};
use tokio::time::{Instant, sleep};

use super::audit::{contents_of, mainline_of};
use super::crew::{draft_or_merge, has_draft};
use super::writes::{Contents, Write};
use crate::settle::stays_busy;
use crate::violation::{Checked, Problem};
use crate::world::{Shared, World};
use crate::{Check, Violation, trace};

const LOOK_EVERY: Duration = Duration::from_secs(5);
const OPERATOR_AFTER: Duration = Duration::from_secs(200);
const SETTLED_WITHIN: Duration = Duration::from_secs(900);

pub async fn settle(world: &Shared) {
    let healed = Instant::now();
    // A save whose fsync failed may take effect with the next write, which can be well into the quiet.
    loop {
        while let Some(detail) = { world.borrow_mut().unsettled_among_devices() } {
            if healed.elapsed() > SETTLED_WITHIN {
                trace::note("phase: the fleet stalls", world.borrow().describe());
                trace::violate(Violation { check: Check::Converges, detail });
            }
            if trace::has_failed() {
                return;
            }
            sleep(LOOK_EVERY).await;
        }
        trace::note("phase: the fleet has settled", "");
        let busy = stays_busy(world).await;
        let world = &mut *world.borrow_mut();
        if world.unsettled_among_devices().is_none() {
            busy.into_iter().for_each(|detail| trace::violate(Violation { check: Check::GoesQuiet, detail }));
            world.judge(0, world.check_writes());
            return (0..world.machines.len()).for_each(|index| world.verify(index));
        }
    }
}

impl World {
    /// Says what is still unsettled. Crews merge their drafts, and those that do not serve sync.
    fn unsettled_among_devices(&mut self) -> Option<String> {
        if let Some(machine) = self.machines.iter().find(|it| !it.is_running()) {
            return Some(format!("{} is not running", machine.name));
        }
        let (mut unsettled, mut mainlines) = (None, BTreeSet::new());
        let whole = self.judge(0, self.last_contents()).unwrap_or_default();
        for index in 0..self.machines.len() {
            let replica = self.machines[index].replica.clone()?;
            trace::speak_as(replica.name());
            let lack = self.judge(index, lack_of(&replica, &whole).map_err(Problem::from));
            let lack = lack.unwrap_or(Some("cannot be read"));
            let lack = lack.or(self.machines[index].syncing_since.map(|_| "is still syncing"));
            unsettled = unsettled.or(lack.map(|lack| format!("{} {lack}", replica.name())));
            self.audit(index);
            let is_full = replica.scope().is_partial().is_ok_and(|it| !it);
            mainlines.extend(self.machines[index].known.mainline.filter(|_| is_full));
        }
        let unsettled = unsettled.or((mainlines.len() > 1).then(|| "full replicas differ".into()))?;
        if self.progressed.elapsed() > OPERATOR_AFTER && self.machines.iter().any(|it| it.lost_disks > 0) {
            let replicas = Vec::from_iter(self.machines.iter().filter_map(|it| it.replica.clone()));
            let is_lost = |id: &_| !replicas.iter().any(|replica| crate::audit::holds(replica, *id));
            let written_off = self.write_off(0, "operator: writes off lost commits", is_lost);
            self.judge(0, written_off);
        }
        for index in self.all(|it| !it.serves && !unsettled.ends_with("syncing")) {
            self.any(|it| it.role == Role::Depot).inspect(|&depot| self.sync(index, depot));
        }
        Some(unsettled)
    }

    fn last_contents(&self) -> Checked<Contents> {
        let Some(founder) = &self.machines[0].replica else { return Ok(Contents::new()) };
        Ok(contents_of(&mainline_of(founder)?)?)
    }

    fn check_writes(&self) -> Checked {
        let lost_disks = |index: usize| if index == 0 { 0 } else { self.machines[index].lost_disks };
        let record = self.among_devices.as_ref().expect("a record");
        let was_merged = |write: &Write| {
            record.mainlines.values().filter_map(|it| it.get(&write.key)).any(|it| it.contains(&write.value))
        };
        // A mainline is still there if it was first made after the last loss, or a depot that had it has kept its disk.
        let may_be_lost = |id| {
            let mut keepers = record.keepers.get(&id).into_iter().flatten();
            record.losses_before.get(&id).copied().unwrap_or_default() < self.depots_lost()
                && keepers.all(|(&depot, &lost_disks)| self.machines[depot].lost_disks > lost_disks)
        };
        record.writes.judge(&self.last_contents()?, lost_disks, was_merged, may_be_lost)
    }
}

fn lack_of(replica: &Replica, whole: &Contents) -> larchdb::Result<Option<&'static str>> {
    if has_draft(replica)? {
        return draft_or_merge(replica).map(|()| Some("has a local branch"));
    }
    let (status, scope) = (replica.status()?, replica.scope());
    let (held, origin) = (scope.held()?, status.branch.origin());
    let is_level = |snapshot| {
        contents_of(snapshot).map(|contents| whole.iter().filter(|(key, _)| held.contains(key)).eq(&contents))
    };
    let lacks = [
        (origin.has_saves, "has saves that are not shared"),
        (!status.inbox.is_empty() || !origin.commits.is_empty(), "has commits that are not merged"),
        (scope.is_widening()?, "has not become a full van"),
        (held != scope.wanted()?, "does not hold just the ranges that it was told to"),
        (!is_level(&status.mainline)?, "lacks some of mainline"),
        (!is_level(&status.branch)?, "has its branch elsewhere"),
    ];
    Ok(lacks.into_iter().find(|(applies, _)| *applies).map(|(_, lack)| lack))
}
