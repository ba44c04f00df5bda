//! The first page: is the night going well, and if not, where to look.

use itertools::Itertools;
use maud::{Markup, html};

use super::words::{ago, bytes, count, number};
use super::{conflicts, frame, members};
use crate::http::call::Call;
use crate::http::problem::Outcome;
use crate::sync::{MemberStatus, Overview, RECENT_HOURS, Standing};
use crate::{KeyRange, Role, Status};

const MOST_VANS: usize = 8;
const MOST_WAITING: usize = 5;
const MOST_CONFLICTS: usize = 3;

pub fn serve(call: &mut Call) -> Outcome {
    let (status, overview) = (call.replica().status()?, call.shared.node.overview()?);
    let members = overview.members.iter().filter(|it| it.standing != Standing::Revoked);
    let (vans, depots): (Vec<_>, Vec<_>) = members.partition(|it| it.role == Role::Van);
    let behind = vans.iter().copied().filter(|van| van.standing == Standing::Behind).collect_vec();
    let open = status.mainline.conflict_count();
    let content = html! {
        @if status.role == Role::Depot { (tonight(&overview, &vans)) }
        (tiles(&status, overview.time))
        @if !status.waiting.is_empty() { (waiting(&status)) }
        @if !behind.is_empty() {
            section {
                h2 { "Furthest behind" a href="vans?standing=behind" { "All " (number(behind.len() as u64)) } }
                (members::table(&behind[..behind.len().min(MOST_VANS)], "Van", overview.time))
            }
        }
        @if !depots.is_empty() {
            section { h2 { @if status.role == Role::Depot { "Other depots" } @else { "Depots" } } (members::table(&depots, "Depot", overview.time)) }
        }
        @if open > 0 {
            section {
                h2 { "Open conflicts" a href="conflicts" { "All " (number(open)) } }
                (conflicts::list(&status.mainline, KeyRange::ALL, MOST_CONFLICTS)?.0)
            }
        }
    };
    frame(call, "Overview", content)
}

fn tonight(overview: &Overview, vans: &[&MemberStatus]) -> Markup {
    let how_many = |test: &dyn Fn(&MemberStatus) -> bool| vans.iter().filter(|van| test(van)).count() as u64;
    let sum = |value: fn(&MemberStatus) -> u64| overview.members.iter().map(value).sum::<u64>();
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
                    @for (standing, share) in shares {
                        @if share > 0 { a.(standing.name()) href={ "vans?standing=" (standing.name()) } { (number(share)) " " (members::label(standing).to_lowercase()) } }
                    }
                    span {
                        (number(how_many(&|van| van.is_connected))) " connected"
                        @if left > 0 { " · " @if !is_sized { "over " } (bytes(left)) " left to fetch" }
                    }
                }
            }
            h2 { "Tonight" small { "the last " (RECENT_HOURS) " hours" } }
            dl {
                div { dt { "Vans merged" } dd { (number(how_many(&|van| van.recent_edits > 0))) } }
                div { dt { "Commits" } dd { (number(overview.recent_commits)) } }
                div { dt { "Edits" } dd { (number(overview.recent_edits)) } }
                div { dt { "Received" } dd { (bytes(sum(|it| it.recent_traffic.received))) } }
                div { dt { "Sent" } dd { (bytes(sum(|it| it.recent_traffic.sent))) } }
            }
        }
    }
}

fn tiles(status: &Status, now: u64) -> Markup {
    let (mainline, waiting) = (&status.mainline, status.waiting.len() as u64);
    html! {
        .tiles {
            section {
                h2 { "Mainline" } b { (count(mainline.len(), "key")) }
                p { @if status.mainline_commits == 0 { "No commits yet" } @else { (count(status.mainline_commits, "commit")) ", moved " (ago(now, status.mainline_arrived)) } }
            }
            section {
                h2 { "Not yet merged" } b { (count(status.inbox.len() as u64, "commit")) }
                p {
                    @if waiting > 0 { (number(waiting)) " waiting for others" }
                    @else if status.unsealed_edits > 0 { "and " (count(status.unsealed_edits, "saved edit")) }
                    @else { "None is held up" }
                }
            }
            section {
                h2 { "Conflicts" } b { (number(mainline.conflict_count())) " open" }
                p { "at root " code title=(mainline.root()) { (mainline.root().to_string()[..12]) } }
            }
            section { h2 { "Disk" } b { (bytes(status.usage.disk_bytes)) " used" } p { (bytes(status.usage.free_bytes)) " free" } }
        }
    }
}

fn waiting(status: &Status) -> Markup {
    html! {
        section {
            h2 { "Waiting commits" small { (number(status.waiting.len() as u64)) } }
            @for waiting in status.waiting.iter().take(MOST_WAITING) {
                p.text {
                    code { (waiting.id.short()) }
                    @if let Some(entry) = status.inbox.iter().find(|entry| entry.id == waiting.id) { " of " b { (entry.summary.author) } }
                    " needs "
                    @if !waiting.unknown_rules.is_empty() { "a newer Larch on this depot" @if !waiting.needs.is_empty() { ", and " } }
                    @for id in waiting.missing().chain(waiting.needs.iter().copied()).take(1) {
                        code { (id) } @if let Some(name) = waiting.coming.get(&id) { ", which " (name) " has" }
                    }
                    @if waiting.needs.len() > 1 { " and " (waiting.needs.len() - 1) " more" }
                }
            }
            @if status.waiting.iter().any(|waiting| waiting.missing().next().is_some()) {
                p.hint { "If a commit is lost for good, " code { "larch integrate --write-off COMMIT" } " ends the wait." }
            }
        }
    }
}
