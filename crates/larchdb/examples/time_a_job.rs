//! The Rust face of `benches/crews_work.py`: `time_a_job DIR`.
//!
//! Each line of input is a job and its argument. Each line of output is the count that the job gave.

use std::path::Path;

use anyhow::{Context, Error, Result};
use itertools::Itertools;
use larchdb::files::{self, CheckinOptions, Extent};
use larchdb::{Choice, ConflictFilter, KeyRange, Query, Replica, Reverting, Subject};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn run(depot: &Replica, job: &str, argument: &str) -> Result<u64> {
    let (main, all) = (depot.branch("main")?, ConflictFilter::default());
    let find = |query| -> Result<u64> {
        let found = depot.find(&main.snapshot()?, query, KeyRange::ALL)?;
        Ok(found.matches().process_results(|it| it.count())? as u64)
    };
    Ok(match job {
        "index" => depot.indexes().add(Subject::Place, KeyRange::ALL, |_| Ok(()))?.is_built.into(),
        "bbox" => find(Query { area: Some(argument.parse().map_err(Error::msg)?), fields: Vec::new() })?,
        "where" => {
            find(Query { area: None, fields: vec![Query::parse_field(argument).map_err(Error::msg)?] })?
        }
        "checkout" => files::checkout(&main, Path::new(argument), &Extent::default(), |_| ())?.keys,
        "checkin" => {
            files::checkin(&main, Path::new(argument), CheckinOptions::default(), || Ok(()))?.changed
        }
        "supersede" => main.supersede([argument], [("east", "{}"), ("west", "{}")])?.len(),
        "conflicts" => main.snapshot()?.conflicts(KeyRange::ALL).process_results(|it| it.count())? as u64,
        "summary" => main.snapshot()?.conflict_summary(&all)?.conflicts,
        "resolve" => main.resolve_matching(&all, &Choice::Author(argument.into()))?.0,
        "held" => depot.review().held()?.iter().map(|it| it.keys.changed).sum(),
        "reject" => depot.review().reject(argument.parse()?, KeyRange::ALL, "")?.keys,
        "accept" => depot.accept(&[argument.parse()?])?.commits as u64,
        "revert" => {
            main.revert_some(&Reverting { author: Some(argument.into()), ..Reverting::default() })?.keys
        }
        _ => anyhow::bail!("there is no job called {job}"),
    })
}

fn main() -> Result<()> {
    let depot = Replica::open(std::env::args().nth(1).context("give DIR")?)?;
    for line in std::io::stdin().lines() {
        let line = line?;
        let (job, argument) = line.split_once(' ').context("give a job and its argument")?;
        println!("{}", run(&depot, job, argument)?);
    }
    Ok(())
}
