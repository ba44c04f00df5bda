//! Work that is held for review: the list, one commit with its edits, and deciding about it.

use std::ops::Bound;

use itertools::Itertools;
use larch_records::encoding::digest;
use maud::{Markup, html};

use super::fields::{Comparison, Record};
use super::forms::{self, Seal};
use super::text::{self, Room};
use super::words::{count, minute, number, sentence};
use super::{Facts, deadline, frame, link, members, pages};
use crate::http::call::Call;
use crate::http::problem::{Outcome, Problem};
use crate::http::query::Query;
use crate::rows::Change;
use crate::{
    CommitId, Division, ErrorKind, FieldCounts, Hash, HeldWork, Hold, KeyRange, Rejected, Rejecting, Role,
    Status, Update, date_in_utc,
};

const TAB: &str = "Held work";
const PER_PAGE: usize = 50;
const MOST_BYTES_READ: usize = 32 << 20;

pub fn serve(call: &mut Call) -> Outcome {
    let facts = Facts::of(call)?;
    let wanted = call.query.text("commit").map(|name| call.replica().review().commit(name)).transpose()?;
    let work = wanted.map(|commit| call.replica().review().held_commit(commit)).transpose()?;
    let content = match work {
        Some(Some(work)) => one(call, &facts.status, &work)?,
        Some(None) => {
            html! { section { p { "That commit is not held any more." } } (list(call, &facts.status)?) }
        }
        None => list(call, &facts.status)?,
    };
    frame(call, &facts, TAB, content)
}

fn list(call: &Call, status: &Status) -> Outcome<Markup> {
    let (all, policy) = (&status.held, call.replica().review().policy()?);
    let start = call.query.parsed("skip").unwrap_or(0).min(all.len());
    Ok(html! {
        section {
            h2 { @if all.is_empty() { "No work is held" } @else { (count(all.len() as u64, "commit")) " held for review" small { "oldest first" } } }
            @if start < all.len() { (table(call, status, &all[start..all.len().min(start + PER_PAGE)])?) }
            (pages(start, PER_PAGE, all.len(), |skip| format!("held?skip={skip}")))
            @if !all.is_empty() { p.hint { "Held work is safe at the depot, and in no mainline. Other crews' work carries on." } }
        }
        @for taken_back in &status.taken_back { section { p.text { (sentence(&taken_back.to_string())) } } }
        section {
            h2 { "Policy" }
            @if policy.is_off() { p { "Depots hold no work. " code { "larch policy --default" } " sets the usual limits." } } @else {
                p { "Depots hold the work of:" }
                ul.text {
                    @if let Some(most) = policy.deletes {
                        li { "a crew that in one day deletes over " (count(most, "key")) @if policy.deletes_percent > 0 { ", and over " (policy.deletes_percent) "% of those that it has" } }
                    }
                    @if let Some(most) = policy.edits { li { "a crew that in one day deletes, overwrites or withdraws over " (count(most, "key")) } }
                    @for member in &policy.members { li { (member) } }
                }
            }
        }
    })
}

pub fn table(call: &Call, status: &Status, holds: &[Hold]) -> Outcome<Markup> {
    let counts = call.replica().review().counts_whole_and_left(holds)?;
    let summary =
        |id| status.inbox.binary_search_by_key(&id, |it| it.id).ok().map(|at| &status.inbox[at].summary);
    Ok(html! {
        table.rows {
            thead { tr { th { "Member" } th { "Why" } th { "Saved" } th.number { "Added" } th.number { "Changed" } th.number { "Deleted" } th {} } }
            tbody {
                @for (Hold { commit, author, reason }, [_, left]) in holds.iter().zip(counts) {
                    tr {
                        th scope="row" { (author) }
                        td.long { (sentence(&reason.to_string())) }
                        td data-label="Saved" { (summary(*commit).map_or("–".into(), |it| minute(it.time))) }
                        (members::edits(left))
                        td.number { @if status.role == Role::Depot { a.button href={ "held?commit=" (commit) } { "Review" } } @else { code { (commit.short()) } } }
                    }
                }
            }
        }
    })
}

/// A rejection can also cover the author's commits that wait behind this one, so any change to those voids the form.
fn seen(status: &Status, commit: CommitId) -> Option<Hash> {
    let hold = status.held.iter().find(|hold| hold.commit == commit)?;
    let own = status.inbox.iter().filter(|it| it.summary.author == hold.author).map(|it| it.id).collect_vec();
    Some(digest("larch hold seen", &(hold, own)))
}

