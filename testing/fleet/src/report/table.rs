//! The figures as text, a column for each night.

use clap::ValueEnum;

use super::{Summary, devices::DeviceFigures, summary::Spread};

type Cell = fn(&Summary) -> String;

const ROWS: [(&str, Cell); 23] = [
    ("night", |s| s.night.to_string()),
    ("vans present", |s| s.vans.to_string()),
    ("fault", |s| s.fault.to_possible_value().map(|fault| fault.get_name().to_owned()).unwrap_or_default()),
    ("night time, median (s)", |s| figure(s.night_time.median, 2)),
    ("night time, 99th percentile (s)", |s| figure(s.night_time.p99, 2)),
    ("night time, worst (s)", |s| figure(s.night_time.worst, 2)),
    ("last edit reached mainline (s)", |s| figure(s.last_edit_in_mainline.unwrap_or(f64::NAN), 2)),
    ("night over what its bytes need, p99", |s| figure(s.night_over_need.p99, 2)),
    ("wire ratio", |s| figure(s.wire_ratio.both, 3)),
    ("  upload / download", |s| pair(s.wire_ratio.upload, s.wire_ratio.download, 3)),
    ("bytes over direct, median / worst", |s| pair(s.over_direct.median, s.over_direct.worst, 2)),
    ("  the worst van", |s| s.costliest_van.map_or("-".into(), |van| van.to_string())),
    ("median van's KB, up / down", |s| pair(s.up_bytes.median / 1e3, s.down_bytes.median / 1e3, 0)),
    ("KB between depots", |s| figure(s.bytes_between_depots as f64 / 1e3, 0)),
    ("van CPU (s), median / worst", |s| pair(s.van.cpu_seconds.median, s.van.cpu_seconds.worst, 2)),
    ("van peak MB, median / worst", |s| {
        pair(s.van.peak_memory_bytes.median / 1e6, s.van.peak_memory_bytes.worst / 1e6, 0)
    }),
    ("median van's MB written to disk", |s| figure(s.van.written_bytes.median / 1e6, 0)),
    ("busiest depot's CPU (s)", |s| figure(s.depot.cpu_seconds.worst, 2)),
    ("largest depot's peak MB", |s| figure(s.depot.peak_memory_bytes.worst / 1e6, 0)),
    ("runner's own lag (s)", |s| figure(s.runner_lag_seconds, 2)),
    ("conflicts / night saves / gc runs", |s| {
        format!("{} / {} / {}", s.conflicts, s.saves_at_night, s.collections)
    }),
    ("root", |s| s.root.chars().take(12).collect()),
    ("checked against the model", |s| if s.problems.is_empty() { "passed" } else { "FAILED" }.to_owned()),
];

type DeviceCell = fn(&DeviceFigures) -> String;

const DEVICE_ROWS: [(&str, DeviceCell); 11] = [
    ("devices present / new", |d| format!("{} / {}", d.count, d.joined)),
    ("  keys, median / most", |d| pair(d.keys.median, d.keys.worst, 0)),
    ("  night (s), median / p99", |d| median_and_p99(&d.night_time)),
    ("  after last edit (s), p99 / worst", |d| pair(d.after_last_edit.p99, d.after_last_edit.worst, 2)),
    ("  median's KB, up / down", |d| pair(d.up_bytes.median / 1e3, d.down_bytes.median / 1e3, 1)),
    ("  over direct, median / p99", |d| median_and_p99(&d.over_direct)),
    ("  CPU (s), median / p99", |d| median_and_p99(&d.cost.cpu_seconds)),
    ("  peak MB, median / worst", |d| {
        pair(d.cost.peak_memory_bytes.median / 1e6, d.cost.peak_memory_bytes.worst / 1e6, 0)
    }),
    ("  median's MB written to disk", |d| figure(d.cost.written_bytes.median / 1e6, 1)),
    ("  first work (s), median / p99", |d| median_and_p99(&d.first_work)),
    ("    beyond what its bytes need", |d| median_and_p99(&d.first_work_beyond_need)),
];

/// The table, and under it where each night's time went, and whatever went wrong.
pub fn table(nights: &[Summary]) -> String {
    let row = |label: &str, cell: &dyn Fn(&Summary) -> String| {
        let cells: String = nights.iter().map(|night| format!(" {:>17}", cell(night))).collect();
        format!("{label:<36}{cells}\n")
    };
    let problems = nights.iter().flat_map(|night| {
        night.problems.iter().take(20).map(|problem| format!("night {}: {problem}\n", night.night))
    });
    let of_devices = DEVICE_ROWS.into_iter().filter(|_| nights.iter().any(|night| night.devices.is_some()));
    let of_devices =
        of_devices.map(|(label, cell)| row(label, &|night| night.devices.as_ref().map_or("-".into(), cell)));
    let phases = nights.iter().map(|night| format!("\nnight {}\n{}", night.night, night.phases));
    let rows = ROWS.into_iter().map(|(label, cell)| row(label, &cell));
    rows.chain(of_devices).chain(phases).chain(problems).collect()
}

fn median_and_p99(spread: &Spread) -> String {
    pair(spread.median, spread.p99, 2)
}

fn figure(value: f64, decimals: usize) -> String {
    if value.is_finite() { format!("{value:.decimals$}") } else { "-".to_owned() }
}

fn pair(first: f64, second: f64, decimals: usize) -> String {
    format!("{} / {}", figure(first, decimals), figure(second, decimals))
}
