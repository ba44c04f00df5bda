//! Tables of vans and depots.

use std::cmp::Reverse;

use itertools::Itertools;
use maud::{Markup, html};

use super::words::{ago, bytes, count, number};
use super::{Facts, frame, link, pages};
use crate::http::call::Call;
use crate::http::problem::Outcome;
use crate::sync::{MemberStatus, Standing};
use crate::{FieldCounts, Role};

const PER_PAGE: usize = 100;
type Size = fn(&MemberStatus) -> u64;
/// Largest first. Those of one size stay in the overview's order.
const ORDERS: [(&str, &str, Size); 5] = [
    ("", "Furthest behind", |_| 0),
    ("deleted", "Most deleted", |it| it.recent_deleted),
    ("changed", "Most changed", |it| it.recent_counts().changed),
    ("added", "Most added", |it| it.recent_added),
    ("silent", "Longest silent", |it| u64::MAX - it.seen.max(it.last_work).unwrap_or(0)),
];

pub fn serve(call: &mut Call) -> Outcome {
    let facts = Facts::of(call)?;
    let overview = &facts.overview;
    let given =
        ["name", "standing", "version", "order"].map(|it| (it, call.query.text(it).unwrap_or_default()));
    let [name, standing, version, order] = given.map(|(_, value)| value);
    let all = || overview.members.iter().filter(|it| it.role == Role::Van);
    let wanted = name.trim().to_lowercase();
    let mut vans = all()
        .filter(|van| {
            standing.is_empty() || Standing::ALL.iter().any(|it| it.name() == standing && van.counts_as(*it))
        })
        .filter(|van| version.is_empty() || van.version.as_deref() == Some(version))
        .filter(|van| wanted.is_empty() || van.name.to_lowercase().contains(&wanted))
        .collect_vec();
    let (_, _, size) = ORDERS.into_iter().find(|it| it.0 == order).unwrap_or(ORDERS[0]);
    vans.sort_by_key(|van| Reverse(size(van)));
    let revoked = vans.iter().filter(|van| van.standing == Standing::Revoked).count() as u64;
    let start = call.query.parsed("skip").unwrap_or(0).min(vans.len());
    let page = |skip: usize| {
        let skip = skip.to_string();
        link(
            "vans",
            &given
                .iter()
                .chain(&[("skip", &skip[..])])
                .map(|(name, it)| (*name, it.as_bytes()))
                .collect_vec(),
        )
    };
    let content = html! {
        section {
            h2 {
                (count(vans.len() as u64 - revoked, "van")) @if revoked > 0 { ", and " (number(revoked)) " revoked" }
                @if facts.status.role == Role::Van { small { "only those that this van has heard of" } }
            }
            form.filter action="vans" {
                label { "Name" input type="search" name="name" value=(name); }
                label { "Standing" select name="standing" {
                    option value="" { "All" }
                    @for it in Standing::ALL { option value=(it.name()) selected[it.name() == standing] { (label(it)) } }
                } }
                label { "Version" select name="version" {
                    option value="" { "All" }
                    @for it in all().flat_map(|van| van.version.as_deref()).unique().sorted() { option value=(it) selected[it == version] { (it) } }
                } }
                label { "First" select name="order" { @for (it, label, _) in ORDERS { option value=(it) selected[it == order] { (label) } } } }
                button { "Filter" }
            }
            @if start < vans.len() {
                (table(&vans[start..vans.len().min(start + PER_PAGE)], "Van", overview.time))
                p.hint { "Keys and bytes are tonight's. A version is known once the van has linked to a depot. Bytes are those of its links here." }
            }
            (pages(start, PER_PAGE, vans.len(), page))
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
        Standing::Unseen => "Never seen",
        Standing::Unknown => "No word here",
        Standing::Elsewhere => "Syncing elsewhere",
        Standing::Bundled => "Syncing by bundle",
        Standing::Current => "Up to date",
        Standing::Revoked => "Revoked",
    }
}

/// A narrow screen shows each cell with its label, and leaves out those that have nothing to say.
fn cell(label: &str, text: Option<String>, is_number: bool) -> Markup {
    html! { td.number[is_number].none[text.is_none()] data-label=(label) { (text.as_deref().unwrap_or("–")) } }
}

fn amount(label: &str, value: u64, show: fn(u64) -> String) -> Markup {
    cell(label, (value > 0).then(|| show(value)), true)
}

pub fn edits(FieldCounts { added, changed, deleted }: FieldCounts) -> Markup {
    html! { (amount("Added", added, number)) (amount("Changed", changed, number)) (amount("Deleted", deleted, number)) }
}

fn last_seen(member: &MemberStatus, now: u64) -> Option<String> {
    let place = member.seen_by.as_ref().map(|depot| format!(" at {depot}"));
    Some(ago(now, member.seen?) + &place.unwrap_or_default())
}

pub fn table(members: &[&MemberStatus], heading: &str, now: u64) -> Markup {
    html! {
        table.rows.members {
            thead { tr {
                th { (heading) } th { "Standing" } th { "Last seen" } th { "Last work" }
                @for name in ["Added", "Changed", "Deleted", "To fetch", "Received", "Sent"] { th.number { (name) } }
                th { "Version" }
            } }
            tbody {
                @for member in members {
                    tr {
                        th scope="row" { (member.name) }
                        td {
                            span.pill.(member.standing.name()) {
                                @if member.standing == Standing::Behind { (count(member.commits_behind, "commit")) " behind" }
                                @else if member.standing == Standing::Ahead { (count(member.commits_ahead, "commit")) " ahead" }
                                @else { (label(member.standing)) }
                            }
                        }
                        @if member.is_connected { td.linked { "connected" } } @else { (cell("Last seen", last_seen(member, now), false)) }
                        (cell("Last work", member.last_work.map(|time| ago(now, time)), false))
                        (edits(member.recent_counts()))
                        @match member.bytes_behind { Some(left) => (amount("To fetch", left, bytes)), None => (cell("To fetch", Some("unknown".into()), true)) }
                        (amount("Received", member.recent_traffic.received, bytes))
                        (amount("Sent", member.recent_traffic.sent, bytes))
                        (cell("Version", member.version.clone(), false))
                    }
                }
            }
        }
    }
}
