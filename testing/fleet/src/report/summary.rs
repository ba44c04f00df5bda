//! Merging the hosts' reports into one night's figures and verdict.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use serde::Serialize;

use super::{Account, Report, audit::Audit, devices::DeviceFigures, phases::Phases, waste};
use crate::{
    notes,
    plan::Plan,
    scenario::{Fault, Scenario},
    topology::Member,
};

pub(super) type Accounts<'a> = BTreeMap<Member, &'a Account>;

/// One night of the whole fleet.
#[derive(Serialize)]
pub struct Summary {
    pub(super) night: usize,
    pub(super) fault: Fault,
    pub(super) vans: usize,
    /// Seconds, over the vans that got the whole day.
    pub(super) night_time: Spread,
    pub(super) last_edit_in_mainline: Option<f64>,
    /// Each van's night time, over the time that its bytes need on its links.
    pub(super) night_over_need: Spread,
    pub(super) wire_ratio: Ratios,
    /// Each van's bytes beyond its handshakes, over one direct delta of what it had to send and learn.
    pub(super) over_direct: Spread,
    pub(super) costliest_van: Option<Member>,
    pub(super) up_bytes: Spread,
    pub(super) down_bytes: Spread,
    pub(super) bytes_between_depots: u64,
    pub(super) van: Cost,
    pub(super) depot: Cost,
    pub(super) devices: Option<DeviceFigures>,
    pub(super) phases: Phases,
    pub(super) root: String,
    pub(super) keys: u64,
    pub(super) conflicts: usize,
    pub(super) saves_at_night: usize,
    pub(super) collections: usize,
    pub(super) processes_struck: usize,
    /// For how long the worst host's links ran dry because the runner itself was late.
    pub(super) runner_lag_seconds: f64,
    /// Empty if the night passed.
    pub problems: Vec<String>,
}

#[derive(Default, Serialize)]
pub(super) struct Spread {
    pub median: f64,
    pub p99: f64,
    pub worst: f64,
}

/// The sum of the vans' bytes over the sum of their raw changes.
#[derive(Serialize)]
pub(super) struct Ratios {
    pub both: f64,
    pub upload: f64,
    pub download: f64,
}

/// Of `larch serve`, over the replicas of one role.
#[derive(Serialize)]
pub(super) struct Cost {
    pub cpu_seconds: Spread,
    pub peak_memory_bytes: Spread,
    pub written_bytes: Spread,
}

impl Summary {
    /// A summary for each night that has reports, in order.
    pub fn merge_by_night(plan: &Plan, mut reports: Vec<Report>) -> Result<Vec<Summary>> {
        reports.sort_by_key(|report| report.night);
        reports.chunk_by(|a, b| a.night == b.night).map(|reports| Summary::merge(plan, reports)).collect()
    }

    /// Needs one report from each host of the plan, all of the same night.
    pub fn merge(plan: &Plan, reports: &[Report]) -> Result<Summary> {
        let scenario = &plan.scenario;
        let night = reports.iter().map(|report| report.night).all_equal_value().ok();
        let night = night.and_then(|night| night.checked_sub(1)).context("give the reports of one night")?;
        for host in plan.hosts.keys() {
            let count = reports.iter().filter(|report| report.host == *host).count();
            ensure!(count == 1, "host {host} must have one report, but has {count}");
        }
        let accounts: Accounts =
            reports.iter().flat_map(|report| &report.replicas).map(|(m, a)| (*m, a)).collect();
        let audits: Vec<_> = reports.iter().flat_map(|report| &report.audits).collect();
        let audit = audits
            .iter()
            .find(|audit| audit.member == Member::FOUNDER)
            .context("no report has the founder")?;
        let same_fleet =
            accounts.keys().copied().eq(scenario.present(night)) && audit.raw_bytes.len() == scenario.vans;
        ensure!(same_fleet, "the reports are of another plan");

        let [vans, depots, devices] = [Member::is_van, Member::is_depot, Member::is_device]
            .map(|is_one| Accounts::from_iter(accounts.clone().into_iter().filter(|it| is_one(it.0))));
        let last_edit_in_mainline = depots.values().filter_map(|depot| depot.seconds).min_by(f64::total_cmp);
        let over_need = |(&van, account): (&Member, &&Account)| {
            let bytes = account.traffic_until_whole.up.max(account.traffic_until_whole.down);
            let need = bytes as f64 / scenario.bytes_a_second(van);
            account.seconds.filter(|_| bytes > 0).map(|seconds| seconds / need)
        };
        let total = |count: fn(&Account) -> usize| accounts.values().map(|account| count(account)).sum();
        let rates =
            reports.iter().find_map(|report| report.direct_rates).context("no report has the founder")?;
        let saved = vans.values().map(|van| saved(van)).sum();
        let over_direct = |van| {
            let account = *vans.get(&Member::Van(van))?;
            Some((
                Member::Van(van),
                waste::over_direct(scenario, night, (van, account), (audit, rates), saved)?,
            ))
        };
        let over_direct: Vec<_> = (0..scenario.vans).filter_map(over_direct).collect();
        let costliest = over_direct.iter().copied().max_by(|a, b| a.1.total_cmp(&b.1));
        let mut problems = problems(scenario, &accounts, &audits);
        if let Some((van, ratio)) =
            costliest.filter(|it| scenario.most_over_direct.is_some_and(|most| it.1 > most))
        {
            problems.push(format!("{van}: its bytes were {ratio:.2} times one direct delta"));
        }
        Ok(Summary {
            night: night + 1,
            fault: scenario.fault(night),
            vans: vans.len(),
            night_time: spread(vans.values().filter_map(|van| van.seconds)),
            last_edit_in_mainline,
            night_over_need: spread(vans.iter().filter_map(over_need)),
            wire_ratio: ratios(scenario, &vans, audit),
            over_direct: spread(over_direct.iter().map(|&(_, ratio)| ratio)),
            costliest_van: costliest.map(|(van, _)| van),
            up_bytes: spread(vans.values().map(|van| van.traffic.up as f64)),
            down_bytes: spread(vans.values().map(|van| van.traffic.down as f64)),
            bytes_between_depots: depots.values().map(|depot| depot.traffic.up + depot.traffic.down).sum(),
            van: cost(&vans),
            depot: cost(&depots),
            devices: DeviceFigures::of(scenario, &devices, last_edit_in_mainline),
            phases: Phases::of(scenario, reports, [&vans, &depots, &devices]),
            root: accounts[&Member::FOUNDER].mainline_root.clone(),
            keys: audit.keys,
            conflicts: audit.conflicts,
            saves_at_night: total(|account| account.saves.len()),
            collections: total(|account| account.collections),
            processes_struck: total(|account| account.strikes),
            runner_lag_seconds: reports.iter().map(|report| report.lag_seconds).fold(0.0, f64::max),
            problems,
        })
    }
}

