//! The command line.

use std::path::PathBuf;

use clap::{Args, Parser, Subcommand};
use larch_fleet::Scenario;

/// Runs a stand-in fleet of Larch replicas through its nights, checks the result, and prints the figures.
///
/// With no command, everything runs on this machine and is cleaned up afterwards. The commands
/// are the phases of a run on several hosts.
#[derive(Parser)]
#[command(version, args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    pub phase: Option<Phase>,
    #[command(flatten)]
    pub local: Local,
}

#[derive(Args)]
pub struct Local {
    /// The program to run [default: the `larch` beside this one]
    #[arg(long, value_name = "PATH")]
    pub larch: Option<PathBuf>,
    /// Work in this new folder and leave it, with its replicas and logs [default: clean up, under TMPDIR]
    #[arg(long, value_name = "DIR")]
    pub keep: Option<PathBuf>,
    #[command(flatten)]
    pub output: Output,
    #[command(flatten)]
    pub scenario: Scenario,
}

#[derive(Args)]
pub struct Output {
    /// Print the figures as JSON; the table then goes to standard error
    #[arg(long)]
    pub json: bool,
}

#[derive(Subcommand)]
pub enum Phase {
    /// Print a plan that deals a scenario's replicas out to hosts
    Plan(Box<Layout>),
    /// On every host: import the base. The host of depot-1 also founds the fleet and writes the invitations
    Found(OnHost),
    /// On every host: clone its replicas. The host of depot-1, and with devices that of each depot, serves the others until you stop it
    Prepare(OnHost),
    /// On every host: make its crews' day
    Day(OnNight),
    /// On every host: run the night. After a crash, run it again with the same arguments
    Night {
        #[command(flatten)]
        on: OnNight,
        /// When the links open, in Unix seconds; the same on every host, and at least 5 seconds ahead
        #[arg(long, value_name = "TIME")]
        at: u32,
        /// End before the limit, once this host's replicas have all the work and nobody has needed them for this long
        #[arg(long, value_name = "SECONDS")]
        linger: Option<u32>,
    },
    /// On every host: print its report of the night, as JSON
    Report(OnNight),
    /// Anywhere: merge every host's report, check them, and print the figures
    Check {
        /// The plan file
        plan: PathBuf,
        /// One from each host, for each night
        #[arg(required = true)]
        reports: Vec<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
}

#[derive(Args)]
pub struct Layout {
    /// The names or IPv4 addresses of the depots' hosts, separated by commas
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOSTS")]
    pub depot_hosts: Vec<String>,
    /// The same for the vans
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOSTS")]
    pub van_hosts: Vec<String>,
    /// The same for the devices [default: the vans' hosts]
    #[arg(long, value_delimiter = ',', value_name = "HOSTS")]
    pub device_hosts: Vec<String>,
    /// The folder on each host
    #[arg(long)]
    pub dir: PathBuf,
    /// The program on each host
    #[arg(long, default_value = "larch", value_name = "PATH")]
    pub larch: PathBuf,
    /// A host's replicas listen on ports from this one up
    #[arg(long, default_value_t = 7400, value_name = "PORT")]
    pub first_port: u16,
    #[command(flatten)]
    pub scenario: Scenario,
}

#[derive(Args)]
pub struct OnHost {
    /// The plan file
    pub plan: PathBuf,
    /// This host's name in the plan
    #[arg(long)]
    pub host: String,
    /// The file that `found` writes, and that you copy to every host
    #[arg(long, default_value = "invitations.json", value_name = "FILE")]
    pub invitations: PathBuf,
}

#[derive(Args)]
pub struct OnNight {
    #[command(flatten)]
    pub host: OnHost,
    /// Which night, from 1
    #[arg(long, default_value_t = 1)]
    pub night: usize,
}
