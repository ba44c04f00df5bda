//! Looking after a replica: `integrate`, `settings`, `gc`, `backup`, `verify` and `salvage`.

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use clap::Args;
use indicatif::DecimalBytes;
use larchdb::{CommitId, ErrorKind, Integrated, LinkRate, Replica, Role, Salvaged};

use super::write::print_save;
use crate::context::Context;
use crate::exit::failure;
use crate::output::{Row, progress, show};

#[derive(Args)]
pub struct Integrate {
    /// Stop waiting for a commit that is lost for good. `larch status` gives the id
    #[arg(long, value_name = "COMMIT")]
    write_off: Vec<CommitId>,
}

pub fn integrate(context: &mut Context, Integrate { write_off }: Integrate) -> Result<()> {
    let replica = context.replica()?;
    let Integrated { commits, main } = progress::staged("Integrating", |on_progress| {
        if write_off.is_empty() {
            replica.integrate_observed(on_progress)
        } else {
            replica.write_off(&write_off)
        }
    })?;
    if !write_off.is_empty() {
        context.out.note(format_args!(
            "vans that have the lost values will keep them under a tag before-write-off-…, and say so when they sync"
        ));
    }
    let done = format!("Merged {}", show::count(commits as u64, "commit"));
    print_save(context, &done, Row::new().with("merged", commits), "main", &main)
}

#[derive(Args, Default, PartialEq)]
pub struct Settings {
    /// Days that earlier mainlines stay readable
    #[arg(long, value_name = "DAYS")]
    version_days: Option<u32>,
    /// Days that deltas are kept. 0 also gives up undo, and a van's copies of commits that two depots have
    #[arg(long, value_name = "DAYS")]
    change_days: Option<u32>,
    /// On a depot, for the whole fleet: merge edits to different fields of a JSON object with no conflict
    #[arg(long, value_name = "BOOL")]
    merge_fields: Option<bool>,
    /// The most that each link may carry each way, such as 500kbit or 1mbit, or `unlimited`
    #[arg(long, value_name = "RATE")]
    link_rate: Option<LinkRate>,
    /// On a depot: the host:port at which other depots' vans can reach it, or `auto` for where it listens
    #[arg(long, value_name = "ADDRESS")]
    public_address: Option<String>,
    /// The most that the cache of attachments keeps, in megabytes
    #[arg(long, value_name = "MB")]
    attachment_cache: Option<u32>,
}

pub fn settings(context: &mut Context, changes: Settings) -> Result<()> {
    let Settings { version_days, change_days, merge_fields, attachment_cache, link_rate, public_address } =
        changes;
    let replica = context.replica()?;
    public_address.map(|address| replica.set_public_address(Some(&address))).transpose()?;
    merge_fields.map(|merges| replica.set_merges_fields(merges)).transpose()?;
    link_rate.map(|rate| replica.set_link_rate(rate)).transpose()?;
    attachment_cache
        .map(|it| replica.attachments().set_cache_limit(u64::from(it) * 1_000_000))
        .transpose()?;
    let cache = replica.attachments().cache_limit()? / 1_000_000;
    let mut settings = replica.settings()?;
    settings.version_days = version_days.unwrap_or(settings.version_days);
    settings.change_days = change_days.unwrap_or(settings.change_days);
    if version_days.or(change_days).is_some() {
        replica.set_settings(&settings)?;
    }
    let (versions, changes, merges) = (settings.version_days, settings.change_days, replica.merges_fields()?);
    let links = replica.link_settings()?;
    let row = || {
        let row = Row::new().with("version_days", versions).with("change_days", changes);
        show::link_settings_row(row.with("merge_fields", merges).with("attachment_cache", cache), &links)
    };
    context.out.emit(row, || {
        let address = links.public_address.as_deref().unwrap_or("auto");
        let address =
            if replica.role() == Role::Depot { format!("\npublic-address {address}") } else { String::new() };
        let rate = links.rate;
        format!(
            "version-days {versions}\nchange-days {changes}\nmerge-fields {merges}\nlink-rate {rate}{address}\nattachment-cache {cache}"
        )
    })
}

