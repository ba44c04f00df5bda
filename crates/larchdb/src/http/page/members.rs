//! Tables of vans and depots.

use itertools::Itertools;
use maud::{Markup, html};

use super::words::{ago, bytes, count, number};
use super::{Facts, frame, link};
use crate::Role;
use crate::http::call::Call;
use crate::http::problem::Outcome;
use crate::sync::{MemberStatus, Standing};

const PER_PAGE: usize = 100;

pub fn serve(call: &mut Call) -> Outcome {
    let facts = Facts::of(call)?;
    let overview = &facts.overview;
    let [name, standing] =
        ["name", "standing"].map(|parameter| call.query.text(parameter).unwrap_or_default());
    let wanted = name.trim().to_lowercase();
    let vans =
        overview.members.iter().filter(|it| it.role == Role::Van && it.name.to_lowercase().contains(&wanted));
    let vans = vans.filter(|van| standing.is_empty() || van.standing.name() == standing).collect_vec();
    let revoked = vans.iter().filter(|van| van.standing == Standing::Revoked).count() as u64;
    let start = call.query.parsed("skip").unwrap_or(0).min(vans.len());
    let end = vans.len().min(start + PER_PAGE);
    let page = |skip: usize| {
        link(
            "vans",
            &[
                ("name", name.as_bytes()),
                ("standing", standing.as_bytes()),
                ("skip", skip.to_string().as_bytes()),
            ],
        )
    };
    let content = html! {
        section {
            h2 {
                (count(vans.len() as u64 - revoked, "van")) @if revoked > 0 { ", and " (number(revoked)) " revoked" }
                small { @if facts.status.role == Role::Van { "only those that this van has heard of" } @else { "furthest behind first" } }
            }
            form action="vans" {
                input type="search" name="name" value=(name) placeholder="Name" aria-label="Name";
                select name="standing" aria-label="Standing" {
                    option value="" { "All" }
                    @for it in Standing::ALL { option value=(it.name()) selected[it.name() == standing] { (label(it)) } }
                }
                button { "Filter" }
            }
            @if start < end { (table(&vans[start..end], "Van", overview.time)) }
            @if vans.len() > PER_PAGE {
                p.pages {
                    @if start > 0 { a href=(page(start.saturating_sub(PER_PAGE))) { "Previous" } }
                    span { (number(start as u64 + 1)) " to " (number(end as u64)) }
                    @if end < vans.len() { a href=(page(end)) { "Next" } }
                }
            }
        }
    };
    frame(call, &facts, "Vans", content)
}

pub fn label(standing: Standing) -> &'static str {
    match standing {
        Standing::Behind => "Behind",
        Standing::Sending => "Work to deliver",
        Standing::Waiting => "Work not merged",
        Standing::Absent => "Not heard from tonight",
        Standing::Ahead => "Ahead",
        Standing::Unseen => "Never seen here",
        Standing::Elsewhere => "Syncing elsewhere",
        Standing::Current => "Up to date",
        Standing::Revoked => "Revoked",
    }
}

pub fn table(members: &[&MemberStatus], heading: &str, now: u64) -> Markup {
    let or_dash = |text: Option<String>| text.unwrap_or("–".into());
    let unless_zero = |value: u64, show: fn(u64) -> String| or_dash((value > 0).then(|| show(value)));
    html! {
        table {
            thead { tr {
                th { (heading) } th { "Standing" } th.number { "To fetch" } th { "Last seen" }
                th.wide { "Last work" } th.wide.number { "Edits tonight" } th.wide.number { "Received" } th.wide.number { "Sent" }
            } }
            tbody {
                @for member in members {
                    tr {
                        th scope="row" { (member.name) }
                        td {
                            span.pill.(member.standing.name()) {
                                @if member.standing == Standing::Behind { (number(member.commits_behind)) span.wide { " commit" @if member.commits_behind > 1 { "s" } } " behind" }
                                @else if member.standing == Standing::Ahead { (count(member.commits_ahead, "commit")) " ahead" }
                                @else { (label(member.standing)) }
                            }
                        }
                        td.number { (member.bytes_behind.map_or("unknown".into(), |left| unless_zero(left, bytes))) }
                        td { @if member.is_connected { span.linked { "connected" } } @else { (or_dash(member.seen.map(|seen| ago(now, seen)))) } }
                        td.wide { (or_dash(member.last_work.map(|time| ago(now, time)))) }
                        td.wide.number { (unless_zero(member.recent_edits, number)) }
                        td.wide.number { (unless_zero(member.recent_traffic.received, bytes)) }
                        td.wide.number { (unless_zero(member.recent_traffic.sent, bytes)) }
                    }
                }
            }
        }
    }
}
