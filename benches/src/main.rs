//! Times one engine and prints a JSON line for each figure. `suite/` calls this and makes the tables.

mod compare;
mod data;
mod engines;
mod files;
mod floors;
mod generate;
mod lookups;
mod measure;
mod reads;
mod replica;
mod save_singly;
mod scale;
mod subject;
mod writes;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Every operation of one replica, on one engine.
    Replica(replica::Options),
    /// Reads and scans alone, on one engine.
    Reads(reads::Options),
    /// Imports, days and single saves alone, on one engine.
    Writes(writes::Options),
    /// Reads, scans and diffs of one shape of records, on several engines in turn.
    Compare(compare::Options),
    /// Larch alone, on data that is streamed, warm and cold.
    Scale(scale::Options),
    /// The least that memory and the disk take, with no engine.
    Floors(floors::Options),
    /// Prints the base, or some days of edits, as JSON Lines.
    Generate(generate::Options),
    /// Saves a day to a replica, one edit at a time.
    SaveSingly(save_singly::Options),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Replica(options) => replica::run(&options),
        Command::Reads(options) => reads::run(&options),
        Command::Writes(options) => writes::run(&options),
        Command::Compare(options) => compare::run(&options),
        Command::Scale(options) => scale::run(&options),
        Command::Floors(options) => floors::run(&options),
        Command::Generate(options) => generate::run(&options),
        Command::SaveSingly(options) => save_singly::run(&options),
    }
}
