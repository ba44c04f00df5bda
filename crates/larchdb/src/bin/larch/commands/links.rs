//! What a driver does about the links: `wait`, `pause` and `resume`.

use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{ArgGroup, Args};
use indicatif::{DecimalBytes, HumanDuration};
use itertools::Itertools;
use larchdb::rows::{link_settings_row, transfers_row};
use larchdb::{Goal, Remaining, Replica, Transfers, Whereabouts};

use crate::context::Context;
use crate::exit::Waiting;
use crate::output::{Row, progress, show};

const SHOW_EVERY: Duration = Duration::from_secs(1);

#[derive(Args)]
#[command(group(ArgGroup::new("goal").required(true).multiple(true)))]
pub struct Wait {
    /// Until a depot holds all of this van's work and attachments, and all that it carries for other crews
    #[arg(long, group = "goal")]
    delivered: bool,
    /// Until that work is in mainline too, and this van has the depot's mainline
    #[arg(long, group = "goal")]
    current: bool,
    /// For a van that will not be wiped: succeed although local branches, tags or a busy program's latest saves are only here
    #[arg(long)]
    except_local: bool,
    /// Give up after this long, and exit with 11 [default: never]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    timeout: Option<Duration>,
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let duration = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    duration.ok_or("a timeout is a number of seconds, such as 600")
}

pub fn wait(context: &mut Context, Wait { delivered, current, except_local, timeout }: Wait) -> Result<()> {
    let replica = context.replica()?;
    let (wait, started) =
        (replica.start_wait(if current { Goal::Current } else { Goal::Delivered })?, Instant::now());
    let wait = if delivered { wait.and_delivered() } else { wait };
    let wait = if except_local { wait.except_local() } else { wait };
    let left = || timeout.unwrap_or(Duration::MAX).saturating_sub(started.elapsed());
    let (bar, mut has_warned) = (progress::bar("Waiting", progress::BUSY, 0), false);
    while !wait.at_most(left().min(SHOW_EVERY))? {
        let (standing, obstacle) = (standing(&replica, &wait)?, obstacle(&replica)?);
        if left().is_zero() {
            let all = [format!(
                "the time ran out with no word from a depot that it is done. When last heard: {standing}"
            )]
            .into_iter()
            .chain(obstacle.map(Into::into));
            return Err(Waiting(all.format("; ").to_string()).into());
        }
        if let Some(obstacle) = obstacle.filter(|_| !std::mem::replace(&mut has_warned, true)) {
            bar.suspend(|| context.out.note(obstacle));
        }
        bar.set_message(standing);
    }
    drop(bar);
    let status = replica.status()?;
    status.taken_back.iter().for_each(|it| context.out.note(it));
    for work in status.local_work {
        let (edits, branch) = (show::count(work.edits, "edit"), replica.default_branch());
        context
            .out
            .note(format_args!("{} has {edits} that will stay here until merged into {branch}", work.name));
    }
    let transfers = replica.transfers()?;
    let row = || transfers_row(Row::new().with("reached", true), transfers.as_ref());
    let has_newer = wait.has_left_newer_work();
    if has_newer {
        context.out.note("a program keeps saving here. Before you wipe this van, stop that and wait again");
    }
    context.out.emit(row, || match current {
        true if has_newer => {
            "This van's work is in mainline but for the latest saves, and its mainline is current"
        }
        false if has_newer => "A depot has this van's work but for the latest saves",
        true => "This van's work is in mainline, and its mainline is current",
        false if except_local => "A depot has all the work of this crew's branch",
        false => "A depot has all of this van's work",
    })
}

fn standing(replica: &Replica, wait: &larchdb::Wait) -> Result<String> {
    let carried = Some(wait.unconfirmed()?.commits).filter(|&count| count > 0);
    let carried = carried
        .map(|it| format!("Also kept here, and not known to be at a depot: {}", show::count(it, "commit")));
    let attachments = super::attachments::undelivered_line(&replica.attachments().status()?);
    Ok(replica
        .transfers()?
        .iter()
        .flat_map(transfer_lines)
        .chain(attachments)
        .chain(carried)
        .map(|line| line.trim().to_owned())
        .join(". "))
}

fn obstacle(replica: &Replica) -> Result<Option<&'static str>> {
    Ok(if replica.link_settings()?.is_paused {
        Some("the links are paused until `larch resume`")
    } else if replica.transfers()?.is_some_and(|it| it.peers.is_none()) {
        Some("nothing serves this van; start `larch serve --peer ADDRESS`")
    } else {
        None
    })
}

pub fn transfer_lines(Transfers { work, peers, sending, receiving, delays }: &Transfers) -> Vec<String> {
    let place = match work {
        Whereabouts::OnlyHere => "some is only here",
        Whereabouts::WithVan => "with another van, and not yet known to be at a depot",
        Whereabouts::AtDepot => "at a depot",
        Whereabouts::InMainline => "all in mainline",
    };
    let mut lines = vec![format!("This crew's work: {place}")];
    lines.extend(peers.as_ref().map(|peers| match peers.is_empty() {
        true => "Linked to no peer".into(),
        false => format!("Linked to {}", peers.join(", ")),
    }));
    lines.extend(remaining(sending).map(|left| format!("  To send: {left}")));
    lines.extend(remaining(receiving).map(|left| format!("  To receive: {left}")));
    lines.extend(delays.iter().map(|why| format!("  Held up: {why}")));
    lines
}

fn remaining(left: &Remaining) -> Option<String> {
    let edits = (left.edits > 0).then(|| show::count(left.edits, "edit"));
    let bytes = left.bytes.filter(|&bytes| bytes > 0).map(|bytes| format!("{} left", DecimalBytes(bytes)));
    let time = left.seconds().filter(|&seconds| seconds > 0).map(|seconds| {
        format!(
            "about {} at {}/s",
            HumanDuration(Duration::from_secs(seconds)),
            DecimalBytes(left.bytes_a_second)
        )
    });
    Some([edits, bytes, time].into_iter().flatten().join(", ")).filter(|text| !text.is_empty())
}

pub fn set_paused(context: &mut Context, is_paused: bool) -> Result<()> {
    let replica = context.replica()?;
    if is_paused { replica.pause() } else { replica.resume() }?;
    let settings = replica.link_settings()?;
    let done = if is_paused { "Paused the links until `larch resume`" } else { "Resumed the links" };
    context.out.emit(|| link_settings_row(Row::new(), &settings), || done)
}
