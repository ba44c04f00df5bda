//! What the crews of vans and devices do.

use itertools::Itertools;
use larchdb::{Bytes, Edit, ErrorKind, Replica, Result};

use super::audit::values_at;
use super::writes::Write;
use super::{DISTRICTS, key};
use crate::violation::{Checked, Problem};
use crate::world::World;
use crate::{Check, trace};

/// The one local branch that a crew may have.
pub const DRAFT: &str = "draft";

impl World {
    pub(super) fn import_districts(&mut self) {
        let Some(founder) = self.machines[0].replica.clone() else { return };
        let keys = (0..DISTRICTS).cartesian_product(0..self.plan.imported_keys);
        let keys = keys.map(|(district, number)| key(district, number)).collect_vec();
        let imported = keys.iter().try_for_each(|key| self.write_once(0, &founder, "main", key, false));
        self.judge(0, imported.and_then(|()| Ok(founder.branch("main")?.commit("")?)));
    }

    pub(super) fn work_among_devices(&mut self, index: usize) {
        let Some(replica) = self.machines[index].replica.clone() else { return };
        trace::speak_as(&self.machines[index].name);
        self.maybe_plan_disk_fault(index);
        let done = match self.random.below(20) {
            0..4 if self.machines[index].device.is_some() => self.change_ranges(index, &replica),
            4 => return self.collect_among_devices(index),
            5 => replica
                .branch(replica.default_branch())
                .and_then(|it| it.commit(""))
                .map(drop)
                .map_err(Problem::from),
            6..8 => draft_or_merge(&replica).map_err(Problem::from),
            _ => self.write_some_key(index, &replica),
        };
        self.judge(index, done);
        self.end_turn(index, "working");
    }

    pub(super) fn collect_among_devices(&mut self, index: usize) {
        let Some(replica) = self.machines[index].replica.clone() else { return };
        trace::speak_as(&self.machines[index].name);
        trace::note("crew: collects", "");
        self.judge(index, replica.gc().map_err(Problem::from));
        self.end_turn(index, "collecting");
        self.verify(index);
    }

    fn write_some_key(&mut self, index: usize, replica: &Replica) -> Checked {
        let is_draft = self.one_in(3) && has_draft(replica)?;
        let branch = if is_draft { DRAFT } else { replica.default_branch() };
        let held = replica.snapshot(branch)?.coverage().cloned();
        let keys = (0..DISTRICTS).cartesian_product(0..self.plan.hot_keys).map(|it| key(it.0, it.1));
        let may_miss = self.one_in(8);
        let keys = keys.filter(|key| may_miss || held.as_ref().is_none_or(|it| it.contains(key.as_bytes())));
        let (Some(key), deletes) = (self.choose(keys), self.one_in(6)) else { return Ok(()) };
        self.write_once(index, replica, branch, &key, deletes)
    }

    fn write_once(
        &mut self,
        machine: usize,
        replica: &Replica,
        branch: &str,
        key: &str,
        deletes: bool,
    ) -> Checked {
        let (branch, writes) =
            (replica.branch(branch)?, &mut self.among_devices.as_mut().expect("a record").writes.0);
        let key = Bytes::copy_from_slice(key.as_bytes());
        let edit = Edit { key: key.clone(), value: (!deletes).then(|| format!("v{}", writes.len()).into()) };
        let save = || branch.resolving().save([edit.clone()]);
        let before = branch.snapshot()?;
        let replaces = match values_at(&before, &key) {
            Err(error) if error.kind() == ErrorKind::NotHeld => {
                trace::note("crew: tries a key that is not held", format_args!("{key:?}"));
                return match save() {
                    Err(error) if error.kind() == ErrorKind::NotHeld => Ok(()),
                    Err(error) => Err(error.into()),
                    Ok(_) => Err(Problem::of(Check::SlicesAreTrue, format!("it wrote {key:?} unseen"))),
                };
            }
            shown => shown?,
        };
        trace::note(
            "crew: saves",
            format_args!("{} {key:?}: {replaces:?} to {:?}", branch.name(), edit.value),
        );
        let slice_of = self.machines[machine].device.as_ref().and(Some(before.origin().mainline));
        drop(before);
        let saved = save();
        let lost_disks = self.machines[machine].lost_disks;
        writes.push(Write {
            machine,
            lost_disks,
            key,
            value: edit.value,
            replaces,
            is_acknowledged: saved.is_ok(),
            slice_of,
        });
        Ok(saved.map(drop)?)
    }

    fn change_ranges(&mut self, index: usize, replica: &Replica) -> Checked {
        let (scope, keys) = (replica.scope(), self.some_ranges());
        let device = self.machines[index].device.clone().expect("a device");
        if device.widens {
            return Ok(());
        } else if self.one_in(2) {
            trace::note("crew: drops a range", format_args!("{keys:?}"));
            return Ok(scope.remove(&keys)?);
        }
        trace::note("crew: adds a range", format_args!("{keys:?}"));
        match (scope.add(&keys), device.access.only.is_none_or(|limit| limit.covers(&keys))) {
            (added, true) => Ok(added?),
            (Err(_), false) => {
                trace::note("crew: is refused a range beyond its limits", "");
                Ok(())
            }
            (Ok(()), false) => Err(Problem::of(Check::LimitsHold, format!("it may add {keys:?}"))),
        }
    }
}

pub fn has_draft(replica: &Replica) -> Result<bool> {
    Ok(replica.branches()?.iter().any(|name| name == DRAFT))
}

/// Makes the draft, or ends it by a merge. That may have to wait for a sync to bring back a range that was dropped.
pub fn draft_or_merge(replica: &Replica) -> Result<()> {
    let home = replica.branch(replica.default_branch())?;
    if !has_draft(replica)? {
        trace::note("crew: makes a local branch", "");
        return replica.create_branch(DRAFT, home.name()).map(drop);
    }
    trace::note("crew: merges its local branch", "");
    match home.merge(DRAFT) {
        Err(error) if error.kind() == ErrorKind::NotHeld => trace::note("crew: cannot merge yet", error),
        merged => drop(merged.and_then(|_| replica.delete_branch(DRAFT))?),
    }
    Ok(())
}
