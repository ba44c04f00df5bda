//! Metrics in Prometheus's text format. Labels hold only members' names, which are plain ASCII, and our own words.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;

use super::call::Call;
use super::problem::Outcome;
use super::reply;
use crate::sync::{MemberStatus, Overview, Standing};
use crate::{AttachmentStatus, FieldCounts, Role, Status};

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

    fn family(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (impl AsRef<str>, u64)>) {
        self.declare(name, if name.ends_with("_total") { "counter" } else { "gauge" }, help);
        samples.into_iter().for_each(|(labels, value)| self.sample(name, labels.as_ref(), value));
    }
}

pub fn serve(call: &mut Call) -> Outcome {
    let (node, mut out) = (&call.shared.node, Exposition::default());
    let (status, health, overview) = (call.replica().status()?, node.health()?, node.overview()?);
    let (policy, version) = (call.replica().review().policy()?, env!("CARGO_PKG_VERSION"));
    let who = format!("name={:?},role=\"{}\",version={version:?}", status.name, status.role);
    let attached = places(&status.attachments).iter().map(|(_, it)| it.bytes).sum::<u64>();
    let own_volume = call.replica().attachments().room_on_own_volume()?;
    out.family(
        "attachment_free_bytes",
        "Room left for attachments, if they have a volume of their own",
        own_volume.map(|it| ("", it)),
    );
    out.family("info", "This replica", [(who, 1)]);
    for (name, help, value) in [
        ("healthy", "1 if the health check passes", health.problems().is_empty().into()),
        (
            "warnings",
            "Warnings of status, such as a barred commit",
            call.replica().membership()?.warnings.len() as u64,
        ),
        ("damaged_nodes", "Nodes found damaged and not yet mended", health.damaged_nodes as u64),
        (
            "history_to_come",
            "Older commits that this depot has yet to take",
            status.history_to_come.map_or(0, |it| it.commits),
        ),
        ("damaged_attachments", "Attachments that are damaged or missing here", status.attachments.damaged),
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
        ("held_deleted_keys", "Keys that the held commits would delete", held_deletions(&status)),
        ("review_policy_on", "1 unless the fleet's policy holds nothing", (!policy.is_off()).into()),
        ("links_paused", "1 if an operator has paused the links", status.links.is_paused.into()),
        ("tonight_commits", "Commits that mainline has taken tonight", overview.recent_commits),
        ("tonight_added_keys", "Keys that they added", overview.recent_counts.added),
        ("tonight_changed_keys", "Keys that they changed", overview.recent_counts.changed),
        ("tonight_deleted_keys", "Keys that they deleted", overview.recent_counts.deleted),
        ("waiting_commits", "Commits that cannot merge until others arrive", status.waiting.len() as u64),
        (
            "undelivered_commits",
            "Commits that members have offered, and that have not arrived",
            overview.undelivered_commits(),
        ),
        ("uncommitted_edits", "Keys saved since the last commit", status.unsealed_edits),
        (
            "disk_used_bytes",
            "The size of the replica's store, and of attachments on the same disk",
            status.usage.disk_bytes + if own_volume.is_none() { attached } else { 0 },
        ),
        ("disk_free_bytes", "Room left on its file system", status.usage.free_bytes),
        ("link_sent_bytes_total", "Bytes sent to peers", overview.traffic.sent),
        ("link_received_bytes_total", "Bytes received from peers", overview.traffic.received),
    ] {
        out.family(name, help, [("", value)]);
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
    add_attachments(&mut out, &status.attachments);
    add_members(&mut out, &overview);
    add_requests(&mut out, &call.shared.requests.0.lock().clone());
    Ok(reply::whole("text/plain; version=0.0.4; charset=utf-8", out.0))
}

fn held_deletions(status: &Status) -> u64 {
    let held: BTreeSet<_> = status.held.iter().map(|hold| hold.commit).collect();
    status
        .inbox
        .iter()
        .filter(|it| held.contains(&it.id))
        .map(|it| it.summary.counts())
        .sum::<FieldCounts>()
        .deleted
}

fn places(status: &AttachmentStatus) -> [(&'static str, crate::AttachmentCount); 5] {
    [
        ("undelivered", status.undelivered),
        ("carried", status.carried),
        ("on_one_depot", status.on_one_depot),
        ("kept", status.kept),
        ("cached", status.cached),
    ]
}

fn add_attachments(out: &mut Exposition, status: &AttachmentStatus) {
    let places = places(status).map(|(place, it)| (format!("place={place:?}"), it));
    out.family(
        "attachments",
        "Attachments here, by how far they have got",
        places.iter().map(|(at, it)| (at, it.count)),
    );
    out.family("attachment_bytes", "Their size", places.iter().map(|(at, it)| (at, it.bytes)));
}

fn add_members(out: &mut Exposition, overview: &Overview) {
    let kinds = [Role::Depot, Role::Van].into_iter().cartesian_product(Standing::ALL);
    let counts = kinds.map(|(role, standing)| {
        let alike = overview.members.iter().filter(|it| it.role == role && it.standing == standing);
        (format!("role=\"{role}\",standing={:?}", standing.name()), alike.count() as u64)
    });
    out.family("members", "Other members, by how they compare with this replica", counts);
    let members = overview.members.iter().filter(|it| it.standing != Standing::Revoked);
    let gaps = overview
        .out_of_touch
        .iter()
        .map(|it| (format!("member={:?}", it.depot), it.known_until.unwrap_or(0)));
    out.family(
        "out_of_touch_timestamp_seconds",
        "For each depot that is out of touch, the time up to which its calls are known, or 0",
        gaps,
    );
    let versions = members.clone().flat_map(|it| &it.version).counts().into_iter().sorted();
    let versions = versions.map(|(version, count)| (format!("version={version:?}"), count as u64));
    out.family(
        "members_by_version",
        "Other members, by the version of Larch that they last linked here with",
        versions,
    );
    let labelled =
        members.map(|it| (format!("member=\"{}\",role=\"{}\"", it.name, it.role), it)).collect_vec();
    let mut each = |name, help, value: fn(&MemberStatus) -> Option<u64>| {
        out.family(name, help, labelled.iter().filter_map(|(labels, it)| Some((labels, value(it)?))));
    };
    each("member_connected", "1 if it is linked to this replica", |it| Some(it.is_connected.into()));
    each("member_seen_timestamp_seconds", "When it last called, here or at another depot", |it| it.seen);
    each("member_behind_commits", "Commits of this mainline that it lacked then", |it| {
        it.is_compared.then_some(it.commits_behind)
    });
    each("member_tonight_deleted_keys", "Keys that its work has deleted tonight, if any", |it| {
        Some(it.recent_deleted).filter(|keys| *keys > 0)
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
