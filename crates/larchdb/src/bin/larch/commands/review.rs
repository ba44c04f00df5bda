//! Review before mainline: `policy`, `held`, `accept` and `reject`.

use anyhow::Result;
use clap::Args;
use indicatif::HumanCount;
use itertools::Itertools;
use larchdb::{
    Division, FieldCounts, HeldWork, PolicyChange, Rejecting, ReviewPolicy, Role, SavedWrite, Status,
};

use crate::context::Context;
use crate::options::TakenBack;
use crate::output::{OneLine, Row, progress, show};

const MOST_LISTED: usize = 10;

#[derive(Args, Default, PartialEq)]
#[command(
    after_help = "Limits apply to one crew's saves of one date, in UTC. What is not mentioned stays as it is."
)]
pub struct Policy {
    /// Hold a crew's work once it has deleted more keys than this
    #[arg(long, value_name = "KEYS")]
    hold_deletes: Option<u64>,
    /// But only if that is also more than this percentage of the keys [default with --hold-deletes: 0]
    #[arg(long, value_name = "PERCENT")]
    hold_percent: Option<u64>,
    /// Hold a crew's work once it has deleted, overwritten or withdrawn more keys than this
    #[arg(long, value_name = "KEYS")]
    hold_edits: Option<u64>,
    /// Hold all of this member's work. May be repeated
    #[arg(long, value_name = "NAME")]
    hold_member: Vec<String>,
    /// Stop doing so. May be repeated
    #[arg(long, value_name = "NAME")]
    release_member: Vec<String>,
    /// Start from holding nothing. Work that is no longer held merges at once
    #[arg(long)]
    off: bool,
    /// Start from a new fleet's limits: over 1,000 deletions and 25% of the keys, over 10,000 deletions, or over 75,000 edits. Held members stay held
    #[arg(long, conflicts_with = "off")]
    default: bool,
}

pub fn policy(context: &mut Context, it: Policy) -> Result<()> {
    let change = PolicyChange {
        start: it.off.then_some(ReviewPolicy::OFF),
        default_limits: it.default,
        deletes: it.hold_deletes,
        deletes_percent: it.hold_percent,
        edits: it.hold_edits,
        hold: it.hold_member.clone(),
        release: it.release_member,
    };
    let replica = context.replica()?;
    let review = replica.review();
    let policy =
        if change == PolicyChange::default() { review.policy()? } else { review.set_policy(change)? };
    context.out.emit(|| show::policy_row(&policy), || describe(&policy))?;
    let members = replica.members()?;
    for name in it.hold_member.iter().filter(|name| members.iter().all(|member| member.name != **name)) {
        context.out.note(format_args!("no member is called {name} yet; `larch members` lists them"));
    }
    Ok(())
}

fn describe(policy: &ReviewPolicy) -> String {
    if policy.is_off() {
        return "Depots hold no work for review; `larch policy --default` sets the usual limits".into();
    }
    let share = match policy.deletes_percent {
        0 => String::new(),
        percent => {
            let at_any_share = HumanCount(policy.deletes_at_any_share().unwrap_or_default());
            format!(", and over {percent}% of those that it has or over {at_any_share}")
        }
    };
    let deletes = policy.deletes.map(|most| format!("deletes over {}{share}", show::count(most, "key")));
    let edits = policy
        .edits
        .map(|most| format!("deletes, overwrites or withdraws over {}", show::count(most, "key")));
    let limits = deletes.into_iter().chain(edits).map(|limit| format!("a crew that in one day {limit}"));
    format!(
        "Depots hold for review the work of:\n  {}",
        limits.chain(policy.members.iter().cloned()).join("\n  ")
    )
}

