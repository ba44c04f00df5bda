//! `status`.

use anyhow::Result;
use indicatif::DecimalBytes;
use itertools::Itertools;
use larchdb::{CommitId, Role, Status, Waiting};

use crate::context::Context;
use crate::output::show;

/// A depot's inbox can hold thousands.
const MOST_LISTED: usize = 10;

pub fn status(context: &mut Context) -> Result<()> {
    let replica = context.replica()?;
    let (status, branch) = (replica.status()?, replica.default_branch());
    context.out.emit(|| show::status_row(&status, &replica), || lines(&status, branch).join("\n"))?;
    let current = context.branch_name()?;
    if current != branch {
        let version = show::version(&replica.snapshot(&current)?);
        context.out.note(format_args!("the branch being worked on is {current}: {version}"));
    }
    Ok(())
}

fn lines(status: &Status, branch: &str) -> Vec<String> {
    let next_step =
        if status.role == Role::Depot { "`larch integrate` merges" } else { "`larch sync ADDRESS` sends" };
    let mut lines = vec![format!("{}, a {} of fleet {}", status.name, status.role, status.fleet)];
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
    if !status.inbox.is_empty() {
        lines.push(format!(
            "Not yet in mainline: {}; {next_step} such work",
            show::count(status.inbox.len() as u64, "commit")
        ));
        lines.extend(
            status.inbox.iter().rev().take(MOST_LISTED).map(|entry| format!("  {}", show::commit(entry))),
        );
    }
    for Waiting { id, needs } in status.waiting.iter().take(MOST_LISTED) {
        lines.push(format!(
            "Commit {} waits for {}",
            id.short(),
            needs.iter().map(CommitId::to_string).join(", ")
        ));
    }
    if !status.waiting.is_empty() {
        lines.push("  If one is lost for good, `larch integrate --write-off COMMIT` ends the wait".into());
    }
    let [used, free] = [status.usage.disk_bytes, status.usage.free_bytes].map(DecimalBytes);
    lines.push(format!("Disk: {used} used, {free} free"));
    lines
}
