//! One admitted request, as its handler sees it.

use std::sync::Arc;

use bytes::Bytes;
use hyper::HeaderMap;
use hyper::header::USER_AGENT;
use larch_core::replica::Caller;

use super::conditions::{Conditions, tag_of};
use super::connections::Seat;
use super::pass::Pass;
use super::problem::{Outcome, Problem};
use super::query::Query;
use super::server::Shared;
use super::token::Access;
use super::upload::Upload;
use crate::{Branch, Error, Interface, Replica, Snapshot};

pub struct Call {
    pub shared: Arc<Shared>,
    pub access: Access,
    pub pass: Pass,
    pub seat: Arc<Seat>,
    pub query: Query,
    pub headers: HeaderMap,
    pub conditions: Conditions,
    pub upload: Upload,
}

impl Call {
    pub fn replica(&self) -> &Replica {
        self.shared.node.replica()
    }

    pub fn branch_name(&self) -> &str {
        self.query.text("branch").unwrap_or(self.replica().default_branch())
    }

    pub fn revision(&self) -> &str {
        self.query.text("at").unwrap_or(self.branch_name())
    }

    /// The version to read. It has at least the request's range.
    pub fn snapshot(&self) -> Outcome<Snapshot> {
        Ok(self.for_paging(self.replica().snapshot_of(self.revision(), self.query.range())?))
    }

    /// With no other bound, `after` asks for the next page of all that a device holds.
    pub fn for_paging(&self, version: Snapshot) -> Snapshot {
        let is_bounded = ["prefix", "from", "to"].iter().any(|name| self.query.bytes(name).is_some());
        if is_bounded || version.coverage().is_none() { version } else { version.skipping_gaps() }
    }

    /// For work that waits for a branch, and is no save to it. The token may be replaced during that wait.
    pub fn wait_for_branch(&self, name: &str) -> Outcome<()> {
        if self.replica().branch(name).is_ok() {
            drop(self.replica().lock_branch(name)?);
        }
        self.pass.check().map(drop)
    }

    /// The branch to write, whatever the request's conditions.
    fn unguarded_branch(&self) -> Outcome<Branch> {
        // Clients share one token, so only their hosts, programs and connections tell them apart.
        let (peer, program) = (self.seat.peer, self.headers.get(USER_AGENT).map(|it| it.as_bytes()));
        let caller = Caller::new(Interface::Http, &(peer.ip(), program), &(peer.port(), self.seat.number));
        let branch =
            self.replica().branch(self.branch_name())?.called_by(caller).permitted_by(self.pass.permit());
        Ok(if self.query.flag("resolve") { branch.resolving() } else { branch })
    }

    /// The branch to write one key of, whose conditions may name that key's own tag.
    pub fn branch_for(&self, key: &Bytes) -> Outcome<Branch> {
        let (branch, key, conditions) = (self.unguarded_branch()?, key.clone(), self.conditions.clone());
        if conditions.is_empty() {
            return Ok(branch);
        }
        Ok(branch.provided(move |version| {
            let tag = tag_of(version, &key)?;
            Ok(conditions.is_matched(tag, version) && !conditions.is_known(tag))
        }))
    }

    /// The branch to write, which must be at a version that `If-Match` lists.
    pub fn branch(&self) -> Outcome<Branch> {
        let branch = self.unguarded_branch()?;
        if self.conditions.if_none_match.is_some() {
            return Err(Problem::invalid("If-None-Match applies only to single keys"));
        }
        let Some(tags) = self.conditions.if_match.as_ref().filter(|tags| !tags.has_star) else {
            return Ok(branch);
        };
        // This spares a doomed upload. The save checks again, under the branch's lock.
        if !tags.names(&branch.snapshot()?) {
            return Err(Error::Unmet.into());
        }
        let tags = tags.clone();
        Ok(branch.provided(move |version| Ok(tags.names(version))))
    }
}
