//! The first page: is the night going well, and if not, where to look.

use std::cmp::Reverse;

use itertools::Itertools;
use maud::{Markup, html};

use super::words::{ago, bytes, count, number, time_of_day};
use super::{Facts, conflicts, frame, held, link, members};
use crate::http::call::Call;
use crate::http::problem::Outcome;
use crate::sync::{MemberStatus, Overview, Standing};
use crate::{AttachmentStatus, Barred, KeyRange, Role, Status};

const MOST_ROWS: usize = 5;
const MOST_CONFLICTS: usize = 2;

pub fn serve(call: &mut Call) -> Outcome {
    let facts = Facts::of(call)?;
    let Facts { status, membership, overview } = &facts;
    let members = overview.members.iter().filter(|it| it.standing != Standing::Revoked);
    let (vans, depots): (Vec<_>, Vec<_>) = members.partition(|it| it.role == Role::Van);
    let standing = |standing| vans.iter().copied().filter(|van| van.counts_as(standing)).collect_vec();
    let deleters = overview.members.iter().filter(|it| it.role == Role::Van && it.recent_deleted > 0);
    let deleters = deleters.sorted_by_key(|it| Reverse(it.recent_deleted)).collect_vec();
    let first_few = |title, all: &[&MemberStatus], query| {
        html! {
            @if !all.is_empty() {
                section {
                    h2 { (title) a href={ "vans?" (query) } { "All " (number(all.len() as u64)) } }
                    (members::table(&all[..all.len().min(MOST_ROWS)], "Van", overview.time))
                }
            }
        }
    };
    let conflicts = status.branch.stored_conflicts(KeyRange::ALL).take(MOST_CONFLICTS);
    let conflicts: Vec<_> = conflicts.map_ok(|it| it.key).try_collect()?;
    let content = html! {
        @if !status.held.is_empty() {
            section.urgent.bad {
                h2 { "Held for review" a href="held" { "All " (number(status.held.len() as u64)) } }
                (held::table(call, status, &status.held[..status.held.len().min(MOST_ROWS)])?)
            }
        }
        @if status.role == Role::Depot { (tonight(overview, &vans)) }
        (tiles(&facts))
        @if !status.waiting.is_empty() { (waiting(status, &membership.barred)) }
        (first_few("Most deleted tonight", &deleters, "order=deleted"))
        (first_few("Not heard from tonight", &standing(Standing::Absent), "standing=absent"))
        (first_few("No word here tonight", &standing(Standing::Unknown), "standing=unknown"))
        (first_few("Furthest behind", &standing(Standing::Behind), "standing=behind"))
        @if !depots.is_empty() {
            section { h2 { @if status.role == Role::Depot { "Other depots" } @else { "Depots" } } (members::table(&depots, "Depot", overview.time)) }
        }
        (attachments(&status.attachments))
        @if !conflicts.is_empty() {
            section {
                h2 { "Open conflicts" a href="conflicts" { "All " (number(status.branch.conflict_count())) } }
                @for article in conflicts::in_brief(&status.branch, (&Default::default(), &conflicts), None)? { (article) }
            }
        }
    };
    frame(call, &facts, "Overview", content)
}

fn tonight(overview: &Overview, vans: &[&MemberStatus]) -> Markup {
    let how_many = |test: &dyn Fn(&MemberStatus) -> bool| vans.iter().filter(|van| test(van)).count() as u64;
    let sum = |value: fn(&MemberStatus) -> u64| overview.members.iter().map(value).sum::<u64>();
    let merged =
        overview.members.iter().filter(|it| it.role == Role::Van && it.recent_commits > 0).count() as u64;
    let (revoked, keys) = (merged - how_many(&|van| van.recent_commits > 0), overview.recent_counts);
    let versions = vans.iter().flat_map(|van| van.version.as_deref()).counts();
    let shares =
        Standing::ALL.into_iter().rev().map(|it| (it, how_many(&|van| van.standing == it))).collect_vec();
    let current = how_many(&|van| van.standing == Standing::Current);
    let is_sized = vans.iter().all(|van| van.bytes_behind.is_some());
    let left = vans.iter().filter_map(|van| van.bytes_behind).sum::<u64>();
    html! {
        section.tonight {
            @if vans.is_empty() {
                p.lead { "No vans yet. Add one with " code { "larch invite" } "." }
            } @else {
                p.lead { b { (number(current)) " of " (count(vans.len() as u64, "van")) } " up to date" }
                .bar aria-hidden="true" {
                    @for &(standing, share) in &shares { @if share > 0 { i.(standing.name()) style={ "flex-grow:" (share) } {} } }
                }
                p.legend {
                    @for (standing, _) in shares {
                        @let share = how_many(&|van| van.counts_as(standing));
                        @if share > 0 { a.(standing.name()) href={ "vans?standing=" (standing.name()) } { (number(share)) " " (members::label(standing).to_lowercase()) } }
                    }
                    span {
                        (number(how_many(&|van| van.is_connected))) " connected"
                        @if left > 0 { " · " @if !is_sized { "over " } (bytes(left)) " left to fetch" }
                    }
                }
            }
            h2 { "Tonight" small { "since " (time_of_day(overview.night_began)) } }
            dl {
                div { dt { "Vans merged" } dd { (number(merged)) } }
                div { dt { "Commits" } dd { (number(overview.recent_commits)) } }
                div { dt { "Edits" } dd { (number(overview.recent_edits)) } }
                div { dt { "Added" } dd { (number(keys.added)) } }
                div { dt { "Changed" } dd { (number(keys.changed)) } }
                div { dt { "Deleted" } dd { (number(keys.deleted)) } }
                div { dt { "Received" } dd { (bytes(sum(|it| it.recent_traffic.received))) } }
                div { dt { "Sent" } dd { (bytes(sum(|it| it.recent_traffic.sent))) } }
            }
            @if revoked > 0 { p.hint { "That includes the work of " (count(revoked, "revoked van")) "." } }
            @if let Some(time) = overview.cloned.filter(|time| *time >= overview.night_began) {
                p.hint { "This depot was cloned at " (time_of_day(time)) ". Work that merged before then counts only if it was also committed tonight." }
            }
            @if versions.len() > 1 {
                p.hint {
                    "Versions of Larch: "
                    @for (index, (version, vans)) in versions.into_iter().sorted().enumerate() {
                        @if index > 0 { ", " }
                        a href=(link("vans", &[("version", version.as_bytes())])) { (version) " on " (count(vans as u64, "van")) }
                    }
                }
            }
        }
    }
}

