//! The status page. It is plain HTML with no script, and its templates escape all text.

pub mod conflicts;
pub mod errors;
mod fields;
pub mod forms;
pub mod held;
pub mod members;
mod outlines;
mod search;
mod sides;
pub mod summary;
mod text;
mod words;

use std::time::{Duration, Instant};

use hyper::header::{CONTENT_SECURITY_POLICY, REFERRER_POLICY};
use itertools::Itertools;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use self::words::{count, number, sentence};
use super::call::Call;
use super::problem::Outcome;
use super::reply::{self, Reply};
use crate::sync::{Health, MemberStatus, Overview, Standing};
use crate::{AttachmentStatus, Membership, Role, Status, Whereabouts};

const POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'; img-src data:; form-action 'self'; \
                      base-uri 'none'; frame-ancestors 'none'";
/// Links are relative, and all pages are in one folder, so that a proxy can serve them under any prefix.
const TABS: [(&str, &str); 4] =
    [("Overview", ""), ("Vans", "vans"), ("Held work", "held"), ("Conflicts", "conflicts")];
const REFRESH_SECONDS: u32 = 10;

/// When a page stops looking for the smallest way to mark differences.
fn deadline() -> Instant {
    Instant::now() + Duration::from_millis(200)
}

/// What every page is made from.
struct Facts {
    status: Status,
    membership: Membership,
    overview: Overview,
}

impl Facts {
    fn of(call: &Call) -> Outcome<Facts> {
        let (status, membership) = (call.replica().status()?, call.replica().membership()?);
        Ok(Facts { status, membership, overview: call.shared.node.overview()? })
    }

    /// What is known of the work that mainline lacks, beyond the number of commits here.
    fn work_outstanding(&self) -> Vec<String> {
        let Facts { status, membership, overview } = self;
        let counted = |how_many: u64, text: String| (how_many > 0).then_some(text);
        let (waiting, undelivered) = (status.waiting.len() as u64, overview.undelivered_commits());
        let local = status.local_work.iter().map(|work| work.edits).fold(0, u64::saturating_add);
        let barred = membership.barred.len() as u64;
        let is_ahead = |it: &&MemberStatus| it.commits_ahead > 0 && it.standing != Standing::Revoked;
        let ahead =
            (overview.members.iter().filter(is_ahead).count() as u64).max(status.ahead.is_some().into());
        let own = status.transfers.as_ref().and_then(|transfers| match transfers.work {
            Whereabouts::OnlyHere => Some("some work is only on this van"),
            Whereabouts::WithVan => Some("another van is carrying some work"),
            Whereabouts::AtDepot => Some("a depot has this van's work"),
            Whereabouts::InMainline => None,
        });
        let all = [
            counted(status.unsealed_edits, format!("and {}", count(status.unsealed_edits, "saved edit"))),
            counted(waiting, format!("{} waiting for others", number(waiting))),
            counted(
                status.held.len() as u64,
                format!("{} held for review", number(status.held.len() as u64)),
            ),
            counted(barred, format!("{} barred", count(barred, "commit"))),
            counted(undelivered, format!("{} offered and not delivered", number(undelivered))),
            counted(ahead, format!("{} ahead of this mainline", count(ahead, "member"))),
            own.map(String::from),
            counted(local, format!("{} only on local branches or tags", count(local, "edit"))),
        ];
        all.into_iter().flatten().collect()
    }
}

