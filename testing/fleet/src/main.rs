//! `larch-fleet`: runs the phases, prints the figures, and cleans up.

mod arguments;

use std::{io::Write, path::Path, process::ExitCode, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use arguments::{Arguments, Local, OnHost, OnNight, Output, Phase};
use clap::Parser;
use itertools::Itertools;
use larch_fleet::{Host, HostPlan, Plan, Report, Scenario, Summary, files, step, table, until_interrupted};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

fn main() -> ExitCode {
    run(Arguments::parse()).unwrap_or_else(|error| {
        eprintln!("larch-fleet: {error:#}");
        ExitCode::from(2)
    })
}

fn run(Arguments { phase, local }: Arguments) -> Result<ExitCode> {
    // Each link holds several sockets.
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    if let Some(phase) = phase {
        return until_interrupted(run_phase(phase));
    }
    if let Some(dir) = &local.keep {
        ensure!(!dir.exists(), "{} exists: --keep needs a new folder", dir.display());
        return until_interrupted(run_locally(&local, dir));
    }
    let scratch = tempfile::Builder::new().prefix("larch-fleet-").tempdir()?;
    let outcome = until_interrupted(run_locally(&local, scratch.path()));
    // A process that has just been killed may still be finishing a write.
    let removed = (0..50).any(|attempt| {
        std::thread::sleep(Duration::from_millis(10 * attempt));
        std::fs::remove_dir_all(&scratch).is_ok()
    });
    ensure!(removed, "cannot remove {}", scratch.path().display());
    outcome
}

async fn run_locally(local: &Local, dir: &Path) -> Result<ExitCode> {
    let larch = match &local.larch {
        Some(larch) => larch.clone(),
        None => std::env::current_exe()?.with_file_name("larch"),
    };
    let plan = Plan::local(local.scenario.clone(), dir.to_owned(), larch)?;
    let host = Host::open(plan.clone(), "local", dir.join("invitations.json")).await?;
    step("importing the base", host.found()).await?;
    step("cloning the replicas", host.prepare()).await?;
    let mut nights = Vec::new();
    for night in 0..plan.scenario.nights {
        step(&format!("day {}", night + 1), host.day(night)).await?;
        step(&format!("night {}", night + 1), host.night(night, None, Some(0.0))).await?;
        let summary = Summary::merge(&plan, &[step("checking", host.report(night)).await?])?;
        let failed = !summary.problems.is_empty();
        nights.push(summary);
        // The model of later nights takes this one to have converged.
        if failed {
            break;
        }
    }
    print_figures(&plan.scenario, nights, &local.output)
}

async fn run_phase(phase: Phase) -> Result<ExitCode> {
    match phase {
        Phase::Plan(layout) => {
            let empty = HostPlan { dir: layout.dir, larch: layout.larch, replicas: Default::default() };
            let device_hosts =
                if layout.device_hosts.is_empty() { &layout.van_hosts } else { &layout.device_hosts };
            let plan = Plan::spread(
                layout.scenario,
                [&layout.depot_hosts, &layout.van_hosts, device_hosts],
                &empty,
                layout.first_port,
            )?;
            print_json(&plan)?;
        }
        Phase::Found(on) => open(Plan::read(&on.plan)?, on).await?.found().await?,
        Phase::Prepare(on) => open(Plan::read(&on.plan)?, on).await?.prepare().await?,
        Phase::Day(on) => {
            let (host, night) = open_night(on).await?;
            host.day(night).await?;
        }
        Phase::Night { on, at, linger } => {
            let (host, night) = open_night(on).await?;
            host.night(night, Some(at.into()), linger.map(f64::from)).await?;
        }
        Phase::Report(on) => {
            let (host, night) = open_night(on).await?;
            print_json(&host.report(night).await?)?;
        }
        Phase::Check { plan, reports, output } => {
            let plan = Plan::read(&plan)?;
            let reports: Vec<Report> = reports.iter().map(|path| files::read_json(path)).try_collect()?;
            return print_figures(&plan.scenario, Summary::merge_by_night(&plan, reports)?, &output);
        }
    }
    Ok(ExitCode::SUCCESS)
}

async fn open(plan: Plan, on: OnHost) -> Result<Arc<Host>> {
    Host::open(plan, &on.host, on.invitations).await
}

async fn open_night(on: OnNight) -> Result<(Arc<Host>, usize)> {
    let plan = Plan::read(&on.host.plan)?;
    let nights = plan.scenario.nights;
    let night = on.night.checked_sub(1).filter(|&night| night < nights);
    let night = night.with_context(|| format!("--night must be from 1 to {nights}"))?;
    Ok((open(plan, on.host).await?, night))
}

fn print_figures(scenario: &Scenario, mut nights: Vec<Summary>, output: &Output) -> Result<ExitCode> {
    Summary::judge_lost_time(scenario, &mut nights);
    let text = format!("\n{scenario}\n\n{}", table(&nights));
    if output.json {
        eprint!("{text}");
        print_json(&serde_json::json!({ "scenario": scenario, "nights": nights }))?;
    } else {
        write!(std::io::stdout(), "{text}")?;
    }
    Ok(if nights.iter().all(|night| night.problems.is_empty()) {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn print_json(value: &impl serde::Serialize) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{}", serde_json::to_string_pretty(value)?)?)
}