pub fn gc(context: &mut Context) -> Result<()> {
    let replica = context.replica()?;
    let freed = progress::staged("Collecting", |on_progress| replica.gc_observed(on_progress))?.freed_bytes;
    context.out.emit(|| Row::new().with("freed_bytes", freed), || format!("Freed {}", DecimalBytes(freed)))
}

#[derive(Args)]
pub struct Backup {
    /// A new or empty directory. The copy holds this replica's secret key
    dir: PathBuf,
    /// If the directory has an earlier backup of this replica, bring that up to date by copying only what is new
    #[arg(long)]
    update: bool,
    /// Copy even onto a file system, such as exFAT, that lets other users read that key
    #[arg(long)]
    // Off by default, because whoever reads the key can act as this replica. It only lets a backup go onto such a disk, so
    // there is no gain to measure. Give it if that disk is locked away. The journal has no entry on it.
    expose_key: bool,
}

pub fn backup(context: &mut Context, Backup { dir, update, expose_key }: Backup) -> Result<()> {
    // Larch 0.1 did not mark its backups, so this may be one, and the way back.
    let disk = larchdb::Environment::default().disk;
    let replica = match larch_store::Store::has_format_1(disk, context.dir()) {
        Ok(true) => Replica::open_to_read(context.dir())?,
        _ => context.replica()?,
    };
    let copy = progress::busy("Copying", || match (update, expose_key) {
        (false, false) => replica.back_up(&dir),
        (false, true) => replica.back_up_anywhere(&dir),
        (true, false) => replica.update_backup(&dir),
        (true, true) => replica.update_backup_anywhere(&dir),
    });
    let copy = copy.map_err(|error| match error {
        // A backup needs no room on the replica's own disk.
        larchdb::Error::Store(larch_store::Error::Full) => {
            anyhow!("{} has no room for the backup", dir.display())
        }
        error => crate::named::blame_folder(&dir, error),
    })?;
    let (branch, done) = (copy.default_branch(), format!("Backed up to {}", dir.display()));
    print_save(context, &done, show::replica_row(&copy), branch, &copy.snapshot(branch)?)?;
    if replica.is_depot() && super::attachments::depots_in_fleet(&replica)? > 2 {
        context
            .out
            .note("this has only the attachments that this depot keeps, so back up the other depots too");
    }
    Ok(replica.name_lost_edits()?)
}

#[derive(Args)]
pub struct Verify {
    /// Mend any damage from the replica that serves at this host:port
    #[arg(long, value_name = "ADDRESS", value_parser = crate::options::address)]
    pub repair_from: Option<String>,
}

