//! Work that is held for review: the list, one commit with its edits, and deciding about it.

use std::ops::Bound;

use itertools::Itertools;
use maud::{Markup, html};

use super::fields::{Comparison, Record};
use super::forms::{self, Seal};
use super::text::{self, Room};
use super::words::{count, minute, number, sentence};
use super::{Facts, deadline, frame, link, members, pages};
use crate::encoding::digest;
use crate::http::call::Call;
use crate::http::problem::{Outcome, Problem};
use crate::http::query::Query;
use crate::rows::Change;
use crate::{
    CommitId, ErrorKind, FieldCounts, Hash, HeldWork, Hold, HoldReason, KeyRange, Rejected, Role, Status,
    Summary, Update, date_in_utc,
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
            @if start < all.len() { (table(status, &all[start..all.len().min(start + PER_PAGE)])) }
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

pub fn table(status: &Status, holds: &[Hold]) -> Markup {
    let summary =
        |id| status.inbox.binary_search_by_key(&id, |it| it.id).ok().map(|at| &status.inbox[at].summary);
    html! {
        table.rows {
            thead { tr { th { "Member" } th { "Why" } th { "Saved" } th.number { "Added" } th.number { "Changed" } th.number { "Deleted" } th {} } }
            tbody {
                @for Hold { commit, author, reason } in holds {
                    tr {
                        th scope="row" { (author) }
                        td.long { (sentence(&reason.to_string())) }
                        td data-label="Saved" { (summary(*commit).map_or("–".into(), |it| minute(it.time))) }
                        (members::edits(summary(*commit).map(Summary::counts).unwrap_or_default()))
                        td.number { @if status.role == Role::Depot { a.button href={ "held?commit=" (commit) } { "Review" } } @else { code { (commit.short()) } } }
                    }
                }
            }
        }
    }
}

/// A decision also covers the author's commits that wait behind this one, so any change to those voids the form.
fn seen(status: &Status, commit: CommitId) -> Option<Hash> {
    let hold = status.held.iter().find(|hold| hold.commit == commit)?;
    let own = status.inbox.iter().filter(|it| it.summary.author == hold.author).map(|it| it.id).collect_vec();
    Some(digest("larch hold seen", &(hold, own)))
}

fn one(call: &Call, status: &Status, work: &HeldWork) -> Outcome<Markup> {
    let HeldWork { hold: Hold { commit, author, reason }, summary, keys, fields, .. } = work;
    let later = status.inbox.iter().filter(|it| it.summary.author == *author && it.id > *commit);
    let (behind, later) =
        (later.clone().count() as u64, later.map(|it| it.summary.counts()).sum::<FieldCounts>());
    let withdrawn = match reason {
        HoldReason::Deletes(_) => "its deletions",
        HoldReason::Edits(_) => "all that it deletes, overwrites or withdraws",
        HoldReason::Member => "all its writes",
        HoldReason::FollowsRejected => "its writes to the rejected keys",
    };
    let scope = html! { @if behind > 0 { " A decision also covers the crew's later commits that wait behind this one." } };
    let row = |name: Markup, counts| html! { tr { th.text scope="row" { (name) } (members::edits(counts)) } };
    let form = Seal::for_page(call)?.zip(seen(status, *commit)).map(|(seal, seen)| {
        html! { (seal.fields(seen, &[])) input type="hidden" name="commit" value=(commit); }
    });
    Ok(html! {
        section {
            h2 { (author) small { code { (commit.short()) } " · saved " (minute(summary.time)) } a href="held" { "All held work" } }
            p { "Held because " (reason) "." }
            @if !work.is_crew_told { p { b { "Tell the crew yourself." } " Its Larch is too old to say that work is held or rejected." } }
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
        @if let Some(hidden) = form {
            .choices {
                section { form method="post" action="held" {
                    h2 { "Reject" }
                    p.hint { "This withdraws " (withdrawn) ". The rest merges under the crew's name." (scope) }
                    @if work.may_hide_saves { p { b { "Have the crew undo it instead." } " Its van ran Larch 0.3 or earlier, or was full, so this also erases any uncommitted saves that it replaced." } }
                    (hidden)
                    label { "What to tell the crew" input name="message" maxlength="1000"; }
                    label { "Only keys that start with (optional)" input name="prefix"; }
                    button.bad name="choice" value="reject" { "Reject" }
                } }
                section { form method="post" action="held" {
                    h2 { "Accept" }
                    p.hint { "This lets all of it into mainline, and so to every van." (scope) }
                    (hidden)
                    button.current name="choice" value="accept" { "Accept" }
                } }
            }
        } @else { section { (forms::read_only_hint()) } }
        (edits(call, *commit)?)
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
    let again = format!("held?commit={commit}");
    let status = replica.status()?;
    if seen(&status, commit).is_none_or(|now| form.parsed("seen") != Some(now)) {
        let why = html! { "After the page showed this work, the crew sent more, or somebody decided about it. This is how it stands now." };
        return Ok((again, forms::not_done(why)));
    }
    let range = KeyRange::prefix(form.bytes("prefix").map_or(&[], |it| it));
    let is_shown = |id: &CommitId| status.inbox.iter().any(|it| it.id == *id);
    let shown = Vec::from_iter(replica.review().with_followers(commit)?.into_iter().filter(is_shown));
    let outcome = match form.required("choice")? {
        "accept" => replica.accept(&shown).map(|it| html! { b { "Accepted " code { (commit.short()) } "." } @if it.commits > 0 { " " (count(it.commits as u64, "commit")) " merged." } }),
        "reject" => replica.review().reject(commit, range, form.text("message").unwrap_or_default()).map(rejected),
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

fn rejected(Rejected { author, commits, keys, still_held, merged_since, .. }: Rejected) -> Markup {
    html! {
        b { "Rejected " (count(keys, "edit")) " in " (count(commits, "commit")) " by " (author) "." }
        @if still_held > 0 { " Still held: " (number(still_held)) " of its commits." }
        @if let Some(day) = merged_since {
            " That crew's earlier work of that day is in mainline. To take it back too, try "
            code { "larch revert --author " (author) " --since " (date_in_utc(day)) " --dry-run" } "."
        }
    }
}
