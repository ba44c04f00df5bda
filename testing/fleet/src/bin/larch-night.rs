//! `larch-night`: the benchmark of the whole night.

use std::process::ExitCode;

use clap::Parser;
use larch_fleet::{until_interrupted, whole_night::Benchmark};

fn main() -> ExitCode {
    until_interrupted(Benchmark::parse().run()).unwrap_or_else(|error| {
        eprintln!("larch-night: {error:#}");
        ExitCode::from(2)
    })
}
