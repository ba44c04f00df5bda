//! One exchange with a peer: `clone` and `sync`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use clap::Args;
use indicatif::DecimalBytes;
use larchdb::sync::{CloneOptions, Event, Observer, Synced};
use larchdb::{Replica, Role};

use super::write::print_save;
use crate::context::Context;
use crate::exit::Waiting;
use crate::output::{Row, progress, show};

#[derive(Args)]
pub struct Join {
    /// The host:port of the depot that made the invitation
    #[arg(value_parser = crate::options::address)]
    address: String,
    /// A new or empty directory, or that of a clone to resume [default: the one named by -C]
    dir: Option<PathBuf>,
    /// The file that `larch invite` printed, or - for standard input
    #[arg(long, value_name = "FILE")]
    invite: PathBuf,
    /// Take the data from this bundle, or this replica on a local disk, and fetch only what is newer
    #[arg(long, value_name = "PATH")]
    seed: Option<PathBuf>,
    /// Return once the keys with this prefix are here, and take the rest during `serve`. It may be given many times
    #[arg(long, value_name = "PREFIX", conflicts_with_all = ["only", "only_range", "seed"])]
    first: Vec<std::ffi::OsString>,
    #[command(flatten, next_help_heading = "For a device, which holds only some keys")]
    only: super::scope::Only,
}

pub fn clone(context: &mut Context, Join { address, dir, invite, seed, first, only }: Join) -> Result<()> {
    let invitation = super::fleet::read_secret(&invite, "invitation")?;
    let widens = !first.is_empty();
    let only = only.with_prefixes(first).keys()?;
    if only.is_some() {
        crate::memory::return_pages_sooner();
    }
    let options = CloneOptions { seed, observer: Some(showing_progress("Cloning")) };
    let replica = match only {
        Some(first) if widens => {
            Replica::clone_first(&address, context.new_dir(dir), &invitation, &first, options)?
        }
        Some(only) => Replica::clone_only(&address, context.new_dir(dir), &invitation, &only, options)?,
        None => Replica::clone_from(&address, context.new_dir(dir), &invitation, options)?,
    };
    let done = format!("Joined as {}, in {}", replica.name(), replica.dir().display());
    if let Some(history) = replica.history_to_come()? {
        context.out.note(format_args!("{}", super::status::history_line(history)));
    }
    let branch = replica.default_branch();
    print_save(context, &done, show::replica_row(&replica), branch, &replica.snapshot(branch)?)
}

#[derive(Args)]
pub struct Exchange {
    /// The host:port of a replica that is serving
    #[arg(value_parser = crate::options::address)]
    address: String,
    /// Between depots, on one that will not be retired: succeed although local branches or tags are only here
    #[arg(long)]
    except_local: bool,
    /// On an upgraded copy of an old depot, which you will then delete: give the peer its work, and count as no copy of the peer's
    #[arg(long)]
    // Off by default, since a real depot must take its share of the attachments. See journal/an-upgrade-uses-ordinary-syncs.md.
    from_copy: bool,
}

