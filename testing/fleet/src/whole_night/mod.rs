//! The benchmark of the whole night: the real day, a real-sized tree and thin links, on one machine.
//!
//! Every crew makes its day on a real van, hands the commits to a *carrier*, and is deleted. At night the
//! carriers bring those commits to the depots, and a few *measured vans* learn the result over shaped links.
//! All of it goes through the command line of the program under test, so any build can be timed.
//! `docs/evidence/whole-night.md` says what is real and what is stood in for.

mod check;
mod days;
mod figures;
mod folders;
mod layout;
mod machine;
mod network;
mod night;
mod options;
mod prepare;

use std::process::ExitCode;

use anyhow::Result;
pub use options::Benchmark;

use crate::step;
use days::Days;
use figures::Figures;
use options::Stage;

impl Benchmark {
    /// Prepares what the folder lacks, and then runs, checks and prints each night. A wrong answer exits with 1.
    pub async fn run(self) -> Result<ExitCode> {
        let benchmark = self.validated()?;
        benchmark.claim_folder()?;
        let days = step("drawing the days", async { Ok(Days::draw(&benchmark.fleet)) }).await?;
        benchmark.prepare(&days).await?;
        let nights = if benchmark.until == Stage::Night { benchmark.nights } else { 0 };
        for _ in 0..nights {
            let copies = step("copying the evening", async { benchmark.copy_evening() }).await?;
            let night = step("the night", benchmark.night(&copies)).await?;
            let verdict = step("checking", async { benchmark.check(&copies, &days, &night) }).await?;
            let figures = Figures::new(&benchmark, &days, &night, verdict);
            match benchmark.json {
                true => println!("{}", serde_json::to_string(&figures)?),
                false => println!("{figures}"),
            }
            if !figures.verdict.problems.is_empty() {
                return Ok(ExitCode::FAILURE);
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
