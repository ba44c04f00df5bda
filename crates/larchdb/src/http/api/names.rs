//! Branches and tags.

use crate::http::call::Call;
use crate::http::lines::Lines;
use crate::http::problem::Outcome;
use crate::http::reply::{self, Reply};
use crate::rows::{Row, version_row};
use crate::{Error, Snapshot};

pub fn branches(call: &Call, lines: &mut Lines) -> Outcome<()> {
    list(call, lines, "branch", call.replica().branches()?)
}

pub fn tags(call: &Call, lines: &mut Lines) -> Outcome<()> {
    list(call, lines, "tag", call.replica().tags()?)
}

fn list(call: &Call, lines: &mut Lines, kind: &str, names: Vec<String>) -> Outcome<()> {
    let versions = names.iter().filter_map(|name| match call.replica().snapshot(name) {
        // It was deleted since it was listed.
        Err(Error::NotFound { .. }) => None,
        version => Some(version.map(|version| (name, version))),
    });
    let versions = versions.collect::<Result<Vec<_>, _>>()?;
    lines
        .rows(|| versions.iter().map(|(name, version)| Ok(version_row(Row::new().with(kind, name), version))))
}

pub fn create_branch(call: &mut Call) -> Outcome {
    let name = call.query.required("name")?;
    call.wait_for_branch(call.revision())?;
    Ok(named("branch", name, &call.replica().create_branch(name, call.revision())?.snapshot()?))
}

pub fn delete_branch(call: &mut Call) -> Outcome {
    let name = call.query.required("name")?;
    call.wait_for_branch(name)?;
    Ok(named("branch", name, &call.replica().delete_branch(name)?))
}

pub fn create_tag(call: &mut Call) -> Outcome {
    let name = call.query.required("name")?;
    call.wait_for_branch(call.revision())?;
    Ok(named("tag", name, &call.replica().tag(name, call.revision())?))
}

pub fn delete_tag(call: &mut Call) -> Outcome {
    let name = call.query.required("name")?;
    call.replica().delete_tag(name)?;
    Ok(reply::json(Row::new().with("tag", name)))
}

fn named(kind: &str, name: &str, version: &Snapshot) -> Reply {
    reply::json_from(version, version_row(Row::new().with(kind, name), version))
}
