//! Branches and tags, and bringing work from one to another.

use anyhow::Result;
use clap::Args;
use itertools::Itertools;
use larchdb::{Branch, KeyRange, Reverting, Snapshot};

use super::write::print_save;
use crate::context::Context;
use crate::options::{Expect, Revision, TakenBack};
use crate::output::{Row, progress, show};

#[derive(Args)]
pub struct Name {
    /// The name to make [default: list them all]
    name: Option<String>,
    #[command(flatten)]
    revision: Revision,
    /// Delete the name
    #[arg(short, long, requires = "name", conflicts_with = "revision")]
    delete: bool,
}

impl Name {
    pub fn only_lists(&self) -> bool {
        self.name.is_none()
    }
}

pub fn branch(context: &mut Context, Name { name, revision, delete }: Name) -> Result<()> {
    let replica = context.replica()?;
    let Some(name) = name else { return list(context, "branch", replica.branches()?) };
    if delete {
        let last = replica.delete_branch(&name)?;
        print(context, "branch", &name, "Deleted ", &last)?;
        let home = replica.snapshot(replica.default_branch())?;
        for commit in last.origin().commits {
            if home.log()?.process_results(|mut log| log.any(|entry| entry.id == commit))? {
                continue;
            }
            context.out.note(format_args!(
                "its work was not merged; `larch merge {}` brings it back",
                commit.short()
            ));
        }
        return Ok(());
    }
    let made = replica.create_branch(&name, &context.revision_name(&revision)?)?;
    print(context, "branch", &name, "Made ", &made.snapshot()?)?;
    if !context.out.json {
        context.out.note(format_args!("to work on it, add `-b {name}` to a command, or set LARCH_BRANCH"));
    }
    Ok(())
}

pub fn tag(context: &mut Context, Name { name, revision, delete }: Name) -> Result<()> {
    let replica = context.replica()?;
    let Some(name) = name else { return list(context, "tag", replica.tags()?) };
    if delete {
        replica.delete_tag(&name)?;
        return context.out.emit(|| Row::new().with("tag", &name), || format!("Deleted {name}"));
    }
    let tagged = replica.tag(&name, &context.revision_name(&revision)?)?;
    print(context, "tag", &name, "Tagged ", &tagged)
}

fn list(context: &mut Context, kind: &str, names: Vec<String>) -> Result<()> {
    let (replica, current) = (context.replica()?, context.branch_name()?);
    for name in names {
        match replica.snapshot(&name) {
            // It has been deleted meanwhile.
            Err(larchdb::Error::NotFound { .. }) => {}
            version => print(context, kind, &name, if name == current { "* " } else { "  " }, &version?)?,
        }
    }
    Ok(())
}

fn print(context: &mut Context, kind: &str, name: &str, before: &str, version: &Snapshot) -> Result<()> {
    let text = || format!("{before}{name}: {}", show::version(version));
    context.out.emit(|| show::version_row(Row::new().with(kind, name), version), text)
}

#[derive(Args)]
pub struct Merge {
    /// A branch, tag, commit or mainline
    revision: String,
    #[command(flatten)]
    expect: Expect,
}

pub fn merge(context: &mut Context, Merge { revision, expect }: Merge) -> Result<()> {
    let branch = context.branch(&expect)?;
    let merged = progress::busy("Merging", || branch.merge(&revision))?;
    print_save(context, &format!("Merged {revision}"), Row::new(), branch.name(), &merged)
}

#[derive(Args)]
pub struct Pick {
    /// The commit, as `larch log` names it
    commit: String,
    #[command(flatten)]
    expect: Expect,
}

#[derive(Args)]
pub struct Revert {
    /// The commit, as `larch log` names it
    #[arg(required_unless_present = "author")]
    commit: Option<String>,
    /// All the commits of this member
    #[arg(long, value_name = "NAME")]
    author: Option<String>,
    /// Only commits saved from this date on, such as 2027-03-01 (in UTC) or 2027-03-01T18:00+01:00
    #[arg(long, value_name = "DATE", value_parser = larchdb::parse_time)]
    since: Option<u64>,
    /// Only commits saved before this date
    #[arg(long, value_name = "DATE", value_parser = larchdb::parse_time)]
    until: Option<u64>,
    #[command(flatten)]
    writes: TakenBack,
    /// Say what would be withdrawn, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    expect: Expect,
}

