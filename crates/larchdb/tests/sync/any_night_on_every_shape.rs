//! Prints the table of docs/evidence/night-costs.md: every kind of bad night, on every shape of record.
//!
//! `LARCH_SHAPES` and `LARCH_NIGHTS` pick columns and rows by their first letters, with commas between.
//! `LARCH_KEYS` sets the size of a store of short records.
#![allow(clippy::unwrap_used)]

use crate::weighing;

use itertools::Itertools;
use larch_workload::{Kind, Workload};
use weighing::{Weight, commits, steps};

/// One run, and the rows that it gives, each with the most that it should cost.
struct Night {
    rows: &'static [(&'static str, f64)],
    run: fn(Workload) -> Vec<Weight>,
}

const NIGHTS: &[Night] = &[
    Night { rows: &[("Changes depot after a split", 1.2)], run: |it| vec![steps::split(it)] },
    Night {
        rows: &[("Misses a rewrite of every record", 1.2)],
        run: |it| vec![steps::rewrite(it, |key, value| it.edit(0, 0, key, Some(value)))],
    },
    Night {
        rows: &[("Takes a wipe, then its revert", 0.01), ("Misses both", 1.2)],
        run: |it| steps::wipe_and_revert(it, |_, _, _| ()).into(),
    },
    Night {
        rows: &[("Is away for 60 nights", 1.2), ("Is away for 300", 1.8)],
        run: |it| steps::away(it, [60, 300]).into(),
    },
    Night { rows: &[("Is cut off every 200 KB", 1.15)], run: |it| vec![steps::cut(it)] },
    Night {
        rows: &[("Sends a rewrite of every record", 1.2), ("The same commit, between depots", 1.2)],
        run: |it| commits::rewrite(it).into(),
    },
    Night { rows: &[("Reverts its own wipe", 0.01)], run: |it| vec![commits::revert(it)] },
    Night {
        rows: &[("Uploads on a mainline that the depot has dropped", 1.2)],
        run: |it| vec![commits::late_upload(it)],
    },
    Night {
        rows: &[("Relays through two neighbours", 1.2), ("Their hop to the depot", 1.2)],
        run: |it| commits::through_neighbours(it, false).into(),
    },
    Night {
        rows: &[("Loses those links again and again", 1.2), ("Their hop, likewise", 1.2)],
        run: |it| commits::through_neighbours(it, true).into(),
    },
    Night {
        rows: &[("Finds no depot until all have met", 1.5)],
        run: |it| vec![commits::depot_comes_last(it)],
    },
    Night {
        rows: &[("Meets a van with 40 unsent commits", 1.2)],
        run: |it| vec![commits::meets_unsent_commits(it)],
    },
    Night {
        rows: &[("Has a good night on one link: the wire ratio", 1.03)],
        run: |it| vec![commits::one_link(it)],
    },
];

fn is_chosen(variable: &str, name: &str) -> bool {
    std::env::var(variable).map_or(true, |chosen| chosen.split(',').any(|it| name.starts_with(it)))
}

fn workload(kind: Kind) -> Workload {
    let keys = std::env::var("LARCH_KEYS").map_or(250_000, |keys| keys.parse().unwrap());
    Workload::new(kind, if kind == Kind::Large { keys / 10 } else { keys }, 1)
}

fn cell(weight: Weight, most: f64) -> String {
    let (ratio, digits) = (weight.ratio(), if most < 1.0 { 4 } else { 2 });
    if ratio > most { format!("**{ratio:.digits$}**") } else { format!("{ratio:.digits$}") }
}

#[test]
#[ignore = "takes many minutes"]
fn any_night_on_every_shape() {
    let kinds = Vec::from_iter(Kind::ALL.into_iter().filter(|kind| is_chosen("LARCH_SHAPES", kind.name())));
    println!("| The van | Aim | {} | MiB |", kinds.iter().join(" | "));
    println!("|---|{}", "--:|".repeat(kinds.len() + 2));
    for night in NIGHTS.iter().filter(|night| is_chosen("LARCH_NIGHTS", night.rows[0].0)) {
        let runs = Vec::from_iter(kinds.iter().map(|&kind| (night.run)(workload(kind))));
        for (row, &(name, most)) in night.rows.iter().enumerate() {
            let peak_mib = runs.iter().map(|run| run[row].peak_mib).max().unwrap();
            let cells = runs.iter().map(|run| cell(run[row], most)).join(" | ");
            println!("| {name} | {most} | {cells} | {peak_mib} |");
            assert!(peak_mib <= 1024);
        }
    }
}
