//! `status`.

use anyhow::Result;
use indicatif::DecimalBytes;
use itertools::Itertools;
use larchdb::{CommitId, LocalWork, LogEntry, MissingCopies, Role, Status, Waiting};

use crate::context::Context;
use crate::output::show;

/// A depot's inbox can hold thousands.
const MOST_LISTED: usize = 10;

pub fn status(context: &mut Context) -> Result<()> {
    let replica = context.replica()?;
    let (status, branch) = (replica.status()?, replica.default_branch());
    let membership = replica.membership()?;
    let out_of_touch = replica.depots_out_of_touch()?;
    let row = || show::status_row(&status, &membership, &replica);
    let warned = membership.warnings.iter().map(|warning| format!("Warning: {warning}"));
    context.out.emit(row, || {
        lines(&status, branch)
            .into_iter()
            .chain(out_of_touch.iter().map(out_of_touch_line))
            .chain(warned)
            .join("\n")
    })?;
    let current = context.branch_name()?;
    if current != branch {
        let version = show::version(&replica.snapshot(&current)?);
        context.out.note(format_args!("the branch being worked on is {current}: {version}"));
    }
    Ok(())
}

pub fn out_of_touch_line(
    larchdb::sync::OutOfTouch { depot, known_until }: &larchdb::sync::OutOfTouch,
) -> String {
    match known_until {
        Some(time) => format!("Calls to {depot} are known only up to {}", show::time(*time)),
        None => format!("Calls to {depot} are not known here"),
    }
}

fn lines(status: &Status, branch: &str) -> Vec<String> {
    let next_step =
        if status.role == Role::Depot { "`larch integrate` merges" } else { "`larch sync ADDRESS` sends" };
    let mut lines = vec![format!("{}, a {} of fleet {}", status.name, status.role, status.fleet)];
    lines.extend(status.mainline.coverage().map(|held| format!("It is a device, and holds only {held}")));
    lines.push(format!("Branch {branch}: {}", show::version(&status.branch)));
    if status.unsealed_edits > 0 {
        let edits = show::count(status.unsealed_edits, "edit");
        lines.push(format!("  {edits} saved since the last commit; {next_step} saved work"));
    }
    if status.branch.conflict_count() > 0 {
        lines.push("  `larch conflicts` lists the conflicts".into());
    }
    lines.push(match status.mainline_commits {
        0 => "Mainline: no commits yet".into(),
        commits => {
            let (commits, arrived) = (show::count(commits, "commit"), show::time(status.mainline_arrived));
            format!("Mainline: {}\n  {commits}, as of {arrived}", show::version(&status.mainline))
        }
    });
    if let Some(night) = status.overnight {
        let (commits, edits) = (show::count(night.commits, "commit"), show::count(night.edits, "edit"));
        let (since, deleted) = (show::time(night.since), show::count(night.deleted, "deletion"));
        lines.push(format!(
            "  Since {since}: {commits}, {edits}, {deleted}; `larch diff main@evening main` lists them"
        ));
    }
    lines.extend(status.history_to_come.map(|it| format!("  {}", history_line(it))));
    if status.lost_commits > 0 {
        let lost = show::count(status.lost_commits, "old commit");
        lines.push(format!("  Lost to damage: {lost}; `larch verify --repair-from ADDRESS` asks a peer"));
    }
    if let Some(ahead) = &status.ahead {
        let commits = show::count(status.commits_behind(), "commit");
        lines.push(format!("  {commits} behind {}, when last heard", ahead.peer));
    }
    if let Some(last) = &status.tree_comparisons {
        let (peer, time) = (&last.peer, show::time(last.time));
        lines.push(format!("  Compared trees with {peer} at {time}, because {}", last.reason));
    }
    lines.extend(status.transfers.iter().flat_map(super::links::transfer_lines));
    if status.links.is_paused {
        lines.push("Links are paused until `larch resume`".into());
    } else if status.links.rate.bytes_a_second().is_some() {
        lines.push(format!("Each link is limited to {}", status.links.rate));
    }
    lines.extend(unmerged_lines(status, next_step));
    lines.extend(super::review::status_lines(status));
    lines.extend(status.waiting.iter().take(MOST_LISTED).map(|waiting| waiting_line(waiting, status)));
    if status.waiting.iter().any(|waiting| waiting.missing().next().is_some()) {
        lines.push("  If one is lost for good, `larch integrate --write-off COMMIT` ends the wait".into());
    }
    if !status.local_work.is_empty() {
        lines.push(format!("Only on this replica, until it is merged into {branch}:"));
        let line = |work: &LocalWork| format!("  {}: {}", work.name, show::count(work.edits, "edit"));
        lines.extend(status.local_work.iter().map(line));
    }
    lines.extend(missing_copies_lines(status.missing_copies));
    lines.extend(super::attachments::status_lines(&status.attachments));
    let [used, free] = [status.usage.disk_bytes, status.usage.free_bytes].map(DecimalBytes);
    lines.push(format!("Disk: {used} used, {free} free"));
    lines
}

