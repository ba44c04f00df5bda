//! Prints what it costs to fetch a tree with no shared version: `tree_costs KEYS...`.

#![allow(clippy::unwrap_used)] // A benchmark stops at the first failure.

#[allow(dead_code)] // The tests use the rest.
#[path = "../tests/trees/rig/mod.rs"]
mod rig;

use larch_workload::Kind;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    println!(
        "| Keys | Edits | Workload | Wire bytes | Wire ratio | Round trips |\n|---|---|---|---|---|---|"
    );
    for keys in std::env::args().skip(1).map(|keys| keys.parse().expect("a number of keys")) {
        for kind in [Kind::Scattered, Kind::Clustered, Kind::Opaque, Kind::Short] {
            let (workload, base) = rig::workload(kind, keys);
            for edits in [10, 100, 1_000, 4_000, 20_000] {
                let (van, depot) = (base.copy(), base.copy());
                let raw = depot.work_a_day(workload, 0, edits);
                let cost = van.pull(&depot).await;
                let (name, ratio) = (kind.name(), cost.bytes as f64 / raw as f64);
                println!(
                    "| {keys} | {edits} | {name} | {} | {ratio:.2} | {} |",
                    cost.bytes,
                    cost.round_trips()
                );
            }
        }
    }
}
