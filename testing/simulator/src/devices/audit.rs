//! Holding each device to the mainline that it names, and to its limits.

use itertools::Itertools;
use larchdb::{Coverage, ErrorKind, KeyRange, Replica, Role, Snapshot, State};

use super::writes::{Contents, Values};
use super::{DISTRICTS, key};
use crate::violation::Checked;
use crate::world::World;
use crate::{Check, trace};

fn judge_slice(coverage: &Coverage, held: &Contents, whole: &Contents) -> Checked {
    let is_slice = whole.iter().filter(|(key, _)| coverage.contains(key)).eq(held);
    Check::SlicesAreTrue.require(is_slice, || format!("{held:?} is not {coverage:?} of {whole:?}"))
}

impl World {
    pub(super) fn depots_lost(&self) -> u64 {
        self.machines.iter().filter(|it| it.role == Role::Depot).map(|it| it.lost_disks).sum()
    }

    /// Says whether the machine's mainline has moved.
    pub fn audit_among_devices(&mut self, index: usize, replica: &Replica) -> Checked<bool> {
        let (mainline, losses) = (mainline_of(replica)?, self.depots_lost());
        let (id, machine) = (mainline.origin().mainline, &mut self.machines[index]);
        let record = self.among_devices.as_mut().expect("only such a run asks");
        let (mark, has_moved) = ((mainline.origin(), mainline.root()), machine.known.mainline != Some(id));
        if machine.known.last_read.get("main") == Some(&mark) && machine.device.is_none() {
            return Ok(false);
        }
        let held = contents_of(&mainline)?;
        if let Some(coverage) = mainline.coverage() {
            let limit = machine.device.as_ref().and_then(|it| it.access.only.as_ref());
            let is_within = limit.is_none_or(|limit| limit.covers(coverage));
            Check::LimitsHold.require(is_within, || format!("it holds {coverage:?}"))?;
            for key in (0..DISTRICTS).cartesian_product(0..2).map(|(district, number)| key(district, number))
            {
                let is_refused = mainline.get(&key).is_err_and(|error| error.kind() == ErrorKind::NotHeld);
                let is_right = is_refused != coverage.contains(key.as_bytes());
                Check::SlicesAreTrue.require(is_right, || format!("it is wrong about holding {key}"))?;
            }
            // A depot whose disk was failing may have given a mainline that could not be read here.
            if let Some(whole) = record.mainlines.get(&id) {
                judge_slice(coverage, &held, whole)?;
                has_moved.then(|| trace::note("check: a device equals its ranges of its mainline", ""));
            } else {
                record.unjudged.entry(id).or_default().push((coverage.clone(), held));
                has_moved.then(|| trace::note("check: a device names a mainline that was not read", ""));
            }
        } else {
            let is_same = *record.mainlines.entry(id).or_insert_with(|| held.clone()) == held;
            Check::OrderIsIrrelevant.require(is_same, || format!("{id:?} is not as it was elsewhere"))?;
            if *record.losses_before.entry(id).or_insert(losses) == losses && machine.role == Role::Depot {
                record.keepers.entry(id).or_default().insert(index, machine.lost_disks);
            }
            for (coverage, slice) in record.unjudged.remove(&id).into_iter().flatten() {
                judge_slice(&coverage, &slice, &held)?;
            }
        }
        machine.known.mainline = Some(id);
        machine.known.last_read.insert("main".into(), mark);
        Ok(has_moved)
    }
}

pub fn mainline_of(replica: &Replica) -> larchdb::Result<Snapshot> {
    match replica.role() {
        Role::Depot => Ok(replica.status()?.mainline),
        Role::Van => replica.snapshot("main"),
    }
}

pub fn values_at(snapshot: &Snapshot, key: &[u8]) -> larchdb::Result<Values> {
    Ok(match snapshot.state(key)? {
        State::Settled(value) => [value].into(),
        State::Conflict(sides) => sides.iter().map(|side| side.value.clone()).collect(),
    })
}

pub fn contents_of(snapshot: &Snapshot) -> larchdb::Result<Contents> {
    let mut contents: Contents =
        snapshot.range(KeyRange::ALL).map_ok(|(key, value)| (key, [Some(value)].into())).try_collect()?;
    for conflict in snapshot.conflicts(KeyRange::ALL) {
        let key = conflict?.key;
        contents.insert(key.clone(), values_at(snapshot, &key)?);
    }
    Ok(contents)
}