fn missing_copies_lines(MissingCopies { awaited, given_up, left_to_depots }: MissingCopies) -> Vec<String> {
    let kinds = [
        (awaited, "not copied yet; a sync with a depot does that, given room"),
        (given_up, "given up, and perhaps on only one depot; back up that depot"),
        (left_to_depots, "given up, and on two depots"),
    ];
    let lines = kinds.into_iter().filter(|(commits, _)| *commits > 0);
    let mut lines =
        lines.map(|(commits, kind)| format!("  {} {kind}", show::count(commits, "commit"))).collect_vec();
    if !lines.is_empty() {
        lines.insert(0, "No copy here, so perhaps only depots and their backups hold:".into());
    }
    lines
}

pub fn history_line(larchdb::HistoryToCome { commits, of }: larchdb::HistoryToCome) -> String {
    let (done, commits) =
        (of.saturating_sub(commits) * 100 / of.max(1), show::count(commits, "older commit"));
    format!("History to come: {commits}, with {done}% taken; `serve` or `sync` takes them from another depot")
}

fn unmerged_lines(status: &Status, next_step: &str) -> Vec<String> {
    let holder = |entry: &LogEntry| status.holders.get(&entry.id);
    let (delivered, left): (Vec<_>, Vec<_>) =
        status.inbox.iter().partition(|entry| holder(entry).is_some_and(|it| it.role == Role::Depot));
    let groups = [
        (delivered, "Delivered to a depot, and not yet in this mainline", String::new()),
        (left, "Not yet in mainline", format!("; {next_step} such work")),
    ];
    let mut lines = Vec::new();
    for (entries, heading, advice) in groups.into_iter().filter(|(entries, ..)| !entries.is_empty()) {
        lines.push(format!("{heading}: {}{advice}", show::count(entries.len() as u64, "commit")));
        lines.extend(entries.into_iter().rev().take(MOST_LISTED).map(|entry| {
            let place = holder(entry).map(|it| format!("  (with {})", it.name));
            format!("  {}{}", show::commit(entry), place.unwrap_or_default())
        }));
    }
    lines
}

fn waiting_line(waiting: &Waiting, status: &Status) -> String {
    if let Some(rule) = waiting.unknown_rules.first() {
        let id = waiting.id.short();
        return format!(
            "Commit {id} merges by rule {rule}, which is newer than this program: upgrade Larch here"
        );
    }
    if let Some(failure) = &waiting.failure {
        let id = waiting.id.short();
        return format!(
            "Commit {id} failed to merge, and `serve` or `larch integrate` tries it again: {failure}"
        );
    }
    if let Some(mainline) = waiting.needs_mainline.filter(|_| waiting.needs.is_empty()) {
        let id = waiting.id.short();
        return format!(
            "Commit {id} waits for another depot to list the commits of mainline {mainline}. Link every pair of depots, and revoke any that is gone"
        );
    }
    let need = |id: &CommitId| match waiting.coming.get(id) {
        Some(name) if *name == status.name => format!("{}, which waits too", id.short()),
        Some(name) => format!("{}, which {name} has and was sending", id.short()),
        None if waiting.older == Some(*id) => format!("{}, of the history to come", id.short()),
        None => id.to_string(),
    };
    format!("Commit {} waits for {}", waiting.id.short(), waiting.needs.iter().map(need).join("; "))
}