pub fn verify(context: &mut Context, Verify { repair_from }: Verify) -> Result<()> {
    let replica = context.replica()?;
    let verified = progress::staged("Verifying", |on_progress| match &repair_from {
        Some(address) => replica.repair(address),
        None => replica.verify_observed(on_progress),
    })?;
    let (nodes, bytes, damaged) = (verified.nodes, verified.bytes, &verified.damaged);
    let attachments = &verified.attachments;
    let is_whole_depot = damaged.is_empty() && replica.role() == larchdb::Role::Depot;
    let absent = is_whole_depot.then(|| replica.attachments().find_absent(repair_from.as_deref()));
    let absent = absent.transpose()?.unwrap_or_default();
    let land = damaged.is_empty().then(|| replica.snapshot(replica.default_branch())?.land());
    let larchdb::Land { leftovers, holes } = land.transpose()?.unwrap_or_default();
    let history = replica.history_to_come()?;
    let row = || {
        Row::new()
            .with("nodes", nodes)
            .with("bytes", bytes)
            .texts("damaged", damaged.iter().map(|it| it.link.hash))
            .texts("damaged_deltas", verified.damaged_deltas.iter().copied())
            .with("lost_commits", verified.lost_commits)
            .with("attachments", attachments.sound.count + attachments.damaged.len() as u64)
            .texts("damaged_attachments", &attachments.damaged)
            .keys("absent_attachments", absent.iter().map(|it| &it.0))
            .texts("leftovers", &leftovers)
            .texts("holes", &holes)
    };
    let finding = match damaged.len() + verified.damaged_deltas.len() + attachments.damaged.len() {
        0 if verified.lost_commits > 0 => {
            format!("{} lost", show::count(verified.lost_commits, "old commit"))
        }
        0 => "all sound".into(),
        count if verified.has_wrong_bytes || !attachments.damaged.is_empty() => format!("{count} damaged"),
        count => format!("{count} unreadable"),
    };
    context.out.emit(row, || {
        let files = attachments.sound.count + attachments.damaged.len() as u64;
        let files =
            if files > 0 { format!(", and {}", show::count(files, "attachment")) } else { String::new() };
        format!("Checked {}, {}{files}: {finding}", show::count(nodes, "node"), DecimalBytes(bytes))
    })?;
    if let Some(line) = super::attachments::absent_line(&replica, &absent, repair_from.is_some())? {
        context.out.note(line);
    }
    if let Some(history) = history {
        context
            .out
            .note(format_args!("only what is here was checked. {}", super::status::history_line(history)));
    }
    for key in &leftovers {
        context.out.note(format_args!(
            "{key:?} is left over from a split or join, and may cover the same land as another record"
        ));
    }
    for key in &holes {
        context.out.note(format_args!(
            "{key:?} should hold land from a split or join, and is gone; unless it was deleted on purpose, that is a hole"
        ));
    }
    replica.report_lost_edits()?;
    let advice = match (damaged.len(), verified.damaged_deltas.len()) {
        (0, 0) if !attachments.damaged.is_empty() => {
            "attachments are damaged or missing, and are not given out. `serve`, or `larch verify --repair-from ADDRESS`, mends them from a peer that has them"
        }
        (0, _) if verified.lost_commits > 0 => {
            "earlier damage took old commits from this depot. Keep earlier backups. `larch verify --repair-from ADDRESS` fetches them from a peer that has them"
        }
        (0, 0) => return Ok(()),
        _ if !verified.has_wrong_bytes => {
            return Err(failure(
                ErrorKind::Disk,
                "reads failed, and the data may be sound. Check the disk and its cable, and verify again. If they still fail, `larch verify --repair-from ADDRESS` fetches that data from a peer that has it",
            ));
        }
        (0, _) => {
            "stored deltas were damaged. They have been set aside and no data is lost, but check the disk"
        }
        _ if verified.only_in_deleted_work => {
            "stored data was damaged, but only in work that had been deleted or undone. That has been set aside, and the rest is sound. Check the disk"
        }
        _ if repair_from.is_some() => {
            "stored data is damaged, and that peer does not have it, or this disk cannot read it back. Check the disk, try another peer, or restore this replica from a backup"
        }
        _ => {
            "stored data is damaged. `larch verify --repair-from ADDRESS` mends it from a peer that has it. On a lone depot, run `larch salvage` first"
        }
    };
    Err(failure(ErrorKind::Damaged, advice))
}

pub fn salvage(context: &mut Context) -> Result<()> {
    let Salvaged {
        rebuilt_head,
        lost_commits,
        lost_nodes,
        mended_catalog,
        mended_nodes,
        set_aside_nodes,
        damaged_log,
    } = Replica::salvage(context.dir())?;
    let copy = damaged_log.map(|path| path.display().to_string());
    let row = || {
        Row::new()
            .with("rebuilt_head", rebuilt_head)
            .with("lost_saves", lost_commits)
            .with("lost_nodes", lost_nodes)
            .with("mended_nodes", mended_nodes)
            .with("damaged_log", copy.clone())
    };
    context.out.emit(row, || match (lost_commits, rebuilt_head) {
        (true, _) => {
            "The replica opens again, but may lack saves that were in the lost part of its log. Run \
            `larch verify`, and then sync: whatever a peer had taken comes back"
        }
        (false, _) if lost_nodes => {
            "The replica opens again with all its records, but data may have been in the lost part of its log. Run \
            `larch verify`, and mend any damage from a peer"
        }
        (false, true) => "Made the file `head` again; no save is known to be lost",
        (false, false) if mended_nodes + set_aside_nodes > 0 => "Made damaged data again, or set aside what is not needed; `larch verify` tells if any is left",
        (false, false) if mended_catalog || copy.is_some() => "Mended the replica's records; no save is lost",
        (false, false) => "Nothing needed salvaging",
    })?;
    copy.inspect(|copy| context.out.note(format_args!("the damaged log was kept as {copy}")));
    Ok(())
}