fn revert_some(context: &mut Context, branch: &Branch, which: &Reverting) -> Result<()> {
    let done = progress::busy("Reverting", || branch.revert_some(which))?;
    let (keys, commits) = (show::count(done.keys, "key"), show::count(done.commits.len() as u64, "commit"));
    let text = || match which.dry_run {
        true => {
            let ids = done.commits.iter().map(|id| format!("\n  {}", id.short())).join("");
            format!("Would revert the writes of {commits} to {keys}:{ids}")
        }
        false => {
            format!(
                "Reverted the writes of {commits} to {keys}. {} has {}",
                branch.name(),
                show::version(&done.branch)
            )
        }
    };
    let lines = || [text()].into_iter().chain(super::review::write_lines(&done.writes)).join("\n");
    context.out.emit(|| show::reverted_row(&done, branch.name()), lines)?;
    if done.rewritten > 0 {
        context.out.note(format_args!(
            "later saves of that commit wrote {} again, and all of their values stay; add those to --saves to take them too",
            show::count(done.rewritten, "key")
        ));
    }
    if done.still_shown > 0 {
        context.out.note(format_args!(
            "another commit made the same edit to {}, so that stays; `larch history KEY` names the commit to revert too",
            show::count(done.still_shown, "key")
        ));
    }
    if done.earlier_saves > 0 {
        context.out.note(format_args!(
            "at {}, that includes an earlier save whose value the same commit replaced; --saves or --deletions spares those",
            show::count(done.earlier_saves, "key")
        ));
    }
    for (ids, what) in [
        (
            &done.kept_withdrawals,
            "these commits also took work back, and that stays; `larch show` names what to cherry-pick",
        ),
        (
            &done.dated_outside,
            "mainline took these commits in that time, but they stay, since their author's clock dates them outside it",
        ),
    ] {
        if !ids.is_empty() {
            context.out.note(format_args!("{what}: {}", ids.iter().map(|id| id.short()).join(" ")));
        }
    }
    Ok(())
}

pub fn revert(context: &mut Context, it: Revert) -> Result<()> {
    let Revert { commit, author, since, until, writes, dry_run, expect } = it;
    let which = Reverting {
        commit,
        author,
        since,
        until,
        range: writes.keys()?,
        except: writes.except()?,
        saves: writes.saves,
        only_deletions: writes.deletions,
        dry_run,
        list_writes: writes.list,
    };
    let branch = context.branch(&expect)?;
    let Some(commit) = which.whole_commit() else { return revert_some(context, &branch, &which) };
    let (saved, has_kept) = progress::busy("Reverting", || branch.revert_and_tell(commit))?;
    print_save(context, &format!("Reverted {commit}"), Row::new(), branch.name(), &saved)?;
    if !saved.guesses()?.is_empty() {
        context
            .out
            .note(format_args!("what its keys show is {}; `larch sync` settles it", show::PROVISIONAL));
    }
    let reverted = context.replica()?.show(commit)?;
    let saves = reverted.saves()?.len();
    if saves > 1 {
        context.out.note(format_args!(
            "that took all {saves} saves of {commit}. `larch show {commit} --saves` lists them, and `larch cherry-pick {commit}` brings them back"
        ));
    }
    let marks = reverted.marks(KeyRange::ALL)?;
    let kept = marks.process_results(|marks| marks.filter(|(_, mark)| !mark.targets().is_empty()).count())?;
    if has_kept {
        context.out.note(format_args!(
            "{commit} also put keys back ({kept}), and that is final here; `larch show {commit}` names the commits to cherry-pick for those"
        ));
    }
    Ok(())
}

pub fn cherry_pick(context: &mut Context, Pick { commit, expect }: Pick) -> Result<()> {
    let branch = context.branch(&expect)?;
    let saved = progress::busy("Applying", || branch.cherry_pick(&commit))?;
    print_save(context, &format!("Applied {commit}"), Row::new(), branch.name(), &saved)
}