fn frame(call: &Call, facts: &Facts, tab: &str, content: Markup) -> Outcome {
    let (replica, health, status) = (call.replica(), call.shared.node.health()?, &facts.status);
    let (warnings, out_of_touch) = (&facts.membership.warnings, &facts.overview.out_of_touch);
    let is_healthy = health.problems().is_empty() && warnings.is_empty() && status.attachments.damaged == 0;
    let AttachmentStatus { undelivered, carried, on_one_depot, .. } = status.attachments;
    let are_attachments_in = [undelivered, carried, on_one_depot].iter().all(|it| it.count == 0);
    let is_all_in = status.inbox.is_empty() && facts.work_outstanding().is_empty() && are_attachments_in;
    // The other pages have forms, which a refresh would empty.
    let refreshes = tab == TABS[0].0;
    let head = html! { @if refreshes { meta http-equiv="refresh" content=(REFRESH_SECONDS); } };
    let body = html! {
        header {
            h1 { (replica.name()) }
            @if !is_healthy { span.pill.bad { "Needs attention" } }
            @else if !is_all_in { span.pill.behind { "Work outstanding" } }
            @else if !status.links.is_paused && out_of_touch.is_empty() { span.pill.current { "Healthy" } }
            @if !out_of_touch.is_empty() { span.pill.bad { (count(out_of_touch.len() as u64, "depot")) " out of touch" } }
            @if status.links.is_paused { span.pill.bad { "Links paused" } }
            @if status.role == Role::Depot && !status.held.is_empty() {
                a.pill.bad href="held" { (count(status.held.len() as u64, "commit")) " to review" }
            }
            nav { @for (name, page) in TABS { a href={ "./" (page) } aria-current=[(name == tab).then_some("page")] { (name) } } }
        }
        main {
            @if let Some(notice) = forms::notice(call) { (notice) }
            @if !is_healthy { (troubles(&health, warnings, status.attachments.damaged)) }
            @if !out_of_touch.is_empty() {
                section { @for it in out_of_touch {
                    p.text {
                        b { (it.depot) " is out of touch." } " Calls to it "
                        @match it.known_until { Some(time) => { "were last reported " (words::ago(facts.overview.time, time)) "." }, None => "have never been reported here." }
                    }
                } }
            }
            (content)
        }
        footer {
            "Larch " (env!("CARGO_PKG_VERSION")) " · as of " (words::instant(replica.now()))
            @if refreshes { " · refreshes every " (REFRESH_SECONDS) " seconds" }
        }
    };
    Ok(document(&format!("{tab} · {}", replica.name()), head, body))
}

fn document(title: &str, head: Markup, body: Markup) -> Reply {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                (head)
                link rel="icon" href="data:,";
                title { (title) " · Larch" }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body { (body) }
        }
    };
    let mut reply = reply::whole("text/html; charset=utf-8", page.into_string());
    reply::set(reply.headers_mut(), CONTENT_SECURITY_POLICY, POLICY);
    reply::set(reply.headers_mut(), REFERRER_POLICY, "no-referrer");
    reply
}

/// The `warnings` are those of `status`, which cover the problems of health that concern membership.
fn troubles(health: &Health, warnings: &[String], damaged_attachments: u64) -> Markup {
    html! {
        section.alarm role="alert" {
            @if health.has_stuck_work { p { b { "Commits are waiting for others that no depot in reach can merge." } " " code { "larch status" } " on a depot says which, and what to do." } }
            @for warning in warnings { p { b { "Warning:" } " " (sentence(warning)) } }
            @if health.is_stalled { p { b { "The disk has stopped working." } " Peers are told to go elsewhere meanwhile." } }
            @if health.is_slow { p { b { "This depot is far slower than the others, or has far more to do." } " Members are told to go elsewhere meanwhile." } }
            @if health.is_volume_away { p { b { "The volume of attachments is not mounted." } " No attachment is stored or read, and purged files stay, until it is back." } }
            @if health.is_blocked { p { b { "A transaction or an import is holding the default branch." } " Its saves and mainline wait until that ends." } }
            @if health.is_disk_full { p { b { "The disk is nearly full." } " Free some room, and run " code { "larch gc" } "." } }
            @if health.damaged_nodes > 0 {
                p { b { "Damage: " (words::count(health.damaged_nodes as u64, "node")) "." } " It is mended as soon as a peer that has the data is linked." }
            }
            @if damaged_attachments > 0 {
                p { b { "Damaged or missing: " (count(damaged_attachments, "attachment")) "." } " Each is mended as soon as a peer that has it is linked." }
            }
            @for failures in health.failures.iter().filter(|it| it.is_failing()) {
                p { b { "Failing at " (failures.task) ":" } " " (sentence(&failures.reason)) }
            }
        }
    }
}

/// Empty parameters are left out.
fn link(path: &str, parameters: &[(&str, &[u8])]) -> String {
    let encode = |bytes| percent_encoding::percent_encode(bytes, percent_encoding::NON_ALPHANUMERIC);
    let given = parameters.iter().filter(|(_, value)| !value.is_empty());
    match given.map(|(name, value)| format!("{name}={}", encode(value))).join("&") {
        query if query.is_empty() => path.into(),
        query => format!("{path}?{query}"),
    }
}

/// Links to the pages around the one that starts at the row `start`, if there are several.
fn pages(start: usize, per_page: usize, rows: usize, page: impl Fn(usize) -> String) -> Markup {
    let end = rows.min(start + per_page);
    html! {
        @if rows > per_page {
            p.pages {
                @if start > 0 { a href=(page(start.saturating_sub(per_page))) { "Previous" } }
                span { (number(start as u64 + 1)) " to " (number(end as u64)) }
                @if end < rows { a href=(page(end)) { "Next" } }
            }
        }
    }
}