pub fn sync(context: &mut Context, Exchange { address, except_local, from_copy }: Exchange) -> Result<()> {
    let replica = context.replica()?;
    // A replica too damaged to give its status may still be able to send its work.
    let comparisons = || replica.status().ok().and_then(|status| status.tree_comparisons);
    let earlier = comparisons();
    let taken_back = || replica.review().taken_back().unwrap_or_default();
    let told_before = taken_back();
    let Synced {
        peer,
        mainline,
        commits_gained,
        commits_waiting,
        commits_stuck,
        held,
        write_off_tags,
        is_same_mainline,
        traffic,
        unconfirmed,
    } = match from_copy {
        true => replica.sync_from_copy(&address, showing_progress("Syncing"))?,
        false => replica.sync_observed(&address, showing_progress("Syncing"))?,
    };
    let is_depot = |it: &larchdb::Member| it.name == peer && it.role == Role::Depot;
    let are_depots = replica.role() == Role::Depot && replica.members()?.iter().any(is_depot);
    let row =
        Row::new().with("peer", &peer).text("mainline", mainline).with("same_mainline", is_same_mainline);
    let row = row.with("commits_gained", commits_gained).with("commits_waiting", commits_waiting);
    let row = row.with("commits_stuck", commits_stuck).texts("write_off_tags", &write_off_tags);
    let row = row.texts("unconfirmed", unconfirmed.parts());
    let row = row.with("sent", traffic.sent).with("received", traffic.received);
    let news = Vec::from_iter(taken_back().into_iter().filter(|it| !told_before.contains(it)));
    let attachments = replica.attachments().status()?;
    let row = larchdb::rows::attachments_row(show::fate_row(row, &held, &news), &attachments);
    let (sent, received) = (DecimalBytes(traffic.sent), DecimalBytes(traffic.received));
    let gained = show::count(commits_gained, "commit");
    let outcome = if commits_stuck == 0 { "Synced" } else { "Only partly synced" };
    let done = format!("{outcome} with {peer}: {sent} sent, {received} received, {gained} new in mainline");
    let branch = replica.default_branch();
    print_save(context, &done, row, branch, &replica.snapshot(branch)?)?;
    let current = context.branch_name()?;
    if current != branch {
        context
            .out
            .note(format_args!("a sync sends only {branch}; merge {current} into it to share that work"));
    }
    if let Some(last) = comparisons().filter(|last| earlier.as_ref() != Some(last)) {
        context.out.note(format_args!("mainline came by comparing trees, because {}", last.reason));
    }
    for tag in write_off_tags {
        // A device also gives up commits that the depots have lost, if it has dropped them too.
        let cause =
            if replica.scope().is_partial()? { "a write-off, or a depot's loss," } else { "a write-off" };
        context.out.note(format_args!(
            "{cause} took values from mainline. `larch diff main {tag}` lists them among other changes; \
             save any that you need again, then delete that tag"
        ));
    }
    news.iter().for_each(|it| context.out.note(it));
    match held.into_iter().next() {
        Some(hold) if commits_stuck > 0 => return Err(larchdb::Error::Held(hold.into()).into()),
        hold => hold.into_iter().for_each(|hold| context.out.note(hold)),
    }
    if commits_stuck > 0 {
        if let Some(obstacle) = replica.scope().obstacle()? {
            return Err(Waiting(obstacle).into());
        }
        return Err(Waiting(
            format!(
                "{} cannot merge yet: this was built on work that {peer} lacks, or that a revoked member made, or \
             it needs more room, a repair or a newer Larch there. Nothing is lost; `larch status` on {peer} names that work, and \
             says how to end the wait",
                show::count(commits_stuck as u64, "commit")
            ),
        ).into());
    }
    if are_depots {
        if except_local || from_copy { unconfirmed.except_local() } else { unconfirmed }.require_none()?;
    }
    match super::attachments::undelivered_line(&attachments) {
        Some(line) if attachments.obstacle.is_some() => return Err(Waiting(line).into()),
        line => line.into_iter().for_each(|line| context.out.note(line)),
    }
    if commits_waiting > 0 && !context.out.json {
        let waiting = show::count(commits_waiting as u64, "commit");
        context.out.note(format_args!("mainline still lacks {waiting}; `larch status` lists them"));
    } else if !is_same_mainline && !context.out.json {
        context.out.note(format_args!(
            "{peer} has another mainline than this replica; sync with a depot again later"
        ));
    }
    Ok(())
}

fn showing_progress(message: &'static str) -> Observer {
    let bar = progress::bar(message, progress::BUSY, 0);
    Arc::new(move |event| {
        let (template, done, total) = match event {
            Event::Downloading { done, total } => (progress::BYTES, done, total),
            Event::Copying { done, total } => (progress::KEYS, done, total),
            _ => return,
        };
        // What has arrived must still be applied, which has no measure.
        bar.set_style(progress::style(if done < total { template } else { progress::BUSY }));
        bar.set_length(total);
        bar.set_position(done);
    })
}
