//! Where a night's time went: when each phase ended, what the machines did meanwhile, and who was last.

use std::fmt;

use itertools::Itertools;
use serde::Serialize;

use super::{
    Account, Report,
    summary::{Accounts, percentile},
    timeline::Spent,
};
use crate::{scenario::Scenario, topology::Member};

const LAST_VANS: usize = 8;
const SPANS: usize = 12;

#[derive(Serialize)]
pub(super) struct Phases {
    /// When half, 90%, 99% and all had got so far. One that never did counts as last.
    ends: Vec<(&'static str, [f64; 4])>,
    /// The mean of the quickest 90% of vans.
    spent: Spent,
    span_seconds: usize,
    /// In each span, the mean percentage of their rate at which unfinished vans received.
    fullness: Vec<f64>,
    /// The mean percentages of computing, on disk and stolen, until 90% of vans had the day.
    depot_hosts: [f64; 3],
    van_hosts: [f64; 3],
    last: Vec<LateVan>,
}

#[derive(Serialize)]
struct LateVan {
    van: Member,
    seconds: Option<f64>,
    round_trip_ms: u128,
    links_to_depots: usize,
    spent: Spent,
    host: [f64; 3],
}

impl Phases {
    pub fn of(scenario: &Scenario, reports: &[Report], [vans, depots, devices]: [&Accounts; 3]) -> Phases {
        type End = fn(&Account) -> Option<f64>;
        let phases: [(&str, &Accounts, End); 8] = [
            ("vans were linked", vans, |it| it.timeline.linked),
            ("vans began to download", vans, |it| it.timeline.began_download),
            ("vans had applied a step", vans, |it| it.timeline.had_news),
            ("vans had the day", vans, |it| it.seconds),
            ("depots had merged something", depots, |it| it.timeline.had_news),
            ("depots had the day", depots, |it| it.seconds),
            ("devices were linked", devices, |it| it.timeline.linked),
            ("devices had the day", devices, |it| it.seconds),
        ];
        let ends = phases.into_iter().filter(|(_, among, _)| !among.is_empty()).map(|(name, among, end)| {
            let times = among.values().map(|it| end(it).unwrap_or(f64::INFINITY));
            let times = Vec::from_iter(times.sorted_by(f64::total_cmp));
            (name, [50, 90, 99, 100].map(|percent| percentile(&times, percent)))
        });

        let night = |van: &Member| vans[van].seconds.unwrap_or(scenario.night_limit);
        let spent = |van: &Member| vans[van].timeline.spent(night(van), scenario.bytes_a_second(*van));
        let in_order = Vec::from_iter(vans.keys().copied().sorted_by(|a, b| night(a).total_cmp(&night(b))));
        let quickest = &in_order[..(in_order.len() * 9).div_ceil(10)];
        let until = quickest.last().map_or(0.0, night);
        let mean_spent = |part: fn(Spent) -> f64| mean(quickest.iter().map(spent).map(part));

        let span_seconds = (until as usize).div_ceil(SPANS).max(1);
        let fullness_in = |seconds: std::ops::Range<usize>| {
            let unfinished = in_order.iter().cartesian_product(seconds);
            mean(unfinished.filter(|&(van, second)| (second as f64) < night(van)).map(|(van, second)| {
                let bytes = vans[van].timeline.received.get(second).copied().unwrap_or(0);
                100.0 * bytes as f64 / scenario.bytes_a_second(*van)
            }))
        };
        let spans = (0..until as usize).step_by(span_seconds).map(|start| start..start + span_seconds);

        let hosts_with = |is_one: &dyn Fn(Member) -> bool| {
            let hosts = reports.iter().filter(|report| report.replicas.keys().copied().any(is_one));
            let shares = Vec::from_iter(hosts.map(|report| report.processors_until(until)));
            [0, 1, 2].map(|kind| mean(shares.iter().map(|it| it[kind])))
        };
        let late = |van: &Member| LateVan {
            van: *van,
            seconds: vans[van].seconds,
            round_trip_ms: scenario.shape(*van, Member::FOUNDER).round_trip.as_millis(),
            links_to_depots: vans[van].timeline.links_to_depots,
            spent: spent(van),
            host: hosts_with(&|member| member == *van),
        };
        Phases {
            ends: ends.collect(),
            spent: Spent {
                receiving: mean_spent(|it| it.receiving),
                before_download: mean_spent(|it| it.before_download),
                links_dry: mean_spent(|it| it.links_dry),
                links_partly_idle: mean_spent(|it| it.links_partly_idle),
            },
            span_seconds,
            fullness: spans.map(fullness_in).collect(),
            depot_hosts: hosts_with(&Member::is_depot),
            van_hosts: hosts_with(&Member::is_van),
            last: in_order.iter().rev().take(LAST_VANS.min(in_order.len().div_ceil(10))).map(late).collect(),
        }
    }
}

fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (count, sum) = values.fold((0.0, 0.0), |(count, sum), value| (count + 1.0, sum + value));
    sum / count
}

impl fmt::Display for Spent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Spent { receiving, before_download, links_dry, links_partly_idle } = self;
        write!(f, "{receiving:.1} receiving, {before_download:.1} before its download, ")?;
        write!(f, "{links_dry:.1} with dry links, {links_partly_idle:.1} partly idle")
    }
}

impl fmt::Display for Phases {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shares = |[computing, on_disk, stolen]: [f64; 3]| {
            format!("{computing:.0}% computing, {on_disk:.0}% on disk, {stolen:.0}% stolen")
        };
        writeln!(f, "{:<30}{:>8}{:>8}{:>8}{:>8}", "seconds until", "half", "90%", "99%", "all")?;
        for (name, ends) in &self.ends {
            let cell =
                |end: &f64| if end.is_finite() { format!("{end:>8.1}") } else { format!("{:>8}", "-") };
            writeln!(f, "{name:<30}{}", ends.iter().map(cell).join(""))?;
        }
        writeln!(f, "mean seconds of the quickest 90% of vans: {}", self.spent)?;
        let fullness = self.fullness.iter().map(|percent| format!("{percent:.0}")).join(" ");
        writeln!(f, "how full the vans' links were in each {} s, %: {fullness}", self.span_seconds)?;
        writeln!(f, "depots' hosts: {}; vans' hosts: {}", shares(self.depot_hosts), shares(self.van_hosts))?;
        for LateVan { van, seconds, round_trip_ms, links_to_depots, spent, host } in &self.last {
            let time = seconds.map_or("unfinished".into(), |seconds| format!("{seconds:.1} s"));
            write!(f, "last: {van}, {time}, at {round_trip_ms} ms, {links_to_depots} links to depots: ")?;
            writeln!(f, "{spent}; its host {}", shares(*host))?;
        }
        Ok(())
    }
}