pub fn held(context: &mut Context) -> Result<()> {
    let replica = context.replica()?;
    let all = progress::busy("Counting", || replica.review().held())?;
    all.iter().try_for_each(|work| context.out.emit(|| show::held_row(work), || held_text(work)))?;
    if !context.out.json {
        context.out.note(match all.is_empty() {
            true => "no work is held",
            false => {
                "`larch show COMMIT` lists the edits. Then run `larch accept COMMIT` or `larch reject COMMIT`"
            }
        });
        for (author, own) in
            all.iter().into_group_map_by(|it| &it.hold.author).into_iter().sorted_by_key(|it| it.0)
        {
            if let [first, .., last] = own[..] {
                let (first, last) = (first.hold.commit.short(), last.hold.commit.short());
                context.out.note(format_args!(
                    "`larch accept {first}..{last}` accepts that run of {author}'s commits, and `reject` would withdraw it whole"
                ));
            }
        }
    }
    Ok(())
}

fn counts(it: &FieldCounts) -> String {
    let all = [(it.added, "added"), (it.deleted, "deleted"), (it.changed, "changed")].into_iter();
    let some =
        all.filter(|(count, _)| *count > 0).map(|(count, what)| format!("{} {what}", HumanCount(count)));
    some.pad_using(1, |_| "none".into()).join(", ")
}

fn division_lines(
    Division { saves, save_count, times, goes, stays, rewritten, is_in_doubt, .. }: &Division,
) -> String {
    let times = times.iter().map(|&it| show::time(it)).dedup().join(" to ");
    let rewritten = match rewritten {
        0 => String::new(),
        keys => format!(", with {} that later saves wrote again", show::count(*keys, "key")),
    };
    let doubt = match is_in_doubt {
        true => {
            "\n    These deletions come from several saves, and the crew may have meant some. To spare those, look with\n    \
             `larch show COMMIT --saves`, and give `--deletions --saves FIRST-LAST` or `--except KEY`"
        }
        false => "",
    };
    let noun = if saves.first == saves.last { "save" } else { "saves" };
    format!(
        "{noun} {saves} of its {save_count}, saved {times}\n    Edits that go: {}\n    Edits that stay: {}{rewritten}{doubt}",
        counts(goes),
        counts(stays)
    )
}

pub fn write_lines(writes: &[SavedWrite]) -> impl Iterator<Item = String> {
    writes.iter().map(|SavedWrite { commit, save, key, is_deletion }| {
        let what = if *is_deletion { "deletion" } else { "value" };
        format!("  {}  save {save}  {what}  {}", commit.short(), OneLine(key))
    })
}

fn held_text(
    HeldWork { hold, summary, keys, fields, waiting, may_hide_saves, proposal, .. }: &HeldWork,
) -> String {
    let (id, time) = (hold.commit.short(), show::time(summary.time));
    let mut lines = vec![
        format!("{id}  {}  {time}  {}", hold.author, OneLine(summary.message.as_bytes()))
            .trim_end()
            .to_owned(),
        format!("  Held because {}", hold.reason),
        format!("  Keys: {}", counts(keys)),
    ];
    lines.extend(
        fields.iter().map(|(name, it)| format!("  Field {}: {}", OneLine(name.as_bytes()), counts(it))),
    );
    lines.push(match proposal {
        Some(it) => format!("  `reject` would withdraw the deletions of {}", division_lines(it)),
        None => "  To reject it, name what goes with --saves or --deletions. `larch show COMMIT --saves` numbers the saves".into(),
    });
    if *waiting > 0 {
        lines.push(format!("  Waiting behind it: {}", show::count(*waiting, "commit")));
    }
    if *may_hide_saves {
        lines.push(
            "  Have the crew `undo` it: the commit does not list its saves, so `reject --deletions` would also erase \
             any uncommitted saves that the slip replaced"
                .into(),
        );
    }
    lines.join("\n")
}

#[derive(Args)]
pub struct Accept {
    /// As `larch held` or `larch status` prints them
    #[arg(required = true)]
    commits: Vec<String>,
}

