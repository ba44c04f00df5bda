//! Metrics in Prometheus's text format. Labels hold only members' names, which are plain ASCII, and our own words.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;

use super::call::Call;
use super::problem::Outcome;
use super::reply;
use crate::Role;
use crate::sync::{MemberStatus, Overview, Standing};

const SECONDS: [f64; 8] = [0.0002, 0.001, 0.005, 0.025, 0.1, 0.5, 2.5, 10.0];

/// The requests that have been answered, by operation.
#[derive(Default)]
pub struct Requests(Mutex<BTreeMap<&'static str, Tally>>);

#[derive(Clone, Default)]
struct Tally {
    by_status: BTreeMap<u16, u64>,
    within: [u64; SECONDS.len()],
    seconds: f64,
}

impl Requests {
    pub fn note(&self, operation: &'static str, status: u16, took: Duration) {
        let (mut all, seconds) = (self.0.lock(), took.as_secs_f64());
        let tally = all.entry(operation).or_default();
        *tally.by_status.entry(status).or_default() += 1;
        tally.seconds += seconds;
        tally.within.iter_mut().zip(SECONDS).for_each(|(count, bound)| *count += u64::from(seconds <= bound));
    }
}

#[derive(Default)]
struct Exposition(String);

impl Exposition {
    fn declare(&mut self, name: &str, kind: &str, help: &str) {
        _ = writeln!(self.0, "# HELP larch_{name} {help}.\n# TYPE larch_{name} {kind}");
    }

    fn sample(&mut self, name: &str, labels: &str, value: impl std::fmt::Display) {
        let (open, close) = if labels.is_empty() { ("", "") } else { ("{", "}") };
        _ = writeln!(self.0, "larch_{name}{open}{labels}{close} {value}");
    }

    fn family(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (String, u64)>) {
        self.declare(name, if name.ends_with("_total") { "counter" } else { "gauge" }, help);
        samples.into_iter().for_each(|(labels, value)| self.sample(name, &labels, value));
    }
}

pub fn serve(call: &mut Call) -> Outcome {
    let (node, mut out) = (&call.shared.node, Exposition::default());
    let (status, health, overview) = (call.replica().status()?, node.health()?, node.overview()?);
    let version = env!("CARGO_PKG_VERSION");
    let who = format!("name={:?},role=\"{}\",version={version:?}", status.name, status.role);
    out.family("info", "This replica", [(who, 1)]);
    for (name, help, value) in [
        ("healthy", "1 if the health check passes", health.problems().is_empty().into()),
        (
            "warnings",
            "Warnings of status, such as a barred commit",
            call.replica().membership()?.warnings.len() as u64,
        ),
        ("damaged_nodes", "Nodes found damaged and not yet mended", health.damaged_nodes as u64),
        ("keys", "Keys in mainline", status.mainline.len()),
        ("conflicts", "Open conflicts in mainline", status.mainline.conflict_count()),
        ("mainline_commits", "Commits in mainline", status.mainline_commits),
        ("mainline_timestamp_seconds", "When mainline last moved here", status.mainline_arrived),
        ("inbox_commits", "Commits here that are not yet in mainline", status.inbox.len() as u64),
        (
            "held_commits",
            "Commits that are held for an operator's review, or behind one that is",
            status.commits_held_up,
        ),
        ("waiting_commits", "Commits that cannot merge until others arrive", status.waiting.len() as u64),
        (
            "undelivered_commits",
            "Commits that members have offered, and that have not arrived",
            overview.undelivered_commits(),
        ),
        ("uncommitted_edits", "Keys saved since the last commit", status.unsealed_edits),
        ("disk_used_bytes", "The size of the replica's store", status.usage.disk_bytes),
        ("disk_free_bytes", "Room left on its file system", status.usage.free_bytes),
        ("link_sent_bytes_total", "Bytes sent to peers", overview.traffic.sent),
        ("link_received_bytes_total", "Bytes received from peers", overview.traffic.received),
    ] {
        out.family(name, help, [(String::new(), value)]);
    }
    let failures = health.failures.iter().map(|it| (format!("task={:?}", it.task), it.count));
    out.family("failures_total", "Failures of work that is then retried, and refusals of peers", failures);
    let counts = status.tree_comparisons.iter().flat_map(|it| &it.counts);
    let counts = counts.map(|(reason, count)| (format!("reason={:?}", reason.name()), *count));
    out.family(
        "tree_comparisons_total",
        "Times that mainline came by comparing trees, for want of a delta",
        counts,
    );
    add_members(&mut out, &overview);
    add_requests(&mut out, &call.shared.requests.0.lock().clone());
    Ok(reply::whole("text/plain; version=0.0.4; charset=utf-8", out.0))
}

fn add_members(out: &mut Exposition, overview: &Overview) {
    let kinds = [Role::Depot, Role::Van].into_iter().cartesian_product(Standing::ALL);
    let counts = kinds.map(|(role, standing)| {
        let alike = overview.members.iter().filter(|it| it.role == role && it.standing == standing);
        (format!("role=\"{role}\",standing={:?}", standing.name()), alike.count() as u64)
    });
    out.family("members", "Other members, by how they compare with this replica", counts);
    let mut each = |name, help, value: fn(&MemberStatus) -> Option<u64>| {
        let members = overview.members.iter().filter(|it| it.standing != Standing::Revoked);
        let labels = |it: &MemberStatus| format!("member={:?},role=\"{}\"", it.name, it.role);
        out.family(name, help, members.filter_map(|it| Some((labels(it), value(it)?))));
    };
    each("member_connected", "1 if it is linked to this replica", |it| Some(it.is_connected.into()));
    each("member_seen_timestamp_seconds", "When it last was", |it| it.seen);
    each("member_behind_commits", "Commits of this mainline that it lacked then", |it| {
        (!matches!(it.standing, Standing::Unseen | Standing::Elsewhere)).then_some(it.commits_behind)
    });
}

fn add_requests(out: &mut Exposition, all: &BTreeMap<&str, Tally>) {
    let counts = all.iter().flat_map(|(operation, tally)| {
        tally
            .by_status
            .iter()
            .map(move |(code, count)| (format!("operation={operation:?},code=\"{code}\""), *count))
    });
    out.family("http_requests_total", "HTTP requests answered", counts);
    out.declare("http_request_seconds", "histogram", "Time until the answer began");
    for (operation, tally) in all {
        let (labels, count) = (format!("operation={operation:?}"), tally.by_status.values().sum::<u64>());
        let bounds = SECONDS.map(|bound| bound.to_string()).into_iter().zip(tally.within);
        for (bound, within) in bounds.chain([("+Inf".into(), count)]) {
            out.sample("http_request_seconds_bucket", &format!("{labels},le={bound:?}"), within);
        }
        out.sample("http_request_seconds_sum", &labels, tally.seconds);
        out.sample("http_request_seconds_count", &labels, count);
    }
}
