//! The recovery key: `recovery`, and `recover`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use larchdb::{PublicKey, Recovered};

use super::fleet::read_secret;
use crate::context::Context;
use crate::output::Row;

#[derive(Args)]
#[command(after_help = "\
A fleet without a recovery key gets one in two steps:
  larch recovery create FILE   at one depot; then move FILE to a place that is no server
  larch recovery trust KEY     at every other depot
Vans trust the key once they have heard from all depots that they do.")]
pub struct Recovery {
    #[command(subcommand)]
    action: Option<Action>,
    /// Stop trusting the present key, because it is lost or stolen. Every replica must be told separately
    #[arg(long, global = true)]
    // Off by default, because a replica that changes its key by mistake stops heeding the fleet's rulings. There is no
    // gain to measure. Give it when the key is lost or stolen: journal/revoking-a-depot.md.
    replace: bool,
}

impl Recovery {
    pub fn only_lists(&self) -> bool {
        self.action.is_none()
    }
}

#[derive(Subcommand)]
enum Action {
    /// On a depot: make a recovery key, and trust it
    Create {
        /// A new file for the secret
        file: PathBuf,
    },
    /// Trust a recovery key that was made elsewhere
    Trust {
        /// Its public half, as `larch recovery` prints it
        key: PublicKey,
    },
}

pub fn recovery(context: &mut Context, Recovery { action, replace }: Recovery) -> Result<()> {
    let replica = context.replica()?;
    match &action {
        Some(Action::Create { file }) => drop(replica.create_recovery_key(file, replace)?),
        Some(Action::Trust { key }) => replica.trust_recovery_key(*key, replace)?,
        None => {}
    }
    let key = replica.membership()?.recovery_key.map(|key| key.to_string());
    let text = || key.clone().unwrap_or("This replica trusts no recovery key".into());
    context.out.emit(|| Row::new().with("recovery_key", &key), text)?;
    if let Some(Action::Create { file }) = action.filter(|_| !context.out.json) {
        let next = match replace {
            true => "`larch recovery trust KEY --replace` on every other replica",
            false => "`larch recovery trust KEY` at every other depot",
        };
        context
            .out
            .note(format_args!("move {} to a place that is no server, and run {next}", file.display()));
    }
    Ok(())
}

#[derive(Args)]
pub struct Recover {
    /// The file with the recovery key's secret, or - for standard input
    file: PathBuf,
    /// Also let this member back in, by name or key. May be repeated
    #[arg(long, value_name = "MEMBER")]
    reinstate: Vec<String>,
}

pub fn recover(context: &mut Context, Recover { file, reinstate }: Recover) -> Result<()> {
    let (key, reinstate) =
        (read_secret(&file, "recovery key")?, Vec::from_iter(reinstate.iter().map(String::as_str)));
    let Recovered { depots, reinstated, still_revoked } = context.replica()?.recover(&key, &reinstate)?;
    // Rulings are ordered by their seconds, and the operator's next must not tie with this one.
    std::thread::sleep(std::time::Duration::from_secs(1));
    let row = || {
        Row::new()
            .with("depots", &depots)
            .with("reinstated", &reinstated)
            .with("still_revoked", &still_revoked)
    };
    let text = || {
        let lists = [
            ("Depots in the fleet", &depots),
            ("Let back in", &reinstated),
            (
                "A revoked depot had shut out a key of these, and it stays out unless you --reinstate it",
                &still_revoked,
            ),
        ];
        let lines = lists.iter().filter(|(_, names)| !names.is_empty());
        let lines = lines.map(|(title, names)| format!("\n{title}: {}", names.join(", ")));
        format!("Settled. The other replicas learn of it as they sync{}", String::from_iter(lines))
    };
    context.out.emit(row, text)
}