fn one(call: &Call, status: &Status, work: &HeldWork) -> Outcome<Markup> {
    let HeldWork { hold: Hold { commit, author, reason }, summary, keys, fields, .. } = work;
    let later = status.inbox.iter().filter(|it| it.summary.author == *author && it.id > *commit);
    let newest = later.clone().map(|it| it.id).max();
    let (behind, later) =
        (later.clone().count() as u64, later.map(|it| it.summary.counts()).sum::<FieldCounts>());
    let text_of = |name| call.query.text(name).unwrap_or_default();
    let preview = rejecting(call, &call.query)
        .and_then(|it| call.replica().review().reject_some(*commit, &Rejecting { dry_run: true, ..it }));
    let preview = match preview {
        Ok(it) if it.commits == 0 => html! { p { "Those edits have been rejected already." } },
        Ok(it) => html! { @for division in it.divisions.iter().take(PER_PAGE) { (divided(division)) }
        @if it.divisions.len() > PER_PAGE { p { "In all, " (count(it.keys, "edit")) " of " (count(it.commits, "commit")) " go." } }
        @if !it.may_have_copies.is_empty() { p { (copies(&it.may_have_copies)) } } },
        Err(error) if error.kind() == ErrorKind::Invalid => {
            html! { p.text { (sentence(&error.to_string())) } }
        }
        Err(error) => return Err(error.into()),
    };
    let row = |name: Markup, counts| html! { tr { th.text scope="row" { (name) } (members::edits(counts)) } };
    let form = Seal::for_page(call)?.zip(seen(status, *commit)).map(|(seal, seen)| {
        html! { (seal.fields(seen, &[])) input type="hidden" name="commit" value=(commit); }
    });
    Ok(html! {
        section {
            h2 { (author) small { code { (commit.short()) } " · saved " (minute(summary.time)) } a href="held" { "All held work" } }
            p { "Held because " (reason) "." }
            @if !summary.message.is_empty() { p.text.prose { "The crew's message: " (text::alone(&summary.message, Room::WHOLE)) } }
            table.counts {
                thead { tr { th {} th.number { "Added" } th.number { "Changed" } th.number { "Deleted" } } }
                tbody {
                    (row(html! { "Keys" }, *keys))
                    @for (name, counts) in fields { (row(text::alone(name, Room::BRIEF), *counts)) }
                    @if behind > 0 { (row(html! { "Keys of its " (count(behind, "later commit")) }, later)) }
                }
            }
        }
        section { h2 { "What a rejection would withdraw" } (preview) }
        @if let Some(hidden) = form {
            .choices {
                section { form method="post" action="held" {
                    h2 { "Reject" }
                    p.hint { "This withdraws the edits that go. The rest merges under the crew's name, unless it needs a decision too." }
                    @if work.may_hide_saves { p { b { "Have the crew undo it instead." } " The commit does not list its saves, so this also erases any uncommitted saves that it replaced." } }
                    (hidden)
                    label { "What to tell the crew" input name="message" maxlength="1000" value=(text_of("message")); }
                    label { "The saves to withdraw, such as 4-20. Without these, only the proposed deletions go" input name="saves" value=(text_of("saves")); }
                    @if let Some(newest) = newest {
                        label { "Withdraw the crew's held commits whole, up to this one (optional). Its newest is " code { (newest.short()) } input name="through" value=(text_of("through")); }
                    }
                    label { "Which edits" select name="only" { option value="" { "Those proposed, or all of the saves given" } option value="deletions" selected[text_of("only") == "deletions"] { "Every deletion, and no value" } } }
                    label { "Only keys that start with (optional)" input name="prefix" value=(text_of("prefix")); }
                    // Enter presses a form's first button.
                    button name="choice" value="preview" { "Preview" } " "
                    button.bad name="choice" value="reject" { "Reject" }
                } }
                section { form method="post" action="held" {
                    h2 { "Accept" }
                    p.hint { "This lets all of this commit into mainline, and so to every van." @if behind > 0 { " The crew's later commits are then judged by themselves." } }
                    (hidden)
                    button.current name="choice" value="accept" { "Accept" }
                } }
            }
        } @else { section { (forms::read_only_hint()) } }
        (edits(call, *commit)?)
    })
}

fn divided(
    Division { commit, saves, save_count, times, goes, stays, rewritten, is_in_doubt }: &Division,
) -> Markup {
    html! {
        p {
            code { (commit.short()) } @if saves.first == saves.last { ": save " } @else { ": saves " } (saves) " of its " (number((*save_count).into()))
            ", saved " (times.iter().map(|&it| minute(it)).dedup().join(" to ")) "."
            @if *rewritten > 0 { " Later saves wrote " (count(*rewritten, "key")) " again, and those writes stay." }
            @if *is_in_doubt { " " b { "Check this span." } " These deletions come from several saves, and the crew may have meant some." }
        }
        table.counts {
            thead { tr { th {} th.number { "Added" } th.number { "Changed" } th.number { "Deleted" } } }
            tbody { @for (name, counts) in [("Edits that go", goes), ("Edits that stay", stays)] { tr { th scope="row" { (name) } (members::edits(*counts)) } } }
        }
    }
}