pub fn accept(context: &mut Context, Accept { commits }: Accept) -> Result<()> {
    let replica = context.replica()?;
    let commits: Vec<_> =
        commits.iter().map(|name| replica.review().commits(name)).flatten_ok().try_collect()?;
    let merged = progress::busy("Merging", || replica.accept(&commits))?.commits;
    let [accepted, merged_now] = [commits.len(), merged].map(|count| show::count(count as u64, "commit"));
    let text = || {
        format!("Accepted {accepted}, and merged {merged_now}. Any that is not here merges when it arrives")
    };
    context.out.emit(|| Row::new().with("accepted", commits.len()).with("commits", merged), text)?;
    note_still_held(context, replica.status()?.held.len() as u64);
    Ok(())
}

#[derive(Args)]
pub struct Reject {
    /// The commit, as `larch held` prints it. Alone, it means the deletions that `held` proposes. FIRST..LAST means all of a run of one crew's commits
    commit: String,
    /// What to tell the crew
    #[arg(short, long, value_name = "WHY", default_value = "", hide_default_value = true)]
    message: String,
    /// Say what would go and what would stay, and reject nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    writes: TakenBack,
}

pub fn reject(context: &mut Context, Reject { commit, message, dry_run, writes }: Reject) -> Result<()> {
    let replica = context.replica()?;
    let (first, through) = replica.review().first_and_last(&commit)?;
    let which = Rejecting {
        saves: writes.saves,
        through,
        only_deletions: writes.deletions,
        range: writes.keys()?,
        except: writes.except()?,
        why: message,
        dry_run,
        list_writes: writes.list,
    };
    let done = progress::busy("Rejecting", || replica.review().reject_some(first, &which))?;
    let (edits, commits) = (show::count(done.keys, "edit"), show::count(done.commits, "commit"));
    let heading = match done.rejection {
        Some(id) => format!("Rejected {edits} in {commits} by {}, with commit {}", done.author, id.short()),
        None if done.commits > 0 => format!("Would reject {edits} in {commits} by {}", done.author),
        None => format!("Those writes of {commit} have been rejected already"),
    };
    let divisions =
        done.divisions.iter().map(|it| format!("  {}: {}", it.commit.short(), division_lines(it)));
    context.out.emit(
        || show::rejected_row(&done),
        || [heading].into_iter().chain(divisions).chain(write_lines(&done.writes)).join("\n"),
    )?;
    note_still_held(context, if dry_run { 0 } else { done.still_held });
    if !done.may_have_copies.is_empty() {
        context.out.note(format_args!(
            "if the crew was moving those records to new keys, each would be there twice. Look at the new keys of {} \
             with `larch show`. Reject them if they are still held, or else revert them",
            done.may_have_copies.iter().map(|it| it.short()).join(", ")
        ));
    }
    if done.may_hide_saves {
        context.out.note(
            "that work does not list its saves, so any uncommitted saves that those edits replaced are in no commit. \
             Until the van next syncs, its crew can bring them back with `undo`",
        );
    }
    if let Some(time) = done.merged_since.map(show::time) {
        let (date, _) = time.split_once(' ').unwrap_or_default();
        context.out.note(format_args!(
            "that crew's earlier work of that day is in mainline. To take it back too, try `larch revert --author {} \
             --since {date} --dry-run`, with --deletions or --prefix to spare good edits",
            done.author
        ));
    }
    Ok(())
}

fn note_still_held(context: &mut Context, commits: u64) {
    if commits > 0 {
        context.out.note(format_args!("still held: {}; see `larch held`", show::count(commits, "commit")));
    }
}

pub fn status_lines(status: &Status) -> Vec<String> {
    let mut lines = Vec::new();
    if !status.held.is_empty() {
        lines.push(match status.role {
            Role::Depot => {
                format!("Held: {}; see `larch held`", show::count(status.held.len() as u64, "commit"))
            }
            Role::Van => "Safe at a depot, and waiting for an operator to accept or reject it:".into(),
        });
        lines.extend(status.held.iter().take(MOST_LISTED).map(|hold| format!("  {hold}")));
    }
    lines.extend(status.taken_back.iter().map(|it| format!("{it} (heard {})", show::time(it.heard))));
    lines
}