fn problems(scenario: &Scenario, accounts: &Accounts, audits: &[&Audit]) -> Vec<String> {
    let founder = accounts[&Member::FOUNDER];
    let mut problems = Vec::new();
    let full: Accounts = accounts.clone().into_iter().filter(|(member, _)| !member.is_device()).collect();
    let mut require = |among: &Accounts, what: &str, holds: &dyn Fn(&Account) -> bool| {
        let failed: Vec<_> =
            among.iter().filter(|(_, account)| !holds(account)).map(|(member, _)| member).collect();
        if !failed.is_empty() {
            problems.push(format!("{} replicas {what}: {}", failed.len(), failed.iter().take(8).join(", ")));
        }
    };
    require(accounts, "never held the whole day", &|account| account.seconds.is_some());
    require(&full, "were timed at a mainline that was not the night's last", &|account| {
        scenario.save_every.is_some()
            || account.seconds.is_none()
            || account.timed_mainline_id == account.mainline_id
    });
    require(&full, "ended on another mainline than the founder's", &|account| {
        (&account.mainline_root, &account.mainline_id) == (&founder.mainline_root, &founder.mainline_id)
    });
    require(accounts, "have a branch that differs from their mainline", &|account| {
        account.branch_root == account.mainline_root
    });
    for audit in audits {
        require(accounts, &format!("had saves acknowledged that {} lacks", audit.member), &|account| {
            account.saves.iter().chain(&account.earlier_saves).all(|key| audit.notes.contains(key))
        });
        require(&full, "do not have the root of a fresh import", &|account| {
            audit.expected_root.as_ref().is_none_or(|root| *root == account.mainline_root)
        });
    }
    let audited = audits.iter().map(|audit| (audit.member, &audit.problems));
    for (member, own) in audited.chain(accounts.iter().map(|(member, account)| (*member, &account.problems)))
    {
        problems.extend(own.iter().map(|problem| format!("{member}: {problem}")));
    }
    problems.into_iter().unique().collect()
}

/// The raw bytes of a van's saves in the night.
fn saved(van: &Account) -> u64 {
    van.saves.iter().map(|key| (key.len() + notes::value(key).len()) as u64).sum()
}

fn ratios(scenario: &Scenario, vans: &Accounts, audit: &Audit) -> Ratios {
    let saved_by_all: u64 = vans.values().map(|van| saved(van)).sum();
    let [mut up, mut down, mut sent, mut learned] = [0.0; 4];
    for (van, raw) in (0..scenario.vans).zip(&audit.raw_bytes) {
        let Some(account) = vans.get(&Member::Van(van)) else { continue };
        up += account.traffic.up as f64;
        down += account.traffic.down as f64;
        sent += (raw.sent + saved(account)) as f64;
        learned += (raw.learned + saved_by_all - saved(account)) as f64;
    }
    Ratios { both: (up + down) / (sent + learned), upload: up / sent, download: down / learned }
}

pub(super) fn cost(accounts: &Accounts) -> Cost {
    let usages = || accounts.values().map(|account| account.usage.values());
    Cost {
        cpu_seconds: spread(usages().map(|usages| usages.map(|usage| usage.cpu_seconds).sum())),
        written_bytes: spread(usages().map(|usages| usages.map(|usage| usage.written_bytes as f64).sum())),
        peak_memory_bytes: spread(
            usages().map(|usages| usages.map(|usage| usage.peak_bytes).max().unwrap_or(0) as f64),
        ),
    }
}

pub(super) fn spread(values: impl Iterator<Item = f64>) -> Spread {
    let sorted: Vec<_> = values.sorted_by(f64::total_cmp).collect();
    let [median, p99, worst] = [50, 99, 100].map(|percent| percentile(&sorted, percent));
    Spread { median, p99, worst }
}

/// By nearest rank, so with under 100 values the 99th is the worst.
pub(super) fn percentile(sorted: &[f64], percent: usize) -> f64 {
    sorted.get((sorted.len() * percent).div_ceil(100).wrapping_sub(1)).copied().unwrap_or(f64::NAN)
}
