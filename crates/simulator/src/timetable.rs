//! `larch-sim timed`: a good night, and the same night with each fault.

use std::process::ExitCode;
use std::time::Duration;

use clap::ValueEnum;
use itertools::Itertools;
use larch_simulator::{Mishap, Timed, Verbosity, run_timed};

#[derive(clap::Args)]
pub struct Arguments {
    /// How many vans are timed.
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u16).range(3..))]
    vans: u16,
    /// How many crews' days they take. Each is 170 KB.
    #[arg(long, default_value_t = 800)]
    crews: usize,
    /// The faults, each in a night of its own. With none named, only the good night is run.
    #[arg(long, value_delimiter = ',', num_args = 0.., value_enum, default_values_t = Mishap::value_variants().to_vec())]
    faults: Vec<Mishap>,
    /// How many seconds into the night each begins.
    #[arg(long, default_value_t = 10)]
    fault_at: u64,
    /// Decides the values, and which packets are lost.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Runs only the last of those nights, and prints its trace.
    #[arg(long)]
    trace: bool,
}

impl Arguments {
    pub fn print(&self) -> ExitCode {
        self.try_nights().map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
    }

    fn try_nights(&self) -> Option<()> {
        if self.trace {
            return self.time(self.night(self.faults.last().copied()), Verbosity::Trace).map(drop);
        }
        let good = self.time(self.night(None), Verbosity::Silent)?;
        let (need, sorted) = (self.night(None).need(), good.iter().sorted().collect_vec());
        let (median, worst) = (sorted[sorted.len() / 2], sorted.last()?);
        let ratio = worst.div_duration_f64(need);
        println!(
            "The values need {need:.1?}. The median van takes {median:.1?}, and the worst {worst:.1?}: {ratio:.3} times."
        );
        for &mishap in &self.faults {
            let night = self.night(Some(mishap));
            let [cut_off, neighbours, others] = night.losses(&self.time(night, Verbosity::Silent)?, &good);
            println!(
                "{mishap:?}: vans that were cut off lose {cut_off:.0} s, their neighbours {neighbours:.0}, the others {others:.0}."
            );
        }
        Some(())
    }

    fn night(&self, mishap: Option<Mishap>) -> Timed {
        let mishap = mishap.map(|mishap| (mishap, Duration::from_secs(self.fault_at)));
        Timed { vans: self.vans.into(), crews: self.crews, mishap }
    }

    fn time(&self, night: Timed, verbosity: Verbosity) -> Option<Vec<Duration>> {
        let outcome = run_timed(night, self.seed, verbosity);
        outcome
            .violation
            .inspect(|violation| println!("{night:?} fails {violation}"))
            .is_none()
            .then_some(outcome.times)
    }
}
