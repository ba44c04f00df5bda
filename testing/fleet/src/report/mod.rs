//! What each host saw in a night, and the verdict on all hosts' reports together.

mod audit;
mod devices;
mod lost_time;
mod phases;
mod summary;
mod table;
mod timeline;
mod waste;

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Result;
use serde::{Deserialize, Serialize};
pub use summary::Summary;
pub use table::table;

use crate::{
    host::{Host, for_each},
    log::{self, Event},
    model::{DirectRates, Model},
    processors::Ticks,
    server::Usage,
    topology::Member,
};

/// One host's account of one night. Small enough to copy about.
#[derive(Serialize, Deserialize)]
pub struct Report {
    host: String,
    /// From 1.
    night: usize,
    replicas: BTreeMap<Member, Account>,
    audits: Vec<audit::Audit>,
    /// From the founder's host.
    direct_rates: Option<DirectRates>,
    lag_seconds: f64,
    /// By seconds since the links opened.
    processors: Vec<(f64, Ticks)>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Traffic {
    up: u64,
    down: u64,
}

/// One replica's night.
#[derive(Default, Serialize, Deserialize)]
struct Account {
    /// From the links opening until it held the whole day.
    seconds: Option<f64>,
    /// The mainline that stopped that clock.
    timed_mainline_id: String,
    traffic_until_whole: Traffic,
    traffic: Traffic,
    /// By process id.
    usage: BTreeMap<i32, Usage>,
    mainline_id: String,
    /// Read from the disk after the night, as is `branch_root`.
    mainline_root: String,
    branch_root: String,
    /// Acknowledged tonight.
    saves: Vec<String>,
    /// Acknowledged on earlier nights.
    earlier_saves: Vec<String>,
    collections: usize,
    strikes: usize,
    problems: Vec<String>,
    device: devices::DeviceAccount,
    timeline: timeline::Timeline,
}

impl Host {
    /// Sums up the log of `night`, reads every replica's root, and on the founder's host compares contents with the model.
    /// Every host compares its devices with it.
    pub async fn report(self: &Arc<Host>, night: usize) -> Result<Report> {
        let replicas = self.present(night).into_iter().map(|member| (member, Account::default())).collect();
        let mut report = Report {
            host: self.name.clone(),
            night: night + 1,
            replicas,
            audits: Vec::new(),
            direct_rates: None,
            lag_seconds: 0.0,
            processors: Vec::new(),
        };
        for earlier in 0..night {
            for entry in log::read(&self.log_path(earlier))? {
                if let (Some(account), Event::Saved(key)) = (report.account(entry.member), entry.event) {
                    account.earlier_saves.push(key);
                }
            }
        }
        report.add_log(log::read(&self.log_path(night))?);

        let read_roots = async |(&member, account): (&Member, &mut Account)| {
            let larch = self.larch(member);
            match tokio::try_join!(larch.run(["root", "main"]), larch.run(["root"])) {
                Ok(roots) => (account.mainline_root, account.branch_root) = roots,
                Err(error) => account.problems.push(error.to_string()),
            }
            Ok(())
        };
        for_each(&mut report.replicas, read_roots).await?;

        let host = self.clone();
        let judge_devices = move || {
            let devices = report.replicas.iter_mut().filter(|(member, _)| member.is_device());
            host.judge_devices(night, devices.map(|(member, account)| (*member, account)).collect())?;
            anyhow::Ok(report)
        };
        let mut report = tokio::task::spawn_blocking(judge_devices).await??;

        // Equal roots carry these verdicts to every other full replica, so one host's work is enough.
        if self.holds(Member::FOUNDER) {
            let van = self.present(night).into_iter().rfind(|member| member.is_van());
            let (host, audited) = (self.clone(), Vec::from_iter([Member::FOUNDER].into_iter().chain(van)));
            let judge = move || {
                let model = Model::new(host.scenario(), &host.source, night, None);
                anyhow::Ok((host.audit(&model, &audited, night), Some(model.direct_rates()?)))
            };
            (report.audits, report.direct_rates) = tokio::task::spawn_blocking(judge).await??;
        }
        Ok(report)
    }
}

impl Report {
    fn account(&mut self, member: Option<Member>) -> Option<&mut Account> {
        self.replicas.get_mut(&member?)
    }

    fn processors_until(&self, seconds: f64) -> [f64; 3] {
        let ticks = |sample: Option<&(f64, Ticks)>| sample.map(|it| it.1).unwrap_or_default();
        ticks(self.processors.iter().rfind(|it| it.0 <= seconds)).shares_since(ticks(self.processors.first()))
    }

    fn add_log(&mut self, entries: Vec<log::Entry>) {
        let opened = |entry: &log::Entry| if let Event::Opened(at) = entry.event { Some(at) } else { None };
        let opened = entries.iter().find_map(opened);
        for entry in entries {
            let at = entry.at - opened.unwrap_or(entry.at);
            match entry.event {
                Event::Lagged(seconds) => self.lag_seconds += seconds,
                Event::Processors(ticks) if at >= 0.0 => self.processors.push((at, ticks)),
                _ => {}
            }
            let is_van = entry.member.is_some_and(Member::is_van);
            let is_device = entry.member.is_some_and(Member::is_device);
            let Some(account) = self.account(entry.member) else { continue };
            match entry.event {
                Event::Said(event) => {
                    account.timeline.hear(at, &event);
                    if event["event"] == "mainline" {
                        account.mainline_id = event["id"].as_str().unwrap_or_default().to_owned();
                    }
                }
                Event::Whole { since, mainline } if account.seconds.is_none() || is_device => {
                    account.timed_mainline_id = mainline;
                    account.seconds = opened.map(|opened| (since - opened).max(0.0));
                    account.traffic_until_whole = account.traffic;
                }
                Event::Traffic { up, down } => {
                    account.traffic.up += up;
                    account.traffic.down += down;
                    if is_van {
                        account.timeline.receive(at, down);
                    }
                }
                Event::Used(process, usage) => drop(account.usage.insert(process, usage)),
                Event::Saved(key) => account.saves.push(key),
                Event::Collected => account.collections += 1,
                Event::Struck(_) => account.strikes += 1,
                Event::Problem(problem) => account.problems.push(problem),
                Event::Joined(seconds) => account.device.joined_in = Some(seconds),
                Event::Worked
                | Event::NotJoined(_)
                | Event::Opened(_)
                | Event::Processors(_)
                | Event::Whole { .. }
                | Event::Lagged(_) => {}
            }
        }
    }
}