/// A browser sends a field that was left blank as empty text.
fn rejecting(call: &Call, fields: &Query) -> crate::Result<Rejecting> {
    let typed = |name| fields.text(name).map(str::trim).filter(|it| !it.is_empty());
    Ok(Rejecting {
        saves: typed("saves").map(str::parse).transpose()?,
        through: typed("through").map(|it| call.replica().review().commit(it)).transpose()?,
        range: KeyRange::prefix(fields.bytes("prefix").map_or(&[], |it| it)),
        why: fields.text("message").unwrap_or_default().into(),
        only_deletions: typed("only") == Some("deletions"),
        ..Rejecting::default()
    })
}

fn edits(call: &Call, commit: CommitId) -> Outcome<Markup> {
    let (name, from, deadline) = (commit.to_string(), call.query.bytes("from").cloned(), deadline());
    let range =
        KeyRange { start: from.clone().map_or(Bound::Unbounded, Bound::Included), end: Bound::Unbounded };
    let (view, mut rows, mut bytes_read, mut next) = (call.replica().show(&name)?, Vec::new(), 0, None);
    call.replica().review().unrejected(commit, view.updates(range)?, |updates| {
    for update in updates {
        let update: Update = update?;
        if rows.len() == PER_PAGE || bytes_read > MOST_BYTES_READ {
            next = Some(update.key);
            break;
        }
        bytes_read += update.weight();
        let records = Record::all(&[update.old.value(), update.new.value()]);
        let change = Change::of(&update).name();
        rows.push(html! {
            article.edit {
                h3.text { (text::key(&update.key)) " " span.pill.(change) { (change) } }
                @if change == "changed" {
                    @for (label, fields) in ["Before", "After"].iter().zip(Comparison::of(&records, deadline).differences(true)) { div { small { (label) } (fields) } }
                }
            }
        });
    }
    Ok(()) })?;
    Ok(html! {
        section #edits {
            h2 { "Its edits" small { "by key" } }
            @for row in rows { (row) }
            .pages {
                @if from.is_some() { a href={ "held?commit=" (name) "#edits" } { "First" } }
                @if let Some(key) = next { a href={ (link("held", &[("commit", name.as_bytes()), ("from", &key)])) "#edits" } { "Next" } }
            }
        }
    })
}

pub fn decide(call: &mut Call) -> Outcome {
    forms::decide_once(call, accept_or_reject)
}

fn accept_or_reject(call: &Call, form: Query) -> Outcome<(String, Markup)> {
    let replica = call.replica();
    let commit = replica.review().commit(form.required("commit")?)?;
    // A form that came back empty would reject more at the next press.
    let typed = ["commit", "message", "saves", "through", "only", "prefix"];
    let again = link("held", &typed.map(|it| (it, form.bytes(it).map_or(&[][..], |it| it))));
    if form.text("choice") == Some("preview") {
        return Ok((again, forms::done(html! { "This is a preview. Nothing has been rejected." })));
    }
    let status = replica.status()?;
    if seen(&status, commit).is_none_or(|now| form.parsed("seen") != Some(now)) {
        let why = html! { "After the page showed this work, the crew sent more, or somebody decided about it. This is how it stands now." };
        return Ok((again, forms::not_done(why)));
    }
    let outcome = match form.required("choice")? {
        "accept" => replica.accept(&[commit]).map(|it| html! { b { "Accepted " code { (commit.short()) } "." } @if it.commits > 0 { " " (count(it.commits as u64, "commit")) " merged." } }),
        "reject" => rejecting(call, &form).and_then(|it| replica.review().reject_some(commit, &it)).map(rejected),
        _ => return Err(Problem::invalid("the form neither accepts nor rejects")),
    };
    match outcome {
        Ok(text) => Ok(("held".into(), forms::done(text))),
        Err(error) if error.kind() == ErrorKind::Invalid => {
            Ok((again, forms::not_done(sentence(&error.to_string()))))
        }
        Err(error) => Err(error.into()),
    }
}

fn copies(commits: &[CommitId]) -> Markup {
    html! {
        "If the crew was moving those records to new keys, each would be there twice. Check the new keys of "
        @for (at, id) in commits.iter().take(PER_PAGE).enumerate() { @if at > 0 { ", " } code { (id.short()) } }
        @if commits.len() > PER_PAGE { ", and " (number((commits.len() - PER_PAGE) as u64)) " more" } "."
    }
}

fn rejected(
    Rejected { author, commits, keys, still_held, merged_since, may_have_copies, .. }: Rejected,
) -> Markup {
    html! {
        b { "Rejected " (count(keys, "edit")) " in " (count(commits, "commit")) " by " (author) "." }
        @if still_held > 0 { " Still held: " (number(still_held)) " of its commits." }
        @if !may_have_copies.is_empty() { " " (copies(&may_have_copies)) }
        @if let Some(day) = merged_since {
            " That crew's earlier work of that day is in mainline. To take it back too, try "
            code { "larch revert --author " (author) " --since " (date_in_utc(day)) " --dry-run" } "."
        }
    }
}
