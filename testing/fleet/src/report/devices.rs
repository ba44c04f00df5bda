//! Judging each device against the model of its area, and the devices' figures.

use anyhow::Result;
use itertools::Itertools;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{
    Account,
    audit::Audit,
    summary::{Accounts, Cost, Spread, cost, spread},
};
use crate::{
    host::Host,
    model::{Model, Span, Visits},
    scenario::Scenario,
    topology::Member,
};

/// A direct delta needs the area's tree, so each host makes it for only some of its devices.
const MOST_DIRECT_DELTAS: usize = 24;
/// What a device's night may cost beside the delta, with TLS.
const ALLOWANCE_BYTES: f64 = 3_000.0;

/// What a device's account has, and a van's does not.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct DeviceAccount {
    keys: u64,
    /// Of tonight's change to its area.
    direct_bytes: Option<u64>,
    /// How long its clone took, if that was tonight.
    pub joined_in: Option<f64>,
}

#[derive(Serialize)]
pub(super) struct DeviceFigures {
    pub count: usize,
    pub keys: Spread,
    /// These are of the devices that had their copies when the night began.
    pub night_time: Spread,
    pub after_last_edit: Spread,
    pub up_bytes: Spread,
    pub down_bytes: Spread,
    /// Bytes both ways until it had the day, less the allowance, over one direct delta of its area.
    pub over_direct: Spread,
    pub cost: Cost,
    pub joined: usize,
    pub first_work: Spread,
    /// That time, less what its bytes need.
    pub first_work_beyond_need: Spread,
}

impl Host {
    /// The writes that this host's devices should hold after `night`.
    pub(crate) fn visits_to_areas(&self, night: usize) -> Visits {
        let ranges = self.members().flat_map(|member| self.scenario().area(member));
        let ranges = ranges
            .filter_map(|span| span.from.zip(span.to))
            .sorted()
            .coalesce(|a, b| if b.0 <= a.1 { Ok((a.0, a.1.max(b.1))) } else { Err((a, b)) });
        let ranges = ranges.collect_vec();
        let is_held = |key: &[u8]| {
            ranges.get(ranges.partition_point(|(_, to)| **to <= *key)).is_some_and(|(from, _)| **from <= *key)
        };
        Visits::among(self.scenario(), &self.source, night, is_held)
    }

    /// Reads all that the device holds, so a key outside its area is a problem too.
    pub(crate) fn audit_device(&self, model: &Model, device: Member) -> Audit {
        let mut audit = Audit::of(device);
        audit.compare(&self.larch(device), model, &Span::default(), &self.scenario().area(device));
        audit
    }

    pub(super) fn judge_devices(&self, night: usize, accounts: Vec<(Member, &mut Account)>) -> Result<()> {
        if accounts.is_empty() {
            return Ok(());
        }
        let model = Model::over(self.scenario(), &self.source, night, self.visits_to_areas(night));
        let sample_every = accounts.len().div_ceil(MOST_DIRECT_DELTAS);
        accounts.into_par_iter().enumerate().try_for_each(|(place, (device, account))| {
            let audit = self.audit_device(&model, device);
            account.problems.extend(audit.problems);
            account.problems.extend(audit.notes.iter().map(|key| format!("{key} is no crew's")));
            account.device.keys = audit.keys;
            if place % sample_every == 0 {
                account.device.direct_bytes = Some(model.direct_bytes(&self.scenario().area(device))?);
            }
            Ok(())
        })
    }
}

impl DeviceFigures {
    pub fn of(scenario: &Scenario, devices: &Accounts, last_edit: Option<f64>) -> Option<DeviceFigures> {
        let (new, old): (Vec<&Account>, Vec<_>) =
            devices.values().partition(|account| account.device.joined_in.is_some());
        let seconds = || old.iter().filter_map(|it| it.seconds);
        let over_direct = |it: &&Account| {
            let bytes = (it.traffic_until_whole.up + it.traffic_until_whole.down) as f64 - ALLOWANCE_BYTES;
            it.device.direct_bytes.filter(|&direct| direct > 0).map(|direct| bytes / direct as f64)
        };
        let rate = crate::link::payload_per_second(scenario.devices.device_rate);
        let beyond_need =
            |it: &&Account| Some(it.device.joined_in? - it.traffic_until_whole.down as f64 / rate);
        (!devices.is_empty()).then(|| DeviceFigures {
            count: devices.len(),
            keys: spread(devices.values().map(|it| it.device.keys as f64)),
            night_time: spread(seconds()),
            after_last_edit: spread(seconds().filter_map(|seconds| Some(seconds - last_edit?))),
            up_bytes: spread(old.iter().map(|it| it.traffic_until_whole.up as f64)),
            down_bytes: spread(old.iter().map(|it| it.traffic_until_whole.down as f64)),
            over_direct: spread(old.iter().filter_map(over_direct)),
            cost: cost(devices),
            joined: new.len(),
            first_work: spread(new.iter().filter_map(|it| it.device.joined_in)),
            first_work_beyond_need: spread(new.iter().filter_map(beyond_need)),
        })
    }
}