fn tiles(facts: &Facts) -> Markup {
    let Facts { status, overview, .. } = facts;
    let (mainline, now) = (&status.mainline, overview.time);
    html! {
        .tiles {
            section {
                h2 { "Mainline" } b { (count(mainline.len(), "key")) }
                p { @if status.mainline_commits == 0 { "No commits yet" } @else { (count(status.mainline_commits, "commit")) ", moved " (ago(now, status.mainline_arrived)) } }
            }
            section {
                h2 { "Not yet merged" } b { (count(status.inbox.len() as u64, "commit")) }
                p { (unmerged(facts)) }
            }
            section {
                h2 { "Conflicts" } b { (number(status.branch.conflict_count())) " open" }
                p { @if status.branch.conflict_count() != mainline.conflict_count() { (number(mainline.conflict_count())) " in mainline " } "at root " code title=(mainline.root()) { (mainline.root().to_string()[..12]) } }
            }
            section { h2 { "Disk" } b { (bytes(status.usage.disk_bytes)) " used" } p { (bytes(status.usage.free_bytes)) " free" } }
        }
    }
}

fn attachments(status: &AttachmentStatus) -> Markup {
    let places = [
        ("On no depot yet, so do not switch off", status.undelivered),
        ("Carried for other crews", status.carried),
        ("On one depot, and waiting for a second", status.on_one_depot),
        ("Kept here", status.kept),
        ("In the cache", status.cached),
    ];
    let places = places.into_iter().filter(|(_, it)| it.count > 0).collect_vec();
    html! {
        @if !places.is_empty() {
            section {
                h2 { "Attachments" }
                table.counts { tbody { @for (place, it) in places { tr { td.long { (place) } td.number { (number(it.count)) } td.number { (bytes(it.bytes)) } } } } }
                @if let Some(why) = &status.obstacle { p.hint.text { "The last try to pass them on failed: " (why) } }
            }
        }
    }
}

fn unmerged(facts: &Facts) -> String {
    let status = &facts.status;
    let paused = status.links.is_paused.then(|| "links are paused".into());
    match facts.work_outstanding().into_iter().chain(paused).join("; ") {
        said if !said.is_empty() => said,
        _ if status.inbox.is_empty() => "None is held up".into(),
        _ if status.role == Role::Depot => "ready to merge".into(),
        _ => "carried for others".into(),
    }
}

fn waiting(status: &Status, barred: &[Barred]) -> Markup {
    let barred_author = |id| barred.iter().find(|it| it.id == id).map(|it| &it.author);
    let missing = || status.waiting.iter().flat_map(|waiting| waiting.missing());
    html! {
        section {
            h2 { "Waiting commits" small { (number(status.waiting.len() as u64)) } }
            @for waiting in status.waiting.iter().take(MOST_ROWS) {
                p.text {
                    code { (waiting.id.short()) }
                    @if let Some(entry) = status.inbox.iter().find(|entry| entry.id == waiting.id) { " of " b { (entry.summary.author) } }
                    @if let Some(failure) = &waiting.failure { " failed to merge: " (failure) } @else { " needs " }
                    @if let Some(mainline) = waiting.needs_mainline.filter(|_| waiting.needs.is_empty() && waiting.unknown_rules.is_empty()) {
                        "another depot to list the commits of mainline " code { (mainline) } ". Link every pair of depots, and revoke any that is gone"
                    }
                    @if !waiting.unknown_rules.is_empty() { "a newer Larch on this depot" @if !waiting.needs.is_empty() { ", and " } }
                    @for id in waiting.missing().chain(waiting.needs.iter().copied()).take(1) {
                        code { (id) } @if let Some(name) = waiting.coming.get(&id) { ", which " (name) " has" }
                        @if let Some(name) = barred_author(id) { ", which is barred because " (name) " is revoked" }
                    }
                    @if waiting.needs.len() > 1 { " and " (waiting.needs.len() - 1) " more" }
                }
            }
            @if missing().any(|id| barred_author(id).is_some()) {
                p.hint { code { "larch accept COMMIT" } " goes on with a barred commit, and " code { "larch integrate --write-off COMMIT" } " without it." }
            }
            @if missing().any(|id| barred_author(id).is_none()) {
                p.hint { "If a commit is lost for good, " code { "larch integrate --write-off COMMIT" } " ends the wait." }
            }
        }
    }
}
