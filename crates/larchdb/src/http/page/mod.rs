//! The status page. It is plain HTML with no script, and its templates escape all text.

pub mod conflicts;
pub mod members;
mod stored;
pub mod summary;
mod words;

use hyper::header::{CONTENT_SECURITY_POLICY, REFERRER_POLICY};
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::call::Call;
use super::problem::Outcome;
use super::reply;
use crate::sync::{Health, Overview};
use crate::{Status, Whereabouts};

const POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'; img-src data:; form-action 'self'; \
                      base-uri 'none'; frame-ancestors 'none'";
/// Links are relative, so that a proxy can serve the pages under any prefix.
const TABS: [(&str, &str); 3] = [("Overview", "./"), ("Vans", "vans"), ("Conflicts", "conflicts")];
const REFRESH_SECONDS: u32 = 10;

/// What every page is made from.
struct Facts {
    status: Status,
    overview: Overview,
}

impl Facts {
    fn of(call: &Call) -> Outcome<Facts> {
        Ok(Facts { status: call.replica().status()?, overview: call.shared.node.overview()? })
    }

    /// Whether any work is known of that mainline lacks.
    fn has_work_outstanding(&self) -> bool {
        let has_own = self.status.transfers.as_ref().is_some_and(|it| it.work != Whereabouts::InMainline);
        let Status { unsealed_edits, inbox, local_work, .. } = &self.status;
        let has_here = *unsealed_edits > 0 || !inbox.is_empty() || !local_work.is_empty();
        has_own || has_here || self.overview.undelivered_commits() > 0
    }
}

fn frame(call: &Call, facts: &Facts, tab: &str, content: Markup) -> Outcome {
    let (replica, health) = (call.replica(), call.shared.node.health()?);
    let is_healthy = health.problems().is_empty();
    // The other pages have forms, which a refresh would empty.
    let refreshes = tab == TABS[0].0;
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                @if refreshes { meta http-equiv="refresh" content=(REFRESH_SECONDS); }
                link rel="icon" href="data:,";
                title { (tab) " · " (replica.name()) " · Larch" }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                header {
                    h1 { (replica.name()) }
                    @if !is_healthy { span.pill.bad { "Needs attention" } }
                    @else if facts.has_work_outstanding() { span.pill.waiting { "Work outstanding" } }
                    @else { span.pill.current { "Healthy" } }
                    nav { @for (name, link) in TABS { a href=(link) aria-current=[(name == tab).then_some("page")] { (name) } } }
                }
                main { @if !is_healthy { (troubles(&health)) } (content) }
                footer {
                    "Larch " (env!("CARGO_PKG_VERSION")) " · as of " (words::instant(replica.now()))
                    @if refreshes { " · refreshes every " (REFRESH_SECONDS) " seconds" }
                }
            }
        }
    };
    let mut reply = reply::whole("text/html; charset=utf-8", page.into_string());
    reply::set(reply.headers_mut(), CONTENT_SECURITY_POLICY, POLICY);
    reply::set(reply.headers_mut(), REFERRER_POLICY, "no-referrer");
    Ok(reply)
}

fn troubles(health: &Health) -> Markup {
    html! {
        section.alarm role="alert" {
            @if health.has_stuck_work { p { b { "Commits are waiting for others that no depot in reach can merge." } " " code { "larch status" } " on a depot says which, and what to do." } }
            @if health.is_shut_out { p { b { "The fleet refuses this replica." } " " code { "larch status" } " says why, and what to do." } }
            @if health.has_dispute { p { b { "Replicas may disagree on who is revoked." } " " code { "larch status" } " says what to do." } }
            @if health.is_unconfirmed { p { b { "This depot was restored, and serves no van yet." } " " code { "larch status" } " says what to do." } }
            @if health.doubts_clock { p { b { "This depot's clock seems to be years out." } " " code { "larch status" } " says what to do." } }
            @if health.is_blocked { p { b { "A transaction or an import is holding the default branch." } " Its saves and mainline wait until that ends." } }
            @if health.is_disk_full { p { b { "The disk is nearly full." } " Free some room, and run " code { "larch gc" } "." } }
            @if health.damaged_nodes > 0 {
                p { b { "Damage: " (words::count(health.damaged_nodes as u64, "node")) "." } " It is mended as soon as a peer that has the data is linked." }
            }
            @for failures in health.failures.iter().filter(|it| it.is_failing()) {
                p { b { "Failing at " (failures.task) ":" } " " (failures.reason) }
            }
        }
    }
}

fn link(path: &str, parameters: &[(&str, &[u8])]) -> String {
    let encode = |bytes| percent_encoding::percent_encode(bytes, percent_encoding::NON_ALPHANUMERIC);
    let pairs: Vec<_> = parameters.iter().map(|(name, value)| format!("{name}={}", encode(value))).collect();
    format!("{path}?{}", pairs.join("&"))
}
