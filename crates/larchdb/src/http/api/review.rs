//! Review before mainline, and reverting chosen work.

use std::collections::BTreeSet;

use crate::http::call::Call;
use crate::http::lines::Lines;
use crate::http::problem::{Outcome, Problem};
use crate::http::reply;
use crate::rows::{Row, held_row, policy_row, rejected_row, reverted_row, version_row};
use crate::{Bytes, KeyRange, PolicyChange, Rejecting, Reverting, ReviewPolicy, parse_time};

pub fn policy(call: &mut Call) -> Outcome {
    Ok(reply::json(policy_row(&call.replica().review().policy()?)))
}

pub fn change_policy(call: &mut Call) -> Outcome {
    let query = &call.query;
    let names = |list| query.text(list).into_iter().flat_map(|it| it.split(',')).map(String::from).collect();
    let change = PolicyChange {
        start: (query.text("start") == Some("off")).then_some(ReviewPolicy::OFF),
        default_limits: query.text("start") == Some("default"),
        deletes: query.parsed("hold_deletes"),
        deletes_percent: query.parsed("hold_percent"),
        edits: query.parsed("hold_edits"),
        hold: names("hold_members"),
        release: names("release_members"),
    };
    Ok(reply::json(policy_row(&call.replica().review().set_policy(change)?)))
}

pub fn held(call: &Call, lines: &mut Lines) -> Outcome<()> {
    let all = call.replica().review().held()?;
    lines.whole(|out| all.iter().try_for_each(|work| out.row(held_row(work))))
}

pub fn accept(call: &mut Call) -> Outcome {
    let done = call.replica().accept(&call.replica().review().commits(call.query.required("commit")?)?)?;
    Ok(reply::json_from(&done.main, version_row(Row::new().with("integrated", done.commits), &done.main)))
}

pub fn reject(call: &mut Call) -> Outcome {
    let (review, why) = (call.replica().review(), call.query.text("message").unwrap_or_default());
    let (commit, through) = review.first_and_last(call.query.required("commit")?)?;
    let which = Rejecting {
        through,
        saves: call.query.text("saves").map(str::parse).transpose()?,
        range: keys_to_take_back(call)?,
        why: why.into(),
        only_deletions: call.query.flag("deletions"),
        except: spared_keys(call),
        dry_run: call.query.flag("dry_run"),
        list_writes: call.query.flag("list"),
    };
    Ok(reply::json(rejected_row(&review.reject_some(commit, &which)?)))
}

pub fn revert(call: &mut Call) -> Outcome {
    let (query, branch) = (&call.query, call.branch()?);
    let which = Reverting {
        commit: query.text("commit").map(String::from),
        author: query.text("author").map(String::from),
        since: query.text("since").map(parse_time).transpose()?,
        until: query.text("until").map(parse_time).transpose()?,
        range: keys_to_take_back(call)?,
        except: spared_keys(call),
        saves: query.text("saves").map(str::parse).transpose()?,
        only_deletions: query.flag("deletions"),
        dry_run: query.flag("dry_run"),
        list_writes: query.flag("list"),
    };
    if let Some(commit) = which.whole_commit() {
        return Ok(super::saved(Row::new(), &branch, &branch.revert(commit)?));
    }
    let done = branch.revert_some(&which)?;
    Ok(reply::json_from(&done.branch, reverted_row(&done, branch.name())))
}

fn spared_keys(call: &Call) -> BTreeSet<Bytes> {
    let lines = call.query.bytes("except").into_iter().flat_map(|it| it.split(|byte| *byte == b'\n'));
    lines.map(Bytes::copy_from_slice).collect()
}

fn keys_to_take_back(call: &Call) -> Outcome<KeyRange> {
    match ["prefix", "from", "after", "to"].into_iter().find(|it| call.query.text(it) == Some("")) {
        Some(bound) => Err(Problem::invalid(format!("{bound} is empty; to mean every key, leave it out"))),
        None => Ok(call.query.range()),
    }
}
